//! The checks of one active round that need nothing but its rules.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use zkpot_ledger::{
    Certificate, CertificateError, Claim, Committee, FinalRecord, MemberSet, PublicKey,
    RoundContext, Signed, SignedDigest, TransactionId, Verified,
};

use super::cache::{CachingScheme, GENERATION_SIZE};
use super::input::{
    CheckedProposal, DecisionInput, RoundInput, SealingInput, StoreInput, VerifiedBallot,
    VerifiedBallotCertificate,
};
use crate::id_set::MAX_BUCKET_COUNT;
use crate::invalid_message::InvalidMessage;
use crate::message::{
    BallotCertificate, MAX_ADMISSIONS_PER_REQUEST, Proposal, RoundMessage, SignedBallot,
};

#[derive(Debug)]
pub(crate) struct RoundChecker {
    pub(super) rules: Arc<RoundContext>,
    pub(super) scheme: Arc<CachingScheme>,
    pub(super) own_key: PublicKey,
    /// The transactions whose further admission certificates need no check.
    admitted_ids: Mutex<BTreeSet<TransactionId>>,
}

impl RoundChecker {
    pub(super) fn new(
        rules: Arc<RoundContext>,
        scheme: Arc<CachingScheme>,
        own_key: PublicKey,
    ) -> Self {
        Self { rules, scheme, own_key, admitted_ids: Mutex::default() }
    }

    /// Notes that the replica holds an admission of `id`.
    pub fn mark_admitted(&self, id: TransactionId) {
        self.admitted_ids.lock().insert(id);
    }

    /// Returns the indices of those of `ids`, at most one batch's, that the replica has not admitted.
    pub(super) fn find_unadmitted(&self, ids: &[TransactionId]) -> MemberSet {
        let admitted_ids = self.admitted_ids.lock();
        (0..ids.len()).filter(|index| !admitted_ids.contains(&ids[*index])).collect()
    }

    /// Returns the signatures that finalize those `records`, from this round on, that have this
    /// round's configuration.
    pub(super) fn list_finality_signatures(&self, records: &[FinalRecord]) -> Vec<SignedDigest> {
        let own = self.rules.get_committee();
        let certificates = records.iter().map(|record| &record.certificate);
        let signatures = certificates.filter(|entry| entry.round >= own.get_round()).map(|entry| {
            let configuration = Arc::clone(own.get_configuration());
            Committee::new(entry.round, configuration, own.get_scheme()).extract_signatures(entry)
        });
        signatures.flatten().flatten().take(GENERATION_SIZE).collect()
    }

    pub(super) fn check_message(
        &self,
        peer: PublicKey,
        message: RoundMessage,
    ) -> Result<RoundInput, InvalidMessage> {
        use RoundInput::{Decision, Sealing, Store};
        Ok(match message {
            RoundMessage::IdSetRequest(hash) => Store(StoreInput::IdSetRequest(hash)),
            RoundMessage::IdSet(ids) => Store(StoreInput::IdSet(ids)),
            RoundMessage::DifferenceRequest(request) => {
                InvalidMessage::check_id_count(request.fingerprints.len(), MAX_BUCKET_COUNT)?;
                Store(StoreInput::DifferenceRequest(request))
            }
            RoundMessage::Difference(difference) => Store(StoreInput::Difference(difference)),
            RoundMessage::AdmissionRequest(ids) => {
                InvalidMessage::check_id_count(ids.len(), MAX_ADMISSIONS_PER_REQUEST)?;
                Store(StoreInput::AdmissionRequest(ids))
            }
            RoundMessage::Admissions(admissions) => {
                InvalidMessage::check_id_count(admissions.len(), MAX_ADMISSIONS_PER_REQUEST)?;
                let admissions = admissions.into_iter().map(Into::into);
                Store(StoreInput::Admissions(self.check_admissions(admissions)?))
            }
            RoundMessage::BatchAdmissions(admissions) => {
                let header_count = admissions.iter().map(|entry| entry.headers.len().max(1)).sum();
                InvalidMessage::check_id_count(header_count, MAX_ADMISSIONS_PER_REQUEST)?;
                Store(StoreInput::Admissions(self.check_admissions(admissions.into_iter())?))
            }
            _ if self.rules.get_committee().find_index(&peer).is_none() => {
                return Err(InvalidMessage::NotInCommittee);
            }
            RoundMessage::Inventory(ids) => Store(StoreInput::Inventory(ids)),
            RoundMessage::InventoryHash(hash) => Store(StoreInput::InventoryHash(hash)),
            RoundMessage::Reopened => Sealing(SealingInput::Reopened),
            RoundMessage::Behind(wait_ms) => {
                Sealing(SealingInput::Behind(Duration::from_millis(wait_ms.into())))
            }
            RoundMessage::Announcement(inner) => Sealing(SealingInput::Announcement(inner)),
            RoundMessage::Closed(closed) => {
                Sealing(SealingInput::Closed(self.check_signed(peer, closed)?))
            }
            RoundMessage::ClosedCertificate(certificate) => {
                Sealing(SealingInput::ClosedCertificate(self.check_certificate(certificate)?))
            }
            RoundMessage::Manifest(manifest) => {
                Sealing(SealingInput::Manifest(self.check_signed(peer, manifest)?))
            }
            RoundMessage::Proposal(view, proposal) => {
                Decision(DecisionInput::Proposal(view, self.check_proposal(proposal)?))
            }
            RoundMessage::Ballot(ballot) => {
                Decision(DecisionInput::Ballot(self.check_ballot(peer, ballot)?))
            }
            RoundMessage::BallotCertificate(certificate) => {
                Decision(DecisionInput::Certificate(self.check_ballot_certificate(certificate)?))
            }
            RoundMessage::Candidate(hash) => Decision(DecisionInput::Candidate(hash)),
        })
    }

    /// Checks that `signed` is a valid claim of `signer` about this round.
    pub fn check_signed<C: Claim>(
        &self,
        signer: PublicKey,
        signed: Signed<C>,
    ) -> Result<Verified<Signed<C>>, InvalidMessage> {
        let committee = self.rules.get_committee();
        InvalidMessage::check_sender(signer, committee.get_key(signed.signer)?)?;
        Ok(signed.verify(committee, &*self.scheme)?)
    }

    pub fn check_ballot(
        &self,
        signer: PublicKey,
        ballot: SignedBallot,
    ) -> Result<VerifiedBallot, InvalidMessage> {
        use VerifiedBallot::{Finalize, Notarize, Nullify};
        match ballot {
            SignedBallot::Notarize(signed) => self.check_signed(signer, signed).map(Notarize),
            SignedBallot::Nullify(signed) => self.check_signed(signer, signed).map(Nullify),
            SignedBallot::Finalize(signed) => self.check_signed(signer, signed).map(Finalize),
        }
    }

    pub fn check_ballot_certificate(
        &self,
        certificate: BallotCertificate,
    ) -> Result<VerifiedBallotCertificate, CertificateError> {
        use BallotCertificate::{Finalize, Notarize, Nullify};
        Ok(VerifiedBallotCertificate(match certificate {
            Notarize(inner) => Notarize(self.check_certificate(inner)?.into_inner()),
            Nullify(inner) => Nullify(self.check_certificate(inner)?.into_inner()),
            Finalize(inner) => Finalize(self.check_certificate(inner)?.into_inner()),
        }))
    }

    pub fn check_certificate<C: Claim>(
        &self,
        certificate: Certificate<C>,
    ) -> Result<Verified<Certificate<C>>, CertificateError> {
        certificate.verify(self.rules.get_committee(), &*self.scheme)
    }

    fn check_proposal(&self, proposal: Proposal) -> Result<CheckedProposal, CertificateError> {
        let manifests = match proposal {
            Proposal::Notarized(record_hash) => return Ok(CheckedProposal::Notarized(record_hash)),
            Proposal::Fresh(manifests) => manifests,
        };
        if !manifests.is_sorted_by(|left, right| left.signer < right.signer) {
            return Err(CertificateError::UnorderedSigners);
        }
        let committee = self.rules.get_committee();
        let manifests = manifests.into_iter().map(|entry| entry.verify(committee, &*self.scheme));
        manifests.collect::<Result<_, _>>().map(CheckedProposal::Fresh)
    }

    /// Returns the signature of a message that is its sender's own claim. The other certificates
    /// and the proposals consist of such signatures, so they are usually cached.
    pub(super) fn find_sender_signature(&self, message: &RoundMessage) -> Option<SignedDigest> {
        use SignedBallot::{Finalize, Notarize, Nullify};
        let committee = self.rules.get_committee();
        match message {
            RoundMessage::Closed(signed) => committee.extract_signature(signed).ok(),
            RoundMessage::Manifest(signed) => committee.extract_signature(signed).ok(),
            RoundMessage::Ballot(Notarize(signed)) => committee.extract_signature(signed).ok(),
            RoundMessage::Ballot(Nullify(signed)) => committee.extract_signature(signed).ok(),
            RoundMessage::Ballot(Finalize(signed)) => committee.extract_signature(signed).ok(),
            _ => None,
        }
    }
}
