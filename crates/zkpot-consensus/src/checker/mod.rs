//! Verifies signatures in batches, in front of a [`Replica`](crate::Replica) and on any thread.
//!
//! A batch takes two passes. The first verifies all of its new signatures at once, and caches them
//! if they are valid. The second checks each event by itself against that cache, so after a failed
//! batch the invalid event fails alone.
//!
//! The committee of a fetched record is known only once the replica has applied what precedes it. So
//! the first pass assumes an open round's configuration, and the replica makes the second. Recovery
//! answers pass unchecked: they matter only while the replica serves nobody.

mod cache;
mod input;
mod round;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use zkpot_ledger::{
    DirectRequest, PublicKey, Round, RoundContext, SignatureScheme, SignedDigest, Transaction,
};

use self::cache::CachingScheme;
pub(crate) use self::input::{
    CheckedAdmission, CheckedProposal, CheckedVoteRequest, DecisionInput, Input, Request,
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
    /// The replica's open rounds.
    rounds: Arc<Mutex<BTreeMap<Round, Arc<RoundChecker>>>>,
    own_key: PublicKey,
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
        let scheme = Arc::new(CachingScheme::new(scheme));
        Self { scheme, rounds: Arc::default(), own_key }
    }

    /// Returns one result for each of `events`, in the same order.
    pub fn check_batch(&self, events: Vec<Event>) -> Vec<CheckedEvent> {
        let rounds = self.rounds.lock().clone();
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
        let round = event.get_round().and_then(|round| self.rounds.lock().get(&round).cloned());
        self.check_in_round(event, round.as_deref())
    }

    /// Starts to check the round of `rules`, and stops checking the one that it replaces.
    pub(crate) fn open_round(&self, rules: Arc<RoundContext>) -> Arc<RoundChecker> {
        let (number, scheme) = (rules.get_round(), Arc::clone(&self.scheme));
        let round = Arc::new(RoundChecker::new(rules, scheme, self.own_key));
        let mut rounds = self.rounds.lock();
        rounds.retain(|other, _| other + 1 >= number);
        rounds.insert(number, Arc::clone(&round));
        round
    }

    /// Spares the verification of a signature that this validator has just made.
    pub(crate) fn add_own_signature(&self, signature: SignedDigest) {
        self.scheme.insert_signatures(&[signature]);
    }

    /// `open_round` is the event's round, if that is open.
    fn check_in_round(&self, event: Event, open_round: Option<&RoundChecker>) -> Input {
        let round = event.get_round().unwrap_or_default();
        let get_checker = || open_round.ok_or(Refusal::RoundNotOpen { round });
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
                    DirectRequest::Intent(intent) => Request::Intent(
                        get_checker().and_then(|checker| checker.check_intent(intent)),
                    ),
                    DirectRequest::Poll(_) => Request::Poll,
                };
                Input::Request(Requester { request_id, stream_id }, round, id, request)
            }
            Event::Message(peer, Message::Round(_, message)) => Input::Round(
                peer,
                round,
                open_round.map(|checker| checker.check_message(peer, message)),
            ),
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
