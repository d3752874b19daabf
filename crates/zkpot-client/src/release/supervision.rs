//! Replaces a slow upload only with one that is measured to end sooner.
//!
//! Either the sender's link or a faulty recipient makes an upload slow, and only a second upload shows
//! which. That *probe* runs briefly beside the first. On a saturated link it is no faster, and is cancelled.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::connection::UploadProgress;

/// The duration of a probe, and the shortest one of a measurement between probes.
const PROBE_DURATION: Duration = Duration::from_secs(2);
/// The interval between probes is half of the upload's duration so far, up to this.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// An upload is slow after this long, plus the duration of its body or of its import at these rates.
pub(super) const BASE_UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 5e6;
const MIN_IMPORT_BYTES_PER_SECOND: f64 = 30e6;

/// The permission to upload. A probe shares that of the upload which it may replace.
pub(super) type Slot = Arc<OwnedSemaphorePermit>;

/// A slow upload's request for a probe.
pub(super) struct ProbeRequest {
    pub slot: Slot,
    /// How long that upload would take from `time` on, alone on the link.
    remaining_duration: Duration,
    time: Instant,
    /// Dropping it lets that upload continue.
    cancellation: Option<oneshot::Sender<()>>,
}

/// One running upload.
pub(super) struct Upload {
    pub progress: UploadProgress,
    pub body_length: usize,
}

impl Upload {
    pub fn is_delivered(&self) -> bool {
        self.progress.get_delivered_length() >= self.body_length
    }

    /// Returns how long the rest of the body would take at the rate of the second half of `duration`, by
    /// which buffers are full. It returns zero as soon as the body is delivered.
    async fn measure_remaining_duration(&self, duration: Duration) -> Duration {
        let mut lengths = [0; 2];
        for length in &mut lengths {
            let wait_until_delivered = async {
                while !self.is_delivered() {
                    sleep(POLL_INTERVAL).await;
                }
            };
            if timeout(duration / 2, wait_until_delivered).await.is_ok() {
                return Duration::ZERO;
            }
            *length = self.progress.get_delivered_length();
        }
        let rate = lengths[1].saturating_sub(lengths[0]) as f64 / (duration / 2).as_secs_f64();
        let seconds = self.body_length.saturating_sub(lengths[1]) as f64 / rate;
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }
}

impl ProbeRequest {
    /// Cancels the slow upload and returns true, if `probe` would take under half as long.
    pub async fn compare_upload(&mut self, probe: &Upload) -> bool {
        let duration = probe.measure_remaining_duration(PROBE_DURATION).await;
        duration.saturating_mul(2) < self.remaining_duration.saturating_sub(self.time.elapsed())
            && self.cancel_upload()
    }

    /// Cancels the slow upload, and returns whether it was running.
    pub fn cancel_upload(&mut self) -> bool {
        self.cancellation.take().is_some_and(|sender| sender.send(()).is_ok())
    }
}

/// What the uploads of one file share.
pub(super) struct UploadSupervisor {
    sender: mpsc::UnboundedSender<ProbeRequest>,
    receiver: Mutex<mpsc::UnboundedReceiver<ProbeRequest>>,
    import_timeout: Duration,
    /// `import_timeout` doubles with each, because a proxy's buffer may hide the sender's slow link.
    timeout_count: AtomicU32,
}

impl UploadSupervisor {
    pub fn new(file_length: usize) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let import_timeout = compute_timeout(file_length, MIN_IMPORT_BYTES_PER_SECOND);
        Self { sender, receiver: receiver.into(), import_timeout, timeout_count: 0.into() }
    }

    /// Waits for the request of an upload that is still running. Callers get them in turn.
    pub async fn receive_request(&self) -> ProbeRequest {
        let mut receiver = self.receiver.lock().await;
        loop {
            let request = receiver.recv().await.expect("`self` owns a sender");
            if request.cancellation.as_ref().is_some_and(|sender| !sender.is_closed()) {
                return request;
            }
        }
    }

    /// Requests probes while `upload` is slow, and returns once one has replaced it.
    pub async fn wait_for_replacement(&self, upload: &Upload, slot: &Slot) {
        let start_time = Instant::now();
        let max_duration = compute_timeout(upload.body_length, MIN_UPLOAD_BYTES_PER_SECOND);
        loop {
            let interval = (start_time.elapsed() / 2).clamp(PROBE_DURATION, MAX_PROBE_INTERVAL);
            let mut remaining_duration = upload.measure_remaining_duration(interval).await;
            if remaining_duration.is_zero() {
                let count = self.timeout_count.load(Ordering::Relaxed);
                sleep(self.import_timeout * (1 << count.min(16))).await;
                self.timeout_count.fetch_max(count + 1, Ordering::Relaxed);
                remaining_duration = Duration::MAX;
            }
            if remaining_duration.saturating_add(start_time.elapsed()) <= max_duration {
                continue;
            }
            let (sender, cancelled) = oneshot::channel();
            let (slot, time, cancellation) = (Arc::clone(slot), Instant::now(), Some(sender));
            let _ = self.sender.send(ProbeRequest { slot, remaining_duration, time, cancellation });
            if cancelled.await.is_ok() {
                return;
            }
        }
    }
}

fn compute_timeout(length: usize, bytes_per_second: f64) -> Duration {
    BASE_UPLOAD_TIMEOUT + Duration::from_secs_f64(length as f64 / bytes_per_second)
}
