//! What an auditor knows from outside the audited ledger.
//!
//! A quorum of validator keys can sign a second history in which every record is valid, but
//! transactions are added late or left out. Only evidence from the first history shows that.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;
use std::sync::Arc;

use zkpot_api::AdmissionProof;
use zkpot_client::{LedgerReader, RecordReference, can_retired_keys_sign, verify_admission};
use zkpot_ledger::{
    ChainError, Configuration, ConfigurationChain, ConfigurationHash, Ed25519, LedgerState, Record,
    RecordHash, Round, TransactionId,
};

use crate::checks::replay_round;
use crate::source::read_round;
use crate::start::Start;
use crate::{AuditError, AuditErrorKind, Export, Source};

/// A record hash from a source that the auditor trusts. Its text form is `HASH` or `ROUND:HASH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrustedRecord {
    /// The record's round, if it is known.
    pub round: Option<Round>,
    /// The record's hash.
    pub hash: RecordHash,
}

impl FromStr for TrustedRecord {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (round, hash) = text.split_once(':').map_or((None, text), |(r, hash)| (Some(r), hash));
        let round = round.map(|round| round.parse().ok().filter(|round| *round > 0).ok_or(()));
        Ok(Self {
            round: round.transpose().map_err(|()| "the round must be a positive integer")?,
            hash: hash.parse().map_err(|_| "the hash must have 64 hexadecimal digits")?,
        })
    }
}

/// How a ledger contradicts the [`Evidence`].
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum EvidenceError {
    #[error("the record has hash {actual}, but the trusted hash is {expected}")]
    WrongRecord { expected: RecordHash, actual: RecordHash },
    #[error("no available record up to this round has the trusted hash {0}")]
    UnknownRecord(RecordHash),
    #[error("the round has configuration {actual}, but this client has verified {expected}")]
    WrongConfiguration { expected: ConfigurationHash, actual: ConfigurationHash },
    #[error("a given receipt is not valid under the round's configuration: {0}")]
    InvalidReceipt(ChainError),
    #[error("the record lacks transaction {0}, although a quorum signed its receipt")]
    OmittedTransaction(TransactionId),
    #[error(
        "a hash or receipt was given for this round, which precedes the export; leave it out, or \
         export with --from-genesis"
    )]
    BeforeExport,
    #[error(
        "no record of the export has the trusted hash {0}, which may be that of an earlier round; \
         give it as ROUND:HASH, or export with --from-genesis"
    )]
    NotInExport(RecordHash),
    #[error("the export ends before this round, for which a hash or receipt was given")]
    AfterExport,
    #[error(
        "the keys that signed this round have been retired, so the export needs a trusted hash of \
         its record; `ledger export` and `ledger show` print it"
    )]
    RetiredKeys,
}

#[derive(Clone, Debug)]
enum Fact {
    /// A hash that the auditor gave.
    Record(RecordHash),
    /// A hash that the auditor's client has verified.
    LinkedRecord(RecordHash),
    Configuration(ConfigurationHash),
    Receipt(AdmissionProof),
}

/// Trusted record hashes, configurations and receipts. An audit passes only if it confirms all.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    facts: BTreeMap<Round, Vec<Fact>>,
    hashes_without_round: BTreeSet<RecordHash>,
    newest_configuration: Option<Arc<Configuration>>,
    /// The newest record that the auditor gave and the ledger has.
    newest_given_record: Option<RecordReference>,
    /// The first checked round that retired keys can have signed, and that neither a trusted hash nor
    /// a later certificate confirms.
    first_unconfirmed_round: Option<Round>,
}

impl Evidence {
    /// Requires the ledger to have this record, and so all the records before it.
    pub fn add_record(&mut self, TrustedRecord { round, hash }: TrustedRecord) {
        match round {
            Some(round) => self.add_fact(round, Fact::Record(hash)),
            None => drop(self.hashes_without_round.insert(hash)),
        }
    }

    /// Requires the ledger to have the transaction of `proof`.
    pub fn add_receipt(&mut self, proof: AdmissionProof) {
        let round = match &proof {
            AdmissionProof::Receipt(receipt) => receipt.header.round,
            AdmissionProof::BatchReceipt(receipt) => receipt.header.round,
            AdmissionProof::Inclusion(inclusion) => inclusion.final_header.header.round,
        };
        self.add_fact(round, Fact::Receipt(proof));
    }

    /// Adds the records and configurations up to `last_round` that `reader` has verified.
    pub fn add_verified_history(&mut self, reader: &LedgerReader, last_round: Round) {
        self.newest_configuration = Some(Arc::clone(reader.get_chain().get_newest()));
        let records = reader.list_confirmed_records().into_iter();
        for record in records.take_while(|record| record.round <= last_round) {
            self.add_fact(record.round, Fact::LinkedRecord(record.hash));
        }
        let chain = reader.get_chain();
        let trusted = (chain.get_trusted().activation_round, chain.get_trusted().get_hash());
        for (round, hash) in chain.get_history().iterate_hashes().chain([trusted]) {
            if round <= last_round {
                self.add_fact(round, Fact::Configuration(hash));
            }
        }
    }

    /// Checks and removes the evidence that `start` decides. The client's hashes of earlier rounds
    /// are removed too: the client links its own reads to them, and an export lacks those rounds.
    pub(crate) fn check_start(&mut self, Start { state, chain }: &Start) -> Result<(), AuditError> {
        let start = RecordReference { round: state.get_round(), hash: state.get_record_hash() };
        if start.round == 0 {
            return Ok(());
        }
        let later_facts = self.facts.split_off(&(start.round + 1));
        self.remove_hash_without_round(start);
        for (round, facts) in std::mem::replace(&mut self.facts, later_facts) {
            let describe_failure = |error: EvidenceError| AuditError::new(round, error);
            for fact in facts {
                match fact {
                    Fact::Record(expected) if round == start.round => {
                        check_hash(expected, start.hash).map_err(describe_failure)?;
                        self.add_given_record(start);
                    }
                    Fact::LinkedRecord(expected) if round == start.round => {
                        check_hash(expected, start.hash).map_err(describe_failure)?;
                    }
                    Fact::Configuration(expected) if !chain.contains_configuration(expected) => {
                        let committee = chain.get_committee(round);
                        let committee = committee.map_err(|error| AuditError::new(round, error))?;
                        let actual = committee.get_configuration_hash();
                        let error = EvidenceError::WrongConfiguration { expected, actual };
                        return Err(describe_failure(error));
                    }
                    Fact::LinkedRecord(_) | Fact::Configuration(_) => {}
                    Fact::Record(_) | Fact::Receipt(_) => self.add_fact(round, fact),
                }
            }
        }
        Ok(())
    }

    /// Checks and removes the evidence about `record`.
    pub(crate) fn check_record(
        &mut self,
        configuration: &Arc<Configuration>,
        record: &Record,
    ) -> Result<(), EvidenceError> {
        let facts = self.facts.remove(&record.header.round).unwrap_or_default();
        let reference = RecordReference::from(&record.header);
        if facts.iter().any(|fact| matches!(fact, Fact::Record(_))) {
            self.add_given_record(reference);
        }
        let is_trusted = self.remove_hash_without_round(reference)
            || facts.iter().any(|fact| matches!(fact, Fact::Record(_) | Fact::LinkedRecord(_)));
        let newest = self.newest_configuration.as_ref();
        if !is_trusted && newest.is_some_and(|newest| can_retired_keys_sign(configuration, newest))
        {
            self.first_unconfirmed_round.get_or_insert(record.header.round);
        } else {
            self.first_unconfirmed_round = None;
        }
        facts.iter().try_for_each(|fact| fact.check_record(configuration, record))
    }

    /// Checks the remaining evidence against the rounds up to `start_round` and those that follow
    /// `state`. Returns the newest record that the auditor gave.
    pub(crate) async fn check_other_rounds(
        mut self,
        source: &Source,
        start_round: Round,
        state: &LedgerState,
    ) -> Result<Option<RecordReference>, AuditError> {
        let mut round = state.get_round();
        let result = match source {
            Source::Network(reader) => {
                self.check_linked_records(reader, start_round, &mut round).await
            }
            Source::Export(_)
                if let Some((&round, _)) = self.facts.range(..=start_round).next() =>
            {
                return Err(AuditError::new(round, EvidenceError::BeforeExport));
            }
            Source::Export(export) => {
                self.check_exported_records(export, state.clone(), &mut round).await
            }
        };
        result.map_err(|kind| AuditError::new(round, kind))?;
        if let Some((&round, _)) = self.facts.first_key_value() {
            return Err(AuditError::new(round, EvidenceError::AfterExport));
        }
        if let Some(&hash) = self.hashes_without_round.first() {
            let error = match source {
                Source::Export(_) if start_round > 1 => EvidenceError::NotInExport(hash),
                _ => EvidenceError::UnknownRecord(hash),
            };
            return Err(AuditError::new(round, error));
        }
        let is_unconfirmed = self.first_unconfirmed_round.is_some_and(|r| r <= state.get_round());
        if is_unconfirmed && matches!(source, Source::Export(_)) {
            return Err(AuditError::new(state.get_round(), EvidenceError::RetiredKeys));
        }
        Ok(self.newest_given_record)
    }

    /// Sets `round` to the last round that was checked.
    async fn check_linked_records(
        &mut self,
        reader: &LedgerReader,
        start_round: Round,
        round: &mut Round,
    ) -> Result<(), AuditErrorKind> {
        if !self.hashes_without_round.is_empty() {
            let final_round = reader.fetch_final_round().await?.value;
            for other_round in (*round + 1..=final_round).chain(1..=start_round) {
                if self.hashes_without_round.is_empty() {
                    break;
                }
                *round = other_round.max(*round);
                let hash = reader.fetch_record_hash(other_round).await?;
                self.remove_hash_without_round(RecordReference { round: other_round, hash });
            }
        }
        while self.hashes_without_round.is_empty()
            && let Some((&next_round, _)) = self.facts.first_key_value()
        {
            *round = next_round;
            let final_record = reader.fetch_record(next_round).await?;
            self.check_record(&reader.get_configuration(next_round), &final_record.record)?;
        }
        Ok(())
    }

    /// Sets `round` to the last round that was checked.
    async fn check_exported_records(
        &mut self,
        export: &Export,
        mut state: LedgerState,
        round: &mut Round,
    ) -> Result<(), AuditErrorKind> {
        while *round < *export.get_rounds().end()
            && !(self.facts.is_empty() && self.hashes_without_round.is_empty())
        {
            *round += 1;
            let data = read_round(export.get_round_path(*round)).await?;
            let replayed = replay_round(&mut state, data, None)?;
            self.check_record(replayed.context.get_configuration(), &replayed.record)?;
        }
        Ok(())
    }

    /// Returns whether the auditor gave the hash of `record` without a round.
    fn remove_hash_without_round(&mut self, record: RecordReference) -> bool {
        let is_given = self.hashes_without_round.remove(&record.hash);
        if is_given {
            self.add_given_record(record);
        }
        is_given
    }

    fn add_given_record(&mut self, record: RecordReference) {
        let records = self.newest_given_record.into_iter().chain([record]);
        self.newest_given_record = records.max_by_key(|record| record.round);
    }

    fn add_fact(&mut self, round: Round, fact: Fact) {
        self.facts.entry(round).or_default().push(fact);
    }
}

impl Fact {
    fn check_record(
        &self,
        configuration: &Arc<Configuration>,
        record: &Record,
    ) -> Result<(), EvidenceError> {
        match *self {
            Self::Record(expected) | Self::LinkedRecord(expected) => {
                check_hash(expected, record.header.compute_hash())
            }
            Self::Configuration(expected) => {
                let actual = configuration.get_hash();
                let error = EvidenceError::WrongConfiguration { expected, actual };
                (actual == expected).then_some(()).ok_or(error)
            }
            Self::Receipt(ref proof) => {
                let chain = ConfigurationChain::new(Arc::clone(configuration), &Ed25519);
                let header =
                    verify_admission(&chain, proof).map_err(EvidenceError::InvalidReceipt)?;
                let id = header.compute_id();
                record.find_entry_index(id).ok_or(EvidenceError::OmittedTransaction(id))?;
                let AdmissionProof::Inclusion(inclusion) = proof else { return Ok(()) };
                let expected = inclusion.final_header.header.compute_hash();
                check_hash(expected, record.header.compute_hash())
            }
        }
    }
}

fn check_hash(expected: RecordHash, actual: RecordHash) -> Result<(), EvidenceError> {
    (actual == expected).then_some(()).ok_or(EvidenceError::WrongRecord { expected, actual })
}
