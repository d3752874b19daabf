//! Decides when a bank registers and when it submits. It does no I/O: a fact that is still missing
//! is requested as a step.

use zkpot_ledger::{Commitment, Round};

/// What the caller is to achieve in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Goal {
    /// A receipt for this very model, in this round or a later one.
    SubmitModel,
    /// A receipt in this round, for whichever of the bank's models it admits.
    EnterRound,
    /// That this model is the one which later holdouts admit.
    KeepRegistered,
}

/// Which of the bank's models a round admits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AdmittedModel {
    /// The round has no benchmark.
    NoBenchmark,
    /// The benchmark is public.
    Any,
    /// The holdout admits the model that was registered by `cutoff_round`.
    Registered { cutoff_round: Round, commitment: Commitment },
    /// The bank had registered no model by `cutoff_round`.
    Unregistered { cutoff_round: Round },
    /// The state directory has no registration for the holdout, and the validators did not tell.
    Unknown,
}

/// What the state directory and the configuration say about registrations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RegistrationStatus {
    /// The last saved registration for the model's schema, with its round, if the present key sent it.
    pub saved: Option<(Round, Commitment)>,
    /// The cut-off round of the last holdout that may still come. With curators, it is `Round::MAX`.
    pub last_cutoff_round: Option<Round>,
}

/// What is known in one round.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PlanInputs {
    pub goal: Goal,
    pub round: Round,
    /// The commitment of the caller's model.
    pub commitment: Commitment,
    /// The last cut-off round at which the validators refused this directory's registration.
    pub refused_cutoff_round: Option<Round>,
    pub admitted_model: Option<AdmittedModel>,
    pub registration: Option<RegistrationStatus>,
}

/// What to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NextStep {
    ReadAdmittedModel,
    ReadRegistration,
    Submit(Commitment),
    Register,
    /// Nothing helps in this round.
    WaitForNextRound,
}

impl PlanInputs {
    pub fn choose_next_step(&self) -> NextStep {
        let is_refused = |round| Some(round) <= self.refused_cutoff_round;
        match (self.goal, self.admitted_model) {
            (Goal::KeepRegistered, _) => {}
            (_, None) => return NextStep::ReadAdmittedModel,
            (_, Some(AdmittedModel::Any)) | (Goal::EnterRound, Some(AdmittedModel::Unknown)) => {
                return NextStep::Submit(self.commitment);
            }
            (goal, Some(AdmittedModel::Registered { cutoff_round, commitment }))
                if goal == Goal::EnterRound
                    || (commitment == self.commitment && !is_refused(cutoff_round)) =>
            {
                return NextStep::Submit(commitment);
            }
            (Goal::EnterRound, _) => return NextStep::WaitForNextRound,
            (Goal::SubmitModel, _) => {}
        }
        let Some(RegistrationStatus { saved, last_cutoff_round }) = self.registration else {
            return NextStep::ReadRegistration;
        };
        let can_count = |round| Some(round) <= last_cutoff_round;
        match saved.filter(|saved| saved.1 == self.commitment && !is_refused(saved.0)) {
            None if can_count(self.round) => NextStep::Register,
            Some((round, _)) if can_count(round) => NextStep::WaitForNextRound,
            _ if self.goal == Goal::KeepRegistered => NextStep::WaitForNextRound,
            // Waiting cannot help, so the validators' answer is final.
            _ => NextStep::Submit(self.commitment),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::AdmittedModel::*;
    use super::Goal::*;
    use super::NextStep::*;
    use super::*;

    const CURRENT: Commitment = Commitment([1; 32]);
    const EARLIER: Commitment = Commitment([2; 32]);
    const CURATORS: Option<Round> = Some(Round::MAX);

    /// Returns the inputs of round 9.
    fn build_inputs(
        goal: Goal,
        admitted_model: AdmittedModel,
        saved: Option<(Round, Commitment)>,
        last_cutoff_round: Option<Round>,
    ) -> PlanInputs {
        PlanInputs {
            goal,
            round: 9,
            commitment: CURRENT,
            refused_cutoff_round: None,
            admitted_model: Some(admitted_model),
            registration: Some(RegistrationStatus { saved, last_cutoff_round }),
        }
    }

    #[test]
    fn submits_only_what_the_round_can_admit() {
        let register = |commitment| Registered { cutoff_round: 5, commitment };
        for (admitted_model, expected) in [
            (Any, [Submit(CURRENT), Submit(CURRENT)]),
            (register(CURRENT), [Submit(CURRENT), Submit(CURRENT)]),
            (register(EARLIER), [Submit(EARLIER), Register]),
            (Unregistered { cutoff_round: 5 }, [WaitForNextRound, Register]),
            (NoBenchmark, [WaitForNextRound, Register]),
            (Unknown, [Submit(CURRENT), Register]),
        ] {
            let actual = [EnterRound, SubmitModel]
                .map(|goal| build_inputs(goal, admitted_model, None, CURATORS));
            assert_eq!(actual.map(|s| s.choose_next_step()), expected, "{admitted_model:?}");
        }
    }

    #[test]
    fn registers_only_for_a_cutoff_that_lies_ahead() {
        for (saved, last_cutoff_round, expected) in [
            (None, Some(9), [Register, Register]),
            (Some((7, EARLIER)), CURATORS, [Register, Register]),
            (Some((7, CURRENT)), Some(7), [WaitForNextRound, WaitForNextRound]),
            (Some((7, CURRENT)), Some(6), [WaitForNextRound, Submit(CURRENT)]),
            (None, Some(8), [WaitForNextRound, Submit(CURRENT)]),
            (None, None, [WaitForNextRound, Submit(CURRENT)]),
        ] {
            let actual = [KeepRegistered, SubmitModel]
                .map(|goal| build_inputs(goal, NoBenchmark, saved, last_cutoff_round));
            assert_eq!(actual.map(|s| s.choose_next_step()), expected, "{saved:?}");
        }
    }

    #[test]
    fn registers_once_more_after_the_validators_refuse_the_saved_registration() {
        let admitted_model = Registered { cutoff_round: 5, commitment: CURRENT };
        for goal in [KeepRegistered, SubmitModel] {
            let steps = [5, 6].map(|round| {
                let saved = Some((round, CURRENT));
                let inputs = build_inputs(goal, admitted_model, saved, CURATORS);
                PlanInputs { refused_cutoff_round: Some(5), ..inputs }.choose_next_step()
            });
            assert_eq!(steps, [Register, WaitForNextRound]);
        }
    }

    #[test]
    fn a_registration_does_not_wait_for_the_benchmark() {
        let steps = [KeepRegistered, EnterRound, SubmitModel].map(|goal| {
            let inputs = build_inputs(goal, Any, None, None);
            PlanInputs { admitted_model: None, registration: None, ..inputs }.choose_next_step()
        });
        assert_eq!(steps, [ReadRegistration, ReadAdmittedModel, ReadAdmittedModel]);
    }
}
