//! Decodes a blob from the validators' shards.
//!
//! No peer is trusted. A manifest exposes wrong pieces, and the record authenticates the result, so
//! a wrong manifest only costs time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use zkpot_archive::{Blob, Encoding, Manifest, ShardAvailability, ShardId, Stripe};
use zkpot_ledger::{Configuration, Digest, Period, PublicKey, RecordHash, Round};
use zkpot_transport::ArchiveRequest;

use super::Archive;
use super::shard_files::ReadError;

const CACHED_MANIFEST_COUNT: usize = 4;
/// An unconfirmed encoding is abandoned once it has taken this much longer than it would at a
/// quarter of the download rate. That allowance doubles with each timeout of the period, so that a
/// slow holder succeeds eventually.
const UNCONFIRMED_GRACE_SECONDS: f64 = 5.0;
const UNCONFIRMED_RATE_SHARE: f64 = 0.25;
/// How often the decoding of an unconfirmed encoding looks for new holders.
const HOLDER_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A failed reconstruction queries the availability again, unless the last one is this recent.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct ReconstructionCache {
    /// The last availability query, and when it ended.
    availability: Mutex<Option<(Arc<ShardAvailability>, Instant)>>,
    manifests: Mutex<VecDeque<(Digest, Arc<Manifest>)>>,
    timeouts: Mutex<BTreeMap<Period, DecodingTimeouts>>,
    /// The configuration of the last round that was fetched.
    pub configuration: Mutex<Option<Arc<Configuration>>>,
    /// The hash of the last record of each period that the repair of a pack has passed.
    pub record_hashes: Mutex<BTreeMap<Round, RecordHash>>,
}

/// The failed attempts to decode one period.
#[derive(Default)]
struct DecodingTimeouts {
    /// How often no encoding was decoded, and one was abandoned, since the last new holder appeared.
    count: i32,
    /// The validators that have claimed a shard. A liar can thus reset `count` only once.
    holders: BTreeSet<PublicKey>,
}

impl ReconstructionCache {
    /// Returns the count of the timeouts of `period`, after resetting it if `availability` has a new holder.
    /// An allowance that a liar has doubled must not delay the use of that holder.
    fn update_timeout_count(&self, period: Period, availability: &ShardAvailability) -> i32 {
        let mut timeouts = self.timeouts.lock();
        let Some(DecodingTimeouts { count, holders }) = timeouts.get_mut(&period) else { return 0 };
        for key in availability.list_holders(period) {
            if holders.insert(key) {
                *count = 0;
            }
        }
        *count
    }

    pub fn set_availability(&self, availability: Arc<ShardAvailability>) {
        *self.availability.lock() = Some((availability, Instant::now()));
    }
}

/// The shards of one encoding that may exist.
struct Sources {
    own: Vec<ShardId>,
    peers: Vec<(PublicKey, ShardId)>,
}

impl Archive {
    /// Returns the authentic bytes of `blob`, which belongs to `period`.
    pub(super) fn reconstruct_blob(&self, period: Period, blob: &Blob) -> Option<Bytes> {
        let cached = self.cache.availability.lock().clone();
        let bytes = cached
            .as_ref()
            .and_then(|(availability, _)| self.decode_blob(availability, period, blob));
        let bytes = bytes.or_else(|| {
            // The validators may have replaced their shards since.
            let age = cached.map_or(MIN_QUERY_INTERVAL, |(_, ended_at)| ended_at.elapsed());
            self.mailbox.sleep_for(MIN_QUERY_INTERVAL.saturating_sub(age))?;
            let ledger = self.view.get_ledger_view().ledger;
            let availability =
                self.query_availability(Arc::clone(ledger.get_newest_configuration()));
            self.decode_blob(&availability, period, blob)
        });
        bytes.inspect(|_| _ = self.metrics.reconstructions.inc())
    }

    fn decode_blob(
        &self,
        availability: &ShardAvailability,
        period: Period,
        blob: &Blob,
    ) -> Option<Bytes> {
        let mut timeout_count = self.cache.update_timeout_count(period, availability);
        let (mut has_timed_out, mut check_time) = (false, Instant::now());
        let bytes = availability.list_encodings(period).into_iter().find_map(|encoding| {
            let start_time = Instant::now();
            let sources = self.list_sources(availability, period, &encoding);
            let manifest = self.load_manifest(period, &encoding, &sources)?;
            let stripes = manifest.iterate_stripes();
            let stripes: Vec<_> = stripes.filter(|s| s.0.get_blob_id() == blob.get_id()).collect();
            let length: usize = stripes.iter().map(|(stripe, ..)| stripe.get_data_length()).sum();
            let mut bytes = (length as u64 <= blob.get_max_length()).then(Vec::new)?;
            let min_rate = self.download_pacer.bytes_per_second * UNCONFIRMED_RATE_SHARE;
            for (stripe, offset, length) in stripes {
                if !encoding.is_confirmed
                    && timeout_count > 0
                    && check_time.elapsed() >= HOLDER_CHECK_INTERVAL
                {
                    let availability =
                        self.query_availability(Arc::clone(availability.get_configuration()));
                    (timeout_count, check_time) =
                        (self.cache.update_timeout_count(period, &availability), Instant::now());
                }
                let allowed_seconds = (UNCONFIRMED_GRACE_SECONDS + bytes.len() as f64 / min_rate)
                    * 2_f64.powi(timeout_count);
                if !encoding.is_confirmed && start_time.elapsed().as_secs_f64() > allowed_seconds {
                    has_timed_out = true;
                    return None;
                }
                bytes.extend(self.decode_stripe(&encoding, &sources, stripe, offset, length)?);
            }
            Some(Bytes::from(bytes)).filter(|bytes| blob.is_authentic(bytes))
        });
        if bytes.is_none() && has_timed_out {
            let mut timeouts = self.cache.timeouts.lock();
            let DecodingTimeouts { count, holders } = timeouts.entry(period).or_default();
            *count = timeout_count + 1;
            holders.extend(availability.list_holders(period));
        }
        bytes
    }

    /// Adds the members that claim no shard, because one with a damaged piece still has the others.
    fn list_sources(
        &self,
        availability: &ShardAvailability,
        period: Period,
        encoding: &Encoding,
    ) -> Sources {
        let holders = encoding.holders.iter();
        let mut shards: BTreeSet<_> =
            holders.flat_map(|(key, indexes)| indexes.iter().map(|index| (*key, *index))).collect();
        if encoding.code == availability.get_code() {
            let members = availability.get_configuration().validators.iter();
            shards.extend(members.map(|member| member.public_key).zip(0..));
        }
        let (own, peers): (Vec<_>, _) = (shards.into_iter())
            .map(|(key, index)| (key, ShardId { period, code: encoding.code, index }))
            .partition(|(key, _)| *key == self.signer.get_public_key());
        Sources { own: own.into_iter().map(|(_, id)| id).collect(), peers }
    }

    fn load_manifest(
        &self,
        period: Period,
        encoding: &Encoding,
        sources: &Sources,
    ) -> Option<Arc<Manifest>> {
        let hash = encoding.manifest_hash;
        if let Some((_, cached)) = self.cache.manifests.lock().iter().find(|entry| entry.0 == hash)
        {
            return Some(Arc::clone(cached));
        }
        let decode = |bytes: &[u8]| Manifest::decode(bytes, period, encoding.code, hash);
        let read_own = |id: &ShardId| decode(&self.shards.read_manifest_bytes(*id)?);
        let manifest = Arc::new(sources.own.iter().find_map(read_own).or_else(|| {
            let holders =
                sources.peers.iter().filter(|(key, _)| encoding.holders.contains_key(key));
            let requests: BTreeMap<_, _> =
                holders.map(|(peer, id)| (*peer, ArchiveRequest::Manifest(*id))).collect();
            self.fetch_values(requests.into_iter().collect(), 1, |_, bytes| decode(&bytes))?.pop()
        })?);
        let mut manifests = self.cache.manifests.lock();
        manifests.push_front((hash, Arc::clone(&manifest)));
        manifests.truncate(CACHED_MANIFEST_COUNT);
        Some(manifest)
    }

    /// `offset` and `length` locate the stripe's piece in each shard.
    fn decode_stripe(
        &self,
        encoding: &Encoding,
        sources: &Sources,
        stripe: &Stripe,
        offset: u64,
        length: usize,
    ) -> Option<Vec<u8>> {
        let (own_key, mut pieces) = (self.signer.get_public_key(), BTreeMap::new());
        for &id in &sources.own {
            match self.shards.read_piece(id, offset, length) {
                Ok(piece) if stripe.is_piece(id.index, &piece) => {
                    pieces.insert(id.index, Bytes::from(piece));
                }
                Err(ReadError::Transient) => {}
                // The manifest of another encoding proves nothing about the own shard.
                _ if !encoding.holders.contains_key(&own_key) => {}
                _ => self.shards.report_damage(id),
            }
        }
        let candidates = sources.peers.iter().filter(|(_, id)| !pieces.contains_key(&id.index));
        let candidates =
            candidates.map(|(peer, id)| (*peer, ArchiveRequest::Piece(*id, offset, length as u32)));
        let missing_count = encoding.code.get_data_count().saturating_sub(pieces.len());
        pieces.extend(self.fetch_values(
            candidates.collect(),
            missing_count,
            |request, piece| {
                let ArchiveRequest::Piece(id, ..) = request else { return None };
                stripe.is_piece(id.index, &piece).then_some((id.index, piece))
            },
        )?);
        encoding.code.decode_stripe(stripe.get_data_length(), &pieces)
    }
}
