//! Converts between single batches and the encodings of rules version 3, which lone senders keep.

use std::sync::Arc;

use super::{
    BatchAck, BatchAdmission, BatchAdmissionRequest, BatchCertificate, BatchMember, BatchReceipt,
    BatchRequest, BatchResponse, BatchVote, BatchVoteRequest, MemberSet, SignedBatchIntent,
};
use crate::claims::Ack;
use crate::{
    Admission, AdmissionCertificate, Certificate, DirectRequest, DirectResponse, Progress, Receipt,
    Signed, SignedIntent, Transaction, ValidatorSignature, VoteRequest, VoteSignature,
};

impl From<VoteSignature> for BatchVote {
    fn from(VoteSignature { signer, is_unverified, signature }: VoteSignature) -> Self {
        let verified = if is_unverified { MemberSet::EMPTY } else { MemberSet::FIRST };
        Self { signer, stored: MemberSet::FIRST, verified, signature }
    }
}

/// The vote must be on a single batch.
impl From<BatchVote> for VoteSignature {
    fn from(BatchVote { signer, verified, signature, .. }: BatchVote) -> Self {
        Self { signer, is_unverified: verified.is_empty(), signature }
    }
}

impl From<AdmissionCertificate> for BatchCertificate {
    fn from(certificate: AdmissionCertificate) -> Self {
        let AdmissionCertificate { round, configuration_hash, claim, signatures } = certificate;
        let votes = signatures.into_iter().map(Into::into).collect();
        Self { round, configuration_hash, batch: claim.into(), votes }
    }
}

impl BatchCertificate {
    /// Returns the certificate in the encoding of rules version 3, if its batch is single.
    pub fn to_single(&self) -> Option<AdmissionCertificate> {
        self.batch.is_single().then(|| AdmissionCertificate {
            round: self.round,
            configuration_hash: self.configuration_hash,
            claim: self.batch.get_claim(0),
            signatures: self.votes.iter().copied().map(Into::into).collect(),
        })
    }
}

impl From<Admission> for BatchAdmission {
    fn from(Admission { header, certificate }: Admission) -> Self {
        Self { certificate: Arc::new(certificate.into()), headers: vec![header] }
    }
}

impl BatchAdmission {
    /// Returns the admission in the encoding of rules version 3, if its batch is single.
    pub fn to_single(&self) -> Option<Admission> {
        let [header] = &self.headers[..] else { return None };
        Some(Admission { certificate: self.certificate.to_single()?, header: header.clone() })
    }
}

impl BatchReceipt {
    /// Returns the receipt in the encoding of rules version 3. Its batch must be single.
    pub fn into_single(self) -> Receipt {
        let convert_ack = |BatchAck { signer, signature, .. }| ValidatorSignature {
            signer: signer.into(),
            signature,
        };
        let certificate = Certificate {
            round: self.header.round,
            configuration_hash: self.configuration_hash,
            claim: Ack { transaction_id: self.header.compute_id() },
            signatures: self.acks.into_iter().map(convert_ack).collect(),
        };
        Receipt { header: self.header, certificate }
    }
}

impl From<DirectRequest> for BatchRequest {
    fn from(request: DirectRequest) -> Self {
        match request {
            DirectRequest::Batch(request) => request,
            DirectRequest::Vote(request) => Self::Vote(BatchVoteRequest {
                round: request.transaction.get_header().round,
                attempt: request.compute_attempt().into(),
                validator: request.validator,
                signature: request.signature,
                witnesses: request.witnesses.into_iter().map(Into::into).collect(),
                members: [BatchMember::new(0, request.transaction, None)].into(),
                relay: None,
            }),
            DirectRequest::Admission(admission) => Self::Admission(BatchAdmissionRequest {
                round: admission.header.round,
                batch: admission.certificate.claim.into(),
                admissions: [admission.into()].into(),
            }),
            DirectRequest::Intent(SignedIntent {
                round,
                attempt,
                validator,
                intent,
                signature,
            }) => Self::Intent(SignedBatchIntent {
                round,
                attempt: attempt.into(),
                members: MemberSet::FIRST,
                validator,
                intent,
                signature,
                answered: None,
            }),
        }
    }
}

/// Selects the encoding of rules version 3 wherever that can express the request. It cannot express an
/// omitted proof, a batch's certificate or `answered`.
impl From<BatchRequest> for DirectRequest {
    fn from(request: BatchRequest) -> Self {
        convert_single(&request).unwrap_or(Self::Batch(request))
    }
}

fn convert_single(request: &BatchRequest) -> Option<DirectRequest> {
    Some(match request {
        BatchRequest::Vote(request) => {
            let (attempt, [member]) = (request.attempt.get_single()?, &request.members[..]) else {
                return None;
            };
            let is_own = member.signed_header.header.sender == attempt.sender;
            let proof = member.proof.clone().filter(|_| is_own && request.relay.is_none())?;
            DirectRequest::Vote(VoteRequest {
                validator: request.validator,
                nonce: attempt.nonce,
                signature: request.signature,
                witnesses: request.witnesses.iter().copied().map(Into::into).collect(),
                transaction: Transaction { signed_header: member.signed_header.clone(), proof },
            })
        }
        BatchRequest::Admission(request) => match &request.admissions[..] {
            [admission] if request.batch.is_single() => {
                DirectRequest::Admission(admission.to_single()?)
            }
            _ => return None,
        },
        BatchRequest::Intent(signed) => {
            let SignedBatchIntent { round, validator, intent, signature, answered, .. } = *signed;
            let attempt = signed.attempt.get_single().filter(|_| answered.is_none())?;
            DirectRequest::Intent(SignedIntent { round, attempt, validator, intent, signature })
        }
    })
}

/// It keeps only the signer and the signature of a vote or an ack, so those must be checked against the
/// request's batch.
impl From<DirectResponse> for BatchResponse {
    fn from(response: DirectResponse) -> Self {
        let convert_vote = |configuration_hash, signer, is_unverified, signature| Self {
            configuration_hash: Some(configuration_hash),
            vote: Some(VoteSignature { signer, is_unverified, signature }.into()),
            pending: if is_unverified { MemberSet::FIRST } else { MemberSet::EMPTY },
            ..Self::default()
        };
        let progress = match response {
            DirectResponse::Batch(response) => return *response,
            DirectResponse::Progress(progress) => progress,
            DirectResponse::Included(proof) => {
                let configuration_hash = Some(proof.final_header.certificate.configuration_hash);
                return Self { configuration_hash, inclusion: Some(proof), ..Self::default() };
            }
        };
        match progress {
            Progress::Pending => Self::default(),
            Progress::Vote { configuration_hash, vote } => {
                convert_vote(configuration_hash, vote.signer as u8, false, vote.signature)
            }
            Progress::UnverifiedVote { configuration_hash, vote } => {
                convert_vote(configuration_hash, vote.signer as u8, true, vote.signature)
            }
            Progress::Admitted(certificate) => Self {
                configuration_hash: Some(certificate.configuration_hash),
                certificates: vec![Arc::new(certificate.into())],
                ..Self::default()
            },
            Progress::Ack { configuration_hash, ack: Signed { signer, signature, .. } } => Self {
                configuration_hash: Some(configuration_hash),
                ack: Some(BatchAck { signer: signer as u8, members: MemberSet::FIRST, signature }),
                ..Self::default()
            },
        }
    }
}
