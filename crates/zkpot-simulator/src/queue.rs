//! The simulated clock and its pending tasks.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Tasks in order of time, and of insertion at equal times.
pub(crate) struct TaskQueue<T> {
    now_ms: u64,
    push_count: u64,
    /// The time, the insertion number and the index in `slots`. Small keys keep the heap fast.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
}

impl<T> TaskQueue<T> {
    pub fn new() -> Self {
        let (heap, slots, free_slots) = Default::default();
        Self { now_ms: 0, push_count: 0, heap, slots, free_slots }
    }

    /// Returns the true time, which is also the Unix time of an accurate clock minus the start.
    pub fn get_time_ms(&self) -> u64 {
        self.now_ms
    }

    pub fn push_after(&mut self, delay_ms: u64, task: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(task);
        self.push_count += 1;
        self.heap.push(Reverse((self.now_ms + delay_ms, self.push_count, slot)));
    }

    /// Advances to the next task and returns it, or advances to `limit_ms` if that is earlier.
    pub fn pop_until(&mut self, limit_ms: u64) -> Option<T> {
        let Some(&Reverse((time_ms, _, slot))) = self.heap.peek().filter(|key| key.0.0 <= limit_ms)
        else {
            self.now_ms = self.now_ms.max(limit_ms);
            return None;
        };
        self.heap.pop();
        self.now_ms = time_ms;
        self.free_slots.push(slot);
        self.slots[slot].take()
    }
}
