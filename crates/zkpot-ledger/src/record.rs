//! The result of one round. A record contains no validator signature, so every validator stores the
//! same bytes even if their finality certificates have different signers.

use std::io;

use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::decode_bounded;

use crate::claims::Finalize;
use crate::rules::{
    MarkedList, MarkedOption, Version4Field, decode_marked_list, decode_value,
    decode_version_4_field,
};
use crate::{
    BankId, Certificate, ChainId, ChangeProof, ConfigurationHash, Digest, Domain, Header,
    HeaderMembership, HoldoutQueue, MAX_BANK_COUNT, MAX_VALIDATOR_COUNT, MerkleTree, Metric,
    ProposalResult, RecordHash, Round, RoundBenchmark, ScheduledBenchmark, TransactionId,
    ValidatorIndex, Verified, Withdrawal, compute_hash, merkle,
};

/// What became of a configuration change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeResult {
    /// It takes effect two rounds later.
    Applied,
    /// Another edit of the same configuration won: one in the previous round, or a proposal or a change with
    /// a lower hash in this round. Or edits of the members have made it invalid.
    Superseded,
}

/// What a record decided about one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A submission.
    Scored {
        /// The bank.
        bank: BankId,
        /// The rank, from 1. Only the bank's best submission has one.
        rank: Option<u32>,
        /// The amount credited, in minor currency units.
        reward: u64,
    },
    /// A registration.
    Registered {
        /// The bank.
        bank: BankId,
        /// Whether this is the bank's registration at the end of the round.
        is_current: bool,
    },
    /// A configuration change.
    Change(ChangeResult),
    /// An announcement, release or withdrawal of a rolling holdout.
    Curated {
        /// False if it repeats an earlier one, exceeds the curator's limit, comes too late, or
        /// concerns a withdrawn holdout or another curator's.
        is_effective: bool,
    },
    /// A member's edits.
    Edited {
        /// The edits that take effect two rounds later.
        applied_count: u32,
        /// The edits that others of this round or the previous one have made invalid or overruled.
        skipped_count: u32,
    },
    /// A proposal or its approvals.
    Proposal(ProposalResult),
    /// A submission or a registration that does not count, because this record or the previous one
    /// has frozen the bank's key.
    Frozen {
        /// The bank.
        bank: BankId,
    },
}

impl Outcome {
    /// Returns whether the transaction edited the configuration or its members.
    pub fn is_applied_edit(self) -> bool {
        matches!(
            self,
            Self::Change(ChangeResult::Applied)
                | Self::Proposal(ProposalResult::Applied)
                | Self::Edited { applied_count: 1.., .. }
        )
    }
}

/// One admitted transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    /// The transaction's header.
    pub header: Header,
    /// Its outcome.
    pub outcome: Outcome,
}

impl Entry {
    pub(crate) fn compute_leaf(&self) -> Digest {
        compute_hash(Domain::MerkleLeaf, self)
    }
}

/// The cumulative rewards in minor currency units, indexed by [`BankId`].
#[derive(Default)]
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Balances(
    #[borsh(deserialize_with = "decode_bounded::<MAX_BANK_COUNT, _>")] pub Vec<u128>,
);

impl Balances {
    /// Returns the hash that a record commits to.
    pub fn compute_hash(&self) -> Digest {
        compute_hash(Domain::Balances, self)
    }
}

/// What a record determines about later benchmarks, so that a client needs no earlier record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpcomingBenchmarks {
    /// The benchmark of the next round.
    pub next_round: Option<RoundBenchmark>,
    /// The benchmark of the round after that. If this record is its cut-off record, the hash is
    /// absent, because a record cannot contain its own hash.
    pub round_after_next: Option<RoundBenchmark>,
    /// The rolling holdouts that later rounds may use.
    pub holdouts: HoldoutQueue,
    /// The withdrawals that took effect in this round, in the order of their entries.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withdrawals: Vec<Withdrawal>,
}

impl BorshSerialize for UpcomingBenchmarks {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let benchmarks = (self.next_round, self.round_after_next, &self.holdouts);
        borsh::to_writer(writer, &(MarkedList(&self.withdrawals), benchmarks))
    }
}

impl BorshDeserialize for UpcomingBenchmarks {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (withdrawals, next_round) = decode_marked_list(reader)?;
        let (round_after_next, holdouts) = decode_value(reader)?;
        Ok(Self { next_round, round_after_next, holdouts, withdrawals })
    }
}

/// The hashes that rules version 3 adds to a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct HeaderCommitments {
    /// The hash of the whole ledger state after this round.
    pub state_hash: Digest,
    /// The hash of the bitmap of the banks that have a submission in this round.
    pub ranked_banks_hash: Digest,
}

/// The summary of a record, which commits to all of it and to all earlier records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordHeader {
    /// The ledger.
    pub chain_id: ChainId,
    /// The round.
    pub round: Round,
    /// The previous record, or in round 1 the genesis configuration.
    pub previous_hash: RecordHash,
    /// The round's configuration.
    pub configuration_hash: ConfigurationHash,
    /// The configuration that the edits in this record activate two rounds later.
    pub scheduled_configuration_hash: Option<ConfigurationHash>,
    /// The round's benchmark, and whether it was public or a holdout.
    pub benchmark: Option<ScheduledBenchmark>,
    /// The metric that ranked the scores.
    pub metric: Metric,
    /// The number of entries.
    pub entry_count: u32,
    /// The Merkle root of the entries.
    pub entries_root: Digest,
    /// The round's pool, which equals the rewards plus `unallocated`.
    pub reward_pool: u64,
    /// The part of the pool that was not paid.
    pub unallocated: u64,
    /// The hash of the [`Balances`] after this round.
    pub balances_hash: Digest,
    /// The next round's validators, in the order in which they propose.
    pub proposer_order: Vec<ValidatorIndex>,
    /// The later benchmarks. Records of rules version 1 lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upcoming: Option<Box<UpcomingBenchmarks>>,
    /// Records of rules versions 1 and 2 lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commitments: Option<HeaderCommitments>,
    /// Records lack it until one under rules version 4 schedules a configuration.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub membership: Option<Box<HeaderMembership>>,
}

impl RecordHeader {
    /// Returns the hash that validators finalize.
    pub fn compute_hash(&self) -> RecordHash {
        compute_hash(Domain::RecordHeader, self)
    }

    /// Returns the withdrawals that took effect in this round.
    pub fn get_withdrawals(&self) -> &[Withdrawal] {
        self.upcoming.as_ref().map_or(&[], |upcoming| &upcoming.withdrawals)
    }

    /// Returns what this record states as the benchmark of `round`, or `None` if it states nothing
    /// about that round. It states no cut-off record for its own round.
    pub fn find_benchmark(&self, round: Round) -> Option<Option<RoundBenchmark>> {
        let mut benchmark = match round.checked_sub(self.round)? {
            0 => self
                .benchmark
                .map(|scheduled| RoundBenchmark { scheduled, cutoff_record_hash: None }),
            1 => self.upcoming.as_ref()?.next_round,
            2 => self.upcoming.as_ref()?.round_after_next,
            _ => return None,
        };
        if let Some(RoundBenchmark { scheduled, cutoff_record_hash }) = &mut benchmark
            && scheduled.get_cutoff_round() == Some(self.round)
        {
            *cutoff_record_hash = Some(self.compute_hash());
        }
        Some(benchmark)
    }
}

impl BorshSerialize for RecordHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let position = (self.chain_id, self.round, self.previous_hash, self.configuration_hash);
        let is_extended = self.upcoming.is_some();
        let scheduled = MarkedOption { is_extended, value: self.scheduled_configuration_hash };
        let benchmark =
            MarkedOption { is_extended: self.commitments.is_some(), value: self.benchmark };
        let entries = (benchmark, self.metric, self.entry_count, self.entries_root);
        let results =
            (self.reward_pool, self.unallocated, self.balances_hash, &self.proposer_order);
        let membership = Version4Field(self.membership.as_ref());
        borsh::to_writer(&mut *writer, &(position, membership, scheduled, entries, results))?;
        self.upcoming
            .as_ref()
            .map_or(Ok(()), |upcoming| borsh::to_writer(&mut *writer, upcoming))?;
        self.commitments.map_or(Ok(()), |commitments| borsh::to_writer(writer, &commitments))
    }
}

impl BorshDeserialize for RecordHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (chain_id, round, previous_hash, configuration_hash) = decode_value(reader)?;
        let (membership, MarkedOption { is_extended, value }) = decode_version_4_field(reader)?;
        let MarkedOption { is_extended: has_commitments, value: benchmark } = decode_value(reader)?;
        Ok(Self {
            chain_id,
            round,
            previous_hash,
            configuration_hash,
            scheduled_configuration_hash: value,
            benchmark,
            metric: decode_value(reader)?,
            entry_count: decode_value(reader)?,
            entries_root: decode_value(reader)?,
            reward_pool: decode_value(reader)?,
            unallocated: decode_value(reader)?,
            balances_hash: decode_value(reader)?,
            proposer_order: decode_bounded::<MAX_VALIDATOR_COUNT, _>(reader)?,
            upcoming: is_extended.then(|| decode_value(reader)).transpose()?,
            membership,
            commitments: has_commitments.then(|| decode_value(reader)).transpose()?,
        })
    }
}

/// The result of one round.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Record {
    /// The summary.
    pub header: RecordHeader,
    /// The admitted transactions, in ascending order of id.
    pub entries: Vec<Entry>,
}

impl Record {
    /// Returns the index of the entry of `transaction_id`.
    pub fn find_entry_index(&self, transaction_id: TransactionId) -> Option<usize> {
        self.entries.binary_search_by_key(&transaction_id, |entry| entry.header.compute_id()).ok()
    }
}

pub(crate) fn compute_entries_root(entries: &[Entry]) -> Digest {
    merkle::compute_root(entries.iter().map(Entry::compute_leaf).collect())
}

/// A record's header with its finality certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct FinalHeader {
    /// The header.
    pub header: RecordHeader,
    /// A quorum's signatures on its hash.
    pub certificate: Certificate<Finalize>,
}

/// A record with its finality certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct FinalRecord {
    /// The record.
    pub record: Record,
    /// A quorum's signatures on its hash.
    pub certificate: Certificate<Finalize>,
}

impl FinalRecord {
    /// Returns the record without its entries.
    pub fn to_final_header(&self) -> FinalHeader {
        FinalHeader { header: self.record.header.clone(), certificate: self.certificate.clone() }
    }

    /// Returns the proof that the record contains `transaction_id`, if it does.
    pub fn prove_inclusion(&self, transaction_id: TransactionId) -> Option<InclusionProof> {
        self.prove_inclusion_with(transaction_id, &OnceLock::new())
    }

    /// Returns the proof of the configuration that the record schedules, if there is one.
    pub fn prove_applied_change(&self) -> Option<ChangeProof> {
        self.record.header.scheduled_configuration_hash?;
        let mut entries = self.record.entries.iter();
        match entries.find(|entry| entry.outcome == Outcome::Change(ChangeResult::Applied)) {
            Some(entry) => self.prove_inclusion(entry.header.compute_id()).map(ChangeProof::from),
            None => Some(ChangeProof::from_header(self.to_final_header())),
        }
    }

    /// Like [`Self::prove_inclusion`], but keeps this record's `tree` for the next call.
    pub fn prove_inclusion_with(
        &self,
        transaction_id: TransactionId,
        tree: &OnceLock<MerkleTree>,
    ) -> Option<InclusionProof> {
        let index = self.record.find_entry_index(transaction_id)?;
        let leaves = self.record.entries.iter().map(Entry::compute_leaf);
        let tree = tree.get_or_init(|| MerkleTree::from_leaves(leaves.collect()));
        Some(InclusionProof {
            final_header: self.to_final_header(),
            entry: self.record.entries[index].clone(),
            entry_index: index.try_into().ok()?,
            path: tree.get_path(index),
        })
    }
}

impl Verified<FinalRecord> {
    /// Like [`FinalRecord::prove_inclusion_with`]. `tree` must be used for no other record.
    pub fn prove_verified_inclusion(
        &self,
        transaction_id: TransactionId,
        tree: &OnceLock<MerkleTree>,
    ) -> Option<Verified<InclusionProof>> {
        self.prove_inclusion_with(transaction_id, tree).map(Verified)
    }
}

/// The proof that a final record contains an entry.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct InclusionProof {
    /// The record's header.
    pub final_header: FinalHeader,
    /// The entry.
    pub entry: Entry,
    /// Its index in the record.
    pub entry_index: u32,
    /// The Merkle siblings, lowest first.
    pub path: Vec<Digest>,
}

impl Verified<InclusionProof> {
    /// Returns the header of the record that contains the entry.
    pub fn to_verified_header(&self) -> Verified<FinalHeader> {
        Verified(self.final_header.clone())
    }
}
