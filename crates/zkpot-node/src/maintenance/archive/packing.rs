//! Writes a period's pack and shards, from the own data where it is intact and from the peers'
//! otherwise. The first encoding, a repair and the encoding for a new committee are this one task.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use zkpot_archive::{Blob, BlobId, Manifest, ShardId, list_blobs};
use zkpot_ledger::{
    Committee, Configuration, ConfigurationTransition, Digest, Ed25519, Period, Record, RecordHash,
    Round, SignatureScheme, SignedDigest,
};
use zkpot_storage::PackedRound;
use zkpot_transport::ArchiveRequest;

use super::Archive;
use super::job::{Job, POLL_INTERVAL, StepError};
use crate::StorageError;
use crate::benchmarks::{DiskSpace, SHARD_RESERVE};

/// The download continues after this time, while the job tries other periods.
const BENCHMARK_TIMEOUT: Duration = Duration::from_secs(5);

impl Job {
    pub(super) fn write_pack(&self, period: Period) -> Result<(), StepError> {
        let rounds = self.periods.get_rounds(period);
        let mut writer = self.store.get_packs().create_pack(period)?;
        let mut record_hashes = Vec::new();
        for round in rounds.clone() {
            let packed = match self.store.read_packed_round(round) {
                Ok(Some(packed)) => packed,
                Ok(None) | Err(_) => {
                    if record_hashes.is_empty() {
                        record_hashes =
                            self.find_record_hashes(period).ok_or(StepError::Unavailable)?;
                    }
                    let hash = record_hashes[(rounds.end() - round) as usize];
                    self.fetch_round(round, hash).ok_or(StepError::Unavailable)?
                }
            };
            self.check_free_space()?;
            writer.add_round(&packed)?;
            self.pace_work(self.estimate_read_length(&packed))?;
        }
        Ok(writer.finish()?)
    }

    /// Writes `shards`, which have one period and one code. That period must have a pack.
    pub(super) fn write_shards(&self, shards: &[ShardId]) -> Result<(), StepError> {
        let Some(&ShardId { period, code, .. }) = shards.first() else { return Ok(()) };
        let create_file =
            |id: &ShardId| Ok((*id, self.store.get_packs().create_shard_file(period)?));
        let mut writers = shards.iter().map(create_file).collect::<Result<Vec<_>, StepError>>()?;
        let mut manifest = Manifest::new(period, code);
        for round in self.periods.get_rounds(period) {
            let packed = self.store.read_packed_round(round).ok().flatten();
            let record = packed.ok_or(StepError::Unavailable)?.record.record;
            self.fetch_public_benchmark(&record).ok_or(StepError::Unavailable)?;
            for blob in list_blobs(&record) {
                if manifest.contains_blob(blob.get_id()) {
                    continue;
                }
                let own =
                    self.read_own_blob(&record, &blob).filter(|bytes| blob.is_authentic(bytes));
                // A reconstruction is paced by its downloads.
                let paced_count = if own.is_some() { code.get_data_count() } else { shards.len() };
                let bytes = own.or_else(|| self.reconstruct_blob(period, &blob));
                let bytes = bytes.ok_or(StepError::Unavailable)?;
                for pieces in manifest.encode_blob(blob.get_id(), &bytes) {
                    self.check_free_space()?;
                    for (id, writer) in &mut writers {
                        writer.append_bytes(&pieces[usize::from(id.index)])?;
                    }
                    self.pace_work((pieces[0].len() * paced_count) as u64)?;
                }
            }
        }
        for (id, writer) in writers {
            self.shards.finish_file(id, writer, &manifest)?;
        }
        Ok(())
    }
}

impl Archive {
    fn check_free_space(&self) -> Result<(), StorageError> {
        let disk = DiskSpace::read_from(self.benchmarks.create_staging_directory()?);
        if disk.is_ok_and(|disk| disk.available_length < SHARD_RESERVE) {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        Ok(())
    }

    /// Collecting the signatures of a round that is in the log reads its proofs too.
    fn estimate_read_length(&self, packed: &PackedRound) -> u64 {
        const TYPICAL_TRANSACTION_LENGTH: u64 = 12 << 10;
        let round = packed.record.record.header.round;
        let is_in_log = self.store.is_backfilled(round) && !self.store.is_packed(round);
        let log_length = packed.signatures.len() as u64 * TYPICAL_TRANSACTION_LENGTH;
        borsh::object_length(packed).unwrap_or(0) as u64 + if is_in_log { log_length } else { 0 }
    }

    /// No backfill fetches the public benchmark of a pruned round. A shard waits for it, so that the
    /// margin covers it too.
    fn fetch_public_benchmark(&self, record: &Record) -> Option<()> {
        let has_proof = record.entries.iter().any(|entry| entry.header.get_submission().is_some());
        let public = record.header.benchmark.filter(|entry| entry.get_cutoff_round().is_none());
        let Some(entry) = public.filter(|_| has_proof) else { return Some(()) };
        let deadline = Instant::now() + BENCHMARK_TIMEOUT;
        while !self.benchmarks.contains_benchmark(entry.digest) {
            self.benchmarks.require_benchmark(entry.digest, record.header.round);
            self.mailbox.sleep_for(POLL_INTERVAL)?;
            if Instant::now() >= deadline {
                return self.repair_holdout(entry.digest);
            }
        }
        Some(())
    }

    /// Returns the unverified whole copy of a blob of `record`.
    fn read_own_blob(&self, record: &Record, blob: &Blob) -> Option<Bytes> {
        match blob.get_id() {
            BlobId::Proofs(round) => {
                let headers = record.entries.iter().map(|entry| &entry.header);
                let proofs =
                    headers.filter(|header| header.get_submission().is_some()).map(|header| {
                        Some(self.store.read_transaction(round, header.compute_id()).ok()??.proof)
                    });
                Some(Blob::join_proofs(&proofs.collect::<Option<Vec<_>>>()?))
            }
            BlobId::Holdout(digest) => {
                std::fs::read(self.benchmarks.find_path(digest)?).ok().map(Bytes::from)
            }
        }
    }

    /// Returns the hashes of the records of `period`, the last one first. They come from the own
    /// headers and their links, because retired keys could certify other records.
    fn find_record_hashes(&self, period: Period) -> Option<Vec<RecordHash>> {
        let read_header = |round| Some(self.store.read_header(round).ok()??.header);
        let rounds = self.periods.get_rounds(period);
        let (last_round, last_hash) = self.store.get_last_record();
        let mut known_hashes = self.cache.record_hashes.lock();
        let find_hash = |round| {
            let stored = || read_header(round).map(|header| header.compute_hash());
            Some((round, known_hashes.get(&round).copied().or_else(stored)?))
        };
        let (known_round, mut hash) =
            (*rounds.end()..last_round).find_map(find_hash).unwrap_or((last_round, last_hash));
        let mut hashes = Vec::new();
        for round in (*rounds.start()..=known_round).rev() {
            hashes.extend(rounds.contains(&round).then_some(hash));
            known_hashes.extend(self.periods.is_last_round(round).then_some((round, hash)));
            let fetch_header = || Some(self.fetch_round(round, hash)?.record.record.header);
            hash = read_header(round).or_else(fetch_header)?.previous_hash;
        }
        Some(hashes)
    }

    /// Returns a peer's `round` with the record `hash`, a valid certificate and valid signatures.
    fn fetch_round(&self, round: Round, hash: RecordHash) -> Option<PackedRound> {
        let committee = Committee::new(round, self.read_configuration(round)?, &Ed25519);
        let peers = self.transport.list_connected_peers().into_iter();
        let requests = peers.map(|peer| (peer, ArchiveRequest::Round(round))).collect();
        let verify_round = |_, bytes: Bytes| {
            let PackedRound { record, signatures } = borsh::from_slice(&bytes).ok()?;
            let record =
                Some(record).filter(|record| record.record.header.compute_hash() == hash)?;
            let record = committee.verify_record(record).ok()?.into_inner();
            let headers = record.record.entries.iter().map(|entry| &entry.header);
            let signed_digests: Vec<_> = (headers.clone().zip(&signatures))
                .map(|(header, &signature)| SignedDigest {
                    digest: Digest(header.compute_id().0),
                    key: header.sender,
                    signature,
                })
                .collect();
            (signatures.len() == headers.len() && Ed25519.are_all_valid(&signed_digests))
                .then_some(PackedRound { record, signatures })
        };
        self.fetch_values(requests, 1, verify_round)?.pop()
    }

    fn read_configuration(&self, round: Round) -> Option<Arc<Configuration>> {
        let activation_rounds = self.store.get_activation_rounds();
        let Some(&activation_round) = activation_rounds.iter().rfind(|other| **other <= round)
        else {
            return Some(Arc::clone(self.store.get_genesis()));
        };
        let mut cached = self.cache.configuration.lock();
        if cached.as_ref().is_none_or(|cached| cached.activation_round != activation_round) {
            let transition =
                self.store.read_transition::<ConfigurationTransition>(activation_round);
            *cached = Some(transition.ok()?.configuration);
        }
        cached.clone()
    }
}
