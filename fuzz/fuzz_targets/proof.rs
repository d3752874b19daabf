//! Overwrites part of a valid proof and statement. The verifier must not panic, must accept only
//! if nothing changed, and must return the same result on both backends.
#![no_main]

use std::sync::{Arc, LazyLock};

use libfuzzer_sys::fuzz_target;
use zkpot_model::{ConfusionMatrix, ModelShape};
use zkpot_proof::testing::{
    PROOF_VERSIONS, ValueDistribution, build_context, generate_benchmark, generate_forest,
    generate_model,
};
use zkpot_proof::{ProofVersion, Prover, Statement, Verifier};

static FIXTURE: LazyLock<(Verifier, Vec<(Statement, Vec<u8>)>)> = LazyLock::new(|| {
    let benchmark = Arc::new(generate_benchmark(37, 5, ValueDistribution::Uniform, 1));
    let proofs = [&[][..], &[4], &[17, 3]].map(|widths| {
        let model = generate_model(benchmark.get_schema(), widths, ValueDistribution::Uniform, 1);
        let prover = Prover::new(benchmark.clone());
        PROOF_VERSIONS.map(|version| prover.prove(&build_context(version), &model).unwrap())
    });
    let forest_proofs = ["3x5d4m", "20x17d9"].map(|dimensions| {
        let model = generate_forest(benchmark.get_schema(), dimensions.parse().unwrap(), 1);
        let prover = Prover::new(benchmark.clone());
        [ProofVersion::V2, ProofVersion::V3]
            .map(|version| prover.prove(&build_context(version), &model).unwrap())
    });
    let proofs = [proofs.as_flattened(), forest_proofs.as_flattened()].concat();
    (Verifier::with_all_tables(benchmark), proofs)
});

fuzz_target!(|input: (u8, u16, Option<u16>, &[u8], &[u8])| {
    let (shape_index, offset, length, claim_bytes, patch) = input;
    let (verifier, proofs) = &*FIXTURE;
    let original = &proofs[usize::from(shape_index) % proofs.len()];
    let (mut statement, mut proof) = original.clone();
    if let Ok(claim) = borsh::from_slice::<(ModelShape, ConfusionMatrix)>(claim_bytes) {
        (statement.shape, statement.score) = claim;
    }
    let start = usize::from(offset) % proof.len();
    proof[start..].iter_mut().zip(patch).for_each(|(byte, new_byte)| *byte = *new_byte);
    proof.resize(length.map_or(proof.len(), usize::from), 0);

    let result = verifier.verify_with_dalek(&statement, &proof);
    let batch = [(&original.0, &original.1[..]), (&statement, &proof[..])];
    assert_eq!(verifier.verify_batch(&batch), [Ok(()), result.clone()]);
    assert!(result.as_ref().err().is_none_or(|error| error.is_verdict()));
    assert_eq!(result.is_ok(), (statement, proof) == *original);
});
