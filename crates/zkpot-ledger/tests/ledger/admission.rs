//! Each check of a transaction's header, and of an attempt.

use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    Body, Commitment, Ed25519, Edit, Header, HeaderError, Registration, Signer, Submission, Timing,
    Transaction,
};
use zkpot_model::{Architecture, MAX_PROOF_LENGTH};

use crate::support::{PROOF, TestLedger};

/// Edits the header of a valid submission, signs it again and checks it.
fn check_edited(edit: impl FnOnce(&mut Header)) -> Result<(), HeaderError> {
    let ledger = TestLedger::new(4, 2);
    let mut header = ledger.sign_submission(1, 50).signed_header.header;
    edit(&mut header);
    let key = &ledger.consortium.bank_keys[1];
    ledger.check_admission(&Transaction::sign(
        key,
        header.chain_id,
        header.round,
        header.body,
        PROOF,
    ))
}

fn check_edited_submission(edit: impl FnOnce(&mut Submission)) -> Result<(), HeaderError> {
    check_edited(|header| match &mut header.body {
        Body::Submission(submission) => edit(submission),
        _ => unreachable!(),
    })
}

#[test]
fn rejects_another_chain_or_round() {
    let result = check_edited(|header| header.chain_id.0[0] ^= 1);
    assert!(matches!(result, Err(HeaderError::WrongChain { .. })));
    let expected = HeaderError::WrongRound { expected: 1, actual: 2 };
    assert_eq!(check_edited(|header| header.round = 2), Err(expected));
}

#[test]
fn rejects_another_benchmark() {
    let result = check_edited_submission(|submission| submission.benchmark_digest.0[0] ^= 1);
    assert!(matches!(result, Err(HeaderError::WrongBenchmark { .. })));
}

#[test]
fn limits_the_verification_cost() {
    let check_widths = |widths: &[usize]| {
        check_edited_submission(|s| s.shape = Architecture::new(30, widths).unwrap().into())
    };
    assert_eq!(check_widths(&[64, 64]), Ok(()));
    assert_eq!(
        check_widths(&[128, 128]),
        Err(HeaderError::ModelTooLarge {
            unit: "units of verification cost",
            actual: 282,
            max: 256
        })
    );
}

#[test]
fn rejects_a_proof_that_the_header_does_not_name() {
    let result = check_edited_submission(|submission| submission.proof_hash.0[0] ^= 1);
    assert_eq!(result, Err(HeaderError::ProofHashMismatch));
    let registration = Registration { sequence_number: 1, commitment: Commitment([0; 32]) };
    let result = check_edited(|header| header.body = Body::Registration(registration));
    assert_eq!(result, Err(HeaderError::ProofHashMismatch));
}

#[test]
fn limits_the_lengths_of_proof_and_header() {
    let ledger = TestLedger::new(4, 1);
    let check_proof_length = |length| {
        ledger.check_admission(&ledger.consortium.sign_submission(0, 1, 50, vec![0; length].into()))
    };
    assert_eq!(check_proof_length(MAX_PROOF_LENGTH), Ok(()));
    let result = check_proof_length(MAX_PROOF_LENGTH + 1);
    assert!(matches!(result, Err(HeaderError::TooLarge { part: "proof", .. })));
    let change = ledger.sign_edits(vec![Edit::SetMaxHiddenUnits(1); 30_000]);
    let result = ledger.check_admission(&change);
    assert!(matches!(result, Err(HeaderError::TooLarge { part: "header", .. })));
}

#[test]
fn every_kind_of_transaction_needs_the_signature_of_a_sender_with_its_role() {
    let ledger = TestLedger::new(4, 1);
    let (context, outsider) = (ledger.get_context(1), derive_key(1, "outsider", 0));
    let registration = Registration { sequence_number: 1, commitment: Commitment([0; 32]) };
    let unknown_bank = HeaderError::UnknownBank(outsider.get_public_key());
    let cases = [
        (ledger.sign_submission(0, 50), unknown_bank.clone()),
        (
            ledger.sign_body(&ledger.consortium.bank_keys[0], Body::Registration(registration)),
            unknown_bank,
        ),
        (ledger.sign_edits(vec![]), HeaderError::UnknownOperator(outsider.get_public_key())),
    ];
    for (mut transaction, expected) in cases {
        assert!(context.verify_transaction(transaction.clone()).is_ok());
        let body = transaction.get_header().body.clone();
        assert_eq!(ledger.check_admission(&ledger.sign_body(&outsider, body)), Err(expected));
        transaction.signed_header.signature.0[0] ^= 1;
        assert_eq!(ledger.check_admission(&transaction), Err(HeaderError::InvalidSignature));
    }
}

#[test]
fn the_statement_comes_from_the_signed_header() {
    let ledger = TestLedger::new(4, 3);
    let (transaction, key) = (ledger.sign_submission(2, 70), &ledger.consortium.bank_keys[2]);
    let configuration = ledger.state.get_configuration();
    let statement = configuration.build_statement(transaction.get_header()).unwrap();
    assert_eq!(
        (statement.context.bank_id, statement.context.bank_key),
        (2, key.get_public_key().0)
    );
    let digest = configuration.schedule[0].digest;
    assert_eq!(Transaction::sign_submission(key, digest, &statement, PROOF), transaction);
}

#[test]
fn a_round_ends_exactly_at_its_deadline() {
    let timing = Timing { start_time_ms: 5_000, round_duration_ms: 2_000 };
    let rounds = [4_999, 5_000, 6_999, 7_000].map(|time_ms| timing.get_round_at(time_ms));
    assert_eq!(rounds, [0, 1, 1, 2]);
    assert_eq!([1, 3, u64::MAX].map(|r| timing.get_deadline_ms(r)), [7_000, 11_000, u64::MAX]);
    assert_eq!(TestLedger::new(4, 0).get_context(2).get_deadline_ms(), 120_000);
}

#[test]
fn only_the_next_two_rounds_have_a_context() {
    let mut ledger = TestLedger::new(4, 0);
    ledger.settle_round(&[]);
    let has_context = |round| ledger.state.get_round_context(round, &Ed25519).is_some();
    assert_eq!([0, 1, 2, 3, 4].map(has_context), [false, false, true, true, false]);
}
