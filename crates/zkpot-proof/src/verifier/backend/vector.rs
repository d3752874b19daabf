//! The fast backend, on the kernels of `zkpot-simd`.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};

use curve25519_dalek::ristretto::CompressedRistretto;
use zkpot_model::Benchmark;
use zkpot_simd::differential::KernelMismatch;
use zkpot_simd::{
    Backend, BitColumns, ColumnProjection, GroupElement, IntegerColumns, PointList, SecretScalars,
    sum_outer_products,
};

use super::{Factor, GroupBackend, HintKey, HintSeeds, OuterProduct, Renewable, Weight};
use crate::benchmark_sums::BenchmarkSums;
use crate::field::Field;
use crate::forest::code_sums::{CodeSums, pack_code_bits};
use crate::verifier::secret::{declassify_verdict, fill_secret};

/// The vector kernels and the reference libraries disagree on this machine.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the verifier's self-test failed: {0}; set ZKPOT_DISABLE_SIMD=1 to verify without vectors")]
pub struct SelfTestError(KernelMismatch);

/// Compares the vector kernels that this process selects, if any, with curve25519-dalek and
/// `ark-ff`. The first call takes about 20 ms, and later ones return its result.
///
/// Every [`Verifier`](crate::Verifier) runs it too, and uses curve25519-dalek if it fails.
pub fn run_self_test() -> Result<(), SelfTestError> {
    static RESULT: LazyLock<Result<(), KernelMismatch>> = LazyLock::new(|| {
        let backend = Backend::select();
        if backend.has_vectors() { backend.run_self_test() } else { Ok(()) }
    });
    RESULT.map_err(SelfTestError)
}

/// The AVX-512 IFMA or AVX2 kernels.
pub(in crate::verifier) enum VectorBackend {}

impl VectorBackend {
    pub fn is_available() -> bool {
        Backend::select().has_vectors() && run_self_test().is_ok()
    }
}

impl GroupBackend for VectorBackend {
    type Element = GroupElement;
    type Points = PointList;

    fn get_hint_key() -> &'static Renewable<HintKey<Self>> {
        static KEY: LazyLock<Renewable<HintKey<VectorBackend>>> =
            LazyLock::new(|| Renewable::new(HintKey::generate()));
        &KEY
    }

    fn decode_points(encodings: &[CompressedRistretto]) -> Option<PointList> {
        PointList::decode_points(Backend::select(), encodings)
    }

    fn sum_products(parts: &[(&PointList, &[Weight])]) -> GroupElement {
        PointList::sum_products(Backend::select(), parts)
    }

    fn multiply_hints(seeds: &HintSeeds, blocks: &[(&PointList, &Factor)]) -> GroupElement {
        let terms = blocks.iter().map(|&(points, factor)| (points, factor.get_bits()));
        SecretScalars { backend: Backend::select(), seeds }.multiply_lists(&Vec::from_iter(terms))
    }

    fn project_rows(
        seeds: &HintSeeds,
        row_count: usize,
        get_bytes: &dyn Fn(usize, usize) -> [u8; 64],
    ) -> PointList {
        SecretScalars { backend: Backend::select(), seeds }.project_rows(row_count, get_bytes)
    }

    fn sum_outer_products(tables: &[&OuterProduct]) -> Vec<Field> {
        let terms: Vec<_> = tables.iter().map(|table| (&table.low, &table.high[..])).collect();
        sum_outer_products(Backend::select(), &terms)
    }

    fn is_identity(element: &GroupElement) -> bool {
        element.is_identity()
    }
}

/// A benchmark in the forms that the kernels read. Each is built on first use.
pub(in crate::verifier) struct PackedBenchmark {
    benchmark: Arc<Benchmark>,
    features: OnceLock<IntegerColumns>,
    labels: OnceLock<IntegerColumns>,
    code_bits: OnceLock<BitColumns>,
    feature_key: Renewable<FeatureKey>,
}

/// The secret with which the feature sums of a version 2 proof are checked. Anyone who learns it
/// can forge proofs for this verifier, so it has no `Debug` implementation.
pub(in crate::verifier) struct FeatureKey {
    /// One for each feature.
    pub factors: Vec<u128>,
    projection: OnceLock<ColumnProjection>,
    generation: u64,
}

/// Keys of an earlier generation have expired.
static FEATURE_KEY_GENERATION: AtomicU64 = AtomicU64::new(0);

impl FeatureKey {
    /// Makes each verifier of the process replace its key before the next use. That takes about 3 ms
    /// for 50,000 rows.
    pub fn expire_all() {
        FEATURE_KEY_GENERATION.fetch_add(1, Ordering::Relaxed);
    }

    fn generate(benchmark: &Benchmark) -> Self {
        let mut factors = vec![0; benchmark.get_feature_count()];
        fill_secret(&mut factors);
        let generation = FEATURE_KEY_GENERATION.load(Ordering::Relaxed);
        Self { factors, projection: OnceLock::new(), generation }
    }

    fn get_projection(&self, benchmark: &Benchmark) -> &ColumnProjection {
        self.projection.get_or_init(|| {
            ColumnProjection::new(Backend::select(), benchmark.get_features(), &self.factors)
        })
    }
}

impl PackedBenchmark {
    pub fn new(benchmark: Arc<Benchmark>) -> Self {
        let feature_key = Renewable::new(FeatureKey::generate(&benchmark));
        Self {
            benchmark,
            features: OnceLock::new(),
            labels: OnceLock::new(),
            code_bits: OnceLock::new(),
            feature_key,
        }
    }

    pub fn build_columns(&self) {
        self.get_labels();
        self.get_code_bits();
        self.load_feature_key().get_projection(&self.benchmark);
        self.get_features();
    }

    /// Returns the key, after replacing it if it has expired.
    pub fn load_feature_key(&self) -> Arc<FeatureKey> {
        if self.feature_key.load().generation != FEATURE_KEY_GENERATION.load(Ordering::Relaxed) {
            self.feature_key.store(FeatureKey::generate(&self.benchmark));
        }
        self.feature_key.load()
    }

    fn get_features(&self) -> &IntegerColumns {
        let (features, count) = (self.benchmark.get_features(), self.benchmark.get_feature_count());
        self.features.get_or_init(|| IntegerColumns::new(Backend::select(), features, count))
    }

    fn get_code_bits(&self) -> &BitColumns {
        self.code_bits.get_or_init(|| pack_code_bits(&self.benchmark))
    }

    fn get_labels(&self) -> &IntegerColumns {
        self.labels.get_or_init(|| {
            let labels = self.benchmark.get_labels().iter().map(|&label| label.into());
            IntegerColumns::new(Backend::select(), &Vec::from_iter(labels), 1)
        })
    }
}

impl BenchmarkSums for PackedBenchmark {
    fn sum_features(&self, point: &[Field]) -> Vec<Field> {
        self.get_features().evaluate_columns(point)
    }

    fn sum_labels(&self, point: &[Field]) -> Field {
        self.get_labels().evaluate_columns(point)[0]
    }

    fn are_feature_sums_correct(&self, point: &[Field], sums: &[Field]) -> bool {
        let key = self.load_feature_key();
        declassify_verdict(key.get_projection(&self.benchmark).are_values_correct(point, sums))
    }
}

impl CodeSums for PackedBenchmark {
    fn sum_code_bits(&self, feature_weights: &[Field], point: &[Field]) -> Vec<Field> {
        self.get_code_bits().evaluate_groups(feature_weights, point)
    }
}

/// Omits the key, and the rows, which are secret until a holdout benchmark is released.
impl fmt::Debug for PackedBenchmark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PackedBenchmark").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise every other test would silently run on curve25519-dalek.
    #[test]
    fn self_test_passes() {
        assert_eq!(run_self_test(), Ok(()));
        assert_eq!(VectorBackend::is_available(), Backend::select().has_vectors());
    }
}
