//! Violations in calls that send to several validators at once.

use super::*;

const ACCEPTED: AttemptAnswer = AttemptAnswer::Accepted;
const INVALID: AttemptAnswer = AttemptAnswer::Error(ErrorCode::InvalidProof);
const NO_QUORUM: AttemptAnswer = AttemptAnswer::Error(ErrorCode::NoQuorum);

/// Replaces the attempt of `call` by one per answer, at validators 0, 1 and so on.
fn set_answers(call: &mut SubmissionEvent, answers: &[AttemptAnswer]) {
    let time = call.attempts[0].time;
    let answers = answers.iter().enumerate();
    call.attempts = answers
        .map(|(validator, &answer)| AttemptEvent {
            validator,
            time,
            answer,
            vote_us: (answer == ACCEPTED).then_some(time.start_us),
        })
        .collect();
    call.start_us = Some(time.start_us);
}

#[test]
fn detects_the_loss_of_a_valid_transaction_that_reached_a_faultless_quorum() {
    let create_fixture = |recipient_count, is_authentic| {
        let mut fixture = Fixture::new().finalize_rounds();
        let call = fixture.submit(2, 1, 40, AttemptAnswer::Unanswered);
        set_answers(call, &vec![AttemptAnswer::Unanswered; recipient_count]);
        call.is_authentic = is_authentic;
        fixture
    };
    create_fixture(2, true).assert_broken(&[]);
    create_fixture(3, false).assert_broken(&[]);
    let mut fixture = create_fixture(3, true);
    fixture.assert_broken(&[Promise::DeliveredIsRecorded]);
    fixture.add_fault(FaultEffect::Stopped, &[1]);
    fixture.assert_broken(&[]);
}

/// A known issue: the history does not show whether the sender or a validator delayed the certificate.
#[test]
#[should_panic(expected = "DeliveredIsRecorded")]
fn excuses_the_loss_of_a_transaction_whose_sender_outlasts_the_submitter_timeout() {
    let mut fixture = Fixture::with_settings(|_| {}).finalize_rounds();
    assert!(fixture.history.genesis.has_version_4_rules());
    let call = fixture.submit(2, 1, 40, AttemptAnswer::Unanswered);
    set_answers(call, &[ACCEPTED; 4]);
    // All votes arrived 20 s before the deadline, and the sender combined them 20 s after it.
    (call.certificate_us, call.has_disclosed_votes) = (Some(80 * SECOND_US), true);
    call.outcome = SubmissionOutcome::Absent;
    fixture.assert_broken(&[]);
}

#[test]
fn excuses_the_loss_of_a_crashed_banks_transaction_only_until_it_restarts() {
    let mut fixture = Fixture::new().finalize_rounds();
    let call = fixture.submit(2, 1, 40, AttemptAnswer::Unanswered);
    set_answers(call, &[ACCEPTED; 4]);
    call.has_crashed = true;
    fixture.assert_broken(&[]);
    set_answers(fixture.submit(2, 1, 45, AttemptAnswer::Unanswered), &[ACCEPTED; 4]);
    fixture.assert_broken(&[Promise::DeliveredIsRecorded, Promise::RestartGetsReceipt]);
}

#[test]
fn moves_the_deadline_by_the_error_of_the_clocks_only_without_enough_punctual_witnesses() {
    let violations = [Promise::OnTimeIsNotLate, Promise::DeliveredIsRecorded];
    for (fast_validators, offset_ms, is_excused) in
        [(&[1][..], 2_000, false), (&[1, 2], 600, false), (&[1, 2], 601, true)]
    {
        let mut fixture = Fixture::new().finalize_rounds();
        fixture.add_fault(FaultEffect::Byzantine, &[0]);
        fixture.add_fault(FaultEffect::ClockSkew, fast_validators).clock_offset_ms =
            Some(offset_ms);
        let call = fixture.submit(2, 1, 59, AttemptAnswer::Unanswered);
        set_answers(call, &[AttemptAnswer::Unanswered; 4]);
        call.refusal = Some(ErrorCode::Late);
        fixture.assert_broken(if is_excused { &[] } else { &violations });
    }
}

#[test]
fn accepts_a_refusal_despite_votes_only_if_none_was_disclosed() {
    for (has_disclosed_votes, expected) in [(false, &[][..]), (true, &[Promise::ProvenOutcome])] {
        let mut fixture = Fixture::with_settings(|_| {}).finalize_rounds();
        let call = fixture.submit(2, 1, 40, NO_QUORUM);
        set_answers(call, &[NO_QUORUM, ACCEPTED]);
        call.has_disclosed_votes = has_disclosed_votes;
        fixture.assert_broken(expected);
    }
}

#[test]
fn accepts_a_refusal_despite_disclosed_votes_only_if_a_correct_validator_found_it_invalid() {
    let invalid = AttemptAnswer::Error(ErrorCode::InvalidProof);
    for (second_answer, expected) in [(invalid, &[][..]), (NO_QUORUM, &[Promise::ProvenOutcome])] {
        let mut fixture = Fixture::with_settings(|_| {}).finalize_rounds();
        let call = fixture.submit(2, 1, 40, invalid);
        set_answers(call, &[invalid, second_answer, ACCEPTED]);
        (call.has_disclosed_votes, call.is_authentic) = (true, false);
        fixture.assert_broken(expected);
    }
}

#[test]
fn detects_an_on_time_submission_that_ends_as_late() {
    for (lead_ms, round_trip_ms, is_on_time) in
        [(400, 0, true), (399, 0, false), (1000, 250, true), (999, 250, false)]
    {
        let mut fixture = Fixture::new().finalize_rounds();
        fixture.history.bank_round_trip_us = round_trip_ms * 1000;
        let call = fixture.submit(2, 1, 59, AttemptAnswer::Error(ErrorCode::Late));
        call.start_us = Some(60 * SECOND_US - lead_ms * 1000);
        call.refusal = Some(ErrorCode::Late);
        fixture.assert_broken(if is_on_time { &[Promise::OnTimeIsNotLate] } else { &[] });
    }
}

#[test]
fn excuses_a_lost_submission_only_if_no_quorum_is_within_the_skew_of_a_punctual_clock() {
    let violations = [Promise::OnTimeIsNotLate, Promise::DeliveredIsRecorded];
    for (fast_validators, offset_ms, is_excused) in
        [(&[1, 2][..], 2_000, false), (&[1, 2], 2_001, true), (&[1, 2, 3], 1_000, true)]
    {
        let mut fixture = Fixture::new().finalize_rounds();
        fixture.add_fault(FaultEffect::Byzantine, &[0]);
        fixture.add_fault(FaultEffect::ClockSkew, fast_validators).clock_offset_ms =
            Some(offset_ms);
        let call = fixture.submit(2, 1, 57, AttemptAnswer::Unanswered);
        set_answers(call, &[AttemptAnswer::Unanswered; 4]);
        call.refusal = Some(ErrorCode::Late);
        fixture.assert_broken(if is_excused { &[] } else { &violations });
    }
}

#[test]
fn accepts_a_partial_refusal_only_if_more_than_f_validators_found_the_proof_invalid() {
    for (answers, expected) in [
        ([INVALID, INVALID, ACCEPTED], &[][..]),
        ([INVALID, NO_QUORUM, ACCEPTED], &[Promise::ProvenOutcome]),
    ] {
        let mut fixture = Fixture::new().finalize_rounds();
        let call = fixture.submit(2, 1, 40, INVALID);
        set_answers(call, &answers);
        call.is_authentic = false;
        fixture.assert_broken(expected);
    }
}

#[test]
fn detects_a_refusal_reported_by_the_holder_of_a_certificate() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.submit(2, 1, 40, NO_QUORUM).certificate_us = Some(41 * SECOND_US);
    fixture.assert_broken(&[Promise::ProvenOutcome]);
}

#[test]
fn detects_a_recorded_transaction_reported_as_absent() {
    let mut fixture = Fixture::new();
    fixture.submit(2, 1, 40, AttemptAnswer::Unanswered).outcome = SubmissionOutcome::Absent;
    fixture.finalize_rounds().assert_broken(&[Promise::ProvenOutcome]);
}

#[test]
fn accepts_a_receipt_across_a_split_only_before_its_detection() {
    for (second, expected) in [(42, &[][..]), (45, &[Promise::MinorityIsRefused])] {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultEffect::Partitioned, &[0, 1]);
        fixture.history.faults[0].time = create_time(40, 58);
        let call = fixture.submit(2, 1, second, AttemptAnswer::Saved);
        call.attempts[0].time = create_time(second, second + 1);
        set_answers(call, &[ACCEPTED; 4]);
        call.certificate_us = call.start_us;
        fixture.finalize_rounds().assert_broken(expected);
    }
}

#[test]
fn accepts_a_vote_before_the_detection_of_a_split_only_if_others_refuse_promptly() {
    let broken = &[Promise::MinorityIsRefused][..];
    let cases =
        [(42, 43, 57, &[][..]), (42, 48, 57, broken), (45, 46, 57, broken), (42, 43, 66, broken)];
    for (start, refusal_end, call_end, expected) in cases {
        let mut fixture = Fixture::new().finalize_rounds();
        fixture.add_fault(FaultEffect::Partitioned, &[0, 1]);
        fixture.history.faults[0].time = create_time(40, 58);
        let call = fixture.submit(2, 1, start, NO_QUORUM);
        call.attempts[0].time = create_time(start, refusal_end);
        set_answers(call, &[ACCEPTED, NO_QUORUM, NO_QUORUM, NO_QUORUM]);
        call.attempts[0].time = create_time(start, call_end);
        // Under the fixture's rules version, only the record proves the absence.
        call.outcome = SubmissionOutcome::Absent;
        fixture.assert_broken(expected);
    }
}

#[test]
fn detects_a_vote_on_the_minority_side_after_the_split_is_detected() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.add_fault(FaultEffect::Partitioned, &[1]);
    fixture.submit(2, 1, 40, ACCEPTED).attempts[0].validator = 1;
    fixture.assert_broken(&[Promise::MinorityIsRefused]);
}

#[test]
fn detects_a_vote_for_a_late_submission_that_is_refused_afterwards() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.submit(2, 1, 61, NO_QUORUM).attempts[0].vote_us = Some(62 * SECOND_US);
    fixture.assert_broken(&[Promise::LateIsRefused]);
}

#[test]
fn excuses_a_vote_for_a_late_submission_only_while_it_is_on_time_by_a_slow_clock() {
    let violations = &[Promise::LateIsRefused][..];
    for (send_seconds, offset_ms, expected) in [
        (65, -6_000, &[][..]),
        (67, -6_000, violations),
        (62, -1_000, violations),
        (61, 6_000, violations),
    ] {
        let mut fixture = Fixture::new().finalize_rounds();
        fixture.add_fault(FaultEffect::ClockSkew, &[0]).clock_offset_ms = Some(offset_ms);
        let attempt = &mut fixture.submit(2, 1, send_seconds, NO_QUORUM).attempts[0];
        attempt.vote_us = Some(attempt.time.start_us);
        fixture.assert_broken(expected);
    }
}

#[test]
fn detects_false_evidence_unless_its_validator_is_byzantine() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.submit(2, 1, 40, AttemptAnswer::FalseEvidence);
    fixture.assert_broken(&[Promise::ProvenOutcome]);
    fixture.add_fault(FaultEffect::Byzantine, &[0]);
    fixture.assert_broken(&[]);
}
