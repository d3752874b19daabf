//! What a faulty validator can answer.

use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_ledger::claims::Vote;
use zkpot_ledger::{
    AdmissionCertificate, DirectResponse, InclusionProof, LedgerState, Progress, TransactionId,
    VoteSignature,
};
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
    ("another entry", |call| return_other_entry(call, |_| {})),
    ("false entry", |call| {
        return_other_entry(call, |proof| {
            proof.entry.header = call.network.transaction.get_header().clone()
        })
    }),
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

/// Returns the authentic inclusion proof of another submission, after `alter`.
fn return_other_entry(call: &Call, alter: impl FnOnce(&mut InclusionProof)) -> Events {
    let Network { consortium, committee, .. } = call.network;
    let other = consortium.sign_submission(0, 1, 80, Default::default());
    let state = LedgerState::from_genesis(committee.get_configuration().clone());
    let (record, _) = state.build_record([other.get_header()]).unwrap();
    let record = consortium.finalize_record(committee, record);
    let mut proof = record.prove_inclusion(other.get_header().compute_id()).unwrap();
    alter(&mut proof);
    call.return_response(Ok(DirectResponse::Included(proof.into())))
}

pub fn alter_progress(call: &Call, alter: impl FnOnce(&mut Progress)) -> Events {
    let mut events = call.answer_correctly();
    if let [(_, Event::Response(_, Ok(DirectResponse::Progress(progress))))] = &mut events[..] {
        alter(progress);
    }
    events
}
