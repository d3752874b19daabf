//! Hashes and text encodings that other programs depend on.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest as _, Sha256};
use zkpot_files::FileFormat;
use zkpot_ledger::claims::{Ack, MemberAcks, MemberVotes};
use zkpot_ledger::{
    AdmissionCertificate, Attempt, Balances, BatchAttempt, BatchMember, Body, Certificate, Claim,
    Digest, Domain, Edit, FinalRecord, LedgerState, MemberSet, Nonce, RecordError, Registration,
    SecretKey, Settings, Signer, Transaction, compute_claim_digest, compute_hash,
};
use zkpot_model::Benchmark;

use crate::support::TestLedger;

#[test]
fn a_hash_covers_the_version_the_domain_and_the_encoding() {
    let expected = Sha256::digest(b"zkpot/1\x03\x02\x00\x00\x00hi");
    assert_eq!(compute_hash::<Digest>(Domain::Proof, &b"hi"[..]).0[..], expected[..]);
}

#[test]
fn the_manual_has_the_right_test_vectors() {
    let key = SecretKey::from_seed([1; 32]);
    let body = Body::Registration(Registration { sequence_number: 1, commitment: [3; 32].into() });
    let transaction = Transaction::sign(&key, [2; 32].into(), 7, body, Default::default());
    let (id, signature) =
        (transaction.get_header().compute_id(), transaction.signed_header.signature);
    let attempt =
        Attempt { transaction_id: id, sender: key.get_public_key(), nonce: Nonce([5; 16]) };
    let ack: Digest = compute_hash(Ack::DOMAIN, &([6u8; 32], 7u64, Ack { transaction_id: id }));
    let mut ledger = TestLedger::new(4, 1);
    let committee = ledger.get_committee();
    let signed =
        committee.sign_claim(&ledger.consortium.validator_keys[0], Ack { transaction_id: id });
    let fields = (committee.get_configuration().get_hash(), committee.get_round(), id);
    let digest = committee.extract_signature(&signed.unwrap()).unwrap().digest;
    assert_eq!(digest, compute_hash(Domain::Ack, &fields));
    let empty_root = ledger.settle_round(&[]).record.header.entries_root;
    let ids = vec![[8; 32].into(), [9; 32].into(), id];
    let batch = BatchAttempt::new(key.get_public_key(), attempt.nonce, ids).unwrap();
    let (batch_id, all, last) = (batch.get_batch().get_id(), MemberSet(7), MemberSet(4));
    let authorization = BatchMember::sign_authorization(&key, id, key.get_public_key());
    let votes = MemberVotes { batch_id, stored: all, verified: last };
    let batch_vote = compute_claim_digest([6; 32].into(), 7, &votes);
    let batch_ack =
        compute_claim_digest([6; 32].into(), 7, &MemberAcks { batch_id, members: last });
    let table = format!(
        "| transaction id | `{id}` |\n| its signature | `{signature}` |\n| attempt id | `{}` |\n\
         | hash of the `Ack` | `{ack}` |\n| root of no entries | `{empty_root}` |\n\
         | batch id | `{batch_id}` |\n| authorization | `{authorization}` |\n\
         | hash of the `BatchVote` | `{batch_vote}` |\n| hash of the `BatchAck` | `{batch_ack}` |\n",
        attempt.compute_claim().attempt_id
    );
    assert!(include_str!("../../../../docs/encoding.md").ends_with(&table), "expected\n{table}");
}

#[test]
fn byte_strings_are_hexadecimal_in_text() {
    let digest = Digest([0xab; 32]);
    assert_eq!(format!("{digest:.4} {digest:?}"), "abab Digest(abababab)");
    assert_eq!(digest.to_string().to_uppercase().parse(), Ok(digest));
    assert!("abab".parse::<Digest>().is_err());
}

#[test]
fn a_record_survives_json() {
    let mut ledger = TestLedger::new(4, 1);
    let change = ledger.sign_edits(vec![Edit::RemoveBank { name: "bank-0".into() }]);
    let record = ledger.settle_round(&[ledger.sign_submission(0, 50), change]);
    let json = serde_json::to_string(&record).unwrap();
    assert_eq!(serde_json::from_str::<FinalRecord>(&json).unwrap(), record);
}

#[test]
fn a_secret_key_survives_its_file_and_stays_out_of_logs() {
    let key = SecretKey::generate();
    assert_ne!(key.get_public_key(), SecretKey::generate().get_public_key());
    let decoded = SecretKey::decode_file(&key.encode_file()).unwrap();
    assert_eq!(decoded.get_public_key(), key.get_public_key());
    assert_eq!(format!("{key:?}"), format!("SecretKey({:?})", key.get_public_key()));
}

/// The certificate covers the header alone, so a peer can append a million entries to a record.
#[test]
fn a_record_with_extra_entries_is_refused_before_any_entry_is_examined() {
    let mut ledger = TestLedger::new(4, 1);
    let state = ledger.state.clone();
    let mut record = ledger.settle_round(&[ledger.sign_submission(0, 50)]).record;
    let mut inadmissible_entry = record.entries[0].clone();
    inadmissible_entry.header.round += 1;
    record.entries.push(inadmissible_entry);
    assert_eq!(state.apply_record(&record), Err(RecordError::Mismatch { round: 1 }));
}

/// Asserts that a `T` which starts with `prefix` and `count` is refused before any element is read.
#[track_caller]
fn assert_count_refused<T: BorshDeserialize>(prefix: impl BorshSerialize, count: u32) {
    let encoding = borsh::to_vec(&(prefix, count)).unwrap();
    let message = borsh::from_slice::<T>(&encoding).err().unwrap().to_string();
    assert!(message.contains(&format!("found {count}")), "{message}");
}

#[test]
fn a_benchmark_with_a_count_past_its_limit_is_refused_before_the_elements() {
    let column = (0u32, 1u32, "a", 0.0, 1.0);
    assert_count_refused::<Benchmark>(1u32, 257);
    assert_count_refused::<Benchmark>((0u32, 1u32), 257);
    assert_count_refused::<Benchmark>((column, 1u8), 1_025);
    assert_count_refused::<Benchmark>((column, 2u8), 512);
    assert_count_refused::<Benchmark>((column, 2u8, 1u32), 257);
    let columns = vec![("a", 0.0, 1.0)];
    assert_count_refused::<Benchmark>(&columns, 257);
    let preamble = (&columns, "label", [0u8; 32]);
    assert_count_refused::<Benchmark>(preamble, (1 << 20) + 1);
    assert_count_refused::<Benchmark>((preamble, vec![0i16]), 2);
}

#[test]
fn ledger_data_with_a_count_past_its_limit_is_refused_before_the_elements() {
    // The fields before the validators.
    let identity = [0u8; 57];
    assert_count_refused::<Settings>(identity, 257);
    assert_count_refused::<Settings>((identity, 0u32), 65_537);
    assert_count_refused::<Balances>((), 65_537);
    assert_count_refused::<Certificate<Ack>>([0u8; 72], 257);
    assert_count_refused::<AdmissionCertificate>([0u8; 104], 257);
    let genesis = TestLedger::new(4, 1).consortium.build_genesis();
    let state = ([0u8; 40], &genesis, 0u8);
    assert_count_refused::<LedgerState>(state, 257);
    assert_count_refused::<LedgerState>((state, [0u32; 2]), 65_537);
    assert_count_refused::<LedgerState>((state, [0u32; 3]), 65_537);
}
