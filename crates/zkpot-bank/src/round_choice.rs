//! Chooses the round of a submission, which its proof must name before the proving time is known.

use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_client::{LedgerReader, ReadError, SessionError, get_time_ms};
use zkpot_ledger::{Round, Timing};

use crate::phases::PhaseLog;
use crate::{BankError, Phase, ProgressEvent};

const MAX_PROOF_COUNT: usize = 4;

/// Runs `prove` for the round that is open `margin_ms` from now. If less than `margin_ms` of that
/// round remains afterwards, it proves again for a round that allows for the measured duration,
/// which can exceed that of a round. It then returns at most `margin_ms` before the round opens.
/// The first call's download, which `phases` has, is not expected again.
pub(crate) async fn prove_before_deadline<T, F: Future<Output = Result<T, BankError>>>(
    timing: Timing,
    margin_ms: u64,
    report_progress: &(dyn Fn(ProgressEvent) + Sync),
    phases: &PhaseLog,
    prove: impl Fn(Round) -> F,
) -> Result<T, BankError> {
    let mut expected_duration_ms = 0;
    for index in 0..MAX_PROOF_COUNT {
        let start_time_ms = get_time_ms();
        let expected_end_ms = start_time_ms + expected_duration_ms;
        let mut round = timing.get_round_at(expected_end_ms + margin_ms).max(1);
        let next_round = timing.get_round_at(start_time_ms) + 1;
        let result = match prove(round).await {
            // With curators, no final record names the benchmark of a round after `next_round`.
            Err(error) if round > next_round && is_not_final(&error) => {
                round = next_round;
                prove(round).await?
            }
            result => result?,
        };
        let end_time_ms = get_time_ms();
        if timing.get_round_at(end_time_ms + margin_ms) <= round {
            // The first bound keeps it from waiting for a genesis that starts in the future.
            let opening_ms = timing.get_deadline_ms(round - 1);
            let ready_time_ms = expected_end_ms.min(opening_ms.saturating_sub(margin_ms));
            let delay = Duration::from_millis(ready_time_ms.saturating_sub(end_time_ms));
            tokio::time::sleep(delay).await;
            return Ok(result);
        }
        report_progress(ProgressEvent::ProofTooLate { round });
        let download_time =
            phases.take_round(round).get_duration(Phase::Download).filter(|_| index == 0);
        let download_ms = download_time.unwrap_or_default().as_millis() as u64;
        expected_duration_ms = end_time_ms.saturating_sub(start_time_ms + download_ms) * 3 / 2;
    }
    Err(BankError::ProofsTooSlow(MAX_PROOF_COUNT))
}

fn is_not_final(error: &BankError) -> bool {
    matches!(error, BankError::Session(SessionError::Read(ReadError::Absent { cause, .. }))
        if cause.get_code() == Some(ErrorCode::NotFinal))
}

/// Returns the time until the deadline of `round`, or zero if that has passed.
pub(crate) fn compute_remaining_time(reader: &LedgerReader, round: Round) -> Duration {
    let deadline_ms = reader.get_configuration(round).timing.get_deadline_ms(round);
    Duration::from_millis(deadline_ms.saturating_sub(get_time_ms()))
}

/// Returns how long a transaction for `round` waits for a synchronization, before it is sent under the stored
/// configuration. Silent validators can still admit it after the deadline, but only if it was sent in time.
pub(crate) fn compute_synchronization_timeout(reader: &LedgerReader, round: Round) -> Duration {
    const TIME_DIVISOR: u32 = 4;
    const MIN_TIMEOUT: Duration = Duration::from_secs(2);
    (compute_remaining_time(reader, round) / TIME_DIVISOR).max(MIN_TIMEOUT)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use zkpot_api::ApiError;

    use super::*;

    /// Returns the chosen round, with proofs that take `duration_ms`.
    async fn choose_round(timing: Timing, margin_ms: u64, duration_ms: u64) -> Round {
        let prove = |round| async move {
            tokio::time::sleep(Duration::from_millis(duration_ms)).await;
            Ok(round)
        };
        prove_before_deadline(timing, margin_ms, &drop, &PhaseLog::default(), prove).await.unwrap()
    }

    #[tokio::test]
    async fn proof_longer_than_two_rounds_is_ready_for_an_open_round() {
        let timing = Timing { start_time_ms: get_time_ms(), round_duration_ms: 500 };
        let round = choose_round(timing, 0, 1_100).await;
        assert!(round >= 5, "round {round} closed before the second proof was ready");
        assert!(timing.get_round_at(get_time_ms()) >= round, "round {round} has not opened");
    }

    #[tokio::test]
    async fn a_download_does_not_count_as_proving_time() {
        // The deadline of round 1 passes during the download.
        let timing = Timing { start_time_ms: get_time_ms() - 2_000, round_duration_ms: 4_000 };
        let (phases, rounds) = (&PhaseLog::default(), &RefCell::new(Vec::new()));
        let prove = |round| async move {
            let duration = Duration::from_secs(if rounds.borrow().is_empty() { 3 } else { 0 });
            rounds.borrow_mut().push((round, timing.get_round_at(get_time_ms())));
            phases.measure_phase(round, Phase::Download, tokio::time::sleep(duration)).await;
            Ok(())
        };
        prove_before_deadline(timing, 0, &drop, phases, prove).await.unwrap();
        assert_eq!(*rounds.borrow(), [(1, 1), (2, 2)]);
    }

    #[tokio::test]
    async fn retries_in_the_next_round_if_a_later_one_has_no_known_benchmark() {
        let timing = Timing { start_time_ms: get_time_ms(), round_duration_ms: 600_000 };
        let rounds = &RefCell::new(Vec::new());
        let prove = |round| async move {
            rounds.borrow_mut().push(round);
            if round <= 2 {
                return Ok(round);
            }
            let cause = ApiError::new(ErrorCode::NotFinal, "not final").into();
            Err(ReadError::Absent { resource: "round 1".to_owned(), cause }.into())
        };
        // The margin selects round 3, as a long proof would, and makes each proof too late.
        let result =
            prove_before_deadline(timing, 1_200_000, &drop, &PhaseLog::default(), prove).await;
        assert!(matches!(result, Err(BankError::ProofsTooSlow(_))), "{result:?}");
        assert_eq!(*rounds.borrow(), [3, 2].repeat(MAX_PROOF_COUNT));
    }

    #[tokio::test]
    async fn skips_a_round_only_if_less_than_the_margin_remains() {
        let timing = Timing { start_time_ms: get_time_ms(), round_duration_ms: 600_000 };
        assert_eq!(choose_round(timing, 0, 0).await, 1);
        assert_eq!(choose_round(timing, 600_000, 0).await, 2);
    }

    #[tokio::test]
    async fn does_not_wait_for_a_future_genesis() {
        let timing = Timing { start_time_ms: get_time_ms() + 600_000, round_duration_ms: 1_000 };
        assert_eq!(choose_round(timing, 0, 0).await, 1);
        assert_eq!(timing.get_round_at(get_time_ms()), 0);
    }
}
