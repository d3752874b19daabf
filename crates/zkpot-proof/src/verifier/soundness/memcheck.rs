//! Under Valgrind's memcheck, the verifier's secrets count as uninitialized memory, so memcheck
//! reports every branch and every address that depends on them. `.ci/checks/constant-time.sh` runs
//! these tests. Valgrind has no AVX-512, so they cover the AVX2 kernels and curve25519-dalek.

use std::hint::black_box;
use std::sync::Arc;

use zkpot_model::InputOptions;

use super::stored_vectors::load_vector;
use crate::benchmark_sums::BenchmarkSums;
use crate::field::Field;
use crate::testing::{ValueDistribution, generate_table};
use crate::verifier::backend::{DalekBackend, GroupBackend, ProjectedBenchmark, VectorBackend};
use crate::{ProofVersion, TableKind};

/// Request codes of `memcheck.h`.
const MAKE_MEM_UNDEFINED: usize = 0x4d43_0001;
const MAKE_MEM_DEFINED: usize = 0x4d43_0002;

pub(in crate::verifier) fn mark_secret(bytes: &mut [u8]) {
    send_request(MAKE_MEM_UNDEFINED, bytes);
}

pub(in crate::verifier) fn mark_public(value: bool) -> bool {
    let mut bytes = [u8::from(value)];
    send_request(MAKE_MEM_DEFINED, &mut bytes);
    bytes == [1]
}

/// Has no effect outside Valgrind.
#[allow(unsafe_code, reason = "a client request is a fixed sequence of instructions")]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
fn send_request(code: usize, bytes: &mut [u8]) {
    let arguments = [code, bytes.as_mut_ptr().expose_provenance(), bytes.len(), 0, 0, 0];
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the rotations add up to 128 bits and the exchange has equal operands, so only the
    // flags change. Valgrind also reads `arguments` and writes `rdx`.
    unsafe {
        std::arch::asm!(
            "rol rdi, 3; rol rdi, 13; rol rdi, 61; rol rdi, 51; xchg rbx, rbx",
            in("rax") arguments.as_ptr(),
            inout("rdx") 0usize => _,
        );
    }
}

/// Covers building the keys and those of a benchmark table, one proof, a batch, and the search for a false proof.
#[test]
#[ignore = "needs Valgrind"]
fn verifies_without_a_secret_branch_or_address() {
    assert!(VectorBackend::is_available(), "the check needs AVX2, FMA and a passing self-test");
    // Four hints of version 1 are enough blocks to be added before the secret is applied.
    for (version, valid_count) in
        [(ProofVersion::V1, 3), (ProofVersion::V2, 1), (ProofVersion::V3, 1)]
    {
        let (verifier, statement, proof) = load_vector(version);
        let mut false_proof = proof.to_vec();
        // Zero bytes are a valid `f2`, and a valid point of the hint that ends version 3.
        false_proof.last_chunk_mut::<32>().unwrap().fill(0);
        let mut batch = vec![(&statement, &false_proof[..])];
        batch.resize(1 + valid_count, (&statement, proof));
        let results = verifier.verify_batch(&batch);
        assert_eq!(results.iter().rposition(Result::is_err), Some(0));
        assert_eq!(verifier.verify_batch_with_dalek(&batch), results);
    }
    check_feature_sums_on_dalek();
}

/// The stored vectors have plain inputs, which the reference backend sums without a secret.
fn check_feature_sums_on_dalek() {
    let benchmark = Arc::new(generate_table(9, 3, ValueDistribution::Uniform, 1));
    let (options, point) = (InputOptions::from_bits(7), [Field::from(3); 9]);
    let sums = benchmark.sum_features(options, &point);
    assert!(ProjectedBenchmark::new(benchmark).are_feature_sums_correct(options, &point, &sums));
}

/// The check requires memcheck to report this test, and likewise the next four.
#[test]
#[ignore = "needs Valgrind"]
fn leaks_the_feature_key() {
    let key = load_vector(ProofVersion::V2).0.packed_benchmark.feature_key.load();
    read_table_entry(key.factors[0] as u8);
}

#[test]
#[ignore = "needs Valgrind"]
fn leaks_a_vector_projection() {
    leak_projection::<VectorBackend>();
}

#[test]
#[ignore = "needs Valgrind"]
fn leaks_a_dalek_projection() {
    leak_projection::<DalekBackend>();
}

#[test]
#[ignore = "needs Valgrind"]
fn leaks_a_vector_table_key() {
    leak_table_key::<VectorBackend>();
}

#[test]
#[ignore = "needs Valgrind"]
fn leaks_a_dalek_table_key() {
    leak_table_key::<DalekBackend>();
}

fn leak_table_key<G: GroupBackend>() {
    let (verifier, statement, _) = load_vector(ProofVersion::V3);
    let table = verifier.get_table(TableKind::from_shape(&statement.shape)).unwrap();
    leak_point::<G>(&G::get_hint_key().load().load_table_projections(&table));
}

fn leak_projection<G: GroupBackend>() {
    let projection = G::project_rows(&G::get_hint_key().load().seeds, 1, &|_, j| [j as u8; 64]);
    leak_point::<G>(&projection);
}

fn leak_point<G: GroupBackend>(points: &G::Points) {
    read_table_entry(G::is_identity(&G::sum_products(&[(points, &[[1; 4]])])).into());
}

fn read_table_entry(index: u8) {
    assert_eq!(black_box([1u8; 256])[usize::from(index)], 1);
}
