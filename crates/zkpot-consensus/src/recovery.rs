//! Recovery at every start, because a validator cannot always tell an old disk from a current one
//! (rules R3 to R5, R8 and R9).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use zkpot_ledger::{
    CertificateError, ChainId, Digest, Domain, PublicKey, Round, Signature, TransactionId,
    compute_hash,
};

use crate::clock::Backoff;
use crate::context::{Context, InvalidMessage};
use crate::rollback::RollbackGuard;
use crate::round::{OpenRound, OpenRounds};
use crate::{Message, RecoveryAnswer, RecoveryRequest, RoundSummary};

/// Bounds the ballots and certificates of a summary: about 5,000 views of 31 validators.
const MAX_AGREEMENT_LENGTH: usize = 8 << 20;

impl RecoveryAnswer {
    /// Returns the digest that the responder signs.
    pub fn compute_digest(&self, chain_id: ChainId) -> Digest {
        compute_hash(Domain::RecoveryAnswer, &(chain_id, self))
    }

    /// Checks the length before the answer is hashed, kept or relayed (rule R7). An answer about a
    /// later and larger configuration is requested again once this validator has caught up.
    pub(crate) fn check_length(&self, rounds: &OpenRounds) -> Result<(), InvalidMessage> {
        let get_max_length = |round: &OpenRound| {
            // A summary has up to three id sets.
            3 * round.get_max_id_count() * size_of::<TransactionId>() + MAX_AGREEMENT_LENGTH
        };
        let max = rounds.iter().map(get_max_length).sum();
        let actual = borsh::object_length(self).unwrap_or(usize::MAX);
        (actual <= max).then_some(()).ok_or(InvalidMessage::TooLong { actual, max })
    }

    fn iterate_summaries(&self) -> impl Iterator<Item = (Round, &RoundSummary)> {
        (1..).map(|offset| self.final_round.saturating_add(offset)).zip(&self.open_rounds)
    }
}

#[derive(Debug)]
struct ReceivedAnswer {
    answer: RecoveryAnswer,
    /// The responder or else the relay, which can serve the admissions that it lists.
    source: PublicKey,
    /// For each of its rounds that has been adopted, the hashes of the id sets to obtain.
    content_hashes: BTreeMap<Round, Vec<Digest>>,
}

impl ReceivedAnswer {
    fn adopt_answer(
        &mut self,
        responder: PublicKey,
        rounds: &mut OpenRounds,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        for (number, summary) in self.answer.iterate_summaries() {
            if let Some(round) = rounds.get_mut(number)
                && let Entry::Vacant(entry) = self.content_hashes.entry(number)
            {
                entry.insert(round.adopt_summary(responder, self.source, summary, context)?);
            }
        }
        Ok(())
    }

    /// Returns whether this validator now holds all that the answer lists. A false answer never
    /// becomes complete, so it does not count, and blocks nothing.
    fn is_complete(&self, rounds: &OpenRounds) -> bool {
        let has_contents = |round: &OpenRound| {
            let hashes = self.content_hashes.get(&round.scope.get_round());
            hashes.is_some_and(|hashes| hashes.iter().all(|hash| round.has_content(hash)))
        };
        self.answer.iterate_summaries().all(|(round, _)| {
            round < rounds.get_next().scope.get_round()
                || rounds.get(round).is_some_and(has_contents)
        })
    }
}

#[derive(Debug)]
pub(crate) struct Recovery {
    answers: BTreeMap<PublicKey, ReceivedAnswer>,
    retry: Backoff,
    last_relay: Option<PublicKey>,
    pub rollback_guard: RollbackGuard,
}

impl Recovery {
    pub fn new(rollback_guard: RollbackGuard) -> Self {
        Self {
            answers: BTreeMap::new(),
            retry: Backoff::default(),
            last_relay: None,
            rollback_guard,
        }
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
        rounds: &OpenRounds,
        context: &Context,
    ) -> Result<(), InvalidMessage> {
        let RecoveryRequest { boot_id, responder, .. } = answer.request;
        // Rule R4: an answer to an earlier boot may predate what this validator has forgotten.
        if boot_id != context.identity.boot_id
            || context.peers.get(&responder).is_none()
            || self.answers.get(&responder).is_some_and(|earlier| earlier.is_complete(rounds))
        {
            return Ok(());
        }
        let digest = answer.compute_digest(rounds.get_chain_id());
        if !context.identity.scheme.is_valid(&digest, &responder, &signature) {
            return Err(CertificateError::InvalidSignature.into());
        }
        // Any peer can obtain the answer. A faulty one must not become the source by replaying it.
        let source = if context.peers.is_reachable(&responder) { responder } else { source };
        let content_hashes = BTreeMap::new();
        self.answers.insert(responder, ReceivedAnswer { answer, source, content_hashes });
        Ok(())
    }

    /// Adopts each part of an answer once its round is open here (rule R5).
    pub fn adopt_answers(&mut self, rounds: &mut OpenRounds, context: &mut Context) {
        self.answers.retain(|responder, received| {
            let result = received.adopt_answer(*responder, rounds, context);
            result
                .inspect_err(|error| tracing::debug!(%responder, %error, "discarded an answer"))
                .is_ok()
        });
    }

    /// Ends the recovery and returns true if, in both open rounds, this validator and the complete
    /// answers make a quorum, and it `may_finish`. Otherwise it repeats the requests that are due.
    pub fn try_finish(
        &mut self,
        may_finish: bool,
        rounds: &mut OpenRounds,
        context: &mut Context,
    ) -> bool {
        let complete_answers: BTreeMap<_, _> =
            self.answers.iter().filter(|(_, received)| received.is_complete(rounds)).collect();
        let has_answered = |key: &PublicKey| complete_answers.contains_key(key);
        let is_counted = |key: &PublicKey| *key == context.own_key || has_answered(key);
        let has_quorum = rounds.iter().all(|round| round.scope.is_quorum(is_counted));
        self.rollback_guard.update_suspicion(has_answered, &rounds.get_next().scope, context);
        if may_finish && has_quorum && self.rollback_guard.get_suspicion().is_none() {
            for ReceivedAnswer { answer, .. } in complete_answers.values() {
                for (number, summary) in answer.iterate_summaries() {
                    if let Some((round, manifest)) =
                        rounds.get_mut(number).zip(summary.manifest.clone())
                    {
                        round.adopt_manifest(manifest, context);
                    }
                }
            }
            return true;
        }

        let retry_interval = context.get_retry_interval();
        let is_retry_due = self.retry.advance_interval(&mut context.clock, retry_interval);
        if is_retry_due {
            self.last_relay = context.peers.select_next(self.last_relay, |_| true);
            let peers = context.peers.iter().filter(|(key, _)| !has_answered(key));
            let peers: Vec<_> = peers.map(|(key, peer)| (key, peer.is_reachable())).collect();
            for (responder, is_reachable) in peers {
                // Rule R4 [M]: with exactly a quorum up, one broken link must not block recovery.
                let relay = self.last_relay.filter(|_| !is_reachable);
                send_request(relay.unwrap_or(responder), responder, context);
            }
        }
        false
    }
}

fn send_request(recipient: PublicKey, responder: PublicKey, context: &mut Context) {
    let (requester, boot_id) = (context.own_key, context.identity.boot_id);
    let request = RecoveryRequest { requester, boot_id, responder };
    context.effects.send_message([recipient], Message::RecoveryRequest(request));
}

/// Answers or relays a request. A validator does so even while it recovers itself, or a restart of
/// all validators would never end. It gives an answer of its own only if it `may_answer` (rule R8).
pub(crate) fn serve_request(
    peer: PublicKey,
    request: RecoveryRequest,
    may_answer: bool,
    rounds: &OpenRounds,
    context: &mut Context,
) {
    if request.responder == context.own_key && !may_answer {
        if request.requester == peer {
            context.effects.send_message([peer], Message::Restored(request.boot_id));
        }
    } else if request.responder == context.own_key && context.charge_request(peer) {
        let answer = RecoveryAnswer {
            request,
            final_round: rounds.get_next().scope.get_round() - 1,
            open_rounds: rounds.build_summaries(&request.requester),
        };
        let digest = answer.compute_digest(rounds.get_chain_id());
        let signature = context.identity.signer.sign_digest(&digest);
        context
            .effects
            .send_when_durable([peer], Message::RecoveryAnswer(answer.into(), signature));
    } else if request.requester == peer
        && context.peers.is_reachable(&request.responder)
        && context.charge_request(peer)
    {
        context.effects.send_message([request.responder], Message::RecoveryRequest(request));
    }
}

/// Passes the answer of `peer` on to its requester, and obtains the admissions that it lists, which
/// the requester cannot fetch from `peer`.
pub(crate) fn relay_answer(
    peer: PublicKey,
    (answer, signature): (RecoveryAnswer, Signature),
    rounds: &mut OpenRounds,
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
