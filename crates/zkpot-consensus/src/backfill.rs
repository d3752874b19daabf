//! Fetches and verifies the admitted transactions that this validator lacks (rule R6).
//!
//! Memory holds the missing ids of at most four rounds: the two open ones, the last final one,
//! and the oldest one that is incomplete. The disk is scanned for those in between, one at a time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zkpot_ledger::{BankId, Outcome, PublicKey, Record, Round, Transaction, TransactionId};

use crate::context::Context;
use crate::storage::Query;
use crate::{Effect, Message, Priority, Read};

/// The most ids in a [`Message::TransactionRequest`].
pub const MAX_TRANSACTIONS_PER_REQUEST: usize = 32;
const MAX_REQUEST_COUNT: usize = 4;
/// No request starts while this many fetched transactions await a verdict.
const MAX_UNVERIFIED_COUNT: usize = 64;

/// Transactions to fetch, each submission with the bank id that its proof is bound to.
pub(crate) type MissingIds = BTreeMap<TransactionId, Option<BankId>>;

/// Returns the transactions of `record` for which `is_stored` is false.
pub(crate) fn list_missing_ids(
    record: &Record,
    is_stored: impl Fn(TransactionId) -> bool,
) -> MissingIds {
    let ids = record.entries.iter().map(|entry| match entry.outcome {
        Outcome::Scored { bank, .. } => (entry.header.compute_id(), Some(bank)),
        Outcome::Registered { .. } | Outcome::Change(_) | Outcome::Curated { .. } => {
            (entry.header.compute_id(), None)
        }
    });
    ids.filter(|(id, _)| !is_stored(*id)).collect()
}

#[derive(Debug, Default)]
struct MissingTransactions {
    ids: MissingIds,
    /// The ids that are in no request, with the time from which to request them.
    queue: VecDeque<(Duration, TransactionId)>,
}

impl MissingTransactions {
    fn new(ids: MissingIds) -> Self {
        Self { queue: ids.keys().map(|id| (Duration::ZERO, *id)).collect(), ids }
    }

    /// Returns the first id of the queue if it is due, after discarding those that need no request.
    fn peek_due_id(&mut self, context: &mut Context) -> Option<TransactionId> {
        loop {
            let &(due_at, id) = self.queue.front()?;
            // The verdict of a pending transaction removes its id.
            if self.ids.contains_key(&id) && !context.verifications.is_pending(&id) {
                return context.clock.has_reached(due_at).then_some(id);
            }
            self.queue.pop_front();
        }
    }

    fn pop_due_id(&mut self, context: &mut Context) -> Option<TransactionId> {
        self.peek_due_id(context)?;
        self.queue.pop_front().map(|(_, id)| id)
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

    /// Returns whether this validator has itself verified every transaction of the final `round`.
    pub fn is_verified(&self, round: Round) -> bool {
        round <= self.backfilled_round
            || self.rounds.get(&round).is_some_and(|missing| missing.ids.is_empty())
    }

    /// Fetches an open round's admitted transaction from `due_at` on, unless it arrives first.
    pub fn add_missing_id(
        &mut self,
        round: Round,
        id: TransactionId,
        bank_id: Option<BankId>,
        due_at: Duration,
    ) {
        let missing = self.rounds.entry(round).or_default();
        missing.ids.insert(id, bank_id);
        missing.queue.push_back((due_at, id));
    }

    /// Fetches the transaction `id` again after `request_timeout`, if it is missing.
    pub fn retry_transaction(&mut self, round: Round, id: TransactionId, context: &Context) {
        if let Some(missing) = self.rounds.get_mut(&round) {
            missing
                .queue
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

    pub fn handle_scan(&mut self, result: Option<(Round, MissingIds)>, context: &Context) {
        self.is_scanning = false;
        let Some((round, ids)) = result else {
            self.next_scan_at = context.clock.get_time() + 16 * context.parameters.request_timeout;
            return;
        };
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
        for (id, transaction) in authentic_transactions {
            if let Some(bank_id) = self.rounds.get(&round).and_then(|missing| missing.ids.get(&id))
            {
                let effects = &mut context.effects;
                context.verifications.start_job(transaction, *bank_id, Priority::Backfill, effects);
            }
        }
        self.end_request(peer, context);
    }

    /// `stored_round` is the last round whose record is durable, and so can be scanned.
    pub fn request_missing_data(&mut self, stored_round: Round, context: &mut Context) {
        self.advance_backfilled_round();
        let first_round = self.backfilled_round + 1;
        if first_round <= stored_round
            && !self.is_scanning
            && !self.rounds.contains_key(&first_round)
            && context.clock.has_reached(self.next_scan_at)
        {
            self.is_scanning = true;
            let query = Query::MissingTransactions { first_round, last_round: stored_round };
            context.effects.emit_effect(Effect::Read(Read(query)));
        }

        let timeout = context.get_request_timeout().get_duration();
        let has_failed = |(peer, request): &(&PublicKey, &Request)| {
            !context.peers.is_reachable(peer)
                || context.clock.has_reached(request.sent_at + timeout)
        };
        let failed_peers: Vec<_> =
            self.requests.iter().filter(has_failed).map(|(k, _)| *k).collect();
        for peer in failed_peers {
            self.end_request(peer, context);
        }
        while self.requests.len() < MAX_REQUEST_COUNT && self.start_request(context).is_some() {}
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

    fn start_request(&mut self, context: &mut Context) -> Option<()> {
        // The last final round comes first, because its report waits for its transactions.
        let (round, missing) = (self.rounds.iter_mut())
            .filter_map(|(round, missing)| missing.peek_due_id(context).map(|_| (*round, missing)))
            .min_by_key(|(round, _)| (*round < self.final_round, *round))?;
        let peer = context.peers.select_next(self.last_peer, |k| !self.requests.contains_key(k))?;
        if context.verifications.get_running_backfill_count() >= MAX_UNVERIFIED_COUNT
            || !context.has_proof_capacity(0, Priority::Backfill)
        {
            return None;
        }
        let ids = std::iter::from_fn(|| missing.pop_due_id(context));
        let ids: Vec<_> = ids.take(MAX_TRANSACTIONS_PER_REQUEST).collect();
        let sent_at = context.clock.get_time();
        context.clock.wake_at(sent_at + context.get_request_timeout().get_duration());
        context.effects.send_message([peer], Message::TransactionRequest(round, ids.clone()));
        self.requests.insert(peer, Request { round, ids, sent_at });
        self.last_peer = Some(peer);
        Some(())
    }

    fn end_request(&mut self, peer: PublicKey, context: &Context) {
        if let Some(request) = self.requests.remove(&peer)
            && let Some(missing) = self.rounds.get_mut(&request.round)
        {
            let due_at = context.clock.get_time() + context.parameters.retry_interval;
            missing.queue.extend(request.ids.into_iter().map(|id| (due_at, id)));
        }
    }
}
