//! The bounded queue of frames in front of one connection.

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use zkpot_consensus::TrafficClass;

pub(crate) struct SendQueue {
    capacity: usize,
    state: Mutex<State>,
    frame_available: Notify,
}

#[derive(Default)]
struct State {
    /// The negotiated version, or `None` while the queue is closed.
    wire_version: Option<u32>,
    frames: Vec<Bytes>,
    /// Includes the batch that is being written.
    byte_count: usize,
    has_overflowed: bool,
}

impl SendQueue {
    /// Creates a closed queue. The queues of a broadcast share its bytes.
    pub fn new(class: TrafficClass) -> Self {
        let capacity = match class {
            TrafficClass::Control => 2 << 20,
            TrafficClass::Bulk => 16 << 20,
            // It exceeds the largest window of a peer's fetcher.
            TrafficClass::CatchUp => 7_000_000,
        };
        Self { capacity, state: Mutex::default(), frame_available: Notify::new() }
    }

    /// Empties the queue. Without a `wire_version` it is closed, and discards every frame.
    pub fn reset(&self, wire_version: Option<u32>) {
        *self.state.lock() = State { wire_version, ..State::default() };
    }

    /// Returns false if the frame was dropped because the queue is full. The last frame may exceed
    /// the capacity, so that a frame of any length can be sent.
    pub fn push_frame(&self, frame: &Bytes, min_wire_version: u32) -> bool {
        let mut state = self.state.lock();
        if state.wire_version < Some(min_wire_version) {
            return true;
        }
        if state.byte_count >= self.capacity {
            state.has_overflowed = true;
            return false;
        }
        state.byte_count += frame.len();
        state.frames.push(frame.clone());
        drop(state);
        self.frame_available.notify_one();
        true
    }

    /// Waits for frames and takes all of them. They count until [`SendQueue::complete_batch`].
    pub async fn take_batch(&self) -> Vec<Bytes> {
        loop {
            let frames = std::mem::take(&mut self.state.lock().frames);
            if !frames.is_empty() {
                return frames;
            }
            self.frame_available.notified().await;
        }
    }

    /// Frees the capacity of a written batch. Returns true if frames have been dropped and there is
    /// now room to send them again.
    pub fn complete_batch(&self, byte_count: usize) -> bool {
        let mut state = self.state.lock();
        state.byte_count -= byte_count;
        state.byte_count < self.capacity / 2 && std::mem::take(&mut state.has_overflowed)
    }

    pub fn is_open(&self) -> bool {
        self.get_wire_version().is_some()
    }

    pub fn get_wire_version(&self) -> Option<u32> {
        self.state.lock().wire_version
    }

    pub fn get_byte_count(&self) -> usize {
        self.state.lock().byte_count
    }
}
