//! Large responses: their byte ranges, and their share of the uplink.
//!
//! Hundreds of TCP streams would keep the link's queue full, and every vote would wait in it. So the
//! downloads wait here instead. See `journal/downloads.md`.

use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use zkpot_api::{CompressedIndex, ErrorCode};

use super::response::{Failure, Responder};
use crate::intake::quota::Quota;

/// The bytes that one download sends in its turn. It is the most that one TLS record holds.
pub(super) const FRAME_LENGTH: usize = 16 << 10;
/// The rest of the uplink is for packet headers, small responses and the other validators.
const UPLINK_SHARE: f64 = 0.8;
/// The unused time that downloads may catch up on, because a timer fires up to 2 ms late.
const MAX_BURST_DURATION: Duration = Duration::from_millis(4);

/// Limits the total rate of all downloads, and divides it equally among the clients.
#[derive(Clone)]
pub(super) struct DownloadPacer {
    bytes_per_second: f64,
    /// The start of the first turn that no download has reserved.
    next_turn_time: Arc<Mutex<Instant>>,
}

impl DownloadPacer {
    pub fn new(uplink_mbit_s: NonZeroU32) -> Self {
        Self {
            bytes_per_second: f64::from(uplink_mbit_s.get()) * 1e6 / 8.0 * UPLINK_SHARE,
            next_turn_time: Arc::new(Mutex::new(Instant::now())),
        }
    }

    /// Returns `response`, whose body is the `part` of a file, with that body paced.
    pub fn pace_response(&self, quota: &Arc<Quota>, part: &Part, response: Response) -> Response {
        let (pacer, quota) = (self.clone(), Arc::clone(quota));
        let (mut head, body) = response.into_parts();
        let split_bytes = |bytes: bytes::Bytes| {
            let frames = bytes.chunks(FRAME_LENGTH).map(|frame| bytes.slice_ref(frame));
            stream::iter(Vec::from_iter(frames)).map(Ok::<_, axum::Error>)
        };
        let frames = body.into_data_stream().map_ok(split_bytes).try_flatten();
        let frames = frames.and_then(move |frame| {
            let (pacer, quota) = (pacer.clone(), Arc::clone(&quota));
            async move {
                pacer.wait_for_turn(&quota, frame.len()).await;
                Ok(frame)
            }
        });
        let Part { range: Range { start, end }, file_length, is_requested } = *part;
        head.status = if is_requested { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
        let content_range = is_requested
            .then(|| [(header::CONTENT_RANGE, format!("bytes {start}-{}/{file_length}", end - 1))]);
        let headers = [
            (header::ACCEPT_RANGES, "bytes".to_owned()),
            (header::CONTENT_LENGTH, (end - start).to_string()),
        ];
        (head, content_range, headers, Body::from_stream(frames)).into_response()
    }

    /// Returns a paced response with `value`.
    pub fn pace_value(
        &self,
        quota: &Arc<Quota>,
        responder: &Responder,
        value: &(impl serde::Serialize + borsh::BorshSerialize),
    ) -> Response {
        let bytes = responder.encoding.encode_value(value);
        let part = Part::from_length(bytes.len() as u64);
        self.pace_response(quota, &part, responder.wrap_bytes(responder.encoding, bytes))
    }

    /// A client holds one turn at a time, however many requests it opens or abandons.
    async fn wait_for_turn(&self, quota: &Quota, length: usize) {
        let mut turn_time = quota.download_turn_time.lock().await;
        wait_until(*turn_time).await;
        *turn_time = {
            let mut next_turn_time = self.next_turn_time.lock();
            let start_time = (*next_turn_time).max(Instant::now() - MAX_BURST_DURATION);
            *next_turn_time =
                start_time + Duration::from_secs_f64(length as f64 / self.bytes_per_second);
            start_time
        };
        wait_until(*turn_time).await;
    }
}

/// `sleep_until` would round a `time` that has just passed up to the next millisecond.
async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

/// The bytes of a file that a response carries.
pub(super) struct Part {
    pub range: Range<u64>,
    pub file_length: u64,
    /// Whether a `Range` header selected them.
    is_requested: bool,
}

/// A `Range` header that selects no byte of a file of this length.
pub(super) struct UnsatisfiableRange(u64);

impl Part {
    /// Returns a whole file.
    fn from_length(file_length: u64) -> Self {
        Self { range: 0..file_length, file_length, is_requested: false }
    }

    /// Returns what `headers` ask for. A malformed `Range`, or several ranges, select the whole file.
    pub fn from_headers(headers: &HeaderMap, file_length: u64) -> Result<Self, UnsatisfiableRange> {
        let text = headers.get(header::RANGE).and_then(|value| value.to_str().ok());
        let text = text.filter(|text| !text.contains(','));
        let Some(Ok(parsed)) = text.map(http_range_header::parse_range_header) else {
            return Ok(Self::from_length(file_length));
        };
        match parsed.validate(file_length).as_deref() {
            Ok([range]) if !range.is_empty() && *range.end() < file_length => {
                Ok(Self { range: *range.start()..range.end() + 1, file_length, is_requested: true })
            }
            _ => Err(UnsatisfiableRange(file_length)),
        }
    }

    /// Returns the bytes of the compressed file of `index` that encode this part of the original, if they
    /// are shorter.
    pub fn find_compressed(&self, index: &CompressedIndex) -> Option<Self> {
        let file_length = index.get_compressed_length();
        let range = match self.is_requested {
            true => index.find_sequence(self.range.clone())?,
            false => Some(0..file_length).filter(|_| file_length < self.file_length)?,
        };
        Some(Self { range, file_length, is_requested: false })
    }
}

impl IntoResponse for UnsatisfiableRange {
    fn into_response(self) -> Response {
        let message = format!("the Range header selects none of the {} bytes", self.0);
        let headers = [(header::CONTENT_RANGE, format!("bytes */{}", self.0))];
        (headers, Failure::new(ErrorCode::UnsatisfiableRange, message)).into_response()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_gets_one_share_however_many_requests_it_opens_or_abandons() {
        // A frame of 10,000 bytes takes 10 ms.
        let pacer = DownloadPacer::new(10.try_into().unwrap());
        let [flooding, ordinary] = [(); 2].map(|()| Quota::default());
        let start_time = Instant::now();
        let send_frames = async |quota| {
            for _ in 0..50 {
                pacer.wait_for_turn(quota, 10_000).await;
            }
            start_time.elapsed().as_millis()
        };
        for _ in 0..1_000 {
            pacer.wait_for_turn(&flooding, 10_000).now_or_never();
        }
        let flood = join_all((0..9).map(|_| send_frames(&flooding)));
        let (flood_ms, ordinary_ms) = tokio::join!(flood, send_frames(&ordinary));
        assert!((950..1_050).contains(&ordinary_ms), "{ordinary_ms}");
        assert!((4_950..5_050).contains(flood_ms.iter().max().unwrap()), "{flood_ms:?}");
    }
}
