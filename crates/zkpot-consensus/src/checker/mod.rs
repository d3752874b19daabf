//! Verifies signatures in batches, in front of a [`Replica`](crate::Replica) and on any thread.
//!
//! A batch of events takes two passes. The first verifies all of its new signatures at once. The second
//! checks each event by itself, and verifies its signatures again only if the first has failed, so the
//! invalid event fails alone.
//!
//! The committee of a fetched record is known only once the replica has applied what precedes it. So
//! the first pass assumes an active round's configuration, and the replica makes the second. Recovery
//! answers pass unchecked: they matter only while the replica serves nobody.

mod cache;
mod input;
mod requests;
mod round;

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use zkpot_ledger::{
    BatchRequest, DirectRequest, PublicKey, Round, RoundContext, SignatureScheme, SignedDigest,
    Transaction,
};

use self::cache::CachingScheme;
pub(crate) use self::input::{
    CheckedAdmission, CheckedMember, CheckedProposal, CheckedVoteRequest, DecisionInput, Input,
    PeerStep, Request, RoundInput, SealingInput, StoreInput, VerifiedBallot,
};
use self::requests::{PreparedRequest, SharedVerdicts};
pub(crate) use self::round::RoundChecker;
use crate::event::Event;
use crate::message::{MAX_TRANSACTIONS_PER_REQUEST, Message};
use crate::refusal::Refusal;
use crate::response::Requester;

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

    /// Returns an entry for each member of a request for a vote that has not failed as a whole: its
    /// sender, if that is in the configuration and has authorized the submitter.
    pub fn get_member_senders(&self) -> &[Option<PublicKey>] {
        match &self.0 {
            Input::Request(.., Request::Vote(Ok(request))) => &request.senders,
            _ => &[],
        }
    }
}

/// An event between the two passes.
#[allow(clippy::large_enum_variant, reason = "it lives only during a check")]
enum PreparedEvent<'a> {
    Request(Requester, &'a RoundChecker, PreparedRequest),
    /// Any other event, with its round if that is open.
    Other(Event, Option<&'a RoundChecker>),
    Checked(Input),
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
        let find_signature = |event| match event {
            &Event::Message(_, Message::Round(_, ref message)) => {
                find_round(event)?.find_sender_signature(message)
            }
            _ => None,
        };
        self.scheme.cache_if_valid(events.iter().filter_map(find_signature).collect());
        for event in &events {
            if let Event::Message(_, Message::Records(records)) = event {
                let lists = rounds.values().map(|round| round.list_finality_signatures(records));
                self.scheme.cache_if_valid(lists.flatten().collect());
            }
        }
        let last_round = rounds.last_key_value().map(|(round, _)| *round);
        let prepare = |event: Event| match find_round(&event) {
            None if event.get_round() > last_round => {
                PreparedEvent::Checked(Input::Premature(event))
            }
            round => prepare_event(event, round),
        };
        let events: Vec<_> = events.into_iter().map(prepare).collect();
        let requests = events.iter().filter_map(|event| match event {
            PreparedEvent::Request(.., request) => Some(request),
            _ => None,
        });
        let signatures: Vec<_> = requests.clone().flat_map(|r| &r.signatures).copied().collect();
        let votes: Vec<_> = requests.flat_map(PreparedRequest::iterate_votes).copied().collect();
        let verdicts = SharedVerdicts {
            are_signatures_valid: self.scheme.verify_quickly(&signatures),
            are_votes_valid: self.scheme.verify_quickly(&votes),
        };
        events.into_iter().map(|event| CheckedEvent(self.finish_event(event, verdicts))).collect()
    }

    /// Checks one event against the rounds that are open now. The result is never premature.
    pub(crate) fn check_event(&self, event: Event) -> Input {
        let round = event.get_round().and_then(|round| self.rounds.load().get(&round).cloned());
        self.finish_event(prepare_event(event, round.as_deref()), SharedVerdicts::default())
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

    fn finish_event(&self, event: PreparedEvent, verdicts: SharedVerdicts) -> Input {
        let (event, active_round) = match event {
            PreparedEvent::Request(requester, checker, request) => {
                let request = checker.finish_request(request, verdicts);
                return Input::Request(requester, checker.rules.get_round(), request);
            }
            PreparedEvent::Other(event, active_round) => (event, active_round),
            PreparedEvent::Checked(input) => return input,
        };
        match event {
            Event::Message(peer, Message::Round(round, message)) => match active_round {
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

/// Converts a request of any encoding to that of a batch. `active_round` is the event's round, if that is
/// open.
fn prepare_event(event: Event, active_round: Option<&RoundChecker>) -> PreparedEvent<'_> {
    let Event::Request { request_id, request, stream_id } = event else {
        return PreparedEvent::Other(event, active_round);
    };
    let has_lone_encoding = !matches!(request, DirectRequest::Batch(_));
    let request = BatchRequest::from(request);
    let (round, batch) = (request.get_round(), request.get_batch().clone());
    let members = match &request {
        BatchRequest::Vote(request) => request.check_indices().unwrap_or(batch.get_members()),
        _ => batch.get_members(),
    };
    let requester = Requester { request_id, stream_id, has_lone_encoding, batch, members };
    let refusal = match active_round.map(|checker| (checker, checker.rules.get_configuration())) {
        Some((checker, configuration))
            if has_lone_encoding || configuration.has_version_4_rules() =>
        {
            return PreparedEvent::Request(requester, checker, checker.prepare_request(request));
        }
        Some((_, configuration)) => {
            Refusal::BatchNotAdmitted { round, rules_version: configuration.rules_version }
        }
        None => Refusal::RoundNotOpen { round },
    };
    let request = match request {
        BatchRequest::Vote(_) => Request::Vote(Err(refusal)),
        BatchRequest::Admission(_) => Request::Admission(Err(refusal)),
        BatchRequest::Intent(_) => Request::Intent(Err(refusal)),
    };
    PreparedEvent::Checked(Input::Request(requester, round, request))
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
