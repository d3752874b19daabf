//! Measures Plonky3's batch STARK on KoalaBear, with hiding FRI and hiding BLAKE3 Merkle trees, at
//! 100 bits of conjectured security. Committing to the benchmark is not timed.

mod air;

use std::num::NonZeroUsize;

use air::{CONTEXT_LENGTH, InferenceAir, Val};
use clap::Parser;
use p3_batch_stark::{ProverData, StarkInstance, prove_batch, verify_batch};
use p3_blake3::Blake3;
use p3_challenger::{HashChallenger, SerializingChallenger32};
use p3_commit::ExtensionMmcs;
use p3_dft::Radix2DitParallel;
use p3_field::PrimeCharacteristicRing;
use p3_field::extension::BinomialExtensionField;
use p3_fri::{FriParameters, HidingFriPcs};
use p3_merkle_tree::MerkleTreeHidingMmcs;
use p3_symmetric::{CompressionFunctionFromHasher, SerializingHasher};
use p3_uni_stark::StarkConfig;
use proof_systems::measure_system;
use proof_systems::workload::{Model, generate_workload};
use rand::RngExt;
use rand::rngs::StdRng;

const EXTENSION_DEGREE: usize = 4;
const SALT_LENGTH: usize = 4;
/// Grinding before the lookup, out-of-domain, batching and folding challenges.
const CHALLENGE_GRINDING_BITS: usize = 10;

type Challenge = BinomialExtensionField<Val, EXTENSION_DEGREE>;
type Compressor = CompressionFunctionFromHasher<Blake3, 2, 32>;
type Mmcs = MerkleTreeHidingMmcs<
    Val,
    u8,
    SerializingHasher<Blake3>,
    Compressor,
    StdRng,
    2,
    32,
    SALT_LENGTH,
>;
type Pcs =
    HidingFriPcs<Val, Radix2DitParallel<Val>, Mmcs, ExtensionMmcs<Val, Challenge, Mmcs>, StdRng>;
type Challenger = SerializingChallenger32<Val, HashChallenger<u8, Blake3, 32>>;

/// Wider trace rows prove faster but enlarge the proof.
#[derive(Parser)]
struct Arguments {
    /// The benchmark's row count.
    #[arg(long)]
    rows: NonZeroUsize,
    /// The hidden units in one trace row.
    #[arg(long)]
    neurons: NonZeroUsize,
    /// The benchmark rows in one trace row.
    #[arg(long)]
    samples: NonZeroUsize,
    /// Also checks that proofs made for a wrong score or a weight of 128 are rejected.
    #[arg(long)]
    check_false_proofs: bool,
}

fn build_config() -> StarkConfig<Pcs, Challenge, Challenger> {
    let mmcs =
        Mmcs::new(SerializingHasher::new(Blake3), Compressor::new(Blake3), 0, rand::make_rng());
    let fri = FriParameters {
        log_blowup: 2,
        log_final_poly_len: 8,
        max_log_arity: 3,
        num_queries: 43,
        batch_proof_of_work_bits: CHALLENGE_GRINDING_BITS,
        commit_proof_of_work_bits: CHALLENGE_GRINDING_BITS,
        query_proof_of_work_bits: 16,
        mmcs: ExtensionMmcs::new(mmcs.clone()),
    };
    let pcs = Pcs::new(Radix2DitParallel::default(), mmcs, fri, EXTENSION_DEGREE, rand::make_rng());
    StarkConfig::new(pcs, Challenger::from_hasher(vec![], Blake3))
        .with_ood_proof_of_work_bits(CHALLENGE_GRINDING_BITS)
        .with_lookup_proof_of_work_bits(CHALLENGE_GRINDING_BITS)
}

fn main() {
    let arguments = Arguments::parse();
    let (mut model, rows) = generate_workload(arguments.rows.get());
    let airs = [InferenceAir::new(&rows, arguments.neurons.get(), arguments.samples.get())];
    let air = &airs[0];
    let config = build_config();
    // Zero-knowledge masking doubles the committed height.
    let degree_bits = air.height.ilog2() as usize + 1;
    let prover_data = ProverData::from_airs_and_degrees(&config, &airs, &[degree_bits]).unwrap();
    let context: [Val; CONTEXT_LENGTH] = rand::rng().random();

    let prove = |model: &Model, score_error: u64| {
        let score = Val::from_u64(model.compute_score(&rows) + score_error);
        let inputs = [&[score][..], &context].concat();
        let trace = air.generate_trace(model);
        let instance = StarkInstance { air, trace: &trace, public_values: inputs.clone() };
        let proof = prove_batch(&config, &[instance], &prover_data).unwrap();
        (postcard::to_allocvec(&proof).unwrap(), inputs)
    };
    let verify = |bytes: &[u8], inputs: &Vec<Val>| {
        let inputs = std::slice::from_ref(inputs);
        postcard::from_bytes(bytes).is_ok_and(|proof| {
            verify_batch(&config, &airs, &proof, inputs, &prover_data.common).is_ok()
        })
    };
    let (proof, inputs) = measure_system(|| prove(&model, 0), verify);
    for (index, name) in ["score", "context"].into_iter().enumerate() {
        let mut changed = inputs.clone();
        changed[index] += Val::ONE;
        assert!(!verify(&proof, &changed), "a changed {name} was accepted");
    }
    if arguments.check_false_proofs {
        let (proof, inputs) = prove(&model, 1);
        assert!(!verify(&proof, &inputs), "a proof of a wrong score was accepted");
        model.hidden_weights[0][0] = 128;
        let (proof, inputs) = prove(&model, 0);
        assert!(!verify(&proof, &inputs), "a weight of 128 was accepted");
    }
}
