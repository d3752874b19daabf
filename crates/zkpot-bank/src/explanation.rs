//! Explains a transaction's inclusion, rank and reward from the final record.

use std::fmt;

use serde::Serialize;
use zkpot_client::treasury::format_time;
use zkpot_client::{ReadError, Session};
use zkpot_ledger::{
    ACTIVATION_DELAY, ChangeResult, Header, Outcome, Record, RecordHash, Round, TransactionId,
};

use crate::ScoreReport;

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
    rank: Option<u32>,
    reward: Option<u64>,
    explanation: String,
}

impl Explanation {
    /// Returns the explanation of an absent transaction that has no receipt.
    pub(crate) fn into_refused(self) -> Self {
        let explanation = "It has no receipt, and the final record does not contain it.".to_owned();
        Self { status: Status::Refused, explanation, ..self }
    }
}

/// Looks `header` up in its round's verified record.
pub async fn explain_transaction(
    session: &Session,
    header: &Header,
) -> Result<Explanation, ReadError> {
    let (client, round, submission_id) = (session.get_client(), header.round, header.compute_id());
    let deadline = format_time(client.get_configuration(round).timing.get_deadline_ms(round));
    let describe_score =
        |metric| header.get_submission().map(|s| ScoreReport::new(metric, s.score));
    let pending = Explanation {
        status: Status::Pending,
        round,
        submission_id,
        score: describe_score(client.get_configuration(round).reward_rule.metric),
        record_hash: None,
        rank: None,
        reward: None,
        explanation: format!("The round is not final yet. Its deadline is {deadline}."),
    };
    let record = match client.fetch_record(round).await {
        Err(ReadError::Absent { .. }) => return Ok(pending),
        result => result?.into_inner().record,
    };
    let pending = Explanation { score: describe_score(record.header.metric), ..pending };
    let record_hash = Some(record.header.compute_hash());
    let Some(index) = record.find_entry_index(submission_id) else {
        let explanation = "The final record does not contain it.".to_owned();
        return Ok(Explanation { status: Status::Absent, record_hash, explanation, ..pending });
    };
    let outcome = record.entries[index].outcome;
    let (rank, reward) = match outcome {
        Outcome::Scored { rank, reward, .. } => (rank, Some(reward)),
        _ => (None, None),
    };
    let explanation =
        format!("The final record contains it. {}", explain_outcome(&record, header, outcome));
    Ok(Explanation { status: Status::Included, record_hash, rank, reward, explanation, ..pending })
}

fn explain_outcome(record: &Record, header: &Header, outcome: Outcome) -> String {
    let text = match outcome {
        Outcome::Scored { rank: Some(rank), reward, .. } => {
            return explain_reward(record, header, rank, reward);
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
            "It has no effect, because it is repeated, late or over the limit."
        }
        Outcome::Change(ChangeResult::Superseded) => {
            "It has no effect, because another change of the same configuration took precedence."
        }
    };
    text.to_owned()
}

fn explain_reward(record: &Record, header: &Header, rank: u32, reward: u64) -> String {
    let ranks: Vec<_> = (record.entries.iter())
        .filter_map(|entry| match entry.outcome {
            Outcome::Scored { rank, .. } => rank,
            _ => None,
        })
        .collect();
    let (metric, pool) = (record.header.metric, record.header.reward_pool);
    let tie = match ranks.iter().filter(|other| **other == rank).count() {
        1 => String::new(),
        count => format!(", in a tie of {count} banks that share the reward of their positions"),
    };
    let is_eligible =
        header.get_submission().is_some_and(|s| metric.beats_constant_classifier(&s.score));
    let payment = match (reward, is_eligible) {
        (0, false) => "no reward, because a constant prediction scores as well".to_owned(),
        (0, true) => "no reward at that rank".to_owned(),
        _ => format!("{reward} of the pool of {pool}"),
    };
    format!(
        "It ranks {rank} of {} by {}{tie}, and earns {payment}.",
        ranks.len(),
        metric.get_label()
    )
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
