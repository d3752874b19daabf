//! A clock that omits the time for which its task waited for the processor.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// It stands still from when its timer is due until the task runs, so a starved or paused process does not
/// take its own delay for a validator's silence.
pub(super) struct LocalClock {
    origin: Instant,
    timer: Pin<Box<Sleep>>,
    is_armed: bool,
}

impl LocalClock {
    pub fn new() -> Self {
        let origin = Instant::now();
        Self { origin, timer: Box::pin(sleep_until(origin)), is_armed: false }
    }

    pub fn get_time(&mut self) -> Duration {
        let (now, due_time) = (Instant::now(), self.timer.deadline());
        if self.is_armed && now > due_time {
            self.origin += now - due_time;
            self.is_armed = false;
        }
        now - self.origin
    }

    /// Converts a real `instant`, as if there were no further delay.
    pub fn convert_instant(&self, instant: Instant) -> Duration {
        instant.saturating_duration_since(self.origin)
    }

    /// Wakes the task at `time` by this clock.
    pub fn poll_timer(&mut self, context: &mut Context<'_>, time: Duration) -> Poll<()> {
        if self.timer.deadline() != self.origin + time {
            self.timer.as_mut().reset(self.origin + time);
        }
        let result = self.timer.as_mut().poll(context);
        self.is_armed = result.is_pending();
        result
    }
}
