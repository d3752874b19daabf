//! Fetches missing benchmarks from peers, and serves stored ones to them.
//!
//! The digest authenticates a file, so any peer may supply it.
//!
//! A feature schema's digest names a file of one chunk, which holds the digest of its public benchmark.
//! A peer of an older release ignores that request, as it does for any file that it lacks.

mod download;
mod optional;
mod schema_search;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, Digest, PublicKey};
use zkpot_model::Benchmark;
use zkpot_transport::{BenchmarkMessage, PeerMessage, Transport};

use self::download::{Download, Request};
use self::optional::OptionalDownloads;
use self::schema_search::SchemaSearch;
use super::{Answers, BenchmarkStore};

/// Every chunk but the last has this length.
const CHUNK_LENGTH: usize = 1 << 20;

/// A received message with its share of the connection's receive window.
pub(crate) type BenchmarkDelivery = (PublicKey, BenchmarkMessage, OwnedSemaphorePermit);

struct Exchange {
    store: Arc<BenchmarkStore>,
    transport: Transport,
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
    mut messages: UnboundedReceiver<BenchmarkDelivery>,
) {
    let mut inventory = store.inventory.subscribe();
    inventory.mark_changed();
    let (downloads, optional, announced, announced_schemas) = Default::default();
    let search = SchemaSearch::new(BTreeSet::new(), BTreeSet::new());
    let mut exchange =
        Exchange { store, transport, downloads, optional, announced, announced_schemas, search };
    loop {
        exchange.start_optional_downloads();
        let next_due =
            exchange.downloads.iter().map(|(digest, d)| (d.get_due_time(), *digest)).min();
        let wait_until_due = async {
            let (due_time, digest) = next_due?;
            sleep_until(due_time).await;
            Some(digest)
        };
        tokio::select! {
            delivery = messages.recv() => {
                let Some((peer, message, _permit)) = delivery else { return };
                exchange.handle_message(peer, message).await;
            }
            Ok(()) = inventory.changed() => exchange.follow_inventory().await,
            Some(digest) = wait_until_due => exchange.handle_timeout(digest),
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
            (scheduled, &needed - &inventory.refused)
        };
        let look_up_files = |store: &BenchmarkStore| {
            needed.into_iter().partition(|digest| store.contains_benchmark(*digest))
        };
        let (stored, missing): (BTreeSet<_>, _) = self.store.run_blocking(look_up_files).await;
        self.optional.retain_running(|digest| {
            !missing.contains(digest) && self.store.inventory.borrow().optional.contains(digest)
        });
        self.downloads
            .retain(|digest, _| missing.contains(digest) || self.optional.is_running(*digest));
        let peer_count = self.transport.get_peer_names().len();
        for digest in missing {
            self.downloads
                .entry(digest)
                .or_insert_with(|| Download::new(peer_count, Instant::now()));
        }
        let available = &scheduled & &stored;
        for digest in available.difference(&self.announced) {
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
            if self.downloads.contains_key(&digest) || !self.is_optional(digest) {
                self.optional.retain_running(|other| *other != digest);
            } else {
                let peer_count = self.transport.get_peer_names().len();
                self.downloads.insert(digest, Download::new(peer_count, Instant::now()));
            }
        }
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

    async fn handle_message(&mut self, peer: PublicKey, message: BenchmarkMessage) {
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
                if let Some(download) = self.downloads.get_mut(&digest) {
                    self.optional.forward_offer(digest, download, peer);
                } else if self.is_optional(digest) {
                    self.optional.enqueue_digest(digest);
                }
            }
            BenchmarkMessage::ChunkRequest(digest, index) => {
                let read = move |store: &BenchmarkStore| match store.find_path(digest) {
                    Some(path) => Some(read_chunk(&path, index)),
                    None => {
                        let found = store.find_schema_benchmark(Digest(digest.0))?;
                        Some(Ok(Bytes::copy_from_slice(&found.0)))
                    }
                };
                let Some(chunk) = self.store.run_blocking(read).await else { return };
                match chunk {
                    Ok(chunk) => {
                        self.send_message(peer, BenchmarkMessage::Chunk(digest, index, chunk));
                    }
                    Err(error) => tracing::error!(%digest, %error, "cannot read a benchmark"),
                }
            }
            BenchmarkMessage::Chunk(digest, index, chunk) => {
                if let Ok(found) = chunk[..].try_into()
                    && self.search.add_answer(peer, Digest(digest.0), BenchmarkDigest(found))
                {
                    return self.follow_inventory().await;
                }
                self.handle_chunk(peer, digest, index, chunk).await;
            }
        }
    }

    async fn handle_chunk(
        &mut self,
        peer: PublicKey,
        digest: BenchmarkDigest,
        index: u32,
        chunk: Bytes,
    ) {
        let Some(download) = self.downloads.get_mut(&digest) else { return };
        let Some(source) = download.find_source(peer, index) else { return };
        if (index as usize * CHUNK_LENGTH + chunk.len()) as u64 > Benchmark::MAX_LENGTH {
            return download.abandon_source(peer, Instant::now());
        }
        let (store, file, is_last) =
            (Arc::clone(&self.store), source.file.take(), chunk.len() != CHUNK_LENGTH);
        let append_chunk = move || {
            let mut file = file.map_or_else(|| store.create_upload_file(), Ok)?;
            file.write_all(&chunk).map(|()| file)
        };
        let file =
            match spawn_blocking(append_chunk).await.unwrap_or_else(|error| Err(error.into())) {
                Ok(file) => file,
                Err(error) => {
                    tracing::error!(%digest, %error, "cannot write a benchmark's download");
                    return download.abandon_source(peer, Instant::now());
                }
            };
        if !is_last {
            source.file = Some(file);
            return download.count_chunk(peer, Instant::now());
        }
        match self.store.import_upload(digest, |_| Ok(None), file).await {
            Ok(()) => drop(self.downloads.remove(&digest)),
            result => {
                tracing::warn!(%peer, %digest, ?result, "cannot use a peer's benchmark");
                download.abandon_source(peer, Instant::now());
            }
        }
    }

    fn handle_timeout(&mut self, digest: BenchmarkDigest) {
        let Some(download) = self.downloads.get_mut(&digest) else { return };
        match download
            .poll_request(Instant::now(), |peer| self.transport.is_receiving_catch_up(&peer))
        {
            Some(Request::Query) => {
                if self.optional.count_query(digest) {
                    self.broadcast_message(BenchmarkMessage::Query(digest));
                } else if !download.has_source() {
                    tracing::warn!(%digest, "no peer has supplied an offered past benchmark");
                    self.downloads.remove(&digest);
                    // Further offers start no download until the next query.
                    self.store.inventory.send_if_modified(|state| {
                        state.answers.insert(digest, Answers::FailedDownload);
                        state.optional.remove(&digest)
                    });
                }
            }
            Some(Request::Chunk(peer, index)) => {
                self.send_message(peer, BenchmarkMessage::ChunkRequest(digest, index));
            }
            None => {}
        }
    }

    fn send_message(&self, peer: PublicKey, message: BenchmarkMessage) {
        self.transport.send_message(&[peer], &PeerMessage::Benchmark(message));
    }

    fn broadcast_message(&self, message: BenchmarkMessage) {
        let peers: Vec<_> = self.transport.get_peer_names().into_keys().collect();
        self.transport.send_message(&peers, &PeerMessage::Benchmark(message));
    }
}

fn read_chunk(path: &Path, index: u32) -> io::Result<Bytes> {
    let mut file = File::open(path)?;
    let offset = file.metadata()?.len().min(u64::from(index) * CHUNK_LENGTH as u64);
    file.seek(SeekFrom::Start(offset))?;
    let mut chunk = Vec::with_capacity(CHUNK_LENGTH);
    file.take(CHUNK_LENGTH as u64).read_to_end(&mut chunk)?;
    Ok(chunk.into())
}
