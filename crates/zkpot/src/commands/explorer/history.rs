//! The banks' results in the most recent rounds.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::sync::Mutex;
use zkpot_bank::ScoreReport;
use zkpot_client::{Client, ReadError};
use zkpot_ledger::{BankId, Entry, Metric, Outcome, Round};

/// The length of a bank's chart: a day of ten-minute rounds.
const HISTORY_ROUND_COUNT: Round = 144;
const CONCURRENT_READ_COUNT: usize = 8;

/// A bank's ranked submission in one round.
#[derive(Clone, Copy, Serialize)]
pub struct Standing {
    round: Round,
    #[serde(flatten)]
    score: ScoreReport,
    rank: u32,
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
        client: &Client,
        bank_id: BankId,
    ) -> Result<BankHistory, ReadError> {
        let final_round = client.fetch_final_round().await?.value;
        let mut rounds = self.0.lock().await;
        // A checkpoint verifies no earlier record.
        let first_round = (final_round + 1)
            .saturating_sub(HISTORY_ROUND_COUNT)
            .max(client.get_chain().get_trusted().activation_round);
        rounds.retain(|round, _| *round >= first_round);
        let missing_rounds: Vec<_> =
            (first_round..=final_round).filter(|round| !rounds.contains_key(round)).collect();
        let mut records = stream::iter(missing_rounds)
            .map(|round| client.fetch_record(round))
            .buffer_unordered(CONCURRENT_READ_COUNT);
        while let Some(final_record) = records.try_next().await? {
            let (metric, entries) =
                (final_record.record.header.metric, &final_record.record.entries);
            let standings = entries.iter().filter_map(|entry| find_standing(metric, entry));
            rounds.insert(final_record.record.header.round, standings.collect());
        }
        let standings = rounds.values().filter_map(|round| round.get(&bank_id).copied()).collect();
        Ok(BankHistory { first_round, last_round: final_round, standings })
    }
}

fn find_standing(metric: Metric, Entry { header, outcome }: &Entry) -> Option<(BankId, Standing)> {
    let Outcome::Scored { bank, rank, reward } = *outcome else { return None };
    let score = ScoreReport::new(metric, header.get_submission()?.score);
    Some((bank, Standing { round: header.round, score, rank: rank?, reward }))
}
