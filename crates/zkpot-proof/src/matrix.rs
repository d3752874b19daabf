//! What the digit tables of all model families have in common.

use crate::field::Field;
use crate::layout::{LANE_BITS, Layout};
use crate::multilinear::build_eq_table;

/// A table `D(lane, sample, plane)` that is read as a matrix for its commitment. The low variables
/// select the column, and the others the row.
pub(crate) trait MatrixLayout: Sync {
    fn get_column_bits(&self) -> usize;

    /// Returns the number of sample variables, which cover at least one matrix row.
    fn get_sample_bits(&self) -> usize;

    /// Returns the committed rows in proof order, each as a plane and an index within that plane.
    /// All other rows are zero.
    fn list_rows(&self) -> Vec<(usize, usize)>;

    /// Splits a point into its lane, sample and plane coordinates.
    fn split_point<'a>(&self, point: &'a [Field]) -> (&'a [Field], &'a [Field], &'a [Field]) {
        let (lane, remainder) = point.split_at(LANE_BITS);
        let (sample, plane) = remainder.split_at(self.get_sample_bits());
        (lane, sample, plane)
    }

    /// Returns the weight of each committed row in the table's extension at `point`.
    fn compute_row_weights(&self, point: &[Field]) -> Vec<Field> {
        let (_, sample_point, plane_point) = self.split_point(point);
        let index_point = &sample_point[self.get_column_bits() - LANE_BITS..];
        // Two short tables leave one product for each row.
        let (low_point, high_point) = index_point.split_at(index_point.len().min(5));
        let [low_eq, high_eq, plane_eq] = [low_point, high_point, plane_point].map(build_eq_table);
        let rows = self.list_rows();
        let mut weights = Vec::with_capacity(rows.len());
        for run in
            rows.chunk_by(|a, b| (a.0, a.1 >> low_point.len()) == (b.0, b.1 >> low_point.len()))
        {
            let scale = plane_eq[run[0].0] * high_eq[run[0].1 >> low_point.len()];
            weights.extend(run.iter().map(|(_, index)| scale * low_eq[index & (low_eq.len() - 1)]));
        }
        weights
    }
}

impl MatrixLayout for Layout {
    fn get_column_bits(&self) -> usize {
        self.column_bits
    }

    fn get_sample_bits(&self) -> usize {
        Self::get_sample_bits(self)
    }

    fn list_rows(&self) -> Vec<(usize, usize)> {
        self.iter_rows().collect()
    }
}
