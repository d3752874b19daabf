//! The command that withdraws a holdout: first in the state directory, and then on the ledger.
//!
//! A state directory from a backup cannot know of a release, so success needs a quorum's answers.
//! Without them the withdrawal is stored nevertheless, and the curator records it later.

use std::path::Path;
use std::time::Duration;

use tokio::time::timeout;
use zkpot_client::{LedgerReader, ReadError, RecordReference, Session, SubmitOptions, get_time_ms};
use zkpot_files::FileError;
use zkpot_ledger::{
    ACTIVATION_DELAY, AnnouncedHoldout, BenchmarkDigest, Body, RecordHeader, Round, Signer,
    Withdrawal,
};

use crate::error::CuratorError;
use crate::event::Event;
use crate::history::History;
use crate::input_files::{iterate_earlier_names, list_names};
use crate::markers::Marker;
use crate::other_digests::OtherDigestCheck;
use crate::sending::submit_body;
use crate::source_id::{derive_source_id, hash_source};
use crate::store::{SOURCES_DIRECTORY, open_history};

/// A running curator may release the holdout while the ledger is asked.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a round gets to become final, after its settlement interval.
const FINALITY_TIMEOUT: Duration = Duration::from_secs(30);
const SUBMIT_OPTIONS: SubmitOptions =
    SubmitOptions { retry_timeout: Some(LEDGER_TIMEOUT), timeout: Some(FINALITY_TIMEOUT) };
/// The withdrawal is sent again if its round closes before it has a receipt.
const MAX_SUBMIT_COUNT: usize = 3;

/// Ensures that the holdout `name` scores no round. `report_wait` is called with a round that must be
/// final first.
pub async fn withdraw_holdout(
    session: &Session,
    name: &str,
    report_wait: impl FnOnce(Round),
) -> Result<Event, CuratorError> {
    let state_directory = session.get_state_path("");
    let history = open_history(&state_directory)?;
    let (digest, file_name) = identify_holdout(&history, &state_directory, name)?;
    // If damage hides this, the answer is the one that waits for the ledger.
    let is_exposed = history.is_exposed(digest).unwrap_or(true);
    let source_path = state_directory.join(SOURCES_DIRECTORY).join(&file_name);
    let source_hash = hash_source(&source_path, &file_name);
    let input_directory = history.read_input_directory().ok().flatten();
    let has_upload_marker =
        input_directory.is_some_and(|directory| Marker::Uploaded.has_file(&directory, &file_name));
    let other_digests = OtherDigestCheck::new(&history, digest);
    drop(history);

    let request = Request { session, name, digest };
    let first_check = request.run_with_timeout(LEDGER_TIMEOUT, request.check_ledger(is_exposed));
    let first_check = match first_check.await {
        Err(error @ CuratorError::AlreadyReleased(_)) => return Err(error),
        result => result,
    };
    let history = open_history(&state_directory)?;
    // A curator that has released or withdrawn the holdout meanwhile no longer lists it.
    if !history.list_pending()?.contains_key(&digest) {
        return Err(CuratorError::UnknownHoldout(name.to_owned()));
    }
    if !history.mark_withdrawn(digest)? {
        return Err(request.describe_release());
    }
    let marker_result = mark_input_directory(&history, &file_name);
    drop(history);

    let LedgerView { final_round, may_be_releasing } = first_check?;
    let open_round = session.get_next_round();
    let last_round = if request.has_version_4_rules() {
        let source_id = source_hash.map(|hash| derive_source_id(session, hash)).transpose();
        let source_id = source_id.map_err(|error| request.describe_failure(error))?;
        // A withdrawal takes precedence over a release of its own round.
        request.submit_withdrawal(Withdrawal { digest, source_id }).await? - 1
    } else {
        marker_result?;
        if may_be_releasing { open_round } else { final_round }
    };
    if last_round > final_round {
        report_wait(last_round);
    }
    if last_round > 0 {
        request.confirm_unreleased(last_round).await?;
    }
    let check_other_digests = async {
        let reader = session.get_reader();
        let is_uploaded =
            has_upload_marker && !is_exposed && !reader.is_benchmark_stored(digest).await?;
        Ok::<_, CuratorError>(is_uploaded || other_digests.has_uploaded_copy(session).await?)
    };
    if Box::pin(check_other_digests).await.map_err(|error| request.describe_failure(error))? {
        return Err(CuratorError::UploadedAgain(name.to_owned()));
    }
    Ok(Event::Withdrawn { file_name, digest })
}

/// Returns the digest and the file name of a pending holdout. `name` is its digest, or the name of its
/// file before or after the intake. If damage hides one of the two, it stores the withdrawal under the
/// other and fails.
pub(crate) fn identify_holdout(
    history: &History,
    state_directory: &Path,
    name: &str,
) -> Result<(BenchmarkDigest, String), CuratorError> {
    let pending = history.list_pending()?;
    let mut source_names = list_names(&state_directory.join(SOURCES_DIRECTORY)).unwrap_or_default();
    source_names.retain(|file_name| pending.values().flatten().all(|other| other != file_name));
    let mut matches = Vec::from_iter(pending.into_iter().map(|(key, value)| (Some(key), value)));
    matches.extend(source_names.into_iter().map(|file_name| (None, Some(file_name))));
    matches.retain(|(digest, file_name)| {
        digest.is_some_and(|digest| digest.to_string() == name)
            || file_name.iter().flat_map(|text| iterate_earlier_names(text)).any(|n| n == name)
    });
    let name = name.to_owned();
    match &matches[..] {
        [] | [(None, None)] => return Err(CuratorError::UnknownHoldout(name)),
        [(Some(digest), Some(file_name))] => return Ok((*digest, file_name.clone())),
        [(Some(digest), None)] if !history.mark_withdrawn(*digest)? => {
            return Err(CuratorError::AlreadyReleased(name));
        }
        [(Some(_), None)] => {}
        [(None, Some(file_name))] => {
            history.create_owned_directory(&Marker::Withdrawn.get_directory(state_directory))?;
            Marker::Withdrawn.create_file(state_directory, file_name)?;
        }
        _ => return Err(CuratorError::AmbiguousHoldout { name, match_count: matches.len() }),
    }
    Err(CuratorError::UnidentifiedWithdrawal(name))
}

/// Until the ledger has the withdrawal, only this marker survives a restore of the state directory.
fn mark_input_directory(history: &History, file_name: &str) -> Result<(), FileError> {
    let Some(directory) = history.read_input_directory()?.filter(|path| path.exists()) else {
        return Ok(());
    };
    history.create_owned_directory(&Marker::Withdrawn.get_directory(&directory))?;
    Marker::Withdrawn.create_file(&directory, file_name)
}

/// What the ledger shows about a holdout that no final record releases.
struct LedgerView {
    final_round: Round,
    /// Whether a round after `final_round` could already have a release.
    may_be_releasing: bool,
}

/// The exchange with the validators about one holdout.
struct Request<'a> {
    session: &'a Session,
    name: &'a str,
    digest: BenchmarkDigest,
}

impl Request<'_> {
    fn has_version_4_rules(&self) -> bool {
        let round = self.session.get_next_round();
        self.session.get_reader().get_configuration(round).has_version_4_rules()
    }

    fn describe_release(&self) -> CuratorError {
        CuratorError::AlreadyReleased(self.name.to_owned())
    }

    fn describe_failure(&self, cause: impl ToString) -> CuratorError {
        CuratorError::UnconfirmedWithdrawal { digest: self.digest, cause: cause.to_string() }
    }

    async fn run_with_timeout<T>(
        &self,
        duration: Duration,
        check: impl Future<Output = Result<T, CuratorError>>,
    ) -> Result<T, CuratorError> {
        match timeout(duration, Box::pin(check)).await {
            Ok(result @ (Ok(_) | Err(CuratorError::AlreadyReleased(_)))) => result,
            Ok(Err(error)) => Err(self.describe_failure(error)),
            Err(_) => {
                Err(self.describe_failure(format!("no answer within {} s", duration.as_secs())))
            }
        }
    }

    /// Fails if the holdout is released. `is_exposed` is whether this state directory knows of an upload.
    async fn check_ledger(&self, is_exposed: bool) -> Result<LedgerView, CuratorError> {
        let reader = self.session.get_reader();
        self.session.synchronize().await?;
        let latest = reader.fetch_latest_header().await?.require_quorum()?.value;
        let Some(latest) = latest.map(|latest| latest.into_inner().header) else {
            return Ok(LedgerView { final_round: 0, may_be_releasing: false });
        };
        let holdout = find_last_listing(reader, &latest, self.digest).await?;
        // Before rules version 4, nothing stops the release of whoever else has uploaded the rows.
        if holdout.is_some_and(|holdout| holdout.first_round.is_some())
            || !self.has_version_4_rules()
                && !is_exposed
                && reader.is_benchmark_stored(self.digest).await?
        {
            return Err(self.describe_release());
        }
        let may_be_releasing = is_exposed
            && find_queued(&latest, self.digest).is_some_and(|holdout| {
                reader.get_open_round() >= holdout.cutoff_round + ACTIVATION_DELAY
            });
        Ok(LedgerView { final_round: latest.round, may_be_releasing })
    }

    /// Returns the round of the receipt.
    async fn submit_withdrawal(&self, withdrawal: Withdrawal) -> Result<Round, CuratorError> {
        let mut submit_count = 0;
        loop {
            let (round, body) = (self.session.get_next_round(), Body::Withdrawal(withdrawal));
            let result = submit_body(self.session, round, body, &SUBMIT_OPTIONS).await;
            submit_count += 1;
            let Err(cause) = result.map_err(|error| self.describe_failure(error))? else {
                self.session.get_submitter().wait_for_deliveries().await;
                return Ok(round);
            };
            if submit_count == MAX_SUBMIT_COUNT || self.session.get_next_round() == round {
                return Err(self.describe_failure(cause));
            }
        }
    }

    /// Waits until `round` is final, and fails unless a withdrawal in the next round takes effect.
    async fn confirm_unreleased(&self, round: Round) -> Result<(), CuratorError> {
        let reader = self.session.get_reader();
        let configuration = reader.get_configuration(round);
        let end_time_ms = configuration.timing.get_deadline_ms(round)
            + configuration.get_settlement_interval_ms();
        let delay = Duration::from_millis(end_time_ms.saturating_sub(get_time_ms()));
        let check = async {
            let header = reader.wait_for_round(round).await?.into_inner().header;
            let holdout = find_last_listing(reader, &header, self.digest).await?;
            if holdout.is_some_and(|holdout| holdout.first_round.is_some()) {
                return Err(self.describe_release());
            }
            let configuration = reader.get_configuration(round + 1);
            if configuration.has_version_4_rules()
                && let Some(queue) = header.upcoming.map(|upcoming| upcoming.holdouts)
                && let Some(holdout) = holdout
                && let own_key = self.session.get_key()?.get_public_key()
                && !queue.is_withdrawable(self.digest, &own_key, &configuration)
            {
                return Err(CuratorError::ForeignHoldout(holdout.curator));
            }
            Ok(())
        };
        self.run_with_timeout(delay + FINALITY_TIMEOUT, check).await
    }
}

pub(crate) fn find_queued(
    header: &RecordHeader,
    digest: BenchmarkDigest,
) -> Option<AnnouncedHoldout> {
    header.upcoming.as_ref()?.holdouts.find_holdout(digest)
}

/// Returns the holdout as the last record up to `latest` lists it, or `None` if it is neither queued nor
/// uploaded. It leaves the queue after its use, but also when it is overtaken or withdrawn.
async fn find_last_listing(
    reader: &LedgerReader,
    latest: &RecordHeader,
    digest: BenchmarkDigest,
) -> Result<Option<AnnouncedHoldout>, ReadError> {
    let holdout = find_queued(latest, digest);
    if holdout.is_some() || !reader.is_benchmark_stored(digest).await? {
        return Ok(holdout);
    }
    let mut parent = RecordReference { round: latest.round - 1, hash: latest.previous_hash };
    while parent.round > 0 {
        for header in reader.fetch_linked_headers(parent, 1).await?.iter().rev() {
            if let Some(holdout) = find_queued(header, digest) {
                return Ok(Some(holdout));
            }
            parent = RecordReference { round: header.round - 1, hash: header.previous_hash };
        }
    }
    Ok(None)
}
