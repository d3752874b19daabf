//! Edits that a recovery key signs without a network or a round, and that another key sends.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_files::FileFormat;

use crate::{
    ChainId, ChangeError, Configuration, Digest, Domain, Edit, EditList, MAX_HEADER_LENGTH,
    MemberRole, PublicKey, Round, Signature, SignatureScheme, Signer, compute_hash,
};

/// A recovery key's edits of its bank.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct RecoveryRequest {
    /// The ledger.
    pub chain_id: ChainId,
    /// The bank's key, frozen or not. The request is void once that is replaced.
    pub bank_key: PublicKey,
    /// The bank's `recovery_count`. Applying a request raises it, so a replay has no effect.
    pub recovery_count: u32,
    /// The last round that admits it.
    pub expiry_round: Round,
    /// Each is `freeze_bank`, `rotate_bank_key` or `set_recovery_key`.
    #[schema(value_type = Vec<Edit>)]
    pub edits: EditList,
}

/// A [`RecoveryRequest`] with its signature.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct SignedRecovery {
    /// The request.
    pub request: RecoveryRequest,
    /// The bank's recovery key.
    pub recovery_key: PublicKey,
    /// Its signature on the request's hash.
    pub signature: Signature,
}

impl RecoveryRequest {
    /// Returns the digest that the recovery key signs.
    pub fn compute_hash(&self) -> Digest {
        compute_hash(Domain::Recovery, self)
    }

    /// Returns this request with the signature of `recovery_key`.
    pub fn sign(self, recovery_key: &dyn Signer) -> SignedRecovery {
        let signature = recovery_key.sign_digest(&self.compute_hash());
        SignedRecovery { request: self, recovery_key: recovery_key.get_public_key(), signature }
    }
}

impl SignedRecovery {
    /// Checks that `round`, which has `configuration`, admits this request.
    pub fn check_request(
        &self,
        configuration: &Configuration,
        round: Round,
        scheme: &dyn SignatureScheme,
    ) -> Result<(), ChangeError> {
        let Self { request, recovery_key, signature } = self;
        configuration.check_terms(request.chain_id, request.expiry_round, round)?;
        if self.find_role(configuration).is_none() {
            let (recovery_key, bank_key) = (*recovery_key, request.bank_key);
            return Err(ChangeError::StaleRecovery { recovery_key, bank_key });
        }
        if !scheme.is_valid(&request.compute_hash(), recovery_key, signature) {
            return Err(ChangeError::InvalidRecoverySignature);
        }
        // Whoever withholds it could lift a later freeze of the same key.
        if let Some(edit) = request.edits.iter().find(|e| matches!(e, Edit::UnfreezeBank { .. })) {
            return Err(ChangeError::ForbiddenEdit { role: "recovery request", edit: edit.into() });
        }
        configuration.check_member_edits(recovery_key, &request.edits)
    }

    /// Returns the role of the signer, if it is the recovery key of the bank that has `bank_key` and
    /// `recovery_count`.
    pub(super) fn find_role(&self, configuration: &Configuration) -> Option<MemberRole> {
        configuration.find_role(&self.recovery_key).filter(|role| {
            let MemberRole::RecoveryKey(id) = role else { return false };
            let (bank, request) = (&configuration.banks[*id as usize], &self.request);
            (bank.public_key, bank.recovery_count)
                == (Some(request.bank_key), request.recovery_count)
        })
    }
}

impl FileFormat for SignedRecovery {
    const NAME: &'static str = "recovery request";
    const MAGIC: [u8; 8] = *b"ZKPOTRCV";
    const MAX_LENGTH: u64 = MAX_HEADER_LENGTH as u64;
}
