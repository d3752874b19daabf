//! Sends a request's edits, in as many transactions and rounds as they need.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use zkpot_api::ErrorCode;
use zkpot_bank::{OutcomeName, SendOptions, SendReport, sign_body};
use zkpot_client::{Session, SessionError, TransactionKind, get_time_ms};
use zkpot_ledger::{
    ACTIVATION_DELAY, Body, ChangeError, Configuration, Edit, EditList, MAX_SENDER_WEIGHT, Outcome,
    Round, Signer,
};

use super::plan::{Editor, PlannedEdits};
use super::{BankEditError, BankEditReport, BankRequest, EditResult};

/// The most rounds in which a request's transactions are refused as late or over the sender's limit.
const MAX_DEFERRAL_COUNT: usize = 3;
/// The second pass of a restoration assigns the keys that the first one has freed.
const MAX_RESTORATION_PASS_COUNT: usize = 2;

/// Waits until the round before the open one is final, so that the newest configuration is the one that
/// the open round's record edits. Returns the open round, and whether that happened within the settlement
/// interval and `retry_timeout`.
pub async fn settle_previous_round(
    session: &Session,
    retry_timeout: Duration,
) -> Result<(Round, bool), SessionError> {
    session.confirm_configuration().await?;
    let (reader, round) = (session.get_reader(), session.get_next_round());
    let configuration = reader.get_configuration(round);
    if round <= reader.get_chain().get_trusted().activation_round {
        return Ok((round, true));
    }
    let duration =
        Duration::from_millis(configuration.get_settlement_interval_ms()) + retry_timeout;
    if !reader.is_known_final(round - 1) {
        let Ok(Ok(_)) = timeout(duration, reader.wait_for_round(round - 1)).await else {
            return Ok((round, false));
        };
        session.confirm_configuration().await?;
    }
    reader.follow_members(round - 1).await?;
    Ok((round, true))
}

/// Waits until `round` has closed, for a transaction that only the next one admits.
pub async fn wait_for_next_round(
    session: &Session,
    round: Round,
    report_progress: impl Fn(String),
) {
    let deadline_ms = session.get_genesis().timing.get_deadline_ms(round);
    let remaining = Duration::from_millis((deadline_ms + 1).saturating_sub(get_time_ms()));
    let (next_round, seconds) = (round + 1, remaining.as_secs());
    report_progress(format!("Waiting {seconds} s for round {next_round}, which admits the edits"));
    sleep(remaining).await;
}

/// Returns the edits, proposals and retractions that the state directory of `session` has sent in `round`,
/// unless they were refused.
pub fn list_sent_bodies(session: &Session, round: Round) -> Result<Vec<Body>, SessionError> {
    let (send_log, mut bodies) = (session.get_send_log(), Vec::new());
    for header in send_log.list_headers(TransactionKind::Change, round)? {
        if send_log.may_be_recorded(&header)? {
            bodies.push(header.body);
        }
    }
    Ok(bodies)
}

/// Sends the edits of one key.
pub struct EditSender<'a> {
    /// Its key sends the edits.
    pub session: &'a Session,
    /// How long each transaction is tried.
    pub options: SendOptions,
    /// Whether the result is read from the final record.
    pub waits_for_record: bool,
    /// Gets a message before each long wait.
    pub report_progress: &'a (dyn Fn(String) + Sync),
}

impl EditSender<'_> {
    /// Checks all of `request`, and then sends it. Nothing is sent if one of its banks is invalid.
    pub async fn send_request(
        &self,
        mut request: BankRequest,
    ) -> Result<BankEditReport, BankEditError> {
        let mut sent = Vec::new();
        let result = Box::pin(self.run_request(&mut request, &mut sent)).await;
        let saved = Vec::from_iter(sent.iter().filter(|sent| sent.outcome == OutcomeName::Saved));
        match (result, saved.last()) {
            (Err(cause), Some(last)) => Err(BankEditError::Interrupted {
                edit_count: saved.iter().map(|sent| count_edits(&sent.header.body)).sum(),
                round: last.header.round,
                cause: cause.into(),
            }),
            (result, _) => result,
        }
    }

    async fn run_request(
        &self,
        request: &mut BankRequest,
        sent: &mut Vec<SendReport>,
    ) -> Result<BankEditReport, BankEditError> {
        let (reader, key) = (self.session.get_reader(), self.session.get_key()?.get_public_key());
        let key = request.get_editor_key(key);
        let mut round = self.synchronize_round(request).await?;
        let first_configuration = reader.get_chain().get_newest().clone();
        let editor = Editor::new(&first_configuration, key)?;
        let bank_count = editor.complete_request(request)?;
        let mut plan = editor.plan_edits(request)?;
        let unchanged_count = match request {
            BankRequest::FreezeAll { .. } => 0,
            _ => bank_count.saturating_sub(plan.len()),
        };
        let (mut remainder, mut deferral_count, mut pass_count) = (request.clone(), 0, 1);
        while !plan.is_empty() {
            let mut bodies = request.create_bodies(&plan);
            let is_complete = bodies.len() <= MAX_SENDER_WEIGHT;
            bodies.truncate(MAX_SENDER_WEIGHT);
            if self.is_admissible(&editor, round, &bodies)? {
                let reports = self.send_bodies(round, bodies).await?;
                remove_saved_rows(&mut remainder, &plan, &reports);
                let is_saved = |report: &SendReport| report.outcome == OutcomeName::Saved;
                let is_deferrable = |report: &SendReport| {
                    report.has_missed_deadline(self.session)
                        || report.get_error_code() == Some(ErrorCode::SubmissionLimit)
                };
                let is_accepted = reports.iter().all(is_saved);
                deferral_count += usize::from(!is_accepted);
                let may_continue = deferral_count <= MAX_DEFERRAL_COUNT
                    && reports.iter().all(|report| is_saved(report) || is_deferrable(report));
                sent.extend(reports.into_iter().filter(|report| !may_continue || is_saved(report)));
                if !may_continue {
                    break;
                } else if is_accepted && is_complete {
                    if pass_count == MAX_RESTORATION_PASS_COUNT || !frees_keys(request, &plan) {
                        break;
                    }
                    pass_count += 1;
                }
            }
            wait_for_next_round(self.session, round, self.report_progress).await;
            round = self.synchronize_round(request).await?;
            plan = Editor::new(reader.get_chain().get_newest(), key)?.plan_edits(&remainder)?;
        }
        let mut report = BankEditReport::new(sent, round, bank_count, unchanged_count);
        if self.waits_for_record && report.is_success() {
            let has_skipped_edits = self.wait_for_records(sent).await?;
            let activation_round = match sent.last() {
                Some(last) => last.header.round + ACTIVATION_DELAY,
                None if *reader.get_chain().get_newest() == reader.get_configuration(round) => {
                    round
                }
                None => round + 1,
            };
            if has_skipped_edits {
                self.session.synchronize().await?;
                let result = reader.fetch_configuration(activation_round).await?;
                report.skipped_banks =
                    editor.with_configuration(&result).list_unfinished_banks(request);
            }
            let is_applied = report.skipped_banks.is_empty();
            report.result =
                Some(if is_applied { EditResult::Applied } else { EditResult::Skipped });
            report.activation_round = Some(activation_round);
        }
        Ok(report)
    }

    /// Returns the round to send `request` in, once the configuration that it will edit is known.
    async fn synchronize_round(&self, request: &BankRequest) -> Result<Round, BankEditError> {
        if request.is_freeze() {
            self.session.confirm_configuration().await?;
            return Ok(self.session.get_next_round());
        }
        // A freeze with a replacement that the previous round already has would freeze the new key.
        match settle_previous_round(self.session, self.options.retry_timeout.unwrap_or_default())
            .await?
        {
            (round, true) => Ok(round),
            (round, false) => Err(BankEditError::UnsettledRound(round - 1)),
        }
    }

    /// Validators admit edits by the configuration of `round`, which may precede the newest one.
    fn is_admissible(
        &self,
        editor: &Editor,
        round: Round,
        bodies: &[Body],
    ) -> Result<bool, ChangeError> {
        let reader = self.session.get_reader();
        let (current, chain) = (reader.get_configuration(round), reader.get_chain());
        let check_bodies = |configuration: &Configuration| {
            let editor = editor.with_configuration(configuration);
            bodies.iter().try_for_each(|body| editor.check_body(body, round))
        };
        match check_bodies(&current) {
            Ok(()) => Ok(true),
            Err(_) => check_bodies(chain.get_newest()).map(|()| false),
        }
    }

    async fn send_bodies(
        &self,
        round: Round,
        bodies: Vec<Body>,
    ) -> Result<Vec<SendReport>, SessionError> {
        let sends = bodies.into_iter().map(async |body| {
            let transaction = sign_body(self.session, round, body)?;
            self.options.send_transaction(self.session, &transaction).await
        });
        join_all(sends).await.into_iter().collect()
    }

    async fn wait_for_records(&self, sent: &[SendReport]) -> Result<bool, BankEditError> {
        let Some(last_round) = sent.last().map(|last| last.header.round) else { return Ok(false) };
        (self.report_progress)(format!(
            "The edits are saved. Waiting until round {last_round} is final"
        ));
        self.session.get_reader().wait_for_round(last_round).await?;
        let mut has_skipped_edits = false;
        for SendReport { header, .. } in sent {
            let inclusion = self.session.get_send_log().settle_transaction(header).await?;
            let entry = inclusion.ok_or(BankEditError::BrokenPromise(header.round))?.entry;
            has_skipped_edits |= !matches!(entry.outcome, Outcome::Edited { skipped_count: 0, .. });
        }
        Ok(has_skipped_edits)
    }
}

pub(super) fn count_edits(body: &Body) -> usize {
    body.get_member_edits().map_or(0, EditList::len)
}

/// Returns whether `plan` removes banks only so that a later pass can give their keys to others.
fn frees_keys(request: &BankRequest, plan: &[PlannedEdits]) -> bool {
    let mut edits = plan.iter().flat_map(|planned| &planned.edits);
    matches!(request, BankRequest::Restore(_))
        && edits.any(|edit| matches!(edit, Edit::RemoveBank { .. }))
}

/// Removes the rows of `request` whose edits are all saved. `reports` have the edits of `plan` in order.
fn remove_saved_rows(request: &mut BankRequest, plan: &[PlannedEdits], reports: &[SendReport]) {
    let BankRequest::Banks(_, rows) = request else { return };
    let mut saved_flags = reports.iter().flat_map(|report| {
        std::iter::repeat_n(report.outcome == OutcomeName::Saved, count_edits(&report.header.body))
    });
    let unsaved = plan.iter().filter(|planned| {
        let flags = saved_flags.by_ref().take(planned.edits.len());
        flags.filter(|is_saved| *is_saved).count() < planned.edits.len()
    });
    let names = BTreeSet::from_iter(unsaved.map(|planned| &planned.label.name));
    rows.retain(|row| names.contains(&row.label.name));
}
