//! Reads a change and its approvals from files or from the ledger.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use clap::Args;
use zkpot_api::ProposalStatus;
use zkpot_client::{ReadError, Session};
use zkpot_governance::{ChangeDraft, Subject};
use zkpot_ledger::{
    Approval, Digest, Ed25519, OpenProposal, PublicKey, SignatureScheme, SignedProposal,
};

/// A change with the approvals that count. Validators refuse a change that has any other.
pub struct Draft {
    pub file: ChangeDraft,
    /// The keys of the approvals that were removed.
    pub dropped_keys: BTreeSet<PublicKey>,
    /// Whether it was read from a file, which may be older than a competing change.
    is_from_file: bool,
}

impl From<ChangeDraft> for Draft {
    fn from(file: ChangeDraft) -> Self {
        Self { file, dropped_keys: BTreeSet::new(), is_from_file: false }
    }
}

impl Draft {
    pub fn from_open_proposal(open: OpenProposal, session: &Session) -> Self {
        let SignedProposal { proposal, approvals } = open.signed;
        let chain = session.get_reader().get_chain();
        let mut file = ChangeDraft::new(Subject::Proposal(proposal), chain.get_newest());
        file.merge_approvals(approvals);
        file.adopt_operators(chain.get_newest());
        file.into()
    }

    /// Adds the approvals that the ledger holds, keeps only those of present operators, and returns the
    /// ledger's status of the proposal.
    pub async fn merge_status(
        &mut self,
        session: &Session,
    ) -> Result<Option<ProposalStatus>, ReadError> {
        let chain = session.get_reader().get_chain();
        // The command may have waited for the change that this one corrects.
        if !self.is_from_file {
            let file = ChangeDraft::new(self.file.subject.clone(), chain.get_newest());
            self.file.approvals = std::mem::replace(&mut self.file, file).approvals;
        }
        self.dropped_keys.extend(self.file.adopt_operators(chain.get_newest()));
        let Subject::Proposal(proposal) = &self.file.subject else { return Ok(None) };
        let status = fetch_status(session, proposal.compute_hash()).await?;
        if let Some(ProposalStatus::Open(open)) = &status {
            self.file.merge_approvals(open.signed.approvals.iter().copied());
            self.file.adopt_operators(chain.get_newest());
        }
        Ok(status)
    }
}

pub async fn fetch_status(
    session: &Session,
    hash: Digest,
) -> Result<Option<ProposalStatus>, ReadError> {
    let reader = session.get_reader();
    reader
        .fetch_proposal(reader.fetch_final_round().await?.require_confirmation()?.value, hash)
        .await
}

pub async fn fetch_open_proposal(session: &Session, hash: Digest) -> anyhow::Result<OpenProposal> {
    match fetch_status(session, hash).await? {
        Some(ProposalStatus::Open(open)) => Ok(open),
        Some(ProposalStatus::Closed(closed)) => bail!(super::review::describe_closure(closed)),
        None => bail!(
            "the ledger has no proposal {hash}; it has expired or was retracted, or its round is not \
             final yet"
        ),
    }
}

pub fn describe_dropped_key(key: &PublicKey) -> String {
    format!("Dropped an approval of key {key}, which is invalid or not an operator's")
}

#[derive(Args)]
pub struct ChangeFiles {
    /// The change. The approvals of several files of the same change are combined.
    #[arg(required = true, value_name = "CHANGE")]
    paths: Vec<PathBuf>,
}

impl ChangeFiles {
    /// Returns the change with one valid approval per key.
    pub fn read_draft(&self) -> anyhow::Result<Draft> {
        let mut draft = Draft::from(ChangeDraft::load_file(&self.paths[0])?);
        draft.is_from_file = true;
        draft.file.approvals.clear();
        let expected = draft.file.subject.compute_hash();
        for path in &self.paths {
            let (file, path) = (ChangeDraft::load_file(path)?, path.display());
            let actual = file.subject.compute_hash();
            ensure!(actual == expected, "{path}: the change is {actual}, expected {expected}");
            let is_valid = |Approval { operator_key, signature }: &Approval| {
                Ed25519.is_valid(&expected, operator_key, signature)
            };
            let (valid, invalid): (Vec<_>, Vec<_>) = file.approvals.into_iter().partition(is_valid);
            draft.file.merge_approvals(valid);
            draft.dropped_keys.extend(invalid.iter().map(|approval| approval.operator_key));
        }
        Ok(draft)
    }
}

#[derive(Args)]
pub struct ChangeSource {
    /// The hash of an open proposal, or the files of one change.
    #[arg(required = true, value_name = "HASH_OR_FILE")]
    sources: Vec<PathBuf>,
}

impl ChangeSource {
    /// Returns the hash that stands in place of files. A prefix is not accepted, because a proposer can make
    /// two proposals that share one.
    pub fn find_hash(&self) -> Option<Digest> {
        let [path] = &self.sources[..] else { return None };
        path.to_str()?.parse().ok()
    }

    pub async fn load_draft(&self, session: &Session) -> anyhow::Result<Draft> {
        let Some(hash) = self.find_hash() else {
            let is_prefix = |text: &str| text.bytes().all(|byte| byte.is_ascii_hexdigit());
            let path = &self.sources[0];
            ensure!(
                path.exists() || !path.to_str().is_some_and(is_prefix),
                "{path:?} is neither a file nor the 64 hexadecimal digits of a proposal's hash"
            );
            return ChangeFiles { paths: self.sources.clone() }.read_draft();
        };
        Ok(Draft::from_open_proposal(fetch_open_proposal(session, hash).await?, session))
    }
}
