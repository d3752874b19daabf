//! Seeds for the messages that no file has, built from the fixture of format 3.

use std::fs;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_api::{AdjacentEntries, ClientFrame, Manifest, ServerFrame};
use zkpot_archive::{Blob, Code, Inventory, ShardId};
use zkpot_consensus::HistoryPage;
use zkpot_files::FileFormat;
use zkpot_ledger::testing::batches::TestBatch;
use zkpot_ledger::{
    ApiError, BatchAck, BatchReceipt, BatchResponse, BatchVote, CommitteeChange, Digest,
    DirectRequest, DirectResponse, Domain, ErrorCode, FinalRecord, Intent, LedgerState,
    MemberRefusal, Nonce, SecretKey, Settings, Signer, StateSnapshot, Transaction, VoteRequest,
    compute_hash,
};

use crate::{BATCH_COMMITTEE, BATCH_CONSORTIUM, GENESIS, PREFIX_LENGTH, get_fixture_path};

/// Adds the seeds to the corpus of `binary_files`.
pub fn write_seeds() {
    let key = SecretKey::decode_file(&read_fixture_file("validator-0.key")).unwrap();
    write_round_seeds(&key);
    write_archive_seeds(&key);
    write_batch_seeds();
    let benchmark = read_fixture_file("public.zkb");
    write_seed(Manifest::from_reader(&benchmark[..], benchmark.len() as u64).unwrap());
}

fn write_round_seeds(key: &dyn Signer) {
    let mut state = LedgerState::from_genesis(GENESIS.clone());
    let mut changes = Vec::<CommitteeChange>::new();
    for round in 1..=7 {
        let file = read_fixture_file(&format!("export/round-{round}.zkr"));
        let (record, transactions): (FinalRecord, Option<Vec<Transaction>>) =
            BorshDeserialize::deserialize(&mut &file[PREFIX_LENGTH..]).unwrap();
        let transactions = transactions.unwrap();
        transactions.iter().for_each(|transaction| write_frame_seeds(key, &record, transaction));
        let proofs = Vec::from_iter(transactions.into_iter().map(|transaction| transaction.proof));
        write_bytes(&Blob::join_proofs(&proofs));

        let configuration = Settings::clone(state.get_configuration());
        state = state.apply_record(&record.record).unwrap();
        write_seed(&state);
        write_seed(&record);
        write_seed(record.to_final_header());
        write_seed(record.prove_bank_result(0, configuration.banks.len()));
        let (records, configurations) = (vec![record.clone()], vec![configuration.clone()]);
        write_seed(HistoryPage { records, configurations });

        let parent = configuration.clone();
        let inclusion = record.prove_applied_change();
        changes.extend(inclusion.map(|inclusion| CommitteeChange { parent, inclusion }));
        let mut committee_changes = changes.clone();
        committee_changes
            .retain(|change| change.parent.activation_round < configuration.activation_round);
        let snapshot =
            StateSnapshot { committee_changes, configuration, record, state: state.clone() };
        write_seed(&snapshot);
        snapshot.verify_from(&GENESIS, &zkpot_ledger::Ed25519).unwrap();
    }
}

fn write_frame_seeds(key: &dyn Signer, record: &FinalRecord, transaction: &Transaction) {
    let (nonce, validator) = (Nonce([2; 16]), key.get_public_key());
    let request = VoteRequest::sign(key, transaction.clone(), nonce, validator);
    write_seed(ClientFrame::Request(0, DirectRequest::Vote(request)));
    let inclusion = record.prove_inclusion(transaction.get_header().compute_id()).unwrap();
    write_seed(AdjacentEntries { previous: None, next: Some(inclusion.clone()) });
    write_seed(ServerFrame::Response(0, Ok(DirectResponse::Included(inclusion.into()))));
}

fn write_batch_seeds() {
    let (consortium, committee) = (&*BATCH_CONSORTIUM, &*BATCH_COMMITTEE);
    let sign_submission = |index| consortium.sign_submission(index, 1, 50, vec![1; 8].into());
    let mut batch = TestBatch::new(consortium, 0, (0..3).map(sign_submission));
    let (content, keys) = (batch.get_batch().clone(), &consortium.validator_keys);
    let (all, validator) = (content.get_members(), keys[0].get_public_key());
    batch.witnesses =
        keys.iter().flat_map(|key| BatchVote::sign(key, committee, &content, all, all)).collect();
    let admission = batch.build_admission(committee, all, batch.witnesses.clone()).unwrap();
    let acks =
        Vec::from_iter(keys.iter().flat_map(|key| BatchAck::sign(key, committee, &content, all)));
    let error = ApiError::new(ErrorCode::Late, "late");
    let response = BatchResponse {
        vote: Some(batch.witnesses[0]),
        ack: Some(acks[0]),
        certificates: vec![admission.certificate.clone()],
        refusals: vec![MemberRefusal { members: all, error }],
        ..BatchResponse::default()
    };
    write_seed(ServerFrame::Response(0, Ok(DirectResponse::Batch(response.into()))));
    write_seed(BatchReceipt::assemble(committee, &content, batch.get_header(2), acks).unwrap());
    for request in [
        batch.build_vote_request(validator),
        batch.build_admission_request(&[admission]),
        batch.build_intent(validator, all, Intent::Renew),
    ] {
        write_seed(ClientFrame::Request(0, request));
    }
}

fn write_archive_seeds(key: &dyn Signer) {
    let code = Code::new(4).unwrap();
    let manifest_hashes = [0, 1, 2].map(|period| {
        let file = read_fixture_file(&format!("validator-0/packs/{period:06}.shard-0-of-4"));
        let (content, trailer) = file.split_last_chunk::<40>().unwrap();
        let (length, hash): (u64, Digest) = borsh::from_slice(trailer).unwrap();
        write_bytes(&content[content.len() - length as usize..]);
        (period, hash)
    });
    write_seed([0, 1, 2, 3].map(|index| {
        let shards = manifest_hashes.map(|(period, hash)| (ShardId { period, code, index }, hash));
        Inventory::new(GENESIS.get_hash(), 1, shards).sign(key, Digest([0; 32]))
    }));
}

fn read_fixture_file(name: &str) -> Vec<u8> {
    fs::read(get_fixture_path(name)).unwrap()
}

fn write_seed(value: impl BorshSerialize) {
    write_bytes(&borsh::to_vec(&value).unwrap());
}

fn write_bytes(bytes: &[u8]) {
    let hash: Digest = compute_hash(Domain::Piece, bytes);
    fs::write(get_fixture_path(&format!("seed-{hash}")), bytes).unwrap();
}
