//! Detects that two processes use one peer's key.

use std::time::Duration;

use zkpot_ledger::BootId;

/// Two processes replace each other's connections far more often than this.
const DUPLICATE_TIMEOUT: Duration = Duration::from_secs(10);

/// The boot ids of a peer's connections. One returns after another only if both processes run.
#[derive(Default)]
pub(crate) struct BootHistory {
    current: Option<BootId>,
    previous: Option<BootId>,
    last_return_time: Option<Duration>,
}

impl BootHistory {
    /// Returns whether this connection is the first recent evidence of a second process.
    pub fn record_connection(&mut self, boot_id: BootId, now: Duration) -> bool {
        let was_duplicated = self.is_duplicated(now);
        if self.previous == Some(boot_id) {
            self.last_return_time = Some(now);
        }
        if self.current != Some(boot_id) {
            self.previous = self.current.replace(boot_id);
        }
        !was_duplicated && self.is_duplicated(now)
    }

    pub fn is_duplicated(&self, now: Duration) -> bool {
        self.last_return_time.is_some_and(|time| now < time + DUPLICATE_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_returning_boot_id_shows_a_duplicate_and_only_for_a_while() {
        let mut history = BootHistory::default();
        let record = |byte| history.record_connection(BootId([byte; 16]), Duration::ZERO);
        assert_eq!([1, 1, 2, 3, 2, 3].map(record), [false, false, false, false, true, false]);
        assert!(history.is_duplicated(Duration::ZERO) && !history.is_duplicated(DUPLICATE_TIMEOUT));
    }
}
