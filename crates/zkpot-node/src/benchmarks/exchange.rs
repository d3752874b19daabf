//! Fetches missing benchmarks from peers, and serves stored ones to them.
//!
//! The digest authenticates a file, so any peer may supply it. The peers that offer a benchmark are
//! tried in turn, and each gets one turn per query, so a faulty one only delays the download.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, PublicKey};
use zkpot_model::Benchmark;

use super::{BenchmarkStore, Inventory};
use crate::transport::{BenchmarkDelivery, PeerMessage, Transport};

/// Every chunk but the last has this length.
const CHUNK_LENGTH: usize = 1 << 20;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(5);

/// A message about a benchmark's file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum BenchmarkMessage {
    /// Asks for an `Offer`.
    Query(BenchmarkDigest),
    /// The sender holds the benchmark.
    Offer(BenchmarkDigest),
    /// Asks for the chunk with this index.
    ChunkRequest(BenchmarkDigest, u32),
    /// The chunk with this index.
    Chunk(BenchmarkDigest, u32, Bytes),
}

struct Download {
    /// The peers that have offered the file since the last query.
    offers: BTreeSet<PublicKey>,
    /// Those that have not failed. The first one is the current source.
    sources: VecDeque<PublicKey>,
    /// The chunks so far, in a temporary file.
    file: Option<File>,
    chunk_count: u32,
    /// When the requested chunk times out or, without a source, when the next query is due.
    due_time: Instant,
    query_interval: Duration,
}

struct Exchange {
    store: Arc<BenchmarkStore>,
    transport: Transport,
    downloads: BTreeMap<BenchmarkDigest, Download>,
    /// The scheduled benchmarks that all peers have been offered.
    announced: BTreeSet<BenchmarkDigest>,
}

/// Runs until `messages` closes.
pub(crate) async fn exchange_benchmarks(
    store: Arc<BenchmarkStore>,
    transport: Transport,
    mut messages: UnboundedReceiver<BenchmarkDelivery>,
) {
    let mut inventory = store.inventory.subscribe();
    inventory.mark_changed();
    let (downloads, announced) = Default::default();
    let mut exchange = Exchange { store, transport, downloads, announced };
    loop {
        let next_due = exchange.downloads.iter().map(|(digest, d)| (d.due_time, *digest)).min();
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
            Ok(()) = inventory.changed() => exchange.follow_inventory(&inventory.borrow()),
            Some(digest) = wait_until_due => exchange.handle_timeout(digest),
        }
    }
}

impl Exchange {
    fn follow_inventory(&mut self, inventory: &Inventory) {
        let scheduled: BTreeSet<_> = inventory.scheduled.keys().copied().collect();
        let needed = &(&scheduled | &inventory.required) - &inventory.refused;
        let (stored, missing): (BTreeSet<_>, _) =
            needed.into_iter().partition(|digest| inventory.contains_benchmark(*digest));
        self.downloads.retain(|digest, _| missing.contains(digest));
        for digest in missing {
            self.downloads.entry(digest).or_insert_with(|| Download {
                offers: BTreeSet::new(),
                sources: VecDeque::new(),
                file: None,
                chunk_count: 0,
                due_time: Instant::now(),
                query_interval: MIN_QUERY_INTERVAL,
            });
        }
        let available = &scheduled & &stored;
        for digest in available.difference(&self.announced) {
            self.broadcast_message(BenchmarkMessage::Offer(*digest));
        }
        self.announced = available;
    }

    async fn handle_message(&mut self, peer: PublicKey, message: BenchmarkMessage) {
        match message {
            BenchmarkMessage::Query(digest) if self.store.contains_benchmark(digest) => {
                self.send_message(peer, BenchmarkMessage::Offer(digest));
            }
            BenchmarkMessage::Query(_) => {}
            BenchmarkMessage::Offer(digest) => {
                let Some(download) = self.downloads.get_mut(&digest) else { return };
                if download.offers.insert(peer) {
                    download.sources.push_back(peer);
                    if download.sources.len() == 1 {
                        self.request_chunk(digest);
                    }
                }
            }
            BenchmarkMessage::ChunkRequest(digest, index) => {
                let Some(path) = self.store.find_path(digest) else { return };
                let chunk = spawn_blocking(move || read_chunk(&path, index)).await;
                match chunk.unwrap_or_else(|error| Err(error.into())) {
                    Ok(chunk) => {
                        self.send_message(peer, BenchmarkMessage::Chunk(digest, index, chunk));
                    }
                    Err(error) => tracing::error!(%digest, %error, "cannot read a benchmark"),
                }
            }
            BenchmarkMessage::Chunk(digest, index, chunk) => {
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
        if download.sources.front() != Some(&peer) || index != download.chunk_count {
            return;
        }
        if (index as usize * CHUNK_LENGTH + chunk.len()) as u64 > Benchmark::MAX_LENGTH {
            return self.abandon_source(digest);
        }
        let (store, file, is_last) =
            (Arc::clone(&self.store), download.file.take(), chunk.len() != CHUNK_LENGTH);
        let append_chunk = move || {
            let mut file = file.map_or_else(|| store.create_upload_file(), Ok)?;
            file.write_all(&chunk).map(|()| file)
        };
        let file =
            match spawn_blocking(append_chunk).await.unwrap_or_else(|error| Err(error.into())) {
                Ok(file) => file,
                Err(error) => {
                    tracing::error!(%digest, %error, "cannot write a benchmark's download");
                    return self.abandon_source(digest);
                }
            };
        if !is_last {
            (download.file, download.chunk_count) = (Some(file), index + 1);
            return self.request_chunk(digest);
        }
        match self.store.import_upload(digest, |_| Ok(None), file).await {
            Ok(()) => drop(self.downloads.remove(&digest)),
            result => {
                tracing::warn!(%peer, %digest, ?result, "cannot use a peer's benchmark");
                self.abandon_source(digest);
            }
        }
    }

    fn handle_timeout(&mut self, digest: BenchmarkDigest) {
        let Some(download) = self.downloads.get_mut(&digest) else { return };
        if !download.sources.is_empty() {
            return self.abandon_source(digest);
        }
        download.offers.clear();
        download.due_time = Instant::now() + download.query_interval;
        download.query_interval = MAX_QUERY_INTERVAL.min(download.query_interval * 2);
        self.broadcast_message(BenchmarkMessage::Query(digest));
    }

    fn abandon_source(&mut self, digest: BenchmarkDigest) {
        let Some(download) = self.downloads.get_mut(&digest) else { return };
        download.sources.pop_front();
        (download.file, download.chunk_count) = (None, 0);
        download.due_time = Instant::now() + download.query_interval;
        self.request_chunk(digest);
    }

    /// Asks the current source, if there is one, for the next chunk.
    fn request_chunk(&mut self, digest: BenchmarkDigest) {
        let Some(download) = self.downloads.get_mut(&digest) else { return };
        let Some(&source) = download.sources.front() else { return };
        download.due_time = Instant::now() + CHUNK_TIMEOUT;
        let request = BenchmarkMessage::ChunkRequest(digest, download.chunk_count);
        self.send_message(source, request);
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
