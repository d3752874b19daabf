//! The nodes of a tree ensemble operator, in the layouts before and from opset 5.

use std::collections::{HashMap, HashSet};

use zkpot_model::Node as TreeNode;
use zkpot_train::{ForestBuilder, SourceSplit, SourceTest};

use super::preprocessing::read_tensor;
use crate::onnx::element::Element;
use crate::onnx::error::{NodeError, unsupported};
use crate::onnx::forest_state::{Ensemble, TARGET_COUNT};
use crate::onnx::interpreter::Node;

const MALFORMED_NODES: NodeError = NodeError::Malformed { item: "list of tree nodes" };

/// The comparison of a feature with a value, with its number in opset 5.
#[derive(Clone, Copy, PartialEq, strum::FromRepr, strum::EnumString)]
#[repr(u8)]
enum Mode {
    #[strum(serialize = "BRANCH_LEQ")]
    LessOrEqual,
    #[strum(serialize = "BRANCH_LT")]
    Less,
    #[strum(serialize = "BRANCH_GTE")]
    GreaterOrEqual,
    #[strum(serialize = "BRANCH_GT")]
    Greater,
    #[strum(serialize = "BRANCH_EQ")]
    Equal,
    #[strum(serialize = "BRANCH_NEQ")]
    NotEqual,
    #[strum(serialize = "BRANCH_MEMBER")]
    Member,
}

#[derive(PartialEq)]
struct Comparison {
    feature_index: usize,
    mode: Mode,
    value: f64,
    /// Empty unless `mode` is [`Mode::Member`].
    members: Box<[f64]>,
    is_missing_true: bool,
}

/// The left child is that of a true comparison.
type FlatNode = TreeNode<Comparison, [f64; TARGET_COUNT], usize>;

/// The nodes of all trees.
pub(super) struct NodeTable {
    nodes: Vec<FlatNode>,
    roots: Vec<usize>,
    /// Whether some leaf has a weight for each target.
    pub has_target: [bool; TARGET_COUNT],
}

fn get_integers<'a>(node: &mut Node<'a, '_>, name: &'static str) -> &'a [i64] {
    node.get_attribute(name).map_or(&[], |attribute| &attribute.integers)
}

/// Returns the floats of the attribute `name`, or else the values of the tensor `tensor_name`.
pub(super) fn read_values(
    node: &mut Node,
    name: &'static str,
    tensor_name: &'static str,
) -> Result<Vec<f64>, NodeError> {
    let floats = node.get_attribute(name).map_or(&[][..], |attribute| &attribute.floats);
    match read_tensor(node, tensor_name)? {
        Some(tensor) if floats.is_empty() => tensor.get_values(),
        _ => Ok(floats.iter().copied().map(f64::from).collect()),
    }
}

fn read_tensor_values(node: &mut Node, name: &'static str) -> Result<Vec<f64>, NodeError> {
    read_values(node, name, name)
}

fn to_index(integer: i64, length: usize) -> Result<usize, NodeError> {
    usize::try_from(integer).ok().filter(|&index| index < length).ok_or(MALFORMED_NODES)
}

impl NodeTable {
    /// Reads the layout in which leaves are nodes. `weight_names` are the attributes with each
    /// weight's tree, node, target and value, and with the values as a tensor.
    pub fn read_node_lists(
        node: &mut Node,
        weight_names: [&'static str; 5],
    ) -> Result<Self, NodeError> {
        node.ignore_attributes(&["nodes_hitrates", "nodes_hitrates_as_tensor"]);
        let lists @ [tree_ids, node_ids, features, true_ids, false_ids] = [
            "nodes_treeids",
            "nodes_nodeids",
            "nodes_featureids",
            "nodes_truenodeids",
            "nodes_falsenodeids",
        ]
        .map(|name| get_integers(node, name));
        let missing_flags = get_integers(node, "nodes_missing_value_tracks_true");
        let modes =
            node.get_attribute("nodes_modes").map_or(&[][..], |attribute| &attribute.strings);
        let values = read_values(node, "nodes_values", "nodes_values_as_tensor")?;
        if !lists
            .iter()
            .map(|list| list.len())
            .chain([values.len()])
            .all(|length| length == modes.len())
        {
            return Err(MALFORMED_NODES);
        }
        let indexes: HashMap<_, _> =
            (0..modes.len()).map(|index| ((tree_ids[index], node_ids[index]), index)).collect();
        let find_node =
            |tree_id, node_id| indexes.get(&(tree_id, node_id)).copied().ok_or(MALFORMED_NODES);
        let nodes = (0..modes.len()).map(|index| {
            if modes[index] == b"LEAF" {
                return Ok(TreeNode::Leaf([0.0; TARGET_COUNT]));
            }
            let split = Comparison {
                feature_index: features[index] as usize,
                mode: String::from_utf8_lossy(&modes[index])
                    .parse()
                    .map_err(|_| MALFORMED_NODES)?,
                value: values[index],
                members: Box::default(),
                is_missing_true: missing_flags.get(index) == Some(&1),
            };
            let [left, right] =
                [true_ids, false_ids].map(|ids| find_node(tree_ids[index], ids[index]));
            Ok(TreeNode::Branch { split, left: left?, right: right? })
        });
        let nodes = nodes.collect::<Result<_, NodeError>>()?;
        // The nodes of a tree are adjacent, and start with its root.
        let roots = Vec::from_iter(
            (0..modes.len()).filter(|&index| index == 0 || tree_ids[index - 1] != tree_ids[index]),
        );
        if indexes.len() != modes.len() || roots.len() != HashSet::<_>::from_iter(tree_ids).len() {
            return Err(MALFORMED_NODES);
        }
        let mut table = Self { nodes, roots, has_target: [false; TARGET_COUNT] };

        let [tree_ids, node_ids, targets] =
            [0, 1, 2].map(|index| get_integers(node, weight_names[index]));
        let weights = read_values(node, weight_names[3], weight_names[4])?;
        if [tree_ids.len(), node_ids.len(), targets.len()] != [weights.len(); 3] {
            return Err(MALFORMED_NODES);
        }
        for (index, weight) in weights.into_iter().enumerate() {
            table.add_weight(
                find_node(tree_ids[index], node_ids[index])?,
                targets[index],
                weight,
            )?;
        }
        Ok(table)
    }

    /// Reads the layout of opset 5, in which leaves have lists of their own.
    pub fn read_branch_lists(node: &mut Node) -> Result<Self, NodeError> {
        node.ignore_attributes(&["nodes_hitrates"]);
        let lists @ [features, true_ids, true_flags, false_ids, false_flags] = [
            "nodes_featureids",
            "nodes_truenodeids",
            "nodes_trueleafs",
            "nodes_falsenodeids",
            "nodes_falseleafs",
        ]
        .map(|name| get_integers(node, name));
        let missing_flags = get_integers(node, "nodes_missing_value_tracks_true");
        let (modes, values) =
            (read_tensor_values(node, "nodes_modes")?, read_tensor_values(node, "nodes_splits")?);
        let (targets, weights) =
            (get_integers(node, "leaf_targetids"), read_tensor_values(node, "leaf_weights")?);
        let branch_count = modes.len();
        if !lists
            .iter()
            .map(|list| list.len())
            .chain([values.len()])
            .all(|length| length == branch_count)
            || targets.len() != weights.len()
        {
            return Err(MALFORMED_NODES);
        }
        let members = read_tensor_values(node, "membership_values")?;
        let mut sets = members.split(|member| member.is_nan());
        let find_child = |id: i64, is_leaf: i64| match is_leaf {
            0 => to_index(id, branch_count),
            _ => Ok(branch_count + to_index(id, weights.len())?),
        };
        let branches = (0..branch_count).map(|index| {
            let mode = Mode::from_repr(modes[index] as u8).ok_or(MALFORMED_NODES)?;
            let split = Comparison {
                feature_index: features[index] as usize,
                mode,
                value: values[index],
                members: if mode == Mode::Member {
                    sets.next().ok_or(MALFORMED_NODES)?.into()
                } else {
                    Box::default()
                },
                is_missing_true: missing_flags.get(index) == Some(&1),
            };
            let left = find_child(true_ids[index], true_flags[index])?;
            Ok(TreeNode::Branch {
                split,
                left,
                right: find_child(false_ids[index], false_flags[index])?,
            })
        });
        let leaves = weights.iter().map(|_| Ok(TreeNode::Leaf([0.0; TARGET_COUNT])));
        let nodes = branches.chain(leaves).collect::<Result<_, NodeError>>()?;
        let roots =
            get_integers(node, "tree_roots").iter().map(|&root| to_index(root, branch_count));
        let mut table = Self {
            nodes,
            roots: roots.collect::<Result<_, _>>()?,
            has_target: [false; TARGET_COUNT],
        };
        for (index, (&target, weight)) in targets.iter().zip(weights).enumerate() {
            table.add_weight(branch_count + index, target, weight)?;
        }
        Ok(table)
    }

    /// A weight of an inner node has no effect.
    fn add_weight(&mut self, node_index: usize, target: i64, weight: f64) -> Result<(), NodeError> {
        let target = to_index(target, TARGET_COUNT)?;
        if let TreeNode::Leaf(weights) = &mut self.nodes[node_index] {
            weights[target] += weight;
            self.has_target[target] = true;
        }
        Ok(())
    }

    /// Returns the trees over `features`, which `ensemble_index` tells from those of other nodes.
    pub fn build_trees(
        &self,
        builder: &mut ForestBuilder,
        features: &[Element],
        ensemble_index: usize,
    ) -> Result<Ensemble, NodeError> {
        let expand = |builder: &mut ForestBuilder, index: usize| {
            let (comparison, if_true, mut if_false) = match &self.nodes[index] {
                TreeNode::Leaf(weights) => return Ok(TreeNode::Leaf(*weights)),
                TreeNode::Branch { split, left, right } => (split, *left, *right),
            };
            let &Comparison { feature_index, mode, value, ref members, mut is_missing_true } =
                comparison;
            let input_index = builder.find_input((ensemble_index, feature_index), |_| {
                let element = features
                    .get(feature_index)
                    .ok_or(NodeError::Malformed { item: "feature index" })?;
                element.as_feature().cloned().ok_or(unsupported::STACKED_TREES)
            })?;
            let (test, is_true_left) = match mode {
                Mode::LessOrEqual | Mode::Greater => {
                    (SourceTest::AtMost(value), mode == Mode::LessOrEqual)
                }
                Mode::Less | Mode::GreaterOrEqual => {
                    (SourceTest::AtMost(value.next_down()), mode == Mode::Less)
                }
                Mode::Member => (SourceTest::new_set(members.iter().copied()), true),
                Mode::NotEqual => {
                    is_missing_true = true;
                    (SourceTest::new_set([value]), false)
                }
                // Exporters write a set as a chain of equalities, each with a copy of one subtree.
                Mode::Equal => {
                    let mut members = vec![value];
                    while let TreeNode::Branch { split: next, left, right } = &self.nodes[if_false]
                        && (next.mode, next.feature_index) == (mode, feature_index)
                        && self.are_subtrees_equal(builder, if_true, *left)?
                    {
                        members.push(next.value);
                        is_missing_true |= next.is_missing_true;
                        if_false = *right;
                    }
                    (SourceTest::new_set(members), true)
                }
            };
            let (left, right) =
                if is_true_left { (if_true, if_false) } else { (if_false, if_true) };
            let split =
                SourceSplit { input_index, test, is_missing_left: is_missing_true == is_true_left };
            Ok(TreeNode::Branch { split, left, right })
        };
        self.roots.iter().map(|&root| builder.grow_tree(self.nodes.len(), root, expand)).collect()
    }

    fn are_subtrees_equal(
        &self,
        builder: &mut ForestBuilder,
        first: usize,
        second: usize,
    ) -> Result<bool, NodeError> {
        let mut pairs = vec![(first, second)];
        while let Some((first, second)) = pairs.pop() {
            builder.add_size(1)?;
            match (&self.nodes[first], &self.nodes[second]) {
                _ if first == second => {}
                (TreeNode::Leaf(weights), TreeNode::Leaf(other_weights))
                    if weights == other_weights => {}
                (
                    TreeNode::Branch { split, left, right },
                    TreeNode::Branch { split: other_split, left: other_left, right: other_right },
                ) if split == other_split => {
                    builder.add_size(split.members.len())?;
                    pairs.extend([(*left, *other_left), (*right, *other_right)]);
                }
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}
