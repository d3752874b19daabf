//! Announces each stored holdout, and releases it once its cut-off round is final.
//!
//! Both happen as late as possible. So each holdout has a recent cut-off, can be withdrawn until two
//! rounds before it scores, and stays secret while no bank would be scored on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use zkpot_client::{Session, SubmitOptions, get_time_ms, upload_benchmark};
use zkpot_ledger::{
    ACTIVATION_DELAY, AnnouncedHoldout, Announcement, BenchmarkDigest, Body, HeaderError,
    HoldoutQueue, MAX_PENDING_HOLDOUT_COUNT, RecordHeader, Release, Round, Signer,
};
use zkpot_model::ProofVersion;

use crate::demand::{Activity, Demand};
use crate::history::Integrity;
use crate::input_origin::InputOrigin;
use crate::intake::ACCEPTED_DIRECTORY;
use crate::ledger_scan::LedgerScan;
use crate::markers::Marker;
use crate::previous_chain::{PreviousExport, check_previous_chain};
use crate::publication::Publisher;
use crate::reliability::UnreliableCurators;
use crate::sending::submit_body;
use crate::store::{Holdout, Store};
use crate::withdraw::find_queued;
use crate::withdrawal_sync::WithdrawalSync;
use crate::{CuratorError, Event, History, Intake};

/// How often the input directory is read, and failed steps are repeated.
const STEP_INTERVAL: Duration = Duration::from_millis(250);
/// How often an upload checks whether its holdout was withdrawn.
const WITHDRAWAL_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A verification reads the whole history, so the next one follows after this multiple of its duration.
const VERIFICATION_INTERVAL_FACTOR: u32 = 100;

/// Supplies a consortium with rolling holdouts.
pub struct Curator {
    session: Session,
    intake: Intake,
    store: Store,
    publisher: Publisher,
    withdrawals: WithdrawalSync,
    /// The latest round that is known to be final.
    final_round: Round,
    /// The header of `final_round`.
    final_header: Option<RecordHeader>,
    /// Benchmarks that only earlier rounds name are not downloaded.
    first_compared_round: Round,
    previous_exports: Vec<PreviousExport>,
    /// Whether rounds of the previous chain may be missing from `previous_exports`.
    ignores_missing_exports: bool,
    /// Whether the history has the benchmarks of `previous_exports`.
    has_read_exports: bool,
    /// Whether the input directory is new on a restored chain, and awaits the check of those exports.
    is_input_unused: bool,
    /// Whether this process has marked the input directory as the original.
    is_input_marked: bool,
    next_verification_time: Instant,
    /// The value of `final_round` when the history last had all benchmarks of the ledger.
    scanned_round: Option<Round>,
    /// This curator's holdouts in the record of `final_round`.
    queue: HoldoutQueue,
    /// Those under other keys, which may have been this curator's.
    foreign_queue: HoldoutQueue,
    /// Those of all curators that are still expected to begin.
    expected_holdouts: Vec<AnnouncedHoldout>,
    unreliable_curators: UnreliableCurators,
    activity: Activity,
    /// What banks can use after `final_round`.
    demand: Option<Demand>,
    /// The round of each holdout's last receipt, while that round is not final.
    receipt_rounds: BTreeMap<BenchmarkDigest, Round>,
    /// The holdouts whose rows a quorum has confirmed storing.
    uploaded_digests: BTreeSet<BenchmarkDigest>,
    /// A failure that repeats is reported once per round.
    reported_errors: BTreeSet<(Round, String)>,
    unreported_events: Vec<Event>,
    /// Whether a step of the current iteration has failed.
    has_failed: bool,
    /// The value of `has_failed` after the last iteration.
    is_failing: Arc<AtomicBool>,
}

impl Curator {
    /// Opens and locks the database in the state directory of `session`, without connecting.
    pub fn open(
        session: Session,
        intake: Intake,
        first_compared_round: Round,
        previous_exports: Vec<PreviousExport>,
        ignores_missing_exports: bool,
    ) -> Result<Self, CuratorError> {
        session.get_key()?;
        let state_directory = session.get_state_path("");
        let trusted = session.get_reader().get_chain().get_trusted().clone();
        let lacks_hidden_files = InputOrigin::lacks_hidden_files(&intake.input_directory);
        let was_input_used = intake.input_directory.join(ACCEPTED_DIRECTORY).exists();
        let is_lost = Store::is_database_lost(&state_directory)?;
        if is_lost {
            intake.requeue_sources(&state_directory)?;
        }
        let (store, is_damaged) = match Store::open(&state_directory) {
            Err(CuratorError::DamagedDatabase) => {
                intake.requeue_sources(&state_directory)?;
                (Store::replace_database(&state_directory)?, true)
            }
            result => (result?, is_lost),
        };
        if lacks_hidden_files
            && (was_input_used || is_damaged || !store.list_holdouts()?.is_empty())
        {
            // A curator has run before, so the markers of its uploads are lost.
            let checked_chain_id =
                store.has_entered_chain(trusted.chain_id)?.then_some(trusted.chain_id);
            InputOrigin::mark_copied(&intake.input_directory, checked_chain_id)?;
        }
        intake.create_subdirectories()?;
        intake.requeue_unlisted_sources(&store, &state_directory)?;
        intake.archive_accepted_files(&store)?;
        store.lock_history()?.write_input_directory(&intake.input_directory)?;
        let mut curator = Self {
            session,
            publisher: Publisher::new(&intake.inspector.benchmarks),
            withdrawals: WithdrawalSync::default(),
            intake,
            store,
            final_round: 0,
            final_header: None,
            first_compared_round,
            previous_exports,
            ignores_missing_exports,
            has_read_exports: false,
            is_input_unused: false,
            is_input_marked: false,
            next_verification_time: Instant::now(),
            scanned_round: None,
            queue: HoldoutQueue::default(),
            foreign_queue: HoldoutQueue::default(),
            expected_holdouts: Vec::new(),
            unreliable_curators: UnreliableCurators::default(),
            activity: Activity::default(),
            demand: None,
            receipt_rounds: BTreeMap::new(),
            uploaded_digests: BTreeSet::new(),
            reported_errors: BTreeSet::new(),
            unreported_events: Vec::new(),
            has_failed: false,
            is_failing: Arc::default(),
        };
        if is_damaged {
            let round = curator.session.get_next_round();
            curator.report_failure(round, Err(CuratorError::DamagedDatabase))?;
        }
        let integrity = curator.verify_hashes()?;
        if let Some(predecessor) = trusted.predecessor.as_ref() {
            curator.store.exclude_announced_holdouts(trusted.chain_id, predecessor.round)?;
        }
        let is_uploaded = |holdout: &Holdout| {
            Marker::Uploaded.has_file(&curator.intake.input_directory, &holdout.file_name)
        };
        let is_resumed = trusted.predecessor.is_some()
            && !curator.store.enter_chain(trusted.chain_id, is_uploaded)?;
        if integrity == Integrity::Unknown && is_resumed {
            // A release without a manifest has run on this chain, so an upgrade needs no export.
            curator.store.lock_history()?.write_covered_round(trusted.chain_id, 0)?;
        }
        curator.add_local_rows()?;
        match InputOrigin::detect_origin(&curator.intake.input_directory, trusted.chain_id)? {
            InputOrigin::Unused if trusted.predecessor.is_some() => curator.is_input_unused = true,
            InputOrigin::Copied if trusted.predecessor.is_some() => {
                curator.refuse_copied_input()?
            }
            // This chain may be lost, so a copy stays one until a scan has read a recent record.
            _ => {}
        }
        Ok(curator)
    }

    /// Refuses the files of an input directory that lacks the markers of the previous chain.
    fn refuse_copied_input(&mut self) -> Result<(), CuratorError> {
        self.unreported_events.extend(self.intake.refuse_waiting_files(&self.store)?);
        self.adopt_input_directory()
    }

    /// Trusts the input directory's markers from now on.
    fn adopt_input_directory(&mut self) -> Result<(), CuratorError> {
        let chain_id = self.session.get_reader().get_chain().get_trusted().chain_id;
        InputOrigin::mark_original(&self.intake.input_directory, chain_id)?;
        self.is_input_marked = true;
        Ok(())
    }

    /// Verifies the history. The caller must then call [`Self::add_local_rows`].
    fn verify_hashes(&mut self) -> Result<Integrity, CuratorError> {
        let (history, start_time) = (self.store.lock_history()?, Instant::now());
        self.store.repair_pending(&history)?;
        let mut integrity = history.verify_rows()?;
        if integrity == Integrity::Damaged {
            self.report_failure(self.session.get_next_round(), Err(CuratorError::DamagedHistory))?;
        }
        if let damaged_count @ 1.. = history.hide_damaged_samples()? {
            let error = CuratorError::DamagedSamples(damaged_count);
            self.report_failure(self.session.get_next_round(), Err(error))?;
            integrity = Integrity::Damaged;
        }
        if integrity != Integrity::Intact {
            // The next scan adds the missing rows.
            (self.has_read_exports, self.scanned_round) = (false, None);
            self.next_verification_time = start_time;
        }
        if integrity == Integrity::Intact {
            let interval = start_time.elapsed() * VERIFICATION_INTERVAL_FACTOR;
            self.next_verification_time = start_time + interval;
        }
        Ok(integrity)
    }

    /// Adds the rows that do not come from the ledger.
    fn add_local_rows(&self) -> Result<(), CuratorError> {
        let history = self.store.lock_history()?;
        self.intake.inspector.prepare_history(&history)?;
        for holdout in self.store.list_holdouts()?.iter().filter(|holdout| holdout.is_exposed) {
            self.store.expose_holdout(&history, holdout)?;
        }
        Ok(())
    }

    /// Returns whether the history has the previous chain's benchmarks, which only the operator can waive.
    fn read_previous_exports(&mut self) -> Result<bool, CuratorError> {
        let history = self.store.lock_history()?;
        let trusted = self.session.get_reader().get_chain().get_trusted().clone();
        let covered_round = history.read_covered_round()?;
        if !self.has_read_exports {
            self.previous_exports
                .iter()
                .try_for_each(|export| export.exclude_benchmarks(&history))?;
            for export in &self.previous_exports {
                history
                    .insert_recorded(&export.list_withdrawals(covered_round, trusted.chain_id)?)?;
            }
            let mut holdouts = self.store.list_holdouts()?;
            holdouts.retain(|holdout| !holdout.is_exposed);
            for export in &self.previous_exports {
                let digests = holdouts.iter().map(|holdout| holdout.digest).collect();
                let digests =
                    export.find_exposed_digests(&digests, covered_round, trusted.chain_id)?;
                // `is_exposed` stays unset, or one that this chain lists would be released unchecked.
                for holdout in holdouts.extract_if(.., |holdout| digests.contains(&holdout.digest))
                {
                    let benchmark = self.store.load_benchmark(&holdout)?;
                    history.insert_benchmark(holdout.file_name, &benchmark)?;
                }
            }
            self.has_read_exports = true;
        }
        check_previous_chain(
            &trusted,
            covered_round,
            &self.previous_exports,
            self.ignores_missing_exports,
        )
    }

    /// Returns a flag that is set while a step fails, although its event occurs only once per round.
    pub fn get_failure_flag(&self) -> Arc<AtomicBool> {
        Arc::clone(&self.is_failing)
    }

    /// Runs until `last_round` has closed. A failed step is reported and repeated, so only a failure
    /// of the database or of `report_event` ends it earlier.
    pub async fn run_rounds<E: From<CuratorError>>(
        mut self,
        last_round: Round,
        mut report_event: impl FnMut(Event) -> Result<(), E>,
    ) -> Result<(), E> {
        while self.session.get_next_round() <= last_round {
            let result = self.run_steps().await;
            self.is_failing.store(std::mem::take(&mut self.has_failed), Ordering::Relaxed);
            self.unreported_events.drain(..).try_for_each(&mut report_event)?;
            result?;
            tokio::time::sleep(STEP_INTERVAL).await;
        }
        Ok(())
    }

    async fn run_steps(&mut self) -> Result<(), CuratorError> {
        let result = self.remove_withdrawn_holdouts();
        // Otherwise a later step could announce or release a withdrawn holdout.
        if result.is_err() {
            return self.report_failure(self.session.get_next_round(), result);
        }
        let result = self.read_latest_record().await;
        let round = self.session.get_next_round();
        if result.is_err() || !self.has_recent_record(round) {
            return self.report_failure(round, result);
        }
        let result = self.scan_ledger(round).await;
        self.report_failure(round, result)?;
        if self.session.get_next_round() != round {
            return Ok(());
        }
        let result = self.release_holdouts(round).await;
        self.report_failure(round, result)?;
        let result = self.accept_files(round);
        self.report_failure(round, result)?;
        let result = self.announce_next_holdout(round).await;
        self.report_failure(round, result)?;
        if self.is_history_current() && self.session.get_next_round() == round {
            let (session, store) = (&self.session, &self.store);
            let result = self.withdrawals.send_unrecorded(session, store, self.final_round, round);
            let result = result.await;
            self.report_failure(round, result)?;
        }
        let result = self.publisher.upload_missing(&self.session, round).await;
        self.report_failure(round, result)
    }

    /// The first half of a round waits for the previous record, which may show that banks have stopped.
    fn has_recent_record(&self, round: Round) -> bool {
        let timing = self.session.get_reader().get_configuration(round).timing;
        let is_first_half =
            timing.get_round_at(get_time_ms() + timing.round_duration_ms / 2) <= round;
        round <= self.final_round + if is_first_half { 1 } else { ACTIVATION_DELAY }
    }

    fn remove_withdrawn_holdouts(&mut self) -> Result<(), CuratorError> {
        while let Some(event) = self.intake.complete_next_withdrawal(&self.store)? {
            self.unreported_events.push(event);
        }
        Ok(())
    }

    fn apply_recorded_withdrawals(&mut self) -> Result<(), CuratorError> {
        self.withdrawals.adopt_recorded(&self.session, &self.store)?;
        self.remove_withdrawn_holdouts()
    }

    /// Turns the error of a step into an event, unless the database has failed.
    fn report_failure(
        &mut self,
        round: Round,
        result: Result<(), CuratorError>,
    ) -> Result<(), CuratorError> {
        let message = match result {
            Ok(()) | Err(CuratorError::Database(_)) => return result,
            Err(error) => error.to_string(),
        };
        self.has_failed = true;
        self.reported_errors.retain(|(error_round, _)| *error_round == round);
        if self.reported_errors.insert((round, message.clone())) {
            self.unreported_events.push(Event::Error { round, message });
        }
        Ok(())
    }

    /// Updates `queue`, and removes the holdouts that need no further transaction.
    async fn read_latest_record(&mut self) -> Result<(), CuratorError> {
        let (reader, round) = (self.session.get_reader(), self.session.get_next_round());
        let own_key = self.session.get_key()?.get_public_key();
        if self.final_round + 1 < round {
            self.session.synchronize().await?;
            let latest = reader.fetch_latest_header().await?.require_confirmation()?.value;
            let header = latest.map(|latest| latest.into_inner().header);
            if let Some(header) = header.filter(|header| header.round > self.final_round) {
                let demand = self.activity.fetch_demand(reader, &header).await?;
                if demand.is_none() && (self.demand.is_some() || self.final_round == 0) {
                    self.unreported_events.push(Event::Waiting { round });
                }
                self.demand = demand;
                self.final_round = header.round;
                self.final_header = Some(header.clone());
                self.queue = header.upcoming.map(|upcoming| upcoming.holdouts).unwrap_or_default();
                self.unreliable_curators.add_record(&self.foreign_queue, &self.queue, header.round);
                self.expected_holdouts.clone_from(&self.queue.0);
                self.expected_holdouts.retain(|announced| {
                    let release_round = announced.cutoff_round + ACTIVATION_DELAY;
                    announced.first_round.unwrap_or(release_round) > header.round
                        && self.unreliable_curators.is_expected(announced)
                });
                let foreign = self.queue.0.extract_if(.., |announced| announced.curator != own_key);
                self.foreign_queue = HoldoutQueue(foreign.collect());
                self.receipt_rounds.retain(|_, round| *round > header.round);
                self.uploaded_digests.retain(|digest| self.queue.find_holdout(*digest).is_some());
            }
        }
        for holdout in self.store.list_holdouts()? {
            let (file_name, digest) = (holdout.file_name.clone(), holdout.digest);
            let announced =
                self.queue.find_holdout(digest).or(self.foreign_queue.find_holdout(digest));
            let event = match announced {
                Some(AnnouncedHoldout { cutoff_round, first_round: Some(first_round), .. }) => {
                    Event::Released { file_name, digest, cutoff_round, first_round }
                }
                None if holdout.is_exposed && holdout.announcement_round <= self.final_round => {
                    Event::Retired { file_name, digest }
                }
                _ => continue,
            };
            let history = self.store.lock_history()?;
            self.store.remove_holdout(&history, &Holdout { is_exposed: true, ..holdout })?;
            self.unreported_events.push(event);
        }
        let configuration = reader.get_configuration(round);
        configuration.check_rules_supported().map_err(HeaderError::from)?;
        if !configuration.is_curator(&own_key) {
            return Err(HeaderError::UnknownCurator(own_key).into());
        }
        Ok(())
    }

    /// Adds the benchmarks that banks could download until `final_round` was final to the history.
    async fn scan_ledger(&mut self, round: Round) -> Result<(), CuratorError> {
        if self.is_history_current() {
            return Ok(());
        }
        if Instant::now() >= self.next_verification_time {
            self.verify_hashes()?;
            self.add_local_rows().inspect_err(|_| self.next_verification_time = Instant::now())?;
        }
        let has_previous_chain = self.read_previous_exports()?;
        if self.is_input_unused {
            let exports = self.previous_exports.iter().map(PreviousExport::lacks_listed_holdout);
            if exports.collect::<Result<Vec<_>, _>>()?.contains(&true) {
                self.refuse_copied_input()?;
            }
            self.is_input_unused = false;
        }
        let holdouts = self.store.list_holdouts()?;
        let given = self.intake.inspector.benchmarks.iter().map(|rows| rows.get_digest().into());
        let exposed = holdouts.iter().filter(|holdout| holdout.is_exposed);
        let digests = holdouts.iter().map(|holdout| holdout.digest);
        let scan = LedgerScan {
            session: &self.session,
            first_round: self.first_compared_round,
            known_digests: given.chain(exposed.map(|holdout| holdout.digest)).collect(),
            own_digests: digests
                .filter(|digest| self.queue.find_holdout(*digest).is_some())
                .collect(),
        };
        scan.update_history(self.final_header.as_ref(), round).await?;
        if has_previous_chain {
            let chain_id = self.session.get_reader().get_configuration(round).chain_id;
            self.store.lock_history()?.write_covered_round(chain_id, self.final_round)?;
        }
        self.apply_recorded_withdrawals()?;
        if !self.is_input_marked {
            self.adopt_input_directory()?;
        }
        self.scanned_round = Some(self.final_round);
        Ok(())
    }

    fn is_history_current(&self) -> bool {
        self.scanned_round == Some(self.final_round)
    }

    /// Returns whether banks may know rows of the unexposed `holdout`. Its file is then read again.
    fn remove_if_known(&mut self, holdout: &Holdout, round: Round) -> Result<bool, CuratorError> {
        let (history, benchmark) =
            (self.store.lock_history()?, self.store.load_benchmark(holdout)?);
        let path = self.store.get_source_path(&holdout.file_name);
        let is_known = self.intake.inspector.has_known_rows(&history, &path, &benchmark)?;
        if is_known {
            match self.intake.remove_holdout(&self.store, &history, holdout) {
                // A backup can lack the file of a holdout that was released meanwhile.
                Err(CuratorError::MissingSource(file_name))
                    if !history.find_known_rows(&benchmark)?.contains(&false) =>
                {
                    self.store.remove_holdout(&history, holdout)?;
                    self.unreported_events
                        .push(Event::Retired { file_name, digest: holdout.digest });
                }
                result => self.report_failure(round, result)?,
            }
        }
        Ok(is_known)
    }

    /// Stops at the first holdout that is not ready, because a later release would overtake it.
    async fn release_holdouts(&mut self, round: Round) -> Result<(), CuratorError> {
        let Some(Demand { min_cutoff_round, is_continuous }) = self.demand else { return Ok(()) };
        let holdouts = self.store.list_holdouts()?;
        let mut has_predecessor =
            self.expected_holdouts.iter().any(|announced| announced.first_round.is_some());
        for announced @ AnnouncedHoldout { digest, cutoff_round, .. } in self.queue.0.clone() {
            let Some(holdout) = holdouts.iter().find(|holdout| holdout.digest == digest) else {
                continue;
            };
            // Once a later holdout has overtaken this one, it is announced again, unless it was uploaded.
            if cutoff_round < min_cutoff_round && !holdout.is_exposed {
                continue;
            }
            if holdout.announcement_round > self.final_round || has_predecessor && !is_continuous {
                break;
            }
            if !holdout.is_exposed {
                if !self.is_history_current() {
                    break;
                }
                if self.remove_if_known(holdout, round)? {
                    continue;
                }
                // A damaged history misses known rows, and an upload cannot be undone.
                if self.verify_hashes()? != Integrity::Intact {
                    break;
                }
            }
            has_predecessor = true;
            if self.receipt_rounds.contains_key(&digest) {
                continue;
            }
            if !self.uploaded_digests.contains(&digest) {
                let history = self.store.lock_history()?;
                if history.is_withdrawn(digest) {
                    continue;
                }
                Marker::Uploaded.create_file(&self.intake.input_directory, &holdout.file_name)?;
                let (key, benchmark) =
                    (self.session.get_key()?, self.store.expose_holdout(&history, holdout)?);
                drop(history);
                let (reader, entry) = (self.session.get_reader(), announced.to_scheduled());
                tokio::select! {
                    result = upload_benchmark(reader, key, &benchmark, entry) => result?,
                    () = self.wait_until_withdrawn(digest) => return Ok(()),
                    () = self.wait_until_unlisted(digest) => return Ok(()),
                };
                self.uploaded_digests.insert(digest);
            }
            if round >= cutoff_round + ACTIVATION_DELAY
                && self.store.lock_history()?.begin_release(digest)?
            {
                // A failure may mean that validators have lost the rows.
                self.uploaded_digests.remove(&digest);
                self.send_body(holdout, round, "release", Body::Release(Release { digest }))
                    .await?;
            }
        }
        Ok(())
    }

    async fn wait_until_withdrawn(&self, digest: BenchmarkDigest) {
        while !History::has_withdrawal(self.store.get_state_directory(), digest) {
            tokio::time::sleep(WITHDRAWAL_POLL_INTERVAL).await;
        }
    }

    /// Returns once a record shows that the holdout `digest` was withdrawn or overtaken, or has expired.
    async fn wait_until_unlisted(&self, digest: BenchmarkDigest) {
        let mut round = self.final_round + 1;
        loop {
            match self.session.get_reader().wait_for_round(round).await {
                Ok(final_header) if find_queued(&final_header.header, digest).is_none() => return,
                Ok(_) => round += 1,
                Err(_) => tokio::time::sleep(STEP_INTERVAL).await,
            }
        }
    }

    /// Processes files while the ledger would record another announcement, and `round` is open.
    fn accept_files(&mut self, round: Round) -> Result<(), CuratorError> {
        let configuration = self.session.get_reader().get_configuration(round);
        let schema_digest = configuration.get_schema_digest(round);
        for holdout in self.list_unannounced_holdouts()? {
            if holdout.schema_digest != schema_digest
                && holdout.announcement_round <= self.final_round
            {
                let result =
                    self.intake.remove_holdout(&self.store, &self.store.lock_history()?, &holdout);
                self.report_failure(round, result)?;
            }
        }
        let released_count =
            self.queue.0.iter().filter(|holdout| holdout.first_round > Some(round)).count();
        // An edited copy is recognized only at the intake, by the samples that the first scan adds.
        while self.scanned_round.is_some()
            && released_count + self.store.list_holdouts()?.len() < MAX_PENDING_HOLDOUT_COUNT
            && self.session.get_next_round() == round
            && let Some(event) = self.intake.process_next_file(&self.store, schema_digest)?
        {
            self.unreported_events.push(event);
            // The file may be from a backup. A corrected one must not count as its repetition.
            self.apply_recorded_withdrawals().inspect_err(|_| self.scanned_round = None)?;
        }
        let next_schema = configuration.get_next_schema(round);
        next_schema
            .map_or(Ok(()), |next| self.intake.inspector.find_schema(next.schema_digest).map(drop))
    }

    /// Announces at most one holdout in `round`, unless it would have to wait after its release.
    async fn announce_next_holdout(&mut self, round: Round) -> Result<(), CuratorError> {
        let Some(demand) = self.demand else { return Ok(()) };
        let is_due = if demand.is_continuous {
            let upcoming = self.expected_holdouts.iter().filter(|other| is_pending(other, round));
            upcoming.count() < 2 * ACTIVATION_DELAY as usize
        } else {
            self.expected_holdouts.is_empty()
        };
        if !is_due || !self.is_history_current() || self.session.get_next_round() != round {
            return Ok(());
        }
        let schema_digest =
            self.session.get_reader().get_configuration(round).get_schema_digest(round);
        let holdouts = self.store.list_holdouts()?;
        let is_unusable = |holdout: &Holdout| {
            let announced = self.queue.find_holdout(holdout.digest);
            !holdout.is_exposed
                && announced
                    .is_some_and(|announced| announced.cutoff_round < demand.min_cutoff_round)
                || self.foreign_queue.find_holdout(holdout.digest).is_some()
        };
        if !holdouts.is_empty()
            && holdouts.iter().all(is_unusable)
            && self.expected_holdouts.is_empty()
        {
            return Err(CuratorError::NoHoldoutForActiveBanks);
        }
        let is_first = holdouts.iter().all(|other| other.announcement_round != round);
        let mut candidates = self.list_unannounced_holdouts()?.into_iter().filter(|holdout| {
            holdout.schema_digest == schema_digest
                && (is_first || holdout.announcement_round == round)
        });
        let listed = self.queue.0.iter().filter(|other| is_pending(other, round));
        let pending = listed.map(|other| &other.digest).chain(self.receipt_rounds.keys());
        let pending_count = BTreeSet::from_iter(pending).len();
        let mut holdout = loop {
            let Some(holdout) = candidates.next() else { return Ok(()) };
            if pending_count >= MAX_PENDING_HOLDOUT_COUNT {
                // The release of an expected holdout removes the earlier announcements.
                let error = CuratorError::AnnouncementLimit(holdout.file_name);
                return if self.expected_holdouts.is_empty() { Err(error) } else { Ok(()) };
            }
            if self.remove_if_known(&holdout, round)? {
                continue;
            }
            if !Marker::Uploaded.has_file(&self.intake.input_directory, &holdout.file_name) {
                break holdout;
            }
            // The ledger lacks an upload to a history that the members have abandoned.
            self.store.expose_holdout(&self.store.lock_history()?, &holdout)?;
        };
        let version = self.session.get_reader().get_configuration(round).get_proof_version();
        // Later versions admit every benchmark, so its rows need not be read.
        if version < ProofVersion::V3 {
            let result = self.store.load_benchmark(&holdout)?.check_size(version);
            result
                .map_err(|cause| CuratorError::UnsupportedSize(holdout.file_name.clone(), cause))?;
        }
        holdout.announcement_round = round.max(holdout.announcement_round);
        self.store.update_holdout(&holdout)?;
        let Holdout { digest, sequence_number, .. } = holdout;
        let body = Body::Announcement(Announcement { digest, schema_digest, sequence_number });
        self.send_body(&holdout, round, "announcement", body).await?;
        self.unreported_events.push(Event::Announced {
            file_name: holdout.file_name,
            digest,
            round,
        });
        Ok(())
    }

    fn list_unannounced_holdouts(&self) -> Result<Vec<Holdout>, CuratorError> {
        let mut holdouts = self.store.list_holdouts()?;
        holdouts.retain(|Holdout { digest, is_exposed, .. }| {
            !is_exposed
                && self.queue.find_holdout(*digest).is_none()
                && self.foreign_queue.find_holdout(*digest).is_none()
                && !self.receipt_rounds.contains_key(digest)
        });
        Ok(holdouts)
    }

    async fn send_body(
        &mut self,
        holdout: &Holdout,
        round: Round,
        action: &'static str,
        body: Body,
    ) -> Result<(), CuratorError> {
        let result = submit_body(&self.session, round, body, &SubmitOptions::default()).await?;
        let name = holdout.file_name.clone();
        result.map_err(|cause| CuratorError::NotSaved { name, action, cause })?;
        self.receipt_rounds.insert(holdout.digest, round);
        Ok(())
    }
}

/// Returns whether `holdout` has not begun by `round`.
fn is_pending(holdout: &AnnouncedHoldout, round: Round) -> bool {
    holdout.first_round.is_none_or(|first_round| first_round > round)
}
