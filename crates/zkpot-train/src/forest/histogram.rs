//! Sums of gradients by bin, and the best split of one column.

use std::ops::{Add, Sub};

use ndarray::ArrayView1;
use zkpot_model::{FeatureColumn, MISSING_CODE, OTHER_CATEGORY_CODE, to_code};

const MAX_NUMERIC_BIN_COUNT: usize = 255;
const MIN_BIN_ROW_COUNT: usize = 32;
const MIN_LEAF_ROW_COUNT: u32 = 20;
const MIN_LEAF_HESSIAN: f64 = 1e-3;
const L2_PENALTY: f64 = 1.0;

/// The derivatives of the loss, summed over some rows.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Derivatives {
    pub gradient: f64,
    pub hessian: f64,
    pub row_count: u32,
}

impl Derivatives {
    /// Returns the change of these rows' margins that minimizes the loss's quadratic approximation.
    pub fn compute_step(self) -> f64 {
        -self.gradient / (self.hessian + L2_PENALTY)
    }

    /// Returns twice the loss that the step saves.
    fn compute_gain(self) -> f64 {
        -self.gradient * self.compute_step()
    }

    fn can_be_leaf(self) -> bool {
        self.row_count >= MIN_LEAF_ROW_COUNT && self.hessian >= MIN_LEAF_HESSIAN
    }
}

impl Add for Derivatives {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            gradient: self.gradient + other.gradient,
            hessian: self.hessian + other.hessian,
            row_count: self.row_count + other.row_count,
        }
    }
}

impl Sub for Derivatives {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            gradient: self.gradient - other.gradient,
            hessian: self.hessian - other.hessian,
            row_count: self.row_count - other.row_count,
        }
    }
}

/// The derivatives of one leaf's rows by their bin in one column. The last bin has the missing cells.
pub(super) type Histogram = Vec<Derivatives>;

/// A division of the bins of one column.
pub(super) struct BinSplit {
    pub gain: f64,
    pub is_left: Vec<bool>,
    pub left_total: Derivatives,
}

/// One column of the training rows.
pub(super) struct BinnedColumn {
    pub is_categorical: bool,
    /// The highest code of each bin, in ascending order. A category has a bin of its own.
    pub last_codes: Vec<u16>,
    /// The bin of each row.
    pub bins: Vec<u16>,
}

impl BinnedColumn {
    /// Gives numeric bins about equal numbers of rows.
    pub fn new(column: &FeatureColumn, features: ArrayView1<i16>) -> Self {
        let codes = Vec::from_iter(features.iter().copied().map(to_code));
        let mut row_counts = vec![0; usize::from(MISSING_CODE) + 1];
        codes.iter().for_each(|&code| row_counts[usize::from(code)] += 1);
        let used_codes =
            Vec::from_iter((0..MISSING_CODE).filter(|&code| row_counts[usize::from(code)] > 0));
        let mut last_codes = match column.get_categories() {
            Some(categories) => (0..categories.len() as u16).chain([OTHER_CATEGORY_CODE]).collect(),
            None => {
                let min_row_count =
                    codes.len().div_ceil(MAX_NUMERIC_BIN_COUNT).max(MIN_BIN_ROW_COUNT);
                let mut row_count = 0;
                let boundaries = used_codes.array_windows().filter_map(|&[code, next_code]| {
                    row_count += row_counts[usize::from(code)];
                    // A frequent value does not share its bin with rare ones below it.
                    let is_full =
                        row_count.max(row_counts[usize::from(next_code)]) >= min_row_count;
                    is_full.then(|| row_count = 0).map(|()| code.midpoint(next_code))
                });
                Vec::from_iter(boundaries.chain([MISSING_CODE - 1]))
            }
        };
        last_codes.push(MISSING_CODE);
        let bins = codes
            .into_iter()
            .map(|code| last_codes.partition_point(|&last| last < code) as u16)
            .collect();
        Self { is_categorical: column.get_categories().is_some(), last_codes, bins }
    }

    pub fn build_histogram(&self, row_indexes: &[u32], derivatives: &[Derivatives]) -> Histogram {
        let mut histogram = vec![Derivatives::default(); self.last_codes.len()];
        for &index in row_indexes {
            let sum = &mut histogram[usize::from(self.bins[index as usize])];
            *sum = *sum + derivatives[index as usize];
        }
        histogram
    }

    /// Scans numbers in their order, and categories in the order of their steps. Missing cells are
    /// tried on both sides. A bin without rows goes right, unless it lies among the left numbers.
    pub fn find_best_split(&self, histogram: &Histogram, total: Derivatives) -> Option<BinSplit> {
        let missing_bin = histogram.len() - 1;
        let mut order = Vec::from_iter(0..missing_bin);
        if self.is_categorical {
            order.retain(|&bin| histogram[bin].row_count > 0);
            order.sort_by(|&first, &second| {
                histogram[second].compute_step().total_cmp(&histogram[first].compute_step())
            });
        }
        let missing = histogram[missing_bin];
        let (mut best, mut best_gain) = (None, total.compute_gain());
        for is_missing_left in
            [false, true].into_iter().take(1 + usize::from(missing.row_count > 0))
        {
            let mut left_total = if is_missing_left { missing } else { Derivatives::default() };
            for (position, &bin) in
                order.iter().enumerate().filter(|&(_, &bin)| histogram[bin].row_count > 0)
            {
                left_total = left_total + histogram[bin];
                let right_total = total - left_total;
                if left_total.can_be_leaf() && right_total.can_be_leaf() {
                    let gain = left_total.compute_gain() + right_total.compute_gain();
                    if gain > best_gain {
                        (best, best_gain) = (Some((position, is_missing_left, left_total)), gain);
                    }
                }
            }
        }
        let (position, is_missing_left, left_total) = best?;
        let mut is_left = vec![false; histogram.len()];
        order[..=position].iter().for_each(|&bin| is_left[bin] = true);
        is_left[missing_bin] = is_missing_left;
        Some(BinSplit { gain: best_gain - total.compute_gain(), is_left, left_total })
    }
}
