//! Starts the steps of a bank that are due.

use std::sync::Arc;

use tokio::time::Instant;
use zkpot_ledger::{PublicKey, Round, Signer};

use super::{BankAgent, Completion};
use crate::agent::steps::{InputReceiver, StepContext, StepReport};
use crate::agent::{Event, Step};
use crate::{BankError, Phase};

/// With this many events unwritten, and one for each hosted bank, no round is checked. Its result then waits
/// in the state directory.
const MAX_UNWRITTEN_EVENT_COUNT: usize = 1_024;

impl BankAgent {
    /// Sends what an earlier run has left without an answer.
    pub(super) fn resend_submissions(&mut self) {
        for round in self.unchecked_rounds.clone() {
            if (round..=round.saturating_add(1)).contains(&self.context.start_round) {
                self.start_step(Step::Submit, round, |context, _| {
                    context.resend_submissions(round)
                });
            }
        }
    }

    pub(super) fn start_steps(&mut self) {
        let (round, state) = (self.open_round.round, &self.tasks.state);
        if round <= state.last_round {
            self.report_schema_change();
            self.start_sending();
            self.start_preparation();
        } else if self.is_id_pending() {
            state.lock_progress().requested_round = round;
            state.wakeup.notify_one();
        }
        self.start_check();
        if !self.is_running(Step::Prune)
            && let Some((round, has_submission)) = self.unpruned_round.take()
        {
            self.start_step(Step::Prune, round, |context, _| {
                context.prune_round(round, has_submission)
            });
        }
    }

    pub(super) fn is_running(&self, step: Step) -> bool {
        self.running_steps.iter().any(|(running, _)| *running == step)
    }

    /// Makes the agent start its steps again after the step interval.
    pub(super) fn wake_later(&mut self) {
        self.wake_at(Instant::now() + self.tasks.state.get_step_interval());
    }

    fn wake_at(&mut self, time: Instant) {
        self.wake_time = Some(self.wake_time.map_or(time, |earlier| earlier.min(time)));
    }

    fn report_schema_change(&mut self) {
        let (round, model) = (self.open_round.round, self.context.model_file.get_private_model());
        let next = self.context.bank.get_reader().get_configuration(round).get_next_schema(round);
        if let Some(next) = next.filter(|next| next.schema_digest.0 != model.schema_digest)
            && self.progress.answered_round == round
        {
            self.report_error(Step::ReadModel, round, BankError::SchemaChange(next));
        }
    }

    /// Returns whether the key is frozen in the open round or the next one. Nothing that it sends in the
    /// open round counts then.
    fn report_frozen_key(&mut self) -> bool {
        let (bank, round) = (&self.context.bank, self.open_round.round);
        let is_frozen = |key: &PublicKey| {
            let configurations =
                [round, round + 1].map(|round| bank.get_reader().get_configuration(round));
            configurations
                .iter()
                .any(|configuration| configuration.find_frozen_bank_id(key).is_some())
        };
        let Some(public_key) =
            bank.session.get_key().ok().map(Signer::get_public_key).filter(is_frozen)
        else {
            return false;
        };
        if self.open_round.frozen_key.replace(public_key) != Some(public_key) {
            self.missed_rounds.settle_round(round);
            self.report_event(round, Event::KeyFrozen { round, public_key });
        }
        true
    }

    /// Starts the open round's registration and submission, unless they are complete.
    fn start_sending(&mut self) {
        let round = self.open_round.round;
        let may_send = self.progress.attempted_round == round
            || (self.progress.overdue_round == round && self.context.bank.get_id(round).is_ok());
        if self.context.bank.get_reader().get_open_round() == 0
            || !may_send
            || self.report_frozen_key()
        {
            return;
        }
        let [needs_registration, needs_submission] = [Step::Register, Step::Submit]
            .map(|step| self.open_round.completed_steps.get(&step) != Some(&self.input_version));
        // A registration that misses its round is sent again in the next one.
        if needs_registration && !self.is_running(Step::Register) {
            self.start_step(Step::Register, round, |context, _| context.register_model(round));
        }
        if needs_submission {
            self.unchecked_rounds.insert(round);
        }
        // The preparation is making the same proof, and sends it if the model is replaced meanwhile.
        if needs_submission && !self.running_steps.contains(&(Step::Prepare, round)) {
            let reported_ids = self.open_round.reported_ids.clone();
            self.start_step(Step::Submit, round, |context, inputs| {
                context.submit_model(round, reported_ids, inputs)
            });
        }
    }

    /// Proves for the next round, once the supervisor has its benchmark.
    fn start_preparation(&mut self) {
        // Before the ledger's start, the next round is round 1.
        let round = self.context.bank.get_reader().get_open_round() + 1;
        if self.progress.prefetched_round != round
            || self.last_preparation == (round, self.input_version)
            || self.is_running(Step::Prepare)
        {
            return;
        }
        if let Some(time) = self.progress.download_time.filter(|_| self.last_preparation.0 != round)
        {
            let phases = &self.context.bank.phases;
            phases.update_round(round, |phases| phases.add_duration(Phase::Download, time));
        }
        self.last_preparation = (round, self.input_version);
        self.start_step(Step::Prepare, round, |context, inputs| {
            context.prepare_round(round, inputs)
        });
    }

    fn start_check(&mut self) {
        let (state, bank_id) = (&self.tasks.state, self.bank_id);
        let Some(&round) = self.unchecked_rounds.range(..self.open_round.round).next() else {
            return;
        };
        let max_count = MAX_UNWRITTEN_EVENT_COUNT + state.shared.get_bank_count();
        if state.events.count_unwritten_events() >= max_count {
            self.wake_later();
        } else if [Step::Prepare, Step::Submit]
            .iter()
            .all(|step| !self.running_steps.contains(&(*step, round)))
        {
            self.start_step(Step::CheckInclusion, round, |c, _| c.check_inclusion(round, bank_id));
        }
    }

    /// Spawns `step`, unless it is running for `round`, has just failed, or hangs in another round.
    fn start_step<F: Future<Output = Result<StepReport, BankError>> + Send + 'static>(
        &mut self,
        step: Step,
        round: Round,
        create_future: impl FnOnce(StepContext, InputReceiver) -> F,
    ) {
        if self.running_steps.contains(&(step, round)) {
            return;
        }
        match self.open_round.retry_times.get(&step) {
            Some(&time) if time > Instant::now() => return self.wake_at(time),
            _ if self.is_running(step) && self.tasks.is_blocked(step) => return self.wake_later(),
            _ => {}
        }
        self.running_steps.insert((step, round));
        let (inputs, mut context) =
            (InputReceiver(self.input_sender.subscribe()), self.context.clone());
        if step == Step::Prepare {
            context.bank.session = Arc::clone(self.keys.select_session(round));
        }
        let future = self.tasks.run_blocking(step, create_future(context, inputs.clone()));
        // A cancelled send stays unanswered in the send log.
        let future = inputs.run_until_obsolete(move |open| step.is_early(round, open), future);
        let input_version = self.input_version;
        self.steps.spawn(async move {
            let result = future.await.unwrap_or_else(|| Ok(StepReport::default()));
            Completion { step, round, input_version, result }
        });
    }
}
