//! The banks' results in the most recent rounds.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::sync::Mutex;
use zkpot_bank::ScoreReport;
use zkpot_client::{LedgerReader, ReadError};
use zkpot_ledger::{BankId, Outcome, Record, Round, Timing};

/// The length of a bank's chart: a day of ten-minute rounds.
const HISTORY_ROUND_COUNT: Round = 144;
const CONCURRENT_READ_COUNT: usize = 8;

/// A bank's ranked submission in one round.
#[derive(Clone, Copy, Serialize)]
pub struct Standing {
    round: Round,
    deadline_ms: u64,
    #[serde(flatten)]
    score: ScoreReport,
    rank: u32,
    ranked_bank_count: usize,
    reward: u64,
}

#[derive(Serialize)]
pub struct BankHistory {
    first_round: Round,
    last_round: Round,
    standings: Vec<Standing>,
}

/// The standings of recent rounds. A final record never changes, so each is fetched once.
#[derive(Default)]
pub struct HistoryCache(Mutex<BTreeMap<Round, BTreeMap<BankId, Standing>>>);

impl HistoryCache {
    pub async fn fetch_history(
        &self,
        reader: &LedgerReader,
        bank_id: BankId,
        last_readable_round: Option<Round>,
    ) -> Result<BankHistory, ReadError> {
        // An unconfirmed record can still be replaced, so it must not enter the cache.
        let final_round = reader.fetch_final_round().await?.require_confirmation()?.value;
        let final_round = final_round.min(last_readable_round.unwrap_or(Round::MAX));
        let timing = reader.get_chain().get_newest().timing;
        let mut rounds = self.0.lock().await;
        // A checkpoint verifies no earlier record.
        let first_round = (final_round + 1)
            .saturating_sub(HISTORY_ROUND_COUNT)
            .max(reader.get_chain().get_trusted().activation_round);
        rounds.retain(|round, _| *round >= first_round);
        let missing_rounds: Vec<_> =
            (first_round..=final_round).filter(|round| !rounds.contains_key(round)).collect();
        let mut records = stream::iter(missing_rounds)
            .map(|round| reader.fetch_record(round))
            .buffer_unordered(CONCURRENT_READ_COUNT);
        while let Some(final_record) = records.try_next().await? {
            let record = &final_record.record;
            rounds.insert(record.header.round, collect_standings(record, timing));
        }
        let standings = (rounds.range(..=final_round))
            .filter_map(|(_, standings)| standings.get(&bank_id).copied())
            .collect();
        Ok(BankHistory { first_round, last_round: final_round, standings })
    }
}

fn collect_standings(record: &Record, timing: Timing) -> BTreeMap<BankId, Standing> {
    let ranked_entries = record.entries.iter().filter_map(|entry| {
        let Outcome::Scored { bank, rank, reward } = entry.outcome else { return None };
        Some((bank, entry.header.get_submission()?.score, rank?, reward))
    });
    let (round, ranked_bank_count) = (record.header.round, ranked_entries.clone().count());
    let deadline_ms = timing.get_deadline_ms(round);
    ranked_entries
        .map(|(bank, counts, rank, reward)| {
            let score = ScoreReport::new(record.header.metric, counts);
            (bank, Standing { round, deadline_ms, score, rank, ranked_bank_count, reward })
        })
        .collect()
}
