//! Decodes the input as each binary file, API body, stream frame and reply of a peer. Whatever decodes
//! must encode to the same bytes, and the recipient's checks of it must not panic.
#![no_main]

use std::collections::BTreeMap;

use libfuzzer_sys::fuzz_target;
use zkpot_api::{AdjacentEntries, BalancesResponse, ClientFrame, ServerFrame, Status};
use zkpot_archive::{
    Blob, Code, Manifest, ShardAvailability, ShardId, ShardIndex, SignedInventory, Stripe,
};
use zkpot_client::{StoredReceipt, follow_change};
use zkpot_consensus::HistoryPage;
use zkpot_files::FileFormat;
use zkpot_fuzz::{AcceptAll, BATCH_COMMITTEE, GENESIS, PREFIX_LENGTH, decode_canonical, seeds};
use zkpot_ledger::{
    BankResult, BatchCertificate, BatchReceipt, BatchRequest, BatchVote, Configuration,
    ConfigurationChain, Digest, DirectRequest, Domain, FinalHeader, FinalRecord, LedgerState,
    Period, SecretKey, SignedChange, StateSnapshot, Transaction, TransactionId, compute_hash,
};
use zkpot_model::Benchmark;
use zkpot_train::ModelFile;

/// A mutated file fails its checksum, so its content is also decoded without one.
fn check_file<T: FileFormat>(bytes: &[u8]) {
    // A file of an older version is encoded in the current one.
    if let Ok(value) = T::decode_file(bytes)
        && bytes[..PREFIX_LENGTH].ends_with(&T::VERSION.to_le_bytes())
    {
        assert_eq!(value.encode_file(), bytes);
    }
    decode_canonical::<T>(bytes.get(PREFIX_LENGTH..).unwrap_or_default());
}

fn check_ledger_evidence(bytes: &[u8]) {
    let mut chain = ConfigurationChain::new(GENESIS.clone(), &AcceptAll);
    if let Some(snapshot) = decode_canonical::<StateSnapshot>(bytes) {
        drop(snapshot.verify_from(&GENESIS, &AcceptAll));
    }
    if let Some(state) = decode_canonical::<LedgerState>(bytes) {
        state.compute_hash();
    }
    if let Some(record) = decode_canonical::<FinalRecord>(bytes) {
        drop(chain.verify_record(record));
    }
    if let Some(change) = decode_canonical(bytes) {
        drop(follow_change(&mut chain, change));
    }
    if let Some(result) = decode_canonical::<BankResult>(bytes) {
        drop(result.check_evidence(0));
    }
    if let Some(entries) = decode_canonical::<AdjacentEntries>(bytes) {
        entries.excludes_id(TransactionId([128; 32]), 3);
    }
}

/// The checks of a request's structure run before those of its signatures.
fn check_client_frame(bytes: &[u8]) {
    let committee = &*BATCH_COMMITTEE;
    if let Some(receipt) = decode_canonical::<BatchReceipt>(bytes) {
        drop(receipt.verify(committee));
    }
    let Some(ClientFrame::Request(_, request)) = decode_canonical(bytes) else { return };
    let is_lone = !matches!(request, DirectRequest::Batch(_));
    let converted = BatchRequest::from(request.clone());
    assert!(!is_lone || DirectRequest::from(converted.clone()) == request);
    let batch = converted.get_batch().clone();
    match converted {
        BatchRequest::Vote(request) => {
            assert!(
                request
                    .check_indices()
                    .ok()
                    .is_none_or(|set| batch.get_members().contains_all(set))
            );
            drop(BatchVote::extract_witnesses(&request.witnesses, committee, &batch));
        }
        BatchRequest::Admission(request) => {
            for admission in request.admissions.iter() {
                drop(admission.extract_signatures(&admission.compute_ids(), committee));
                let BatchCertificate { batch, votes, .. } = &*admission.certificate;
                let Ok(members) = admission.certificate.verify(committee, &AcceptAll) else {
                    continue;
                };
                let (selection, _) =
                    BatchCertificate::assemble(committee, batch, members, votes.clone()).unwrap();
                assert!(selection.verify(committee, &AcceptAll).unwrap().contains_all(members));
            }
        }
        BatchRequest::Intent(signed) => _ = signed.extract_signature(),
    }
}

fn check_download_manifest(bytes: &[u8]) {
    let Some(manifest) = decode_canonical::<zkpot_api::Manifest>(bytes) else { return };
    let mut offset = 0;
    for index in 0..manifest.get_chunk_count() {
        let range = manifest.get_byte_range(index..index + 1);
        assert!(range.start == offset && !range.is_empty());
        manifest.is_valid_chunk(index, &[]);
        offset = range.end;
    }
    assert_eq!(offset, manifest.length as usize);
}

/// A faulty validator chooses the manifest's hash, so the hash always matches.
fn check_shard_manifest(bytes: &[u8]) {
    let Some(fields) = decode_canonical::<(Period, Code, Vec<Stripe>)>(bytes) else { return };
    let hash = compute_hash(Domain::ShardManifest, &fields);
    let Some(manifest) = Manifest::decode(bytes, fields.0, fields.1, hash) else { return };
    assert_eq!(borsh::to_vec(&manifest).unwrap(), bytes);
    assert!(
        manifest.iterate_stripes().all(|(.., length)| length <= zkpot_archive::MAX_PIECE_LENGTH)
    );
}

/// The input selects a code and up to 8 shard indexes, and the rest of it is the stripe's data.
fn check_stripe(bytes: &[u8]) {
    let Some((&[shard_count, ref indexes @ ..], data)) = bytes.split_first_chunk::<9>() else {
        return;
    };
    let code = Code::new(shard_count.into()).filter(|_| data.len() <= 256);
    let Some(code) = code.filter(|code| code.get_data_count() <= indexes.len()) else { return };
    let mut pieces: BTreeMap<ShardIndex, _> = (0..).zip(code.encode_stripe(data)).collect();
    pieces.retain(|&index, _| indexes.contains(&(index as u8)));
    let expected = (pieces.len() >= code.get_data_count()).then_some(data);
    assert_eq!(code.decode_stripe(data.len(), &pieces).as_deref(), expected);
}

fn check_inventories(bytes: &[u8]) {
    let Some(inventories) = decode_canonical::<[SignedInventory; 4]>(bytes) else { return };
    let mut availability =
        ShardAvailability::new(GENESIS.clone(), GENESIS.validators[0].public_key, Digest([0; 32]));
    for (validator, inventory) in GENESIS.validators.iter().zip(inventories) {
        availability.add_inventory(validator.public_key, inventory, &AcceptAll);
    }
    availability.count_pruned_periods(3);
    availability.compute_margin(3);
    for period in 0..3 {
        let is_restorable =
            !availability.list_encodings(period).is_empty() && availability.is_decodable(period);
        assert!(!availability.permits_deletion(period, false) || is_restorable);
    }
}

fuzz_target!(init: seeds::write_seeds(), |bytes: &[u8]| {
    check_file::<Benchmark>(bytes);
    check_file::<Configuration>(bytes);
    check_file::<ModelFile>(bytes);
    check_file::<SecretKey>(bytes);
    check_file::<SignedChange>(bytes);
    check_file::<StoredReceipt>(bytes);
    check_file::<Transaction>(bytes);
    decode_canonical::<ServerFrame>(bytes);
    decode_canonical::<BalancesResponse>(bytes);
    decode_canonical::<FinalHeader>(bytes);
    decode_canonical::<HistoryPage>(bytes);
    decode_canonical::<ShardId>(bytes);
    decode_canonical::<Status>(bytes);
    check_client_frame(bytes);
    check_ledger_evidence(bytes);
    check_download_manifest(bytes);
    check_shard_manifest(bytes);
    check_stripe(bytes);
    check_inventories(bytes);
    if let Some(proofs) = Blob::split_proofs(&bytes.to_vec().into()) {
        assert_eq!(Blob::join_proofs(&proofs), bytes);
    }
});
