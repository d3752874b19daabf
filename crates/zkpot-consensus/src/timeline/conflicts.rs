//! Finds the validators that sign conflicting claims in one active round.

use std::collections::BTreeMap;

use zkpot_api::{ClaimSubject, Conflict, RoundClaim, SignedClaim};
use zkpot_ledger::claims::View;
use zkpot_ledger::{Certificate, Committee, Signature, Signed, ValidatorIndex};

use crate::checker::{CheckedProposal, DecisionInput, RoundInput, SealingInput, VerifiedBallot};
use crate::message::BallotCertificate;

/// Later views are not compared, which bounds the memory that a faulty validator can occupy.
const MAX_COMPARED_VIEW: View = 127;

/// A faulty validator may send each peer only one claim. The other then arrives in a certificate or a
/// proposal, so those are compared too.
#[derive(Debug, Default)]
pub(super) struct ConflictDetector {
    first_claims: BTreeMap<(ClaimSubject, ValidatorIndex), SignedClaim>,
    conflicts: BTreeMap<ValidatorIndex, Conflict>,
}

impl ConflictDetector {
    pub fn get_count(&self) -> usize {
        self.conflicts.len()
    }

    pub fn list_conflicts(&self) -> Vec<Conflict> {
        self.conflicts.values().copied().collect()
    }

    /// Compares the signatures of `input`, which the checker has verified.
    pub fn compare_input(&mut self, input: &RoundInput, committee: &Committee) {
        use RoundClaim::{Finalize, Manifest, Notarize, Nullify};
        match input {
            RoundInput::Sealing(SealingInput::Manifest(signed)) => {
                self.compare_signed(Manifest, signed, committee);
            }
            RoundInput::Decision(DecisionInput::Proposal(_, CheckedProposal::Fresh(manifests))) => {
                manifests
                    .iter()
                    .for_each(|signed| self.compare_signed(Manifest, signed, committee));
            }
            RoundInput::Decision(DecisionInput::Ballot(ballot)) => match ballot {
                VerifiedBallot::Notarize(signed) => {
                    self.compare_signed(Notarize, signed, committee)
                }
                VerifiedBallot::Nullify(signed) => self.compare_signed(Nullify, signed, committee),
                VerifiedBallot::Finalize(signed) => {
                    self.compare_signed(Finalize, signed, committee)
                }
            },
            RoundInput::Decision(DecisionInput::Certificate(certificate)) => match &**certificate {
                BallotCertificate::Notarize(all) => self.compare_all(Notarize, all, committee),
                BallotCertificate::Nullify(all) => self.compare_all(Nullify, all, committee),
                BallotCertificate::Finalize(all) => self.compare_all(Finalize, all, committee),
            },
            _ => {}
        }
    }

    fn compare_signed<C: Copy>(
        &mut self,
        convert: fn(C) -> RoundClaim,
        signed: &Signed<C>,
        committee: &Committee,
    ) {
        self.compare_claim(signed.signer, convert(signed.claim), signed.signature, committee);
    }

    fn compare_all<C: Copy>(
        &mut self,
        convert: fn(C) -> RoundClaim,
        certificate: &Certificate<C>,
        committee: &Committee,
    ) {
        let claim = convert(certificate.claim);
        for entry in &certificate.signatures {
            self.compare_claim(entry.signer, claim, entry.signature, committee);
        }
    }

    fn compare_claim(
        &mut self,
        signer: ValidatorIndex,
        claim: RoundClaim,
        signature: Signature,
        committee: &Committee,
    ) {
        let (subject, second) = (claim.get_subject(), SignedClaim { claim, signature });
        if let ClaimSubject::Proposal(view) | ClaimSubject::Outcome(view) = subject
            && view > MAX_COMPARED_VIEW
        {
            return;
        }
        let first = *self.first_claims.entry((subject, signer)).or_insert(second);
        if first.claim != claim
            && let Ok(public_key) = committee.get_key(signer)
        {
            self.conflicts.entry(signer).or_insert(Conflict {
                public_key,
                configuration_hash: committee.get_configuration_hash(),
                round: committee.get_round(),
                first,
                second,
            });
        }
    }
}
