//! Fetches missing benchmarks from peers, and serves stored ones to them.
//!
//! The digest authenticates a file, so any peer may supply it.
//!
//! A feature schema's digest names a file of one chunk, which holds the digest of its public benchmark.
//! A peer of an older release ignores that request, as it does for any file that it lacks.
//! [`PUBLIC_LIST_DIGEST`] likewise names the digests of all public benchmarks.

mod copy;
mod download;
mod optional;
mod schema_search;
mod server;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Seek, SeekFrom, Write};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep_until};
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, Digest, PublicKey};
use zkpot_model::Benchmark;
use zkpot_transport::{BenchmarkMessage, BlockManifest, FileEncoding, PeerMessage, Transport};

use self::copy::BLOCK_LIMITS;
use self::download::{Download, Request};
use self::optional::OptionalDownloads;
use self::schema_search::SchemaSearch;
use self::server::{ManifestServer, compute_block_hash, read_blocks, read_chunk};
use super::{Answers, BenchmarkStore, ImportError, Origin, PUBLIC_LIST_DIGEST};
use crate::MessageDecorator;
use crate::view::ReplicaView;

/// Every chunk but the last has this length. Only peers of wire version 5 exchange a file in chunks.
const CHUNK_LENGTH: usize = 1 << 20;

/// A received message with its share of the connection's receive window.
pub(crate) type BenchmarkDelivery = (PublicKey, BenchmarkMessage, OwnedSemaphorePermit);

struct Exchange {
    store: Arc<BenchmarkStore>,
    transport: Transport,
    view: Arc<ReplicaView>,
    decorator: Option<Arc<dyn MessageDecorator>>,
    /// The times of `downloads` count from this.
    start_time: Instant,
    manifest_server: ManifestServer,
    downloads: BTreeMap<BenchmarkDigest, Download>,
    optional: OptionalDownloads,
    /// The scheduled benchmarks that all peers have been offered.
    announced: BTreeSet<BenchmarkDigest>,
    /// The schemas whose benchmark all peers have been told, with its digest.
    announced_schemas: BTreeSet<(Digest, BenchmarkDigest)>,
    search: SchemaSearch,
}

/// Runs until `messages` closes.
pub(crate) async fn exchange_benchmarks(
    store: Arc<BenchmarkStore>,
    transport: Transport,
    view: Arc<ReplicaView>,
    decorator: Option<Arc<dyn MessageDecorator>>,
    uplink_mbit_s: NonZeroU32,
    mut messages: UnboundedReceiver<BenchmarkDelivery>,
) {
    let mut inventory = store.inventory.subscribe();
    inventory.mark_changed();
    let (downloads, optional, announced, announced_schemas) = Default::default();
    let search = SchemaSearch::new(BTreeSet::new(), BTreeSet::new());
    let start_time = Instant::now();
    let mut exchange = Exchange {
        store,
        transport,
        view,
        decorator,
        start_time,
        manifest_server: ManifestServer::new(uplink_mbit_s),
        downloads,
        optional,
        announced,
        announced_schemas,
        search,
    };
    loop {
        exchange.start_optional_downloads();
        exchange.send_due_requests();
        let next_due = exchange.downloads.values().map(Download::get_due_time).min();
        tokio::select! {
            delivery = messages.recv() => {
                let Some(delivery) = delivery else { return };
                exchange.handle_message(delivery).await;
            }
            Ok(()) = inventory.changed() => exchange.follow_inventory().await,
            () = sleep_until(start_time + next_due.unwrap_or_default()), if next_due.is_some() => {}
            () = sleep_until(exchange.search.query_time) => exchange.query_schemas().await,
        }
    }
}

impl Exchange {
    async fn follow_inventory(&mut self) {
        let (scheduled, needed) = {
            let inventory = self.store.inventory.borrow();
            let scheduled: BTreeSet<_> = inventory.scheduled.keys().copied().collect();
            let (schemas, validator_keys) = (&inventory.schemas, &inventory.validator_keys);
            if (schemas, validator_keys) != (&self.search.schemas, &self.search.validator_keys) {
                self.search = SchemaSearch::new(schemas.clone(), validator_keys.clone());
            }
            let needed = &(&scheduled | &inventory.required) | &self.search.list_confirmed();
            let mut needed = &needed - &inventory.refused;
            needed.retain(|digest| !inventory.is_postponed(*digest));
            (scheduled, needed)
        };
        let unannounced = &scheduled - &self.announced;
        let look_up_files = move |store: &BenchmarkStore| {
            let (stored, missing): (BTreeSet<_>, _) =
                needed.into_iter().partition(|digest| store.contains_benchmark(*digest));
            // A compression starts only once the summary is known.
            for digest in stored.intersection(&unannounced) {
                store.read_summary(*digest);
            }
            (stored, missing)
        };
        let (stored, missing): (BTreeSet<_>, _) = self.store.run_blocking(look_up_files).await;
        self.optional.retain_running(|digest| {
            let inventory = self.store.inventory.borrow();
            !missing.contains(digest)
                && inventory.optional.contains(digest)
                && !inventory.is_postponed(*digest)
        });
        self.downloads
            .retain(|digest, _| missing.contains(digest) || self.optional.is_running(*digest));
        let (own_key, now) = (self.transport.get_public_key(), self.get_time());
        for digest in missing {
            let download =
                self.downloads.entry(digest).or_insert_with(|| Download::new(own_key, now));
            if scheduled.contains(&digest) {
                download.accept_compression();
            }
        }
        let available = &scheduled & &stored;
        for digest in available.difference(&self.announced) {
            self.store.start_compression(*digest);
            self.broadcast_message(BenchmarkMessage::Offer(*digest));
        }
        self.announced = available;
        self.announce_schemas().await;
    }

    fn start_optional_downloads(&mut self) {
        self.optional.retain_running(|digest| self.downloads.contains_key(digest));
        if self.optional.suspend_if_link_is_needed(&mut self.downloads) {
            return;
        }
        while let Some(digest) = self.optional.start_next() {
            let is_postponed = self.store.inventory.borrow().is_postponed(digest);
            if self.downloads.contains_key(&digest) || !self.is_optional(digest) || is_postponed {
                self.optional.retain_running(|other| *other != digest);
            } else {
                let download = Download::new(self.transport.get_public_key(), self.get_time());
                self.downloads.insert(digest, download);
            }
        }
    }

    fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    fn is_optional(&self, digest: BenchmarkDigest) -> bool {
        self.store.inventory.borrow().optional.contains(&digest)
    }

    /// Answers in advance, because a peer's next query may be seconds away.
    async fn announce_schemas(&mut self) {
        let schemas = self.search.schemas.clone();
        let list_found = move |store: &BenchmarkStore| {
            let find_entry = |schema| Some((schema, store.find_schema_benchmark(schema)?));
            BTreeSet::from_iter(schemas.into_iter().filter_map(find_entry))
        };
        let found = self.store.run_blocking(list_found).await;
        for (schema, digest) in found.difference(&self.announced_schemas) {
            let chunk = Bytes::copy_from_slice(&digest.0);
            self.broadcast_message(BenchmarkMessage::Chunk(BenchmarkDigest(schema.0), 0, chunk));
        }
        self.announced_schemas = found;
    }

    /// Asks all peers for the benchmark of each feature schema that has none here.
    async fn query_schemas(&mut self) {
        let (schemas, confirmed) = (self.search.schemas.clone(), self.search.list_confirmed());
        let has_confirmed = !confirmed.is_empty();
        let list_missing = move |store: &BenchmarkStore| {
            // The file may have been here without its index entry.
            confirmed.into_iter().for_each(|digest| store.repair_schema_index(digest));
            let is_missing = |schema: &Digest| store.find_schema_benchmark(*schema).is_none();
            Vec::from_iter(schemas.into_iter().filter(is_missing))
        };
        let missing_schemas = self.store.run_blocking(list_missing).await;
        self.search.start_query(&missing_schemas);
        for schema in missing_schemas {
            self.broadcast_message(BenchmarkMessage::ChunkRequest(BenchmarkDigest(schema.0), 0));
        }
        if has_confirmed {
            self.follow_inventory().await;
        }
    }

    async fn handle_message(&mut self, (peer, message, permit): BenchmarkDelivery) {
        // By rule V3, a validator that has long been removed can still be a peer.
        if message.is_request() && !self.transport.is_current_validator(&peer) {
            return;
        }
        match message {
            BenchmarkMessage::Query(digest) => {
                if self.store.run_blocking(move |store| store.contains_benchmark(digest)).await {
                    self.send_message(peer, BenchmarkMessage::Offer(digest));
                }
            }
            BenchmarkMessage::Offer(digest) => {
                if self.is_optional(digest) {
                    self.store.inventory.send_if_modified(|state| {
                        state.answers.insert(digest, Answers::Offer);
                        false
                    });
                }
                match (self.downloads.get(&digest), self.transport.get_wire_version(&peer)) {
                    (None, _) if self.is_optional(digest) => self.optional.enqueue_digest(digest),
                    (Some(download), Some(6..)) if download.needs_offer(&peer) => {
                        let encoding = download.get_accepted_encoding(&peer);
                        self.send_message(
                            peer,
                            BenchmarkMessage::ManifestRequest(digest, encoding),
                        );
                    }
                    (Some(_), Some(..6)) => self.add_offer(peer, digest, None),
                    _ => {}
                }
            }
            BenchmarkMessage::ManifestRequest(digest, encoding) => {
                let (store, transport) = (Arc::clone(&self.store), self.transport.clone());
                self.manifest_server.start_reply(
                    (peer, digest, permit),
                    encoding,
                    store,
                    transport,
                );
            }
            BenchmarkMessage::Manifest(digest, manifest) => {
                let max_count = Benchmark::MAX_LENGTH as usize / BlockManifest::BLOCK_LENGTH;
                if (1..=max_count).contains(&manifest.block_hashes.len()) {
                    self.add_offer(peer, digest, Some(manifest));
                }
            }
            BenchmarkMessage::ChunkRequest(digest, index) => {
                let reply = self.store.run_blocking(move |store| read_chunk(store, digest, index));
                reply.await.into_iter().for_each(|reply| self.send_reply(peer, reply));
            }
            BenchmarkMessage::BlockRequest(digest, encoding, mut indexes) => {
                indexes.truncate(BLOCK_LIMITS.max_item_count);
                // The peer may have a manifest from before a restart or a deletion, and asks again.
                if encoding == FileEncoding::Compressed {
                    self.store.start_compression(digest);
                }
                let reply = self
                    .store
                    .run_blocking(move |store| read_blocks(store, digest, encoding, indexes));
                reply.await.into_iter().for_each(|reply| self.send_reply(peer, reply));
            }
            BenchmarkMessage::Chunk(PUBLIC_LIST_DIGEST, _, chunk) => {
                let digests = chunk[..chunk.len().min(CHUNK_LENGTH)].as_chunks().0.iter();
                self.store.add_public_list(peer, digests.copied().map(BenchmarkDigest).collect());
            }
            BenchmarkMessage::Chunk(digest, index, chunk) => {
                if let Ok(found) = chunk[..].try_into()
                    && self.search.add_answer(peer, Digest(digest.0), BenchmarkDigest(found))
                {
                    return self.follow_inventory().await;
                }
                self.handle_parts(peer, digest, vec![(index, chunk.into())]).await;
            }
            BenchmarkMessage::Blocks(digest, mut blocks) => {
                blocks.truncate(BLOCK_LIMITS.max_item_count);
                self.handle_parts(peer, digest, blocks).await;
            }
        }
    }

    fn add_offer(
        &mut self,
        peer: PublicKey,
        digest: BenchmarkDigest,
        manifest: Option<BlockManifest>,
    ) {
        let now = self.get_time();
        if let Some(download) = self.downloads.get_mut(&digest)
            && self.optional.accept_offer(digest, peer)
        {
            download.add_offer(peer, manifest, now);
        }
    }

    /// Stores the valid blocks or chunks among `parts`, and imports the copy that they complete.
    async fn handle_parts(
        &mut self,
        peer: PublicKey,
        digest: BenchmarkDigest,
        mut parts: Vec<(u32, Vec<u8>)>,
    ) {
        let Some(download) = self.downloads.get_mut(&digest) else { return };
        let Some(copy) = download.find_copy(&peer) else { return };
        let (manifest, file) = (copy.manifest.clone(), copy.file.take());
        let is_missing = Vec::from_iter(parts.iter().map(|(index, _)| copy.is_missing(*index)));
        let store_parts = move |store: &BenchmarkStore| {
            let part_length =
                if manifest.is_some() { BlockManifest::BLOCK_LENGTH } else { CHUNK_LENGTH };
            let max_length = (parts.len() * part_length) as u64;
            store.check_disk_space(digest, max_length).map_err(io::Error::other)?;
            let mut file = file.map_or_else(|| store.create_upload_file(), Ok)?;
            let (mut indexes, mut length) = (Vec::new(), 0);
            for ((index, bytes), is_missing) in parts.drain(..).zip(is_missing) {
                let has_hash = |manifest: &Arc<BlockManifest>| {
                    manifest.block_hashes.get(index as usize) == Some(&compute_block_hash(&bytes))
                };
                if bytes.len() > part_length || !manifest.as_ref().is_none_or(has_hash) {
                    continue;
                }
                if is_missing {
                    file.seek(SeekFrom::Start(u64::from(index) * part_length as u64))?;
                    file.write_all(&bytes)?;
                }
                indexes.push(index);
                length += bytes.len();
            }
            io::Result::Ok((file, indexes, length))
        };
        let (file, indexes, length) = match self.store.run_blocking(store_parts).await {
            Ok(result) => result,
            Err(error) => {
                tracing::error!(%digest, %error, "cannot write a benchmark's download");
                return download.discard_copy(&peer);
            }
        };
        copy.handle_parts(peer, &indexes, length, self.start_time.elapsed());
        if !copy.is_complete() {
            copy.file = Some(file);
            return;
        }
        tracing::info!(%digest, source_count = copy.sources.len(), "downloaded a benchmark");
        match self.store.import_upload(digest, Origin::Other, |_| Ok(None), file).await {
            Ok(()) => drop(self.downloads.remove(&digest)),
            Err(error) => {
                tracing::warn!(%peer, %digest, %error, "cannot use a peer's benchmark");
                match error {
                    ImportError::WriteFailed | ImportError::NoDiskSpace { .. } => {
                        download.discard_copy(&peer)
                    }
                    _ => download.refute_copy(&peer),
                }
            }
        }
    }

    fn send_due_requests(&mut self) {
        let (now, mut requests) = (self.get_time(), Vec::new());
        for (digest, download) in self.downloads.iter_mut().filter(|(_, d)| d.get_due_time() <= now)
        {
            let round_trip = self.view.get_status().quorum_round_trip;
            let is_receiving = |peer: &PublicKey| self.transport.is_receiving_catch_up(peer);
            requests.extend(
                download
                    .poll_requests(now, round_trip, is_receiving)
                    .into_iter()
                    .map(|request| (*digest, request)),
            );
        }
        for (digest, request) in requests {
            match request {
                Request::Query => self.query_peers(digest),
                Request::Blocks(peer, encoding, indexes) => self
                    .send_message(peer, BenchmarkMessage::BlockRequest(digest, encoding, indexes)),
                Request::Chunk(peer, index) => {
                    self.send_message(peer, BenchmarkMessage::ChunkRequest(digest, index))
                }
            }
        }
    }

    fn query_peers(&mut self, digest: BenchmarkDigest) {
        let download = &self.downloads[&digest];
        if self.optional.count_query(digest) {
            for peer in
                self.transport.get_peer_names().into_keys().filter(|key| download.needs_offer(key))
            {
                self.send_message(
                    peer,
                    match self.transport.get_wire_version(&peer) {
                        Some(6..) => BenchmarkMessage::ManifestRequest(
                            digest,
                            download.get_accepted_encoding(&peer),
                        ),
                        _ => BenchmarkMessage::Query(digest),
                    },
                );
            }
        } else if !download.has_source() {
            tracing::warn!(%digest, "no peer has supplied an offered past benchmark");
            self.downloads.remove(&digest);
            // Further offers start no download until the next query.
            self.store.inventory.send_if_modified(|state| {
                state.answers.insert(digest, Answers::FailedDownload);
                state.optional.remove(&digest)
            });
            self.start_optional_downloads();
        }
    }

    fn send_reply(&self, peer: PublicKey, reply: BenchmarkMessage) {
        let reply = match &self.decorator {
            Some(decorator) => decorator.decorate_benchmark_reply(reply),
            None => Some(reply),
        };
        reply.into_iter().for_each(|reply| self.send_message(peer, reply));
    }

    fn send_message(&self, peer: PublicKey, message: BenchmarkMessage) {
        self.transport.send_message(&[peer], &PeerMessage::Benchmark(message));
    }

    fn broadcast_message(&self, message: BenchmarkMessage) {
        let peers: Vec<_> = self.transport.get_peer_names().into_keys().collect();
        self.transport.send_message(&peers, &PeerMessage::Benchmark(message));
    }
}
