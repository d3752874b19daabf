//! The two rounds after the last final one. No other round exists in memory, so a validator can
//! sign nothing for round s before it holds record s - 2 (rule S5).

use std::mem;
use std::time::Duration;

use zkpot_ledger::{ChainId, FinalRecord, LedgerState, PublicKey, Round, TransactionId};

use super::ActiveRound;
use super::sealing::ClosingLimit;
use crate::backfill::Backfill;
use crate::context::Context;
use crate::reads::Query;
use crate::timestamp::convert_to_ms;
use crate::{Effect, IdSet, InventoryHash, JournalEntry, Read, RoundSummary};

pub(crate) struct ActiveRounds {
    rounds: [ActiveRound; 2],
    /// The first active round when recovery ended, and the time of that.
    recovery_end: Option<(Round, Duration)>,
    /// The last wall time at which this validator was recovering or had no quorum (rule S6).
    interrupted_at_ms: Option<u64>,
    /// The monotonic time of that.
    interrupted_at: Duration,
    /// The journal of rounds that are not open yet, because damage has removed earlier records.
    later_journal: Vec<(Round, JournalEntry)>,
}

impl ActiveRounds {
    pub fn new(ledger: &LedgerState, context: &Context) -> Self {
        let rounds = [1, 2].map(|offset| open_round(ledger, offset, context));
        Self {
            rounds,
            recovery_end: None,
            interrupted_at_ms: None,
            interrupted_at: Duration::ZERO,
            later_journal: Vec::new(),
        }
    }

    /// Returns the round that becomes final next.
    pub fn get_next(&self) -> &ActiveRound {
        &self.rounds[0]
    }

    pub fn get(&self, round: Round) -> Option<&ActiveRound> {
        self.iter().find(|active_round| active_round.scope.get_round() == round)
    }

    pub fn get_mut(&mut self, round: Round) -> Option<&mut ActiveRound> {
        self.iter_mut().find(|active_round| active_round.scope.get_round() == round)
    }

    pub fn iter(&self) -> impl Iterator<Item = &ActiveRound> {
        self.rounds.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut ActiveRound> {
        self.rounds.iter_mut()
    }

    pub fn get_chain_id(&self) -> ChainId {
        self.get_next().scope.rules.get_configuration().chain_id
    }

    /// Returns what replaces each round's admitted ids in a direct answer to `requester`.
    pub fn find_inventory_hashes(
        &self,
        requester: &PublicKey,
        context: &Context,
    ) -> [Option<InventoryHash>; 2] {
        self.rounds.each_ref().map(|round| round.find_inventory_hash(requester, context))
    }

    pub fn build_summaries(
        &self,
        requester: &PublicKey,
        inventories: [Option<InventoryHash>; 2],
    ) -> [RoundSummary; 2] {
        [0, 1]
            .map(|index| self.rounds[index].build_summary(requester, inventories[index].is_some()))
    }

    /// Returns the number of rounds whose manifest waits for the admissions of recovery answers.
    pub fn count_incomplete_rounds(&self) -> usize {
        self.iter().filter(|round| round.is_awaiting_admissions()).count()
    }

    /// Loads what this validator wrote before it stopped.
    pub fn restore_rounds(
        &mut self,
        journal: Vec<(Round, JournalEntry)>,
        stored_transactions: Vec<(Round, TransactionId)>,
        context: &mut Context,
    ) {
        for (round, id) in stored_transactions {
            self.get_mut(round).map(|round| round.store.stored_ids.insert(id));
        }
        for (round, entry) in journal {
            match self.get_mut(round) {
                Some(round) => round.restore_entry(entry),
                None => self.later_journal.push((round, entry)),
            }
        }
        // Its own manifest and ballots count again, as they do for any peer that receives them.
        for round in self.iter() {
            round.resend_closing_state(&[context.own_key], context);
            // Rule A8: only an admission has its sender in the journal.
            let ids = round.store.stored_ids.iter().filter(|id| !round.store.is_admitted(id));
            let ids: Vec<_> = ids.copied().collect();
            if !ids.is_empty() {
                let query = Query::OwnHeaders { round: round.scope.get_round(), ids };
                context.effects.emit_effect(Effect::Read(Read(query)));
            }
        }
    }

    /// Takes every step that has become possible.
    pub fn advance_rounds(
        &mut self,
        ledger: &LedgerState,
        backfill: &mut Backfill,
        context: &mut Context,
    ) {
        let limit = self.compute_closing_limit(ledger, context);
        let has_quorum = self.get_next().scope.is_quorum(|key| !context.peers.is_suspected(key));
        if context.phase.is_recovering() || !has_quorum {
            self.interrupted_at_ms = self.interrupted_at_ms.max(Some(context.clock.get_wall_ms()));
            self.interrupted_at = context.clock.get_time();
            self.iter_mut().for_each(|round| round.sealer.acked_ids.clear());
        }
        for round in &mut self.rounds {
            round.sealer.is_interrupted =
                self.interrupted_at_ms.is_some_and(|time| round.scope.has_opened_by(time, context));
            round.advance_to_manifest(limit, context);
            let ActiveRound { scope, store, sealer, .. } = &mut *round;
            sealer.extend_draft_wait(self.interrupted_at, scope);
            if scope.can_sign(context) && sealer.advance_draft(backfill, store, scope, context) {
                round.advance_to_manifest(limit, context);
            }
        }
        let ActiveRound { scope, store, sealer, decider, .. } = &mut self.rounds[0];
        decider.advance_agreement(ledger, sealer, store, scope, context);
        for round in self.iter_mut() {
            round.store.request_missing_data(backfill, &round.scope, context);
        }
    }

    pub fn precompute_record(&mut self, ledger: &LedgerState, context: &Context) {
        let ActiveRound { scope, store, sealer, decider, .. } = &mut self.rounds[0];
        decider.precompute_record(ledger, sealer, store, scope, context);
    }

    /// Returns the next round's record, its ids and the state after it, once that is decided and held.
    pub fn take_decided_record(
        &mut self,
        ledger: &LedgerState,
    ) -> Option<(FinalRecord, IdSet, LedgerState)> {
        let ActiveRound { store, decider, .. } = &mut self.rounds[0];
        decider.take_decided_record(ledger, store)
    }

    /// Opens the second round after `ledger`'s, and returns the one that has become final.
    pub fn open_next_round(&mut self, ledger: &LedgerState, context: &mut Context) -> ActiveRound {
        self.replace_first_round(open_round(ledger, 2, context), context)
    }

    /// Replaces both rounds with those after an adopted state (rule R11).
    pub fn reopen_rounds(&mut self, ledger: &LedgerState, context: &mut Context) {
        self.later_journal.retain(|(round, _)| *round > ledger.get_round());
        for offset in [1, 2] {
            self.replace_first_round(open_round(ledger, offset, context), context)
                .abandon_round(context);
        }
    }

    /// Appends `opened` with its part of the journal, and removes the first round.
    fn replace_first_round(&mut self, opened: ActiveRound, context: &mut Context) -> ActiveRound {
        self.rounds.swap(0, 1);
        let final_round = mem::replace(&mut self.rounds[1], opened);
        let opened = &mut self.rounds[1];
        let opened_round = opened.scope.get_round();
        let entries = self.later_journal.extract_if(.., |(round, _)| *round == opened_round);
        if entries.map(|(_, entry)| opened.restore_entry(entry)).count() > 0 {
            opened.resend_closing_state(&[context.own_key], context);
        }
        final_round
    }

    /// Allows the round that was first open when recovery ended, and one more per round duration.
    fn compute_closing_limit(&mut self, ledger: &LedgerState, context: &Context) -> ClosingLimit {
        let (final_round, now) = (ledger.get_round(), context.clock.get_time());
        self.recovery_end.take_if(|_| context.phase.is_recovering());
        let (first_round, ended_at) = *self.recovery_end.get_or_insert((final_round + 1, now));
        let round_count =
            convert_to_ms(now - ended_at) / ledger.get_configuration().timing.round_duration_ms;
        ClosingLimit { final_round, last_round: first_round + round_count }
    }
}

fn open_round(ledger: &LedgerState, offset: Round, context: &Context) -> ActiveRound {
    let rules = ledger.get_round_context(ledger.get_round() + offset, context.identity.scheme);
    ActiveRound::new(rules.expect("a ledger determines the rules of its next two rounds"), context)
}
