//! The promises that every state of the admission model must keep.

use stateright::Property;

use super::rule::Rule;
use super::scenarios::Batch;
use super::state::Clock::{self, BeforeDeadline, Settled, Settling, WithinSkew};
use super::state::{FAULT_LIMIT, Members, QUORUM_SIZE, State, filter_members, select_if};
use super::steps::AdmissionModel;

pub const ON_TIME_IS_SAVED: &str = "an on-time member of a live submitter is saved";

pub fn list_properties() -> Vec<Property<AdmissionModel>> {
    type Model = AdmissionModel;
    vec![
        Property::always("a saved member is recorded", |_, state: &State| {
            collect_saved(state).iter().all(|member| {
                let omission_count =
                    state.count_validators(|v| v.manifest.is_some_and(|ids| !ids.contains(member)));
                omission_count + FAULT_LIMIT < QUORUM_SIZE
            })
        }),
        Property::always("a late member is absent", |model: &Model, state: &State| {
            model.get_late().is_disjoint(model.get_recordable(state))
        }),
        Property::always("a refused member is absent", |model: &Model, state: &State| {
            model.get_refused(state).is_disjoint(model.get_recordable(state))
        }),
        Property::always(
            "a batch certifies none that it refused",
            |model: &Model, state: &State| {
                model.iterate_batches().all(|batch| {
                    state.submitters[batch].refused.is_disjoint(model.get_certifiable(state, batch))
                })
            },
        ),
        Property::always("a certificate implies a valid proof", |model: &Model, state: &State| {
            model.scenario.invalid.is_disjoint(model.get_recordable(state))
        }),
        Property::always("a certificate implies f + 1 copies", |model: &Model, state: &State| {
            model.get_recordable(state).iter().all(|member| {
                state.count_validators(|v| v.transactions.durable.contains(member)) > FAULT_LIMIT
            })
        }),
        Property::always("a sender stays within its limit", |model: &Model, state: &State| {
            !model.scenario.has_shared_sender || model.get_recordable(state).len() <= 1
        }),
        Property::always(ON_TIME_IS_SAVED, |model: &Model, state: &State| {
            (model.scenario.batches.iter().zip(&state.submitters))
                .all(|(batch, s)| batch.guaranteed.is_disjoint(s.refused | s.unknown))
        }),
        Property::always("a hopeless member gets a refusal", |model: &Model, state: &State| {
            (model.scenario.batches.iter().zip(&state.submitters)).all(|(batch, submitter)| {
                model.get_refusable(batch).is_disjoint(submitter.saved | submitter.unknown)
            })
        }),
        Property::always("every validator seals at T + S", |model: &Model, state: &State| {
            !model.is_stalled(state, Settled)
        }),
        Property::always("an evident fault causes no timeout", |model: &Model, state: &State| {
            // A faulty validator that helps only some to seal can still delay the others.
            !(model.scenario.is_fault_evident
                && state.count_validators(|v| v.manifest.is_some()) == 0
                && model.is_stalled(state, WithinSkew))
        }),
        Property::always("a crash causes no timeout", |model: &Model, state: &State| {
            !(model.scenario.is_fault_a_crash && model.is_stalled(state, WithinSkew))
        }),
    ]
}

/// Returns the members that a submitter has reported as saved, or of which a receipt can exist.
fn collect_saved(state: &State) -> Members {
    let acked = filter_members(Members::all(), |member| {
        let ack_count = state
            .count_validators(|v| v.exchanges.iter().any(|e| e.answers.acked.contains(member)));
        ack_count + FAULT_LIMIT >= QUORUM_SIZE
    });
    state.submitters.iter().fold(acked, |all, submitter| all | submitter.saved)
}

impl AdmissionModel {
    /// Returns the members that reach no correct validator before its deadline, or all but f of them
    /// after the clock skew.
    fn get_late(&self) -> Members {
        let clocks = self.scenario.initial_clocks;
        let are_clocks_late = clocks.iter().all(|clock| *clock > BeforeDeadline)
            || clocks.iter().filter(|clock| **clock < Settling).count() <= FAULT_LIMIT;
        self.scenario.batches.iter().fold(Members::all(), |late, batch| {
            let may_be_on_time = !are_clocks_late && batch.earliest_stamp == BeforeDeadline;
            late - select_if(may_be_on_time, batch.members - batch.unauthorized)
        })
    }

    /// Returns the members whose outcome in `batch` can only be `refused`.
    fn get_refusable(&self, batch: &Batch) -> Members {
        let is_cut_off = self.scenario.unreachable_count > FAULT_LIMIT;
        self.get_late() | batch.unauthorized | select_if(is_cut_off, batch.members)
    }

    /// Returns the members that their banks report as refused: every authorized submitter has done so.
    fn get_refused(&self, state: &State) -> Members {
        let (mut refused, mut unsettled) = (Members::empty(), Members::empty());
        for (batch, submitter) in self.scenario.batches.iter().zip(&state.submitters) {
            refused |= submitter.refused;
            if !batch.may_crash || self.has_rule(Rule::RefusalCoversEveryBatch) {
                unsettled |= batch.members - batch.unauthorized - submitter.refused;
            }
        }
        refused - unsettled
    }

    /// Returns whether a validator has yet to seal, although every clock is at least at `clock` and
    /// only a timeout can lead further.
    fn is_stalled(&self, state: &State, clock: Clock) -> bool {
        self.scenario.has_sealing
            && state.validators.iter().all(|validator| validator.clock >= clock)
            && state.validators.iter().any(|validator| validator.manifest.is_none())
            && self.is_idle(state)
    }
}
