//! Overwrites part of a valid proof and statement. The verifier must not panic, and must accept
//! only if nothing changed.
#![no_main]

use std::sync::{Arc, LazyLock};

use libfuzzer_sys::fuzz_target;
use zkpot_model::{Architecture, ConfusionMatrix};
use zkpot_proof::testing::{ValueDistribution, generate_benchmark, generate_model};
use zkpot_proof::{ProofContext, ProofVersion, Prover, Statement, Verifier};

static FIXTURE: LazyLock<(Verifier, Vec<(Statement, Vec<u8>)>)> = LazyLock::new(|| {
    let benchmark = Arc::new(generate_benchmark(37, 5, ValueDistribution::Uniform, 1));
    let context = ProofContext {
        chain_id: [1; 32],
        round: 2,
        bank_id: 3,
        bank_key: [4; 32],
        proof_version: ProofVersion::V2,
    };
    let proofs = [&[][..], &[4], &[17, 3]].map(|widths| {
        let model = generate_model(benchmark.get_schema(), widths, ValueDistribution::Uniform, 1);
        Prover::new(benchmark.clone()).prove(&context, &model).unwrap()
    });
    (Verifier::new(benchmark), proofs.into())
});

fuzz_target!(|input: (u8, u16, Option<u16>, &[u8], &[u8])| {
    let (shape_index, offset, length, claim_bytes, patch) = input;
    let (verifier, proofs) = &*FIXTURE;
    let original = &proofs[usize::from(shape_index) % proofs.len()];
    let (mut statement, mut proof) = original.clone();
    if let Ok(claim) = borsh::from_slice::<(Architecture, ConfusionMatrix)>(claim_bytes) {
        (statement.get_architecture(), statement.score) = claim;
    }
    let start = usize::from(offset) % proof.len();
    proof[start..].iter_mut().zip(patch).for_each(|(byte, new_byte)| *byte = *new_byte);
    proof.resize(length.map_or(proof.len(), usize::from), 0);

    let is_accepted = verifier.verify(&statement, &proof).is_ok();
    assert_eq!(is_accepted, (statement, proof) == *original);
});
