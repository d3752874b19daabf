//! A 30-16-1 model on 8-bit features, its reference inference and a synthetic benchmark.

pub const FEATURE_COUNT: usize = 30;
pub const HIDDEN_COUNT: usize = 16;
pub const WEIGHT_BITS: usize = 8;
pub const HIDDEN_BIAS_BITS: usize = 20;
pub const OUTPUT_BIAS_BITS: usize = 24;
pub const HIDDEN_SUM_BITS: usize = 21;
pub const OUTPUT_SUM_BITS: usize = 25;
pub const SHIFT_BITS: usize = 8;

pub struct Row {
    pub features: [i64; FEATURE_COUNT],
    pub label: bool,
}

pub struct Model {
    pub hidden_weights: [[i64; FEATURE_COUNT]; HIDDEN_COUNT],
    pub hidden_biases: [i64; HIDDEN_COUNT],
    pub output_weights: [i64; HIDDEN_COUNT],
    pub output_bias: i64,
}

impl Model {
    pub fn compute_hidden_sum(&self, row: &Row, neuron: usize) -> i64 {
        let pairs = row.features.iter().zip(&self.hidden_weights[neuron]);
        pairs.map(|(feature, weight)| feature * weight).sum::<i64>() + self.hidden_biases[neuron]
    }

    pub fn compute_output_sum(&self, row: &Row) -> i64 {
        let products = (0..HIDDEN_COUNT).map(|neuron| {
            compute_activation(self.compute_hidden_sum(row, neuron)) * self.output_weights[neuron]
        });
        products.sum::<i64>() + self.output_bias
    }

    pub fn compute_score(&self, rows: &[Row]) -> u64 {
        rows.iter().filter(|row| (self.compute_output_sum(row) >= 0) == row.label).count() as u64
    }
}

pub fn compute_activation(hidden_sum: i64) -> i64 {
    hidden_sum.max(0) >> SHIFT_BITS
}

/// Returns `value + 2^(bit_count - 1)`, whose top bit is set if and only if `value >= 0`.
pub fn encode_offset(value: i64, bit_count: usize) -> i64 {
    value + (1 << (bit_count - 1))
}

/// Generates a deterministic pseudorandom model and `row_count` labelled rows.
pub fn generate_workload(row_count: usize) -> (Model, Vec<Row>) {
    let mut state = 1u64;
    let mut sample_signed = |bit_count: u32| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
        state as i64 >> (64 - bit_count)
    };
    let model = Model {
        hidden_weights: std::array::from_fn(|_| std::array::from_fn(|_| sample_signed(8))),
        hidden_biases: std::array::from_fn(|_| sample_signed(16)),
        output_weights: std::array::from_fn(|_| sample_signed(8)),
        output_bias: sample_signed(12),
    };
    let rows = (0..row_count)
        .map(|_| {
            let mut row = Row { features: std::array::from_fn(|_| sample_signed(8)), label: false };
            // One label in 16 is inverted, so the expected accuracy is 93.75%.
            row.label = (model.compute_output_sum(&row) >= 0) != (sample_signed(4) == 0);
            row
        })
        .collect();
    (model, rows)
}
