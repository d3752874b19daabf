//! Defers the requests whose answer depends on whether a jump of the wall clock lasts (rule W3).
//!
//! The monotonic clock of a suspended machine stands still. A correct wall clock after a suspension
//! therefore looks like one that is briefly wrong.

use std::time::Duration;

use zkpot_ledger::{PublicKey, TransactionId};

use super::Replica;
use crate::checker::Request;
use crate::context::Context;
use crate::requests::RequestHeader;
use crate::rollback::is_resumption_suspected;
use crate::round::ActiveRounds;
use crate::{Effect, Priority, Refusal, Response, Timestamp};

/// How long after the longest deferral a bank has to turn its votes into an admission.
const DEFERRED_ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct DeferredRequest {
    /// Its `arrival` is the host's reading, with any jump.
    header: RequestHeader,
    request: Request,
}

/// What a deferred request is charged to. Anyone can send an admission, so its sender is not.
#[derive(PartialEq)]
enum QuotaKey {
    Sender(PublicKey),
    Admission(TransactionId),
}

impl DeferredRequest {
    pub fn get_arrival(&self) -> Timestamp {
        self.header.arrival
    }

    fn get_quota_key(&self) -> QuotaKey {
        match &self.request {
            Request::Vote(Ok(vote)) => QuotaKey::Sender(vote.transaction.get_header().sender),
            _ => QuotaKey::Admission(self.header.transaction_id),
        }
    }

    fn get_proof_length(&self) -> usize {
        match &self.request {
            Request::Vote(Ok(vote)) => vote.transaction.proof.len(),
            _ => 0,
        }
    }

    fn is_awaiting_clock(&self, rounds: &ActiveRounds, context: &Context) -> bool {
        let (RequestHeader { round, arrival, .. }, clock) = (self.header, &context.clock);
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
            Request::Vote(Ok(_)) => may_be_late || may_be_open,
            Request::Admission(Ok(_)) => may_be_resumed,
            _ => false,
        }
    }
}

impl Replica {
    /// Routes `request` now, or defers it. `header` has the host's time of arrival.
    pub(super) fn handle_request(&mut self, header: RequestHeader, request: Request) {
        let entry = DeferredRequest { header, request };
        if !(self.context.phase.is_serving()
            && entry.is_awaiting_clock(&self.rounds, &self.context))
        {
            self.route_request(entry);
        } else if self.has_deferral_capacity(&entry) {
            if let (Request::Vote(_), Some(round)) =
                (&entry.request, self.rounds.get_mut(header.round))
            {
                let timeout = self.context.parameters.clock_jump_delay + DEFERRED_ADMISSION_TIMEOUT;
                round.extend_settlement(header.arrival.monotonic + timeout);
            }
            self.deferred_requests.push(entry);
        } else {
            let response = Response::Refused(Refusal::Overloaded);
            self.context
                .effects
                .emit_effect(Effect::Respond(header.requester.request_id, response));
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

    /// As in rule A8, a sender's further requests cannot get another sender's first one refused.
    fn has_deferral_capacity(&self, entry: &DeferredRequest) -> bool {
        let (entries, key) = (self.deferred_requests.iter(), entry.get_quota_key());
        let request_count = entries.clone().filter(|other| other.get_quota_key() == key).count();
        let byte_count = entries.chain([entry]).map(DeferredRequest::get_proof_length).sum();
        let priority = if request_count == 0 { Priority::Receipt } else { Priority::Demoted };
        request_count < 2 * self.context.parameters.max_transactions_per_sender
            && (entry.get_proof_length() == 0
                || self.context.has_proof_capacity(byte_count, priority))
    }
}
