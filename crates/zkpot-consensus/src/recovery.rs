//! Recovery at every start, because a validator cannot always tell an old disk from a current one
//! (rules R3 to R5, R8 and R9).
//!
//! It has two stages. The validator signs again once a quorum's answers *count*: it has their records, and
//! what they know of its own signatures. A new manifest also waits until a quorum's answers are
//! *complete*: it has their admissions. See `journal/early-votes.md`.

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
use crate::round::{ActiveRound, ActiveRounds, SummaryHashes};
use crate::{
    AnswerContext, CompactAnswer, InventoryHash, Message, RecoveryAnswer, RecoveryRequest,
    RoundSummary, Timestamp,
};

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
    /// What replaces the admitted ids of each summary, if anything.
    inventories: [Option<InventoryHash>; 2],
    /// The responder or else the relay, which can serve the admissions that it lists.
    source: PublicKey,
    /// When a direct answer arrived, with the responder's wall clock.
    time: Option<Timestamp>,
    /// Whether the responder was provisional (rule R8).
    is_provisional: bool,
    /// The last round whose recovery had ended when it arrived. Up to that, only its admitted ids are used.
    recovered_round: Round,
    /// For each of its rounds that has been adopted, the hashes of the id sets to obtain.
    content_hashes: BTreeMap<Round, SummaryHashes>,
}

impl ReceivedAnswer {
    fn adopt_answer(
        &mut self,
        responder: PublicKey,
        rounds: &mut ActiveRounds,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        for ((number, summary), inventory) in self.answer.iterate_summaries().zip(self.inventories)
        {
            let Some(round) = rounds.get_mut(number) else { continue };
            let Entry::Vacant(entry) = self.content_hashes.entry(number) else { continue };
            if number > self.recovered_round {
                entry.insert(round.adopt_summary(
                    responder,
                    self.source,
                    summary,
                    inventory,
                    context,
                )?);
            } else if round.is_awaiting_admissions() {
                let summary = RoundSummary {
                    admitted_ids: summary.admitted_ids.clone(),
                    ..Default::default()
                };
                entry.insert(round.adopt_summary(
                    responder,
                    self.source,
                    &summary,
                    inventory,
                    context,
                )?);
            }
        }
        Ok(())
    }

    /// Returns whether this validator holds the answer's records, and the content of its own manifest and
    /// of the candidate. If those are false the answer never counts, and blocks nothing.
    fn is_counted(&self, rounds: &ActiveRounds) -> bool {
        let has_contents = |round: &ActiveRound| {
            let hashes = self.content_hashes.get(&round.scope.get_round());
            hashes.is_some_and(|each| each.signed_hashes.iter().all(|hash| round.has_content(hash)))
        };
        self.answer.iterate_summaries().all(|(round, _)| {
            round < rounds.get_next().scope.get_round()
                || round <= self.recovered_round
                || rounds.get(round).is_some_and(has_contents)
        })
    }

    /// Returns whether this validator holds the admissions that the answer lists for `round`.
    fn has_admissions(&self, round: &ActiveRound) -> bool {
        let number = round.scope.get_round();
        let hashes = self.content_hashes.get(&number);
        number > self.answer.final_round.saturating_add(2)
            || hashes.is_some_and(|each| round.has_content(&each.admitted_hash))
    }

    /// Returns whether this validator holds all that it needs of the answer.
    fn is_complete(&self, rounds: &ActiveRounds) -> bool {
        let is_needed = |round: &&ActiveRound| {
            round.scope.get_round() > self.recovered_round || round.is_awaiting_admissions()
        };
        self.is_counted(rounds) && rounds.iter().filter(is_needed).all(|r| self.has_admissions(r))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Recovery {
    answers: BTreeMap<PublicKey, ReceivedAnswer>,
    /// The context of each peer's next answer.
    answer_contexts: BTreeMap<PublicKey, AnswerContext>,
    /// The last round for which it signs again: 0 at first, and `Round::MAX` after both active rounds.
    recovered_round: Round,
    retry: Backoff,
    /// How many admissions had been fetched at the last retry.
    fetched_count: usize,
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
        let responder = answer.request.responder;
        let answer_context = self.answer_contexts.remove(&source).filter(|_| source == responder);
        // Rule R8: like a restored validator, the responder may have forgotten a reported round.
        if answer_context.is_some_and(|each| each.is_legacy) {
            return Ok(());
        }
        if !is_fresh(&answer, context)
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
        let wall_ms = answer_context.map(|each| each.wall_ms);
        self.insert_answer(answer, [None; 2], source, wall_ms, is_provisional, context);
        Ok(())
    }

    /// Handles an answer that the link to `peer` authenticates.
    pub fn handle_compact_answer(
        &mut self,
        peer: PublicKey,
        CompactAnswer { answer, context: answer_context, inventories }: CompactAnswer,
        context: &Context,
    ) -> Result<(), InvalidMessage> {
        InvalidMessage::check_sender(peer, answer.request.responder)?;
        InvalidMessage::check_sender(context.own_key, answer.request.requester)?;
        let AnswerContext { wall_ms, is_provisional, is_legacy } = answer_context;
        if is_fresh(&answer, context) && !is_legacy {
            self.insert_answer(answer, inventories, peer, Some(wall_ms), is_provisional, context);
        }
        Ok(())
    }

    /// `wall_ms` is the responder's clock, if the answer is direct.
    fn insert_answer(
        &mut self,
        answer: RecoveryAnswer,
        inventories: [Option<InventoryHash>; 2],
        source: PublicKey,
        wall_ms: Option<u64>,
        is_provisional: bool,
        context: &Context,
    ) {
        let (responder, monotonic) = (answer.request.responder, context.clock.get_time());
        let received = ReceivedAnswer {
            answer,
            inventories,
            source,
            time: wall_ms.map(|wall_ms| Timestamp { monotonic, wall_ms }),
            is_provisional,
            recovered_round: self.recovered_round,
            content_hashes: BTreeMap::new(),
        };
        self.answers.insert(responder, received);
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

    /// Ends the recovery of each active round, in order, in which this validator and the answers
    /// make a quorum. The first one also needs `may_finish` and `guard`. Returns true once both stages have
    /// ended for both rounds, and otherwise repeats the requests that are due.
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
        // Rule R8: once its guard is satisfied, a restored validator answers the others for its admissions.
        let is_counted = |answer: &ReceivedAnswer| match guard.is_restored() {
            true => answer.is_complete(rounds),
            false => answer.is_counted(rounds),
        };
        let counted_answers = self.answers.iter().filter(|(_, each)| is_counted(each));
        let times: AnswerTimes = counted_answers.map(|(key, each)| (*key, each.time)).collect();
        if context.phase.is_recovering() {
            guard.update_suspicion(&times, scope, context);
        }
        if !context.phase.is_recovering() || may_finish && guard.get_suspicion().is_none() {
            if rounds.iter_mut().all(|round| self.try_finish_round(&times, round, context)) {
                self.recovered_round = Round::MAX;
            }
            rounds.iter_mut().for_each(|round| self.try_complete_round(round, context));
            if self.recovered_round == Round::MAX && rounds.count_incomplete_rounds() == 0 {
                return true;
            }
        }

        let retry_interval = context.get_retry_interval();
        let is_retry_due = self.retry.advance_interval(&mut context.clock, retry_interval);
        if is_retry_due {
            self.last_relay = context.peers.select_next(self.last_relay, |_| true);
            // A later answer lists more admissions, so it must not replace one that is being fetched.
            let fetched_count = rounds.iter().map(ActiveRound::get_fetched_count).sum();
            let is_fetching =
                std::mem::replace(&mut self.fetched_count, fetched_count) < fetched_count;
            let peers = context.peers.iter().filter(|(key, peer)| {
                let is_later_needed =
                    |time: &_| peer.is_reachable() && guard.needs_later_answer(*time);
                self.answers
                    .get(key)
                    .is_none_or(|answer| !is_fetching && !answer.is_complete(rounds))
                    || times.get(key).is_some_and(is_later_needed)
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

    /// Rule R4 [M]: the validator may have forgotten an ack, whose id its manifest must list.
    fn try_complete_round(&self, round: &mut ActiveRound, context: &Context) {
        let has_admissions = |key: &PublicKey| {
            *key == context.own_key
                || self.answers.get(key).is_some_and(|a| a.has_admissions(round))
        };
        if round.is_awaiting_admissions() && round.scope.is_quorum(has_admissions) {
            round.set_awaiting_admissions(false);
        }
    }

    /// Returns whether the validator signs for `round` again. `times` has the answers that count.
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
            round.set_awaiting_admissions(true);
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

/// Rule R4: an answer to an earlier boot may predate what this validator has forgotten.
fn is_fresh(answer: &RecoveryAnswer, context: &Context) -> bool {
    let RecoveryRequest { boot_id, responder, .. } = answer.request;
    boot_id == context.identity.boot_id && context.peers.get(&responder).is_some()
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
        let inventories =
            if is_direct { rounds.find_inventory_hashes(&peer, context) } else { [None; 2] };
        let answer = RecoveryAnswer {
            request,
            final_round: rounds.get_next().scope.get_round() - 1,
            active_rounds: rounds.build_summaries(&request.requester, inventories),
        };
        let wall_ms = context.clock.get_wall_ms();
        let answer_context = AnswerContext { wall_ms, is_provisional, is_legacy: false };
        if inventories != [None; 2] {
            let answer = CompactAnswer { answer, context: answer_context, inventories };
            return context
                .effects
                .send_when_durable([peer], Message::CompactAnswer(answer.into()));
        }
        let digest = answer.compute_digest(rounds.get_chain_id());
        let signature = context.identity.signer.sign_digest(&digest);
        if is_direct {
            context.effects.send_when_durable([peer], Message::AnswerContext(answer_context));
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
