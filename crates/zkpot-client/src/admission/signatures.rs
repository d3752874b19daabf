//! Collects the validators' signatures on one claim, and checks a quorum of them in one batch.

use std::collections::BTreeMap;

use zkpot_ledger::{
    Certificate, Claim, Committee, QuorumCollector, Signature, Signed, ValidatorIndex,
    ValidatorSignature, Verified,
};

#[derive(Debug)]
pub(super) struct SignatureCollector<C> {
    claim: C,
    unverified: BTreeMap<ValidatorIndex, Signature>,
    /// `Some` once a batch has failed. From then on each signature is checked alone, so that f
    /// false ones cost one failed batch in all.
    verified: Option<QuorumCollector<C>>,
    /// The signers of the false signatures that have been found and not taken.
    false_signers: Vec<ValidatorIndex>,
}

impl<C: Claim> SignatureCollector<C> {
    pub fn new(claim: C) -> Self {
        Self { claim, unverified: BTreeMap::new(), verified: None, false_signers: Vec::new() }
    }

    /// Discards the signatures, which were made for another committee.
    pub fn clear(&mut self) {
        *self = Self::new(self.claim.clone());
    }

    pub fn take_false_signers(&mut self) -> Vec<ValidatorIndex> {
        std::mem::take(&mut self.false_signers)
    }

    /// Adds what `signer` presents as its signature on the claim, and returns the certificate if
    /// this completes a quorum of valid ones.
    pub fn add_signature(
        &mut self,
        committee: &Committee,
        signer: ValidatorIndex,
        signature: Signature,
    ) -> Option<Verified<Certificate<C>>> {
        self.unverified.entry(signer).or_insert(signature);
        if self.verified.is_none() {
            if self.unverified.len() < committee.get_quorum_size() {
                return None;
            }
            if let Ok(certificate) = committee.verify_certificate(self.build_batch(committee)) {
                return Some(certificate);
            }
        }
        let (round, verified) = (committee.get_round(), self.verified.get_or_insert_default());
        std::mem::take(&mut self.unverified).into_iter().find_map(|(signer, signature)| {
            let signed = Signed { round, claim: self.claim.clone(), signer, signature };
            let signed = committee.verify_signed(signed);
            self.false_signers.extend(signed.is_err().then_some(signer));
            verified.add_claim(committee, signed.ok()?)
        })
    }

    fn build_batch(&self, committee: &Committee) -> Certificate<C> {
        let signatures = self.unverified.iter();
        Certificate {
            round: committee.get_round(),
            configuration_hash: committee.get_configuration_hash(),
            claim: self.claim.clone(),
            signatures: signatures
                .map(|(&signer, &signature)| ValidatorSignature { signer, signature })
                .collect(),
        }
    }
}
