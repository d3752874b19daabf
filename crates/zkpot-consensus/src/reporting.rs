//! What follows finalization: reporting a round (rules P1 to P4) and retiring validators (rule V3).

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use zkpot_ledger::{
    Committee, FinalRecord, LedgerState, Outcome, PublicKey, Round, TransactionId, Validator,
};

use crate::backfill::Backfill;
use crate::context::Context;
use crate::effects::{EffectQueue, LocalEvent};
use crate::peers::Peer;
use crate::{Effect, JournalEntry, ReportingState, Write};

/// The most former ports of one validator that stay among its addresses (rule V4). It may still
/// listen on one, because nobody can check a new port before it is used.
pub const MAX_FORMER_PORT_COUNT: usize = 3;
/// The rounds after its last that let a retired validator learn that its last round is final.
const RETIREMENT_MARGIN: Round = 2;

#[derive(Debug)]
pub(crate) struct Reporter {
    /// The last round whose record is durable.
    pub stored_round: Round,
    /// The last reporting state that is durable.
    pub stored: ReportingState,
    /// For each round that is not backfilled, one admitted transaction whose proof was invalid.
    invalid_admissions: BTreeMap<Round, TransactionId>,
    /// The earliest transaction on whose proof the host's two verifiers disagree.
    disputed_proof: Option<(Round, TransactionId)>,
    /// The last final round if its rewards are unconfirmed, with its record until the host has it.
    unconfirmed_round: Option<(Round, Option<Arc<FinalRecord>>)>,
    /// The round whose journal holds the invalid admissions and the disputed proof.
    first_active_round: Round,
    /// The last reporting state that was queued for writing.
    written: ReportingState,
    current: ReportingState,
    /// The committee of the last round that became final since the start.
    last_committee: Option<Committee>,
    /// The last final round when the first recovery ended. It and all earlier rounds count as missed.
    missed_round: Option<Round>,
}

impl Reporter {
    pub fn new(
        reporting_state: ReportingState,
        stored_round: Round,
        journal: &[(Round, JournalEntry)],
    ) -> Self {
        let invalid_admissions = journal.iter().filter_map(|(_, entry)| match entry {
            JournalEntry::InvalidAdmission(round, id) => Some((*round, *id)),
            _ => None,
        });
        let disputed_proofs = journal.iter().filter_map(|(_, entry)| match entry {
            JournalEntry::DisputedProof(round, id) => Some((*round, *id)),
            _ => None,
        });
        Self {
            stored_round,
            stored: reporting_state.clone(),
            invalid_admissions: invalid_admissions.collect(),
            disputed_proof: disputed_proofs.min(),
            unconfirmed_round: None,
            first_active_round: stored_round + 1,
            written: reporting_state.clone(),
            current: reporting_state,
            last_committee: None,
            missed_round: None,
        }
    }

    /// Returns the validators of both active rounds, the retired ones and `newer`, without this one.
    pub fn list_peers(
        &self,
        ledger: &LedgerState,
        newer: &[Validator],
        context: &Context,
    ) -> Vec<Validator> {
        let retired = self.current.retired_validators.iter().map(|(_, validator)| validator);
        // Rule R11 [M]: a challenge goes only to the newest address of a key in `newer`.
        let newer: BTreeMap<_, _> = newer.iter().map(|entry| (entry.public_key, entry)).collect();
        // Rule V4: a validator may listen on either address while it moves.
        let validators = retired
            .chain(&ledger.get_newest_configuration().validators)
            .chain(&ledger.get_configuration().validators)
            .filter(|entry| !newer.contains_key(&entry.public_key))
            .chain(newer.values().copied())
            .filter(|entry| entry.public_key != context.own_key);
        let peers: BTreeMap<_, _> =
            validators.map(|entry| ((entry.public_key, &entry.peer_address), entry)).collect();
        peers.into_values().cloned().collect()
    }

    /// Returns the last round of which `peer` may read anything (rule V3). A retired validator is a peer
    /// for much longer if this validator is rebuilding its history.
    pub fn get_last_readable_round(&self, peer: &PublicKey, ledger: &LedgerState) -> Round {
        let retired = self.current.retired_validators.iter();
        let last_rounds = retired.filter(|(_, entry)| entry.public_key == *peer);
        let Some(last_round) = last_rounds.map(|(round, _)| *round).max() else {
            return Round::MAX;
        };
        let is_member = [ledger.get_configuration(), ledger.get_newest_configuration()]
            .iter()
            .any(|configuration| configuration.find_validator_index(peer).is_some());
        if is_member { Round::MAX } else { last_round + RETIREMENT_MARGIN }
    }

    /// Notes that the round of `committee` has become final, and that `next` follows it.
    pub fn handle_record(
        &mut self,
        committee: Committee,
        next: &Committee,
        effects: &mut EffectQueue,
    ) {
        self.first_active_round = next.get_round();
        for (round, id) in mem::take(&mut self.invalid_admissions) {
            self.stop_reporting(round, id, effects);
        }
        if let Some((round, id)) = self.disputed_proof.take() {
            self.handle_dispute(round, id, effects);
        }
        if committee.get_configuration_hash() != next.get_configuration_hash() {
            // Rule V4: the former address of a validator that moves is kept like a retired validator.
            let is_retired = |entry: &&Validator| {
                next.get_configuration().validators.iter().all(|other| {
                    (other.public_key, &other.peer_address)
                        != (entry.public_key, &entry.peer_address)
                })
            };
            let retired = committee.get_configuration().validators.iter().filter(is_retired);
            self.add_retired_validators(
                retired.map(|entry| (committee.get_round(), entry.clone())),
            );
        }
        self.last_committee = Some(committee);
    }

    /// Keeps `validators` as peers, each until a quorum holds its last round (rule V3).
    pub fn add_retired_validators(
        &mut self,
        validators: impl IntoIterator<Item = (Round, Validator)>,
    ) {
        self.current.retired_validators.extend(validators);
    }

    /// Stops reporting at `round`, because the proof of its transaction `id` is invalid (rule P2).
    /// The stop is stored, and ends only if a later run verifies every proof up to that round.
    pub fn stop_reporting(&mut self, round: Round, id: TransactionId, effects: &mut EffectQueue) {
        self.invalid_admissions.entry(round).or_insert_with(|| {
            let entry = JournalEntry::InvalidAdmission(round, id);
            effects.queue_write(Write::Journal(self.first_active_round, entry));
            id
        });
    }

    /// Withholds the report of `record` until the host has confirmed its rewards (rule P4).
    pub fn require_confirmation(&mut self, record: &Arc<FinalRecord>) {
        let mut outcomes = record.record.entries.iter().map(|entry| entry.outcome);
        let has_reward =
            outcomes.any(|outcome| matches!(outcome, Outcome::Scored { reward: 1.., .. }));
        self.unconfirmed_round =
            has_reward.then(|| (record.record.header.round, Some(Arc::clone(record))));
    }

    pub fn handle_confirmation(&mut self, round: Round) {
        self.unconfirmed_round.take_if(|(unconfirmed_round, _)| *unconfirmed_round == round);
    }

    /// Stops reporting at `round` for as long as this disk is in use (rule P4).
    pub fn handle_dispute(&mut self, round: Round, id: TransactionId, effects: &mut EffectQueue) {
        if self.disputed_proof.is_none_or(|(earliest_round, _)| round < earliest_round) {
            self.disputed_proof = Some((round, id));
            let entry = JournalEntry::DisputedProof(round, id);
            effects.queue_write(Write::Journal(self.first_active_round, entry));
        }
    }

    pub fn get_invalid_admission(&self) -> Option<(Round, TransactionId)> {
        let invalid = self.invalid_admissions.first_key_value().map(|(round, id)| (*round, *id));
        invalid.into_iter().chain(self.disputed_proof).min()
    }

    /// Returns whether the host's verifiers have yet to confirm `round`, or have stopped its report.
    pub fn is_blocked_by_verifier(&self, round: Round) -> bool {
        self.is_unconfirmed(round)
            || self.get_invalid_admission().is_some_and(|(invalid_round, _)| invalid_round <= round)
    }

    fn is_unconfirmed(&self, round: Round) -> bool {
        self.unconfirmed_round.as_ref().is_some_and(|(unconfirmed, _)| *unconfirmed == round)
    }

    /// Returns the last round that is reported once the reporting state is durable.
    pub fn get_reportable_round(&self) -> Round {
        self.current.reported_round
    }

    pub fn handle_recovery_ended(&mut self, final_round: Round) {
        self.missed_round.get_or_insert(final_round);
    }

    pub fn handle_state_stored(&mut self, reporting_state: ReportingState, context: &mut Context) {
        // Rule P3: a round is shown only once a restart cannot hide it again.
        if reporting_state.reported_round > self.stored.reported_round {
            context.effects.emit_effect(Effect::Report(reporting_state.reported_round));
        }
        context.phase.handle_report(reporting_state.reported_round);
        self.stored = reporting_state;
    }

    /// `next` is the committee of the first active round. Returns whether a retired validator has
    /// ceased to be a peer.
    pub fn advance_reporting(
        &mut self,
        next: &Committee,
        backfill: &Backfill,
        context: &mut Context,
    ) -> bool {
        self.current.backfilled_round = backfill.get_backfilled_round();
        self.invalid_admissions.retain(|round, _| *round > self.current.backfilled_round);
        if let Some((round, record)) = &mut self.unconfirmed_round
            && let Some(record) = record.take_if(|_| backfill.is_verified(*round))
        {
            context.effects.emit_when_durable(Effect::ConfirmRewards(record));
        }
        if !context.phase.is_recovering() && self.current.reported_round < self.stored_round {
            let round = self.find_reportable_round(next, backfill, context);
            self.current.reported_round = self.current.reported_round.max(round);
        }

        let retired_count = self.current.retired_validators.len();
        if retired_count > 0 {
            let own_round = self.current.backfilled_round;
            let held_round =
                find_quorum_round(next, own_round, Peer::get_backfilled_round, context);
            let mut port_counts = BTreeMap::new();
            let retired = &mut self.current.retired_validators;
            // A validator that leaves may still listen on a former port.
            let leaving = retired
                .iter()
                .filter(|(last_round, _)| held_round < last_round + RETIREMENT_MARGIN);
            let leaving_keys = Vec::from_iter(leaving.map(|(_, entry)| entry.public_key));
            retired.reverse();
            retired.retain(|(last_round, entry)| {
                held_round < last_round + RETIREMENT_MARGIN || {
                    let count = port_counts.entry(entry.public_key).or_insert(0);
                    *count += 1;
                    *count <= MAX_FORMER_PORT_COUNT
                        && (next.get_configuration().is_former_port(entry)
                            || leaving_keys.contains(&entry.public_key))
                }
            });
            retired.reverse();
        }

        if self.current != self.written {
            self.written = self.current.clone();
            context.effects.queue_write(Write::ReportingState(self.current.clone()));
            context
                .effects
                .notify_when_durable(LocalEvent::ReportingStateStored(self.current.clone()));
        }
        self.current.retired_validators.len() < retired_count
    }

    fn find_reportable_round(
        &self,
        next: &Committee,
        backfill: &Backfill,
        context: &Context,
    ) -> Round {
        // Rule P1 [M]: a quorum holds the finality certificate durably.
        let round = self.last_committee.iter().chain([next]).fold(0, |round, committee| {
            round.max(find_quorum_round(
                committee,
                self.stored_round,
                Peer::get_final_round,
                context,
            ))
        });
        // Rule P2: it has verified the proofs itself, unless it missed the round.
        let is_missed = Some(round) <= self.missed_round || round + 1 < next.get_round();
        let round = if is_missed || backfill.is_verified(round) { round } else { round - 1 };
        // Rule P4: likewise, its second verifier has confirmed the rewarded proofs.
        let is_unconfirmed = self.is_unconfirmed(round);
        let round = if is_unconfirmed && !is_missed { round - 1 } else { round };
        self.get_invalid_admission()
            .map_or(round, |(invalid_round, _)| round.min(invalid_round - 1))
    }
}

/// Returns the highest round that both this validator and a quorum of `committee` have reached.
fn find_quorum_round(
    committee: &Committee,
    own_round: Round,
    get_peer_round: fn(&Peer) -> Round,
    context: &Context,
) -> Round {
    let get_round = |validator: &Validator| match validator.public_key {
        key if key == context.own_key => own_round,
        key => context.peers.get(&key).map_or(0, get_peer_round),
    };
    let mut rounds: Vec<_> =
        committee.get_configuration().validators.iter().map(get_round).collect();
    rounds.sort_unstable();
    rounds[committee.get_fault_limit()].min(own_round)
}
