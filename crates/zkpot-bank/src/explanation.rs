//! Explains a transaction's inclusion, rank and reward from the final record.

use std::fmt;

use serde::Serialize;
use zkpot_client::{LedgerReader, ReadError, Session, format_time};
use zkpot_ledger::{
    ACTIVATION_DELAY, ChangeResult, Configuration, Entry, FinalRecord, Header, Metric, Outcome,
    RecordHash, RecordHeader, Round, TransactionId,
};

use crate::{PhaseDurations, ScoreReport};

/// Whether the final record contains a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// The round is not final yet.
    Pending,
    /// The record contains it.
    Included,
    /// The record lacks it. With a receipt, this is a broken promise.
    Absent,
    /// It has no receipt, and the record lacks it.
    Refused,
}

/// What became of one transaction.
#[derive(Debug, Serialize)]
pub struct Explanation {
    /// Whether the record contains it.
    pub status: Status,
    round: Round,
    submission_id: TransactionId,
    #[serde(flatten)]
    score: Option<ScoreReport>,
    record_hash: Option<RecordHash>,
    pub(crate) rank: Option<u32>,
    reward: Option<u64>,
    explanation: String,
    /// For an agent that ran at the round's deadline, the time of [`Phase::Result`](crate::Phase::Result).
    #[serde(rename = "phases_ms", skip_serializing_if = "PhaseDurations::is_empty")]
    pub phases: PhaseDurations,
}

impl Explanation {
    /// Returns the explanation of an absent transaction that has no receipt.
    pub(crate) fn into_refused(self) -> Self {
        let explanation = "It has no receipt, and the final record does not contain it.".to_owned();
        Self { status: Status::Refused, explanation, ..self }
    }
}

/// Looks `header` up in its round's whole record, which shows ties and the number of ranks.
pub async fn explain_transaction(
    session: &Session,
    header: &Header,
) -> Result<Explanation, ReadError> {
    let reader = session.get_reader();
    let Some(FinalRecord { record, .. }) = fetch_record_if_final(reader, header.round).await?
    else {
        return Ok(describe_pending(reader, header));
    };
    let index = record.find_entry_index(header.compute_id());
    let outcome = index.map(|index| record.entries[index].outcome);
    Ok(describe_final(reader, header, &record.header, outcome, Some(&record.entries)))
}

/// Returns the record of `round`, or `None` if more than f validators answer and none has reported it.
pub async fn fetch_record_if_final(
    reader: &LedgerReader,
    round: Round,
) -> Result<Option<FinalRecord>, ReadError> {
    match reader.fetch_record_in_parallel(round).await {
        Err(ReadError::Absent { .. }) => {}
        result => return Ok(Some(result?.into_inner())),
    }
    if reader.fetch_final_round().await?.require_confirmation()?.value < round {
        return Ok(None);
    }
    Ok(Some(reader.fetch_record_in_parallel(round).await?.into_inner()))
}

/// Waits until the round of `header` is final, and reads only that transaction's entry.
pub(crate) async fn explain_result(
    reader: &LedgerReader,
    header: &Header,
) -> Result<Explanation, ReadError> {
    let proof = match reader.wait_for_result(header).await {
        // A former member may not poll for an entry.
        Err(denial @ ReadError::Denied(_)) => {
            reader.wait_for_round(header.round).await?;
            reader.fetch_result(header).await.map_err(|error| match error {
                ReadError::Failed { cause, .. }
                    if cause.get_code() == Some(zkpot_api::ErrorCode::Unauthorized) =>
                {
                    denial
                }
                error => error,
            })?
        }
        result => result?,
    };
    let (outcome, final_header) = match proof {
        Some(proof) => (Some(proof.entry.outcome), proof.to_verified_header()),
        None => (None, reader.fetch_header(header.round).await?),
    };
    Ok(describe_final(reader, header, &final_header.header, outcome, None))
}

fn describe_pending(reader: &LedgerReader, header: &Header) -> Explanation {
    let (round, configuration) = (header.round, reader.get_configuration(header.round));
    let deadline = format_time(configuration.timing.get_deadline_ms(round));
    Explanation {
        status: Status::Pending,
        round,
        phases: PhaseDurations::default(),
        submission_id: header.compute_id(),
        score: describe_score(header, configuration.reward_rule.metric),
        record_hash: None,
        rank: None,
        reward: None,
        explanation: format!("The round is not final yet. Its deadline is {deadline}."),
    }
}

/// `outcome` is `None` if the record lacks the transaction. `entries` are all of the record's.
fn describe_final(
    reader: &LedgerReader,
    header: &Header,
    record: &RecordHeader,
    outcome: Option<Outcome>,
    entries: Option<&[Entry]>,
) -> Explanation {
    let absent = Explanation {
        status: Status::Absent,
        score: describe_score(header, record.metric),
        record_hash: Some(record.compute_hash()),
        explanation: "The final record does not contain it.".to_owned(),
        ..describe_pending(reader, header)
    };
    let Some(outcome) = outcome else { return absent };
    let (rank, reward) = match outcome {
        Outcome::Scored { rank, reward, .. } => (rank, Some(reward)),
        Outcome::Frozen { .. } => (None, header.get_submission().map(|_| 0)),
        _ => (None, None),
    };
    let text = explain_outcome(record, entries, header, outcome);
    let limit = describe_group_limit(&reader.get_configuration(header.round), outcome);
    let explanation = format!("The final record contains it. {text}{}", limit.unwrap_or_default());
    Explanation { status: Status::Included, rank, reward, explanation, ..absent }
}

fn describe_group_limit(configuration: &Configuration, outcome: Outcome) -> Option<String> {
    let Outcome::Scored { bank, rank: Some(_), .. } = outcome else { return None };
    let (group, limit) =
        configuration.get_group(bank).zip(configuration.reward_rule.max_group_positions)?;
    Some(format!(" The banks of its group {group:?} take at most {limit} of the positions."))
}

fn describe_score(header: &Header, metric: Metric) -> Option<ScoreReport> {
    header.get_submission().map(|submission| ScoreReport::new(metric, submission.score))
}

fn explain_outcome(
    record: &RecordHeader,
    entries: Option<&[Entry]>,
    header: &Header,
    outcome: Outcome,
) -> String {
    let text = match outcome {
        Outcome::Scored { rank: Some(rank), reward, .. } => {
            return explain_reward(record, entries, header, rank, reward);
        }
        Outcome::Change(ChangeResult::Applied) => {
            return format!(
                "The change takes effect in round {}.",
                header.round + ACTIVATION_DELAY
            );
        }
        Outcome::Scored { rank: None, .. } => {
            "It has no rank, because another submission of the bank is at least as good."
        }
        Outcome::Registered { is_current: true, .. } => "It became the bank's registered model.",
        Outcome::Registered { .. } => "A registration with a higher sequence number replaces it.",
        Outcome::Curated { is_effective: true } => "It took effect.",
        Outcome::Curated { .. } => {
            "It has no effect, because it is repeated, late or over the limit, or its holdout is \
             withdrawn or another curator's."
        }
        Outcome::Frozen { .. } => "It does not count, because the bank's key was frozen.",
        Outcome::Edited { applied_count, skipped_count } => {
            return format!(
                "{applied_count} of its edits take effect in round {}, and {skipped_count} were skipped.",
                header.round + ACTIVATION_DELAY
            );
        }
        Outcome::Proposal(result) => return format!("The proposal {result}."),
        Outcome::Change(ChangeResult::Superseded) => {
            "It has no effect, because another change of the same configuration took precedence."
        }
    };
    text.to_owned()
}

fn explain_reward(
    record: &RecordHeader,
    entries: Option<&[Entry]>,
    header: &Header,
    rank: u32,
    reward: u64,
) -> String {
    let ranks: Vec<_> = (entries.into_iter().flatten())
        .filter_map(|entry| match entry.outcome {
            Outcome::Scored { rank, .. } => rank,
            _ => None,
        })
        .collect();
    let (metric, pool) = (record.metric, record.reward_pool);
    let tie = match ranks.iter().filter(|other| **other == rank).count() {
        0 | 1 => String::new(),
        count => format!(", in a tie of {count} banks that share the reward of their positions"),
    };
    let score = header.get_submission().map(|submission| &submission.score);
    let is_eligible = score.is_some_and(|score| metric.beats_constant_classifier(score));
    let payment = match (reward, is_eligible) {
        (0, _) if score.is_some_and(|score| metric.exceeds_false_positive_limit(score)) => {
            "no reward, because its false-positive rate exceeds the maximum".to_owned()
        }
        (0, false) => "no reward, because a constant prediction scores as well".to_owned(),
        (0, true) => "no reward at that rank".to_owned(),
        _ => format!("{reward} of the pool of {pool}"),
    };
    let total = entries.map(|_| format!(" of {}", ranks.len())).unwrap_or_default();
    format!("It ranks {rank}{total} by {}{tie}, and earns {payment}.", metric.get_label())
}

impl fmt::Display for Explanation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Id:     {} in round {}", self.submission_id, self.round)?;
        if let Some(score) = &self.score {
            writeln!(formatter, "Score:  {score}")?;
        }
        if let Some(record_hash) = self.record_hash {
            writeln!(formatter, "Record: {record_hash}")?;
        }
        writeln!(formatter, "{}", self.explanation)
    }
}
