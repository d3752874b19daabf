//! Submissions that must be saved, and how soon.

use std::time::Duration;

use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_ledger::testing::{derive_key, describe_validator};
use zkpot_ledger::{Committee, DirectRequest, Ed25519, Intent, VOTE_TIMEOUT};
use zkpot_submission::SubmitOutcome;

use crate::faults::*;
use crate::network::*;

/// Checks the receipt, and returns when it was complete.
#[track_caller]
fn check_receipt(network: &Network, run: &Run) -> Duration {
    let SubmitOutcome::Saved(AdmissionProof::Receipt(receipt)) = &run.outcome else {
        panic!("{:?}", run.outcome)
    };
    let certificate = network.committee.verify_certificate(receipt.certificate.clone()).unwrap();
    assert_eq!(certificate.claim.transaction_id, network.transaction.get_header().compute_id());
    run.outcome_time
}

#[test]
fn sends_each_validator_one_vote_request_and_the_certificate() {
    for rules_version in [2, 3] {
        let run = Network::new(rules_version).run_submission(|call| call.answer_correctly());
        assert_eq!([is_vote_request, is_admission].map(|kind| run.count_requests(kind)), [31, 31]);
        assert_eq!((run.requests.len(), run.exit_time), (2 * 31, 4 * ROUND_TRIP));
    }
}

#[test]
fn ten_faulty_validators_do_not_delay_the_receipt() {
    let network = Network::new(3);
    for (name, faulty) in FAULTY_BEHAVIOURS {
        let run = network.run_submission(combine_behaviours(10, faulty, |c| c.answer_correctly()));
        assert_eq!(check_receipt(&network, &run), 4 * ROUND_TRIP, "{name}");
        assert!(run.exit_time <= 8 * ROUND_TRIP, "{name}: {:?}", run.exit_time);
        assert!(run.count_requests(is_vote_request) <= 31 + run.count_requests(has_witnesses));
    }
}

#[test]
fn the_receipt_waits_for_the_eleventh_verdict() {
    let (network, step) = (Network::new(3), Duration::from_millis(100));
    let run =
        network.run_submission(|call| call.vote_before_verdict(step * (call.index as u32 + 1)));
    assert_eq!(check_receipt(&network, &run), 4 * ROUND_TRIP + 11 * step);
}

#[test]
fn renews_the_votes_during_a_backlog_at_one_of_21_validators() {
    let (network, backlog) = (Network { remaining_ms: 1_000, ..Network::new(3) }, 3 * VOTE_TIMEOUT);
    let run = network.run_submission(|call| match call.index {
        0..10 => refuse_connection(),
        30 => call
            .answer_with(delay_events(backlog.saturating_sub(call.time), call.answer_correctly())),
        _ => call.answer_correctly(),
    });
    assert_eq!(check_receipt(&network, &run), backlog + 2 * ROUND_TRIP);
    let requests: Vec<_> = run.requests.iter().filter(|(_, index, _)| *index == 10).collect();
    assert!(requests.windows(2).all(|pair| pair[1].0 - pair[0].0 < VOTE_TIMEOUT / 2));
    for (_, _, request) in &requests[1..requests.len() - 1] {
        assert!(matches!(request, DirectRequest::Intent(signed) if signed.intent == Intent::Renew));
    }
}

#[test]
fn does_not_wait_after_the_receipt_for_validators_that_hold_nothing() {
    let answer = combine_behaviours(10, |_| Vec::new(), |call| call.answer_correctly());
    let run = Network::new(3).run_submission(answer);
    assert_eq!((run.count_requests(is_vote_request), run.exit_time), (21, 4 * ROUND_TRIP));
}

#[test]
fn witnesses_convince_ten_fast_clocks_in_one_round_trip() {
    let network = Network { remaining_ms: 1_000, ..Network::new(3) };
    for (name, faulty) in FAULTY_BEHAVIOURS {
        let run = network.run_submission(|call| match call.index {
            0..10 => faulty(call),
            10..20 => call.require_witnesses(),
            _ => call.answer_correctly(),
        });
        assert!(check_receipt(&network, &run) <= 5 * ROUND_TRIP, "{name}");
    }
}

#[test]
fn waits_for_handshakes_that_were_queued_before_the_deadline() {
    let (network, backlog) = (Network { remaining_ms: 1_000, ..Network::new(3) }, 3 * VOTE_TIMEOUT);
    let run = network.run_submission(|call| match call.request {
        None => delay_events(backlog, call.answer_correctly()),
        Some(_) => call.answer_correctly(),
    });
    assert_eq!(check_receipt(&network, &run), backlog + 4 * ROUND_TRIP);
}

#[test]
fn the_certificate_of_an_earlier_attempt_yields_a_receipt_after_the_deadline() {
    let network = Network { remaining_ms: -1, ..Network::new(3) };
    let run = network.run_submission(|call| match call.request {
        Some(DirectRequest::Vote(_)) if call.index >= 20 => {
            return_certificate(call, compute_id(call), compute_id(call))
        }
        _ => call.require_witnesses(),
    });
    assert_eq!(check_receipt(&network, &run), 4 * ROUND_TRIP);
}

#[test]
fn retries_until_just_before_the_deadline() {
    let network = Network::new(3);
    let run = network.run_submission(|call| match call.time.as_millis() {
        ..29_600 => call.return_error(ErrorCode::Overloaded),
        29_600..30_000 => call.answer_correctly(),
        _ => call.require_witnesses(),
    });
    check_receipt(&network, &run);
    assert!(run.count_requests(is_vote_request) < 25 * 31, "{}", run.requests.len());
}

#[test]
fn a_silent_validator_gets_one_handshake_and_one_request() {
    let backlog = Duration::from_secs(25);
    for is_handshake_slow in [false, true] {
        let mut call_count = 0;
        let run = Network::new(3).run_submission(|call| match call.index {
            0..10 => refuse_connection(),
            30 => {
                call_count += 1;
                let is_slow = call.request.is_none() == is_handshake_slow && call.time < backlog;
                delay_events(backlog * is_slow.into(), call.answer_correctly())
            }
            _ => call.answer_correctly(),
        });
        // A handshake, the vote request and the admission.
        assert_eq!((run.get_outcome_name(), call_count), ("saved", 3), "{is_handshake_slow}");
    }
}

#[test]
fn retries_at_most_once_a_second_and_once_just_before_the_deadline() {
    let network = Network { remaining_ms: 10_000, ..Network::new(3) };
    let run = network.run_submission(|call| match call.time.as_millis() {
        ..9_800 => call.return_error(ErrorCode::Overloaded),
        _ => call.answer_correctly(),
    });
    assert!(check_receipt(&network, &run).as_millis() < 10_100, "{:?}", run.outcome_time);
    let requests = run.requests.iter().filter(|(_, index, r)| *index == 0 && is_vote_request(r));
    let times = Vec::from_iter(requests.map(|(time, ..)| *time));
    let retry_times = &times[1..times.len() - 1];
    assert!(retry_times.windows(2).all(|pair| (pair[1] - pair[0]).as_secs() >= 1), "{times:?}");
}

#[test]
fn a_voter_whose_connection_ends_gets_renewals_and_no_second_proof() {
    let (network, backlog) = (Network::new(3), Duration::from_secs(9));
    for verification_time in [Duration::ZERO, Duration::from_secs(1_000)] {
        let run = network.run_submission(|call| match call.index {
            0..10 => refuse_connection(),
            10 if call.request.is_some_and(is_vote_request) => {
                let closure = delay_events(Duration::from_secs(1), reset_connection());
                let votes = call.vote_before_verdict(verification_time);
                [votes, closure].concat()
            }
            30 if call.time.is_zero() => delay_events(backlog, call.answer_correctly()),
            _ => call.answer_correctly(),
        });
        check_receipt(&network, &run);
        assert_eq!(run.count_requests(is_vote_request), 21);
        let requests = Vec::from_iter(run.requests.iter().filter(|(_, index, _)| *index == 10));
        assert!(requests.windows(2).all(|pair| pair[1].0 - pair[0].0 < VOTE_TIMEOUT / 2));
    }
}

#[test]
fn voters_whose_verdicts_were_lost_are_asked_again() {
    let network = Network::new(3);
    let run = network.run_submission(|call| match call.request {
        Some(_) if call.time.as_millis() < 200 => {
            let closure = delay_events(Duration::from_secs(1), reset_connection());
            [call.vote_before_verdict(Duration::from_secs(1_000)), closure].concat()
        }
        _ => call.answer_correctly(),
    });
    assert!(check_receipt(&network, &run).as_secs() < 2, "{:?}", run.outcome_time);
}

#[test]
fn a_stale_sender_keeps_its_requests_when_it_learns_the_committee() {
    let mut network = Network::new(3);
    let mut stale = network.consortium.clone();
    stale.settings.validators[30] = describe_validator(30, &derive_key(2, "validator", 0));
    stale.settings.validators.reverse();
    network.stale_committee = Some(Committee::new(1, stale.build_genesis(), &Ed25519));
    let run = network.run_submission(|call| call.answer_correctly());
    assert_eq!(check_receipt(&network, &run), 4 * ROUND_TRIP);
    assert_eq!(run.count_requests(is_vote_request), 30);
}

#[test]
fn false_signatures_do_not_keep_a_reset_connection_from_being_retried() {
    let (network, mut is_reset) = (Network::new(3), false);
    let run = network.run_submission(|call| match call.index {
        0..10 => forge_vote(call),
        30 if call.request.is_some() && !std::mem::replace(&mut is_reset, true) => {
            reset_connection()
        }
        _ => call.answer_correctly(),
    });
    assert!(check_receipt(&network, &run) < 10 * ROUND_TRIP, "{:?}", run.outcome_time);
}

#[test]
fn a_validator_whose_old_address_is_silent_is_contacted_at_its_new_one() {
    let mut network = Network { remaining_ms: 6_000, ..Network::new(3) };
    let mut stale = network.consortium.clone();
    stale.settings.validators[30].api_url = "https://old.example".into();
    network.stale_committee = Some(Committee::new(1, stale.build_genesis(), &Ed25519));
    let run = network.run_submission(|call| match call.index {
        0..10 => refuse_connection(),
        30 if call.time.is_zero() => Vec::new(),
        _ => call.answer_correctly(),
    });
    assert!(check_receipt(&network, &run) <= 7 * ROUND_TRIP, "{:?}", run.outcome_time);
}
