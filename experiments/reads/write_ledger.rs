//! Fills the data directories of four validators with final rounds in which every bank has a submission.
//!
//! Usage: write_ledger HOST_DIRECTORY BANK_COUNT ROUND_COUNT (PROOF_DIRECTORY | PROOF_LENGTH)
//!
//! `HOST_DIRECTORY` is that of a `zkpot-bench host` of seed 1, without its `data` directories. The proofs
//! are those of round 1 in a cache of `zkpot-bench`, or else that many arbitrary bytes.

use std::path::Path;
use std::sync::Arc;
use std::{env, fs};

use bytes::Bytes;
use rayon::prelude::*;
use zkpot_consensus::{ReportingState, Write};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Configuration, Ed25519, LedgerState, Round, Signer, Transaction};
use zkpot_proof::Statement;
use zkpot_storage::{DataDirectory, DirectoryIdentity, Origin, StoreWriter};

#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
struct CachedProof(Statement, Bytes);

impl FileFormat for CachedProof {
    const NAME: &'static str = "cached proof";
    const MAGIC: [u8; 8] = *b"ZKPOTPRF";
    const MAX_LENGTH: u64 = 1 << 20;
}

fn create_transactions(
    consortium: &TestConsortium,
    round: Round,
    proofs: &str,
) -> Vec<Transaction> {
    if let Ok(length) = proofs.parse() {
        let proof = Bytes::from(vec![7; length]);
        let sign = |bank| consortium.sign_submission(bank, round, bank as u32 % 100, proof.clone());
        return (0..consortium.bank_keys.len()).into_par_iter().map(sign).collect();
    }
    let sign = |entry: std::io::Result<fs::DirEntry>| {
        let CachedProof(statement, proof) = CachedProof::read_file(&entry.unwrap().path()).ok()?;
        let key = consortium.bank_keys.get(statement.context.bank_id as usize)?;
        let digest = consortium.settings.schedule[0].digest;
        Some(Transaction::sign_submission(key, digest, &statement, proof))
    };
    fs::read_dir(proofs).unwrap().par_bridge().filter_map(sign).collect()
}

fn main() {
    let arguments: Vec<_> = env::args().collect();
    let (directory, round_count) = (Path::new(&arguments[1]), arguments[3].parse().unwrap());
    let mut consortium = TestConsortium::new(1, 4, arguments[2].parse().unwrap());
    let template = Configuration::read_file(&directory.join("genesis.zkc")).unwrap();
    let mut settings = (*template).clone();
    (settings.banks, settings.period_round_count) = (consortium.settings.banks, Some(256));
    settings.timing.round_duration_ms = 7_200_000;
    settings.timing.start_time_ms = zkpot_client::get_time_ms() - round_count * 7_200_000 - 600_000;
    consortium.settings = settings;
    let genesis = consortium.build_genesis();
    genesis.write_file(&directory.join("genesis.zkc"), IfExists::Replace).unwrap();

    let open_writer = |(index, key): (usize, &zkpot_ledger::SecretKey)| {
        let identity = DirectoryIdentity {
            genesis_hash: genesis.get_hash(),
            public_key: key.get_public_key(),
        };
        let path = directory.join(format!("validator-{index}/data"));
        let data = DataDirectory::open(&path, identity).unwrap();
        data.get_origin_file().write_origin(Origin::Original, 0).unwrap();
        StoreWriter::open(data.open_store_files(key).unwrap(), Arc::clone(&genesis)).unwrap()
    };
    let mut writers: Vec<_> =
        consortium.validator_keys.iter().enumerate().map(open_writer).collect();
    let mut state = LedgerState::from_genesis(Arc::clone(&genesis));
    for round in 1..=round_count {
        let context = state.get_round_context(round, &Ed25519).unwrap();
        let transactions = create_transactions(&consortium, round, &arguments[4]);
        let (record, next) =
            state.build_record(transactions.iter().map(|t| t.get_header())).unwrap();
        let record = Arc::new(consortium.finalize_record(context.get_committee(), record));
        state = next;
        let store = |t: Transaction| Write::Transaction(round, t.get_header().compute_id(), t);
        let mut writes: Vec<_> = transactions.into_iter().map(store).collect();
        writes.push(Write::Record { record, state: state.clone(), discarded_transactions: vec![] });
        let reporting =
            ReportingState { reported_round: round, backfilled_round: round, ..Default::default() };
        writes.push(Write::ReportingState(reporting));
        for part in writes.chunks(2_000) {
            let commit = |writer: StoreWriter| writer.commit_writes(part.to_vec(), || {}).unwrap();
            writers = writers.into_par_iter().map(commit).collect();
        }
        writers.iter().for_each(|writer| writer.get_store().update_index().unwrap());
    }
}
