//! Passes each client request to its round, and keeps an attempt that was refused on arrival from
//! being accepted later (rule A2).

use std::collections::BTreeSet;
use std::time::Duration;

use zkpot_ledger::{AttemptId, BootId, Round, TransactionId};

use crate::checker::{AttemptRequest, Request};
use crate::context::Context;
use crate::effects::MAX_HELD_COUNT;
use crate::round::OpenRounds;
use crate::{Effect, IdSet, Refusal, RequestId, Response, Timestamp};

/// What every kind of request has.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RequestHeader {
    pub request_id: RequestId,
    pub round: Round,
    pub transaction_id: TransactionId,
    pub arrival: Timestamp,
}

#[derive(Debug)]
pub(crate) struct RequestRouter {
    /// The boot id that an attempt without a token must name.
    boot_id: BootId,
    /// Any client can cause refusals, so this set must be bounded. It is emptied only together with
    /// a change of `boot_id`, which refuses the forgotten attempts as a restart does.
    refused_ids: BTreeSet<AttemptId>,
    /// The transactions of the last final round, if it became final since the start.
    last_recorded_ids: Option<IdSet>,
    last_recorded_at: Duration,
}

impl RequestRouter {
    pub fn new(boot_id: BootId) -> Self {
        Self {
            boot_id,
            refused_ids: BTreeSet::new(),
            last_recorded_ids: None,
            last_recorded_at: Duration::ZERO,
        }
    }

    pub fn get_boot_id(&self) -> BootId {
        self.boot_id
    }

    pub fn get_refusal_count(&self) -> usize {
        self.refused_ids.len()
    }

    pub fn handle_record(&mut self, recorded_ids: IdSet, now: Duration) {
        (self.last_recorded_ids, self.last_recorded_at) = (Some(recorded_ids), now);
    }

    /// `rounds` is `None` while the validator answers no client (rule P3).
    pub fn handle_request(
        &mut self,
        header: RequestHeader,
        request: Request,
        rounds: Option<&mut OpenRounds>,
        context: &mut Context,
    ) {
        let refusal = match &request {
            &Request::Attempt(attempt, _) => self
                .route_attempt(header, attempt, request, rounds, context)
                .map_err(Response::Refused),
            // Rule B3 [M]: only the run that accepted an attempt knows whether it was refused.
            Request::Poll(..) => {
                self.route_request(header, request, rounds, context).map_err(|_| Response::Unknown)
            }
            Request::Admission(_) => {
                self.route_request(header, request, rounds, context).map_err(Response::Refused)
            }
        };
        if let Err(response) = refusal {
            context.effects.emit_effect(Effect::Respond(header.request_id, response));
        }
    }

    fn route_attempt(
        &mut self,
        header: RequestHeader,
        AttemptRequest { token, signed, .. }: AttemptRequest,
        request: Request,
        rounds: Option<&mut OpenRounds>,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        let (attempt, attempt_id) = (signed.attempt, signed.attempt.compute_id());
        if attempt.gateway != context.own_key {
            return Err(Refusal::WrongGateway {
                expected: context.own_key,
                actual: attempt.gateway,
            });
        }
        // Rule A2 [M]: an earlier boot may have refused this attempt, and a peer may have a copy.
        match token {
            Some(token) if attempt.boot_id != token.compute_boot_id() => {
                return Err(Refusal::WrongToken);
            }
            None if attempt.boot_id != self.boot_id => {
                return Err(Refusal::StaleBootId { current: self.boot_id });
            }
            _ if self.refused_ids.contains(&attempt_id) => return Err(Refusal::ReplayedAttempt),
            _ => {}
        }
        self.route_request(header, request, rounds, context).inspect_err(|_| {
            if self.refused_ids.len() == MAX_HELD_COUNT {
                self.boot_id =
                    BootId(u128::from_le_bytes(self.boot_id.0).wrapping_add(1).to_le_bytes());
                self.refused_ids.clear();
            }
            self.refused_ids.insert(attempt_id);
        })
    }

    fn route_request(
        &self,
        header: RequestHeader,
        request: Request,
        rounds: Option<&mut OpenRounds>,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        let RequestHeader { request_id, round, transaction_id, arrival } = header;
        let rounds = rounds.ok_or(Refusal::Recovering)?;
        if let Some(open_round) = rounds.get_mut(round) {
            return open_round.handle_request(
                (request_id, transaction_id),
                request,
                arrival,
                context,
            );
        }
        let next = &rounds.get_next().scope;
        let timing = next.rules.get_configuration().timing;
        if !(1..next.get_round()).contains(&round) {
            Refusal::check_arrival(arrival, round, timing)?;
            // The round is open by the clock, so this validator's ledger lags.
            next.check_quorum(context)?;
            return Err(Refusal::Recovering);
        }
        // A refusal for the last final round needs no disk, and does not wait for the report.
        let is_absent = round + 1 == next.get_round()
            && self.last_recorded_ids.as_ref().is_some_and(|ids| !ids.contains(&transaction_id));
        let deadline_ms = timing.get_deadline_ms(round);
        let is_late = arrival.wall_ms >= deadline_ms || arrival.monotonic >= self.last_recorded_at;
        let response = match request {
            _ if !is_absent => Response::RoundFinal(round),
            Request::Attempt(..) if is_late => {
                Response::Refused(Refusal::Late { round, deadline_ms })
            }
            _ => Response::Refused(Refusal::Sealed { round }),
        };
        context.effects.emit_effect(Effect::Respond(request_id, response));
        Ok(())
    }
}
