//! Provers of a false score whose proofs fail only the check of the hint.
//!
//! Adding `change * xi * U` to `G'[j]` has the effect of adding `change` to entry `j` of the public
//! vector. So a false hint can give the inner product any value, and the rest of the proof is honest.

use std::process::Command;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rayon::prelude::*;

use super::cheating_prover::{CheatingProver, REJECTED};
use super::forgery::{Forgery, TWO_LAYERS};
use crate::field::{Field, ONE, decode_field, to_scalar};
use crate::layout::HINT_LENGTH;
use crate::prover::channel::{Channel, ProofWriter};
use crate::prover::opening::{InnerProduct, prove_inner_product};
use crate::verifier::hint::{HINT_KEY, HintKey};

/// If this variable is set, the test is the child process, and writes a proof to the named file.
const PROOF_PATH_VARIABLE: &str = "ZKPOT_TEST_FORGED_PROOF_PATH";

/// A proof up to `xi`, and what is needed to finish it.
struct HintForger<'a> {
    prover: CheatingProver<'a>,
    writer: ProofWriter,
    inner_product: InnerProduct,
    residual: Field,
}

impl<'a> HintForger<'a> {
    fn new(forgery: &'a Forgery) -> Self {
        let (prover, mut writer) = CheatingProver::commit_table(forgery);
        let opening = prover.reduce_to_opening(&mut writer);
        let residual = prover.compute_residual(&opening, &forgery.table, &writer);
        let inner_product = prover.merge_openings(&opening, &mut writer);
        Self { prover, writer, inner_product, residual }
    }

    /// Cancels the residual by changing the hint's points at the given indexes in the given
    /// proportions.
    fn forge_proof(&self, proportions: &[(usize, Field)]) -> Vec<u8> {
        let InnerProduct { secret, public, blinding, value_generator } = &self.inner_product;
        let effect: Field = proportions.iter().map(|&(index, value)| secret[index] * value).sum();
        let (mut public, mut hint_terms) = (public.clone(), Vec::new());
        for &(index, value) in proportions {
            let change = -self.residual * value / effect;
            public[index] += change;
            hint_terms.push((index, value_generator * to_scalar(change)));
        }
        let mut writer = ProofWriter::new(&self.prover.get_instance(), StdRng::seed_from_u64(2));
        (writer.bytes, writer.transcript) =
            (self.writer.bytes.clone(), self.writer.transcript.clone());
        let mut channel = HintEditor { writer, hint_terms };
        let (secret, blinding, value_generator) = (secret.clone(), *blinding, *value_generator);
        prove_inner_product(
            InnerProduct { secret, public, blinding, value_generator },
            &mut channel,
        );
        channel.writer.bytes
    }

    /// The changes cancel in the check of this process.
    fn forge_proof_with_secret(&self) -> Vec<u8> {
        let get_secret =
            |index: usize| decode_field(HINT_KEY.get_secret()[index].as_bytes()).unwrap();
        self.forge_proof(&[(0, get_secret(1)), (1, -get_secret(0))])
    }
}

struct HintEditor {
    writer: ProofWriter,
    hint_terms: Vec<(usize, RistrettoPoint)>,
}

impl Channel for HintEditor {
    fn get_writer(&mut self) -> &mut ProofWriter {
        &mut self.writer
    }

    fn send_points(&mut self, points: &[CompressedRistretto]) {
        let mut points = points.to_vec();
        if points.len() == HINT_LENGTH {
            for &(index, term) in &self.hint_terms {
                points[index] = (points[index].decompress().unwrap() + term).compress();
            }
        }
        self.writer.send_points(&points);
    }
}

/// `REJECTED` has no fields, so the result tells the prover nothing about the check's two sides.
#[test]
fn rejects_false_hint_at_each_index() {
    let honest = Forgery::generate(TWO_LAYERS);
    let forger = HintForger::new(&honest);
    assert_eq!(forger.prover.verify_proof(&forger.forge_proof(&[(0, ONE)])), Ok(()));

    let forgery = Forgery::generate_false_score(TWO_LAYERS);
    let forger = HintForger::new(&forgery);
    (0..HINT_LENGTH).into_par_iter().for_each(|index| {
        let proof = forger.forge_proof(&[(index, ONE)]);
        assert_eq!(forger.prover.verify_proof(&proof), REJECTED, "index {index}");
    });
}

#[test]
fn rejects_false_hint_whose_changes_cancel() {
    let forgery = Forgery::generate_false_score(TWO_LAYERS);
    let forger = HintForger::new(&forgery);
    for index in [1, HINT_LENGTH / 2, HINT_LENGTH - 1] {
        let proof = forger.forge_proof(&[(0, ONE), (index, -ONE)]);
        assert_eq!(forger.prover.verify_proof(&proof), REJECTED, "index {index}");
    }
}

/// This shows that the forgeries above pass every other check, and that no seed determines `t`.
#[test]
fn secret_of_one_process_forges_for_that_process_only() {
    let forgery = Forgery::generate_false_score(TWO_LAYERS);
    let forger = HintForger::new(&forgery);
    let proof = forger.forge_proof_with_secret();
    assert_eq!(forger.prover.verify_proof(&proof), Ok(()));
    if let Some(path) = std::env::var_os(PROOF_PATH_VARIABLE) {
        return std::fs::write(path, proof).unwrap();
    }

    let proof_file = tempfile::NamedTempFile::new().unwrap();
    let output = Command::new(std::env::current_exe().unwrap())
        .arg("secret_of_one_process_forges_for_that_process_only")
        .env(PROOF_PATH_VARIABLE, proof_file.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(forger.prover.verify_proof(&std::fs::read(proof_file.path()).unwrap()), REJECTED);
}

// A log line cannot format the key. If it implemented `Debug`, the call below would be ambiguous.
const _: fn() = || {
    trait AmbiguousIfDebug<Marker> {
        fn check_type() {}
    }
    impl<T> AmbiguousIfDebug<()> for T {}
    impl<T: std::fmt::Debug> AmbiguousIfDebug<bool> for T {}
    <HintKey as AmbiguousIfDebug<_>>::check_type();
};
