//! The checks of clients' requests (rules A1 to A3, A6 and A9).

use std::collections::BTreeSet;

use zkpot_ledger::{
    BatchAdmission, BatchAdmissionRequest, BatchError, BatchMember, BatchRequest, BatchVote,
    BatchVoteRequest, CertificateError, Digest, HeaderError, MemberSet, PublicKey, Signature,
    SignatureScheme, SignedBatchIntent, SignedDigest, TransactionId,
};

use super::input::{CheckedAdmission, CheckedMember, CheckedVoteRequest, Request};
use super::round::RoundChecker;
use crate::refusal::Refusal;
use crate::response::MemberAnswers;

/// A request whose `signatures` can share a batch equation with those of other requests.
pub(super) struct PreparedRequest {
    content: PreparedContent,
    pub signatures: Vec<SignedDigest>,
}

#[allow(clippy::large_enum_variant, reason = "it lives only during a check")]
enum PreparedContent {
    Vote(BatchVoteRequest),
    Admission(Result<Vec<UnverifiedAdmission>, Refusal>),
    Intent(SignedBatchIntent),
}

/// An admission that is valid if its `votes` are.
pub(super) struct UnverifiedAdmission {
    admission: CheckedAdmission,
    pub votes: Vec<SignedDigest>,
}

impl PreparedRequest {
    /// Returns the votes of its certificates, which can likewise share an equation.
    pub fn iterate_votes(&self) -> impl Iterator<Item = &SignedDigest> {
        let admissions = match &self.content {
            PreparedContent::Admission(Ok(admissions)) => &admissions[..],
            _ => &[],
        };
        admissions.iter().flat_map(|admission| &admission.votes)
    }
}

/// What the shared equations have shown.
#[derive(Clone, Copy, Default)]
pub(super) struct SharedVerdicts {
    pub are_signatures_valid: bool,
    pub are_votes_valid: bool,
}

impl RoundChecker {
    /// The members of a batch that is not single get an equation of their own in [`Self::finish_request`],
    /// so that an invalid one costs other requests nothing.
    pub(super) fn prepare_request(&self, request: BatchRequest) -> PreparedRequest {
        let (signatures, content) = match request {
            BatchRequest::Vote(request) => {
                let mut signatures = Vec::new();
                if request.attempt.get_batch().is_single() {
                    signatures.push(request.extract_signature());
                    let members = request.members.iter().take(1);
                    let lists =
                        members.filter_map(|member| extract_signatures(member, &request).ok());
                    signatures.extend(lists.flatten());
                }
                (signatures, PreparedContent::Vote(request))
            }
            BatchRequest::Admission(request) => {
                (Vec::new(), PreparedContent::Admission(self.prepare_admission_request(request)))
            }
            BatchRequest::Intent(signed) => {
                (vec![signed.extract_signature()], PreparedContent::Intent(signed))
            }
        };
        PreparedRequest { content, signatures }
    }

    /// The signatures come before any other check, so that a request that has failed a shared equation
    /// always counts as invalid.
    pub(super) fn finish_request(
        &self,
        PreparedRequest { content, signatures }: PreparedRequest,
        verdicts: SharedVerdicts,
    ) -> Request {
        let check_signatures = || match verdicts.are_signatures_valid {
            true => Ok(()),
            false => self.check_submitter_signatures(&signatures),
        };
        match content {
            PreparedContent::Vote(request) => {
                Request::Vote(check_signatures().and_then(|()| self.check_vote_request(request)))
            }
            PreparedContent::Admission(admissions) => {
                Request::Admission(admissions.and_then(|admissions| {
                    Ok(self.verify_admissions(admissions, verdicts.are_votes_valid)?)
                }))
            }
            PreparedContent::Intent(signed) => Request::Intent(
                check_signatures()
                    .and_then(|()| self.check_addressee(signed.validator))
                    .map(|()| signed.into()),
            ),
        }
    }

    fn check_submitter_signatures(&self, signatures: &[SignedDigest]) -> Result<(), Refusal> {
        if !self.scheme.verify_uncached(signatures) {
            return Err(HeaderError::InvalidSignature.into());
        }
        Ok(())
    }

    fn check_addressee(&self, validator: PublicKey) -> Result<(), Refusal> {
        // Rule A1 [M]: a faulty validator must not collect votes with the request that it received.
        if validator != self.own_key {
            return Err(Refusal::WrongValidator { expected: self.own_key, actual: validator });
        }
        Ok(())
    }

    /// Checks all of `request` except the proofs and the time of its arrival (rule A3 [M]). The signatures
    /// of a single batch have been verified.
    fn check_vote_request(&self, request: BatchVoteRequest) -> Result<CheckedVoteRequest, Refusal> {
        self.check_addressee(request.validator)?;
        request.check_indices()?;
        request.check_relay()?;
        let batch = request.attempt.get_batch().clone();
        let mut signatures: Vec<_> =
            request.members.iter().map(|member| extract_signatures(member, &request)).collect();
        if !batch.is_single() {
            self.verify_members(request.extract_signature(), &mut signatures)?;
        }
        let witnessed = self.check_witnesses(&request)?;
        // A submitter with an outdated committee has cut other pieces, and gets `missing_proof`.
        let validator_count = self.rules.get_committee().get_validator_count();
        let relay = (request.relay).filter(|relay| {
            relay.piece.bytes.len() == relay.plan.get_piece_length(validator_count)
        });
        let mut checked = CheckedVoteRequest {
            relay,
            members: Vec::with_capacity(signatures.len()),
            answers: MemberAnswers::default(),
            senders: Vec::with_capacity(signatures.len()),
        };
        for (member, signatures) in request.members.iter().zip(signatures) {
            let (index, sender) = (usize::from(member.index), member.signed_header.header.sender);
            let (id, is_authorized) = (batch.get_member_ids()[index], signatures.is_ok());
            let result = signatures.and_then(|signatures| {
                self.check_member(member, id, &signatures, witnessed.contains(index))
            });
            let is_bank = || self.rules.get_configuration().find_bank_id(&sender).is_some();
            checked.senders.push((result.is_ok() || is_authorized && is_bank()).then_some(sender));
            match result {
                Ok(member) => checked.members.push(member),
                Err(refusal) if batch.is_single() => return Err(refusal),
                Err(refusal) => checked.answers.add_refusal(index, refusal),
            }
        }
        Ok(checked)
    }

    /// Verifies the submitter's `signature`, and replaces the entry of each member that has an invalid one.
    fn verify_members(
        &self,
        signature: SignedDigest,
        members: &mut [MemberSignatures],
    ) -> Result<(), Refusal> {
        let all: Vec<_> = members.iter().flatten().flatten().copied().chain([signature]).collect();
        if !self.scheme.verify_quickly(&all) {
            self.check_submitter_signatures(&[signature])?;
            // Bisection would cost as much for one invalid member, and five times as much for many.
            for member in members {
                if member.as_ref().is_ok_and(|signatures| !self.scheme.verify_uncached(signatures))
                {
                    *member = Err(HeaderError::InvalidSignature.into());
                }
            }
        }
        Ok(())
    }

    /// Returns the members for which the request has f + 1 witnesses.
    fn check_witnesses(&self, request: &BatchVoteRequest) -> Result<MemberSet, CertificateError> {
        if request.witnesses.is_empty() {
            return Ok(MemberSet::EMPTY);
        }
        // Rule A2 [M]: f witnesses may all be faulty.
        let (committee, batch) = (self.rules.get_committee(), request.attempt.get_batch());
        let (votes, members) = BatchVote::extract_witnesses(&request.witnesses, committee, batch)?;
        self.scheme
            .are_all_valid(&votes)
            .then_some(members)
            .ok_or(CertificateError::InvalidSignature)
    }

    /// `signatures` are the member's, and have been verified.
    fn check_member(
        &self,
        member: &BatchMember,
        id: TransactionId,
        signatures: &[SignedDigest],
        has_witnesses: bool,
    ) -> Result<CheckedMember, Refusal> {
        let BatchMember { index, signed_header, proof, .. } = member.clone();
        let header = &signed_header.header;
        let proof = proof.or_else(|| header.get_submission().is_none().then(Default::default));
        let scheme = PartlyVerifiedScheme { verified: signatures, scheme: &*self.scheme };
        self.rules.check_transaction(&signed_header, proof.as_deref(), &scheme)?;
        Ok(CheckedMember { index: index.into(), id, signed_header, proof, has_witnesses })
    }

    /// Each header must be another member's, which bounds the number of certificates to verify.
    fn prepare_admission_request(
        &self,
        BatchAdmissionRequest { batch, admissions, .. }: BatchAdmissionRequest,
    ) -> Result<Vec<UnverifiedAdmission>, Refusal> {
        let mut remaining_ids: BTreeSet<_> = batch.get_member_ids().iter().copied().collect();
        let prepare = |admission: BatchAdmission| {
            let ids = admission.compute_ids();
            match ids.iter().find(|id| !remaining_ids.remove(id)) {
                Some(id) => Err(CertificateError::UnknownMember(*id)),
                None => self.prepare_admission(admission, ids),
            }
        };
        Ok(admissions.iter().cloned().map(prepare).collect::<Result<_, _>>()?)
    }

    /// Checks the `admissions` of a peer's reply.
    pub(super) fn check_admissions(
        &self,
        admissions: impl Iterator<Item = BatchAdmission>,
    ) -> Result<Vec<CheckedAdmission>, CertificateError> {
        let prepare = |admission: BatchAdmission| {
            let ids = admission.compute_ids();
            self.prepare_admission(admission, ids)
        };
        let admissions: Vec<_> = admissions.map(prepare).collect::<Result<_, _>>()?;
        let votes: Vec<_> = admissions.iter().flat_map(|entry| &entry.votes).copied().collect();
        self.verify_admissions(admissions, self.scheme.verify_quickly(&votes))
    }

    /// `ids` are those of the headers. A certificate that admits nothing new needs no check.
    fn prepare_admission(
        &self,
        admission: BatchAdmission,
        ids: Vec<TransactionId>,
    ) -> Result<UnverifiedAdmission, CertificateError> {
        let new_indices = self.find_unadmitted(&ids);
        let votes = match new_indices.is_empty() {
            true => Vec::new(),
            false => admission.extract_signatures(&ids, self.rules.get_committee())?,
        };
        let BatchAdmission { certificate, headers } = admission;
        let members = ids.iter().copied().zip(headers).enumerate();
        let new_members = members.filter(|(index, _)| new_indices.contains(*index));
        let new_members = new_members.map(|(_, member)| member).collect();
        let admission = CheckedAdmission { certificate, ids, new_members };
        Ok(UnverifiedAdmission { admission, votes })
    }

    fn verify_admissions(
        &self,
        admissions: Vec<UnverifiedAdmission>,
        are_votes_valid: bool,
    ) -> Result<Vec<CheckedAdmission>, CertificateError> {
        let verify = |UnverifiedAdmission { admission, votes }| {
            let is_valid = are_votes_valid || self.scheme.verify_uncached(&votes);
            is_valid.then_some(admission).ok_or(CertificateError::InvalidSignature)
        };
        admissions.into_iter().map(verify).collect()
    }
}

/// The signatures of one member's sender, or why it is refused.
type MemberSignatures = Result<Vec<SignedDigest>, Refusal>;

fn extract_signatures(member: &BatchMember, request: &BatchVoteRequest) -> MemberSignatures {
    let (index, actual) = (member.index.into(), member.signed_header.header.compute_id());
    // A vote for an index must be one for the transaction that the batch names there.
    match request.attempt.get_batch().get_member_ids().get(index) {
        Some(&expected) if expected != actual => {
            return Err(BatchError::WrongHeader { index, expected, actual }.into());
        }
        _ => {}
    }
    // Rule A9 [M]: anyone who has seen a transaction could otherwise collect votes for it.
    let signatures = member.extract_signatures(actual, request.attempt.get_submitter());
    Ok(signatures.ok_or(HeaderError::InvalidSignature)?.collect())
}

/// Accepts the `verified` signatures, and passes the others to `scheme`.
#[derive(Debug)]
struct PartlyVerifiedScheme<'a> {
    verified: &'a [SignedDigest],
    scheme: &'a dyn SignatureScheme,
}

impl SignatureScheme for PartlyVerifiedScheme<'_> {
    fn is_valid(&self, digest: &Digest, key: &PublicKey, signature: &Signature) -> bool {
        self.verified.contains(&SignedDigest { digest: *digest, key: *key, signature: *signature })
            || self.scheme.is_valid(digest, key, signature)
    }
}
