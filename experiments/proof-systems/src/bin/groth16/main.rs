//! Measures arkworks' Groth16 on BN254. The trusted setup is not timed.

mod circuit;

use std::num::NonZeroUsize;

use ark_bn254::{Bn254, Fr};
use ark_ff::{Field, UniformRand};
use ark_groth16::{Groth16, Proof, prepare_verifying_key};
use ark_relations::gr1cs::{
    ConstraintSynthesizer, ConstraintSystem, Matrix, OptimizationGoal, R1CS_PREDICATE_LABEL,
    SynthesisMode,
};
use ark_serialize::{CanonicalDeserialize, CanonicalSerialize};
use ark_std::rand::rngs::OsRng;
use circuit::{Circuit, INSTANCE_COUNT, create_poseidon_config};
use clap::Parser;
use proof_systems::measure_system;
use proof_systems::workload::generate_workload;

#[derive(Parser)]
struct Arguments {
    /// The benchmark's row count.
    #[arg(long)]
    rows: NonZeroUsize,
}

fn main() {
    let (model, rows) = generate_workload(Arguments::parse().rows.get());
    let circuit = Circuit {
        model: &model,
        rows: &rows,
        poseidon: &create_poseidon_config(),
        context: Fr::rand(&mut OsRng),
        blinding: Fr::rand(&mut OsRng),
    };
    let proving_key =
        Groth16::<Bn254>::generate_random_parameters_with_reduction(circuit, &mut OsRng).unwrap();
    let verifying_key = prepare_verifying_key(&proving_key.vk);
    let matrices = build_matrices(circuit);

    let prove = || {
        let assignment = circuit.generate_assignment().unwrap();
        let proof = Groth16::<Bn254>::create_proof_with_reduction_and_matrices(
            &proving_key,
            Fr::rand(&mut OsRng),
            Fr::rand(&mut OsRng),
            &matrices,
            INSTANCE_COUNT,
            matrices[0].len(),
            &assignment,
        );
        let mut bytes = Vec::new();
        proof.unwrap().serialize_compressed(&mut bytes).unwrap();
        (bytes, assignment[1..INSTANCE_COUNT].to_vec())
    };
    let verify = |bytes: &[u8], inputs: &Vec<Fr>| {
        Proof::deserialize_compressed(bytes).is_ok_and(|proof| {
            Groth16::<Bn254>::verify_proof(&verifying_key, &proof, inputs).unwrap()
        })
    };
    let (proof, inputs) = measure_system(prove, verify);
    for (index, name) in ["score", "context", "commitment"].into_iter().enumerate() {
        let mut changed = inputs.clone();
        changed[index] += Fr::ONE;
        assert!(!verify(&proof, &changed), "a changed {name} was accepted");
    }
}

/// The matrices depend only on the public rows, so the prover builds them once.
fn build_matrices(circuit: Circuit) -> Vec<Matrix<Fr>> {
    let system = ConstraintSystem::new_ref();
    system.set_optimization_goal(OptimizationGoal::Constraints);
    system.set_mode(SynthesisMode::Setup);
    circuit.generate_constraints(system.clone()).unwrap();
    system.finalize();
    system.to_matrices().unwrap().remove(R1CS_PREDICATE_LABEL).unwrap()
}
