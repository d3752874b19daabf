//! What a faulty validator can answer.

use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_ledger::claims::{Ack, Vote};
use zkpot_ledger::{AdmissionCertificate, DirectResponse, Progress, TransactionId, VoteSignature};
use zkpot_submission::Event;

use crate::network::{Call, Events, Network, is_admission, refuse_connection, reset_connection};

pub type Behaviour = fn(&Call) -> Events;

pub const FAULTY_BEHAVIOURS: [(&str, Behaviour); 18] = [
    ("killed", |_| refuse_connection()),
    ("paused", |_| Vec::new()),
    ("resets", |call| call.answer_with(reset_connection())),
    ("ignores requests", |call| call.answer_with(Vec::new())),
    ("ignores admissions", |call| {
        if call.request.is_some_and(is_admission) { Vec::new() } else { call.answer_correctly() }
    }),
    ("never verifies", |call| call.vote_before_verdict(Duration::from_secs(1_000))),
    ("always pending", |call| call.return_progress(Progress::Pending)),
    ("false late", |call| call.return_error(ErrorCode::Late)),
    ("false invalid_proof", |call| call.return_error(ErrorCode::InvalidProof)),
    ("false overloaded", |call| call.return_error(ErrorCode::Overloaded)),
    ("false vote", forge_vote),
    ("false ack", |call| {
        alter_progress(call, |progress| {
            if let Progress::Ack { ack, .. } = progress {
                ack.signature.0[0] ^= 1;
            }
        })
    }),
    ("vote under another's index", |call| {
        alter_progress(call, |progress| {
            if let Progress::Vote { vote, .. } = progress {
                (vote.signer, vote.signature.0) = (vote.signer + 10, [1; 64]);
            }
        })
    }),
    ("false configuration hash", |call| {
        alter_progress(call, |progress| {
            if let Progress::Vote { configuration_hash, .. } = progress {
                configuration_hash.0[0] ^= 1;
            }
        })
    }),
    ("another receipt", |call| return_receipt(call, OTHER_ID)),
    ("false receipt", |call| return_receipt(call, compute_id(call))),
    ("another certificate", |call| return_certificate(call, OTHER_ID, OTHER_ID)),
    ("false certificate", |call| return_certificate(call, OTHER_ID, compute_id(call))),
];

const OTHER_ID: TransactionId = TransactionId([9; 32]);

/// Returns validators of which the first `count`, whose events arrive first, are `faulty`.
pub fn combine_behaviours(
    count: usize,
    faulty: Behaviour,
    others: impl Fn(&Call) -> Events,
) -> impl Fn(&Call) -> Events {
    move |call| if call.index < count { faulty(call) } else { others(call) }
}

pub fn forge_vote(call: &Call) -> Events {
    alter_progress(call, |progress| {
        if let Progress::Vote { vote, .. } = progress {
            vote.signature.0[0] ^= 1;
        }
    })
}

pub fn compute_id(call: &Call) -> TransactionId {
    call.network.transaction.get_header().compute_id()
}

pub fn return_certificate(
    call: &Call,
    signed_id: TransactionId,
    named_id: TransactionId,
) -> Events {
    let Network { consortium, committee, .. } = call.network;
    let claim = Vote { transaction_id: signed_id, attempt_id: [9; 32].into() };
    let signatures = consortium.certify_claim(committee, claim).signatures;
    let votes =
        signatures.iter().map(|vote| VoteSignature::new(vote.signer, false, vote.signature));
    let claim = Vote { transaction_id: named_id, ..claim };
    let certificate = AdmissionCertificate::assemble(committee, claim, votes).unwrap();
    call.return_progress(Progress::Admitted(certificate))
}

fn return_receipt(call: &Call, named_id: TransactionId) -> Events {
    let Network { consortium, committee, .. } = call.network;
    let mut receipt = consortium.certify_claim(committee, Ack { transaction_id: OTHER_ID });
    receipt.claim.transaction_id = named_id;
    call.return_response(Ok(DirectResponse::Saved(receipt)))
}

fn alter_progress(call: &Call, alter: impl FnOnce(&mut Progress)) -> Events {
    let mut events = call.answer_correctly();
    if let [(_, Event::Response(_, Ok(DirectResponse::Progress(progress))))] = &mut events[..] {
        alter(progress);
    }
    events
}
