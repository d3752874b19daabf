//! Blobs, the code and the manifest.

use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::prelude::*;
use zkpot_archive::{Blob, BlobId, Code, MAX_PIECE_LENGTH, Manifest, list_blobs};
use zkpot_files::FileFormat;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{BenchmarkDigest, Digest, Evaluation, LedgerState, PublicKey};
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema};

fn generate_bytes(length: usize) -> Vec<u8> {
    (0..length as u64)
        .map(|index| (index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
        .collect()
}

proptest! {
    #[test]
    fn any_k_pieces_restore_a_stripe_and_fewer_do_not(
        indexes in prop_oneof![1..=40u16, Just(256)]
            .prop_flat_map(|count| Just(Vec::from_iter(0..count)).prop_shuffle()),
        data in prop::collection::vec(any::<u8>(), 1..3_000),
    ) {
        let code = Code::new(indexes.len()).unwrap();
        let pieces = code.encode_stripe(&data);
        prop_assert_eq!(pieces.len(), indexes.len());
        let chosen = indexes[..code.get_data_count()].iter();
        let mut chosen: BTreeMap<_, _> = chosen.map(|&i| (i, &pieces[usize::from(i)])).collect();
        prop_assert_eq!(code.decode_stripe(data.len(), &chosen), Some(data.clone()));
        chosen.pop_first();
        prop_assert_eq!(code.decode_stripe(data.len(), &chosen), None);
    }
}

/// Shards are a stored format, and the manifest has the hash of each of their bytes.
#[test]
fn the_encoding_is_pinned() {
    let hashes = [4, 7, 31, 40, 100].map(|shard_count| {
        let mut manifest = Manifest::new(3, Code::new(shard_count).unwrap());
        manifest.encode_blob(BlobId::Proofs(5), &generate_bytes(3_000_001)).for_each(drop);
        format!("{:.16}", manifest.compute_hash())
    });
    assert_eq!(
        hashes,
        [
            "1c4edad7c0dbf79b",
            "34329b35f630c1bf",
            "c2c3e3e75b05aba3",
            "81503a38ce4bc077",
            "a13af8c9bdc21a9e"
        ]
    );
}

#[test]
fn a_manifest_locates_and_authenticates_each_piece() {
    let (code, mut shard) = (Code::new(7).unwrap(), Vec::new());
    let mut manifest = Manifest::new(3, code);
    for (round, length) in [(1, 3 * MAX_PIECE_LENGTH + 1), (2, 200)] {
        let bytes = generate_bytes(length);
        manifest.encode_blob(BlobId::Proofs(round), &bytes).for_each(|p| shard.extend(&p[5]));
    }
    let mut lengths = Vec::new();
    for (stripe, offset, length) in manifest.iterate_stripes() {
        let mut piece = shard[offset as usize..][..length].to_vec();
        assert!(stripe.is_piece(5, &piece) && !stripe.is_piece(7, &piece));
        piece[length - 1] ^= 1;
        assert!(!stripe.is_piece(5, &piece));
        lengths.push(length);
    }
    assert_eq!(lengths, [MAX_PIECE_LENGTH, 64, 128]);

    let (bytes, hash) = (borsh::to_vec(&manifest).unwrap(), manifest.compute_hash());
    assert_eq!(Manifest::decode(&bytes, 3, code, hash), Some(manifest));
    assert_eq!(Manifest::decode(&bytes, 4, code, hash), None);
    assert_eq!(Manifest::decode(&bytes, 3, Code::new(8).unwrap(), hash), None);
    assert_eq!(Manifest::decode(&bytes, 3, code, Digest([0; 32])), None);
}

#[test]
fn a_record_authenticates_only_its_own_proofs_and_holdout() {
    let consortium = TestConsortium::new(1, 4, 2);
    let mut transactions = [b"first", b"other"]
        .iter()
        .enumerate()
        .map(|(bank, proof)| consortium.sign_submission(bank, 1, 50, Bytes::from_static(*proof)))
        .collect::<Vec<_>>();
    transactions.sort_by_key(|transaction| transaction.get_header().compute_id());
    let state = LedgerState::from_genesis(consortium.build_genesis());
    let (mut record, _) = state.build_record(transactions.iter().map(|t| t.get_header())).unwrap();
    let proofs: Vec<_> = transactions.into_iter().map(|transaction| transaction.proof).collect();
    let [blob] = &list_blobs(&record)[..] else { panic!("a public benchmark is no blob") };
    let bytes = Blob::join_proofs(&proofs);
    assert!(blob.is_authentic(&bytes) && bytes.len() as u64 <= blob.get_max_length());
    assert_eq!(Blob::split_proofs(&bytes).as_ref(), Some(&proofs));
    for wrong in [
        Blob::join_proofs(&proofs[..1]),
        Blob::join_proofs(&[proofs[1].clone(), proofs[0].clone()]),
        [&bytes[..], &[0]].concat().into(),
        bytes.slice(..bytes.len() - 1),
    ] {
        assert!(!blob.is_authentic(&wrong));
    }

    let [holdout, other] = [1, 2].map(|salt| {
        let columns = vec![FeatureColumn::new_linear("a", 0.0, 1.0)];
        let schema = FeatureSchema::new(columns, "label".into()).unwrap();
        Benchmark::new(schema, [salt; 32], vec![7, 9], vec![false, true]).unwrap()
    });
    let benchmark = record.header.benchmark.as_mut().unwrap();
    benchmark.digest = BenchmarkDigest(holdout.get_digest());
    benchmark.evaluation = Evaluation::Holdout { cutoff_round: 1, curator: PublicKey([0; 32]) };
    let [_, blob] = &list_blobs(&record)[..] else { panic!("a holdout is a blob") };
    assert!(blob.is_authentic(&holdout.encode_file().into()));
    assert!(!blob.is_authentic(&other.encode_file().into()));
    record.entries.clear();
    assert_eq!(list_blobs(&record), []);
}

#[test]
fn refuses_a_manifest_that_cuts_a_blob_into_short_stripes() {
    let code = Code::new(4).unwrap();
    for (rounds, expected) in [([1, 2, 3], true), ([1, 1, 2], false), ([1, 2, 1], false)] {
        let mut manifest = Manifest::new(0, code);
        for round in rounds {
            manifest.encode_blob(BlobId::Proofs(round), &[7]).for_each(drop);
        }
        let (bytes, hash) = (borsh::to_vec(&manifest).unwrap(), manifest.compute_hash());
        assert_eq!(Manifest::decode(&bytes, 0, code, hash).is_some(), expected);
    }
}
