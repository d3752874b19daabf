//! Obtains the current state for a validator that is many rounds behind (rule R11).
//!
//! A certificate alone is not enough, because the keys that a distant validator knows may have been
//! retired and leaked since. So f + 1 of the signers must also name the record as one of their last, in
//! reply to a challenge that was sent only to their own addresses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zkpot_ledger::{
    CertifiedState, Digest, Domain, LedgerState, PublicKey, RecordHash, Round, Validator,
    compute_hash,
};

use crate::context::Context;
use crate::fetcher::{Fetcher, MAX_REQUEST_LENGTH};
use crate::reads::Query;
use crate::round_scope::RoundScope;
use crate::timer::Timer;
use crate::{Effect, Message, Read, StateQuery};

/// An attempt requests snapshots for this many request timeouts after a peer has become reachable.
const ATTEMPT_TIMEOUT_FACTOR: u32 = 4;
/// After an attempt without a state, records are replayed for this many request timeouts.
const REPLAY_DURATION_FACTOR: u32 = 8;
/// The number of peers that are asked for a snapshot at once doubles up to this.
const MAX_PARALLEL_REQUEST_COUNT: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct StateFetcher {
    attempt: Option<Attempt>,
    next_attempt_at: Duration,
    /// The snapshots that a [`Read`] is checking.
    pending_check_count: usize,
    /// Whether the result of [`Self::list_validators`] may have changed.
    pub has_new_validators: bool,
}

#[derive(Debug)]
struct Attempt {
    /// The own last final round, which the state must descend from.
    final_round: Round,
    /// A value that no other party can predict, from which the challenges are derived.
    secret: Digest,
    first_query_at: Option<Duration>,
    last_candidate_at: Duration,
    last_query_times: BTreeMap<PublicKey, Duration>,
    /// Each peer's last reply to its challenge.
    recent_hashes: BTreeMap<PublicKey, Vec<RecordHash>>,
    /// Any snapshot may turn out to be unconfirmed, so each request is for an item of its own.
    fetcher: Fetcher<usize>,
    next_request_at: Duration,
    request_count: usize,
    /// The last valid snapshot of each peer.
    candidates: BTreeMap<PublicKey, CertifiedState>,
}

impl StateFetcher {
    /// Returns whether a state is being sought. Meanwhile no certificate alone extends the ledger.
    pub fn is_active(&self) -> bool {
        self.attempt.is_some()
    }

    /// Returns the validators that can confirm a candidate. Later entries have newer addresses.
    pub fn list_validators(&self) -> Vec<Validator> {
        let mut candidates =
            Vec::from_iter(self.attempt.iter().flat_map(|a| a.candidates.values()));
        candidates.sort_by_key(|candidate| candidate.approved_round);
        candidates.iter().flat_map(|c| c.committee.get_configuration().validators.clone()).collect()
    }

    pub fn handle_summary(&mut self, peer: PublicKey, challenge: Digest, hashes: Vec<RecordHash>) {
        // Rule R11 [M]: the link proves only the key, and the challenge also the address and the time.
        if let Some(attempt) = &mut self.attempt
            && challenge == attempt.compute_challenge(peer)
        {
            attempt.recent_hashes.insert(peer, hashes);
        }
    }

    pub fn handle_snapshot(
        &mut self,
        peer: PublicKey,
        snapshot: Bytes,
        ledger: &LedgerState,
        context: &mut Context,
    ) {
        if let Some(Attempt { fetcher, .. }) = &mut self.attempt
            && let Some(index) = fetcher.find_awaited_item(&peer)
        {
            // Another snapshot is needed only if this one is invalid or stays unconfirmed.
            fetcher.record_failure(peer, &index);
            let (known, scheme) =
                (Arc::clone(ledger.get_newest_configuration()), context.identity.scheme);
            let query = Query::CheckSnapshot { peer, snapshot, known, scheme };
            context.effects.emit_effect(Effect::Read(Read(query)));
            self.pending_check_count += 1;
        }
    }

    pub fn handle_checked_snapshot(
        &mut self,
        peer: PublicKey,
        result: Option<Box<CertifiedState>>,
        now: Duration,
    ) {
        self.pending_check_count -= 1;
        let Some(attempt) = &mut self.attempt else { return };
        match result {
            Some(candidate) => {
                attempt.add_candidate(peer, *candidate, now);
                self.has_new_validators = true;
            }
            None => attempt.next_request_at = Duration::ZERO,
        }
    }

    /// Sends the requests that are due, and returns a confirmed state. `scope` is the next round's.
    pub fn advance_attempt(
        &mut self,
        ledger: &LedgerState,
        scope: &RoundScope,
        context: &mut Context,
    ) -> Option<CertifiedState> {
        let (final_round, now) = (ledger.get_round(), context.clock.get_time());
        let min_round = final_round + Round::from(context.parameters.max_replay_round_count) + 1;
        let is_distant = is_distant(ledger, min_round, context);
        if self.attempt.as_ref().is_some_and(|a| a.final_round != final_round || !is_distant) {
            self.end_attempt();
        }
        if is_distant && self.attempt.is_none() {
            context.clock.set_timer(Timer::Fetch, self.next_attempt_at);
            let is_due = context.clock.is_past(self.next_attempt_at);
            self.attempt = is_due.then(|| Attempt::new(final_round, context));
        }
        let attempt = self.attempt.as_mut()?;
        if let Some(candidate) = attempt.find_confirmed_candidate(min_round).cloned() {
            self.end_attempt();
            return Some(candidate);
        }

        attempt.send_queries(ledger, min_round, context);
        let request_timeout = context.get_request_timeout().get_duration();
        let end_time =
            attempt.first_query_at.map(|at| at + request_timeout * ATTEMPT_TIMEOUT_FACTOR);
        let has_no_state = |key: &PublicKey| {
            *key == context.own_key || attempt.recent_hashes.get(key).is_some_and(Vec::is_empty)
        };
        let is_overdue = end_time.is_some_and(|at| context.clock.is_past(at));
        // Snapshots that are costly to reject must not force a replay by delaying a correct one.
        let confirmation_end_time = attempt.last_candidate_at + request_timeout;
        let has_failed = is_overdue
            && self.pending_check_count == 0
            && context.clock.is_past(confirmation_end_time);
        if has_failed || scope.is_quorum(has_no_state) {
            self.next_attempt_at = now + request_timeout * REPLAY_DURATION_FACTOR;
            context.clock.set_timer(Timer::Fetch, self.next_attempt_at);
            self.end_attempt();
        } else if is_overdue {
            context.clock.set_timer(Timer::Fetch, confirmation_end_time);
        } else {
            context.clock.set_timer(Timer::Fetch, end_time.unwrap_or(Duration::MAX));
            attempt.request_snapshots(ledger, context);
        }
        None
    }

    fn end_attempt(&mut self) {
        self.has_new_validators |= self.attempt.take().is_some_and(|a| !a.candidates.is_empty());
    }
}

/// Returns whether `min_round` may be final. A recovering validator relies on its clock alone, so that
/// the first peer to reach it cannot decide that.
fn is_distant(ledger: &LedgerState, min_round: Round, context: &Context) -> bool {
    let has_peer_ahead = || {
        context
            .peers
            .iter()
            .any(|(_, peer)| peer.is_reachable() && peer.get_final_round() >= min_round)
    };
    ledger.get_configuration().timing.get_deadline_ms(min_round) <= context.clock.get_wall_ms()
        && (context.phase.is_recovering() || has_peer_ahead())
}

impl Attempt {
    fn new(final_round: Round, context: &Context) -> Self {
        // Peers know the boot id, but never get this signature.
        let position = (context.identity.boot_id, final_round, context.clock.get_time().as_nanos());
        let signature =
            context.identity.signer.sign_digest(&compute_hash(Domain::StateChallenge, &position));
        Self {
            final_round,
            secret: compute_hash(Domain::StateChallenge, &signature),
            first_query_at: None,
            last_candidate_at: Duration::ZERO,
            last_query_times: BTreeMap::new(),
            recent_hashes: BTreeMap::new(),
            fetcher: Fetcher::new(context.own_key, MAX_REQUEST_LENGTH)
                .with_source_count(usize::MAX),
            next_request_at: Duration::ZERO,
            request_count: 0,
            candidates: BTreeMap::new(),
        }
    }

    fn add_candidate(&mut self, peer: PublicKey, candidate: CertifiedState, now: Duration) {
        self.candidates.insert(peer, candidate);
        self.last_candidate_at = now;
        // The replies so far may precede its record.
        self.last_query_times.clear();
    }

    fn compute_challenge(&self, peer: PublicKey) -> Digest {
        compute_hash(Domain::StateChallenge, &(self.secret, peer))
    }

    fn find_confirmed_candidate(&self, min_round: Round) -> Option<&CertifiedState> {
        let is_confirmed = |candidate: &&CertifiedState| {
            let CertifiedState { committee, state, min_confirmation_count, .. } = candidate;
            let has_confirmed = |validator: &&Validator| {
                let hashes = self.recent_hashes.get(&validator.public_key);
                hashes.is_some_and(|hashes| hashes.contains(&state.get_record_hash()))
            };
            // Rule R11 [M]: one of them is correct.
            let count =
                committee.get_configuration().validators.iter().filter(has_confirmed).count();
            count >= *min_confirmation_count && state.get_round() >= min_round
        };
        self.candidates
            .values()
            .filter(is_confirmed)
            .max_by_key(|candidate| candidate.state.get_round())
    }

    /// Sends each reachable peer its challenge, again after each retry interval.
    fn send_queries(&mut self, ledger: &LedgerState, min_round: Round, context: &mut Context) {
        let (now, interval) =
            (context.clock.get_time(), context.get_retry_interval().get_duration());
        let Context { peers, clock, effects, .. } = context;
        for (key, _) in peers.iter().filter(|(_, peer)| peer.is_reachable()) {
            if self.last_query_times.get(&key).is_none_or(|at| clock.is_past(*at + interval)) {
                self.first_query_at.get_or_insert(now);
                self.last_query_times.insert(key, now);
                let query = StateQuery {
                    challenge: self.compute_challenge(key),
                    final_round: self.final_round,
                    record_hash: ledger.get_record_hash(),
                    min_round,
                };
                effects.send_message([key], Message::StateQuery(query));
            }
            clock.set_timer(Timer::Fetch, self.last_query_times[&key] + interval);
        }
    }

    /// Asks twice as many peers after each retry interval, so that f silent ones cost about log f intervals.
    fn request_snapshots(&mut self, ledger: &LedgerState, context: &mut Context) {
        let interval = context.get_retry_interval();
        let timing = context.get_transfer_timing(interval, context.parameters.request_timeout);
        self.fetcher.advance_time(context.clock.get_time(), timing);
        if !context.clock.is_past(self.next_request_at) {
            return context.clock.set_timer(Timer::Fetch, self.next_request_at);
        }
        let holders = self.recent_hashes.iter().filter(|(_, hashes)| !hashes.is_empty());
        let holders = Vec::from_iter(holders.map(|(key, _)| *key));
        let indexes =
            (self.request_count..).take(MAX_PARALLEL_REQUEST_COUNT.min(self.request_count + 1));
        let recipients = indexes
            .map_while(|index| self.fetcher.poll_single_request(index, holders.clone(), context));
        let recipients = Vec::from_iter(recipients);
        let Context { clock, effects, .. } = context;
        if !recipients.is_empty() {
            self.request_count += recipients.len();
            self.next_request_at = clock.get_time() + interval.get_duration();
            clock.set_timer(Timer::Fetch, self.next_request_at);
            let known_round = ledger.get_newest_configuration().activation_round;
            effects.send_message(recipients, Message::SnapshotRequest(known_round));
        }
    }
}
