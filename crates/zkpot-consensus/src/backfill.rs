//! Verifies the admitted transactions that have no verdict yet, and fetches those that this
//! validator lacks (rule R6).
//!
//! A stored transaction may not be verified, and a restart forgets which are. So each one is read from
//! the own disk first, and requested from a peer only if it is not there.
//!
//! Memory holds the missing ids of at most four rounds: the two open ones, the last final one,
//! and the oldest one that is incomplete. The disk is scanned for those in between, one at a time.

mod denials;
mod verdict_rate;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zkpot_ledger::{BankId, PublicKey, Round, Transaction, TransactionId};

use self::denials::Denials;
use self::verdict_rate::VerdictRate;
use crate::context::Context;
use crate::event::{Effect, Priority};
use crate::fetcher::{FetchQueue, Fetcher, RequestedItems};
use crate::message::{Message, get_transaction_limits};
use crate::reads::{Query, Read};
use crate::relays::DecodingState;
use crate::round_scope::RoundScope;
use crate::storage::MissingIds;
use crate::timer::Timer;
use crate::verification::Job;

/// The most transactions in one read from the own disk.
const MAX_OWN_READ_COUNT: usize = 64;
/// The expected length of a transaction with its proof, and its approximate length without.
const TRANSACTION_LENGTH: usize = 4 << 10;
const SIGNED_HEADER_LENGTH: usize = 256;
/// So many of the first ids are ordered for a peer that has denied any.
const MAX_REORDERED_COUNT: usize = 1_024;

#[derive(Debug, Default)]
struct MissingTransactions {
    ids: MissingIds,
    /// The ids to look for on the own disk, with the time from which to do so.
    disk_queue: VecDeque<(Duration, TransactionId)>,
    /// The ids that the own disk lacks.
    peer_queue: FetchQueue<TransactionId>,
    /// Each round has its own, because a peer that lacks one round may have another.
    fetcher: Option<Fetcher<TransactionId>>,
    /// It is empty once the round is final.
    denials: Denials,
}

impl MissingTransactions {
    fn new(ids: MissingIds) -> Self {
        let disk_queue = ids.keys().map(|id| (Duration::ZERO, *id)).collect();
        Self { disk_queue, ids, ..Self::default() }
    }

    /// Returns the next id to look for on the own disk, after discarding those that need no read.
    fn pop_due_id(&mut self, context: &Context) -> Option<TransactionId> {
        // The verdict of a pending transaction removes its id, and a relay that fails queues it again.
        let is_needed = |id: &TransactionId| {
            self.ids.contains_key(id)
                && !context.verifications.is_pending(id)
                && context.relays.get_decoding_state(id) != Some(DecodingState::Expected)
        };
        while self.disk_queue.pop_front_if(|(_, id)| !is_needed(id)).is_some() {}
        self.disk_queue.pop_front_if(|(due_at, _)| context.clock.is_past(*due_at)).map(|(_, id)| id)
    }

    fn count_requested_ids(&self) -> usize {
        self.fetcher.as_ref().map_or(0, |fetcher| fetcher.get_requested().count_items())
    }

    /// Sends the requests that are due, until `max_count` ids are requested.
    fn request_transactions(
        &mut self,
        round: Round,
        is_active: bool,
        max_count: usize,
        context: &mut Context,
    ) {
        let Self { ids, peer_queue, fetcher: Some(fetcher), denials, .. } = self else { return };
        let Context { peers, clock, verifications, effects, .. } = context;
        if !peer_queue.may_have_items(fetcher.get_requested())
            || fetcher.get_requested().count_items() >= max_count
        {
            return clock.set_timer(Timer::Fetch, fetcher.poll_timeout());
        }
        let sources =
            peers.iter().map(|(key, peer)| (key, get_transaction_limits(peer.get_wire_version())));
        let sources = Vec::from_iter(sources);
        let is_needed = |id: &TransactionId| ids.contains_key(id) && !verifications.is_pending(id);
        let select_ids = |peer, count, requested: &RequestedItems<TransactionId>| {
            if requested.count_items() >= max_count || !peer_queue.may_have_items(requested) {
                return Vec::new();
            }
            // Rule S6 needs each peer's answer about each id, which a rotation of both can skip.
            if denials.has_empty_reply(&peer) && peer_queue.is_pass_complete() {
                let count_requests = |id: &TransactionId| denials.count_requests(&peer, id);
                peer_queue.sort_items(MAX_REORDERED_COUNT, is_needed, count_requests);
            }
            peer_queue.select_items(count, requested, is_needed)
        };
        for (peer, ids) in fetcher.poll_peer_requests(&sources, peers, clock, select_ids) {
            if is_active {
                denials.record_request(peer, &ids);
            }
            effects.send_message([peer], Message::TransactionRequest(round, ids));
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Backfill {
    backfilled_round: Round,
    final_round: Round,
    rounds: BTreeMap<Round, MissingTransactions>,
    /// The ids in the current read from the own disk.
    disk_request: Option<(Round, Vec<TransactionId>)>,
    /// The fetcher of a finished round. The next one thus starts with its windows, and skips its liars.
    idle_fetcher: Option<Fetcher<TransactionId>>,
    verdict_rate: VerdictRate,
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
        missing.disk_queue.push_back((due_at, id));
    }

    /// Fetches the missing transactions of `round` at once, because its manifest waits for them.
    pub fn expedite_round(&mut self, round: Round) {
        let queue = self.rounds.get_mut(&round).into_iter().flat_map(|entry| &mut entry.disk_queue);
        queue.for_each(|(due_at, _)| *due_at = Duration::ZERO);
    }

    /// Fetches the transaction `id` again after `request_timeout`, if it is missing.
    pub fn retry_transaction(&mut self, round: Round, id: TransactionId, context: &Context) {
        if let Some(missing) = self.rounds.get_mut(&round) {
            missing
                .disk_queue
                .push_back((context.clock.get_time() + context.parameters.request_timeout, id));
        }
    }

    /// Fetches the transaction `id` at once, if it is missing.
    pub fn resume_transaction(&mut self, round: Round, id: TransactionId) {
        if let Some(missing) = self.rounds.get_mut(&round).filter(|m| m.ids.contains_key(&id)) {
            missing.disk_queue.push_front((Duration::ZERO, id));
        }
    }

    /// Returns whether the transaction was missing.
    pub fn remove_missing_id(&mut self, round: Round, id: &TransactionId) -> bool {
        let is_missing =
            self.rounds.get_mut(&round).is_some_and(|missing| missing.ids.remove(id).is_some());
        self.verdict_rate.add_verdicts(usize::from(is_missing));
        is_missing
    }

    /// Notes that `round` has become final, and that its record has these transactions missing.
    pub fn handle_record(&mut self, round: Round, ids: MissingIds) {
        if self.final_round != self.backfilled_round + 1 {
            self.rounds.remove(&self.final_round);
        }
        self.final_round = round;
        let fetcher = self.rounds.remove(&round).and_then(|missing| missing.fetcher);
        self.rounds.insert(round, MissingTransactions { fetcher, ..MissingTransactions::new(ids) });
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
        if let Some(missing) = self.rounds.get_mut(&round) {
            if authentic_transactions.is_empty() {
                missing.denials.record_empty_reply(peer);
            }
            let ids = Vec::from_iter(authentic_transactions.iter().map(|(id, _)| *id));
            let lengths =
                authentic_transactions.iter().map(|(_, t)| SIGNED_HEADER_LENGTH + t.proof.len());
            if let Some(fetcher) = &mut missing.fetcher {
                fetcher.handle_reply(peer, &ids, lengths.sum(), context.clock.get_time());
            }
        }
        self.start_jobs(round, authentic_transactions, false, context);
    }

    /// Handles the result of the read from the own disk. The peers are asked for the rest.
    pub fn handle_own_transactions(
        &mut self,
        transactions: Vec<(TransactionId, Transaction)>,
        context: &mut Context,
    ) {
        let Some((round, ids)) = self.disk_request.take() else { return };
        self.start_jobs(round, transactions, true, context);
        let Some(missing) = self.rounds.get_mut(&round) else { return };
        for id in ids.into_iter().filter(|id| !context.verifications.is_pending(id)) {
            missing.peer_queue.push_item(id);
            missing.fetcher.get_or_insert_with(|| {
                self.idle_fetcher
                    .take()
                    .unwrap_or_else(|| Fetcher::new(context.own_key, TRANSACTION_LENGTH))
            });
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

        let timing = context.get_pipeline_timing();
        let max_count =
            self.verdict_rate.compute_pipeline_length(context.clock.get_time(), timing.round_trip);
        let running_count = context.verifications.get_running_backfill_count();
        let has_capacity = running_count < max_count && context.has_backfill_capacity();
        // The last final round comes first, because its report waits for its transactions.
        let mut rounds =
            Vec::from_iter(self.rounds.iter_mut().map(|(round, missing)| (*round, missing)));
        rounds.sort_by_key(|(round, _)| (*round < self.final_round, *round));
        let mut requested_count = 0;
        for (round, missing) in &mut rounds {
            if has_capacity && self.disk_request.is_none() {
                let ids = std::iter::from_fn(|| missing.pop_due_id(context));
                let ids = Vec::from_iter(ids.take(MAX_OWN_READ_COUNT));
                if !ids.is_empty() {
                    self.disk_request = Some((*round, ids.clone()));
                    let query = Query::OwnTransactions { round: *round, ids };
                    context.effects.emit_effect(Effect::Read(Read(query)));
                }
            }
            missing
                .disk_queue
                .front()
                .inspect(|(due_at, _)| context.clock.set_timer(Timer::Fetch, *due_at));
            missing
                .fetcher
                .iter_mut()
                .for_each(|each| each.advance_time(context.clock.get_time(), timing));
            requested_count += missing.count_requested_ids();
        }
        for (round, missing) in rounds {
            let Some(fetcher) = &missing.fetcher else { continue };
            let max_length = context.parameters.max_pending_proof_bytes / 8;
            let other_count = requested_count - missing.count_requested_ids();
            let own_count = (max_count.saturating_sub(running_count))
                .min(max_length.div_ceil(fetcher.get_item_length()))
                .saturating_sub(other_count);
            let own_count = if has_capacity { own_count } else { 0 };
            missing.request_transactions(round, round > self.final_round, own_count, context);
            requested_count = other_count + missing.count_requested_ids();
        }
    }

    fn advance_backfilled_round(&mut self) {
        // A scan in progress will set the round itself.
        while !self.is_scanning
            && self.backfilled_round < self.final_round
            && self.is_verified(self.backfilled_round + 1)
        {
            self.backfilled_round += 1;
            let missing = self.rounds.remove(&self.backfilled_round);
            if let Some(mut fetcher) = missing.and_then(|missing| missing.fetcher) {
                fetcher.cancel_requests(|_| true);
                self.idle_fetcher = Some(fetcher);
            }
        }
    }

    /// Verifies those of `transactions` that are missing.
    pub fn start_jobs(
        &self,
        round: Round,
        transactions: Vec<(TransactionId, Transaction)>,
        is_stored: bool,
        context: &mut Context,
    ) {
        let (priority, due_at) = (Priority::Backfill, Duration::ZERO);
        for (id, transaction) in transactions {
            if let Some(&bank_id) = self.rounds.get(&round).and_then(|missing| missing.ids.get(&id))
            {
                let job = Job { transaction, bank_id, priority, due_at, is_stored };
                context.verifications.start_job(id, job, &mut context.effects);
            }
        }
    }
}
