//! Each test plants one violation in a correct history, and expects the checker to name its promise.

mod batches;
mod direct_admission;
mod fixture;
mod membership;
mod rolling;

use std::collections::BTreeSet;

use bytes::Bytes;
use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_history::*;
use zkpot_ledger::claims::Ack;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    Balances, BenchmarkDigest, Body, Change, Commitment, Committee, Digest, Ed25519, Edit,
    Evaluation, Header, LedgerState, ModelLimit, Outcome, Receipt, Record, Registration, Round,
    ScheduledBenchmark, Settings, SignedChange, Signer, Transaction,
};

use self::fixture::{Fixture, HOLDOUT_DIGEST, SECOND_US, create_time};

#[test]
fn accepts_a_correct_history() {
    let mut fixture = Fixture::new();
    fixture.submit(2, 1, 40, AttemptAnswer::Unanswered);
    let mut fixture = fixture.finalize_rounds();
    fixture.submit(3, 1, 61, AttemptAnswer::Error(ErrorCode::Late));
    fixture.submit(3, 2, 70, AttemptAnswer::Unanswered);
    fixture.assert_broken(&[]);
}

#[test]
fn detects_a_receipt_without_a_quorum() {
    let mut fixture = Fixture::new().finalize_rounds();
    if let SubmissionOutcome::Saved(AdmissionProof::Receipt(receipt)) =
        &mut fixture.history.submissions[0].outcome
    {
        receipt.certificate.signatures.pop();
    }
    fixture.assert_broken(&[Promise::ProvenOutcome]);
}

#[test]
fn detects_the_receipt_of_another_transaction() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.history.submissions[0].outcome = fixture.history.submissions[1].outcome.clone();
    fixture.assert_broken(&[Promise::ProvenOutcome]);
}

#[test]
fn detects_a_refusal_reported_after_an_unanswered_attempt() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.submit(2, 1, 40, AttemptAnswer::Unanswered).outcome = SubmissionOutcome::Refused;
    fixture.assert_broken(&[Promise::ProvenOutcome]);
}

#[test]
fn detects_a_lost_submission() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.submit(2, 1, 40, AttemptAnswer::Saved);
    fixture.assert_broken(&[Promise::SavedIsRecorded]);
}

#[test]
fn detects_a_gap() {
    let mut fixture = Fixture::new();
    let mut records = fixture.build_records();
    records.remove(1);
    fixture.serve_records(&records);
    fixture.assert_broken(&[Promise::OrderedRounds]);
}

#[test]
fn detects_a_round_that_is_final_before_its_deadline() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.serve_record(0, 59, &fixture.build_records()[0]);
    fixture.assert_broken(&[Promise::OrderedRounds]);
}

#[test]
fn detects_a_fork() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.submit(2, 2, 70, AttemptAnswer::Unanswered);
    fixture.serve_record(3, 200, &fixture.build_records()[1]);
    fixture.assert_broken(&[Promise::IdenticalRecords]);
}

#[test]
fn detects_a_broken_hash_link() {
    let mut fixture = Fixture::new();
    let mut records = fixture.build_records();
    records[2].header.previous_hash = records[0].header.compute_hash();
    fixture.serve_records(&records);
    fixture.assert_broken(&[Promise::OrderedRounds, Promise::CorrectRewards]);
}

#[test]
fn detects_a_recorded_forgery() {
    let mut fixture = Fixture::new();
    fixture.submit(2, 1, 40, AttemptAnswer::Saved).is_authentic = false;
    fixture.finalize_rounds().assert_broken(&[Promise::ValidProofs]);
}

#[test]
fn detects_an_entry_that_no_client_sent() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.history.submissions.remove(1);
    fixture.assert_broken(&[Promise::ValidProofs]);
}

#[test]
fn detects_a_valid_proof_refused_as_invalid() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.submit(2, 1, 40, AttemptAnswer::Error(ErrorCode::InvalidProof));
    fixture.assert_broken(&[Promise::TruthfulRefusals]);
}

#[test]
fn detects_each_false_reason_for_a_permanent_refusal() {
    use ErrorCode::*;
    for code in [
        UnknownBank,
        Late,
        InvalidSignature,
        WrongChain,
        WrongBenchmark,
        TooLarge,
        UnregisteredCommitment,
        SubmissionLimit,
    ] {
        let mut fixture = Fixture::new().finalize_rounds();
        fixture.submit(2, 1, 40, AttemptAnswer::Error(code));
        fixture.assert_broken(&[Promise::TruthfulRefusals]);
    }
}

#[test]
fn accepts_unknown_bank_only_for_a_key_that_has_been_retired() {
    let mut fixture = Fixture::new();
    let (genesis, operator_keys) = (&fixture.history.genesis, &fixture.consortium.validator_keys);
    let edits = vec![Edit::RemoveBank { name: genesis.banks[2].name.clone() }];
    let change = Change { parent_hash: genesis.get_hash(), edits: edits.into() };
    let approvals = operator_keys.iter().map(|key| change.create_approval(key)).collect();
    let body = Body::Change(Box::new(SignedChange { change, approvals }));
    let change = Transaction::sign(&operator_keys[0], genesis.chain_id, 1, body, Bytes::new());
    fixture.add_call(change.get_header().clone(), 40, AttemptAnswer::Saved);
    let mut fixture = fixture.finalize_rounds();
    // Bank 2 is a member until the deadline of round 2, at 120 s.
    for (bank, second, expected) in [(2, 100, true), (2, 121, false), (3, 121, true)] {
        fixture.submit(bank, 2, second, AttemptAnswer::Error(ErrorCode::UnknownBank));
        let violations = check_history(&fixture.history);
        let actual = violations.iter().any(|v| v.promise == Promise::TruthfulRefusals);
        assert_eq!(actual, expected, "bank {bank} at {second} s: {violations:#?}");
        fixture.history.submissions.pop();
    }
}

#[test]
fn accepts_submission_limit_only_beyond_eight_transactions() {
    let mut fixture = Fixture::new().finalize_rounds();
    for count in 1..=9 {
        let transaction = fixture.consortium.sign_submission(2, 1, count, "proof".into());
        let answer = AttemptAnswer::Error(ErrorCode::SubmissionLimit);
        fixture.add_call(transaction.get_header().clone(), 40, answer);
        fixture.assert_broken(if count <= 8 { &[Promise::TruthfulRefusals] } else { &[] });
    }
}

#[test]
fn accepts_submission_limit_beyond_two_of_the_costliest_proofs() {
    let mut fixture = Fixture::with_settings(|_| {}).finalize_rounds();
    for count in 1..=3 {
        let transaction = fixture.consortium.sign_submission(2, 1, count, "proof".into());
        let mut header = transaction.get_header().clone();
        let zkpot_ledger::Body::Submission(submission) = &mut header.body else {
            panic!("no submission")
        };
        submission.shape = zkpot_model::Architecture::new(30, &[128, 96]).unwrap().into();
        submission.score.true_negatives = 1_000_000;
        fixture.add_call(header, 40, AttemptAnswer::Error(ErrorCode::SubmissionLimit));
        fixture.assert_broken(if count <= 2 { &[Promise::TruthfulRefusals] } else { &[] });
    }
}

#[test]
fn accepts_unregistered_commitment_only_for_another_model() {
    for (bank, expected) in [(1, &[][..]), (0, &[Promise::TruthfulRefusals])] {
        let mut fixture = Fixture::new().finalize_rounds();
        fixture.submit(bank, 3, 160, AttemptAnswer::Error(ErrorCode::UnregisteredCommitment));
        fixture.assert_broken(expected);
    }
}

#[test]
fn detects_a_recorded_transaction_refused_by_a_validator_that_showed_its_round() {
    for (second, expected) in [(61, &[][..]), (71, &[Promise::TruthfulRefusals])] {
        let mut fixture = Fixture::new().finalize_rounds();
        fixture.submit(0, 1, second, AttemptAnswer::Error(ErrorCode::Late));
        fixture.assert_broken(expected);
    }
}

#[test]
fn detects_each_wrong_field_of_a_record_without_the_validators_code() {
    type Mutation = fn(&mut Record);
    fn set_outcome(record: &mut Record, bank: u32, rank: Option<u32>) {
        record.entries[0].outcome = Outcome::Scored { bank, rank, reward: 0 };
    }
    let cases: [(Mutation, &str); 8] = [
        (|record| record.header.proposer_order.reverse(), "the proposers are not in the order"),
        (|record| record.header.proposer_order.truncate(3), "the proposers are not in the order"),
        (|record| record.header.reward_pool += 1, "the terms are"),
        (|record| record.header.unallocated += 1, "is accounted for"),
        (|record| record.entries.push(record.entries[0].clone()), "is ranked twice"),
        (|record| set_outcome(record, 0, None), "has a score but no rank"),
        (|record| set_outcome(record, 1, Some(1)), "does not hold that bank's key"),
        (|record| record.entries[0].header.round = 2, "no client sent it"),
    ];
    for (mutate, expected) in cases {
        let mut fixture = Fixture::new();
        let mut records = fixture.build_records();
        mutate(&mut records[2]);
        fixture.serve_records(&records);
        fixture.assert_reported(expected);
    }
}

#[test]
fn detects_an_entry_of_an_earlier_round() {
    let mut fixture = Fixture::new();
    let mut records = fixture.build_records();
    records[1].entries = records[0].entries.clone();
    fixture.serve_records(&records);
    fixture.assert_reported("it is signed for another round");
}

#[test]
fn detects_the_record_or_the_certificate_of_another_round() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.history.reads[0].round = Some(2);
    fixture.assert_reported("served round 1 as round 2");

    let mut fixture = Fixture::new().finalize_rounds();
    fixture.history.final_headers[2].header.unallocated += 1;
    fixture.assert_reported("the certificate is for another record");
}

#[test]
fn detects_a_model_whose_registration_was_replaced_before_the_cutoff() {
    let mut fixture = Fixture::new();
    let commitment = Commitment([9; 32]);
    let body = Body::Registration(Registration { sequence_number: 2, commitment });
    let (key, chain_id) = (&fixture.consortium.bank_keys[0], fixture.history.genesis.chain_id);
    let registration = Transaction::sign(key, chain_id, 1, body, Bytes::new());
    fixture.add_call(registration.get_header().clone(), 25, AttemptAnswer::Saved);
    fixture.finalize_rounds().assert_broken(&[Promise::HoldoutCutoff]);
}

#[test]
fn detects_a_cutoff_record_that_changed_after_a_submission_signed_it() {
    Fixture::with_settings(|_| {}).finalize_rounds().assert_broken(&[]);
    let mut fixture = Fixture::with_settings(|_| {});
    fixture.submit(2, 1, 25, AttemptAnswer::Saved);
    fixture.finalize_rounds().assert_broken(&[Promise::HoldoutCutoff]);
}

#[test]
fn reports_a_failure_that_the_runner_recorded() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.history.failures.push("the audit failed".to_owned());
    fixture.assert_broken(&[Promise::Recovery]);
}

#[test]
fn detects_a_repeated_entry() {
    let mut fixture = Fixture::new();
    let mut records = fixture.build_records();
    let entries = &mut records[2].entries;
    entries.push(entries[0].clone());
    fixture.serve_records(&records);
    fixture.assert_broken(&[Promise::ValidProofs, Promise::CorrectRewards]);
}

#[test]
fn detects_a_round_that_stalls_although_a_quorum_has_no_fault() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.history.reads[0].time = create_time(121, 121);
    fixture.add_fault(FaultEffect::Stopped, &[1]);
    fixture.assert_broken(&[Promise::TimelyFinality]);
    fixture.add_fault(FaultEffect::Stopped, &[2]);
    fixture.assert_broken(&[]);
}

#[test]
fn detects_a_wrong_reward_without_the_validators_code() {
    let mut fixture = Fixture::new();
    let mut records = fixture.build_records();
    if let Outcome::Scored { reward, .. } = &mut records[2].entries[0].outcome {
        *reward += 1;
    }
    records[2].header.unallocated -= 1;
    fixture.serve_records(&records);
    fixture.assert_reported("bank 0 is paid");
}

#[test]
fn detects_a_balance_that_is_not_the_sum_of_the_rewards() {
    let mut fixture = Fixture::new().finalize_rounds();
    let mut balances = Balances(vec![0; 4]);
    for entry in &fixture.build_records()[0].entries {
        if let Outcome::Scored { bank, reward, .. } = entry.outcome {
            balances.0[bank as usize] += u128::from(reward);
        }
    }
    fixture.history.balance_reads.push(BalancesEvent { validator: 0, round: 2, balances });
    fixture.assert_broken(&[]);
    fixture.history.balance_reads[0].balances.0[3] += 1;
    fixture.assert_broken(&[Promise::CorrectRewards]);
}

#[test]
fn detects_a_balance_that_lacks_the_opening_balance_of_a_restored_chain() {
    let fixture = Fixture::with_settings(|settings| {
        let (chain_id, record_hash) = ([1; 32].into(), [2; 32].into());
        let balances = Balances(vec![0, 0, 0, 7]);
        let predecessor = zkpot_ledger::Predecessor { chain_id, round: 9, record_hash, balances };
        settings.predecessor = Some(predecessor.into());
    });
    let history = History::new(fixture.history.genesis.clone(), 3);
    let mut fixture = Fixture { history, ..fixture }.finalize_rounds();
    let balances = Balances(vec![0, 0, 0, 7]);
    fixture.history.balance_reads.push(BalancesEvent { validator: 0, round: 2, balances });
    fixture.assert_broken(&[]);
    fixture.history.balance_reads[0].balances.0[3] = 0;
    fixture.assert_broken(&[Promise::CorrectRewards]);
}

#[test]
fn detects_an_attempt_that_the_minority_holds_until_the_partition_ends() {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultEffect::Partitioned, &[0]);
    fixture.history.faults[0].time = create_time(40, 50);
    fixture.submit(2, 1, 41, AttemptAnswer::Saved).attempts[0].time = create_time(41, 51);
    fixture.finalize_rounds().assert_broken(&[Promise::MinorityIsRefused]);
}

#[test]
fn detects_a_wrong_rank_without_the_validators_code() {
    let mut fixture = Fixture::new();
    let mut records = fixture.build_records();
    for entry in &mut records[0].entries {
        if let Outcome::Scored { rank: Some(rank), .. } = &mut entry.outcome {
            *rank = 3 - *rank;
        }
    }
    fixture.serve_records(&records);
    fixture.assert_broken(&[Promise::CorrectRewards]);
    fixture.assert_reported("bank 1 has rank 2, expected 1");
}

#[test]
fn detects_a_prefix_that_shrinks() {
    let mut fixture = Fixture::new().finalize_rounds();
    let stale_read =
        ReadEvent { round: None, time: create_time(200, 200), ..fixture.history.reads[0] };
    fixture.history.reads.push(stale_read);
    fixture.assert_broken(&[Promise::PrefixReads]);
}

#[test]
fn detects_a_hole_in_a_prefix_but_accepts_recovering() {
    let mut fixture = Fixture::new().finalize_rounds();
    for (code, expected) in
        [(ErrorCode::Recovering, &[][..]), (ErrorCode::NotFinal, &[Promise::PrefixReads])]
    {
        let (time, answer) = (create_time(200, 200), ReadAnswer::Error(code));
        fixture.history.reads.push(ReadEvent { validator: 1, round: Some(2), time, answer });
        fixture.assert_broken(expected);
    }
}

#[test]
fn detects_a_record_without_a_finality_certificate() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.history.final_headers[0].certificate.signatures.pop();
    fixture.assert_broken(&[Promise::PrefixReads]);
}

#[test]
fn detects_a_late_submission_in_the_record() {
    let mut fixture = Fixture::new();
    fixture.submit(2, 1, 61, AttemptAnswer::Saved);
    fixture.finalize_rounds().assert_broken(&[Promise::LateIsRefused]);
}

#[test]
fn accepts_a_late_attempt_only_if_its_notice_can_have_arrived_before_the_deadline() {
    for (lead_ms, expected) in [(41, &[][..]), (40, &[Promise::LateIsRefused])] {
        let mut fixture = Fixture::new();
        (fixture.history.bank_round_trip_us, fixture.history.clock_tolerance_us) = (80_000, 0);
        let call = fixture.submit(2, 1, 61, AttemptAnswer::Saved);
        call.notice_us = Some(60 * SECOND_US - lead_ms * 1000);
        fixture.finalize_rounds().assert_broken(expected);
    }
}

#[test]
fn detects_a_late_submission_that_a_byzantine_validator_got_recorded() {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultEffect::Byzantine, &[0]);
    fixture.submit(2, 1, 61, AttemptAnswer::Saved);
    fixture.finalize_rounds().assert_broken(&[Promise::LateIsRefused]);
}

#[test]
fn detects_a_refused_submission_that_a_byzantine_validator_got_recorded() {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultEffect::Byzantine, &[0]);
    fixture.submit(2, 1, 40, AttemptAnswer::Error(ErrorCode::NoQuorum));
    fixture.finalize_rounds().assert_broken(&[Promise::RefusedIsAbsent]);
}

#[test]
fn detects_a_record_that_waits_beyond_the_settlement_interval_and_the_faulty_views() {
    for (second, expected) in [(94, &[][..]), (95, &[Promise::TimelyFinality])] {
        let mut fixture = Fixture::new().finalize_rounds();
        fixture.add_fault(FaultEffect::Byzantine, &[1]);
        fixture.history.reads[0].time = create_time(second, second);
        fixture.assert_broken(expected);
    }
}

#[test]
fn detects_a_late_submission_without_an_answer_unless_the_validator_is_stopped() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.submit(2, 1, 61, AttemptAnswer::Unanswered);
    fixture.assert_broken(&[Promise::LateIsRefused]);
    fixture.add_fault(FaultEffect::Stopped, &[0]);
    fixture.assert_broken(&[]);
}

#[test]
fn detects_a_receipt_from_the_minority_side() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.add_fault(FaultEffect::Partitioned, &[1]);
    fixture.assert_broken(&[]);
    fixture.add_fault(FaultEffect::Partitioned, &[2, 3]);
    fixture.assert_broken(&[Promise::MinorityIsRefused]);
}

#[test]
fn detects_a_refused_submission_in_the_record() {
    let mut fixture = Fixture::new();
    fixture.submit(2, 1, 40, AttemptAnswer::Error(ErrorCode::NoQuorum));
    fixture.finalize_rounds().assert_broken(&[Promise::RefusedIsAbsent]);
}

#[test]
fn detects_other_bytes_or_a_secret_in_a_stored_proof() {
    let mut fixture = Fixture::new().finalize_rounds();
    let header = &fixture.history.submissions[0].header;
    let read = StoredProofEvent {
        validator: 0,
        transaction_id: header.compute_id(),
        proof_hash: Some(header.get_submission().unwrap().proof_hash),
        contains_secret: false,
    };
    for (read, expected) in [
        (read, &[][..]),
        (StoredProofEvent { contains_secret: true, ..read }, &[Promise::PublicDataOnly]),
        (
            StoredProofEvent { proof_hash: Some(Digest([0; 32])), ..read },
            &[Promise::PublicDataOnly],
        ),
        (StoredProofEvent { proof_hash: None, ..read }, &[Promise::Recovery]),
    ] {
        fixture.history.stored_proofs = vec![read];
        fixture.assert_broken(expected);
    }
}

#[test]
fn detects_an_unregistered_model_in_a_holdout_round() {
    let mut fixture = Fixture::new();
    fixture.submit(1, 3, 150, AttemptAnswer::Saved);
    fixture.finalize_rounds().assert_broken(&[Promise::HoldoutCutoff]);
}

#[test]
fn detects_a_release_before_the_cutoff() {
    let mut fixture = Fixture::new().finalize_rounds();
    for (second, expected) in [(61, &[][..]), (59, &[Promise::HoldoutCutoff])] {
        let time = create_time(second, second);
        fixture.history.releases.push(ReleaseEvent { digest: HOLDOUT_DIGEST, time });
        fixture.assert_broken(expected);
    }
}

#[test]
fn detects_a_validator_that_never_catches_up() {
    let mut fixture = Fixture::new().finalize_rounds();
    fixture.history.reads.pop();
    fixture.assert_broken(&[Promise::Recovery]);
}

#[test]
fn reads_a_saved_history_and_refuses_a_damaged_one() {
    let mut history = Fixture::new().finalize_rounds().history;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history.json");
    history.write_file(&path).unwrap();
    assert_eq!(History::read_file(&path).unwrap(), history);
    history.entry_lists.pop();
    history.write_file(&path).unwrap();
    assert!(matches!(History::read_file(&path), Err(HistoryFileError::DanglingIndex(_))));
}
