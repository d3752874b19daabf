//! Requests whose proofs arrive as pieces: starting their relays, and continuing with the decoded proofs
//! as if the requests had carried them (rules A10 and A11).

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_ledger::{
    MAX_RELAY_PROOF_COST, RELAY_BASE_COST, RelayPlan, RelayedProofs, Transaction, TransactionId,
};

use super::open_requests::OpenRequest;
use super::transactions::is_proof_length_valid;
use super::verification_order::QueuePosition;
use super::{AdmissionContext, Admitter};
use crate::checker::CheckedMember;
use crate::refusal::Refusal;
use crate::relays::{DecodingState, Relay};
use crate::storage::{JournalEntry, RelayCharges};
use crate::timestamp::Timestamp;
use crate::{Effect, RelayJob};

impl Admitter {
    /// Starts the relay of a request with these `members`, unless that has been done or exceeds the quota.
    /// Returns a refusal for the members that lack their proofs, if there is no memory to decode them.
    pub(super) fn start_relay(
        &mut self,
        RelayedProofs { plan, piece }: RelayedProofs,
        members: &[CheckedMember],
        arrival: Timestamp,
        round: &mut AdmissionContext,
    ) -> Result<(), Refusal> {
        let (scope, relay_id) = (round.scope, plan.get_id());
        // Rule A10 [M]: the validators at which the request was on time need this piece, whatever this one
        // answers.
        let timing = scope.rules.get_configuration().timing;
        let is_open = match Refusal::check_arrival(arrival, scope.get_round(), timing) {
            Err(Refusal::Late { .. }) => scope.is_within_skew(arrival, round.context),
            result => result.is_ok(),
        };
        if !is_open || members.is_empty() {
            return Ok(());
        }
        self.has_relayed_request = true;
        if self.relay_ids.contains(&relay_id) {
            return Ok(());
        }
        // A batch can have members of two rounds, but the host and the peers know a relay by its id alone.
        if round.context.relays.find_round(relay_id).is_some() {
            return Ok(());
        }
        let find_member = |index| members.iter().find(|member| member.index == index);
        let members: Vec<_> = plan.members.iter().map(find_member).collect();
        let Some(charges) = self.compute_charges(&plan, &members, round) else { return Ok(()) };
        self.relay_quotas.add_charges(&charges);
        self.relay_ids.insert(relay_id);

        let is_needed = |member: &&CheckedMember| {
            member.proof.is_none() && !self.transactions.has_proof(&member.id, round)
        };
        let members: Vec<_> = members.iter().map(|member| member.filter(is_needed)).collect();
        let get_hash = |member: &Option<&CheckedMember>| {
            Some((*member)?.signed_header.header.get_submission()?.proof_hash)
        };
        let (payload_length, context) = (plan.get_payload_length(), &mut *round.context);
        let recipients =
            scope.peers.iter().copied().filter(|key| context.may_answer(key)).collect();
        context.effects.emit_effect(Effect::StartRelay(RelayJob {
            committee: scope.get_committee().clone(),
            relay_id,
            plan,
            piece,
            proof_hashes: members.iter().map(get_hash).collect(),
            senders: charges.iter().map(|(bank, _)| *bank).collect(),
            recipients,
        }));
        let has_capacity = context.has_relay_capacity(payload_length);
        if !has_capacity || members.iter().all(Option::is_none) {
            context.effects.emit_effect(Effect::EndRelay(scope.get_round(), relay_id));
            scope.write_journal(JournalEntry::RelayCharges(charges), context);
            return has_capacity.then_some(()).ok_or(Refusal::Overloaded);
        }
        let copy_header = |member: &CheckedMember| (member.id, member.signed_header.clone());
        let members = members.into_iter().map(|member| member.map(copy_header)).collect();
        let relay =
            Relay { round: scope.get_round(), id: relay_id, members, charges, payload_length };
        context.relays.insert_relay(relay, context.clock.get_time());
        Ok(())
    }

    /// Rule A11 [M]. `members` has each member of `plan` that has passed the checks of its header.
    fn compute_charges(
        &self,
        plan: &RelayPlan,
        members: &[Option<&CheckedMember>],
        round: &AdmissionContext,
    ) -> Option<RelayCharges> {
        let (mut cost, mut own_costs) = (RELAY_BASE_COST, BTreeMap::new());
        for ((_, length), member) in plan.iterate_members().zip(members) {
            let header = member.map(|member| &member.signed_header.header);
            let header = header.filter(|header| header.get_submission().is_some());
            let is_valid =
                header.is_some_and(|header| is_proof_length_valid(header, length, round));
            let own_cost = if is_valid { length.min(MAX_RELAY_PROOF_COST) } else { length };
            cost += own_cost;
            // Without the benchmark, the length that a header implies is unknown.
            if let Some(header) = header.filter(|_| is_valid || !self.has_benchmark()) {
                *own_costs.entry(header.sender).or_default() += own_cost;
            }
        }
        self.relay_quotas.divide_cost(cost, own_costs)
    }

    /// Answers the member at `index` of `request`, which is on time and lacks its proof, or lets it wait
    /// for a relay.
    pub(super) fn handle_absent_proof(
        &mut self,
        request: &mut OpenRequest,
        index: usize,
        round: &mut AdmissionContext,
    ) {
        let claim = request.get_batch().get_claim(index);
        let state = round.context.relays.get_decoding_state(&claim.transaction_id);
        let state = state
            .filter(|state| request.can_outlast_refusal() || *state == DecodingState::Expected);
        if state.is_some() {
            request.pending.insert(index);
            self.requests.mark_undecoded(claim.transaction_id);
        }
        match state {
            // Rule S2 [M].
            Some(DecodingState::Expected) => self.open_votes.insert_undecoded(claim),
            _ => request.refuse_missing_proof(index, &mut self.open_votes, round.context),
        }
    }

    /// Rule A10 [M]: tells the submitters of `ids` to upload, without waiting for a certificate. Their
    /// requests stay open, because the pieces may only be late.
    pub fn handle_overdue_proofs(&mut self, ids: &[TransactionId], round: &mut AdmissionContext) {
        ids.iter().for_each(|id| self.refuse_undecoded(*id, false, round));
    }

    /// Answers `missing_proof` to the requests that wait for the pieces of the transaction `id`.
    fn refuse_undecoded(
        &mut self,
        id: TransactionId,
        mut is_final: bool,
        round: &mut AdmissionContext,
    ) {
        self.open_votes.remove_undecoded(id);
        let waiters = self.requests.list_undecoded_waiters(&id);
        is_final |=
            waiters.iter().any(|(key, _)| !self.requests.get_request(key).can_outlast_refusal());
        for &(key, index) in &waiters {
            let request = self.requests.get_request(&key);
            if is_final || !request.missing.contains(index) {
                request.refuse_missing_proof(index, &mut self.open_votes, round.context);
                self.requests.schedule_response(key, round.context.clock.get_time());
            }
        }
        if is_final && !waiters.is_empty() {
            self.answer_waiters(&id, round, |_, _, _| {});
        }
    }

    /// Handles the `results` of a relay, which the host had at the monotonic time `decoded_at`.
    pub fn finish_relay(
        &mut self,
        results: Vec<(TransactionId, Option<Transaction>)>,
        charges: RelayCharges,
        decoded_at: Duration,
        round: &mut AdmissionContext,
    ) {
        // Rule A11: written only now, it shares the fsync of the proofs.
        round.scope.write_journal(JournalEntry::RelayCharges(charges), round.context);
        let mut position = None;
        for (id, transaction) in results {
            self.open_votes.remove_undecoded(id);
            let waiters = self.requests.list_undecoded_waiters(&id);
            match (transaction, waiters.first()) {
                (Some(transaction), Some((key, _))) => {
                    let requester = &self.requests.get_request(key).requester;
                    let position =
                        *position.get_or_insert_with(|| QueuePosition::new(requester, decoded_at));
                    if let Err(refusal) = self.accept_transaction(id, transaction, position, round)
                    {
                        self.answer_waiters(&id, round, |request, index, _| {
                            request.answers.add_refusal(index, refusal.clone());
                        });
                    }
                }
                (Some(transaction), None) => self.keep_decoded_proof(id, transaction, round),
                // Rule A10 [M]: other validators may have decoded the proof, so this is no verdict.
                (None, _) => self.refuse_undecoded(id, true, round),
            }
        }
    }

    /// Handles a decoded `transaction` for which no request waits.
    fn keep_decoded_proof(
        &self,
        id: TransactionId,
        transaction: Transaction,
        round: &mut AdmissionContext,
    ) {
        if round.store.is_admitted(&id) {
            self.transactions.verify_admitted(id, transaction, round);
        } else if !self.transactions.has_proof(&id, round) {
            round.context.retain_proof(id, transaction);
        }
    }

    /// Counts the relay of an earlier run of the process toward the quotas (rule A11).
    pub fn restore_relay_charges(&mut self, charges: &RelayCharges) {
        self.relay_quotas.add_charges(charges);
    }
}
