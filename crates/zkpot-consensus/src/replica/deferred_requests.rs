//! Defers the requests whose answer depends on whether a jump of the wall clock lasts (rule W3).
//!
//! The monotonic clock of a suspended machine stands still. A correct wall clock after a suspension
//! therefore looks like one that is briefly wrong.

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_ledger::{PublicKey, TransactionId};

use super::Replica;
use crate::checker::{CheckedMember, Request};
use crate::context::Context;
use crate::requests::RequestHeader;
use crate::rollback::is_resumption_suspected;
use crate::round::ActiveRounds;
use crate::{Priority, Refusal, Response, Timestamp};

/// How long after the longest deferral a bank has to turn its votes into an admission.
const DEFERRED_ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct DeferredRequest {
    /// Its `arrival` is the host's reading, with any jump.
    header: RequestHeader,
    request: Request,
}

/// What a deferred transaction is charged to. Anyone can send an admission, so its sender is not.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum QuotaKey {
    Sender(PublicKey),
    Admission(TransactionId),
}

/// Returns the key of a deferred `member`, and the length of its proof.
fn get_charge(member: &CheckedMember) -> (QuotaKey, usize) {
    let key = QuotaKey::Sender(member.signed_header.header.sender);
    (key, member.proof.as_ref().map_or(0, |proof| proof.len()))
}

impl DeferredRequest {
    pub fn get_arrival(&self) -> Timestamp {
        self.header.arrival
    }

    /// Returns the key and the proof's length of each of its transactions.
    fn iterate_charges(&self) -> impl Iterator<Item = (QuotaKey, usize)> {
        let (members, admissions) = match &self.request {
            Request::Vote(Ok(vote)) => (&vote.members[..], &[][..]),
            Request::Admission(Ok(admissions)) => (&[][..], &admissions[..]),
            _ => Default::default(),
        };
        let ids = admissions.iter().flat_map(|admission| &admission.ids);
        members.iter().map(get_charge).chain(ids.map(|id| (QuotaKey::Admission(*id), 0)))
    }

    fn get_piece_length(&self) -> usize {
        let Request::Vote(Ok(vote)) = &self.request else { return 0 };
        vote.relay.as_ref().map_or(0, |relay| relay.piece.bytes.len())
    }

    fn is_awaiting_clock(&self, rounds: &ActiveRounds, context: &Context) -> bool {
        let (&RequestHeader { round, arrival, .. }, clock) = (&self.header, &context.clock);
        let Some(round) = clock.get_jumped_wall_ms().and(rounds.get(round)) else { return false };
        let may_be_resumed = is_resumption_suspected(&rounds.get_next().scope, context);
        let may_be_late = arrival.wall_ms >= round.scope.get_deadline_ms()
            && arrival.wall_ms > clock.remove_jump(arrival).wall_ms
            && round.scope.is_within_skew(arrival, context);
        let opening_ms =
            round.scope.rules.get_configuration().timing.get_deadline_ms(self.header.round - 1);
        let may_be_open =
            (clock.remove_jump(arrival).wall_ms + 1..=arrival.wall_ms).contains(&opening_ms);
        match self.request {
            Request::Vote(Ok(ref vote)) if vote.members.is_empty() => false,
            Request::Vote(Ok(_)) => may_be_late || may_be_open,
            Request::Admission(Ok(_)) => may_be_resumed,
            _ => false,
        }
    }
}

impl Replica {
    /// Routes `request` now, or defers it. `header` has the host's time of arrival.
    pub(super) fn handle_request(&mut self, header: RequestHeader, request: Request) {
        let (round, arrival) = (header.round, header.arrival);
        let mut entry = DeferredRequest { header, request };
        if !(self.context.phase.is_serving()
            && entry.is_awaiting_clock(&self.rounds, &self.context))
        {
            self.route_request(entry);
        } else if self.limit_deferral(&mut entry) {
            if let (Request::Vote(_), Some(round)) = (&entry.request, self.rounds.get_mut(round)) {
                let timeout = self.context.parameters.clock_jump_delay + DEFERRED_ADMISSION_TIMEOUT;
                round.extend_settlement(arrival.monotonic + timeout);
            }
            self.deferred_requests.push(entry);
        } else {
            let effect = entry.header.requester.respond(Response::Refused(Refusal::Overloaded));
            self.context.effects.emit_effect(effect);
        }
    }

    /// Routes the deferred requests whose jump has been adopted or undone, or whose round is final.
    pub(super) fn route_deferred_requests(&mut self) {
        let is_due =
            |entry: &mut DeferredRequest| !entry.is_awaiting_clock(&self.rounds, &self.context);
        let entries: Vec<_> = self.deferred_requests.extract_if(.., is_due).collect();
        entries.into_iter().for_each(|entry| self.route_request(entry));
    }

    fn route_request(&mut self, entry: DeferredRequest) {
        let is_arrival_known = !entry.is_awaiting_clock(&self.rounds, &self.context);
        let DeferredRequest { mut header, request } = entry;
        header.arrival = self.context.clock.remove_jump(header.arrival);
        // Rule A1: the bank may repeat the request once the recovery has ended.
        if !self.context.phase.is_serving()
            && is_arrival_known
            && let Request::Vote(Ok(vote)) = &request
            && let Some(round) = self.rounds.get_mut(header.round)
        {
            round.record_arrival(vote, header.arrival, &self.context);
        }
        let rounds = self.context.phase.is_serving().then_some(&mut self.rounds);
        self.requests.handle_request(header, request, rounds, &mut self.context);
    }

    /// Refuses the members of `entry` that exceed a limit, and returns whether anything is left to defer.
    /// As in rule A8, a sender's further requests cannot get another sender's first one refused.
    fn limit_deferral(&self, entry: &mut DeferredRequest) -> bool {
        let mut counts: BTreeMap<_, usize> =
            entry.iterate_charges().map(|(key, _)| (key, 0)).collect();
        let (piece_length, requests) = (entry.get_piece_length(), self.deferred_requests.iter());
        let mut byte_count =
            piece_length + requests.map(DeferredRequest::get_piece_length).sum::<usize>();
        for (key, length) in
            self.deferred_requests.iter().flat_map(DeferredRequest::iterate_charges)
        {
            counts.entry(key).and_modify(|count| *count += 1);
            byte_count += length;
        }
        let mut try_charge = |(key, length): (QuotaKey, usize)| {
            let count = counts.entry(key).or_default();
            let priority = if *count == 0 { Priority::Receipt } else { Priority::Demoted };
            let is_allowed = *count < 2 * self.context.parameters.max_transactions_per_sender
                && (length + piece_length == 0
                    || self.context.has_proof_capacity(byte_count + length, priority));
            if is_allowed {
                *count += 1;
                byte_count += length;
            }
            is_allowed
        };
        let Request::Vote(Ok(vote)) = &mut entry.request else {
            return entry.iterate_charges().next().is_some()
                && entry.iterate_charges().all(try_charge);
        };
        for member in vote.members.extract_if(.., |member| !try_charge(get_charge(member))) {
            vote.answers.add_refusal(member.index, Refusal::Overloaded);
        }
        !vote.members.is_empty()
    }
}
