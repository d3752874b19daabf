//! A correct history, which each test edits.

use super::*;

pub const SECOND_US: u64 = 1_000_000;
pub const HOLDOUT_DIGEST: BenchmarkDigest = BenchmarkDigest([3; 32]);

/// Four validators and one-minute rounds from time 0. Round 3 is a holdout round.
pub struct Fixture {
    pub consortium: TestConsortium,
    pub history: History,
}

pub fn create_time(start_second: u64, end_second: u64) -> TimeRange {
    TimeRange { start_us: start_second * SECOND_US, end_us: end_second * SECOND_US }
}

impl Fixture {
    /// Banks 0 and 1 are saved in round 1, and bank 0 registers its model. Under rules version 1 a
    /// test can add to round 1 without invalidating the holdout submission of round 3.
    pub fn new() -> Self {
        Self::with_settings(|settings| {
            (settings.rules_version, settings.model_limit) = (1, ModelLimit::MaxHiddenUnits(128));
        })
    }

    pub fn with_settings(edit_settings: impl FnOnce(&mut Settings)) -> Self {
        let mut consortium = TestConsortium::new(1, 4, 4);
        edit_settings(&mut consortium.settings);
        let curator = consortium.bank_keys[3].get_public_key();
        consortium.settings.schedule.push(ScheduledBenchmark {
            first_round: 3,
            digest: HOLDOUT_DIGEST,
            evaluation: Evaluation::Holdout { cutoff_round: 1, curator },
        });
        let mut fixture = Self { history: History::new(consortium.build_genesis(), 3), consortium };
        fixture.submit(0, 1, 10, AttemptAnswer::Saved);
        fixture.submit(1, 1, 20, AttemptAnswer::Saved);
        let header = &fixture.history.submissions[0].header;
        let commitment = header.get_submission().unwrap().commitment;
        let body = Body::Registration(Registration { sequence_number: 1, commitment });
        let key = &fixture.consortium.bank_keys[0];
        let registration = Transaction::sign(key, header.chain_id, 1, body, Bytes::new());
        fixture.add_call(registration.get_header().clone(), 30, AttemptAnswer::Saved);
        fixture.submit(0, 3, 150, AttemptAnswer::Saved);
        fixture
    }

    pub fn get_committee(&self, round: Round) -> Committee {
        Committee::new(round, self.history.genesis.clone(), &Ed25519)
    }

    pub fn submit(
        &mut self,
        bank: usize,
        round: Round,
        second: u64,
        answer: AttemptAnswer,
    ) -> &mut SubmissionEvent {
        let transaction =
            self.consortium.sign_submission(bank, round, 50 + bank as u32, "proof".into());
        let cutoff_record_hash =
            (round >= 3).then(|| self.build_records()[0].header.compute_hash());
        let transaction = transaction.bind_to_cutoff(
            &self.consortium.bank_keys[bank],
            cutoff_record_hash.filter(|_| self.history.genesis.has_version_2_rules()),
        );
        self.add_call(transaction.get_header().clone(), second, answer)
    }

    pub fn add_call(
        &mut self,
        header: Header,
        second: u64,
        answer: AttemptAnswer,
    ) -> &mut SubmissionEvent {
        let ack = Ack { transaction_id: header.compute_id() };
        let certificate = self.consortium.certify_claim(&self.get_committee(header.round), ack);
        let receipt = Box::new(Receipt { header: header.clone(), certificate });
        let outcome = match answer {
            AttemptAnswer::Saved => SubmissionOutcome::Saved(AdmissionProof::Receipt(receipt)),
            answer if answer.is_refusal() => SubmissionOutcome::Refused,
            _ => SubmissionOutcome::Unknown,
        };
        let attempts = vec![AttemptEvent {
            validator: 0,
            time: create_time(second, second + 6),
            answer,
            vote_us: None,
        }];
        self.history.submissions.push_mut(SubmissionEvent {
            header,
            is_authentic: true,
            attempts,
            outcome,
            refusal: None,
            start_us: None,
            notice_us: None,
            certificate_us: None,
            has_disclosed_votes: false,
            has_crashed: false,
        })
    }

    /// Returns the records of all transactions so far, whatever their outcomes.
    pub fn build_records(&self) -> Vec<Record> {
        let mut state = LedgerState::from_genesis(self.history.genesis.clone());
        let records = (1..=self.history.last_round).map(|round| {
            let headers = self.history.submissions.iter().map(|call| &call.header);
            let (record, next) = state.build_record(headers.filter(|h| h.round == round)).unwrap();
            state = next;
            record
        });
        records.collect()
    }

    pub fn serve_record(&mut self, validator: usize, second: u64, record: &Record) {
        let round = record.header.round;
        let final_record =
            self.consortium.finalize_record(&self.get_committee(round), record.clone());
        let answer = self
            .history
            .intern_answer(final_record.to_final_header(), Some(record.entries.clone()));
        let time = create_time(second, second);
        self.history.reads.push(ReadEvent { validator, round: Some(round), time, answer });
    }

    pub fn serve_records(&mut self, records: &[Record]) {
        for record in records {
            (0..4)
                .for_each(|index| self.serve_record(index, record.header.round * 60 + 10, record));
        }
    }

    pub fn finalize_rounds(mut self) -> Self {
        self.serve_records(&self.build_records());
        self
    }

    pub fn add_fault(&mut self, effect: FaultEffect, validators: &[usize]) -> &mut Fault {
        let (validators, time) = (validators.to_vec(), create_time(0, 100));
        self.history.faults.push_mut(Fault { effect, validators, time, clock_offset_ms: None })
    }

    #[track_caller]
    pub fn assert_broken(&self, expected: &[Promise]) {
        let violations = check_history(&self.history);
        let actual: BTreeSet<_> = violations.iter().map(|violation| violation.promise).collect();
        assert_eq!(actual, expected.iter().copied().collect(), "{violations:#?}");
    }

    #[track_caller]
    pub fn assert_reported(&self, expected: &str) {
        let violations = check_history(&self.history);
        assert!(violations.iter().any(|v| v.message.contains(expected)), "{violations:#?}");
    }
}
