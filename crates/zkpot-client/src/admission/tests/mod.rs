//! Rules B1 to B3 against scripted validators. The simulator runs them against real ones.

mod network;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_ledger::claims::{Ack, Vote};
use zkpot_ledger::testing::{derive_key, describe_validator};
use zkpot_ledger::{
    Committee, ConfigurationChain, DirectRequest, DirectResponse, Ed25519, Goal, Progress,
    TransactionId,
};

use self::network::{
    Call, CallResult, Network, ROUND_TRIP, Run, refuse_connection, return_error, return_progress,
};
use super::{Reply, Request};
use crate::{RequestError, SubmitOutcome, verify_admission};

const PROOF_LENGTH: usize = 12_500;
const FAULT_LIMIT: usize = 10;

type Behaviour = fn(&Call) -> CallResult;

fn is_attempt(request: &DirectRequest) -> bool {
    matches!(request, DirectRequest::Attempt { .. })
}

fn asks_for_receipt(request: &DirectRequest) -> bool {
    use DirectRequest::{Attempt, Poll};
    matches!(request, Attempt { goal: Goal::Receipt, .. } | Poll { goal: Goal::Receipt, .. })
}

#[track_caller]
fn assert_saved(network: &Network, run: &Run) {
    let SubmitOutcome::Saved(proof) = &run.outcome else { panic!("{:?}", run.outcome) };
    let chain =
        ConfigurationChain::new(Arc::clone(network.committee.get_configuration()), &Ed25519);
    assert_eq!(verify_admission(&chain, proof), Ok(network.transaction.get_header()));
}

fn alter_progress(call: &Call, alter: impl FnOnce(&mut Progress)) -> CallResult {
    let mut result = call.answer_correctly();
    if let Some(Ok(Reply::Direct(DirectResponse::Progress(progress)))) = &mut result {
        alter(progress);
    }
    result
}

/// Returns the authentic receipt of another transaction, after `alter` has changed its claim.
fn return_receipt(call: &Call, alter: impl FnOnce(&mut Ack)) -> CallResult {
    let Network { consortium, committee, .. } = call.network;
    let mut receipt = consortium.certify_claim(committee, Ack { transaction_id: [9; 32].into() });
    alter(&mut receipt.claim);
    call.answer_with(Some(Ok(Reply::Direct(DirectResponse::Saved(receipt)))))
}

fn return_certificate(
    call: &Call,
    signed_id: TransactionId,
    named_id: TransactionId,
) -> CallResult {
    let Network { consortium, committee, .. } = call.network;
    let claim = Vote { transaction_id: signed_id, attempt_id: [9; 32].into() };
    let mut certificate = consortium.certify_claim(committee, claim);
    certificate.claim.transaction_id = named_id;
    call.answer_with(return_progress(Progress::Admitted(certificate)))
}

fn compute_id(call: &Call) -> TransactionId {
    call.network.transaction.get_header().compute_id()
}

const FAULTY_BEHAVIOURS: [(&str, Behaviour); 17] = [
    ("killed", |_| refuse_connection()),
    ("paused", |_| None),
    ("swallows attempts", |call| call.answer_with(None)),
    ("swallows admissions", |call| call.answer_correctly().filter(|_| !call.is_admission())),
    ("always pending", |call| call.answer_with(return_progress(Progress::Pending))),
    ("false late", |call| call.answer_with(return_error(ErrorCode::Late))),
    ("false invalid_proof", |call| call.answer_with(return_error(ErrorCode::InvalidProof))),
    ("false overloaded", |call| call.answer_with(return_error(ErrorCode::Overloaded))),
    ("release 0.1", |call| call.answer_with(return_error(ErrorCode::NotFound))),
    ("false vote", |call| {
        alter_progress(call, |progress| {
            if let Progress::Vote { vote, .. } = progress {
                vote.signature.0[0] ^= 1;
            }
        })
    }),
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
    ("another receipt", |call| return_receipt(call, |_| {})),
    ("false receipt", |call| return_receipt(call, |ack| ack.transaction_id = compute_id(call))),
    ("another certificate", |call| return_certificate(call, [9; 32].into(), [9; 32].into())),
    ("false certificate", |call| return_certificate(call, [9; 32].into(), compute_id(call))),
];

/// Returns validators of which the first `count`, whose replies arrive first, are `faulty`.
fn combine_behaviours(
    count: usize,
    faulty: Behaviour,
    others: impl Fn(&Call) -> CallResult,
) -> impl Fn(&Call) -> CallResult {
    move |call| if call.index < count { faulty(call) } else { others(call) }
}

#[test]
fn ten_faulty_validators_do_not_delay_the_receipt() {
    let network = Network::new(PROOF_LENGTH);
    for (name, faulty) in FAULTY_BEHAVIOURS {
        let run = network.run_submission(combine_behaviours(10, faulty, |c| c.answer_correctly()));
        assert_eq!((run.get_outcome_name(), run.outcome_time), ("saved", 4 * ROUND_TRIP), "{name}");
        assert_saved(&network, &run);
        assert!(run.exit_time <= 8 * ROUND_TRIP, "{name}: {:?}", run.exit_time);
        assert!(run.count_requests(is_attempt) <= 31, "{name}");
        assert_eq!(run.count_requests(asks_for_receipt), 0, "{name}");
    }
}

#[test]
fn ten_faulty_validators_neither_delay_nor_change_a_refusal() {
    for (name, faulty) in FAULTY_BEHAVIOURS {
        // These validators hold no keys but their own.
        let run_submission = |network: &Network, code| {
            network.run_submission(|call| match call.request {
                _ if call.index >= FAULT_LIMIT => call.answer_with(return_error(code)),
                Request::Direct(request) if asks_for_receipt(request) => None,
                _ => faulty(call),
            })
        };
        let run = run_submission(&Network::new(PROOF_LENGTH), ErrorCode::WrongBenchmark);
        let expected = ("wrong_benchmark", 3 * ROUND_TRIP);
        assert_eq!((run.get_outcome_name(), run.outcome_time), expected, "{name}");

        let absence_time = Some(Duration::from_millis(500));
        let network = Network { remaining_ms: -1, absence_time, ..Network::new(PROOF_LENGTH) };
        let run = run_submission(&network, ErrorCode::Late);
        assert_eq!(run.get_outcome_name(), "late", "{name}");
        assert!(Some(run.outcome_time) <= absence_time, "{name}: {:?}", run.outcome_time);
    }
}

#[test]
fn sends_each_validator_one_attempt_and_the_certificate() {
    let run = Network::new(PROOF_LENGTH).run_submission(|call| call.answer_correctly());
    assert_eq!(run.count_requests(is_attempt), 31);
    assert_eq!(run.count_requests(|request| matches!(request, DirectRequest::Admission(_))), 31);
    assert_eq!((run.requests.len(), run.exit_time), (3 * 31, 4 * ROUND_TRIP));
}

#[test]
fn a_backlog_at_one_of_21_validators_causes_only_a_few_polls() {
    let backlog = Duration::from_secs(12);
    let network = Network { backlog, remaining_ms: 1_000, ..Network::new(PROOF_LENGTH) };
    let killed: Behaviour = |_| refuse_connection();
    let run = network.run_submission(combine_behaviours(10, killed, |c| c.answer_correctly()));
    assert_eq!((run.get_outcome_name(), run.outcome_time), ("saved", 4 * ROUND_TRIP + 2 * backlog));
    let poll_count = run.count_requests(|request| matches!(request, DirectRequest::Poll { .. }));
    assert_eq!((poll_count, run.count_requests(asks_for_receipt)), (9, 0));
    assert_eq!(run.requests.len() - poll_count, 31 + 21 + 21);
}

#[test]
fn does_not_wait_after_the_receipt_for_validators_that_hold_nothing() {
    let run = Network::new(PROOF_LENGTH).run_submission(combine_behaviours(
        FAULT_LIMIT,
        |_| None,
        |call| call.answer_correctly(),
    ));
    assert_eq!((run.count_requests(is_attempt), run.exit_time), (21, 4 * ROUND_TRIP));
}

#[test]
fn a_large_proof_goes_to_one_more_validator_than_can_fail() {
    let network = Network::new(1 << 20);
    let run = network.run_submission(|call| call.answer_correctly());
    assert_saved(&network, &run);
    assert_eq!((run.count_requests(is_attempt), run.count_requests(asks_for_receipt)), (11, 1));

    for (name, faulty) in FAULTY_BEHAVIOURS {
        // The standbys have been forwarded after one second.
        let run =
            network.run_submission(combine_behaviours(FAULT_LIMIT, faulty, |call| {
                match call.request {
                    Request::Direct(DirectRequest::Poll { goal: Goal::Vote, .. })
                        if call.time.as_secs() > 0 =>
                    {
                        return_certificate(call, compute_id(call), compute_id(call))
                    }
                    _ => call.answer_correctly(),
                }
            }));
        assert_saved(&network, &run);
        assert!(run.outcome_time < Duration::from_secs(2), "{name}: {:?}", run.outcome_time);
    }
}

#[test]
fn a_large_proof_reaches_the_only_reachable_validator_without_a_timeout() {
    let network = Network { remaining_ms: 400, ..Network::new(1 << 20) };
    let run = network.run_submission(combine_behaviours(30, |_| None, |c| c.answer_correctly()));
    assert_eq!((run.get_outcome_name(), run.outcome_time), ("saved", 3 * ROUND_TRIP));
}

#[test]
fn a_sender_that_reaches_one_validator_is_saved() {
    let others: [Behaviour; 2] =
        [|_| refuse_connection(), |call| call.answer_with(return_error(ErrorCode::NotFound))];
    for proof_length in [PROOF_LENGTH, 1 << 20] {
        let mut network = Network::new(proof_length);
        for other in others {
            let run =
                network.run_submission(combine_behaviours(30, other, |c| c.answer_correctly()));
            assert_saved(&network, &run);
            assert!(run.outcome_time <= 12 * ROUND_TRIP, "{:?}", run.outcome_time);
        }
        let run = network.run_submission(combine_behaviours(
            30,
            |_| None,
            |call| match call.request {
                Request::Direct(DirectRequest::Poll { goal: Goal::Vote, .. }) => {
                    return_certificate(call, compute_id(call), compute_id(call))
                }
                _ => call.answer_correctly(),
            },
        ));
        assert_saved(&network, &run);

        network.options.allowed_gateways = vec![7];
        let run = network.run_submission(|call| call.answer_correctly());
        assert_saved(&network, &run);
        assert_eq!(run.requests.iter().map(|(_, index, _)| *index).collect::<Vec<_>>(), [7, 7]);
    }
}

#[test]
fn one_fast_clock_among_21_validators_costs_no_poll_interval() {
    let network = Network { remaining_ms: 1_000, ..Network::new(PROOF_LENGTH) };
    let run = network.run_submission(|call| match call.index {
        0..10 => refuse_connection(),
        10 if call.is_attempt() => return_error(ErrorCode::Late),
        _ => call.answer_correctly(),
    });
    assert_eq!((run.get_outcome_name(), run.outcome_time), ("saved", 4 * ROUND_TRIP));
}

#[test]
fn a_validator_that_restarts_and_then_refuses_leaves_the_outcome_unknown() {
    let network = Network { remaining_ms: 200, ..Network::new(PROOF_LENGTH) };
    let run = network.run_submission(|call| match call.index {
        0 if call.time <= 2 * ROUND_TRIP => call.answer_correctly(),
        0 if !call.is_attempt() => call.answer_with(return_error(ErrorCode::OutcomeUnknown)),
        _ => call.answer_with(return_error(ErrorCode::Late)),
    });
    assert_eq!((run.get_outcome_name(), run.count_requests(is_attempt)), ("unknown", 32));
}

#[test]
fn the_loss_of_access_refuses_no_accepted_attempt() {
    let network = Network { remaining_ms: 400, ..Network::new(PROOF_LENGTH) };
    let run = network.run_submission(|call| match call.index {
        0 if call.time <= 2 * ROUND_TRIP => call.answer_correctly(),
        _ => call.answer_with(return_error(ErrorCode::UnknownBank)),
    });
    assert_eq!(run.get_outcome_name(), "unknown");
}

#[test]
fn a_certificate_rules_out_a_refusal() {
    for code in [ErrorCode::Late, ErrorCode::InvalidSignature] {
        let run = Network::new(PROOF_LENGTH).run_submission(|call| {
            if call.is_attempt() {
                call.answer_correctly()
            } else {
                call.answer_with(return_error(code))
            }
        });
        assert_eq!(run.get_outcome_name(), "unknown");
    }
}

#[test]
fn the_minority_side_refuses_explicitly() {
    let mut network = Network::new(PROOF_LENGTH);
    network.options.retry_timeout = Some(Duration::from_secs(10));
    network.options.timeout = Some(Duration::from_secs(11));
    let run = network.run_submission(combine_behaviours(
        21,
        |_| None,
        |call| {
            if call.time < Duration::from_secs(2) {
                return call.answer_correctly();
            }
            call.answer_with(return_error(ErrorCode::NoQuorum))
        },
    ));
    assert_eq!((run.get_outcome_name(), run.outcome_time.as_secs()), ("no_quorum", 11));
}

#[test]
fn ten_validators_cannot_make_the_sender_give_up() {
    let network = Network::new(PROOF_LENGTH);
    let liar: Behaviour = |call| call.answer_with(return_error(ErrorCode::InvalidProof));
    let run =
        network.run_submission(combine_behaviours(FAULT_LIMIT, liar, |_| refuse_connection()));
    assert_eq!((run.get_outcome_name(), run.outcome_time.as_secs()), ("no_quorum", 30));
}

#[test]
fn an_on_time_submission_never_ends_as_late() {
    let absence_time = Some(Duration::from_secs(3));
    let network = Network { remaining_ms: 1_000, absence_time, ..Network::new(PROOF_LENGTH) };
    for (expected, early_result) in [
        ("recovering", return_error(ErrorCode::Recovering)),
        ("overloaded", return_error(ErrorCode::RoundNotOpen)),
        ("overloaded", Some(Err(RequestError::Unanswered("reset".to_owned())))),
    ] {
        let run = network.run_submission(|call| {
            let is_late = call.time + ROUND_TRIP / 2 >= Duration::from_secs(1);
            call.answer_with(if is_late {
                return_error(ErrorCode::Late)
            } else {
                early_result.clone()
            })
        });
        assert_eq!(run.get_outcome_name(), expected);
    }
}

#[test]
fn false_refusals_of_f_validators_do_not_turn_overloaded_into_no_quorum() {
    let absence_time = Some(Duration::from_secs(2));
    let network = Network { remaining_ms: 1_000, absence_time, ..Network::new(PROOF_LENGTH) };
    let lie = |call: &Call| call.answer_with(return_error(ErrorCode::UnknownBank));
    let run = network.run_submission(combine_behaviours(10, lie, |call| {
        call.answer_with(match call.time + ROUND_TRIP / 2 >= Duration::from_secs(1) {
            true => return_error(ErrorCode::Late),
            false => Some(Err(RequestError::Unanswered("reset".to_owned()))),
        })
    }));
    assert_eq!(run.get_outcome_name(), "overloaded");
}

#[test]
fn a_retry_that_meets_fast_clocks_does_not_make_the_submission_late() {
    let run = Network::new(PROOF_LENGTH).run_submission(|call| {
        let code = if call.time.as_secs() < 28 { ErrorCode::NoQuorum } else { ErrorCode::Late };
        call.answer_with(return_error(code))
    });
    assert_eq!(run.get_outcome_name(), "no_quorum");
}

#[test]
fn one_late_refusal_suffices_after_the_deadline() {
    let network = Network { remaining_ms: -1, ..Network::new(PROOF_LENGTH) };
    let refuse = |call: &Call| call.answer_with(return_error(ErrorCode::Late));
    let run = network.run_submission(combine_behaviours(30, |_| refuse_connection(), refuse));
    assert_eq!(run.get_outcome_name(), "late");
}

#[test]
fn a_sender_with_a_slow_clock_is_told_that_it_is_late() {
    let run = Network::new(PROOF_LENGTH)
        .run_submission(|call| call.answer_with(return_error(ErrorCode::Late)));
    assert_eq!((run.get_outcome_name(), run.outcome_time), ("late", 3 * ROUND_TRIP));
}

#[test]
fn retries_with_new_tokens_until_just_before_the_deadline() {
    let network = Network::new(PROOF_LENGTH);
    let run = network.run_submission(|call| match call.time.as_millis() {
        ..29_600 => call.answer_with(return_error(ErrorCode::Overloaded)),
        29_600..30_000 => call.answer_correctly(),
        _ if call.is_attempt() => return_error(ErrorCode::Late),
        _ => call.answer_correctly(),
    });
    assert_saved(&network, &run);
    let attempt_ids: BTreeSet<_> =
        run.machine.get_attempts().iter().map(|a| a.attempt_id).collect();
    assert_eq!(attempt_ids.len(), run.count_requests(is_attempt));
    assert!(attempt_ids.len() < 20 * 31, "{}", attempt_ids.len());
}

#[test]
fn repeats_requests_whose_connections_are_dead() {
    let network = Network::new(PROOF_LENGTH);
    let run = network.run_submission(|call| {
        if call.time.as_secs() == 0 { call.answer_with(None) } else { call.answer_correctly() }
    });
    assert_eq!((run.get_outcome_name(), run.outcome_time.as_secs()), ("saved", 10));
}

#[test]
fn ends_at_the_timeout_whatever_the_validators_do() {
    for remaining_ms in [30_000, -1] {
        let mut network = Network { remaining_ms, ..Network::new(PROOF_LENGTH) };
        network.options.timeout = Some(Duration::from_secs(3));
        let behaviours: [(_, Behaviour); 2] =
            [("unknown", |call| call.answer_with(None)), ("unreachable", |_| None)];
        for (expected, behaviour) in behaviours {
            let run = network.run_submission(behaviour);
            assert_eq!((run.get_outcome_name(), run.exit_time), (expected, Duration::from_secs(3)));
        }
    }
}

#[test]
fn a_stale_sender_keeps_its_attempts_when_it_learns_the_committee() {
    let mut network = Network::new(PROOF_LENGTH);
    let mut stale = network.consortium.clone();
    stale.settings.validators[30] = describe_validator(30, &derive_key(2, "validator", 0));
    stale.settings.validators.reverse();
    network.stale_committee = Some(Committee::new(1, stale.build_genesis(), &Ed25519));
    let run = network.run_submission(|call| call.answer_correctly());
    assert_saved(&network, &run);
    assert_eq!((run.outcome_time, run.count_requests(is_attempt)), (4 * ROUND_TRIP, 30));
}

#[test]
fn false_signatures_do_not_keep_a_reset_connection_from_being_retried() {
    let (network, mut is_reset) = (Network::new(PROOF_LENGTH), false);
    let run = network.run_submission(|call| match call.index {
        0..FAULT_LIMIT => alter_progress(call, |progress| match progress {
            Progress::Vote { vote, .. } => vote.signature.0[0] ^= 1,
            Progress::Ack { ack, .. } => ack.signature.0[0] ^= 1,
            _ => {}
        }),
        30 if call.is_attempt() && !std::mem::replace(&mut is_reset, true) => {
            Some(Err(RequestError::Unanswered("connection reset".to_owned())))
        }
        _ => call.answer_correctly(),
    });
    assert_saved(&network, &run);
    assert_eq!(run.count_requests(asks_for_receipt), 0);
    assert!(run.outcome_time < 10 * ROUND_TRIP, "{:?}", run.outcome_time);
}

#[test]
fn a_quorums_late_refusals_do_not_end_an_on_time_submission_before_all_have_answered() {
    let network = Network {
        remaining_ms: 1_000,
        probe_backlog: 5 * ROUND_TRIP,
        ..Network::new(PROOF_LENGTH)
    };
    let run = network.run_submission(|call| match call.index {
        30 => call.answer_correctly(),
        _ => call.answer_with(return_error(ErrorCode::Late)),
    });
    assert_saved(&network, &run);
}

#[test]
fn a_late_submission_whose_handshakes_are_never_answered_is_late() {
    let network = Network { remaining_ms: -1_000, ..Network::new(PROOF_LENGTH) };
    assert_eq!(network.run_submission(|_| None).get_outcome_name(), "late");
}
