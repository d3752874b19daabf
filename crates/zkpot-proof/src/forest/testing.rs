//! Seeded forests, and benchmarks with every kind of code, for tests and measurements.

use std::convert::Infallible;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zkpot_model::{
    Benchmark, FeatureColumn, FeatureSchema, Forest, MARGIN_BITS, MISSING_CODE, Node,
    OTHER_CATEGORY_CODE, PrivateModel, Split, SplitTest, Tree, to_feature,
};

/// The splits of a generated forest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SplitStyle {
    /// Each node has its own threshold.
    Thresholds,
    /// The nodes of one level share a threshold.
    Oblivious,
    /// Each node has its own threshold, set or ranges.
    Mixed,
}

/// The size of a generated forest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForestDimensions {
    /// The number of trees.
    pub tree_count: usize,
    /// The number of leaves in each tree, at most `2^depth`.
    pub leaf_count: usize,
    /// The depth of each tree, if it has enough leaves.
    pub depth: usize,
    /// The kinds of splits.
    pub style: SplitStyle,
}

impl ForestDimensions {
    /// Takes the fields in their order.
    pub const fn new(
        tree_count: usize,
        leaf_count: usize,
        depth: usize,
        style: SplitStyle,
    ) -> Self {
        Self { tree_count, leaf_count, depth, style }
    }
}

/// Parses `TREESxLEAVESdDEPTH`, such as `100x31d14`, with a final `o` for oblivious trees or `m` for
/// mixed splits.
impl std::str::FromStr for ForestDimensions {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let suffixes =
            [("o", SplitStyle::Oblivious), ("m", SplitStyle::Mixed), ("", SplitStyle::Thresholds)];
        let dimensions = suffixes.into_iter().find_map(|(suffix, style)| {
            let (tree_count, remainder) = text.strip_suffix(suffix)?.split_once('x')?;
            let (leaf_count, depth) = remainder.split_once('d')?;
            Some(Self::new(
                tree_count.parse().ok()?,
                leaf_count.parse().ok()?,
                depth.parse().ok()?,
                style,
            ))
        });
        dimensions.ok_or_else(|| format!("expected a forest such as 100x31d14, found {text}"))
    }
}

/// Returns a benchmark with random labels, in which a tenth of the cells is missing, a quarter of the
/// others has a category's code, and the rest has any code.
///
/// # Panics
///
/// Panics if a dimension is outside its limits.
pub fn generate_code_benchmark(row_count: usize, feature_count: usize, seed: u64) -> Benchmark {
    let mut rng = StdRng::seed_from_u64(seed);
    let columns =
        (0..feature_count).map(|index| FeatureColumn::new_numeric(format!("x{index}"), 0.0, 1.0));
    let schema = FeatureSchema::new(columns.collect(), "label".into()).expect("feature count");
    let sample_cell =
        |_| to_feature(if rng.random_bool(0.1) { MISSING_CODE } else { sample_code(&mut rng) });
    let features = (0..row_count * feature_count).map(sample_cell).collect();
    let labels = (0..row_count).map(|_| rng.random()).collect();
    Benchmark::new(schema, Benchmark::PUBLIC_SALT, features, labels).expect("row count")
}

/// Returns a forest for `schema` whose splits, leaves and blinding seed follow from `seed`.
///
/// # Panics
///
/// Panics if `dimensions` is outside its limits.
pub fn generate_forest(
    schema: &FeatureSchema,
    dimensions: ForestDimensions,
    seed: u64,
) -> PrivateModel {
    let (mut rng, feature_count) = (StdRng::seed_from_u64(seed), schema.get_feature_count());
    let max_value = (1 << MARGIN_BITS) / (dimensions.tree_count as i32 + 2);
    let trees = (0..dimensions.tree_count)
        .map(|_| generate_tree(feature_count, dimensions, max_value, &mut rng));
    let trees = trees.collect();
    let forest = Forest::new(feature_count, trees, rng.random_range(-max_value..=max_value) / 4);
    let model = forest.expect("the dimensions are within the limits").into();
    PrivateModel { schema_digest: schema.get_digest(), model, blinding_seed: rng.random() }
}

fn generate_tree(
    feature_count: usize,
    dimensions: ForestDimensions,
    max_value: i32,
    rng: &mut StdRng,
) -> Tree {
    let ForestDimensions { leaf_count, depth, style, .. } = dimensions;
    assert!(leaf_count <= 1 << depth.min(16), "{leaf_count} leaves exceed the depth {depth}");
    let level_splits: Vec<_> =
        (0..depth).map(|_| generate_split(feature_count, style, rng)).collect();
    // A state has a subtree's leaf count and level, and whether it must reach the full depth.
    let Ok(tree) = Tree::grow(
        (leaf_count, 0, true),
        |(leaf_count, level, is_deepest): (usize, usize, bool)| {
            if leaf_count == 1 {
                return Ok::<_, Infallible>(Node::Leaf(rng.random_range(-max_value..=max_value)));
            }
            let max_count = (leaf_count - 1).min(1 << (depth - level - 1).min(16));
            let min_count =
                (leaf_count - max_count).max(if is_deepest { depth - level } else { 1 });
            let count = rng.random_range(min_count.min(max_count)..=max_count);
            let mut children =
                [(count, level + 1, is_deepest), (leaf_count - count, level + 1, false)];
            children.rotate_left(rng.random_range(0..2));
            let split = match style {
                SplitStyle::Oblivious => level_splits[level].clone(),
                _ => generate_split(feature_count, style, rng),
            };
            Ok(Node::Branch { split, left: children[0], right: children[1] })
        },
    );
    tree
}

fn generate_split(feature_count: usize, style: SplitStyle, rng: &mut StdRng) -> Split {
    let test = match rng.random_range(0..if style == SplitStyle::Mixed { 4 } else { 1 }) {
        2 => {
            let first = rng.random_range(0..=OTHER_CATEGORY_CODE);
            let codes = first..=OTHER_CATEGORY_CODE.min(first + rng.random_range(0..70));
            SplitTest::InSet(codes.filter(|_| rng.random()).collect())
        }
        3 => {
            let operands = rand::seq::index::sample(rng, MISSING_CODE.into(), 3).into_iter();
            let mut operands: Vec<_> =
                operands.skip(rng.random_range(0..2)).map(|code| code as u16).collect();
            operands.sort_unstable();
            SplitTest::InRanges(operands)
        }
        _ => SplitTest::AtMost(sample_code(rng)),
    };
    Split {
        feature_index: rng.random_range(0..feature_count) as u16,
        test,
        is_missing_left: rng.random(),
    }
}

fn sample_code(rng: &mut StdRng) -> u16 {
    let end = if rng.random_bool(0.25) { OTHER_CATEGORY_CODE + 1 } else { MISSING_CODE };
    rng.random_range(0..end)
}
