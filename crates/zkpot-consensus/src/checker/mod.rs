//! Verifies signatures in batches, in front of a [`Replica`](crate::Replica) and on any thread.
//!
//! A batch takes two passes. The first verifies all of its new signatures at once, and caches them
//! if they are valid. The second checks each event by itself against that cache, so after a failed
//! batch the invalid event fails alone.
//!
//! The committee of a fetched record is known only once the replica has applied what precedes it. So
//! the first pass assumes an active round's configuration, and the replica makes the second. Recovery
//! answers pass unchecked: they matter only while the replica serves nobody.

mod cache;
mod input;
mod round;

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use zkpot_ledger::{
    DirectRequest, PublicKey, Round, RoundContext, SignatureScheme, SignedDigest, Transaction,
};

use self::cache::CachingScheme;
pub(crate) use self::input::{
    CheckedAdmission, CheckedProposal, CheckedVoteRequest, DecisionInput, Input, PeerStep, Request,
    RoundInput, SealingInput, StoreInput, VerifiedBallot,
};
pub(crate) use self::round::RoundChecker;
use crate::event::{Event, Requester};
use crate::message::{MAX_TRANSACTIONS_PER_REQUEST, Message, RoundMessage};
use crate::refusal::Refusal;

/// Checks the events of one replica. Clones share their state.
#[derive(Clone, Debug)]
pub struct Checker {
    scheme: Arc<CachingScheme>,
    /// The replica's active rounds.
    rounds: Arc<ArcSwap<BTreeMap<Round, Arc<RoundChecker>>>>,
    own_key: PublicKey,
    /// The checker for threads of low priority, unless this is that one.
    background: Option<Arc<Self>>,
}

/// An [`Event`] that has passed the [`Checker`].
#[derive(Debug)]
pub struct CheckedEvent(pub(crate) Input);

impl CheckedEvent {
    /// Returns whether its source sent a signature or certificate that is invalid.
    pub fn is_invalid(&self) -> bool {
        self.0.is_invalid()
    }
}

impl Checker {
    pub(crate) fn new(scheme: &'static dyn SignatureScheme, own_key: PublicKey) -> Self {
        let create_checker = |background| {
            let scheme = Arc::new(CachingScheme::new(scheme));
            Self { scheme, rounds: Arc::default(), own_key, background }
        };
        create_checker(Some(Arc::new(create_checker(None))))
    }

    /// Returns a checker of the same rounds that shares no lock with the replica. A thread of low
    /// priority must use it, because a busy core can preempt that for seconds while it holds a lock.
    pub fn get_background_checker(&self) -> Self {
        self.background.as_deref().unwrap_or(self).clone()
    }

    /// Returns one result for each of `events`, in the same order.
    pub fn check_batch(&self, events: Vec<Event>) -> Vec<CheckedEvent> {
        let rounds = self.rounds.load_full();
        let find_round = |event: &Event| rounds.get(&event.get_round()?).map(Arc::as_ref);
        let list_signatures = |is_vote: bool| {
            let events = events.iter().filter(|event| has_admission_votes(event) == is_vote);
            events
                .filter_map(|event| Some(find_round(event)?.list_signatures(event)))
                .flatten()
                .collect()
        };
        self.scheme.cache_votes_if_valid(list_signatures(true));
        self.scheme.cache_if_valid(list_signatures(false));
        for event in &events {
            if let Event::Message(_, Message::Records(records)) = event {
                let lists = rounds.values().map(|round| round.list_finality_signatures(records));
                self.scheme.cache_if_valid(lists.flatten().collect());
            }
        }
        let last_round = rounds.last_key_value().map(|(round, _)| *round);
        let check = |event: Event| match find_round(&event) {
            None if event.get_round() > last_round => Input::Premature(event),
            round => self.check_in_round(event, round),
        };
        events.into_iter().map(check).map(CheckedEvent).collect()
    }

    /// Checks one event against the rounds that are open now. The result is never premature.
    pub(crate) fn check_event(&self, event: Event) -> Input {
        let round = event.get_round().and_then(|round| self.rounds.load().get(&round).cloned());
        self.check_in_round(event, round.as_deref())
    }

    /// Starts to check the round of `rules`, and stops checking the one that it replaces.
    pub(crate) fn open_round(&self, rules: Arc<RoundContext>) -> Arc<RoundChecker> {
        if let Some(background) = &self.background {
            background.open_round(Arc::clone(&rules));
        }
        let (number, scheme) = (rules.get_round(), Arc::clone(&self.scheme));
        let round = Arc::new(RoundChecker::new(rules, scheme, self.own_key));
        // Only the replica opens rounds, so no update is lost.
        let mut rounds = BTreeMap::clone(&self.rounds.load());
        rounds.retain(|other, _| other + 1 >= number);
        rounds.insert(number, Arc::clone(&round));
        self.rounds.store(Arc::new(rounds));
        round
    }

    /// Spares the verification of a signature that this validator has just made.
    pub(crate) fn add_own_signature(&self, signature: SignedDigest) {
        self.scheme.insert_signatures(&[signature]);
    }

    /// `active_round` is the event's round, if that is open.
    fn check_in_round(&self, event: Event, active_round: Option<&RoundChecker>) -> Input {
        let round = event.get_round().unwrap_or_default();
        let get_checker = || active_round.ok_or(Refusal::RoundNotOpen { round });
        match event {
            Event::Request { request_id, request, stream_id } => {
                let id = request.get_transaction_id();
                let request = match request {
                    DirectRequest::Vote(request) => Request::Vote(
                        get_checker().and_then(|checker| checker.check_vote_request(request)),
                    ),
                    DirectRequest::Admission(admission) => Request::Admission(
                        get_checker().and_then(|checker| Ok(checker.check_admission(admission)?)),
                    ),
                    DirectRequest::Batch(_) => Request::Vote(Err(Refusal::Overloaded)),
                    DirectRequest::Intent(intent) => Request::Intent(
                        get_checker().and_then(|checker| checker.check_intent(intent)),
                    ),
                };
                Input::Request(Requester { request_id, stream_id }, round, id, request)
            }
            Event::Message(peer, Message::Round(_, message)) => match active_round {
                Some(checker) => Input::Round(peer, round, checker.check_message(peer, message)),
                None => Input::InactiveRound(peer, round, PeerStep::from_message(&message)),
            },
            Event::Message(peer, Message::Transactions(round, transactions)) => {
                let check = |transaction: Transaction| {
                    let id = transaction.get_header().compute_id();
                    transaction.is_authentic(id, &*self.scheme).then_some((id, transaction))
                };
                let transactions = transactions.into_iter().take(MAX_TRANSACTIONS_PER_REQUEST);
                Input::Transactions(peer, round, transactions.filter_map(check).collect())
            }
            event => Input::Other(event),
        }
    }
}

/// Returns whether the signatures in `event` are the votes of admission certificates.
fn has_admission_votes(event: &Event) -> bool {
    matches!(
        event,
        Event::Request { request: DirectRequest::Admission(_), .. }
            | Event::Message(_, Message::Round(_, RoundMessage::Admissions(_)))
    )
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use zkpot_ledger::testing::TestConsortium;
    use zkpot_ledger::{Ed25519, LedgerState, Nonce, Signer, VoteRequest};

    use super::*;

    #[test]
    fn the_background_checker_takes_no_lock_of_the_replica() {
        let consortium = TestConsortium::new(1, 4, 1);
        let own_key = consortium.validator_keys[0].get_public_key();
        let checker = Checker::new(&Ed25519, own_key);
        let background = checker.get_background_checker();
        let ledger = LedgerState::from_genesis(consortium.build_genesis());
        let round = checker.open_round(ledger.get_round_context(1, &Ed25519).unwrap());
        assert!(!Arc::ptr_eq(&round, &background.rounds.load()[&1]));

        let transaction = consortium.sign_submission(0, 1, 50, Default::default());
        let request =
            VoteRequest::sign(&consortium.bank_keys[0], transaction, Nonce([0; 16]), own_key);
        let request = DirectRequest::Vote(request);
        let events = vec![Event::Request { request_id: 0, request, stream_id: None }];
        let _guard = checker.scheme.generations.lock();
        let (sender, results) = mpsc::channel();
        std::thread::spawn(move || sender.send(background.check_batch(events).remove(0)).is_ok());
        let CheckedEvent(input) = results.recv_timeout(Duration::from_secs(60)).unwrap();
        assert!(matches!(input, Input::Request(.., Request::Vote(Ok(_)))), "{input:?}");
    }
}
