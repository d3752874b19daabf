//! The banks of a configuration, in a persistent hash tree that its successors share.

use std::ops::{Index, IndexMut};
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::decode_bounded;

use crate::rules::{MarkedOption, decode_value, reject_encoding};
use crate::{Digest, Domain, MAX_BANK_COUNT, PublicKey, Round, compute_hash};

/// The banks in a leaf, and the children of any other node.
const FAN_OUT: usize = 16;
/// The banks below one child of the root.
const ROOT_STRIDE: usize = FAN_OUT.pow(3);

const _: () = assert!(FAN_OUT * ROOT_STRIDE == MAX_BANK_COUNT);

/// A bank's index in [`Banks`]. It survives key rotation and is never reused.
pub type BankId = u32;

/// A bank. The fields from `recovery_key` on need rules version 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Bank {
    /// A unique name.
    pub name: String,
    /// The key that signs its transactions, or `None` once it has left. Its balance remains.
    pub public_key: Option<PublicKey>,
    /// The name of the validator whose turn to propose follows this bank's score.
    pub delegate: Option<String>,
    /// The key that can freeze and replace `public_key`. It can stay offline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_key: Option<PublicKey>,
    /// The name of the registrar that manages it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registrar: Option<String>,
    /// Its group of affiliated banks, unless its registrar has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
    /// Whether `public_key`, or the last key of a former member, is barred from sending and reading.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_frozen: bool,
    /// How its membership ended, if that was under rules version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub departure: Option<Departure>,
    /// The number of records that have applied a [`RecoveryRequest`](crate::RecoveryRequest) for it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub recovery_count: u32,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

/// The end of a bank's membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Departure {
    /// The last round of its membership.
    pub last_round: Round,
    /// Its last key, which may read up to that round, unless it was frozen.
    pub last_key: Option<PublicKey>,
}

impl Bank {
    /// Returns whether operators have discarded it, which frees its name.
    pub fn is_discarded(&self) -> bool {
        self.public_key.is_none() && self.name.starts_with(crate::draft::DISCARDED_NAME_PREFIX)
    }

    /// Returns a member without a delegate, a recovery key, a registrar or a group.
    pub fn new(name: String, public_key: PublicKey) -> Self {
        Self { name, public_key: Some(public_key), ..Self::default() }
    }

    /// Returns `public_key` unless it is frozen.
    pub fn get_active_key(&self) -> Option<PublicKey> {
        self.public_key.filter(|_| !self.is_frozen)
    }

    pub(crate) fn iterate_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.public_key.into_iter().chain(self.recovery_key)
    }

    pub(crate) fn has_version_4_fields(&self) -> bool {
        self.recovery_key.is_some()
            || self.registrar.is_some()
            || self.group.is_some()
            || self.is_frozen
            || self.departure.is_some()
            || self.recovery_count > 0
    }
}

impl BorshSerialize for Bank {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let is_extended = self.has_version_4_fields();
        let public_key = MarkedOption { is_extended, value: self.public_key };
        borsh::to_writer(&mut *writer, &(&self.name, public_key, &self.delegate))?;
        if is_extended {
            let fields = (
                self.recovery_key,
                &self.registrar,
                &self.group,
                self.is_frozen,
                self.departure,
                self.recovery_count,
            );
            borsh::to_writer(writer, &fields)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Bank {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (name, MarkedOption { is_extended, value: public_key }, delegate) =
            decode_value(reader)?;
        let (recovery_key, registrar, group, is_frozen, departure, recovery_count) =
            if is_extended { decode_value(reader)? } else { Default::default() };
        let bank = Self {
            name,
            public_key,
            delegate,
            recovery_key,
            registrar,
            group,
            is_frozen,
            departure,
            recovery_count,
        };
        // Each value has one encoding.
        if is_extended != bank.has_version_4_fields() {
            return reject_encoding("a bank with a marker must have a field of rules version 4");
        }
        Ok(bank)
    }
}

/// A list with the Borsh and serde encodings of a `Vec<Bank>`.
///
/// A clone shares all memory. An edit copies, and later hashes, only the four nodes above its bank.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Bank>", into = "Vec<Bank>")]
pub struct Banks {
    root: Arc<Node>,
    length: usize,
}

/// A leaf has only `banks`, and any other node only `children`. In a node whose `stride` is s, each
/// bank or child stands for s consecutive ids.
#[derive(Clone, Default)]
struct Node {
    banks: Vec<Bank>,
    children: Vec<Arc<Node>>,
    cached_hash: OnceLock<Digest>,
}

impl Banks {
    /// Returns the number of present and former banks.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether there is no present or former bank.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the bank with the id `index`.
    pub fn get(&self, index: usize) -> Option<&Bank> {
        (index < self.length).then(|| &self[index])
    }

    /// Iterates over the banks in order of id.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Bank> + ExactSizeIterator + Clone {
        (0..self.length).map(|index| &self[index])
    }

    /// Appends `bank` under the next id.
    pub fn push(&mut self, bank: Bank) {
        self.length += 1;
        self.edit_leaf(self.length - 1).push(bank);
    }

    /// Keeps the first `length` banks.
    pub fn truncate(&mut self, length: usize) {
        if length < self.length {
            self.length = length;
            truncate_node(&mut self.root, ROOT_STRIDE, length);
        }
    }

    /// Returns the root of the hash tree.
    pub fn compute_root(&self) -> Digest {
        self.root.compute_hash()
    }

    /// Returns the ascending ids of the banks that `base` lacks or has with other values. It skips
    /// the memory that both share.
    pub fn list_changed_ids(&self, base: &Self) -> Vec<BankId> {
        let mut ids = Vec::new();
        collect_changed_ids(&self.root, Some(&base.root), ROOT_STRIDE, 0, &mut ids);
        ids
    }

    /// Returns the banks of the leaf of `index`, after it has made or copied the nodes above them.
    fn edit_leaf(&mut self, index: usize) -> &mut Vec<Bank> {
        let mut node = edit_node(&mut self.root);
        for child_index in list_child_indexes(index) {
            if child_index == node.children.len() {
                node.children.push(Arc::default());
            }
            node = edit_node(&mut node.children[child_index]);
        }
        &mut node.banks
    }
}

/// The root has any number of children, so that validation can report too many banks.
fn list_child_indexes(index: usize) -> [usize; 3] {
    [index / ROOT_STRIDE, index / FAN_OUT.pow(2) % FAN_OUT, index / FAN_OUT % FAN_OUT]
}

fn edit_node(node: &mut Arc<Node>) -> &mut Node {
    let node = Arc::make_mut(node);
    node.cached_hash.take();
    node
}

fn truncate_node(node: &mut Arc<Node>, stride: usize, length: usize) {
    let node = edit_node(node);
    node.banks.truncate(length);
    node.children.truncate(length.div_ceil(stride));
    if let Some(partial_child) = node.children.get_mut(length / stride) {
        truncate_node(partial_child, stride / FAN_OUT, length % stride);
    }
}

fn collect_changed_ids(
    node: &Arc<Node>,
    base: Option<&Arc<Node>>,
    stride: usize,
    first_id: usize,
    ids: &mut Vec<BankId>,
) {
    if base.is_some_and(|base| Arc::ptr_eq(node, base)) {
        return;
    }
    for (index, bank) in node.banks.iter().enumerate() {
        if base.and_then(|base| base.banks.get(index)) != Some(bank) {
            ids.push((first_id + index) as BankId);
        }
    }
    for (index, child) in node.children.iter().enumerate() {
        let base_child = base.and_then(|base| base.children.get(index));
        collect_changed_ids(child, base_child, stride / FAN_OUT, first_id + index * stride, ids);
    }
}

impl Node {
    fn compute_hash(&self) -> Digest {
        *self.cached_hash.get_or_init(|| {
            if self.children.is_empty() {
                return compute_hash(Domain::BankLeaf, &self.banks);
            }
            let hashes: Vec<_> = self.children.iter().map(|child| child.compute_hash()).collect();
            compute_hash(Domain::BankNode, &hashes)
        })
    }
}

impl Index<usize> for Banks {
    type Output = Bank;

    fn index(&self, index: usize) -> &Bank {
        let child_indexes = list_child_indexes(index).into_iter();
        &child_indexes.fold(&self.root, |node, child| &node.children[child]).banks[index % FAN_OUT]
    }
}

impl IndexMut<usize> for Banks {
    fn index_mut(&mut self, index: usize) -> &mut Bank {
        assert!(index < self.length, "index is {index}, expected less than {}", self.length);
        &mut self.edit_leaf(index)[index % FAN_OUT]
    }
}

impl<'a> IntoIterator for &'a Banks {
    type Item = &'a Bank;
    type IntoIter = Box<dyn Iterator<Item = &'a Bank> + Send + 'a>;

    fn into_iter(self) -> Self::IntoIter {
        Box::new(self.iter())
    }
}

impl Extend<Bank> for Banks {
    fn extend<I: IntoIterator<Item = Bank>>(&mut self, banks: I) {
        banks.into_iter().for_each(|bank| self.push(bank));
    }
}

impl FromIterator<Bank> for Banks {
    fn from_iter<I: IntoIterator<Item = Bank>>(banks: I) -> Self {
        let mut list = Self::default();
        list.extend(banks);
        list
    }
}

impl From<Vec<Bank>> for Banks {
    fn from(banks: Vec<Bank>) -> Self {
        Self::from_iter(banks)
    }
}

impl From<Banks> for Vec<Bank> {
    fn from(banks: Banks) -> Self {
        banks.iter().cloned().collect()
    }
}

impl PartialEq for Banks {
    fn eq(&self, other: &Self) -> bool {
        self.length == other.length && self.list_changed_ids(other).is_empty()
    }
}

impl Eq for Banks {}

impl fmt::Debug for Banks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl BorshSerialize for Banks {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(&mut *writer, &(self.length as u32))?;
        self.iter().try_for_each(|bank| borsh::to_writer(&mut *writer, bank))
    }
}

impl BorshDeserialize for Banks {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        decode_bounded::<MAX_BANK_COUNT, Vec<Bank>>(reader).map(Self::from)
    }
}
