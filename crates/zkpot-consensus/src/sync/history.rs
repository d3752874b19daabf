//! Fetches the records before an adopted state, newest first (rule R12).
//!
//! Each record must have the hash that its successor names, so retired keys cannot replace one.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use zkpot_ledger::{PublicKey, Round};

use crate::context::Context;
use crate::coverage::HistoryCoverage;
use crate::effects::LocalEvent;
use crate::reads::{EarlierRecord, Query};
use crate::sources::Sources;
use crate::timer::Timer;
use crate::{Effect, Message, Read, Write};

#[derive(Debug)]
pub(crate) struct HistoryFetcher {
    /// It includes the writes that are queued.
    pub coverage: HistoryCoverage,
    /// The last coverage that is durable.
    pub stored_coverage: HistoryCoverage,
    sources: Sources,
    /// The last request's peer and time, until its reply has been checked.
    last_request: Option<(PublicKey, Duration)>,
}

impl HistoryFetcher {
    pub fn new(coverage: HistoryCoverage) -> Self {
        let stored_coverage = coverage.clone();
        Self { coverage, stored_coverage, sources: Sources::default(), last_request: None }
    }

    pub fn request_page(&mut self, context: &mut Context) {
        let Some(rounds) = self.get_stored_gap() else { return };
        let timeout = context.get_request_timeout();
        let Context { peers, clock, effects, .. } = context;
        let candidates = peers
            .iter()
            .filter(|(_, peer)| peer.is_reachable() && peer.get_final_round() >= *rounds.end())
            .map(|(key, _)| key);
        let earliest_time = self
            .last_request
            .map_or(Duration::ZERO, |(_, sent_at)| sent_at + timeout.get_duration());
        if let Some(peer) = self.sources.select_source(candidates, earliest_time, timeout, clock) {
            self.last_request = Some((peer, clock.get_time()));
            clock.set_timer(Timer::Fetch, clock.get_time() + timeout.get_duration());
            effects.send_message([peer], Message::HistoryRequest(*rounds.start(), *rounds.end()));
        }
    }

    pub fn handle_page(&mut self, peer: PublicKey, page: Bytes, context: &mut Context) {
        if self.sources.accept_reply(&peer)
            && let Some(rounds) = self.get_stored_gap()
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
        self.last_request.take_if(|(requested_peer, _)| *requested_peer == peer);
        let first_round = records.first().map(|(record, _)| record.record.header.round);
        if first_round.is_some() && first_round == self.get_stored_gap().map(|rounds| *rounds.end())
        {
            self.sources.record_progress(peer, context.clock.get_time());
            self.last_request = None;
            self.store_records(records, context);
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
