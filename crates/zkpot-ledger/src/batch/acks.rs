//! Acks of a batch's members, and the receipt that consists of them (rules A7 and B3).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::decode_bounded;

use super::{Batch, MAX_MEMBER_COUNT, MemberSet, compute_batch_id, list_leaves};
use crate::claims::{Ack, MemberAcks};
use crate::{
    AttemptId, CertificateError, Committee, ConfigurationHash, Digest, Header, MAX_VALIDATOR_COUNT,
    MerkleTree, Signature, SignedDigest, Signer, Threshold, merkle,
};

const MAX_PATH_LENGTH: usize = MAX_MEMBER_COUNT.ilog2() as usize;

/// One validator's ack of some members of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct BatchAck {
    /// The signer's index in the round's committee.
    pub signer: u8,
    /// The members that the signer's manifest lists, or will. There is at least one.
    pub members: MemberSet,
    /// The signature.
    pub signature: Signature,
}

impl BatchAck {
    /// Signs an ack, or returns `None` if `signer` is not in `committee`.
    pub fn sign(
        signer: &dyn Signer,
        committee: &Committee,
        batch: &Batch,
        members: MemberSet,
    ) -> Option<Self> {
        let index = committee.find_index(&signer.get_public_key())? as u8;
        let signature = signer.sign_digest(&compute_digest(committee, batch, members));
        Some(Self { signer: index, members, signature })
    }

    /// Checks all of an ack of `batch` except its signature, which it returns.
    pub fn extract_signature(
        &self,
        committee: &Committee,
        batch: &Batch,
    ) -> Result<SignedDigest, CertificateError> {
        batch.check_rules(committee)?;
        batch.check_members(self.members)?;
        self.attach_digest(compute_digest(committee, batch, self.members), committee)
    }

    fn attach_digest(
        &self,
        digest: Digest,
        committee: &Committee,
    ) -> Result<SignedDigest, CertificateError> {
        let key = committee.get_key(self.signer.into())?;
        Ok(SignedDigest { digest, key, signature: self.signature })
    }
}

fn compute_digest(committee: &Committee, batch: &Batch, members: MemberSet) -> Digest {
    match batch.is_single() {
        true => committee.compute_digest(&Ack { transaction_id: batch.get_member_ids()[0] }),
        false => committee.compute_digest(&MemberAcks { batch_id: batch.id, members }),
    }
}

/// A quorum's promise that one member of a batch is in its round's record. It names neither the other
/// members nor the submitter.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct BatchReceipt {
    /// The transaction's header.
    pub header: Header,
    /// The configuration of its round.
    pub configuration_hash: ConfigurationHash,
    /// The hash of the submitter's key and nonce.
    pub attempt_id: AttemptId,
    /// The number of the batch's members.
    pub member_count: u8,
    /// The transaction's index among them.
    pub member_index: u8,
    /// The siblings of its id and of that leaf's ancestors in the batch's Merkle tree, lowest first.
    #[borsh(deserialize_with = "decode_bounded::<MAX_PATH_LENGTH, _>")]
    pub path: Vec<Digest>,
    /// The acks, in strictly ascending order of signer. Each includes the member.
    #[borsh(deserialize_with = "decode_bounded::<MAX_VALIDATOR_COUNT, _>")]
    pub acks: Vec<BatchAck>,
}

impl BatchReceipt {
    /// Returns the receipt of the member with `header`, or `None` if fewer than a quorum of `acks` include
    /// it. It checks no signature. The result for a single batch needs [`Self::into_single`].
    pub fn assemble(
        committee: &Committee,
        batch: &Batch,
        header: &Header,
        acks: impl IntoIterator<Item = BatchAck>,
    ) -> Option<Self> {
        let (index, member_ids) =
            (batch.find_member(&header.compute_id())?, batch.get_member_ids());
        let mut acks: Vec<_> = acks.into_iter().filter(|ack| ack.members.contains(index)).collect();
        acks.sort_by_key(|ack| ack.signer);
        acks.dedup_by_key(|ack| ack.signer);
        acks.truncate(committee.get_quorum_size());
        committee.has_reached(Threshold::Quorum, acks.len()).then(|| Self {
            header: header.clone(),
            configuration_hash: committee.get_configuration_hash(),
            attempt_id: batch.content.attempt_id,
            member_count: member_ids.len() as u8,
            member_index: index as u8,
            path: MerkleTree::from_leaves(list_leaves(member_ids)).get_path(index),
            acks,
        })
    }

    /// Checks that a quorum of `committee` has acked the header.
    pub fn verify(&self, committee: &Committee) -> Result<(), CertificateError> {
        committee.check_context(self.header.round, self.configuration_hash)?;
        committee.check_batches_admitted()?;
        let (id, index) = (self.header.compute_id(), self.member_index);
        let (leaf, count) = (Digest(id.0), self.member_count);
        let root = merkle::compute_root_from_path(leaf, index.into(), count.into(), &self.path)
            .filter(|_| self.acks.iter().all(|ack| ack.members.contains(index.into())))
            .ok_or(CertificateError::UnknownMember(id))?;
        let batch_id = compute_batch_id(self.attempt_id, count, root);
        committee
            .check_signers(self.acks.iter().map(|ack| ack.signer.into()), Threshold::Quorum)?;
        let extract_signature = |ack: &BatchAck| {
            let claim = MemberAcks { batch_id, members: ack.members };
            ack.attach_digest(committee.compute_digest(&claim), committee)
        };
        let signatures: Vec<_> =
            self.acks.iter().map(extract_signature).collect::<Result<_, _>>()?;
        let is_valid = committee.get_scheme().are_all_valid(&signatures);
        is_valid.then_some(()).ok_or(CertificateError::InvalidSignature)
    }
}
