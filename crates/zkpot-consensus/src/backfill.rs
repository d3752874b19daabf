//! Verifies the admitted transactions that have no verdict yet, and fetches those that this
//! validator lacks (rule R6).
//!
//! A stored transaction may not be verified, and a restart forgets which are. So each one is read from
//! the own disk first, and requested from a peer only if it is not there.
//!
//! Memory holds the missing ids of at most four rounds: the two open ones, the last final one,
//! and the oldest one that is incomplete. The disk is scanned for those in between, one at a time.

mod denials;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zkpot_ledger::{BankId, PublicKey, Round, Transaction, TransactionId};

use self::denials::Denials;
use crate::context::Context;
use crate::event::{Effect, Priority};
use crate::message::{MAX_TRANSACTIONS_PER_REQUEST, Message};
use crate::reads::{Query, Read};
use crate::round_scope::RoundScope;
use crate::storage::MissingIds;
use crate::timer::Timer;
use crate::verification::Job;

const MAX_REQUEST_COUNT: usize = 4;
/// No request starts while this many fetched transactions await a verdict.
const MAX_UNVERIFIED_COUNT: usize = 64;

/// Where a transaction is looked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    OwnDisk,
    Peers,
}

#[derive(Debug, Default)]
struct MissingTransactions {
    ids: MissingIds,
    /// For each [`Source`], the ids that are in no request, with the time from which to request them.
    queues: [VecDeque<(Duration, TransactionId)>; 2],
    /// It is empty once the round is final.
    denials: Denials,
}

impl MissingTransactions {
    fn new(ids: MissingIds) -> Self {
        Self {
            queues: [ids.keys().map(|id| (Duration::ZERO, *id)).collect(), VecDeque::new()],
            ids,
            denials: Denials::default(),
        }
    }

    /// Returns when the first id for `source` is due, after discarding those that need no request.
    fn find_due_time(&mut self, source: Source, context: &Context) -> Option<Duration> {
        let queue = &mut self.queues[source as usize];
        // The verdict of a pending transaction removes its id.
        let is_needed =
            |id: &TransactionId| self.ids.contains_key(id) && !context.verifications.is_pending(id);
        while queue.pop_front_if(|(_, id)| !is_needed(id)).is_some() {}
        queue.front().map(|(due_at, _)| *due_at)
    }

    fn pop_due_id(&mut self, source: Source, context: &Context) -> Option<TransactionId> {
        self.find_due_time(source, context).filter(|due_at| context.clock.is_past(*due_at))?;
        self.queues[source as usize].pop_front().map(|(_, id)| id)
    }
}

#[derive(Debug)]
struct Request {
    round: Round,
    ids: Vec<TransactionId>,
    sent_at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Backfill {
    backfilled_round: Round,
    final_round: Round,
    rounds: BTreeMap<Round, MissingTransactions>,
    disk_request: Option<Request>,
    requests: BTreeMap<PublicKey, Request>,
    last_peer: Option<PublicKey>,
    is_scanning: bool,
    next_scan_at: Duration,
}

impl Backfill {
    pub fn new(backfilled_round: Round, final_round: Round) -> Self {
        Self { backfilled_round, final_round, ..Self::default() }
    }

    pub fn get_backfilled_round(&self) -> Round {
        self.backfilled_round
    }

    pub fn count_missing_transactions(&self) -> usize {
        self.rounds.values().map(|missing| missing.ids.len()).sum()
    }

    pub fn is_missing(&self, round: Round, id: &TransactionId) -> bool {
        self.rounds.get(&round).is_some_and(|missing| missing.ids.contains_key(id))
    }

    /// Returns whether a quorum of an active round lacks the transaction `id`, as this validator does, and
    /// every member that it has heard. A slow or restarting survivor may be the only holder (rule S6).
    pub fn is_lost(&self, id: &TransactionId, scope: &RoundScope, context: &Context) -> bool {
        let missing = self.rounds.get(&scope.get_round());
        // A peer deletes the transactions that a final record omits, so its reply then shows no loss.
        let has_record = |key: &PublicKey| {
            context.peers.get(key).is_some_and(|peer| peer.get_final_round() >= scope.get_round())
        };
        let is_lacking = |key: &PublicKey| {
            *key == context.own_key
                || !has_record(key)
                    && missing.is_some_and(|entry| entry.denials.has_denied(key, id))
        };
        let is_possible_holder = |key: &PublicKey| {
            !is_lacking(key) && context.peers.get(key).is_some_and(|peer| peer.has_heartbeat())
        };
        scope.is_quorum(is_lacking) && !scope.validators.iter().any(is_possible_holder)
    }

    /// Returns whether this validator has itself verified every transaction of the final `round`.
    pub fn is_verified(&self, round: Round) -> bool {
        round <= self.backfilled_round
            || self.rounds.get(&round).is_some_and(|missing| missing.ids.is_empty())
    }

    /// Fetches an active round's admitted transaction from `due_at` on, unless it arrives first.
    pub fn add_missing_id(
        &mut self,
        round: Round,
        id: TransactionId,
        bank_id: Option<BankId>,
        due_at: Duration,
    ) {
        let missing = self.rounds.entry(round).or_default();
        missing.ids.insert(id, bank_id);
        missing.queues[Source::OwnDisk as usize].push_back((due_at, id));
    }

    /// Fetches the missing transactions of `round` at once, because its manifest waits for them.
    pub fn expedite_round(&mut self, round: Round) {
        let queues = self.rounds.get_mut(&round).into_iter().flat_map(|entry| &mut entry.queues);
        queues.flatten().for_each(|(due_at, _)| *due_at = Duration::ZERO);
    }

    /// Fetches the transaction `id` again after `request_timeout`, if it is missing.
    pub fn retry_transaction(&mut self, round: Round, id: TransactionId, context: &Context) {
        if let Some(missing) = self.rounds.get_mut(&round) {
            missing.queues[Source::OwnDisk as usize]
                .push_back((context.clock.get_time() + context.parameters.request_timeout, id));
        }
    }

    /// Returns whether the transaction was missing.
    pub fn remove_missing_id(&mut self, round: Round, id: &TransactionId) -> bool {
        self.rounds.get_mut(&round).is_some_and(|missing| missing.ids.remove(id).is_some())
    }

    /// Notes that `round` has become final, and that its record has these transactions missing.
    pub fn handle_record(&mut self, round: Round, ids: MissingIds) {
        if self.final_round != self.backfilled_round + 1 {
            self.rounds.remove(&self.final_round);
        }
        self.final_round = round;
        self.rounds.insert(round, MissingTransactions::new(ids));
        self.advance_backfilled_round();
    }

    /// Forgets the active rounds' transactions, because an adopted state skips their records.
    pub fn discard_active_rounds(&mut self) {
        self.rounds.retain(|round, _| *round <= self.final_round);
    }

    /// Stops looking for the transactions up to `last_round`.
    pub fn skip_rounds(&mut self, last_round: Round) {
        self.backfilled_round = last_round;
        self.rounds.retain(|round, _| *round > last_round);
    }

    pub fn handle_scan(&mut self, result: Option<(Round, MissingIds)>, context: &Context) {
        self.is_scanning = false;
        let Some((round, ids)) = result else {
            self.next_scan_at = context.clock.get_time() + 16 * context.parameters.request_timeout;
            return;
        };
        if round <= self.backfilled_round {
            return;
        }
        self.backfilled_round = round - 1;
        self.rounds.retain(|tracked_round, _| *tracked_round >= round);
        self.rounds.entry(round).or_insert_with(|| MissingTransactions::new(ids));
    }

    pub fn handle_transactions(
        &mut self,
        peer: PublicKey,
        round: Round,
        authentic_transactions: Vec<(TransactionId, Transaction)>,
        context: &mut Context,
    ) {
        if authentic_transactions.is_empty()
            && let Some(missing) = self.rounds.get_mut(&round)
        {
            missing.denials.record_empty_reply(peer);
        }
        self.start_jobs(round, authentic_transactions, Source::Peers, context);
        self.end_request(peer, context);
    }

    /// Handles the result of the read from the own disk. The peers are asked for the rest.
    pub fn handle_own_transactions(
        &mut self,
        transactions: Vec<(TransactionId, Transaction)>,
        context: &mut Context,
    ) {
        if let Some(request) = self.disk_request.take() {
            self.start_jobs(request.round, transactions, Source::OwnDisk, context);
            self.queue_for_peers(request, Duration::ZERO);
        }
    }

    /// Every record up to `stored_round` is durable, and so can be scanned.
    pub fn request_missing_data(&mut self, stored_round: Round, context: &mut Context) {
        self.advance_backfilled_round();
        let first_round = self.backfilled_round + 1;
        if first_round <= stored_round
            && !self.is_scanning
            && !self.rounds.contains_key(&first_round)
        {
            context.clock.set_timer(Timer::Fetch, self.next_scan_at);
            if context.clock.is_past(self.next_scan_at) {
                self.is_scanning = true;
                let query = Query::NextTransactions { first_round, last_round: stored_round };
                context.effects.emit_effect(Effect::Read(Read(query)));
            }
        }

        if self.disk_request.is_none()
            && let Some(request) = self.take_due_request(Source::OwnDisk, context)
        {
            let query = Query::OwnTransactions { round: request.round, ids: request.ids.clone() };
            context.effects.emit_effect(Effect::Read(Read(query)));
            self.disk_request = Some(request);
        }

        let timeout = context.get_request_timeout().get_duration();
        let has_failed = |(peer, request): &(&PublicKey, &Request)| {
            !context.peers.is_reachable(peer) || context.clock.is_past(request.sent_at + timeout)
        };
        let failed_peers: Vec<_> =
            self.requests.iter().filter(has_failed).map(|(k, _)| *k).collect();
        for peer in failed_peers {
            self.end_request(peer, context);
        }
        while self.requests.len() < MAX_REQUEST_COUNT && self.start_request(context).is_some() {}

        for request in self.requests.values() {
            context.clock.set_timer(Timer::Fetch, request.sent_at + timeout);
        }
        for (due_at, _) in
            self.rounds.values().flat_map(|missing| &missing.queues).flat_map(VecDeque::front)
        {
            context.clock.set_timer(Timer::Fetch, *due_at);
        }
    }

    fn advance_backfilled_round(&mut self) {
        // A scan in progress will set the round itself.
        while !self.is_scanning
            && self.backfilled_round < self.final_round
            && self.is_verified(self.backfilled_round + 1)
        {
            self.backfilled_round += 1;
            self.rounds.remove(&self.backfilled_round);
        }
    }

    fn start_jobs(
        &self,
        round: Round,
        transactions: Vec<(TransactionId, Transaction)>,
        source: Source,
        context: &mut Context,
    ) {
        let (priority, due_at, is_stored) =
            (Priority::Backfill, Duration::ZERO, source == Source::OwnDisk);
        for (id, transaction) in transactions {
            if let Some(&bank_id) = self.rounds.get(&round).and_then(|missing| missing.ids.get(&id))
            {
                let job = Job { transaction, bank_id, priority, due_at, is_stored };
                context.verifications.start_job(id, job, &mut context.effects);
            }
        }
    }

    /// Returns the next ids to look for at `source`, unless too many proofs await a verdict.
    fn take_due_request(&mut self, source: Source, context: &Context) -> Option<Request> {
        // The last final round comes first, because its report waits for its transactions.
        let (round, missing) = (self.rounds.iter_mut())
            .filter_map(|(round, missing)| {
                context
                    .clock
                    .is_past(missing.find_due_time(source, context)?)
                    .then_some((*round, missing))
            })
            .min_by_key(|(round, _)| (*round < self.final_round, *round))?;
        if context.verifications.get_running_backfill_count() >= MAX_UNVERIFIED_COUNT
            || !context.has_backfill_capacity()
        {
            return None;
        }
        let ids = std::iter::from_fn(|| missing.pop_due_id(source, context));
        let ids = ids.take(MAX_TRANSACTIONS_PER_REQUEST).collect();
        Some(Request { round, ids, sent_at: context.clock.get_time() })
    }

    fn start_request(&mut self, context: &mut Context) -> Option<()> {
        // Selecting a peer takes time in proportion to their number, and this runs after every input.
        self.rounds.values().find(|missing| !missing.queues[Source::Peers as usize].is_empty())?;
        let mut peer =
            context.peers.select_next(self.last_peer, |k| !self.requests.contains_key(k))?;
        let request = self.take_due_request(Source::Peers, context)?;
        if request.round > self.final_round {
            peer = self.select_least_asked_peer(&request, context).unwrap_or(peer);
            let missing = self.rounds.entry(request.round).or_default();
            missing.denials.record_request(peer, &request.ids);
        }
        context
            .effects
            .send_message([peer], Message::TransactionRequest(request.round, request.ids.clone()));
        self.requests.insert(peer, request);
        self.last_peer = Some(peer);
        Some(())
    }

    /// Rule S6 needs the answers of a quorum, and interleaved requests can make a rotation skip peers.
    fn select_least_asked_peer(&self, request: &Request, context: &Context) -> Option<PublicKey> {
        let (denials, id) = (&self.rounds.get(&request.round)?.denials, request.ids.first()?);
        let is_idle = |key: &PublicKey| !self.requests.contains_key(key);
        let peers = context.peers.iter().filter(|(key, peer)| peer.is_reachable() && is_idle(key));
        let min_count = peers.map(|(key, _)| denials.count_requests(&key, id)).min()?;
        let is_eligible =
            |key: &PublicKey| is_idle(key) && denials.count_requests(key, id) == min_count;
        context.peers.select_next(self.last_peer, is_eligible)
    }

    fn end_request(&mut self, peer: PublicKey, context: &Context) {
        if let Some(request) = self.requests.remove(&peer) {
            self.queue_for_peers(
                request,
                context.clock.get_time() + context.parameters.retry_interval,
            );
        }
    }

    fn queue_for_peers(&mut self, request: Request, due_at: Duration) {
        if let Some(missing) = self.rounds.get_mut(&request.round) {
            missing.queues[Source::Peers as usize]
                .extend(request.ids.into_iter().map(|id| (due_at, id)));
        }
    }
}
