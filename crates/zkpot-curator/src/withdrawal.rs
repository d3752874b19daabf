//! Withdraws a holdout, unless the ledger shows a release that the state directory does not know.

use std::time::Duration;

use tokio::time::timeout;
use zkpot_client::{LedgerReader, ReadError, Session, get_time_ms};
use zkpot_ledger::{ACTIVATION_DELAY, AnnouncedHoldout, BenchmarkDigest, Round};

use crate::markers::Marker;
use crate::{CuratorError, Event, open_history};

/// A running curator may release the holdout while the ledger is asked.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a round gets to become final, after its settlement interval.
const FINALITY_TIMEOUT: Duration = Duration::from_secs(30);

/// What the ledger shows about a holdout's release.
enum ReleaseState {
    Unreleased,
    Released,
    /// The record of this round, or of an earlier one that is not final, could have it.
    Undecided(Round),
}

/// Ensures that the holdout `name` scores no round. `report_wait` is called with a round that must be
/// final first.
///
/// A state directory from a backup cannot know of a release, so success needs a quorum's answers.
/// Without them, the withdrawal is stored nevertheless.
pub async fn withdraw_holdout(
    session: &Session,
    name: &str,
    report_wait: impl FnOnce(Round),
) -> Result<Event, CuratorError> {
    let (reader, state_directory) = (session.get_reader(), session.get_state_path(""));
    let history = open_history(&state_directory)?;
    let (digest, file_name) = history.find_pending(name)?;
    let is_exposed = history.is_exposed(digest)?;
    let input_directory = history.read_input_directory()?.filter(|path| path.exists());
    drop(history);
    let mut state =
        run_with_timeout(LEDGER_TIMEOUT, fetch_release_state(reader, digest, is_exposed)).await;
    if let Ok(ReleaseState::Released) = state {
        return Err(CuratorError::AlreadyReleased(name.to_owned()));
    }
    let event = open_history(&state_directory)?.withdraw_holdout(name)?;
    // The state directory may be replaced by a backup before a curator runs on it.
    if let Some(directory) = input_directory {
        open_history(&state_directory)?
            .create_owned_directory(&Marker::Withdrawn.get_directory(&directory))?;
        Marker::Withdrawn.create_file(&directory, &file_name)?;
    }
    if let Ok(ReleaseState::Undecided(round)) = state {
        report_wait(round);
        let configuration = reader.get_configuration(round);
        let end_time_ms = configuration.timing.get_deadline_ms(round)
            + configuration.get_settlement_interval_ms();
        let delay = Duration::from_millis(end_time_ms.saturating_sub(get_time_ms()));
        let wait = wait_for_release_state(reader, digest, round);
        state = run_with_timeout(delay + FINALITY_TIMEOUT, wait).await;
    }
    match state {
        Ok(ReleaseState::Unreleased) => Ok(event),
        Ok(_) => Err(CuratorError::AlreadyReleased(name.to_owned())),
        Err(cause) => Err(CuratorError::UnconfirmedWithdrawal { digest, cause }),
    }
}

async fn run_with_timeout(
    duration: Duration,
    read: impl Future<Output = Result<ReleaseState, ReadError>>,
) -> Result<ReleaseState, String> {
    let result = timeout(duration, Box::pin(read)).await;
    let result = result.map_err(|_| format!("no answer within {} s", duration.as_secs()))?;
    result.map_err(|error| error.to_string())
}

async fn fetch_release_state(
    reader: &LedgerReader,
    digest: BenchmarkDigest,
    is_exposed: bool,
) -> Result<ReleaseState, ReadError> {
    let holdout = reader.fetch_holdout_queue().await?.find_holdout(digest);
    let round = reader.get_open_round();
    Ok(match holdout {
        Some(AnnouncedHoldout { first_round: Some(_), .. }) => ReleaseState::Released,
        Some(holdout) if is_exposed && round < holdout.cutoff_round + ACTIVATION_DELAY => {
            ReleaseState::Unreleased
        }
        Some(_) if is_exposed => ReleaseState::Undecided(round),
        // Whoever has uploaded the rows may also have sent a release that is not final yet.
        _ if reader.is_benchmark_stored(digest).await? => ReleaseState::Released,
        _ => ReleaseState::Unreleased,
    })
}

/// Returns the state once `round` is final. A holdout leaves the queue both after its use and when a later
/// release overtakes it, so the last record that lists it decides.
async fn wait_for_release_state(
    reader: &LedgerReader,
    digest: BenchmarkDigest,
    round: Round,
) -> Result<ReleaseState, ReadError> {
    for round in (1..=round).rev() {
        let header = reader.wait_for_round(round).await?.into_inner().header;
        match header.upcoming.map(|upcoming| upcoming.holdouts.find_holdout(digest)) {
            Some(None) => {}
            Some(Some(AnnouncedHoldout { first_round: None, .. })) => {
                return Ok(ReleaseState::Unreleased);
            }
            _ => break,
        }
    }
    Ok(ReleaseState::Released)
}
