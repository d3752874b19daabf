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
    PublicKey, Round, Signer,
};

use super::pending::PendingEdits;
use super::plan::{Editor, PlannedEdits};
use super::{BankEditError, BankEditReport, BankRequest, BankRow, EditResult, RowLabel};

/// The most consecutive rounds in which a request's transactions are refused as late or over the sender's limit.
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
        let round = self.synchronize_round(request).await?;
        let first_configuration = reader.get_chain().get_newest().clone();
        let editor = Editor::new(&first_configuration, key)?;
        let bank_count = editor.complete_request(request, &self.read_pending_edits(round)?)?;
        let (mut edited_names, mut remainder) = (BTreeSet::new(), request.clone());
        let round = self.send_edits(key, &mut remainder, round, sent, &mut edited_names).await?;
        let unchanged_count = match request {
            BankRequest::FreezeAll { .. } => 0,
            _ => bank_count.saturating_sub(edited_names.len()),
        };
        let mut report = BankEditReport::new(sent, round, bank_count, unchanged_count);
        if !self.waits_for_record || !report.is_success() {
            return Ok(report);
        }
        // Even if nothing was sent, another machine may have edited the banks in the open round. That edit
        // can be newer than this request, so it is reported and never undone.
        let has_skipped_edits = self.wait_for_records(round, sent).await?;
        self.session.synchronize().await?;
        let result = reader.fetch_configuration(round + ACTIVATION_DELAY).await?;
        if let BankRequest::Restore(history) = request {
            history.follow_records(reader, round).await?;
        }
        let result_editor = editor.with_configuration(&result);
        report.skipped_banks = result_editor.list_unfinished_banks(request);
        // A freeze concerns the old key, and a replacement in the same record follows it.
        if request.is_freeze() && !has_skipped_edits {
            for label in report.skipped_banks.drain(..) {
                (self.report_progress)(format!(
                    "warning: the freeze has applied, but another edit has since given bank {:?} an active key",
                    label.name
                ));
            }
        }
        if let Some(bank) = result_editor.find_locked_bank().filter(|_| !request.is_freeze()) {
            (self.report_progress)(format!(
                "Bank {:?} stays frozen until the operators have repaired its frozen registrar",
                bank.name
            ));
        }
        let is_applied = report.skipped_banks.is_empty();
        report.result = Some(if is_applied { EditResult::Applied } else { EditResult::Skipped });
        report.activation_round = Some(match sent.last() {
            Some(last) => last.header.round + ACTIVATION_DELAY,
            None => self.find_first_round(&editor, request, round).await?,
        });
        Ok(report)
    }

    /// Sends what the ledger lacks of `remainder`, from `round` on. Returns the last round that it was
    /// planned for, and adds the banks with sent edits to `edited_names`.
    async fn send_edits(
        &self,
        key: PublicKey,
        remainder: &mut BankRequest,
        mut round: Round,
        sent: &mut Vec<SendReport>,
        edited_names: &mut BTreeSet<String>,
    ) -> Result<Round, BankEditError> {
        let (mut deferral_count, mut pass_count) = (0, 1);
        loop {
            let newest = self.session.get_reader().get_chain().get_newest().clone();
            let editor = Editor::new(&newest, key)?;
            let deferred_names =
                editor.list_deferred_names(remainder, &self.read_pending_edits(round)?);
            let plan = editor.plan_edits(remainder, &deferred_names)?;
            if plan.is_empty() && deferred_names.is_empty() {
                return Ok(round);
            }
            let mut bodies =
                if plan.is_empty() { Vec::new() } else { remainder.create_bodies(&plan) };
            let is_complete = bodies.len() <= MAX_SENDER_WEIGHT && deferred_names.is_empty();
            bodies.truncate(MAX_SENDER_WEIGHT);
            if self.is_admissible(&editor, round, &bodies)? {
                let reports = self.send_bodies(round, bodies).await?;
                let saved_names = list_saved_names(&plan, &reports);
                if let BankRequest::Banks(_, rows) = remainder {
                    let planned_names =
                        BTreeSet::from_iter(plan.iter().map(|each| &each.label.name));
                    rows.retain(|BankRow { label: RowLabel { name, .. }, .. }| {
                        deferred_names.contains(name)
                            || (planned_names.contains(name) && !saved_names.contains(name))
                    });
                }
                edited_names.extend(saved_names);
                let is_saved = |report: &SendReport| report.outcome == OutcomeName::Saved;
                let is_deferrable = |report: &SendReport| {
                    report.has_missed_deadline(self.session)
                        || report.get_error_code() == Some(ErrorCode::SubmissionLimit)
                };
                let is_accepted = reports.iter().all(is_saved);
                deferral_count = if is_accepted { 0 } else { deferral_count + 1 };
                let may_continue = deferral_count <= MAX_DEFERRAL_COUNT
                    && reports.iter().all(|report| is_saved(report) || is_deferrable(report));
                sent.extend(reports.into_iter().filter(|report| !may_continue || is_saved(report)));
                if !may_continue {
                    return Ok(round);
                } else if is_accepted && is_complete {
                    if pass_count == MAX_RESTORATION_PASS_COUNT || !frees_keys(remainder, &plan) {
                        return Ok(round);
                    }
                    pass_count += 1;
                }
            }
            wait_for_next_round(self.session, round, self.report_progress).await;
            round = self.synchronize_round(remainder).await?;
        }
    }

    fn read_pending_edits(&self, round: Round) -> Result<PendingEdits, SessionError> {
        Ok(PendingEdits::new(&list_sent_bodies(self.session, round)?))
    }

    /// Returns the first of `round` and its successor that has the result of `request`.
    async fn find_first_round(
        &self,
        editor: &Editor<'_>,
        request: &BankRequest,
        round: Round,
    ) -> Result<Round, BankEditError> {
        let current = self.session.get_reader().fetch_configuration(round).await?;
        let is_finished =
            editor.with_configuration(&current).list_unfinished_banks(request).is_empty();
        Ok(if is_finished { round } else { round + 1 })
    }

    /// Returns the round to send `request` in, once the configuration that it will edit is known.
    async fn synchronize_round(&self, request: &mut BankRequest) -> Result<Round, BankEditError> {
        if request.is_freeze() {
            self.session.confirm_configuration().await?;
            return Ok(self.session.get_next_round());
        }
        // A freeze with a replacement that the previous round already has would freeze the new key.
        let retry_timeout = self.options.retry_timeout.unwrap_or_default();
        let (round, is_settled) = settle_previous_round(self.session, retry_timeout).await?;
        if !is_settled {
            return Err(BankEditError::UnsettledRound(round - 1));
        }
        if let BankRequest::Restore(history) = request {
            history.follow_records(self.session.get_reader(), round - 1).await?;
        }
        Ok(round)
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

    /// Waits until `round` is final, and checks that the records have the `sent` transactions. Returns
    /// whether they have skipped an edit.
    async fn wait_for_records(
        &self,
        round: Round,
        sent: &[SendReport],
    ) -> Result<bool, BankEditError> {
        let progress = if sent.is_empty() { "No edit is missing" } else { "The edits are saved" };
        (self.report_progress)(format!("{progress}. Waiting until round {round} is final"));
        self.session.get_reader().wait_for_round(round).await?;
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

/// Returns the names of the banks whose edits are saved. `reports` have the edits of `plan` in order, and
/// those of one bank are in one of them.
fn list_saved_names(plan: &[PlannedEdits], reports: &[SendReport]) -> BTreeSet<String> {
    let mut saved_flags = reports.iter().flat_map(|report| {
        std::iter::repeat_n(report.outcome == OutcomeName::Saved, count_edits(&report.header.body))
    });
    let saved =
        plan.iter().filter(|planned| saved_flags.nth(planned.edits.len() - 1) == Some(true));
    saved.map(|planned| planned.label.name.clone()).collect()
}
