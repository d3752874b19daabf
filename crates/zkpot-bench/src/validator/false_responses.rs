//! A Byzantine validator's responses to banks.

use std::sync::{Arc, RwLock};

use rand::seq::IndexedRandom;
use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::claims::{Ack, Vote};
use zkpot_ledger::{
    Attempt, AttemptId, Certificate, Claim, Committee, Configuration, ConfigurationHash,
    DirectRequest, DirectResponse, Ed25519, Progress, SecretKey, Signed, ValidatorSignature,
};
use zkpot_node::{ResponseDecorator, ResponseFuture};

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

    /// Returns a random false response, or `None` for an error. None of them counts toward a quorum.
    fn forge_response(&self, request: &DirectRequest) -> Option<DirectResponse> {
        let committee = Committee::new(request.get_round(), Arc::clone(&self.genesis), &Ed25519);
        let transaction_id = request.get_transaction_id();
        let attempt_id = match request {
            DirectRequest::Attempt { attempt, transaction, .. } => {
                let sender = transaction.get_header().sender;
                Attempt::new_direct(transaction_id, sender, attempt.attempt.nonce).compute_id()
            }
            _ => AttemptId(rand::random()),
        };
        let vote = self.sign_wrongly(&committee, Vote { transaction_id, attempt_id })?;
        let ack = self.sign_wrongly(&committee, Ack { transaction_id })?;
        let configuration_hash = committee.get_configuration_hash();
        let progress = match rand::random_range(0..9) {
            0 => Progress::Vote { configuration_hash, vote },
            1 => Progress::Ack { configuration_hash, ack },
            2 => Progress::Vote { configuration_hash: ConfigurationHash(rand::random()), vote },
            3 => {
                let claim = Vote { transaction_id, attempt_id: AttemptId(rand::random()) };
                let vote = committee.sign_claim(&self.key, claim)?.into_inner();
                Progress::Vote { configuration_hash, vote }
            }
            4 => Progress::Pending,
            5 => Progress::Admitted(forge_certificate(&committee, vote)),
            6 => return Some(DirectResponse::Saved(forge_certificate(&committee, ack))),
            _ => return None,
        };
        Some(DirectResponse::Progress(progress))
    }

    /// Changes the signature's scalar, so that it decodes and fails only the final equation.
    fn sign_wrongly<C: Claim>(&self, committee: &Committee, claim: C) -> Option<Signed<C>> {
        let mut signed = committee.sign_claim(&self.key, claim)?.into_inner();
        signed.signature.0[32] ^= 1;
        Some(signed)
    }
}

/// Attributes one signature to a quorum of signers.
fn forge_certificate<C>(committee: &Committee, signed: Signed<C>) -> Certificate<C> {
    let signers = (0..).take(committee.get_quorum_size());
    let signatures =
        signers.map(|signer| ValidatorSignature { signer, signature: signed.signature });
    Certificate {
        round: committee.get_round(),
        configuration_hash: committee.get_configuration_hash(),
        signatures: signatures.collect(),
        claim: signed.claim,
    }
}

impl ResponseDecorator for ResponseForger {
    fn decorate_response<'a>(
        &'a self,
        request: DirectRequest,
        response: ResponseFuture<'a>,
    ) -> ResponseFuture<'a> {
        match *self.behavior.read().expect("no holder panics") {
            None => response,
            Some(ClientBehavior::Stall) => Box::pin(std::future::pending()),
            Some(ClientBehavior::Lie) => {
                let code = *FALSE_ERROR_CODES.choose(&mut rand::rng()).expect("there are codes");
                let result = self.forge_response(&request).ok_or(ApiError::new(code, "forged"));
                Box::pin(std::future::ready(result))
            }
        }
    }
}
