//! A ledger that a test advances round by round, with no validators.

use std::sync::Arc;

use bytes::Bytes;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    Body, Change, Committee, Ed25519, Edit, FinalRecord, HeaderError, LedgerState, Outcome, Record,
    Round, RoundContext, SecretKey, Settings, SignedChange, Transaction,
};

pub const PROOF: Bytes = Bytes::from_static(b"proof");

pub struct TestLedger {
    pub consortium: TestConsortium,
    pub state: LedgerState,
}

impl TestLedger {
    pub fn new(validator_count: usize, bank_count: usize) -> Self {
        Self::with_settings(validator_count, bank_count, |_| {})
    }

    pub fn with_settings(
        validator_count: usize,
        bank_count: usize,
        edit_settings: impl FnOnce(&mut Settings),
    ) -> Self {
        let mut consortium = TestConsortium::new(1, validator_count, bank_count);
        edit_settings(&mut consortium.settings);
        Self { state: LedgerState::from_genesis(consortium.build_genesis()), consortium }
    }

    pub fn get_open_round(&self) -> Round {
        self.state.get_round() + 1
    }

    pub fn get_context(&self, round: Round) -> Arc<RoundContext> {
        self.state.get_round_context(round, &Ed25519).unwrap()
    }

    pub fn get_committee(&self) -> Committee {
        self.get_context(self.get_open_round()).get_committee().clone()
    }

    pub fn sign_body(&self, sender: &SecretKey, body: Body) -> Transaction {
        let proof = if matches!(body, Body::Submission(_)) { PROOF } else { Bytes::new() };
        let chain_id = self.consortium.settings.chain_id;
        Transaction::sign(sender, chain_id, self.get_open_round(), body, proof)
    }

    pub fn sign_submission(&self, bank_index: usize, true_positives: u32) -> Transaction {
        let (round, key) = (self.get_open_round(), &self.consortium.bank_keys[bank_index]);
        let submission = self.consortium.sign_submission(bank_index, round, true_positives, PROOF);
        submission.bind_to_cutoff(key, self.get_context(round).get_cutoff_record_hash())
    }

    /// Returns a change of the open round's configuration that the first `count` operators approve.
    pub fn approve_edits(&self, edits: Vec<Edit>, count: usize) -> SignedChange {
        let change =
            Change { parent_hash: self.state.get_configuration().get_hash(), edits: edits.into() };
        let operators = &self.consortium.validator_keys[..count];
        let approvals = operators.iter().map(|key| change.create_approval(key)).collect();
        SignedChange { change, approvals }
    }

    pub fn sign_change(&self, change: SignedChange) -> Transaction {
        self.sign_body(&self.consortium.validator_keys[0], Body::Change(Box::new(change)))
    }

    pub fn sign_edits(&self, edits: Vec<Edit>) -> Transaction {
        self.sign_change(self.approve_edits(edits, self.get_committee().get_quorum_size()))
    }

    pub fn check_admission(&self, transaction: &Transaction) -> Result<(), HeaderError> {
        self.get_context(self.get_open_round()).verify_transaction(transaction.clone()).map(drop)
    }

    /// Admits `transactions` to the open round and finalizes it.
    pub fn settle_round(&mut self, transactions: &[Transaction]) -> FinalRecord {
        for transaction in transactions {
            self.check_admission(transaction).unwrap();
        }
        let headers = transactions.iter().map(Transaction::get_header);
        let (record, state) = self.state.build_record(headers).unwrap();
        assert_eq!(self.state.apply_record(&record).as_ref(), Ok(&state));
        assert_eq!(self.state.get_configuration().check_record(&record), Ok(()));
        let record = self.consortium.finalize_record(&self.get_committee(), record);
        self.state = borsh::from_slice(&borsh::to_vec(&state).unwrap()).unwrap();
        assert_eq!(self.state, state);
        // The decoded state has no cached hash, so this also detects a stale one in `state`.
        assert_eq!(self.state.check_header(&record.record.header), Ok(()));
        record
    }
}

pub fn get_outcome(record: &Record, transaction: &Transaction) -> Outcome {
    record.entries[record.find_entry_index(transaction.get_header().compute_id()).unwrap()].outcome
}
