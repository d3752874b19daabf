//! Rolling holdouts and schema changes.

use proptest::prelude::*;
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    AdvanceRegistration, Announcement, Body, ChangeError, Commitment, Digest, Edit, Evaluation,
    HeaderError, MAX_PENDING_HOLDOUT_COUNT, Outcome, Participant, Registration, Release,
    ScheduledBenchmark, ScheduledSchema, SecretKey, Signer, Transaction,
};

use crate::holdout::describe_holdout;
use crate::support::{TestLedger, get_outcome};

/// The first byte of the digest of the genesis's public benchmark.
pub const PUBLIC: u8 = 2;
pub const NEW_SCHEMA: Digest = Digest([9; 32]);

pub fn get_curator_key(index: usize) -> SecretKey {
    derive_key(1, "curator", index)
}

/// Has two curators, and uses a rolling holdout for at most five rounds.
pub fn create_ledger() -> TestLedger {
    TestLedger::with_settings(4, 2, |settings| {
        settings.max_benchmark_age_seconds = Some(300);
        settings.curators = Vec::from([0, 1].map(|index| Participant {
            name: format!("curator-{index}"),
            public_key: get_curator_key(index).get_public_key(),
        }));
    })
}

impl TestLedger {
    pub fn sign_announcement(&self, curator_index: usize, digest_byte: u8) -> Transaction {
        let schema_digest = self.state.get_configuration().get_schema_digest(self.get_open_round());
        let (digest, sequence_number) = ([digest_byte; 32].into(), digest_byte.into());
        let body = Announcement { digest, schema_digest, sequence_number };
        self.sign_body(&get_curator_key(curator_index), Body::Announcement(body))
    }

    pub fn sign_release(&self, curator_index: usize, digest_byte: u8) -> Transaction {
        let body = Release { digest: [digest_byte; 32].into() };
        self.sign_body(&get_curator_key(curator_index), Body::Release(body))
    }

    /// Registers a model of bank 0, for the open round's schema or in advance for `next_schema`.
    pub fn sign_registration(&self, model: u8, next_schema: Option<Digest>) -> Transaction {
        let registration = Registration { sequence_number: 1, commitment: Commitment([model; 32]) };
        let body = next_schema.map_or(Body::Registration(registration), |schema_digest| {
            Body::AdvanceRegistration(AdvanceRegistration { schema_digest, registration })
        });
        self.sign_body(&self.consortium.bank_keys[0], body)
    }

    /// Returns whether the open round admits bank 0's submission of `model`.
    fn admits_model(&self, model: u8) -> bool {
        let mut body = self.sign_submission(0, 50).get_header().get_submission().unwrap().clone();
        body.benchmark_digest =
            self.get_context(self.get_open_round()).get_benchmark().unwrap().digest;
        body.commitment = Commitment([model; 32]);
        self.check_admission(&self.sign_body(&self.consortium.bank_keys[0], Body::Submission(body)))
            .is_ok()
    }

    /// Settles `N` empty rounds, and returns the first digest byte of each benchmark, or 0.
    pub fn list_benchmarks<const N: usize>(&mut self) -> [u8; N] {
        [(); N]
            .map(|()| self.settle_round(&[]).record.header.benchmark.map_or(0, |b| b.digest.0[0]))
    }
}

#[test]
fn a_holdout_scores_the_models_of_its_announcement_round_until_it_expires() {
    let mut ledger = create_ledger();
    ledger.settle_round(&[ledger.sign_announcement(0, 10), ledger.sign_registration(1, None)]);
    let result = ledger.check_admission(&ledger.sign_release(0, 10));
    assert_eq!(result, Err(HeaderError::NotAnnounced([10; 32].into())));
    ledger.settle_round(&[ledger.sign_registration(2, None)]);
    ledger.settle_round(&[ledger.sign_release(0, 10)]);
    assert_eq!(ledger.list_benchmarks(), [PUBLIC, 10]);
    assert_eq!([1, 2].map(|model| ledger.admits_model(model)), [true, false]);
    assert_eq!(ledger.list_benchmarks(), [10, 10, 10, 10, 0]);
    let result = ledger.check_admission(&ledger.sign_submission(0, 50));
    assert_eq!(result, Err(HeaderError::NoBenchmark(11)));
}

#[test]
fn released_holdouts_get_a_round_each_and_overtake_an_unreleased_one() {
    let mut ledger = create_ledger();
    for (curator_index, digest_byte) in [(0, 13), (1, 12), (0, 11), (0, 10)] {
        ledger.settle_round(&[ledger.sign_announcement(curator_index, digest_byte)]);
    }
    ledger.settle_round(&[]);
    ledger.settle_round(&[10, 11, 13].map(|digest_byte| ledger.sign_release(0, digest_byte)));
    let late_release = [ledger.sign_release(1, 12)];
    let record = ledger.settle_round(&late_release).record;
    assert_eq!(get_outcome(&record, &late_release[0]), Outcome::Curated { is_effective: false });
    assert_eq!(ledger.list_benchmarks(), [13, 11, 10, 10]);
}

#[test]
fn the_holdouts_of_one_round_are_used_in_order_of_sequence_number() {
    let (mut ledger, digest_bytes) = (create_ledger(), [10, 11, 12, 13, 14, 15]);
    ledger.settle_round(&digest_bytes.map(|byte| ledger.sign_announcement(0, byte)));
    ledger.settle_round(&[]);
    ledger.settle_round(&digest_bytes.map(|byte| ledger.sign_release(0, byte)));
    assert_eq!(ledger.list_benchmarks(), [PUBLIC, 10, 11, 12, 13, 14, 15]);
}

#[test]
fn only_a_curator_announces_and_only_the_announcer_releases() {
    let mut ledger = create_ledger();
    let result = ledger.check_admission(&ledger.sign_announcement(2, 10));
    assert_eq!(result, Err(HeaderError::UnknownCurator(get_curator_key(2).get_public_key())));
    let body = Body::Announcement(Announcement {
        digest: [10; 32].into(),
        schema_digest: NEW_SCHEMA,
        sequence_number: 0,
    });
    let result = ledger.check_admission(&ledger.sign_body(&get_curator_key(0), body));
    assert!(matches!(result, Err(HeaderError::WrongSchema { .. })), "{result:?}");
    ledger.settle_round(&[ledger.sign_announcement(0, 10)]);
    ledger.settle_round(&[]);
    let result = ledger.check_admission(&ledger.sign_release(1, 10));
    assert_eq!(result, Err(HeaderError::NotAnnounced([10; 32].into())));
    for mut transaction in [ledger.sign_announcement(0, 11), ledger.sign_release(0, 10)] {
        transaction.signed_header.signature.0[0] ^= 1;
        assert_eq!(ledger.check_admission(&transaction), Err(HeaderError::InvalidSignature));
    }
}

#[test]
fn a_repeated_announcement_does_not_move_the_cutoff() {
    let mut ledger = create_ledger();
    ledger.settle_round(&[ledger.sign_announcement(0, 10)]);
    ledger.settle_round(&[ledger.sign_announcement(0, 10), ledger.sign_announcement(0, PUBLIC)]);
    let cutoff_rounds =
        ledger.state.get_holdout_queue().0.iter().map(|holdout| holdout.cutoff_round);
    assert_eq!(Vec::from_iter(cutoff_rounds), [1]);
}

#[test]
fn operators_end_a_rolling_holdout_by_scheduling_a_benchmark_or_removing_all_curators() {
    let entry = ScheduledBenchmark {
        first_round: 6,
        digest: [3; 32].into(),
        evaluation: Evaluation::Public,
    };
    let removals = ["curator-0", "curator-1"].map(|name| Edit::RemoveCurator { name: name.into() });
    for (edits, expected) in [
        (vec![Edit::ScheduleBenchmark(entry)], 3),
        (removals[..1].to_vec(), 10),
        (removals.to_vec(), 0),
    ] {
        let mut ledger = create_ledger();
        ledger.settle_round(&[ledger.sign_announcement(0, 10)]);
        ledger.settle_round(&[]);
        ledger.settle_round(&[ledger.sign_release(0, 10)]);
        ledger.settle_round(&[ledger.sign_edits(edits)]);
        assert_eq!(ledger.list_benchmarks(), [10, expected, expected]);
    }
}

#[test]
fn a_scheduled_holdout_keeps_its_cutoff_until_the_removal_of_all_curators_takes_effect() {
    let mut ledger = TestLedger::with_settings(4, 2, |settings| {
        settings.curators = create_ledger().consortium.settings.curators[..1].to_vec();
        settings.schedule = vec![describe_holdout(5, 1, 3)];
    });
    ledger.settle_round(&[ledger.sign_registration(1, None)]);
    ledger
        .settle_round(&[ledger.sign_edits(vec![Edit::RemoveCurator { name: "curator-0".into() }])]);
    assert!(ledger.admits_model(1));
    assert_eq!(ledger.list_benchmarks(), [5, 0]);
}

#[test]
fn a_model_registered_in_advance_counts_from_the_first_cutoff_of_its_schema() {
    let mut ledger = create_ledger();
    let result = ledger.check_admission(&ledger.sign_registration(2, Some(NEW_SCHEMA)));
    assert_eq!(result, Err(HeaderError::UnscheduledSchema(NEW_SCHEMA)));
    let edit = Edit::ScheduleSchema(ScheduledSchema { first_round: 4, schema_digest: NEW_SCHEMA });
    ledger.settle_round(&[ledger.sign_edits(vec![edit]), ledger.sign_registration(1, None)]);
    ledger.settle_round(&[]);
    let advance = ledger.sign_registration(2, Some(NEW_SCHEMA));
    let record = ledger.settle_round(&[advance.clone(), ledger.sign_announcement(0, 10)]).record;
    assert_eq!(get_outcome(&record, &advance), Outcome::Registered { bank: 0, is_current: true });
    ledger.settle_round(&[ledger.sign_announcement(0, 11)]);
    ledger.settle_round(&[ledger.sign_release(0, 10)]);
    ledger.settle_round(&[ledger.sign_release(0, 11)]);
    for is_new in [false, true] {
        assert_eq!([1, 2].map(|model| ledger.admits_model(model)), [!is_new, is_new]);
        let benchmark = ledger.settle_round(&[]).record.header.benchmark.unwrap();
        let schema_digest = ledger.state.get_configuration().get_benchmark_schema(&benchmark);
        assert_eq!(schema_digest == NEW_SCHEMA, is_new);
    }
}

#[test]
fn a_schema_change_gives_notice_and_invalidates_no_scheduled_benchmark() {
    let ledger = TestLedger::with_settings(4, 1, |s| s.schedule.push(describe_holdout(5, 8, 10)));
    let schedule_schema = |first_round| {
        let edit = Edit::ScheduleSchema(ScheduledSchema { first_round, schema_digest: NEW_SCHEMA });
        ledger.check_admission(&ledger.sign_edits(vec![edit]))
    };
    let error = ChangeError::NoSchemaNotice { first_round: 3, activation_round: 3 };
    assert_eq!(schedule_schema(3), Err(error.into()));
    assert_eq!(schedule_schema(8), Err(ChangeError::ConflictingSchemas { first_round: 10 }.into()));
    assert_eq!(schedule_schema(9), Ok(()));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Each round has random announcements, withdrawals and releases of two curators, and sometimes a change.
    #[test]
    fn admission_is_fixed_two_rounds_ahead_and_the_queue_stays_ordered_and_bounded(
        rounds in prop::collection::vec((prop::collection::vec((0..2usize, 10..40u8, 0..16u8), 0..24), 0..12u8), 40),
    ) {
        let (mut ledger, mut withdrawn_digests) = (create_ledger(), Vec::new());
        for (requests, change_kind) in rounds {
            let next_round = ledger.get_open_round() + 1;
            let early_context = format!("{:?}", ledger.get_context(next_round));
            let mut transactions: Vec<_> = requests.into_iter().map(|(curator_index, digest_byte, kind)| match kind {
                0..4 => ledger.sign_announcement(curator_index, digest_byte),
                4 if digest_byte < 20 => ledger.sign_withdrawal(curator_index, digest_byte),
                _ => ledger.sign_release(curator_index, digest_byte),
            }).collect();
            let curators = ledger.consortium.settings.curators.iter().cloned();
            let edits = match change_kind {
                0 => curators.map(|curator| Edit::RemoveCurator { name: curator.name }).collect(),
                1..=4 => curators.map(Edit::AddCurator).collect(),
                5 => vec![Edit::SetMaxBenchmarkAgeSeconds(60 * (1 + next_round as u32 % 9))],
                _ => Vec::new(),
            };
            transactions.extend((!edits.is_empty()).then(|| ledger.sign_edits(edits)));
            transactions.retain(|transaction| ledger.check_admission(transaction).is_ok());
            let header = ledger.settle_round(&transactions).record.header;
            withdrawn_digests.extend(header.get_withdrawals().iter().map(|body| body.digest));

            prop_assert_eq!(format!("{:?}", ledger.get_context(next_round)), early_context);
            let queue = &ledger.state.get_holdout_queue().0;
            prop_assert!(queue.iter().all(|holdout| !withdrawn_digests.contains(&holdout.digest)));
            prop_assert!(queue.len() <= 2 * MAX_PENDING_HOLDOUT_COUNT + 1);
            prop_assert!(queue.is_sorted_by_key(|holdout| holdout.cutoff_round));
            prop_assert!(queue.iter().filter_map(|h| h.first_round).is_sorted_by(|a, b| a < b));
            let benchmark = ledger.state.get_benchmark(next_round);
            let is_holdout = benchmark.is_some_and(|b| b.scheduled.get_cutoff_round().is_some());
            prop_assert_eq!(benchmark.is_some_and(|b| b.cutoff_record_hash.is_some()), is_holdout);
        }
    }
}

#[test]
fn the_default_age_outlasts_a_day_only_from_rules_version_4() {
    let mut settings = zkpot_ledger::testing::TestConsortium::new(1, 4, 2).settings;
    for (rules_version, expected_hours) in [(3, 24), (4, 36)] {
        settings.rules_version = rules_version;
        assert_eq!(settings.get_max_benchmark_age_seconds(), expected_hours * 3_600);
    }
}
