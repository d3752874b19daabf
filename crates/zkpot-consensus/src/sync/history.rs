//! Fetches the records before an adopted state, newest first (rule R12).
//!
//! Each record must have the hash that its successor names, so retired keys cannot replace one.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use zkpot_ledger::{PublicKey, Round};

use crate::context::Context;
use crate::coverage::HistoryCoverage;
use crate::effects::LocalEvent;
use crate::fetcher::{Fetcher, MAX_REQUEST_LENGTH};
use crate::reads::{EarlierRecord, Query};
use crate::{Effect, Message, Read, Write};

#[derive(Debug)]
pub(crate) struct HistoryFetcher {
    /// It includes the writes that are queued.
    pub coverage: HistoryCoverage,
    /// The last coverage that is durable.
    pub stored_coverage: HistoryCoverage,
    /// A page is named by its newest round.
    fetcher: Fetcher<Round>,
    /// The peers whose page is being checked, so that no request costs two checks.
    checked_peers: BTreeSet<PublicKey>,
}

impl HistoryFetcher {
    pub fn new(coverage: HistoryCoverage, own_key: PublicKey) -> Self {
        let (stored_coverage, fetcher) =
            (coverage.clone(), Fetcher::new(own_key, MAX_REQUEST_LENGTH));
        Self { coverage, stored_coverage, fetcher, checked_peers: BTreeSet::new() }
    }

    pub fn request_page(&mut self, context: &mut Context) {
        let Some(rounds) = self.get_stored_gap() else { return };
        let (first_round, last_round) = rounds.into_inner();
        let timeout = context.get_request_timeout();
        self.fetcher.cancel_requests(|round| *round != last_round);
        self.fetcher.advance_time(
            context.clock.get_time(),
            context.get_transfer_timing(timeout, timeout.constant),
        );
        let holders = context.peers.iter().filter(|(_, peer)| peer.get_final_round() >= last_round);
        let holders = holders.map(|(key, _)| key).collect();
        if let Some(peer) = self.fetcher.poll_single_request(last_round, holders, context) {
            context.effects.send_message([peer], Message::HistoryRequest(first_round, last_round));
        }
    }

    pub fn handle_page(&mut self, peer: PublicKey, page: Bytes, context: &mut Context) {
        if let Some(rounds) = self.get_stored_gap()
            && self.fetcher.is_awaiting_item(&peer, rounds.end())
            && self.checked_peers.insert(peer)
        {
            let query = Query::CheckHistory { peer, page, rounds, scheme: context.identity.scheme };
            context.effects.emit_effect(Effect::Read(Read(query)));
        }
    }

    /// Handles the result of [`check_history_page`].
    pub fn handle_checked_page(
        &mut self,
        peer: PublicKey,
        records: Vec<EarlierRecord>,
        context: &mut Context,
    ) {
        self.checked_peers.remove(&peer);
        let Some(last_round) = self.get_stored_gap().map(|rounds| *rounds.end()) else { return };
        if records.first().is_some_and(|(record, _)| record.record.header.round == last_round) {
            self.fetcher.handle_reply(
                peer,
                &[last_round],
                MAX_REQUEST_LENGTH,
                context.clock.get_time(),
            );
            self.store_records(records, context);
        } else {
            self.fetcher.record_failure(peer, &last_round);
        }
    }

    pub fn store_records(&mut self, records: Vec<EarlierRecord>, context: &mut Context) {
        for (record, scheduled) in records {
            self.coverage.add_record(record.record.header.round);
            context.effects.queue_write(Write::EarlierRecord { record, scheduled });
        }
        context.effects.notify_when_durable(LocalEvent::CoverageStored(self.coverage.clone()));
    }

    /// Returns the rounds to fetch, once the record after them is durable. So at most one page is in
    /// memory, however slow the disk is.
    fn get_stored_gap(&self) -> Option<RangeInclusive<Round>> {
        self.coverage
            .get_newest_gap()
            .filter(|gap| self.stored_coverage.get_newest_gap().as_ref() == Some(gap))
    }
}
