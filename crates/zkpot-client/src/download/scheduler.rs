//! Decides which source is asked for which chunks, and when. It does no I/O.
//!
//! A client cannot tell a faulty source from a busy one. So it never abandons a slow request, and
//! asks another source for *other* chunks. Only the last missing chunks are requested twice. If all sources are
//! silent, their connections may have been dropped, so a source then gets a further request.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use zkpot_api::ChunkLayout;

use crate::RequestError;
use crate::query::{PROGRESS_TIMEOUT, RETRY_DELAY};

/// A request is slow once it has taken this long, plus one chunk's time at [`MIN_BYTES_PER_SECOND`].
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(500);
const MIN_BYTES_PER_SECOND: f64 = 250e3;
/// A source that is never slow thus supplies any file within 32 times this long.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// The most that a slow answer can postpone the second request for a chunk.
const MAX_DUPLICATE_DELAY: Duration = Duration::from_secs(20);
/// The least silence of all sources after which one of them gets a further request.
const MIN_RECONNECT_DELAY: Duration = Duration::from_secs(3);
/// Longer requests save round trips, but waste more bytes on a source that sends wrong ones.
const MAX_CHUNKS_PER_REQUEST: usize = 4;

/// Counts the requests of a download.
pub(super) type RequestId = usize;

/// A source whose last request has ended.
#[derive(Clone, Copy)]
struct IdleSource {
    index: usize,
    /// The time per chunk of its last request, if that succeeded.
    chunk_duration: Option<Duration>,
    ready_time: Instant,
}

/// Dropping it cancels the request.
struct Request {
    id: RequestId,
    source_index: usize,
    chunk_indexes: Range<usize>,
    start_time: Instant,
    _cancellation: DropGuard,
}

pub(super) struct Scheduler {
    hedge_delay: Duration,
    /// The verified chunks, in their transfer encoding.
    chunks: Vec<Option<Bytes>>,
    /// Those that have supplied a chunk are first, so that a download meets few faulty sources, and
    /// the fastest is the first of those.
    idle_sources: VecDeque<IdleSource>,
    /// In the order of their start.
    requests: Vec<Request>,
    next_request_id: RequestId,
    /// The start and the end of the last successful request.
    last_success: Range<Instant>,
    /// That of the fastest successful request.
    min_duration: Duration,
}

impl Scheduler {
    pub fn new(layout: ChunkLayout, source_count: usize, now: Instant) -> Self {
        let chunk_seconds = layout.get_chunk_length() as f64 / MIN_BYTES_PER_SECOND;
        let create_source = |index| IdleSource { index, chunk_duration: None, ready_time: now };
        Self {
            hedge_delay: MAX_HEDGE_DELAY
                .min(MIN_HEDGE_DELAY + Duration::from_secs_f64(chunk_seconds)),
            chunks: vec![None; layout.get_chunk_count()],
            idle_sources: (0..source_count).map(create_source).collect(),
            requests: Vec::new(),
            next_request_id: 0,
            last_success: now..now,
            min_duration: Duration::MAX,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.chunks.iter().all(Option::is_some)
    }

    pub fn into_chunks(self) -> Vec<Bytes> {
        self.chunks.into_iter().flatten().collect()
    }

    /// Returns when to start a request, or `None` if no source is left. The delay grows with the
    /// number of requests, which keeps that number small when every source is busy.
    pub fn get_next_start_time(&self) -> Option<Instant> {
        let IdleSource { ready_time, chunk_duration, .. } = self.find_next_source()?;
        let Some(newest) = self.requests.last() else { return Some(ready_time) };
        let mut delay = self.hedge_delay * self.requests.len() as u32;
        if !(0..self.chunks.len()).any(|index| self.is_unrequested(index)) {
            let last_duration = self.last_success.end - self.last_success.start;
            delay = delay.max(MAX_DUPLICATE_DELAY.min(2 * chunk_duration.unwrap_or(last_duration)));
        }
        Some(ready_time.max(newest.start_time + delay))
    }

    /// Returns the first idle source, or the one with the fewest requests if that is ready earlier.
    fn find_next_source(&self) -> Option<IdleSource> {
        let silent = self.requests.last().and_then(|newest| {
            let sources = self.requests.iter().map(|request| request.source_index);
            let index = sources.min_by_key(|index| self.count_source_requests(*index))?;
            let ready_time = newest.start_time.max(self.last_success.end) + MIN_RECONNECT_DELAY;
            Some(IdleSource { index, chunk_duration: None, ready_time })
        });
        self.idle_sources
            .front()
            .copied()
            .into_iter()
            .chain(silent)
            .min_by_key(|source| source.ready_time)
    }

    /// Returns the id of a request, the index of its source, the chunks to ask for, and the token that cancels
    /// it. The download must be incomplete, and have a next start time.
    pub fn start_request(
        &mut self,
        now: Instant,
    ) -> (RequestId, usize, Range<usize>, CancellationToken) {
        let source = self.find_next_source().expect("there is a next start time");
        self.idle_sources.retain(|other| other.index != source.index);
        let id = self.next_request_id;
        self.next_request_id += 1;
        let missing_indexes = (0..self.chunks.len()).filter(|&index| self.chunks[index].is_none());
        let first_index = missing_indexes.min_by_key(|&index| self.count_requests(index));
        let first_index = first_index.expect("the download is incomplete");
        let following = (first_index + 1..).take_while(|&index| self.is_unrequested(index));
        let chunk_duration = source.chunk_duration.unwrap_or(Duration::MAX);
        // A round trip is part of each request's time, however few chunks it has. TCP may also pace one
        // chunk over that time, so only a longer request shows whether the link has more capacity.
        let duration = self.hedge_delay / 3 + self.min_duration.min(self.hedge_delay / 3);
        let chunk_count = duration.div_duration_f64(chunk_duration).ceil() as usize;
        let chunk_count = chunk_count.clamp(1, MAX_CHUNKS_PER_REQUEST.min(1 + following.count()));
        let chunk_indexes = first_index..first_index + chunk_count;
        let cancellation = CancellationToken::new();
        self.requests.push(Request {
            id,
            source_index: source.index,
            chunk_indexes: chunk_indexes.clone(),
            start_time: now,
            _cancellation: cancellation.clone().drop_guard(),
        });
        (id, source.index, chunk_indexes, cancellation)
    }

    /// Records the verified chunks, or the failure, of the request with `id`. An error ends the download.
    pub fn finish_request(
        &mut self,
        id: RequestId,
        result: Result<Vec<Bytes>, RequestError>,
        now: Instant,
    ) -> Result<(), RequestError> {
        let Some(request) = self.requests.extract_if(.., |r| r.id == id).next() else {
            return Ok(());
        };
        let index = request.source_index;
        let result = result.map(|chunks| {
            self.chunks.splice(request.chunk_indexes.clone(), chunks.into_iter().map(Some));
        });
        let chunks = &self.chunks;
        self.requests.retain(|other| chunks[other.chunk_indexes.clone()].contains(&None));
        let Err(cause) = result else {
            let chunk_duration = (now - request.start_time) / request.chunk_indexes.len() as u32;
            self.idle_sources.retain(|other| other.index != index);
            let faster_count = (self.idle_sources)
                .partition_point(|other| other.chunk_duration.is_some_and(|d| d < chunk_duration));
            let source =
                IdleSource { index, chunk_duration: Some(chunk_duration), ready_time: now };
            self.idle_sources.insert(faster_count, source);
            self.last_success = request.start_time..now;
            self.min_duration = self.min_duration.min(now - request.start_time);
            return Ok(());
        };
        if matches!(cause, RequestError::InvalidAnswer(_)) {
            self.idle_sources.retain(|other| other.index != index);
            self.requests.retain(|other| other.source_index != index);
        } else if self.count_source_requests(index) == 0
            && self.idle_sources.iter().all(|other| other.index != index)
        {
            let ready_time = now + RETRY_DELAY;
            self.idle_sources.push_back(IdleSource { index, chunk_duration: None, ready_time });
        }
        let has_source = !(self.idle_sources.is_empty() && self.requests.is_empty());
        (has_source && now < self.last_success.end + PROGRESS_TIMEOUT).then_some(()).ok_or(cause)
    }

    fn count_source_requests(&self, index: usize) -> usize {
        self.requests.iter().filter(|request| request.source_index == index).count()
    }

    fn count_requests(&self, chunk_index: usize) -> usize {
        self.requests.iter().filter(|request| request.chunk_indexes.contains(&chunk_index)).count()
    }

    fn is_unrequested(&self, chunk_index: usize) -> bool {
        self.chunks.get(chunk_index) == Some(&None) && self.count_requests(chunk_index) == 0
    }
}
