//! A Byzantine validator's responses to banks.

use std::sync::{Arc, RwLock};

use rand::seq::IndexedRandom;
use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::claims::{Ack, Finalize, UnverifiedVote, Vote};
use zkpot_ledger::{
    AdmissionCertificate, AttemptId, Certificate, Claim, Committee, Configuration,
    ConfigurationHash, DirectRequest, DirectResponse, Ed25519, FinalRecord, Header, LedgerState,
    Progress, PublicKey, SecretKey, Signed, ValidatorSignature, VoteSignature,
};

use super::false_batch_responses::{BATCH_LIE_COUNT, BatchForger};
use crate::workload::ClientBehavior;

const FALSE_ERROR_CODES: [ErrorCode; 7] = [
    ErrorCode::Late,
    ErrorCode::InvalidProof,
    ErrorCode::UnknownBank,
    ErrorCode::SubmissionLimit,
    ErrorCode::NoQuorum,
    ErrorCode::Overloaded,
    ErrorCode::OutcomeUnknown,
];

pub struct ResponseForger {
    genesis: Arc<Configuration>,
    key: SecretKey,
    behavior: RwLock<Option<ClientBehavior>>,
}

impl ResponseForger {
    pub fn new(genesis: Arc<Configuration>, key: SecretKey) -> Self {
        Self { genesis, key, behavior: RwLock::new(None) }
    }

    pub fn set_behavior(&self, behavior: Option<ClientBehavior>) {
        *self.behavior.write().expect("no holder panics") = behavior;
    }

    /// Returns the behavior towards `client`. The run's own auditor always gets true answers.
    pub fn get_behavior(&self, client: &PublicKey) -> Option<ClientBehavior> {
        let behavior = *self.behavior.read().expect("no holder panics");
        behavior.filter(|_| self.genesis.find_bank_id(client).is_some())
    }

    /// Returns a validly signed vote or ack, without any check of `request`.
    pub fn sign_unchecked(
        &self,
        request: &DirectRequest,
        has_verdict: bool,
    ) -> Option<DirectResponse> {
        let committee = self.get_committee(request);
        if let DirectRequest::Batch(request) = request {
            let forger = BatchForger { key: &self.key, committee: &committee, request };
            return Some(DirectResponse::Batch(forger.sign_unchecked(has_verdict)?.into()));
        }
        let configuration_hash = committee.get_configuration_hash();
        let claim = build_vote(request);
        Some(DirectResponse::Progress(match request {
            DirectRequest::Vote(_) if has_verdict => {
                Progress::Vote { configuration_hash, vote: self.sign_claim(&committee, claim)? }
            }
            DirectRequest::Vote(_) => {
                let vote = self.sign_claim(&committee, UnverifiedVote(claim))?;
                Progress::UnverifiedVote { configuration_hash, vote }
            }
            DirectRequest::Admission(_) => {
                let ack =
                    self.sign_claim(&committee, Ack { transaction_id: claim.transaction_id })?;
                Progress::Ack { configuration_hash, ack }
            }
            _ => return None,
        }))
    }

    /// Returns a random false response or error. None of them counts toward a quorum.
    pub fn draw_lie(&self, request: &DirectRequest) -> Result<DirectResponse, ApiError> {
        let response = match request {
            DirectRequest::Batch(batch_request) if rand::random_bool(0.8) => {
                let committee = &self.get_committee(request);
                let forger = BatchForger { key: &self.key, committee, request: batch_request };
                let response = forger.forge_response(rand::random_range(0..BATCH_LIE_COUNT));
                response.map(|response| DirectResponse::Batch(response.into()))
            }
            _ => self.forge_response(request),
        };
        response.ok_or_else(draw_false_error)
    }

    fn get_committee(&self, request: &DirectRequest) -> Committee {
        Committee::new(request.get_round(), Arc::clone(&self.genesis), &Ed25519)
    }

    /// Returns the entry of the requested transaction in a record with the false `signatures`.
    fn forge_inclusion(
        &self,
        request: &DirectRequest,
        signatures: Vec<ValidatorSignature>,
    ) -> Option<DirectResponse> {
        let header = match request {
            DirectRequest::Vote(request) => request.transaction.get_header(),
            DirectRequest::Admission(admission) => &admission.header,
            DirectRequest::Intent(_) | DirectRequest::Batch(_) => return None,
        };
        let state = LedgerState::from_genesis(Arc::clone(&self.genesis));
        let (mut record, _) = state.build_record([&Header { round: 1, ..header.clone() }]).ok()?;
        (record.header.round, record.entries[0].header) = (header.round, header.clone());
        let certificate = Certificate {
            round: header.round,
            configuration_hash: record.header.configuration_hash,
            claim: Finalize { view: 0, record_hash: record.header.compute_hash() },
            signatures,
        };
        let proof = FinalRecord { record, certificate }.prove_inclusion(header.compute_id())?;
        Some(DirectResponse::Included(proof.into()))
    }

    fn forge_response(&self, request: &DirectRequest) -> Option<DirectResponse> {
        let (committee, claim) = (self.get_committee(request), build_vote(request));
        let transaction_id = claim.transaction_id;
        let vote = self.sign_wrongly(&committee, claim)?;
        let ack = self.sign_wrongly(&committee, Ack { transaction_id })?;
        let (round, configuration_hash) =
            (committee.get_round(), committee.get_configuration_hash());
        // A forged certificate attributes one signature to a quorum of signers.
        let signers = (0..).take(committee.get_quorum_size());
        let progress = match rand::random_range(0..10) {
            0 => Progress::Vote { configuration_hash, vote },
            1 => Progress::Ack { configuration_hash, ack },
            2 => Progress::Vote { configuration_hash: ConfigurationHash(rand::random()), vote },
            3 => {
                let claim = Vote { transaction_id, attempt_id: AttemptId(rand::random()) };
                Progress::Vote { configuration_hash, vote: self.sign_claim(&committee, claim)? }
            }
            4 => Progress::Pending,
            5 => {
                let signatures = signers
                    .map(|signer| VoteSignature::new(signer, false, vote.signature))
                    .collect();
                Progress::Admitted(AdmissionCertificate {
                    round,
                    configuration_hash,
                    claim,
                    signatures,
                })
            }
            6 => {
                let signature = ack.signature;
                let signatures = signers.map(|signer| ValidatorSignature { signer, signature });
                return self.forge_inclusion(request, signatures.collect());
            }
            // An unverified vote that poses as a verified one.
            7 => {
                let signature = self.sign_claim(&committee, UnverifiedVote(claim))?.signature;
                Progress::Vote { configuration_hash, vote: Signed { signature, ..vote } }
            }
            _ => return None,
        };
        Some(DirectResponse::Progress(progress))
    }

    /// Changes the signature's scalar, so that it decodes and fails only the final equation.
    fn sign_wrongly<C: Claim>(&self, committee: &Committee, claim: C) -> Option<Signed<C>> {
        let mut signed = self.sign_claim(committee, claim)?;
        signed.signature.0[32] ^= 1;
        Some(signed)
    }

    fn sign_claim<C: Claim>(&self, committee: &Committee, claim: C) -> Option<Signed<C>> {
        Some(committee.sign_claim(&self.key, claim)?.into_inner())
    }
}

pub fn draw_false_error() -> ApiError {
    ApiError::new(*FALSE_ERROR_CODES.choose(&mut rand::rng()).expect("there are codes"), "forged")
}

fn build_vote(request: &DirectRequest) -> Vote {
    match request {
        DirectRequest::Vote(request) => request.compute_attempt().compute_claim(),
        _ => Vote {
            transaction_id: request.get_transaction_id(),
            attempt_id: AttemptId(rand::random()),
        },
    }
}
