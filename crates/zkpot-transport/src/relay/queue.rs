//! The bounded queue of pieces for one peer, in order of priority.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Notify;
use zkpot_relay::RelayPriority;

/// The queues of all peers share the bytes of a piece.
const CAPACITY: usize = 16 << 20;
/// By then the submitter has a receipt or uploads directly, so the piece would only delay newer ones.
const MAX_AGE: Duration = Duration::from_secs(5);

pub(crate) struct PieceQueue {
    state: Mutex<State>,
    write_requested: Notify,
    dropped_pieces: Counter,
}

#[derive(Default)]
struct State {
    is_open: bool,
    /// Each frame with the time at which it was queued.
    frames: BTreeMap<RelayPriority, (Bytes, Duration)>,
    byte_count: usize,
    /// The longest wait of a frame that was taken since the last expiry.
    max_wait: Duration,
}

impl PieceQueue {
    /// Creates a closed queue, which counts its stale and displaced pieces in `dropped_pieces`.
    pub fn new(dropped_pieces: Counter) -> Self {
        Self { state: Mutex::default(), write_requested: Notify::new(), dropped_pieces }
    }

    /// Empties the queue. Unless `is_open`, it discards every frame.
    pub fn reset(&self, is_open: bool) {
        *self.state.lock() = State { is_open, ..State::default() };
    }

    /// A full queue drops the frames with the last priority.
    pub fn push_frame(&self, priority: RelayPriority, frame: &Bytes, now: Duration) {
        let mut state = self.state.lock();
        if !state.is_open || state.frames.contains_key(&priority) {
            return;
        }
        state.frames.insert(priority, (frame.clone(), now));
        state.byte_count += frame.len();
        while state.byte_count > CAPACITY
            && let Some((_, (frame, _))) = state.frames.pop_last()
        {
            state.byte_count -= frame.len();
            self.dropped_pieces.inc();
        }
    }

    /// Makes the sender write the queue, unless that is empty. Returns whether it has frames.
    pub fn request_write(&self) -> bool {
        let has_frames = self.get_byte_count() > 0;
        if has_frames {
            self.write_requested.notify_one();
        }
        has_frames
    }

    pub async fn wait_for_write_request(&self) {
        self.write_requested.notified().await;
    }

    /// Removes frames in order of priority until they have `min_length` bytes, and skips the stale ones.
    pub fn take_frames(&self, min_length: usize, now: Duration) -> Vec<Bytes> {
        let (mut state, mut frames, mut length) = (self.state.lock(), Vec::new(), 0);
        while length < min_length
            && let Some((_, (frame, queued_at))) = state.frames.pop_first()
        {
            state.byte_count -= frame.len();
            state.max_wait = state.max_wait.max(now.saturating_sub(queued_at));
            if now < queued_at + MAX_AGE {
                length += frame.len();
                frames.push(frame);
            } else {
                self.dropped_pieces.inc();
            }
        }
        frames
    }

    /// Drops the stale frames, and returns the longest wait of any frame since the last call.
    pub fn expire_frames(&self, now: Duration) -> Duration {
        let State { frames, byte_count, max_wait, .. } = &mut *self.state.lock();
        let mut max_wait = std::mem::take(max_wait);
        frames.retain(|_, (frame, queued_at)| {
            let wait = now.saturating_sub(*queued_at);
            max_wait = max_wait.max(wait);
            if wait >= MAX_AGE {
                *byte_count -= frame.len();
                self.dropped_pieces.inc();
            }
            wait < MAX_AGE
        });
        max_wait
    }

    pub fn get_byte_count(&self) -> usize {
        self.state.lock().byte_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each frame is its share, its length and the time at which it is queued. Its bytes are its index.
    fn create_queue(frames: &[(usize, usize, Duration)]) -> PieceQueue {
        let queue = PieceQueue::new(Counter::default());
        queue.reset(true);
        for (sequence_number, &(share, length, time)) in (0..).zip(frames) {
            let frame = Bytes::from(vec![sequence_number as u8; length]);
            queue.push_frame(RelayPriority { share, sequence_number }, &frame, time);
        }
        queue
    }

    fn take_indices(queue: &PieceQueue, min_length: usize, now: Duration) -> Vec<u8> {
        queue.take_frames(min_length, now).iter().map(|frame| frame[0]).collect()
    }

    #[test]
    fn sends_the_lightest_banks_first_and_drops_the_heaviest_when_full() {
        let (now, half) = (Duration::ZERO, CAPACITY / 2);
        let queue = create_queue(&[(7, half, now), (3, half, now), (0, 9, now), (0, 9, now)]);
        assert_eq!((queue.get_byte_count(), queue.dropped_pieces.get()), (half + 18, 1));
        assert_eq!(take_indices(&queue, 10, now), [2, 3]);
        assert_eq!(take_indices(&queue, usize::MAX, now), [1]);
    }

    #[test]
    fn drops_stale_frames_whether_or_not_the_connection_progresses() {
        let queue = create_queue(&[(0, 1, Duration::ZERO), (0, 1, MAX_AGE), (0, 1, MAX_AGE * 2)]);
        assert_eq!((queue.expire_frames(MAX_AGE), queue.get_byte_count()), (MAX_AGE, 2));
        assert_eq!(take_indices(&queue, usize::MAX, MAX_AGE * 2), [2]);
        assert_eq!((queue.get_byte_count(), queue.dropped_pieces.get()), (0, 2));
        assert_eq!([(); 2].map(|()| queue.expire_frames(MAX_AGE * 2)), [MAX_AGE, Duration::ZERO]);
    }
}
