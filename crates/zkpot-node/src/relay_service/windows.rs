//! When, and how far, the congestion windows of the relay connections are opened.

use zkpot_ledger::{Configuration, Timing, get_required_piece_count};

/// The windows are opened this long before a deadline, and at most once in this time.
const LEAD_TIME_MS: u64 = 60_000;
/// In a spike, one in this many banks submits in each second.
const SPIKE_DIVISOR: usize = 5;
/// That of a typical forest.
const PROOF_LENGTH: usize = 20_000;
/// The ids and paths, for each submission of a spike in which most banks are hosted.
const PIECE_OVERHEAD: usize = 64;

#[derive(Default)]
pub(super) struct WindowSchedule {
    last_opening_ms: Option<u64>,
}

impl WindowSchedule {
    /// Returns true at the first call, and then shortly before each deadline, because a lost packet may
    /// have shrunk a window.
    pub fn check_due(&mut self, timing: &Timing, now_ms: u64) -> bool {
        let deadline_ms = timing.get_deadline_ms(timing.get_round_at(now_ms));
        let is_due = self.last_opening_ms.is_none_or(|last_ms| {
            deadline_ms.saturating_sub(now_ms) <= LEAD_TIME_MS
                && now_ms.abs_diff(last_ms) >= LEAD_TIME_MS
        });
        if is_due {
            self.last_opening_ms = Some(now_ms);
        }
        is_due
    }
}

/// Returns the bytes per second that a validator sends to each peer in a spike.
pub(super) fn estimate_spike_rate(configuration: &Configuration) -> usize {
    let piece_length = PROOF_LENGTH / get_required_piece_count(configuration.validators.len());
    configuration.banks.len() * (piece_length + PIECE_OVERHEAD) / SPIKE_DIVISOR
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_at_the_start_and_before_each_deadline_but_at_most_once_a_minute() {
        let list_times = |round_duration_ms| {
            let timing = Timing { start_time_ms: 0, round_duration_ms };
            let mut schedule = WindowSchedule::default();
            Vec::from_iter((5..1_300).filter(|time| schedule.check_due(&timing, 1_000 * time)))
        };
        assert_eq!(list_times(600_000), [5, 540, 1_140]);
        assert_eq!(list_times(2_000), Vec::from_iter((5..1_300).step_by(60)));
    }
}
