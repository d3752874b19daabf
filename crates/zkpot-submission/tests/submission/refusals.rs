//! Submissions that get no receipt, and what they report.

use std::collections::BTreeSet;
use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_ledger::{DirectRequest, Intent, Progress};
use zkpot_submission::{Action, REQUEST_TIMEOUT, SubmissionMachine, SubmitOptions};

use crate::faults::*;
use crate::network::*;

fn is_withdrawal(request: &DirectRequest) -> bool {
    matches!(request, DirectRequest::Intent(signed) if signed.intent == Intent::Withdraw)
}

#[test]
fn ten_faulty_validators_neither_delay_nor_change_a_refusal() {
    let absence_time = Some(Duration::from_millis(500));
    for (rules_version, (name, faulty)) in FAULTY_BEHAVIOURS.iter().flat_map(|b| [(2, *b), (3, *b)])
    {
        let refuse = |code| combine_behaviours(10, faulty, move |call| call.return_error(code));
        let run = Network::new(rules_version).run_submission(refuse(ErrorCode::WrongBenchmark));
        let expected = ("wrong_benchmark", 3 * ROUND_TRIP);
        assert_eq!((run.get_outcome_name(), run.outcome_time), expected, "{name}");

        let network = Network { remaining_ms: -1, absence_time, ..Network::new(rules_version) };
        let run = network.run_submission(refuse(ErrorCode::Late));
        assert_eq!(run.get_outcome_name(), "late", "{name}");
        let max_time = if rules_version == 2 { absence_time } else { Some(3 * ROUND_TRIP) };
        assert!(Some(run.outcome_time) <= max_time, "{name}: {:?}", run.outcome_time);
    }
}

#[test]
fn ten_votes_are_withdrawn_and_never_disclosed() {
    let absence_time = Some(Duration::from_secs(1));
    let network = Network { remaining_ms: 200, absence_time, ..Network::new(3) };
    let run = network.run_submission(|call| match call.index {
        0..10 => call.answer_correctly(),
        10..20 => Vec::new(),
        _ => call.require_witnesses(),
    });
    assert_eq!((run.get_outcome_name(), run.count_requests(has_witnesses)), ("late", 0));
    let withdrawals = run.requests.iter().filter(|(_, _, request)| is_withdrawal(request));
    assert_eq!(Vec::from_iter(withdrawals.map(|(time, ..)| *time)), [3 * ROUND_TRIP; 10]);
}

#[test]
fn only_the_record_refuses_a_submission_whose_votes_were_disclosed() {
    for (absence_time, expected) in [(None, "unknown"), (Some(Duration::from_secs(3)), "late")] {
        let network = Network { remaining_ms: 200, absence_time, ..Network::new(3) };
        let refuse = |call: &Call| call.return_error(ErrorCode::Late);
        let run = network.run_submission(combine_behaviours(11, |c| c.answer_correctly(), refuse));
        assert_eq!(run.get_outcome_name(), expected);
        assert!(run.count_requests(has_witnesses) > 0 && Some(run.outcome_time) >= absence_time);
    }
}

#[test]
fn a_certificate_rules_out_a_refusal() {
    for code in [ErrorCode::Late, ErrorCode::InvalidSignature, ErrorCode::UnknownBank] {
        let run = Network::new(3).run_submission(|call| match call.request {
            Some(DirectRequest::Vote(_)) => call.answer_correctly(),
            _ => call.return_error(code),
        });
        assert_eq!(run.get_outcome_name(), "unknown");
    }
}

#[test]
fn under_rules_version_2_one_vote_does_not_make_a_refusal_unknown() {
    let network = Network { remaining_ms: 400, ..Network::new(2) };
    // The submission started on time, so `late` shows a backlog.
    for (code, expected) in
        [(ErrorCode::Late, "overloaded"), (ErrorCode::UnknownBank, "unknown_bank")]
    {
        let refuse = |call: &Call| call.return_error(code);
        let run = network.run_submission(combine_behaviours(1, |c| c.answer_correctly(), refuse));
        assert_eq!(run.get_outcome_name(), expected);
    }
}

#[test]
fn the_minority_side_refuses_explicitly() {
    let mut network = Network::new(3);
    network.options.retry_timeout = Some(Duration::from_secs(10));
    network.options.timeout = Some(Duration::from_secs(11));
    let run =
        network.run_submission(combine_behaviours(21, |_| Vec::new(), |c| c.answer_correctly()));
    assert_eq!((run.get_outcome_name(), run.outcome_time.as_secs()), ("no_quorum", 11));
    assert_eq!(run.count_requests(is_withdrawal), 10);
}

#[test]
fn ten_validators_cannot_make_the_sender_give_up() {
    let lie: Behaviour = |call| call.return_error(ErrorCode::InvalidProof);
    let run = Network::new(3).run_submission(combine_behaviours(10, lie, |_| refuse_connection()));
    assert_eq!((run.get_outcome_name(), run.outcome_time.as_secs()), ("no_quorum", 30));
}

#[test]
fn an_on_time_submission_never_ends_as_late() {
    let absence_time = Some(Duration::from_secs(3));
    let network = Network { remaining_ms: 1_000, absence_time, ..Network::new(3) };
    let cases: [(_, _, Behaviour); 4] = [
        ("recovering", 0, |call| call.return_error(ErrorCode::Recovering)),
        ("overloaded", 0, |call| call.return_error(ErrorCode::RoundNotOpen)),
        ("overloaded", 0, |call| call.answer_with(reset_connection())),
        ("overloaded", 10, |call| call.answer_with(reset_connection())),
    ];
    for (expected, faulty_count, answer_early) in cases {
        let lie: Behaviour = |call| call.return_error(ErrorCode::UnknownBank);
        let run = network.run_submission(combine_behaviours(faulty_count, lie, |call| {
            let is_late = call.time + ROUND_TRIP / 2 >= Duration::from_secs(1);
            if is_late { call.return_error(ErrorCode::Late) } else { answer_early(call) }
        }));
        assert_eq!(run.get_outcome_name(), expected);
    }
}

#[test]
fn a_retry_that_meets_fast_clocks_does_not_make_the_submission_late() {
    let run = Network::new(3).run_submission(|call| {
        call.return_error(if call.time.as_secs() < 28 {
            ErrorCode::NoQuorum
        } else {
            ErrorCode::Late
        })
    });
    assert_eq!(run.get_outcome_name(), "no_quorum");
}

#[test]
fn a_submission_after_the_deadline_is_late_even_without_a_quorum() {
    let network = Network { remaining_ms: -1_000, ..Network::new(3) };
    let refuse = |call: &Call| call.return_error(ErrorCode::Late);
    let run = network.run_submission(combine_behaviours(30, |_| refuse_connection(), refuse));
    assert_eq!(run.get_outcome_name(), "late");
    assert_eq!(network.run_submission(|_| Vec::new()).get_outcome_name(), "late");
}

#[test]
fn a_sender_with_a_slow_clock_is_told_that_it_is_late() {
    let run = Network::new(3).run_submission(|call| call.return_error(ErrorCode::Late));
    assert_eq!((run.get_outcome_name(), run.outcome_time), ("late", 3 * ROUND_TRIP));
}

#[test]
fn ends_at_the_timeout_whatever_the_validators_do() {
    let (ignore_requests, pause): (Behaviour, Behaviour) =
        (|call| call.answer_with(Vec::new()), |_| Vec::new());
    for (rules_version, remaining_ms, behaviour, expected) in [
        (2, 30_000, ignore_requests, "no_quorum"),
        (3, 30_000, ignore_requests, "no_quorum"),
        (3, -1, ignore_requests, "late"),
        (3, 30_000, pause, "unreachable"),
    ] {
        let mut network = Network { remaining_ms, ..Network::new(rules_version) };
        network.options.timeout = Some(Duration::from_secs(3));
        let run = network.run_submission(behaviour);
        assert_eq!((run.get_outcome_name(), run.exit_time), (expected, Duration::from_secs(3)));
    }
}

#[test]
fn a_bank_over_its_limit_is_told_so_while_only_a_quorum_is_up() {
    // One refusal may be false, so the bank retries until the deadline.
    for (refusal_count, expected) in
        [(1, "no_quorum"), (11, "submission_limit"), (20, "submission_limit")]
    {
        let run = Network::new(3).run_submission(|call| match call.index {
            0..10 => refuse_connection(),
            index if index < 10 + refusal_count => call.return_error(ErrorCode::SubmissionLimit),
            _ => call.answer_correctly(),
        });
        assert_eq!(run.get_outcome_name(), expected);
    }
}

#[test]
fn votes_are_not_renewed_for_validators_that_have_been_silent_since_before_the_deadline() {
    let behaviours: [Behaviour; 2] = [|_| Vec::new(), |call| call.answer_with(Vec::new())];
    for silent in behaviours {
        let run = Network::new(3)
            .run_submission(combine_behaviours(11, silent, |c| c.answer_correctly()));
        let mut renewals = run.requests.iter().filter(|(_, _, request)| {
            matches!(request, DirectRequest::Intent(signed) if signed.intent == Intent::Renew)
        });
        let (last_time, ..) = renewals.next_back().unwrap();
        // The deadline is at 30 s, and rule A2 accepts a first contact for 2 s more.
        assert!((30..32).contains(&last_time.as_secs()), "{last_time:?}");
    }
}

/// Under rules version 3 this is a known issue: until their answer, the bank cannot tell these validators
/// from those of the test above, and each renewal delays the record.
#[test]
#[should_panic(expected = "the votes have expired")]
fn rules_version_3_renews_votes_until_slow_validators_answer_a_first_contact_after_the_deadline() {
    check_renewals_for_slow_validators(3);
}

#[test]
fn votes_are_renewed_until_slow_validators_answer_a_first_contact_after_the_deadline() {
    check_renewals_for_slow_validators(4);
}

fn check_renewals_for_slow_validators(rules_version: u32) {
    let slow: Behaviour = |call| match call.request {
        // The handshake, which started 30 s before the deadline, ends 8 s after it.
        None => delay_events(Duration::from_secs(38) - call.time, call.require_witnesses()),
        Some(_) => call.require_witnesses(),
    };
    let run = Network::new(rules_version)
        .run_submission(combine_behaviours(11, slow, |c| c.answer_correctly()));
    let times = run.requests.iter().filter(|(_, index, _)| *index == 11).map(|(time, ..)| *time);
    let times = Vec::from_iter(times);
    assert_eq!(run.get_outcome_name(), "saved");
    // Rule S2: the round waits for a vote for 5 s.
    assert!(
        times.windows(2).all(|pair| (pair[1] - pair[0]).as_secs() < 5),
        "the votes have expired"
    );
}

#[test]
fn time_that_the_sender_has_lost_does_not_count_toward_its_timeout() {
    let Network { consortium, committee, transaction, .. } = Network::new(3);
    let options = SubmitOptions { retry_timeout: None, timeout: Some(REQUEST_TIMEOUT) };
    let mut machine = SubmissionMachine::new(transaction, committee, &options, 0, [1; 32]);
    let list_actions = |machine: &mut SubmissionMachine, now| {
        let actions = std::iter::repeat_with(|| machine.poll_action(&consortium.bank_keys[0], now));
        Vec::from_iter(actions.take_while(|action| !matches!(action, Action::Wait(_))).take(31))
    };
    list_actions(&mut machine, Duration::ZERO);
    machine.extend_timeouts(REQUEST_TIMEOUT);
    assert_eq!(list_actions(&mut machine, REQUEST_TIMEOUT), []);
    assert!(matches!(list_actions(&mut machine, 2 * REQUEST_TIMEOUT)[..], [Action::Finish { .. }]));
}

#[test]
fn a_starved_sender_reads_its_input_before_it_times_out() {
    let Network { consortium, committee, transaction, .. } = Network::new(3);
    let options = SubmitOptions { retry_timeout: None, timeout: Some(REQUEST_TIMEOUT) };
    let mut machine = SubmissionMachine::new(transaction, committee, &options, 0, [1; 32]);
    let mut poll = |now| machine.poll_action(&consortium.bank_keys[0], now);
    while !matches!(poll(Duration::ZERO), Action::Wait(_)) {}
    // Each poll is 5 s late.
    let (delay, mut action, mut wait_count) =
        (Duration::from_secs(5), Action::Wait(REQUEST_TIMEOUT), 0);
    while let Action::Wait(time) = action {
        (action, wait_count) = (poll(time + delay), wait_count + 1);
    }
    assert!(
        matches!(action, Action::Finish { .. }) && (2..=4).contains(&wait_count),
        "{wait_count}"
    );
}

/// Expected to fail in its second case: see `journal/bug-renewals-without-quorum.md`.
#[test]
#[should_panic(expected = "a start 1000 ms before the deadline renews")]
fn a_late_start_stops_renewing_its_votes_for_silent_validators_after_the_request_timeout() {
    for remaining_ms in [3_000, 1_000] {
        let network = Network { remaining_ms, ..Network::new(3) };
        let run = network.run_submission(combine_behaviours(
            11,
            |_| Vec::new(),
            |c| c.answer_correctly(),
        ));
        let mut renewals = run.requests.iter().filter(|(_, _, request)| {
            matches!(request, DirectRequest::Intent(signed) if signed.intent == Intent::Renew)
        });
        let (last_time, ..) = renewals.next_back().unwrap();
        assert!(
            *last_time <= REQUEST_TIMEOUT + Duration::from_secs(1),
            "a start {remaining_ms} ms before the deadline renews for {last_time:?}"
        );
    }
}

#[test]
fn a_temporary_refusal_of_an_on_time_request_is_repeated_after_the_deadline() {
    use ErrorCode::{BenchmarkUnavailable, NoQuorum, Recovering};
    let resume_time = Duration::from_secs(5);
    for (rules_version, code) in
        [(3, NoQuorum), (4, NoQuorum), (4, Recovering), (4, BenchmarkUnavailable)]
    {
        let network = Network { remaining_ms: 4_000, ..Network::new(rules_version) };
        let run = network.run_submission(|call| match call.index {
            0..10 => refuse_connection(),
            10 => delay_events(resume_time.saturating_sub(call.time), call.answer_correctly()),
            _ if call.time < resume_time => call.return_error(code),
            _ => call.answer_correctly(),
        });
        assert_eq!(run.get_outcome_name(), "saved", "{code:?}");
    }
}

/// Ten validators vote, ten others behave as given, and the rest answer `late`.
#[test]
fn a_member_is_finally_withdrawn_only_if_too_few_correct_validators_can_have_it_on_time() {
    let cases: [(&str, Behaviour, usize); 4] = [
        ("silent", |call| call.answer_with(Vec::new()), 0),
        ("overloaded", |call| call.return_error(ErrorCode::Overloaded), 0),
        ("another configuration", vote_under_another_configuration, 0),
        ("invalid answer", |call| call.return_progress(Progress::Pending), 20),
    ];
    for (name, behaviour, expected_count) in cases {
        for remaining_ms in [300, 1_000] {
            let absence_time = Some(Duration::from_secs(8));
            let network = Network { remaining_ms, absence_time, ..Network::new(4) };
            let run = network.run_submission(|call| match call.index {
                0..10 => call.answer_correctly(),
                10..20 => behaviour(call),
                _ => call.require_witnesses(),
            });
            let recipients = run.requests.iter().filter(|(time, _, request)| {
                Some(*time) < absence_time && is_final_withdrawal(request)
            });
            let recipients = BTreeSet::from_iter(recipients.map(|(_, index, _)| *index));
            assert_eq!(recipients, (0..expected_count).collect(), "{name}, {remaining_ms} ms");
        }
    }
}

fn vote_under_another_configuration(call: &Call) -> Events {
    alter_progress(call, |progress| {
        if let Progress::Vote { configuration_hash, .. } = progress {
            configuration_hash.0[0] ^= 1;
        }
    })
}

#[test]
fn a_submission_over_its_limit_is_finally_withdrawn_from_its_voters() {
    let refuse: Behaviour = |call| call.return_error(ErrorCode::SubmissionLimit);
    let run =
        Network::new(4).run_submission(combine_behaviours(11, refuse, |c| c.answer_correctly()));
    assert_eq!(run.get_outcome_name(), "submission_limit");
    assert_eq!(run.count_requests(is_final_withdrawal), 20);
}

fn is_final_withdrawal(request: &DirectRequest) -> bool {
    matches!(request, DirectRequest::Intent(signed) if signed.intent == Intent::WithdrawFinally)
}

#[test]
fn temporary_refusals_without_retries_wait_for_the_outstanding_answers() {
    let mut network = Network::new(4);
    network.options.retry_timeout = Some(Duration::ZERO);
    for (delay_seconds, expected_seconds) in [(2, 2), (100, REQUEST_TIMEOUT.as_secs())] {
        let run = network.run_submission(|call| match (call.index, call.request) {
            (0, Some(_)) => {
                delay_events(Duration::from_secs(delay_seconds), call.answer_correctly())
            }
            _ => call.return_error(ErrorCode::NoQuorum),
        });
        assert_eq!(
            (run.get_outcome_name(), run.outcome_time.as_secs()),
            ("no_quorum", expected_seconds)
        );
    }
}
