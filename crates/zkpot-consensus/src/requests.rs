//! Passes each client request to its round, or answers it if that round is not open.

use std::time::Duration;

use zkpot_ledger::{Progress, Round, TransactionId};

use crate::DataOrigin;
use crate::checker::Request;
use crate::context::Context;
use crate::event::Effect;
use crate::id_set::IdSet;
use crate::refusal::Refusal;
use crate::response::{MemberAnswers, Requester, Response, ResponseDraft};
use crate::round::ActiveRounds;
use crate::timestamp::Timestamp;

/// What every kind of request has.
#[derive(Clone, Debug)]
pub(crate) struct RequestHeader {
    pub requester: Requester,
    pub round: Round,
    pub arrival: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct RequestRouter {
    /// The transactions of the last final round, if it became final since the start.
    last_recorded_ids: Option<IdSet>,
    last_recorded_at: Duration,
    /// The wall time of the start, if the validator may have lost data before it.
    restored_at_ms: Option<u64>,
}

impl RequestRouter {
    pub fn new(origin: DataOrigin, now: Timestamp) -> Self {
        let is_restored = origin != DataOrigin::Original;
        Self { restored_at_ms: is_restored.then_some(now.wall_ms), ..Self::default() }
    }

    pub fn handle_record(&mut self, recorded_ids: IdSet, now: Duration) {
        (self.last_recorded_ids, self.last_recorded_at) = (Some(recorded_ids), now);
    }

    /// `rounds` is `None` while the validator answers no client (rule P3).
    pub fn handle_request(
        &self,
        header: RequestHeader,
        request: Request,
        rounds: Option<&mut ActiveRounds>,
        context: &mut Context,
    ) {
        let RequestHeader { ref requester, round, arrival } = header;
        let draft = match (request, rounds) {
            (Request::Intent(intent), rounds) => {
                if let Some(round) = rounds.and_then(|rounds| rounds.get_mut(round))
                    && let Ok(intent) = intent
                {
                    round.handle_intent(&intent, context);
                }
                match requester.stream_id {
                    Some(_) => Response::Superseded.into(),
                    None => Response::Progress(Progress::Pending).into(),
                }
            }
            (_, None) => Response::Refused(Refusal::Recovering).into(),
            (Request::Vote(request), Some(rounds)) => match rounds.get_mut(round) {
                Some(round) => {
                    match round.handle_vote_request(requester, request, arrival, context) {
                        Ok(()) => return,
                        Err(refusal) => Response::Refused(refusal).into(),
                    }
                }
                None => self.answer_other_round(&header, true, rounds, context),
            },
            (Request::Admission(admissions), Some(rounds)) => match rounds.get_mut(round) {
                Some(round) => {
                    match round.ack_admissions(requester, admissions, self.restored_at_ms, context)
                    {
                        Ok(()) => return,
                        Err(refusal) => Response::Refused(refusal).into(),
                    }
                }
                None => self.answer_other_round(&header, false, rounds, context),
            },
        };
        context.effects.emit_effect(Effect::Respond(requester.request_id, draft));
    }

    /// Answers a request about a round that is final, or that this validator has yet to open.
    fn answer_other_round(
        &self,
        &RequestHeader { ref requester, round, arrival }: &RequestHeader,
        is_vote_request: bool,
        rounds: &ActiveRounds,
        context: &Context,
    ) -> ResponseDraft {
        let next = &rounds.get_next().scope;
        let timing = next.rules.get_configuration().timing;
        if !(1..next.get_round()).contains(&round) {
            // If the round is open by the clock, with or without a jump, this validator's ledger lags.
            let is_open_after_jump = (context.clock.get_jumped_wall_ms())
                .is_some_and(|wall_ms| round > 0 && timing.get_round_at(wall_ms) == round);
            let result = Refusal::check_arrival(arrival, round, timing)
                .or_else(|refusal| if is_open_after_jump { Ok(()) } else { Err(refusal) })
                .and_then(|()| next.check_quorum(context));
            return Response::Refused(result.err().unwrap_or(Refusal::Recovering)).into();
        }
        // A refusal for the last final round needs no disk, and does not wait for the report.
        let is_absent = |id: &TransactionId| {
            round + 1 == next.get_round()
                && self.last_recorded_ids.as_ref().is_some_and(|ids| !ids.contains(id))
        };
        let deadline_ms = timing.get_deadline_ms(round);
        let is_late = arrival.wall_ms >= deadline_ms || arrival.monotonic >= self.last_recorded_at;
        let mut answers = MemberAnswers::default();
        for index in requester.members.iter() {
            let id = &requester.batch.get_member_ids()[index];
            let failure = match (is_absent(id), is_vote_request && is_late) {
                (false, _) => Response::RoundFinal(round),
                (true, true) => Response::Refused(Refusal::Late { round, deadline_ms }),
                (true, false) => Response::Refused(Refusal::Sealed { round }),
            };
            answers.add_failure(index, failure);
        }
        requester.build_draft(answers)
    }
}
