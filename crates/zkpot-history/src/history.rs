//! The events of one run.
//!
//! Times are Unix microseconds on the clients' clock. A validator is named by its index in
//! [`History::validator_keys`].

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_ledger::{
    Balances, BenchmarkDigest, Configuration, Digest, Entry, FinalHeader, Header, PublicKey, Round,
    TransactionId,
};

/// A submission is on time if it is first sent at least this long before the deadline, and at least
/// [`ON_TIME_ROUND_TRIP_COUNT`] of its bank's round trips.
const MIN_ON_TIME_MARGIN_US: u64 = 400_000;
const ON_TIME_ROUND_TRIP_COUNT: u64 = 4;

/// When a request or a fault started and ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeRange {
    /// The start.
    pub start_us: u64,
    /// The end.
    pub end_us: u64,
}

impl TimeRange {
    /// Returns whether the two ranges share an instant.
    pub fn overlaps(self, other: Self) -> bool {
        self.start_us <= other.end_us && other.start_us <= self.end_us
    }

    /// Returns the length.
    pub fn get_duration_us(self) -> u64 {
        self.end_us.saturating_sub(self.start_us)
    }
}

/// One call of a client's submit function. That of a hosted bank shows only its own member of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionEvent {
    /// The transaction's header.
    pub header: Header,
    /// Whether its author made the proof honestly, for this header.
    pub is_authentic: bool,
    /// The requests that reached a connection.
    pub attempts: Vec<AttemptEvent>,
    /// What the client reported.
    pub outcome: SubmissionOutcome,
    /// The reason that the client gave for an outcome other than `Saved`.
    pub refusal: Option<ErrorCode>,
    /// When the call began, before it connected. `None` if it could use only some validators.
    pub start_us: Option<u64>,
    /// When the client began to send its notices, from which on the transaction is fixed.
    pub notice_us: Option<u64>,
    /// When the client first held an admission certificate.
    pub certificate_us: Option<u64>,
    /// Whether the client showed f + 1 votes that include the transaction to a validator, which can then
    /// complete the certificate.
    pub has_disclosed_votes: bool,
    /// Whether the bank stopped during the call, and sent nothing more.
    pub has_crashed: bool,
}

/// What a client reported about a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SubmissionOutcome {
    /// It is saved, with this evidence.
    Saved(AdmissionProof),
    /// The validators' answers show that it will not be in the record.
    Refused,
    /// The round's final record lacks it.
    Absent,
    /// The record may or may not contain it.
    Unknown,
}

/// One request for a validator's vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptEvent {
    /// The validator.
    pub validator: usize,
    /// From the send until the answer, or until the client stopped waiting.
    pub time: TimeRange,
    /// The answer.
    pub answer: AttemptAnswer,
    /// When the validator's vote arrived.
    pub vote_us: Option<u64>,
}

/// A validator's answer to an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptAnswer {
    /// A receipt or an inclusion proof.
    Saved,
    /// A vote or other progress, and no refusal afterwards.
    Accepted,
    /// An error.
    Error(ErrorCode),
    /// An inclusion proof or a certificate that does not verify, or is about another transaction.
    FalseEvidence,
    /// None.
    Unanswered,
}

impl AttemptAnswer {
    /// Returns whether the validator promised that this attempt records nothing.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Error(code) if code.is_refusal())
    }
}

/// One answered read of a record or of its header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadEvent {
    /// The validator.
    pub validator: usize,
    /// The requested round, or `None` for the latest.
    pub round: Option<Round>,
    /// From the send until the answer.
    pub time: TimeRange,
    /// The answer.
    pub answer: ReadAnswer,
}

/// A validator's unverified answer to a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadAnswer {
    /// A final round.
    Final {
        /// The index in [`History::final_headers`].
        header_index: usize,
        /// The index in [`History::entry_lists`], if the entries were requested.
        entries_index: Option<usize>,
    },
    /// An error.
    Error(ErrorCode),
}

/// One read of a recorded transaction with its proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredProofEvent {
    /// The validator.
    pub validator: usize,
    /// The requested transaction.
    pub transaction_id: TransactionId,
    /// The hash of the served proof, or `None` if the read failed.
    pub proof_hash: Option<Digest>,
    /// Whether the served bytes contain the sender's weights or blinding seed.
    pub contains_secret: bool,
}

/// One read of all banks' balances.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalancesEvent {
    /// The validator.
    pub validator: usize,
    /// The last round that the balances include.
    pub round: Round,
    /// The unverified answer.
    pub balances: Balances,
}

/// One upload of holdout rows that a validator accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseEvent {
    /// The benchmark.
    pub digest: BenchmarkDigest,
    /// From the send until the answer.
    pub time: TimeRange,
}

/// One injected fault.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    /// What it does.
    pub effect: FaultEffect,
    /// The validators that it targets.
    pub validators: Vec<usize>,
    /// When it was in force.
    pub time: TimeRange,
    /// How far a [`FaultEffect::ClockSkew`] set their clocks ahead, if that is known.
    pub clock_offset_ms: Option<i64>,
}

/// The classes of fault that the promises distinguish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultEffect {
    /// The processes are killed or paused.
    Stopped,
    /// The validators cannot exchange messages with the others in both directions.
    Partitioned,
    /// Their links are slow or lose packets, or their CPU time is limited.
    Degraded,
    /// Their clocks are wrong.
    ClockSkew,
    /// They deviate from the protocol.
    Byzantine,
}

/// Everything that the clients of one run sent and received.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The genesis.
    pub genesis: Arc<Configuration>,
    /// The validators of the genesis, then those that were added.
    pub validator_keys: Vec<PublicKey>,
    /// The last round that every validator must report by the end of the run.
    pub last_round: Round,
    /// The most that a correct validator's clock differs from the clients' clock.
    pub clock_tolerance_us: u64,
    /// The longest round trip between a bank and a validator.
    pub bank_round_trip_us: u64,
    /// The submissions, registrations and configuration changes.
    pub submissions: Vec<SubmissionEvent>,
    /// The reads of records.
    pub reads: Vec<ReadEvent>,
    /// The distinct headers that reads returned.
    pub final_headers: Vec<FinalHeader>,
    /// The distinct entry lists that reads returned.
    pub entry_lists: Vec<Vec<Entry>>,
    /// The reads of proofs.
    pub stored_proofs: Vec<StoredProofEvent>,
    /// The reads of balances.
    pub balance_reads: Vec<BalancesEvent>,
    /// The accepted holdout releases.
    pub releases: Vec<ReleaseEvent>,
    /// The injected faults.
    pub faults: Vec<Fault>,
    /// Validator processes that ended by themselves, and the error of a failed audit.
    pub failures: Vec<String>,
}

impl History {
    /// Creates a history with no events, for clients on the validators' own clock.
    pub fn new(genesis: Arc<Configuration>, last_round: Round) -> Self {
        Self {
            validator_keys: genesis.validators.iter().map(|entry| entry.public_key).collect(),
            genesis,
            last_round,
            // Validators round their clocks to milliseconds.
            clock_tolerance_us: 1000,
            bank_round_trip_us: 0,
            submissions: Vec::new(),
            reads: Vec::new(),
            final_headers: Vec::new(),
            entry_lists: Vec::new(),
            stored_proofs: Vec::new(),
            balance_reads: Vec::new(),
            releases: Vec::new(),
            faults: Vec::new(),
            failures: Vec::new(),
        }
    }

    /// Stores `header` and `entries` unless equal values are stored, and returns their indexes.
    pub fn intern_answer(
        &mut self,
        header: FinalHeader,
        entries: Option<Vec<Entry>>,
    ) -> ReadAnswer {
        ReadAnswer::Final {
            header_index: intern_value(&mut self.final_headers, header),
            entries_index: entries.map(|entries| intern_value(&mut self.entry_lists, entries)),
        }
    }

    /// Returns the header that `read` returned.
    pub fn get_header(&self, read: &ReadEvent) -> Option<&FinalHeader> {
        match read.answer {
            ReadAnswer::Final { header_index, .. } => self.final_headers.get(header_index),
            ReadAnswer::Error(_) => None,
        }
    }

    /// Returns the deadline of `round`.
    pub fn get_deadline_us(&self, round: Round) -> u64 {
        self.genesis.timing.get_deadline_ms(round).saturating_mul(1000)
    }

    /// Returns whether a submission for `round` that is first sent at `start_us` is on time.
    pub fn is_on_time(&self, round: Round, start_us: u64) -> bool {
        let round_trips_us = self.bank_round_trip_us.saturating_mul(ON_TIME_ROUND_TRIP_COUNT);
        let margin_us = MIN_ON_TIME_MARGIN_US.max(round_trips_us);
        start_us.saturating_add(margin_us) <= self.get_deadline_us(round)
    }

    /// Returns when `validator` first showed `round` or a later one, at or after `min_time_us`.
    pub fn find_report_us(&self, validator: usize, round: Round, min_time_us: u64) -> Option<u64> {
        let reads = self.reads.iter().filter(|read| {
            read.validator == validator
                && read.time.end_us >= min_time_us
                && self.get_header(read).is_some_and(|entry| entry.header.round >= round)
        });
        reads.map(|read| read.time.end_us).min()
    }

    /// Iterates over the effects of the faults that targeted `validator` during `time`.
    pub fn iterate_effects(
        &self,
        validator: usize,
        time: TimeRange,
    ) -> impl Iterator<Item = FaultEffect> {
        let faults = self.faults.iter().filter(move |fault| fault.time.overlaps(time));
        faults.filter(move |fault| fault.validators.contains(&validator)).map(|fault| fault.effect)
    }
}

fn intern_value<T: PartialEq>(values: &mut Vec<T>, value: T) -> usize {
    values.iter().rposition(|other| *other == value).unwrap_or_else(|| {
        values.push(value);
        values.len() - 1
    })
}
