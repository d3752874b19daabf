//! The validators of one round: who may sign, and how many make a quorum.

use std::sync::Arc;

use crate::{
    Certificate, Claim, Configuration, ConfigurationHash, Digest, PublicKey, Round,
    SignatureScheme, Signed, SignedDigest, Signer, Threshold, TransactionId, ValidatorSignature,
    Verified, compute_hash,
};

/// A validator's index in one configuration.
pub type ValidatorIndex = u16;

/// Returns f, the number of faulty validators that `validator_count` validators tolerate.
pub const fn get_fault_limit(validator_count: usize) -> usize {
    validator_count.saturating_sub(1) / 3
}

/// Returns q = n - f. Any two quorums share at least one correct validator.
pub const fn get_quorum_size(validator_count: usize) -> usize {
    validator_count - get_fault_limit(validator_count)
}

/// Returns how many shards beyond those that decoding needs must exist before anything is deleted:
/// f for lying validators, and half as many for lost disks.
pub const fn get_required_spare_count(validator_count: usize) -> usize {
    let fault_limit = get_fault_limit(validator_count);
    fault_limit + fault_limit.div_ceil(2)
}

/// Why a signed claim or a certificate is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CertificateError {
    #[error("signed for round {actual}, expected round {expected}")]
    WrongRound { expected: Round, actual: Round },
    #[error("signed under configuration {actual}, expected {expected}")]
    WrongConfiguration { expected: ConfigurationHash, actual: ConfigurationHash },
    #[error("signer index {signer} is out of range for {validator_count} validators")]
    UnknownSigner { signer: ValidatorIndex, validator_count: usize },
    #[error("signers are repeated or not in ascending order")]
    UnorderedSigners,
    #[error("{actual} signatures, expected at least {expected}")]
    TooFewSignatures { expected: usize, actual: usize },
    #[error("{actual} signers have verified the proof, expected at least {expected}")]
    TooFewVerifiedVotes { expected: usize, actual: usize },
    #[error("a validator signature is invalid")]
    InvalidSignature,
    #[error("a batch needs rules version 4, but the round has version {0}")]
    BatchNotAdmitted(u32),
    #[error("transaction {0} is not a member of the batch, or is repeated")]
    UnknownMember(TransactionId),
    #[error("a signature covers a member that its batch lacks, or no member")]
    InvalidMemberSet,
}

/// The validators of one round.
#[derive(Clone, Debug)]
pub struct Committee {
    round: Round,
    configuration: Arc<Configuration>,
    scheme: &'static dyn SignatureScheme,
}

impl Committee {
    /// Creates the committee of `round`, which `configuration` must govern.
    pub fn new(
        round: Round,
        configuration: Arc<Configuration>,
        scheme: &'static dyn SignatureScheme,
    ) -> Self {
        Self { round, configuration, scheme }
    }

    /// Returns the round.
    pub fn get_round(&self) -> Round {
        self.round
    }

    /// Returns the round's configuration.
    pub fn get_configuration(&self) -> &Arc<Configuration> {
        &self.configuration
    }

    /// Returns the hash of the round's configuration.
    pub fn get_configuration_hash(&self) -> ConfigurationHash {
        self.configuration.get_hash()
    }

    /// Returns the scheme that verifies signatures.
    pub fn get_scheme(&self) -> &'static dyn SignatureScheme {
        self.scheme
    }

    /// Returns n.
    pub fn get_validator_count(&self) -> usize {
        self.configuration.validators.len()
    }

    /// Returns f.
    pub fn get_fault_limit(&self) -> usize {
        get_fault_limit(self.get_validator_count())
    }

    /// Returns q.
    pub fn get_quorum_size(&self) -> usize {
        get_quorum_size(self.get_validator_count())
    }

    /// Returns how many members reach `threshold`.
    pub fn get_required_count(&self, threshold: Threshold) -> usize {
        threshold.get_required_count(self.get_validator_count())
    }

    /// Returns whether `count` distinct members reach `threshold`.
    pub fn has_reached(&self, threshold: Threshold, count: usize) -> bool {
        threshold.is_reached(count, self.get_validator_count())
    }

    /// Returns the index of the validator that holds `key`.
    pub fn find_index(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        self.configuration.find_validator_index(key)
    }

    /// Returns the key of the validator at index `signer`.
    pub fn get_key(&self, signer: ValidatorIndex) -> Result<PublicKey, CertificateError> {
        let validator = self.configuration.validators.get(usize::from(signer));
        validator.map(|validator| validator.public_key).ok_or(CertificateError::UnknownSigner {
            signer,
            validator_count: self.get_validator_count(),
        })
    }

    /// Signs `claim`, or returns `None` if `signer` is not a member.
    pub fn sign_claim<C: Claim>(
        &self,
        signer: &dyn Signer,
        claim: C,
    ) -> Option<Verified<Signed<C>>> {
        Some(Verified(Signed {
            round: self.round,
            signer: self.find_index(&signer.get_public_key())?,
            signature: signer.sign_digest(&self.compute_digest(&claim)),
            claim,
        }))
    }

    /// Checks one member's signature.
    pub fn verify_signed<C: Claim>(
        &self,
        signed: Signed<C>,
    ) -> Result<Verified<Signed<C>>, CertificateError> {
        signed.verify(self, self.scheme)
    }

    /// Checks that a quorum of distinct members signed the certificate's claim.
    pub fn verify_certificate<C: Claim>(
        &self,
        certificate: Certificate<C>,
    ) -> Result<Verified<Certificate<C>>, CertificateError> {
        certificate.verify(self, self.scheme)
    }

    /// Checks all of `signed` except its signature, which it returns.
    pub fn extract_signature<C: Claim>(
        &self,
        signed: &Signed<C>,
    ) -> Result<SignedDigest, CertificateError> {
        self.check_round(signed.round)?;
        let (digest, key) = (self.compute_digest(&signed.claim), self.get_key(signed.signer)?);
        Ok(SignedDigest { digest, key, signature: signed.signature })
    }

    /// Checks all of `certificate` except its signatures, which it returns.
    pub fn extract_signatures<C: Claim>(
        &self,
        certificate: &Certificate<C>,
    ) -> Result<Vec<SignedDigest>, CertificateError> {
        self.check_context(certificate.round, certificate.configuration_hash)?;
        self.check_signers(
            certificate.signatures.iter().map(|entry| entry.signer),
            Threshold::Quorum,
        )?;
        let digest = self.compute_digest(&certificate.claim);
        let extract = |&ValidatorSignature { signer, signature }| {
            Ok(SignedDigest { digest, key: self.get_key(signer)?, signature })
        };
        certificate.signatures.iter().map(extract).collect()
    }

    /// Checks that a certificate names this committee's round and configuration.
    pub(crate) fn check_context(
        &self,
        round: Round,
        actual: ConfigurationHash,
    ) -> Result<(), CertificateError> {
        self.check_round(round)?;
        let expected = self.get_configuration_hash();
        if actual != expected {
            return Err(CertificateError::WrongConfiguration { expected, actual });
        }
        Ok(())
    }

    /// Checks that `signers` are in strictly ascending order, and reach `threshold`.
    pub(crate) fn check_signers(
        &self,
        signers: impl ExactSizeIterator<Item = ValidatorIndex>,
        threshold: Threshold,
    ) -> Result<(), CertificateError> {
        let (expected, actual) = (self.get_required_count(threshold), signers.len());
        if actual < expected {
            return Err(CertificateError::TooFewSignatures { expected, actual });
        }
        if !signers.is_sorted_by(|left, right| left < right) {
            return Err(CertificateError::UnorderedSigners);
        }
        Ok(())
    }

    fn check_round(&self, actual: Round) -> Result<(), CertificateError> {
        if actual != self.round {
            return Err(CertificateError::WrongRound { expected: self.round, actual });
        }
        Ok(())
    }

    pub(crate) fn compute_digest<C: Claim>(&self, claim: &C) -> Digest {
        compute_claim_digest(self.get_configuration_hash(), self.round, claim)
    }
}

/// Returns the digest that a validator signs for `claim` in `round`, which `configuration_hash` governs.
pub fn compute_claim_digest<C: Claim>(
    configuration_hash: ConfigurationHash,
    round: Round,
    claim: &C,
) -> Digest {
    compute_hash(C::DOMAIN, &(configuration_hash, round, claim))
}
