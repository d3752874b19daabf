//! What a passed audit has confirmed, and what it has taken on trust.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;
use zkpot_client::RecordReference;
use zkpot_ledger::{
    Body, ConfigurationHash, Entry, Outcome, ProposalResult, PublicKey, Record, RecordHash, Round,
    TransactionId,
};

use crate::ProofScope;

/// What an audit has confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AuditSummary {
    /// The first round whose transactions were checked.
    pub first_round: Round,
    /// The last round that was checked, or 0.
    pub last_round: Round,
    /// The hash of that round's record.
    pub record_hash: RecordHash,
    /// Which proofs were verified.
    pub scope: ProofScope,
    /// The transactions that were checked.
    pub transaction_count: u64,
    /// The proofs among them.
    pub proof_count: u64,
    /// The applied edits of registrars, recovery keys and banks.
    pub member_edit_count: u64,
    /// The applied proposals of operators.
    pub applied_proposal_count: u64,
    /// The submissions and registrations that did not count, because their key was frozen.
    pub frozen_count: u64,
    /// The rewards of the range, in minor currency units.
    pub total_rewards: u128,
    /// What these results rest on.
    pub trusted: Trust,
    /// What an export of release 0.1 cannot prove.
    #[serde(skip_serializing_if = "UnverifiedRegistrations::is_empty")]
    pub unverified_registrations: UnverifiedRegistrations,
    /// Why `record_hash` was not stored for later audits.
    #[serde(skip)]
    pub log_error: Option<String>,
}

impl AuditSummary {
    /// `checked_indexes` are the entries whose transactions were checked, in ascending order.
    pub(crate) fn add_record(&mut self, record: &Record, checked_indexes: &[usize]) {
        self.transaction_count += checked_indexes.len() as u64;
        let applied_proposal = record.header.get_applied_proposal();
        let mut applied_hashes =
            BTreeSet::from_iter(applied_proposal.map(|signed| signed.proposal.compute_hash()));
        for (index, Entry { header, outcome }) in record.entries.iter().enumerate() {
            match (&header.body, outcome) {
                (_, Outcome::Edited { applied_count, .. }) => {
                    self.member_edit_count += u64::from(*applied_count)
                }
                (_, Outcome::Frozen { .. }) => self.frozen_count += 1,
                (Body::Proposal(signed), Outcome::Proposal(ProposalResult::Applied)) => {
                    applied_hashes.insert(signed.proposal.compute_hash());
                }
                (Body::Approvals(body), Outcome::Proposal(ProposalResult::Applied)) => {
                    applied_hashes.insert(body.proposal_hash);
                }
                _ => {}
            }
            let Outcome::Scored { reward, .. } = outcome else { continue };
            self.total_rewards += u128::from(*reward);
            match checked_indexes.binary_search(&index) {
                Ok(_) => self.proof_count += 1,
                Err(_) => *self.trusted.unverified_proof_count.get_or_insert(0) += 1,
            }
        }
        self.applied_proposal_count += applied_hashes.len() as u64;
    }
}

/// The registrations before the range whose signatures an export of release 0.1 lacks. Only the
/// validators' certificates show that their senders made them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct UnverifiedRegistrations(pub Vec<UnverifiedRegistration>);

/// An entry of [`UnverifiedRegistrations`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct UnverifiedRegistration {
    /// The round whose record has it.
    pub round: Round,
    /// Its transaction id.
    pub id: TransactionId,
    /// The key that it names.
    pub sender: PublicKey,
}

impl UnverifiedRegistrations {
    /// Returns whether the audit verified the signature of every registration.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for UnverifiedRegistrations {
    /// Writes one line, or nothing if the list is empty.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some((first, last)) = self.0.first().zip(self.0.last()) else { return Ok(()) };
        writeln!(
            formatter,
            "Not verified: the banks' signatures on {} registrations in rounds {} to {}, which \
             release 0.1 did not export. They decide which models a holdout round admits, and rest \
             on the validators' certificates alone. --json lists them",
            self.0.len(),
            first.round,
            last.round
        )
    }
}

/// What an audit relied on without checking it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Trust {
    /// The genesis, from which the audit followed the operators' approvals.
    pub genesis_hash: ConfigurationHash,
    /// The certified record whose state the audit started from, or `None` for the genesis. The
    /// members, open proposals, balances and registrations in that state were not recomputed.
    pub state: Option<RecordReference>,
    /// The first round of this auditor's consecutive earlier full audits, which end just before the range.
    pub audited_since_round: Option<Round>,
    /// The newest of the record hashes that the auditor gave. It determines all earlier records, and
    /// later ones rest on the validators' certificates.
    pub record: Option<RecordReference>,
    /// The last round whose transactions an interrupted run of this audit had checked.
    pub resumed_round: Option<Round>,
    /// With [`ProofScope::Payments`], the submissions whose signatures and proofs were not checked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unverified_proof_count: Option<u64>,
}

impl fmt::Display for Trust {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Trusted:\n  the genesis {}", self.genesis_hash)?;
        if let Some(record) = self.state {
            writeln!(
                formatter,
                "  the members, balances and registrations after the record {record}"
            )?;
        }
        if let Some(round) = self.audited_since_round {
            writeln!(formatter, "  earlier audits of all rounds from {round} up to this range")?;
        }
        if let Some(round) = self.resumed_round {
            writeln!(formatter, "  an interrupted run's checks of the proofs up to round {round}")?;
        }
        if let Some(count) = self.unverified_proof_count {
            writeln!(
                formatter,
                "  the signatures and scores of {count} submissions that cannot affect a payment, \
                 whose proofs were not verified"
            )?;
        }
        match self.record {
            Some(record) => writeln!(formatter, "  the given record {record}"),
            None => {
                writeln!(formatter, "  that no quorum of validator keys signed another history")
            }
        }
    }
}
