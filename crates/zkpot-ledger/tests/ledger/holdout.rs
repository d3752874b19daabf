//! Registrations and cut-off rounds.

use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    BenchmarkDigest, Body, ChangeError, Commitment, ConfigurationError, Edit, Evaluation,
    HeaderError, Outcome, Registration, Round, ScheduledBenchmark, Signer, Transaction,
};

use crate::support::{TestLedger, get_outcome};

pub fn describe_holdout(
    digest_byte: u8,
    cutoff_round: Round,
    first_round: Round,
) -> ScheduledBenchmark {
    let curator = derive_key(1, "curator", 0).get_public_key();
    let evaluation = Evaluation::Holdout { cutoff_round, curator };
    ScheduledBenchmark { first_round, digest: BenchmarkDigest([digest_byte; 32]), evaluation }
}

/// Rounds 3 and 4 have the cut-off round 1; later rounds have the cut-off round 2.
fn create_ledger() -> TestLedger {
    TestLedger::with_settings(4, 2, |settings| {
        settings.schedule = vec![describe_holdout(1, 1, 3), describe_holdout(2, 2, 5)];
    })
}

fn sign_registration(ledger: &TestLedger, sequence_number: u64, model: u8) -> Transaction {
    let registration = Registration { sequence_number, commitment: Commitment([model; 32]) };
    ledger.sign_body(&ledger.consortium.bank_keys[0], Body::Registration(registration))
}

fn is_admitted(ledger: &TestLedger, bank_index: usize, model: u8) -> bool {
    let mut submission =
        ledger.sign_submission(bank_index, 50).get_header().get_submission().unwrap().clone();
    submission.commitment = Commitment([model; 32]);
    let key = &ledger.consortium.bank_keys[bank_index];
    match ledger.check_admission(&ledger.sign_body(key, Body::Submission(submission))) {
        Ok(()) => true,
        Err(HeaderError::UnregisteredCommitment { .. }) => false,
        Err(error) => panic!("unexpected error: {error}"),
    }
}

#[test]
fn a_round_before_the_first_benchmark_admits_no_submission() {
    let ledger = create_ledger();
    assert_eq!(
        ledger.check_admission(&ledger.sign_submission(0, 50)),
        Err(HeaderError::NoBenchmark(1))
    );
}

#[test]
fn only_the_commitment_as_of_the_cutoff_is_admitted() {
    let mut ledger = create_ledger();
    ledger.settle_round(&[sign_registration(&ledger, 1, 11)]);
    ledger.settle_round(&[sign_registration(&ledger, 2, 22)]);
    for (round, expected_model) in [(3, 11), (4, 11), (5, 22), (6, 22)] {
        for model in [11, 22, 33] {
            assert_eq!(is_admitted(&ledger, 0, model), model == expected_model, "round {round}");
            assert!(!is_admitted(&ledger, 1, model));
        }
        let header = ledger.settle_round(&[sign_registration(&ledger, round, 33)]).record.header;
        assert_eq!(
            header.benchmark.unwrap().get_cutoff_round(),
            Some(u64::from(expected_model) / 11)
        );
    }
}

#[test]
fn the_cutoff_is_known_while_the_previous_round_is_open() {
    let mut ledger = create_ledger();
    ledger.settle_round(&[sign_registration(&ledger, 1, 11)]);
    let early_context = format!("{:?}", ledger.get_context(3));
    ledger.settle_round(&[sign_registration(&ledger, 2, 22)]);
    assert_eq!(format!("{:?}", ledger.get_context(3)), early_context);
}

#[test]
fn the_state_drops_a_cutoff_with_the_last_round_of_its_benchmark() {
    let mut ledger = create_ledger();
    let [_, second, third, fourth, fifth] = [1, 2, 3, 4, 5].map(|round| {
        ledger.settle_round(&[sign_registration(&ledger, round, 11)]);
        borsh::object_length(&ledger.state).unwrap()
    });
    assert_eq!((second, fourth), (third, fifth));
    assert!(fourth < third, "{fourth} bytes after round 4, {third} after round 3");
}

#[test]
fn within_a_round_the_highest_sequence_number_counts_then_the_lowest_id() {
    let mut ledger = create_ledger();
    let mut tied = [1, 2].map(|model| sign_registration(&ledger, 5, model));
    tied.sort_by_key(|transaction| transaction.get_header().compute_id());
    let record = ledger.settle_round(&tied).record;
    assert_eq!(get_outcome(&record, &tied[0]), Outcome::Registered { bank: 0, is_current: true });
    assert_eq!(get_outcome(&record, &tied[1]), Outcome::Registered { bank: 0, is_current: false });
    ledger.settle_round(&[sign_registration(&ledger, 3, 3), sign_registration(&ledger, 4, 4)]);
    assert_eq!(ledger.state.get_registration(0).unwrap().1.commitment, Commitment([4; 32]));
}

#[test]
fn a_change_cannot_move_add_or_remove_a_past_cutoff() {
    let ledger = create_ledger();
    let apply_edit = |edit| {
        let change = ledger.approve_edits(vec![edit], 0).change;
        change.apply_to(ledger.state.get_configuration(), 3).map(drop)
    };
    let past_round = Err(ChangeError::PastRound { round: 2, activation_round: 3 });
    assert_eq!(apply_edit(Edit::ScheduleBenchmark(describe_holdout(3, 3, 9))), Ok(()));
    assert_eq!(apply_edit(Edit::ScheduleBenchmark(describe_holdout(3, 2, 9))), past_round);
    assert_eq!(apply_edit(Edit::ScheduleBenchmark(describe_holdout(2, 3, 5))), past_round);
    assert_eq!(apply_edit(Edit::UnscheduleBenchmark { first_round: 5 }), past_round);
    let conflict = ConfigurationError::ConflictingEvaluations(BenchmarkDigest([2; 32]));
    assert_eq!(
        apply_edit(Edit::ScheduleBenchmark(describe_holdout(2, 7, 9))),
        Err(conflict.into())
    );
}

/// A quorum rebuilds the cut-off round after the release, with one more registration.
#[test]
fn a_registration_inserted_before_the_cutoff_invalidates_every_honest_submission() {
    let [honest, rewritten] = [1, 2].map(|bank_count| {
        let mut ledger = create_ledger();
        let registrations = ledger.consortium.bank_keys[..bank_count].iter().map(|key| {
            let commitment = Commitment(key.get_public_key().0);
            ledger
                .sign_body(key, Body::Registration(Registration { sequence_number: 1, commitment }))
        });
        ledger.settle_round(&Vec::from_iter(registrations));
        ledger.settle_round(&[]);
        ledger
    });
    let submission = honest.sign_submission(0, 50);
    assert_eq!(honest.check_admission(&submission), Ok(()));
    let unbound = submission.clone().bind_to_cutoff(&honest.consortium.bank_keys[0], None);
    for result in [rewritten.check_admission(&submission), honest.check_admission(&unbound)] {
        assert!(matches!(result, Err(HeaderError::WrongCutoffRecord { .. })), "{result:?}");
    }
}

#[test]
fn a_record_states_what_the_next_two_rounds_admit() {
    let mut ledger = create_ledger();
    for round in 1..=6 {
        let header = ledger.settle_round(&[]).record.header;
        for later_round in [round + 1, round + 2] {
            let expected = ledger.state.get_benchmark(later_round);
            assert_eq!(header.find_benchmark(later_round), Some(expected));
            assert_eq!(expected.is_some_and(|b| b.cutoff_record_hash.is_some()), later_round >= 3);
        }
        assert_eq!(header.find_benchmark(round + 3), None);
    }
}
