//! The checks of one open round that need nothing but its rules.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use zkpot_ledger::claims::Vote;
use zkpot_ledger::{
    Admission, Certificate, CertificateError, Claim, Committee, Digest, DirectRequest, FinalRecord,
    HeaderError, PublicKey, RoundContext, SignatureScheme, Signed, SignedAttempt, SignedDigest,
    SignedHeader, Transaction, TransactionId, Verified,
};

use super::cache::{CachingScheme, GENERATION_SIZE};
use super::{
    AdmissionInput, CheckedAdmission, CheckedDecline, CheckedProposal, DecisionInput, RoundInput,
    SealingInput, StoreInput, VerifiedBallot, VerifiedBallotCertificate,
};
use crate::context::InvalidMessage;
use crate::round::MAX_ADMISSIONS_PER_REQUEST;
use crate::{
    BallotCertificate, DeclineReason, Event, Message, Proposal, RoundMessage, SignedBallot,
};

#[derive(Debug)]
pub(crate) struct RoundChecker {
    rules: Arc<RoundContext>,
    scheme: Arc<CachingScheme>,
    max_transactions_per_sender: usize,
    /// The transactions whose further admission certificates need no check.
    admitted_ids: Mutex<BTreeSet<TransactionId>>,
}

impl RoundChecker {
    pub(super) fn new(
        rules: Arc<RoundContext>,
        scheme: Arc<CachingScheme>,
        max_transactions_per_sender: usize,
    ) -> Self {
        Self { rules, scheme, max_transactions_per_sender, admitted_ids: Mutex::default() }
    }

    /// Notes that the replica holds an admission of `id`.
    pub fn mark_admitted(&self, id: TransactionId) {
        self.admitted_ids.lock().insert(id);
    }

    /// Returns the signatures of `event` to verify ahead of its check. One that is left out here is
    /// verified by that check.
    pub(super) fn list_signatures(&self, event: &Event) -> Vec<SignedDigest> {
        match event {
            Event::Submit { attempt, transaction, .. }
            | Event::Direct {
                request: DirectRequest::Attempt { attempt, transaction, .. }, ..
            }
            | Event::Message(_, Message::Round(_, RoundMessage::Attempt(attempt, transaction))) => {
                list_sender_signatures(attempt, transaction).into()
            }
            Event::Message(_, Message::Round(_, RoundMessage::ShortAttempt(attempt, sender))) => {
                vec![attempt.extract_signature(*sender)]
            }
            Event::Direct { request: DirectRequest::Admission(admission), .. }
            | Event::Message(_, Message::Round(_, RoundMessage::Admission(admission))) => {
                self.list_votes(admission)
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
        use RoundInput::{Admission, Decision, Sealing, Store};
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
            RoundMessage::Attempt(signed @ SignedAttempt { attempt, .. }, transaction) => {
                // Rule A6 [M]: the vote goes to the peer, which must be the attempt's gateway.
                InvalidMessage::check_sender(peer, attempt.gateway)?;
                // Rule A5 [M]: the gateway's checks are not trusted.
                let transaction = self.check_attempt(signed, transaction)?;
                Admission(AdmissionInput::Attempt(
                    attempt.compute_id(),
                    attempt.transaction_id,
                    transaction,
                ))
            }
            RoundMessage::ShortAttempt(signed @ SignedAttempt { attempt, .. }, sender) => {
                InvalidMessage::check_sender(peer, attempt.gateway)?;
                signed.verify(attempt.transaction_id, &sender, &*self.scheme)?;
                Admission(AdmissionInput::ShortAttempt(
                    attempt.compute_id(),
                    attempt.transaction_id,
                    sender,
                ))
            }
            RoundMessage::AttemptRequest(transaction_id, attempt_id) => {
                Admission(AdmissionInput::AttemptRequest(Vote { transaction_id, attempt_id }))
            }
            RoundMessage::Vote(vote) => {
                Admission(AdmissionInput::Vote(self.check_signed(peer, vote)?))
            }
            RoundMessage::Decline(transaction_id, attempt_id, reason) => {
                let vote = Vote { transaction_id, attempt_id };
                Admission(AdmissionInput::Decline(vote, self.check_decline(reason)))
            }
            RoundMessage::Admission(admission) => {
                Admission(AdmissionInput::Admission(self.check_admission(admission)?))
            }
            RoundMessage::Ack(ack) => Admission(AdmissionInput::Ack(self.check_signed(peer, ack)?)),
            RoundMessage::Pending(ids) => Admission(AdmissionInput::Pending(ids)),
            RoundMessage::Drained => Sealing(SealingInput::Drained),
            RoundMessage::Reopened => Sealing(SealingInput::Reopened),
            RoundMessage::Announcement(ids) => Sealing(SealingInput::Announcement(ids)),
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

    /// Checks all of `transaction` except its proof, and that its sender signed `attempt` for it.
    pub(super) fn check_attempt(
        &self,
        attempt: SignedAttempt,
        transaction: Transaction,
    ) -> Result<Verified<Transaction>, HeaderError> {
        // These come first, so that an event that has failed a batch always counts as invalid.
        if !self.scheme.are_all_valid(&list_sender_signatures(&attempt, &transaction)) {
            return Err(HeaderError::InvalidSignature);
        }
        let transaction = self.rules.verify_transaction_with(transaction, &*self.scheme)?;
        let header = transaction.get_header();
        attempt.verify(header.compute_id(), &header.sender, &*self.scheme)?;
        Ok(transaction)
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
        Ok(CheckedAdmission::New(header, self.check_certificate(certificate)?))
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

    fn check_decline(&self, reason: DeclineReason) -> CheckedDecline {
        match reason {
            DeclineReason::Late => CheckedDecline::Late,
            DeclineReason::Overloaded => CheckedDecline::Overloaded,
            DeclineReason::SubmissionLimit(evidence) => {
                let headers = evidence.into_iter().take(self.max_transactions_per_sender);
                let headers = headers.map_while(|header| self.rules.verify_header(header).ok());
                CheckedDecline::SubmissionLimit(headers.collect())
            }
        }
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
        self.rules.get_committee().extract_signatures(certificate).unwrap_or_default()
    }

    /// Returns the signature of a message that is its sender's own claim. The other certificates
    /// and the proposals consist of such signatures, so they are usually cached.
    fn find_sender_signature(&self, message: &RoundMessage) -> Option<SignedDigest> {
        use SignedBallot::{Finalize, Notarize, Nullify};
        let committee = self.rules.get_committee();
        match message {
            RoundMessage::Vote(signed) => committee.extract_signature(signed).ok(),
            RoundMessage::Ack(signed) => committee.extract_signature(signed).ok(),
            RoundMessage::Closed(signed) => committee.extract_signature(signed).ok(),
            RoundMessage::Manifest(signed) => committee.extract_signature(signed).ok(),
            RoundMessage::Ballot(Notarize(signed)) => committee.extract_signature(signed).ok(),
            RoundMessage::Ballot(Nullify(signed)) => committee.extract_signature(signed).ok(),
            RoundMessage::Ballot(Finalize(signed)) => committee.extract_signature(signed).ok(),
            _ => None,
        }
    }
}

fn list_sender_signatures(attempt: &SignedAttempt, transaction: &Transaction) -> [SignedDigest; 2] {
    let SignedHeader { ref header, signature } = transaction.signed_header;
    let (digest, key) = (Digest(header.compute_id().0), header.sender);
    [SignedDigest { digest, key, signature }, attempt.extract_signature(key)]
}
