//! A reading of the host's clocks.

use std::time::Duration;

/// One reading of the host's two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timestamp {
    /// The time since an arbitrary origin that is fixed for the replica's life. It drives timeouts.
    pub monotonic: Duration,
    /// Unix time in milliseconds, which may jump. It decides only who is on time.
    pub wall_ms: u64,
}

impl Timestamp {
    /// Returns the reading at `monotonic` of a wall clock that does not jump.
    pub(crate) fn project_to(self, monotonic: Duration) -> Self {
        let sum_ms = self.wall_ms.saturating_add(convert_to_ms(monotonic));
        Self { monotonic, wall_ms: sum_ms.saturating_sub(convert_to_ms(self.monotonic)) }
    }
}

/// Returns `duration` in the unit of the wall clock.
pub(crate) fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
