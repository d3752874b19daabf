//! Announces each stored holdout, and releases it once its cut-off round is final.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_client::{Session, SessionError, SubmitOptions, SubmitOutcome};
use zkpot_files::{Access, create_directory};
use zkpot_ledger::{
    ACTIVATION_DELAY, AnnouncedHoldout, Announcement, BenchmarkDigest, Body, HeaderError,
    HoldoutQueue, MAX_PENDING_HOLDOUT_COUNT, Release, Round, Signer, Transaction,
};
use zkpot_model::Benchmark;

use crate::intake::attach_path;
use crate::publication::Publisher;
use crate::store::{Holdout, Store};
use crate::{CuratorError, Event, Intake};

/// How often the input directory is read, and failed steps are repeated.
const STEP_INTERVAL: Duration = Duration::from_millis(250);

/// Supplies a consortium with rolling holdouts.
pub struct Curator {
    session: Session,
    intake: Intake,
    store: Store,
    publisher: Publisher,
    /// The latest round that is known to be final.
    final_round: Round,
    /// This curator's holdouts in the record of `final_round`.
    queue: HoldoutQueue,
    /// The round of each holdout's last receipt, while that round is not final.
    receipt_rounds: BTreeMap<BenchmarkDigest, Round>,
    /// The holdouts whose rows a quorum has confirmed storing.
    uploaded_digests: BTreeSet<BenchmarkDigest>,
    /// A failure that repeats is reported once per round.
    reported_errors: BTreeSet<(Round, String)>,
    unreported_events: Vec<Event>,
}

impl Curator {
    /// Opens and locks the database in the state directory of `session`, without connecting.
    pub fn open(session: Session, mut intake: Intake) -> Result<Self, CuratorError> {
        session.get_key()?;
        let state_directory = session.get_state_path("");
        create_directory(&state_directory, Access::OwnerOnly)
            .map_err(attach_path(&state_directory))?;
        let store = Store::open(&session.get_state_path("curator.redb"))?;
        let trusted = session.get_client().get_chain().get_trusted().clone();
        if trusted.predecessor.is_some() {
            store.enter_chain(trusted.chain_id)?;
        }
        intake.schemas = store.add_schemas(&intake.schemas)?;
        intake.create_subdirectories()?;
        intake.archive_accepted_files(&store)?;
        Ok(Self {
            session,
            intake,
            store,
            publisher: Publisher::default(),
            final_round: 0,
            queue: HoldoutQueue::default(),
            receipt_rounds: BTreeMap::new(),
            uploaded_digests: BTreeSet::new(),
            reported_errors: BTreeSet::new(),
            unreported_events: Vec::new(),
        })
    }

    /// Keeps the rows of `benchmark`, which banks know, out of all later holdouts.
    pub fn exclude_rows(&self, benchmark: &Benchmark) -> Result<(), CuratorError> {
        Ok(self.store.insert_rows(benchmark)?)
    }

    /// Has the validators serve the public ones of `benchmarks` to banks that need their schema.
    pub fn publish_benchmarks(&mut self, benchmarks: Vec<Benchmark>) {
        self.publisher = Publisher::new(benchmarks);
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
            self.unreported_events.drain(..).try_for_each(&mut report_event)?;
            result?;
            tokio::time::sleep(STEP_INTERVAL).await;
        }
        Ok(())
    }

    async fn run_steps(&mut self) -> Result<(), CuratorError> {
        let result = self.read_latest_record().await;
        let round = self.session.get_next_round();
        if result.is_err() || round > self.final_round + ACTIVATION_DELAY {
            return self.report_failure(round, result);
        }
        let result = self.release_holdouts(round).await;
        self.report_failure(round, result)?;
        let result = self.accept_files(round);
        self.report_failure(round, result)?;
        let result = self.announce_holdouts(round).await;
        self.report_failure(round, result)?;
        let result = self.publisher.upload_missing(&self.session, round).await;
        self.report_failure(round, result)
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
        self.reported_errors.retain(|(error_round, _)| *error_round == round);
        if self.reported_errors.insert((round, message.clone())) {
            self.unreported_events.push(Event::Error { round, message });
        }
        Ok(())
    }

    /// Updates `queue`, and removes the holdouts that need no further transaction.
    async fn read_latest_record(&mut self) -> Result<(), CuratorError> {
        let (client, round) = (self.session.get_client(), self.session.get_next_round());
        let own_key = self.session.get_key()?.get_public_key();
        if self.final_round + 1 < round {
            self.session.synchronize().await?;
            let latest = client.fetch_latest_header().await?.require_confirmation()?.value;
            let header = latest.map(|latest| latest.into_inner().header);
            if let Some(header) = header.filter(|header| header.round > self.final_round) {
                self.final_round = header.round;
                self.queue = header.upcoming.map(|upcoming| upcoming.holdouts).unwrap_or_default();
                self.queue.0.retain(|announced| announced.curator == own_key);
                self.receipt_rounds.retain(|_, round| *round > header.round);
                self.uploaded_digests.retain(|digest| self.queue.find_holdout(*digest).is_some());
            }
        }
        for holdout in self.store.list_holdouts()? {
            let (file_name, digest) = (holdout.file_name.clone(), holdout.digest);
            let event = match self.queue.find_holdout(digest) {
                Some(AnnouncedHoldout { cutoff_round, first_round: Some(first_round), .. }) => {
                    Event::Released { file_name, digest, cutoff_round, first_round }
                }
                None if holdout.is_exposed && holdout.announcement_round <= self.final_round => {
                    Event::Retired { file_name, digest }
                }
                _ => continue,
            };
            self.store.remove_holdout(&Holdout { is_exposed: true, ..holdout })?;
            self.unreported_events.push(event);
        }
        let configuration = client.get_configuration(round);
        configuration.check_rules_supported().map_err(HeaderError::from)?;
        if !configuration.is_curator(&own_key) {
            return Err(HeaderError::UnknownCurator(own_key).into());
        }
        Ok(())
    }

    /// Stops at the first holdout that is not ready, because a later release would overtake it.
    async fn release_holdouts(&mut self, round: Round) -> Result<(), CuratorError> {
        let holdouts = self.store.list_holdouts()?;
        for announced @ AnnouncedHoldout { digest, cutoff_round, .. } in self.queue.0.clone() {
            let Some(holdout) = holdouts.iter().find(|holdout| holdout.digest == digest) else {
                continue;
            };
            if holdout.announcement_round > self.final_round {
                break;
            }
            if self.receipt_rounds.contains_key(&digest) {
                continue;
            }
            if !self.uploaded_digests.contains(&digest) {
                self.store.update_holdout(&Holdout { is_exposed: true, ..holdout.clone() })?;
                let (key, benchmark) =
                    (self.session.get_key()?, self.store.load_benchmark(holdout)?);
                self.session
                    .get_client()
                    .upload_benchmark(key, &benchmark, announced.to_scheduled())
                    .await?;
                self.uploaded_digests.insert(digest);
            }
            if round >= cutoff_round + ACTIVATION_DELAY {
                // A failure may mean that validators have lost the rows.
                self.uploaded_digests.remove(&digest);
                self.send_body(holdout, round, "release", Body::Release(Release { digest }))
                    .await?;
            }
        }
        Ok(())
    }

    /// Processes files while the ledger would record another announcement, and `round` is open.
    fn accept_files(&mut self, round: Round) -> Result<(), CuratorError> {
        let configuration = self.session.get_client().get_configuration(round);
        let schema_digest = configuration.get_schema_digest(round);
        for holdout in self.list_unannounced_holdouts()? {
            if holdout.schema_digest != schema_digest
                && holdout.announcement_round <= self.final_round
            {
                self.intake.withdraw_holdout(&self.store, &holdout)?;
            }
        }
        let released_count =
            self.queue.0.iter().filter(|holdout| holdout.first_round > Some(round)).count();
        while released_count + self.store.list_holdouts()?.len() < MAX_PENDING_HOLDOUT_COUNT
            && self.session.get_next_round() == round
            && let Some(event) = self.intake.process_next_file(&self.store, schema_digest)?
        {
            self.unreported_events.push(event);
        }
        let next_schema = configuration.get_next_schema(round);
        next_schema.map_or(Ok(()), |next| self.intake.find_schema(next.schema_digest).map(drop))
    }

    async fn announce_holdouts(&mut self, round: Round) -> Result<(), CuratorError> {
        let schema_digest =
            self.session.get_client().get_configuration(round).get_schema_digest(round);
        for mut holdout in self.list_unannounced_holdouts()? {
            if holdout.schema_digest == schema_digest && self.session.get_next_round() == round {
                holdout.announcement_round = round.max(holdout.announcement_round);
                self.store.update_holdout(&holdout)?;
                let Holdout { digest, sequence_number, .. } = holdout;
                let body =
                    Body::Announcement(Announcement { digest, schema_digest, sequence_number });
                self.send_body(&holdout, round, "announcement", body).await?;
                self.unreported_events.push(Event::Announced {
                    file_name: holdout.file_name,
                    digest,
                    round,
                });
            }
        }
        Ok(())
    }

    fn list_unannounced_holdouts(&self) -> Result<Vec<Holdout>, CuratorError> {
        let mut holdouts = self.store.list_holdouts()?;
        holdouts.retain(|Holdout { digest, is_exposed, .. }| {
            !is_exposed
                && self.queue.find_holdout(*digest).is_none()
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
        let (client, key) = (self.session.get_client(), self.session.get_key()?);
        let chain_id = client.get_configuration(round).chain_id;
        let transaction = Transaction::sign(key, chain_id, round, body, Default::default());
        key.check_signatures().map_err(SessionError::from)?;
        let report = client.submit(key, &transaction, &SubmitOptions::default()).await;
        let cause = match report.map_err(SessionError::from)?.outcome {
            SubmitOutcome::Saved(_) => {
                self.receipt_rounds.insert(holdout.digest, round);
                return Ok(());
            }
            SubmitOutcome::Refused(error) => error.to_string(),
            SubmitOutcome::Unreachable(error) => error.to_string(),
            SubmitOutcome::Unknown { .. } => "it has no receipt, but may be recorded".to_owned(),
        };
        Err(CuratorError::NotSaved { file_name: holdout.file_name.clone(), action, cause })
    }
}
