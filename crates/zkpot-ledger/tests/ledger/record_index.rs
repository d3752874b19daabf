//! Reads of an encoded record through its index, against those of the decoded record.

use std::cell::Cell;
use std::io;

use bytes::Bytes;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    BankEvidence, Body, ByteSource, Committee, Ed25519, FinalRecord, IndexedRecord, LedgerState,
    Registration, Transaction, TransactionId,
};

/// Returns a record of `entry_count` entries. Every fifth is a registration, and every second bank
/// has the others, two each.
fn build_record(entry_count: usize) -> FinalRecord {
    let consortium = TestConsortium::new(1, 4, entry_count + 2);
    let genesis = consortium.build_genesis();
    let sign = |index: usize| {
        let transaction =
            consortium.sign_submission(index & !1, 1, index as u32 % 100, Bytes::new());
        if !index.is_multiple_of(5) {
            return transaction.get_header().clone();
        }
        let submission = transaction.get_header().get_submission().unwrap();
        let body = Body::Registration(Registration {
            sequence_number: 1,
            commitment: submission.commitment,
        });
        let key = &consortium.bank_keys[index];
        Transaction::sign(key, genesis.chain_id, 1, body, Bytes::new()).get_header().clone()
    };
    let headers: Vec<_> = (0..entry_count).map(sign).collect();
    let (record, _) = LedgerState::from_genesis(genesis.clone()).build_record(&headers).unwrap();
    consortium.finalize_record(&Committee::new(1, genesis, &Ed25519), record)
}

#[test]
fn gives_the_answers_of_the_decoded_record_at_every_block_boundary() {
    for entry_count in [0, 1, 2, 31, 32, 33, 64, 65, 96, 161, 300] {
        let final_record = build_record(entry_count);
        let (header, entries) = (final_record.to_final_header(), &final_record.record.entries);
        let (bytes, index) =
            (borsh::to_vec(&final_record).unwrap(), final_record.record.build_index(400).unwrap());
        let mut indexed = IndexedRecord::new(&header, &bytes, &index);
        for (index, entry) in entries.iter().enumerate() {
            let mut id = entry.header.compute_id();
            assert_eq!(indexed.find_id(id).unwrap(), Ok(index));
            assert_eq!(indexed.prove_entry(index).unwrap(), final_record.prove_inclusion(id));
            id.0[24..].fill(0);
            assert_eq!(indexed.find_id(id).unwrap(), Err(index));
        }
        assert_eq!(indexed.find_id(TransactionId([255; 32])).unwrap(), Err(entry_count));
        assert_eq!(indexed.prove_entry(entry_count).unwrap(), None);
        assert_eq!(indexed.prove_applied_change().unwrap(), None);

        let others = (0..entry_count).filter(|i| entries[*i].header.get_submission().is_none());
        let actual = (0..).map_while(|count| indexed.find_non_submission(count).unwrap());
        assert_eq!(Vec::from_iter(actual), Vec::from_iter(others));
        for bank_id in (0..entry_count as u32 + 9).chain([u32::MAX]) {
            let result = indexed.prove_bank_result(bank_id).unwrap();
            result.check_evidence(bank_id).unwrap();
            let is_ranked = matches!(result.evidence, BankEvidence::Ranked { .. });
            assert_eq!(is_ranked, entries.iter().any(|entry| entry.is_ranked_for(bank_id)));
        }
    }
}

#[test]
fn serves_no_entry_of_a_damaged_record() {
    let final_record = build_record(40);
    let (header, index) = (final_record.to_final_header(), final_record.record.build_index(42));
    let (original, index) = (borsh::to_vec(&final_record.record).unwrap(), index.unwrap());
    for offset in (borsh::object_length(&header.header).unwrap() + 4..original.len()).step_by(7) {
        let mut bytes = original.clone();
        bytes[offset] ^= 1;
        let mut indexed = IndexedRecord::new(&header, &bytes, &index);
        assert!(indexed.read_entry(0).is_err() != indexed.read_entry(39).is_err(), "{offset}");
    }
}

#[test]
fn a_result_reads_a_small_part_of_a_large_record() {
    struct CountingSource(Vec<u8>, Cell<usize>);
    impl ByteSource for CountingSource {
        fn read_bytes(&self, offset: usize, length: usize) -> io::Result<Vec<u8>> {
            self.1.update(|total| total + length);
            self.0.read_bytes(offset, length)
        }
    }
    let final_record = build_record(3_000);
    let header = final_record.to_final_header();
    let [record, index] = [borsh::to_vec(&final_record), final_record.record.build_index(3_002)]
        .map(|bytes| CountingSource(bytes.unwrap(), Cell::new(0)));
    IndexedRecord::new(&header, &record, &index).prove_bank_result(1_002).unwrap();
    assert!(record.1.get() + index.1.get() < 10_000, "{:?} {:?}", record.1, index.1);
    assert!(20 * index.0.len() < record.0.len());
}
