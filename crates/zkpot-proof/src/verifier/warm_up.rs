//! Builds ahead of time what a [`Verifier`] would otherwise build inside a verification.

use std::sync::{Arc, Weak};

use rayon::prelude::*;
use zkpot_model::{
    Architecture, Benchmark, MAX_FORMAT_1_FEATURE_COUNT, MAX_HIDDEN_LAYER_COUNT, MAX_LAYER_WIDTH,
    ModelShape,
};

use super::Verifier;
use super::backend::{DalekBackend, GroupBackend, VectorBackend};
use crate::benchmark_table::{BenchmarkTable, TableError, TableKind, TableLayout};
use crate::forest::layout::{ForestLayout, MAX_FOREST_COLUMN_BITS};
use crate::format::ProofFormat;
use crate::layout::Layout;
use crate::matrix::MatrixLayout;
use crate::statement::{ProofVersion, Statement};

impl Verifier {
    /// Builds all keys that [`verify`](Self::verify) needs for proofs of `version` about any shape,
    /// on the current rayon pool. It prepares the tables that the verifier holds, and computes none.
    ///
    /// On up to 16,384 rows, the first forest of an extended shape with wider rows builds the rest.
    pub fn warm_up(&self, version: ProofVersion) {
        if version.has_tables() {
            self.prepare_fastest_backend(
                &self.tables.list_tables(),
                self.get_max_column_bits(version),
            );
            return;
        }
        if VectorBackend::is_available() {
            self.packed_benchmark.build_columns();
        } else {
            self.projected_benchmark.load().build_projections();
        }
        self.prepare_fastest_backend(&[], self.get_max_column_bits(version));
    }

    /// Builds the keys that [`verify`](Self::verify) needs for `statement`, on the current rayon pool.
    pub fn warm_up_for(&self, statement: &Statement) {
        let (tables, column_bits) = self.list_requirements(statement);
        self.prepare_fastest_backend(&tables, column_bits);
    }

    /// Returns a job that equals [`warm_up`](Self::warm_up) for
    /// [`verify_with_dalek`](Self::verify_with_dalek), and that checks the present tables on dalek.
    /// It may wait long for a core, so it keeps nothing alive: it skips what has been dropped.
    ///
    /// Dalek's key costs 7 times as much and no receipt waits for it, so it covers only the columns that
    /// the benchmark's size can cause. On up to 2,048 rows, the first forest with more builds the rest.
    pub fn create_dalek_warm_up(
        &self,
        version: ProofVersion,
    ) -> impl FnOnce() -> Result<(), TableError> + Send + use<> {
        let column_bits = self.get_benchmark_column_bits(version);
        let benchmark = Arc::downgrade(&self.benchmark);
        let projected_benchmark = Arc::downgrade(&self.projected_benchmark);
        let tables: Vec<_> = self.tables.list_tables().iter().map(Arc::downgrade).collect();
        move || {
            if !version.has_tables() {
                build_keys::<DalekBackend>(&[], column_bits);
                if let Some(projected_benchmark) = projected_benchmark.upgrade() {
                    projected_benchmark.load().build_projections();
                }
                return Ok(());
            }
            let Some(benchmark) = benchmark.upgrade() else { return Ok(()) };
            let tables: Vec<_> = tables.iter().filter_map(Weak::upgrade).collect();
            prepare_dalek(&benchmark, &tables, column_bits)
        }
    }

    /// Equals [`warm_up_for`](Self::warm_up_for) for [`verify_with_dalek`](Self::verify_with_dalek).
    pub fn warm_up_dalek_for(&self, statement: &Statement) {
        let (tables, column_bits) = self.list_requirements(statement);
        // The table keeps dalek's verdict, which each verification then returns.
        let _ = prepare_dalek(&self.benchmark, &tables, column_bits);
    }

    fn prepare_fastest_backend(&self, tables: &[Arc<BenchmarkTable>], column_bits: usize) {
        if VectorBackend::is_available() {
            build_keys::<VectorBackend>(tables, column_bits);
        } else {
            // The table keeps dalek's verdict, which each verification then returns.
            let _ = prepare_dalek(&self.benchmark, tables, column_bits);
        }
    }

    /// Returns the table that a proof of `statement` opens, if it is present, and its column bits.
    fn list_requirements(&self, statement: &Statement) -> (Vec<Arc<BenchmarkTable>>, usize) {
        let format = ProofFormat::new(statement.context.proof_version);
        let table = self.tables.get_table(TableKind::from_shape(&statement.shape));
        let tables = table.into_iter().filter(|_| format.has_table).collect();
        (tables, self.get_column_bits(&statement.shape, format))
    }

    fn get_max_column_bits(&self, version: ProofVersion) -> usize {
        let forest_bits = if version.has_tables() { MAX_FOREST_COLUMN_BITS } else { 0 };
        self.get_benchmark_column_bits(version).max(forest_bits)
    }

    /// Returns the column bits of the largest network or table. Only a forest's own size can exceed them.
    fn get_benchmark_column_bits(&self, version: ProofVersion) -> usize {
        let (format, benchmark) = (ProofFormat::new(version), &*self.benchmark);
        let widths = [MAX_LAYER_WIDTH; MAX_HIDDEN_LAYER_COUNT];
        let input_count = MAX_FORMAT_1_FEATURE_COUNT;
        let architecture = Architecture::new(input_count, &widths).expect("the limits admit it");
        let network_bits = self.get_column_bits(&architecture.into(), format);
        if !format.has_table {
            return network_bits;
        }
        let kinds = TableKind::list_for_schema(benchmark.get_schema()).into_iter();
        let layouts = kinds.flat_map(|kind| TableLayout::from_benchmark(kind, benchmark));
        layouts.map(|layout| layout.column_bits).fold(network_bits, usize::max)
    }

    fn get_column_bits(&self, shape: &ModelShape, format: ProofFormat) -> usize {
        let row_count = self.benchmark.get_row_count();
        match shape {
            ModelShape::Network(architecture) => {
                Layout::new(architecture, row_count).select_format(format).column_bits
            }
            ModelShape::Forest(shape) => {
                ForestLayout::new(shape, row_count).select_format(format).get_column_bits()
            }
        }
    }
}

fn prepare_dalek(
    benchmark: &Benchmark,
    tables: &[Arc<BenchmarkTable>],
    column_bits: usize,
) -> Result<(), TableError> {
    BenchmarkTable::check_on_dalek(benchmark, &Vec::from_iter(tables.iter().map(Arc::as_ref)))?;
    build_keys::<DalekBackend>(tables, column_bits);
    Ok(())
}

fn build_keys<G: GroupBackend>(tables: &[Arc<BenchmarkTable>], column_bits: usize) {
    let key = G::get_hint_key().load();
    tables.par_iter().for_each(|table| drop(key.load_table_projections(table)));
    key.build_segments(column_bits);
}

#[cfg(test)]
mod tests {
    use zkpot_model::{InputOptions, MAX_ROW_COUNT};

    use super::*;
    use crate::testing::{ValueDistribution, generate_benchmark, list_forest_shapes};

    #[test]
    fn dalek_warm_up_grows_with_the_benchmark_and_covers_every_shape_above_2048_rows() {
        for (row_count, expected) in [(64, [12, 16]), (1024, [14, 16]), (2049, [16, 16])] {
            let benchmark = generate_benchmark(row_count, 1, ValueDistribution::Zero, 1);
            let verifier = Verifier::new(benchmark.into());
            let actual = [Verifier::get_benchmark_column_bits, Verifier::get_max_column_bits]
                .map(|get_bits| get_bits(&verifier, ProofVersion::V3));
            assert_eq!(actual, expected, "{row_count} rows");
        }
    }

    #[test]
    fn warm_up_covers_the_columns_of_every_shape() {
        let format = ProofFormat::new(ProofVersion::V3);
        let cases =
            [(1, 16), (4097, 17), (16_385, 18), (50_000, 19), (500_000, 20), (MAX_ROW_COUNT, 20)];
        for (row_count, expected) in cases {
            let benchmark = generate_benchmark(row_count, 1, ValueDistribution::Zero, 1);
            let verifier = Verifier::new(benchmark.into());
            assert_eq!(
                verifier.get_max_column_bits(ProofVersion::V3),
                expected,
                "{row_count} rows"
            );
            let networks = (0..2 * 9 * 9 * 9).flat_map(|index: usize| {
                let widths = [1, 9, 81].map(|divisor| index / divisor % 9 * 16);
                let widths = Vec::from_iter(widths.into_iter().filter(|&width| width > 0));
                Architecture::with_options(3, &widths, InputOptions::from_bits([0, 7][index / 729]))
            });
            let forests = list_forest_shapes(1).into_iter();
            let forests = forests.filter(|shape| row_count > 16_384 || !shape.is_extended());
            let forests = forests.map(ModelShape::Forest);
            for shape in forests.chain(networks.map(ModelShape::Network)) {
                assert!(
                    verifier.get_column_bits(&shape, format) <= expected,
                    "{shape}, {row_count} rows"
                );
            }
        }
    }
}
