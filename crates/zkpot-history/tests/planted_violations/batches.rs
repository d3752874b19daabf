//! Violations in the calls of hosted banks, whose transactions are members of batches.

use zkpot_ledger::{BatchAck, BatchAttempt, BatchReceipt, MemberSet, Nonce};

use super::*;

/// Returns a correct history in which banks 2 and 3 are the members 0 and 2 of one batch of round 2,
/// and `member_sets` are the members of each validator's ack.
fn create_fixture(member_sets: [u64; 4]) -> Fixture {
    let mut fixture = Fixture::with_settings(|_| {});
    let headers =
        [2, 3].map(|bank| fixture.submit(bank, 2, 70, AttemptAnswer::Saved).header.clone());
    let ids = vec![
        headers[0].compute_id(),
        zkpot_ledger::TransactionId([7; 32]),
        headers[1].compute_id(),
    ];
    let submitter = fixture.consortium.validator_keys[0].get_public_key();
    let attempt = BatchAttempt::new(submitter, Nonce([1; 16]), ids).unwrap();
    let (committee, batch) = (fixture.get_committee(2), attempt.get_batch());
    let sign_acks = |member_sets: [u64; 4]| -> Vec<_> {
        let signers = fixture.consortium.validator_keys.iter().zip(member_sets);
        signers
            .map(|(key, set)| BatchAck::sign(key, &committee, batch, MemberSet(set)).unwrap())
            .collect()
    };
    let (complete_acks, acks) = (sign_acks([0b101; 4]), sign_acks(member_sets));
    for call in fixture.history.submissions.iter_mut().filter(|call| headers.contains(&call.header))
    {
        let receipt =
            BatchReceipt::assemble(&committee, batch, &call.header, complete_acks.clone());
        let receipt = BatchReceipt { acks: acks[..3].to_vec(), ..receipt.unwrap() };
        call.outcome = SubmissionOutcome::Saved(AdmissionProof::BatchReceipt(receipt.into()));
    }
    fixture
}

fn get_last_receipt(fixture: &mut Fixture) -> &mut BatchReceipt {
    match &mut fixture.history.submissions.last_mut().unwrap().outcome {
        SubmissionOutcome::Saved(AdmissionProof::BatchReceipt(receipt)) => receipt,
        outcome => panic!("expected a batch receipt, got {outcome:?}"),
    }
}

#[test]
fn accepts_receipts_whose_acks_have_different_members() {
    create_fixture([0b101, 0b111, 0b101, 0b001]).finalize_rounds().assert_broken(&[]);
}

#[test]
fn detects_a_receipt_with_an_ack_of_only_the_other_member() {
    let fixture = create_fixture([0b101, 0b001, 0b101, 0b101]).finalize_rounds();
    fixture.assert_broken(&[Promise::ProvenOutcome]);
    fixture.assert_reported("too few signers");
}

#[test]
fn detects_an_altered_batch_receipt() {
    let edits: [fn(&mut BatchReceipt); 6] = [
        |receipt| receipt.member_index = 0,
        |receipt| receipt.member_count = 4,
        |receipt| receipt.path[0].0[0] ^= 1,
        |receipt| receipt.attempt_id.0[0] ^= 1,
        |receipt| receipt.acks[0].members = MemberSet(0b111),
        |receipt| receipt.acks[1] = receipt.acks[0],
    ];
    for edit_receipt in edits {
        let mut fixture = create_fixture([0b101; 4]).finalize_rounds();
        edit_receipt(get_last_receipt(&mut fixture));
        fixture.assert_broken(&[Promise::ProvenOutcome]);
    }
}

#[test]
fn detects_the_receipt_of_another_member() {
    let mut fixture = create_fixture([0b101; 4]).finalize_rounds();
    let [.., first, second] = &mut fixture.history.submissions[..] else { panic!("too few calls") };
    second.outcome = first.outcome.clone();
    fixture.assert_reported("another transaction's evidence");
}

#[test]
fn detects_a_saved_member_that_the_record_lacks() {
    let mut fixture = create_fixture([0b101; 4]);
    let call = fixture.history.submissions.pop().unwrap();
    let mut fixture = fixture.finalize_rounds();
    fixture.history.submissions.push(call);
    fixture.assert_broken(&[Promise::SavedIsRecorded]);
}

#[test]
fn detects_a_refused_member_that_is_recorded_with_its_batch() {
    let mut fixture = create_fixture([0b101; 4]);
    let call = fixture.history.submissions.last_mut().unwrap();
    (call.outcome, call.attempts[0].answer) = (SubmissionOutcome::Refused, AttemptAnswer::Accepted);
    fixture.finalize_rounds().assert_broken(&[Promise::RefusedIsAbsent]);
}
