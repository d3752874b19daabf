//! The banks' results in the most recent rounds.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use futures::future::try_join;
use serde::Serialize;
use tokio::sync::Mutex;
use zkpot_bank::ScoreReport;
use zkpot_client::{BankRound, LedgerReader, ReadError};
use zkpot_ledger::{BankId, Outcome, Round};

/// The length of a bank's chart: a day of ten-minute rounds.
const HISTORY_ROUND_COUNT: Round = 144;
/// No bank has this id, so its result is the list of the ranked banks.
const ABSENT_BANK_ID: BankId = BankId::MAX;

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

/// The number of ranked banks in recent rounds. A final record never changes, so each is fetched once.
#[derive(Default)]
pub struct HistoryCache(Mutex<BTreeMap<Round, usize>>);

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
        // A checkpoint verifies no earlier record.
        let first_round = (final_round + 1)
            .saturating_sub(HISTORY_ROUND_COUNT)
            .max(reader.get_chain().get_trusted().activation_round);
        let rounds = first_round..=final_round;
        let (results, counts) = try_join(
            reader.fetch_bank_rounds(bank_id, rounds.clone(), |_| {}),
            self.fetch_ranked_counts(reader, rounds),
        )
        .await?;
        let build_standing = |BankRound { header, ranked_entry, .. }| {
            let (entry, round) = (ranked_entry?, header.round);
            let Outcome::Scored { rank, reward, .. } = entry.outcome else { return None };
            Some(Standing {
                round,
                deadline_ms: timing.get_deadline_ms(round),
                score: ScoreReport::new(header.metric, entry.header.get_submission()?.score),
                rank: rank?,
                ranked_bank_count: *counts.get(&round)?,
                reward,
            })
        };
        let standings = results.into_iter().filter_map(build_standing).collect();
        Ok(BankHistory { first_round, last_round: final_round, standings })
    }

    async fn fetch_ranked_counts(
        &self,
        reader: &LedgerReader,
        rounds: RangeInclusive<Round>,
    ) -> Result<BTreeMap<Round, usize>, ReadError> {
        let mut counts = self.0.lock().await;
        counts.retain(|round, _| round >= rounds.start());
        if let Some(first_missing) = rounds.clone().find(|round| !counts.contains_key(round)) {
            let missing_rounds = first_missing..=*rounds.end();
            for result in reader.fetch_bank_rounds(ABSENT_BANK_ID, missing_rounds, |_| {}).await? {
                counts.extend(result.ranked_bank_count.map(|count| (result.header.round, count)));
            }
        }
        Ok(counts.clone())
    }
}
