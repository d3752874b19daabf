//! Reads one bank's results without the other banks' entries. See `journal/audits-from-a-state.md`.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use zkpot_api::MAX_PAGE_LENGTH;
use zkpot_ledger::{
    BankEvidence, BankId, BankResult, Entry, Outcome, RecordHash, RecordHeader, Round,
};

use super::LedgerReader;
use crate::query::BULK_HEDGE_DELAY;
use crate::read_error::check_answer;
use crate::records::{UNLINKED_RECORD, find_unlinked_header};
use crate::{Endpoint, ReadError, RequestError};

const CONCURRENT_REQUEST_COUNT: usize = 8;
/// A month of ten-minute rounds has this many pages.
const CONCURRENT_PAGE_COUNT: usize = 18;
/// A validator without the records' indexes takes this long for a page.
const WHOLE_PAGE_HEDGE_DELAY: Duration = Duration::from_secs(3);

/// What a final record says about one bank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BankRound {
    /// The record's header.
    pub header: RecordHeader,
    /// The bank's best submission, if it has any.
    pub ranked_entry: Option<Entry>,
    /// The banks with a submission. The proof of a ranked entry does not show them.
    pub ranked_bank_count: Option<usize>,
}

impl LedgerReader {
    /// Returns the result of `bank_id` in each of the final `rounds`, oldest first. Both a ranked
    /// entry and its absence are proven. `report_progress` is called once for each round.
    pub async fn fetch_bank_rounds(
        &self,
        bank_id: BankId,
        rounds: RangeInclusive<Round>,
        report_progress: impl Fn(Round),
    ) -> Result<Vec<BankRound>, ReadError> {
        let results = self.fetch_linked_results(bank_id, &rounds, &report_progress).await?;
        let report_progress = &report_progress;
        let complete_result = |(round, proven): (Round, Option<BankRound>)| async move {
            if let Some(proven) = proven {
                return Ok(proven);
            }
            let record = self.fetch_record(round).await?.into_inner().record;
            let is_ranked =
                |entry: &&Entry| matches!(entry.outcome, Outcome::Scored { rank: Some(_), .. });
            let ranked_bank_count = Some(record.entries.iter().filter(is_ranked).count());
            let ranked_entry = record.entries.into_iter().find(|e| e.is_ranked_for(bank_id));
            report_progress(round);
            Ok(BankRound { header: record.header, ranked_entry, ranked_bank_count })
        };
        let results = stream::iter(results).map(complete_result);
        results.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await
    }

    /// Returns each of `rounds` with its result, or with `None` if only its record can prove that.
    async fn fetch_linked_results(
        &self,
        bank_id: BankId,
        rounds: &RangeInclusive<Round>,
        report_progress: impl Fn(Round),
    ) -> Result<Vec<(Round, Option<BankRound>)>, ReadError> {
        if rounds.is_empty() {
            return Ok(Vec::new());
        }
        let mut expected_hash = self.fetch_record_hash(*rounds.end()).await?;
        let page_length = MAX_PAGE_LENGTH as usize;
        let first_round = *rounds.start();
        // A page's hash is known only after the later page, so its first download is not linked.
        let mut pages = stream::iter(rounds.clone().rev().step_by(page_length))
            .map(|last_round| async move {
                let page_start = last_round.saturating_sub(page_length as Round - 1);
                let rounds = page_start.max(first_round)..=last_round;
                (rounds.clone(), self.fetch_unlinked_page(bank_id, rounds).await)
            })
            .buffered(CONCURRENT_PAGE_COUNT);
        let mut results = Vec::new();
        while let Some((rounds, page)) = pages.next().await {
            let mut page = page?;
            if !is_linked(&page, expected_hash) {
                page = self.fetch_linked_page(bank_id, rounds, expected_hash).await?;
            }
            for BankResult { header, evidence } in page.into_iter().rev() {
                expected_hash = header.previous_hash;
                let (round, is_proven) = (header.round, evidence != BankEvidence::Unproven);
                let (ranked_entry, ranked_bank_count) = match evidence {
                    BankEvidence::Ranked { entry, .. } => (Some(*entry), None),
                    BankEvidence::Absent(banks) => (None, Some(banks.count_banks())),
                    BankEvidence::Unproven => (None, None),
                };
                let proven =
                    is_proven.then_some(BankRound { header, ranked_entry, ranked_bank_count });
                proven.iter().for_each(|_| report_progress(round));
                results.push((round, proven));
            }
        }
        results.reverse();
        Ok(results)
    }

    /// Returns the results of `rounds`. Each part is a query of its own, so that a validator which
    /// answers in short parts causes no repeated work.
    async fn fetch_unlinked_page(
        &self,
        bank_id: BankId,
        rounds: RangeInclusive<Round>,
    ) -> Result<Vec<BankResult>, ReadError> {
        let (validators, rounds, mut page) = (self.get_validators(), &rounds, Vec::new());
        while let Some(next_round) = rounds.clone().nth(page.len()) {
            let fetch = |endpoint| fetch_results(endpoint, bank_id, next_round..=*rounds.end());
            page.extend(
                validators.query_any(describe_page(rounds), BULK_HEDGE_DELAY, fetch).await?,
            );
        }
        Ok(page)
    }

    /// Returns the results of `rounds`, whose headers form a hash chain that ends in `last_hash`.
    async fn fetch_linked_page(
        &self,
        bank_id: BankId,
        rounds: RangeInclusive<Round>,
        last_hash: RecordHash,
    ) -> Result<Vec<BankResult>, ReadError> {
        let rounds = &rounds;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let mut page = Vec::new();
            while let Some(next_round) = rounds.clone().nth(page.len()) {
                let remaining_rounds = next_round..=*rounds.end();
                page.extend(fetch_results(Arc::clone(&endpoint), bank_id, remaining_rounds).await?);
            }
            check_answer(is_linked(&page, last_hash), UNLINKED_RECORD).map(|()| page)
        };
        self.get_validators().query_any(describe_page(rounds), WHOLE_PAGE_HEDGE_DELAY, fetch).await
    }
}

/// Returns the results of a prefix of `rounds` that is not empty, each checked against its own header.
async fn fetch_results(
    endpoint: Arc<Endpoint>,
    bank_id: BankId,
    rounds: RangeInclusive<Round>,
) -> Result<Vec<BankResult>, RequestError> {
    let part = endpoint.fetch_bank_results(bank_id, rounds.clone()).await?;
    check_answer(!part.is_empty(), "an empty page")?;
    let has_rounds = part.iter().map(|result| result.header.round).eq(rounds.take(part.len()));
    check_answer(has_rounds, "the results of other rounds")?;
    let checked = part.iter().try_for_each(|result| result.check_evidence(bank_id));
    checked.map(|()| part).map_err(RequestError::from_invalid)
}

fn describe_page(rounds: &RangeInclusive<Round>) -> String {
    format!("the results of rounds {} to {}", rounds.start(), rounds.end())
}

fn is_linked(page: &[BankResult], last_hash: RecordHash) -> bool {
    find_unlinked_header(page.iter().map(|result| &result.header), last_hash).is_none()
}
