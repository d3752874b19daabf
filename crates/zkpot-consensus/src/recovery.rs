//! Recovery at every start, because a validator cannot always tell an old disk from a current one
//! (rules R3 to R5, R8 and R9).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use zkpot_ledger::{
    CertificateError, ChainId, Digest, Domain, PublicKey, Round, Signature, TransactionId,
    compute_hash,
};

use crate::clock::Backoff;
use crate::context::Context;
use crate::invalid_message::InvalidMessage;
use crate::rollback::{AnswerTimes, RollbackGuard, is_clock_early};
use crate::round::{ActiveRound, ActiveRounds};
use crate::{AnswerContext, Message, RecoveryAnswer, RecoveryRequest, RoundSummary, Timestamp};

/// Bounds the ballots and certificates of a summary: about 5,000 views of 31 validators.
const MAX_AGREEMENT_LENGTH: usize = 8 << 20;

impl RecoveryAnswer {
    /// Returns the digest that the responder signs.
    pub fn compute_digest(&self, chain_id: ChainId) -> Digest {
        compute_hash(Domain::RecoveryAnswer, &(chain_id, self))
    }

    /// Checks the length before the answer is hashed, kept or relayed (rule R7). An answer about a
    /// later and larger configuration is requested again once this validator has caught up.
    pub(crate) fn check_length(&self, rounds: &ActiveRounds) -> Result<(), InvalidMessage> {
        let get_max_length = |round: &ActiveRound| {
            // A summary has up to three id sets.
            3 * round.get_max_id_count() * size_of::<TransactionId>() + MAX_AGREEMENT_LENGTH
        };
        let max = rounds.iter().map(get_max_length).sum();
        let actual = borsh::object_length(self).unwrap_or(usize::MAX);
        (actual <= max).then_some(()).ok_or(InvalidMessage::TooLong { actual, max })
    }

    fn iterate_summaries(&self) -> impl Iterator<Item = (Round, &RoundSummary)> {
        (1..).map(|offset| self.final_round.saturating_add(offset)).zip(&self.active_rounds)
    }
}

#[derive(Debug)]
struct ReceivedAnswer {
    answer: RecoveryAnswer,
    /// The responder or else the relay, which can serve the admissions that it lists.
    source: PublicKey,
    /// When a direct answer arrived, with the responder's wall clock.
    time: Option<Timestamp>,
    /// Whether the responder was provisional (rule R8).
    is_provisional: bool,
    /// The last round whose recovery had ended when it arrived. Its summaries up to that are ignored.
    recovered_round: Round,
    /// For each of its rounds that has been adopted, the hashes of the id sets to obtain.
    content_hashes: BTreeMap<Round, Vec<Digest>>,
}

impl ReceivedAnswer {
    fn adopt_answer(
        &mut self,
        responder: PublicKey,
        rounds: &mut ActiveRounds,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        for (number, summary) in self.answer.iterate_summaries() {
            if number > self.recovered_round
                && let Some(round) = rounds.get_mut(number)
                && let Entry::Vacant(entry) = self.content_hashes.entry(number)
            {
                entry.insert(round.adopt_summary(responder, self.source, summary, context)?);
            }
        }
        Ok(())
    }

    /// Returns whether this validator now holds all that the answer lists. A false answer never
    /// becomes complete, so it does not count, and blocks nothing.
    fn is_complete(&self, rounds: &ActiveRounds) -> bool {
        let has_contents = |round: &ActiveRound| {
            let hashes = self.content_hashes.get(&round.scope.get_round());
            hashes.is_some_and(|hashes| hashes.iter().all(|hash| round.has_content(hash)))
        };
        self.answer.iterate_summaries().all(|(round, _)| {
            round < rounds.get_next().scope.get_round()
                || round <= self.recovered_round
                || rounds.get(round).is_some_and(has_contents)
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Recovery {
    answers: BTreeMap<PublicKey, ReceivedAnswer>,
    /// The context of each peer's next answer.
    answer_contexts: BTreeMap<PublicKey, AnswerContext>,
    /// The last round whose recovery has ended, or 0.
    recovered_round: Round,
    retry: Backoff,
    last_relay: Option<PublicKey>,
    /// For each responder, the relays that were asked after the one of its last relayed answer.
    pending_relays: BTreeMap<PublicKey, Vec<PublicKey>>,
}

impl Recovery {
    pub fn get_recovered_round(&self) -> Round {
        self.recovered_round
    }

    pub fn set_answer_context(&mut self, peer: PublicKey, answer_context: AnswerContext) {
        self.answer_contexts.insert(peer, answer_context);
    }

    /// Asks `peer`, whose link has just become usable, unless it has answered.
    pub fn handle_link_reset(&self, peer: PublicKey, context: &mut Context) {
        if !self.answers.contains_key(&peer) {
            send_request(peer, peer, context);
        }
    }

    pub fn handle_answer(
        &mut self,
        source: PublicKey,
        (answer, signature): (RecoveryAnswer, Signature),
        rounds: &ActiveRounds,
        context: &Context,
    ) -> Result<(), InvalidMessage> {
        let RecoveryRequest { boot_id, responder, .. } = answer.request;
        let answer_context = self.answer_contexts.remove(&source).filter(|_| source == responder);
        // Rule R8: like a restored validator, the responder may have forgotten a reported round.
        if answer_context.is_some_and(|each| each.is_legacy) {
            return Ok(());
        }
        // Rule R4: an answer to an earlier boot may predate what this validator has forgotten.
        if boot_id != context.identity.boot_id
            || context.peers.get(&responder).is_none()
            || answer_context.is_none()
                && self.answers.get(&responder).is_some_and(|earlier| earlier.is_complete(rounds))
        {
            return Ok(());
        }
        let digest = answer.compute_digest(rounds.get_chain_id());
        if !context.identity.scheme.is_valid(&digest, &responder, &signature) {
            return Err(CertificateError::InvalidSignature.into());
        }
        // A provisional validator answers no relayed request. A direct answer's context may be lost.
        let is_provisional = answer_context.map_or(source == responder, |each| each.is_provisional);
        // Any peer can obtain the answer. A faulty one must not become the source by replaying it.
        let source = if context.peers.is_reachable(&responder) { responder } else { source };
        if source != responder {
            let relays = self.pending_relays.entry(responder).or_default();
            let Some(index) = relays.iter().position(|relay| *relay == source) else {
                return Ok(());
            };
            relays.drain(..=index);
        }
        let monotonic = context.clock.get_time();
        let received = ReceivedAnswer {
            answer,
            source,
            time: answer_context
                .map(|AnswerContext { wall_ms, .. }| Timestamp { monotonic, wall_ms }),
            is_provisional,
            recovered_round: self.recovered_round,
            content_hashes: BTreeMap::new(),
        };
        self.answers.insert(responder, received);
        Ok(())
    }

    /// Adopts each part of an answer once its round is open here (rule R5).
    pub fn adopt_answers(&mut self, rounds: &mut ActiveRounds, context: &mut Context) {
        self.answers.retain(|responder, received| {
            let result = received.adopt_answer(*responder, rounds, context);
            result
                .inspect_err(|error| tracing::debug!(%responder, %error, "discarded an answer"))
                .is_ok()
        });
    }

    /// Ends the recovery of each active round, in order, in which this validator and the complete
    /// answers make a quorum. The first one also needs `may_finish` and `guard`. Returns true once
    /// both have ended, and otherwise repeats the requests that are due.
    pub fn try_finish(
        &mut self,
        may_finish: bool,
        guard: &mut RollbackGuard,
        rounds: &mut ActiveRounds,
        context: &mut Context,
    ) -> bool {
        let scope = &rounds.get_next().scope;
        // Rule R8 [M]: a provisional answer counts only while the own clock agrees with it.
        let is_before_first_round = scope.get_round() == 1
            && context.clock.get_wall_ms() < scope.rules.get_configuration().timing.start_time_ms
            && (guard.is_provisional() || !guard.is_restored());
        self.answers.retain(|_, received| is_before_first_round || !received.is_provisional);
        let complete_answers = self.answers.iter().filter(|(_, each)| each.is_complete(rounds));
        let times: AnswerTimes = complete_answers.map(|(key, each)| (*key, each.time)).collect();
        if context.phase.is_recovering() {
            guard.update_suspicion(&times, scope, context);
        }
        if !context.phase.is_recovering() || may_finish && guard.get_suspicion().is_none() {
            let is_finished =
                rounds.iter_mut().all(|round| self.try_finish_round(&times, round, context));
            if is_finished {
                return true;
            }
        }

        let retry_interval = context.get_retry_interval();
        let is_retry_due = self.retry.advance_interval(&mut context.clock, retry_interval);
        if is_retry_due {
            self.last_relay = context.peers.select_next(self.last_relay, |_| true);
            let peers = context.peers.iter().filter(|(key, peer)| {
                times
                    .get(key)
                    .is_none_or(|time| peer.is_reachable() && guard.needs_later_answer(*time))
            });
            let peers: Vec<_> = peers.map(|(key, peer)| (key, peer.is_reachable())).collect();
            for (responder, is_reachable) in peers {
                // Rule R4 [M]: with exactly a quorum up, one broken link must not block recovery.
                let relay = self.last_relay.filter(|_| !is_reachable);
                send_request(relay.unwrap_or(responder), responder, context);
                let relays = self.pending_relays.entry(responder).or_default();
                relays.retain(|other| Some(*other) != relay);
                relays.extend(relay);
            }
        }
        false
    }

    /// Returns whether the recovery of `round` has ended. `times` has the complete answers.
    fn try_finish_round(
        &mut self,
        times: &AnswerTimes,
        round: &mut ActiveRound,
        context: &mut Context,
    ) -> bool {
        let number = round.scope.get_round();
        if number > self.recovered_round
            && round.scope.is_quorum(|key| *key == context.own_key || times.contains_key(key))
        {
            self.recovered_round = number;
            let summaries =
                times.keys().flat_map(|key| self.answers[key].answer.iterate_summaries());
            let summaries = summaries.filter(|(other, _)| *other == number);
            for manifest in summaries.filter_map(|(_, summary)| summary.manifest.clone()) {
                round.adopt_manifest(manifest, context);
            }
            if !context.phase.is_recovering() {
                round
                    .scope
                    .peers
                    .clone()
                    .into_iter()
                    .for_each(|key| round.resend_state(key, context));
            }
        }
        number <= self.recovered_round
    }
}

fn send_request(recipient: PublicKey, responder: PublicKey, context: &mut Context) {
    let (requester, boot_id) = (context.own_key, context.identity.boot_id);
    let request = RecoveryRequest { requester, boot_id, responder };
    context.effects.send_message([recipient], Message::RecoveryRequest(request));
}

/// Answers or relays a request. A validator does so even while it recovers itself, or a restart of
/// all validators would never end. It gives an answer of its own only if `guard` allows it (rule R8).
pub(crate) fn serve_request(
    peer: PublicKey,
    request: RecoveryRequest,
    guard: &RollbackGuard,
    rounds: &ActiveRounds,
    context: &mut Context,
) {
    let (is_direct, is_provisional) = (request.requester == peer, guard.is_provisional());
    // A relayed answer has no context, which would mark it.
    let may_answer = guard.may_answer() && (is_direct || !is_provisional);
    if request.responder == context.own_key && may_answer && context.charge_request(peer) {
        let answer = RecoveryAnswer {
            request,
            final_round: rounds.get_next().scope.get_round() - 1,
            active_rounds: rounds.build_summaries(&request.requester),
        };
        let digest = answer.compute_digest(rounds.get_chain_id());
        let signature = context.identity.signer.sign_digest(&digest);
        if is_direct {
            let wall_ms = context.clock.get_wall_ms();
            let message =
                Message::AnswerContext(AnswerContext { wall_ms, is_provisional, is_legacy: false });
            context.effects.send_when_durable([peer], message);
        }
        let is_early = is_provisional || is_clock_early(&rounds.get_next().scope, context);
        let message = if is_direct && is_early {
            Message::EarlyRecoveryAnswer(answer.into(), signature)
        } else {
            Message::RecoveryAnswer(answer.into(), signature)
        };
        context.effects.send_when_durable([peer], message);
    } else if is_direct
        && context.peers.is_reachable(&request.responder)
        && context.peers.charge_relayed_request(peer, request.responder, context.clock.get_time())
    {
        context.effects.send_message([request.responder], Message::RecoveryRequest(request));
    }
}

/// Passes the answer of `peer` on to its requester, and obtains the admissions that it lists, which
/// the requester cannot fetch from `peer`.
pub(crate) fn relay_answer(
    peer: PublicKey,
    (answer, signature): (RecoveryAnswer, Signature),
    rounds: &mut ActiveRounds,
    context: &mut Context,
) -> Result<(), InvalidMessage> {
    let RecoveryRequest { requester, responder, .. } = answer.request;
    InvalidMessage::check_sender(peer, responder)?;
    if context.peers.is_reachable(&requester) && context.charge_request(peer) {
        for (number, summary) in answer.iterate_summaries() {
            if let Some(round) = rounds.get_mut(number) {
                round.fetch_admissions(peer, summary.admitted_ids.clone())?;
            }
        }
        context
            .effects
            .send_message([requester], Message::RecoveryAnswer(answer.into(), signature));
    }
    Ok(())
}
