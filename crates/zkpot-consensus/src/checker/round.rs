//! The checks of one active round that need nothing but its rules.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use zkpot_ledger::{
    Admission, Certificate, CertificateError, Claim, Committee, Digest, DirectRequest, FinalRecord,
    HeaderError, PublicKey, RoundContext, SignatureScheme, Signed, SignedDigest, SignedHeader,
    SignedIntent, Threshold, TransactionId, Verified, VoteRequest, VoteSignature,
};

use super::cache::{CachingScheme, GENERATION_SIZE};
use super::input::{
    CheckedAdmission, CheckedProposal, CheckedVoteRequest, DecisionInput, RoundInput, SealingInput,
    StoreInput, VerifiedBallot, VerifiedBallotCertificate,
};
use crate::event::Event;
use crate::invalid_message::InvalidMessage;
use crate::message::{
    BallotCertificate, MAX_ADMISSIONS_PER_REQUEST, Message, Proposal, RoundMessage, SignedBallot,
};
use crate::refusal::Refusal;

#[derive(Debug)]
pub(crate) struct RoundChecker {
    rules: Arc<RoundContext>,
    scheme: Arc<CachingScheme>,
    own_key: PublicKey,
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

    /// Returns the signatures of `event` to verify ahead of its check. One that is left out here is
    /// verified by that check.
    pub(super) fn list_signatures(&self, event: &Event) -> Vec<SignedDigest> {
        match event {
            Event::Request { request: DirectRequest::Vote(request), .. } => {
                list_sender_signatures(request).into()
            }
            Event::Request { request: DirectRequest::Admission(admission), .. } => {
                self.list_votes(admission)
            }
            Event::Request { request: DirectRequest::Intent(intent), .. } => {
                vec![intent.extract_signature()]
            }
            Event::Message(_, Message::Round(_, RoundMessage::Admissions(admissions))) => {
                let admissions = admissions.iter().take(MAX_ADMISSIONS_PER_REQUEST);
                admissions.flat_map(|admission| self.list_votes(admission)).collect()
            }
            Event::Message(_, Message::Round(_, message)) => {
                self.find_sender_signature(message).into_iter().collect()
            }
            _ => Vec::new(),
        }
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
            RoundMessage::AdmissionRequest(ids) => {
                InvalidMessage::check_id_count(ids.len(), MAX_ADMISSIONS_PER_REQUEST)?;
                Store(StoreInput::AdmissionRequest(ids))
            }
            RoundMessage::Admissions(admissions) => {
                InvalidMessage::check_id_count(admissions.len(), MAX_ADMISSIONS_PER_REQUEST)?;
                let admissions = admissions.into_iter().map(|entry| self.check_admission(entry));
                Store(StoreInput::Admissions(admissions.collect::<Result<_, _>>()?))
            }
            _ if self.rules.get_committee().find_index(&peer).is_none() => {
                return Err(InvalidMessage::NotInCommittee);
            }
            RoundMessage::Inventory(ids) => Store(StoreInput::Inventory(ids)),
            RoundMessage::Reopened => Sealing(SealingInput::Reopened),
            RoundMessage::Behind => Sealing(SealingInput::Behind),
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

    /// Checks all of `request` except the proof and the time of its arrival (rule A3 [M]).
    pub(super) fn check_vote_request(
        &self,
        request: VoteRequest,
    ) -> Result<CheckedVoteRequest, Refusal> {
        self.check_addressed(request.validator, &list_sender_signatures(&request))?;
        let (claim, witnesses) = (request.compute_attempt().compute_claim(), request.witnesses);
        let transaction = self.rules.verify_transaction_with(request.transaction, &*self.scheme)?;
        if !witnesses.is_empty() {
            // Rule A2 [M]: f witnesses may all be faulty.
            let (threshold, committee) = (Threshold::OneCorrect, self.rules.get_committee());
            if !self.scheme.are_all_valid(&VoteSignature::extract_signatures(
                &witnesses, claim, threshold, committee,
            )?) {
                return Err(CertificateError::InvalidSignature.into());
            }
        }
        Ok(CheckedVoteRequest { claim, has_witnesses: !witnesses.is_empty(), transaction })
    }

    pub(super) fn check_intent(&self, intent: SignedIntent) -> Result<SignedIntent, Refusal> {
        self.check_addressed(intent.validator, &[intent.extract_signature()]).map(|()| intent)
    }

    /// Checks a sender's `signatures`, which name `validator`. They come before any other check, so that
    /// an event that has failed a batch always counts as invalid.
    fn check_addressed(
        &self,
        validator: PublicKey,
        signatures: &[SignedDigest],
    ) -> Result<(), Refusal> {
        if !self.scheme.are_all_valid(signatures) {
            return Err(HeaderError::InvalidSignature.into());
        }
        // Rule A1 [M]: a faulty validator must not collect votes with the request that it received.
        if validator != self.own_key {
            return Err(Refusal::WrongValidator { expected: self.own_key, actual: validator });
        }
        Ok(())
    }

    pub(super) fn check_admission(
        &self,
        Admission { header, certificate }: Admission,
    ) -> Result<CheckedAdmission, CertificateError> {
        let id = header.compute_id();
        if certificate.claim.transaction_id != id {
            return Err(CertificateError::InvalidSignature);
        }
        if self.admitted_ids.lock().contains(&id) {
            return Ok(CheckedAdmission::Held(id));
        }
        Ok(CheckedAdmission::New(
            header,
            certificate.verify(self.rules.get_committee(), &*self.scheme)?,
        ))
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

    fn list_votes(&self, Admission { certificate, .. }: &Admission) -> Vec<SignedDigest> {
        if self.admitted_ids.lock().contains(&certificate.claim.transaction_id) {
            return Vec::new();
        }
        certificate.extract_signatures(self.rules.get_committee()).unwrap_or_default()
    }

    /// Returns the signature of a message that is its sender's own claim. The other certificates
    /// and the proposals consist of such signatures, so they are usually cached.
    fn find_sender_signature(&self, message: &RoundMessage) -> Option<SignedDigest> {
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

fn list_sender_signatures(request: &VoteRequest) -> [SignedDigest; 2] {
    let SignedHeader { ref header, signature } = request.transaction.signed_header;
    let (digest, key) = (Digest(header.compute_id().0), header.sender);
    [SignedDigest { digest, key, signature }, request.extract_signature()]
}
