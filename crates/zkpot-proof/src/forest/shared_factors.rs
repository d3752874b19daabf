//! The protocol in which all trees share the row factors: its challenges, the polynomial that its slot
//! sumcheck sums, and the inputs of its sumchecks as functions of the model's arrays. Section 5 of the
//! specification, which calls the level points `a_d`.

use super::ForestInstance;
use super::constraints::ArraySum;
use super::digit_forms::DigitForms;
use super::layout::{BLOCK_BITS, CODE_BITS, ForestLayout, POSITION_BITS};
use crate::field::{Field, ONE, iter_powers};
use crate::multilinear::{build_eq_table, evaluate_eq, evaluate_table};

/// The challenges that precede the digit sumcheck, in the order in which they are drawn.
#[derive(Clone, Default)]
pub(crate) struct Challenges {
    /// Benchmark row `i` has the weight `eq(tau, i)`.
    pub tau: Vec<Field>,
    /// `Y_d` for each level `d`. That of the deepest level is drawn first.
    pub levels: Vec<Field>,
    /// For each level, the coordinates `a_d` of a code and then of a feature, at which `F_d` reads
    /// the rows. `G_d` reads the predicates at `1 - a_d`.
    pub level_points: Vec<Vec<Field>>,
    /// The claimed `sum_i e(i) prod_d F_d(i)`. It depends only on the challenges and the benchmark.
    pub row_sum: Field,
    pub sample_point: Vec<Field>,
    /// Combines the factors `F_d`.
    pub gamma: Field,
    pub code_point: Vec<Field>,
    pub feature_point: Vec<Field>,
    /// The coordinates of a leaf within its tree, then those of the tree.
    pub leaf_point: Vec<Field>,
    /// Combines the factors `G_d`.
    pub delta: Field,
    /// The coordinates of a code and then those of a feature, at which the slots are evaluated.
    pub predicate_point: Vec<Field>,
    pub depth_point: Vec<Field>,
    /// The coordinates of a slot within its tree, then those of the tree.
    pub slot_point: Vec<Field>,
}

impl Challenges {
    /// Returns the forms of the margins, the leaf inputs and the slot inputs.
    pub fn build_digit_forms(&self, instance: &ForestInstance, beta: Field) -> DigitForms {
        let layout = instance.layout;
        let (mut forms, mut powers) = DigitForms::from_margins(instance, &self.tau, beta);
        let leaf_inputs = [ArraySum::sum_leaf_values(layout), self.sum_leaf_constants(layout)];
        let arrays = layout.leaf_arrays.constants.start..layout.leaf_arrays.values.end;
        forms.add_inputs(arrays, &leaf_inputs, &self.leaf_point, &mut powers);
        let path_point =
            [&self.leaf_point[..layout.leaf_bits], &self.slot_point[layout.slot_bits..]];
        let (arrays, paths) = (layout.leaf_arrays.paths.clone(), self.sum_paths(layout));
        forms.add_inputs(arrays, &[paths], &path_point.concat(), &mut powers);
        let arrays = layout.slot_arrays.masks.start..layout.slot_arrays.levels.end;
        forms.add_inputs(
            arrays,
            &self.list_predicate_inputs(layout),
            &self.slot_point,
            &mut powers,
        );
        forms
    }

    /// Returns `sum_d delta^(d+1) Const_d`.
    pub fn sum_leaf_constants(&self, layout: &ForestLayout) -> ArraySum {
        ArraySum::new(layout.leaf_arrays.constants.clone(), iter_powers(self.delta).skip(1))
    }

    /// Returns `sum_s eq(slot_point, s) (Path_s - 1)`, the first input of the slot sumcheck.
    pub fn sum_paths(&self, layout: &ForestLayout) -> ArraySum {
        let weights = build_eq_table(&self.slot_point[..layout.slot_bits]);
        ArraySum { constant: -ONE, ..ArraySum::new(layout.leaf_arrays.paths.clone(), weights) }
    }

    /// Returns the inputs of the slot sumcheck that follow its first.
    pub fn list_predicate_inputs(&self, layout: &ForestLayout) -> Vec<ArraySum> {
        let arrays = &layout.slot_arrays;
        let mask_weights = build_eq_table(&self.predicate_point[..POSITION_BITS]);
        let bits = [arrays.lower, arrays.missing].into_iter();
        let bits = bits.chain(arrays.blocks.clone()).chain(arrays.features.clone());
        let bits = bits.map(|array| ArraySum::new(array..array + 1, [ONE]));
        let level = ArraySum::new(arrays.levels.clone(), build_eq_table(&self.depth_point));
        [level, ArraySum::new(arrays.masks.clone(), mask_weights)].into_iter().chain(bits).collect()
    }

    /// Returns `base^(d+1) Y_d` for each level `d`.
    pub fn list_level_weights(&self, base: Field) -> Vec<Field> {
        self.levels.iter().zip(iter_powers(base).skip(1)).map(|(y, power)| power * y).collect()
    }

    /// Returns `1 - a_d` for `level`.
    pub fn get_leaf_side_point(&self, level: usize) -> Vec<Field> {
        complement_point(&self.level_points[level])
    }

    /// Returns `base^(d+1) Y_d eq(a_d, point)` for each level `d`.
    pub fn evaluate_level_weights(&self, base: Field, point: &[Field]) -> Vec<Field> {
        let levels = self.level_points.iter().zip(self.list_level_weights(base));
        levels.map(|(level_point, weight)| weight * evaluate_eq(level_point, point)).collect()
    }

    /// Returns the public factor of the predicate sumcheck at its final point.
    pub fn compute_slot_scale(&self) -> Field {
        let weights =
            self.evaluate_level_weights(self.delta, &complement_point(&self.predicate_point));
        evaluate_table(&weights, &self.depth_point)
    }

    /// Returns the polynomial that multiplies a slot's weight by the extension of its predicate at
    /// the code point and the feature point.
    pub fn build_slot_polynomial(&self) -> impl Fn(&[Field]) -> Field + Sync + use<> {
        let (code_point, feature_point) = self.predicate_point.split_at(CODE_BITS);
        let missing_weight: Field = code_point.iter().product();
        let block_point = code_point[POSITION_BITS..].to_vec();
        let feature_point = feature_point.to_vec();
        move |inputs| {
            let (&[path, level, mask, lower, missing], bits) =
                inputs.split_first_chunk().expect("the slot polynomial has more than 5 inputs");
            let (block, feature) = bits.split_at(BLOCK_BITS);
            // After bit `k`, this is the predicate on codes whose higher bits are those of its block.
            let mut decision = mask;
            for (bit, r) in block.iter().zip(&block_point) {
                let product = *bit * r;
                let is_lower = *bit - product;
                decision = is_lower * lower + (ONE - r + product - is_lower) * decision;
            }
            let select_feature = |(bit, r): (&Field, &Field)| (*r + r - ONE) * bit + ONE - r;
            let selector: Field = feature.iter().zip(&feature_point).map(select_feature).product();
            path * level * selector * (decision + missing * missing_weight)
        }
    }
}

fn complement_point(point: &[Field]) -> Vec<Field> {
    point.iter().map(|coordinate| ONE - coordinate).collect()
}

/// Iterates over `1 + challenge^(2^k)` for `k < width`. The vector of the powers `challenge^j` is the
/// product of these values times `eq(r, j)`, where `r_k` is 1 minus the inverse of value `k`.
pub(crate) fn iter_power_norms(challenge: Field, width: usize) -> impl Iterator<Item = Field> {
    let squares = std::iter::successors(Some(challenge), |power| Some(*power * power));
    squares.take(width).map(|power| ONE + power)
}

/// Returns the coordinates `r` for the values of [`iter_power_norms`].
pub(crate) fn convert_norms_to_point(mut norms: Vec<Field>) -> Vec<Field> {
    ark_ff::batch_inversion(&mut norms);
    complement_point(&norms)
}
