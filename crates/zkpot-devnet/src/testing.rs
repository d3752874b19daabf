//! Polling for the tests that run validators in real time.

use std::thread;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Calls `get_value` until it returns a value, and returns that value.
///
/// # Panics
///
/// Panics after `timeout`, with a message that contains `condition`.
#[track_caller]
pub fn wait_for_value<T>(
    condition: &str,
    timeout: Duration,
    mut get_value: impl FnMut() -> Option<T>,
) -> T {
    let deadline = Instant::now() + timeout;
    loop {
        if let Some(value) = get_value() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timeout after {timeout:?} of waiting until {condition}"
        );
        thread::sleep(POLL_INTERVAL);
    }
}
