//! The proposals in the ledger's state, and how a record's transactions open, approve and close them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::decode_bounded;

use crate::draft::Draft;
use crate::rules::{Version4Field, decode_value, decode_version_4_field, reject_encoding};
use crate::scoring::Headers;
use crate::{
    Approval, Body, Configuration, Digest, MAX_VALIDATOR_COUNT, Outcome, Proposal, ProposalResult,
    PublicKey, Round, Settings, SignedProposal, TransactionId, get_fault_limit,
};

/// The most open proposals of one operator.
pub const MAX_OPEN_PROPOSAL_COUNT: usize = 4;
/// The most bytes of edits in the open proposals of one operator.
pub const MAX_OPEN_PROPOSALS_LENGTH: usize = 256 << 10;
/// Bounds a decoded state. Proposals stay open when their proposers are no longer operators.
const MAX_DECODED_OPEN_COUNT: usize = 1 << 16;

/// A proposal that can still apply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenProposal {
    /// The operator whose limit it counts against.
    pub proposer: PublicKey,
    /// The proposal, with its approvals in ascending order of key. That of a former operator does not
    /// count, and stays until a transaction names the proposal.
    pub signed: SignedProposal,
    /// What rules version 5 adds.
    #[serde(default, skip_serializing_if = "ProposalExtension::is_empty")]
    pub extension: ProposalExtension,
    /// Whether it has a quorum, and waits for a record that can schedule a configuration or has enough
    /// confirmations.
    pub is_waiting: bool,
}

/// The fields of an [`OpenProposal`] that need rules version 5. An empty value has no bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ProposalExtension {
    /// The other operators that have proposed it, in ascending order. It counts against their limits too.
    #[borsh(deserialize_with = "decode_bounded::<MAX_VALIDATOR_COUNT, _>")]
    pub co_proposers: BTreeSet<PublicKey>,
    /// The operators that have retracted it while it had a quorum, in ascending order.
    #[borsh(deserialize_with = "decode_bounded::<MAX_VALIDATOR_COUNT, _>")]
    pub retractors: BTreeSet<PublicKey>,
    /// Waiting proposals apply in ascending order of this index, which is that of their quorums.
    pub queue_index: u64,
}

impl ProposalExtension {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    fn mark_fields(&self) -> impl BorshSerialize {
        Version4Field((!self.is_empty()).then_some(self))
    }
}

impl OpenProposal {
    /// Returns whether the operator with `key` has proposed it, and not retracted that.
    pub fn has_proposer(&self, key: &PublicKey) -> bool {
        self.proposer == *key || self.extension.co_proposers.contains(key)
    }

    /// Applies the retraction of the operator with `key` under rules version 5, and returns whether that
    /// drops the proposal. So no single operator drops one that has a quorum or another proposer.
    fn apply_retraction(&mut self, key: PublicKey, settings: &Settings) -> bool {
        let approvals = self.signed.approvals.iter();
        let approval_count = approvals.filter(|a| settings.is_operator(&a.operator_key)).count();
        let ProposalExtension { co_proposers, retractors, .. } = &mut self.extension;
        if approval_count >= settings.get_quorum_size() {
            retractors.insert(key);
            retractors.retain(|key| settings.is_operator(key));
            return retractors.len() > get_fault_limit(settings.validators.len());
        }
        co_proposers.retain(|other| *other != key && settings.is_operator(other));
        if self.proposer == key {
            let Some(next_proposer) = co_proposers.pop_first() else { return true };
            self.proposer = next_proposer;
        }
        false
    }
}

impl BorshSerialize for OpenProposal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { proposer, signed, extension, is_waiting } = self;
        borsh::to_writer(writer, &(proposer, signed, extension.mark_fields(), is_waiting))
    }
}

impl BorshDeserialize for OpenProposal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (proposer, signed) = decode_value(reader)?;
        let (extension, is_waiting) = decode_version_4_field(reader)?;
        // Each value has one encoding.
        if extension.as_ref().is_some_and(ProposalExtension::is_empty) {
            return reject_encoding("the proposal fields that follow a marker must not be empty");
        }
        Ok(Self { proposer, signed, extension: extension.unwrap_or_default(), is_waiting })
    }
}

/// A proposal that can never apply again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ClosedProposal {
    /// The round whose record closed it.
    pub round: Round,
    /// The proposal's `expiry_round`, until which the state lists it.
    pub expiry_round: Round,
    /// Whether that record applied it.
    pub is_applied: bool,
}

/// The proposals that have not expired, by hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Proposals {
    open: BTreeMap<Digest, Arc<OpenProposal>>,
    closed: BTreeMap<Digest, ClosedProposal>,
}

/// What a record did with the proposals that its transactions name.
#[derive(Default)]
pub(crate) struct ProposalEffects {
    pub outcomes: BTreeMap<TransactionId, Outcome>,
    /// Whether a proposal was applied.
    pub is_edited: bool,
    /// The proposal that changed the rules, with its quorum of approvals.
    pub rules_proposal: Option<SignedProposal>,
}

impl Proposals {
    /// Iterates over the open proposals, in ascending order of hash.
    pub fn iterate_open(&self) -> impl Iterator<Item = &OpenProposal> {
        self.open.values().map(Arc::as_ref)
    }

    /// Iterates over the hashes of the open proposals, in ascending order.
    pub fn iterate_open_hashes(&self) -> impl Iterator<Item = Digest> {
        self.open.keys().copied()
    }

    /// Returns the open proposal with `hash`.
    pub fn find_open(&self, hash: &Digest) -> Option<&OpenProposal> {
        self.open.get(hash).map(Arc::as_ref)
    }

    /// Returns the closed proposal with `hash`, unless it has expired.
    pub fn find_closed(&self, hash: &Digest) -> Option<ClosedProposal> {
        self.closed.get(hash).copied()
    }

    /// Returns what the state's hash covers. It has each open proposal's hash in place of its content.
    pub(crate) fn summarize(&self) -> impl BorshSerialize {
        let open = self.open.iter().map(|(hash, open)| {
            let OpenProposal { proposer, signed, extension, is_waiting } = &**open;
            (hash, proposer, &signed.approvals, extension.mark_fields(), is_waiting)
        });
        (open.collect::<Vec<_>>(), &self.closed)
    }

    /// Applies the proposals, approvals and retractions among the `headers` of a round that has
    /// `configuration`. Of the proposals that they name or that wait, it applies those with a quorum to
    /// `draft`, in the order of [`Self::list_due_hashes`]. One that edits the validators also needs approvals from more
    /// than f senders in these `headers`.
    pub(crate) fn apply_headers(
        &mut self,
        draft: &mut Draft,
        configuration: &Configuration,
        round: Round,
        headers: &Headers,
    ) -> ProposalEffects {
        let (mut named, mut retractions, mut new_hashes) =
            (Vec::new(), Vec::new(), BTreeSet::new());
        let mut confirmers: BTreeMap<Digest, BTreeSet<PublicKey>> = BTreeMap::new();
        for (id, header) in headers {
            let operator_key = || configuration.find_operator_key(&header.sender);
            let (hash, approvals, proposer): (_, &[_], _) = match &header.body {
                Body::Proposal(signed) => {
                    let hash = signed.proposal.compute_hash();
                    if self.open_proposal(hash, &signed.proposal, header.sender) {
                        new_hashes.insert(hash);
                    }
                    (hash, &signed.approvals, operator_key())
                }
                Body::Approvals(body) => {
                    confirmers.entry(body.proposal_hash).or_default().extend(operator_key());
                    (body.proposal_hash, &body.approvals, None)
                }
                Body::Retraction { proposal_hash } => {
                    retractions.extend(operator_key().map(|key| (*proposal_hash, key)));
                    (*proposal_hash, &[], None)
                }
                _ => continue,
            };
            named.push((*id, hash, approvals, proposer));
        }
        for (_, hash, approvals, _) in &named {
            self.add_approvals(hash, approvals);
        }
        let is_version_5 = configuration.has_version_5_rules();
        let proposers =
            named.iter().filter_map(|(_, hash, _, proposer)| Some((*hash, (*proposer)?)));
        let (new_proposers, later_proposers): (Vec<_>, Vec<_>) =
            proposers.partition(|(hash, _)| new_hashes.contains(hash));
        if is_version_5 {
            self.add_co_proposers(&later_proposers, configuration);
        }
        retractions.retain(|(hash, _)| !new_hashes.contains(hash));
        let retracted_hashes = self.apply_retractions(retractions, configuration);
        let named_hashes = named.iter().map(|(_, hash, ..)| *hash);
        let due_hashes = self.list_due_hashes(named_hashes, is_version_5);
        let mut effects = ProposalEffects::default();
        let is_successor_scheduled = draft.parent.get_hash() != configuration.get_hash();
        for (queue_index, hash) in due_hashes {
            let confirmer_count = confirmers.get(&hash).map_or(0, BTreeSet::len);
            let is_confirmed = confirmer_count > get_fault_limit(configuration.validators.len());
            let must_wait = is_successor_scheduled || draft.is_successor();
            self.evaluate_proposal(hash, draft, round, must_wait, is_confirmed, &mut effects);
            if let Some(open) = self.open.get_mut(&hash).map(Arc::make_mut) {
                open.extension.queue_index = if open.is_waiting { queue_index } else { 0 };
            }
        }
        self.close_stale_proposals(draft, round);
        self.assign_proposers(&new_hashes, &new_proposers);
        if is_version_5 {
            self.add_co_proposers(&new_proposers, configuration);
        }
        draft.open_proposals = self.open.values().cloned().collect();
        for (id, hash, ..) in named {
            let result = match (self.closed.get(&hash), self.open.get(&hash)) {
                (Some(closed), _) if closed.round < round => ProposalResult::AlreadyClosed,
                (Some(closed), _) if closed.is_applied => ProposalResult::Applied,
                (Some(_), _) => ProposalResult::Failed,
                (_, Some(open)) if open.is_waiting => ProposalResult::Waiting,
                (_, Some(_)) => ProposalResult::Open,
                _ if retracted_hashes.contains(&hash) => ProposalResult::Retracted,
                _ if new_hashes.contains(&hash) => ProposalResult::OverLimit,
                _ => ProposalResult::Unknown,
            };
            effects.outcomes.insert(id, Outcome::Proposal(result));
        }
        effects
    }

    /// Returns the open proposals that wait or have one of `named_hashes`, each with its queue index, in
    /// the order of evaluation. Without `is_queued`, that is the order of their hashes. With it, those
    /// that wait come first, so that none overwrites a proposal with a later quorum.
    fn list_due_hashes(
        &self,
        named_hashes: impl Iterator<Item = Digest>,
        is_queued: bool,
    ) -> BTreeSet<(u64, Digest)> {
        let waiting = self.open.iter().filter(|(_, open)| open.is_waiting);
        let mut due_hashes =
            BTreeSet::from_iter(waiting.map(|(hash, open)| (open.extension.queue_index, *hash)));
        let next_index = due_hashes.last().filter(|_| is_queued).map_or(0, |(index, _)| index + 1);
        let is_due = |hash: &Digest| self.open.get(hash).is_some_and(|open| !open.is_waiting);
        due_hashes.extend(named_hashes.filter(is_due).map(|hash| (next_index, hash)));
        due_hashes
    }

    /// Applies each operator's retraction of a proposal, and returns the hashes that are dropped.
    fn apply_retractions(
        &mut self,
        retractions: Vec<(Digest, PublicKey)>,
        configuration: &Configuration,
    ) -> BTreeSet<Digest> {
        let mut retracted_hashes = BTreeSet::new();
        for (hash, key) in retractions {
            let is_dropped = self.open.get_mut(&hash).is_some_and(|open| {
                match configuration.has_version_5_rules() {
                    true => Arc::make_mut(open).apply_retraction(key, configuration),
                    false => open.proposer == key,
                }
            });
            if is_dropped {
                self.open.remove(&hash);
                retracted_hashes.insert(hash);
            }
        }
        retracted_hashes
    }

    /// Makes each of `proposers` that is below the limit a proposer of the open proposal that it has sent.
    fn add_co_proposers(&mut self, proposers: &[(Digest, PublicKey)], settings: &Settings) {
        for (hash, key) in proposers {
            let is_added =
                |open: &&OpenProposal| !open.has_proposer(key) && self.has_capacity(*key, open);
            if self.find_open(hash).filter(is_added).is_some()
                && let Some(open) = self.open.get_mut(hash)
            {
                let co_proposers = &mut Arc::make_mut(open).extension.co_proposers;
                co_proposers.retain(|other| settings.is_operator(other));
                co_proposers.insert(*key);
            }
        }
    }

    /// Closes the proposals that depend on other validators than those of `draft`.
    pub(crate) fn close_stale_proposals(&mut self, draft: &Draft, round: Round) {
        if draft.settings.get_committee_round() == draft.parent.get_committee_round() {
            return;
        }
        let is_stale = |open: &OpenProposal| open.signed.proposal.depends_on_validators();
        let stale = self.open.iter().filter(|(_, open)| is_stale(open)).map(|(hash, _)| *hash);
        for hash in stale.collect::<Vec<_>>() {
            self.close_proposal(hash, round, false);
        }
    }

    /// Drops the proposals that no round after `round` admits or applies.
    pub(crate) fn drop_expired(&mut self, round: Round) {
        self.open.retain(|_, open| open.signed.proposal.expiry_round > round);
        self.closed.retain(|_, closed| closed.expiry_round > round);
    }

    fn add_approvals(&mut self, hash: &Digest, approvals: &[Approval]) {
        let Some(open) = self.open.get_mut(hash) else { return };
        let known = &mut Arc::make_mut(open).signed.approvals;
        for approval in approvals {
            let search = known.binary_search_by_key(&approval.operator_key, |a| a.operator_key);
            if let Err(index) = search {
                known.insert(index, *approval);
            }
        }
    }

    /// Opens `proposal` without approvals, and returns true, unless its `hash` is open or closed.
    fn open_proposal(&mut self, hash: Digest, proposal: &Proposal, proposer: PublicKey) -> bool {
        let is_new = !self.open.contains_key(&hash) && !self.closed.contains_key(&hash);
        if is_new {
            let signed = SignedProposal { proposal: proposal.clone(), approvals: Vec::new() };
            let (extension, is_waiting) = Default::default();
            self.open
                .insert(hash, Arc::new(OpenProposal { proposer, signed, extension, is_waiting }));
        }
        is_new
    }

    /// Applies or closes the proposal `hash` if it is due. With `must_wait`, it changes no rules.
    /// Without `is_confirmed`, it changes no validator.
    fn evaluate_proposal(
        &mut self,
        hash: Digest,
        draft: &mut Draft,
        round: Round,
        must_wait: bool,
        is_confirmed: bool,
        effects: &mut ProposalEffects,
    ) {
        let Some(open) = self.open.get_mut(&hash) else { return };
        let OpenProposal { signed, is_waiting, .. } = Arc::make_mut(open);
        if signed.proposal.check_committee(&draft.settings).is_err() {
            return self.close_proposal(hash, round, false);
        }
        signed.approvals.retain(|approval| draft.settings.is_operator(&approval.operator_key));
        let has_quorum = signed.approvals.len() >= draft.settings.get_quorum_size();
        *is_waiting = has_quorum && must_wait && signed.proposal.changes_rules();
        if !has_quorum || *is_waiting {
            return;
        }
        let Ok(result) = signed.proposal.apply_to_draft(draft) else {
            return self.close_proposal(hash, round, false);
        };
        if !is_confirmed && signed.proposal.edits_validators() {
            *is_waiting = true;
            return;
        }
        (*draft, effects.is_edited) = (result, true);
        if signed.proposal.changes_rules() {
            effects.rules_proposal = Some(signed.clone());
        }
        self.close_proposal(hash, round, true);
    }

    /// Counts each of `new_hashes` that is still open against the first of its `proposers` that is below
    /// the limit, and drops it if there is none. One with a quorum always stays.
    fn assign_proposers(
        &mut self,
        new_hashes: &BTreeSet<Digest>,
        proposers: &[(Digest, PublicKey)],
    ) {
        let mut unassigned: BTreeMap<_, _> =
            new_hashes.iter().filter_map(|hash| self.open.remove_entry(hash)).collect();
        for &(hash, proposer) in proposers {
            let is_accepted =
                |open: &Arc<OpenProposal>| open.is_waiting || self.has_capacity(proposer, open);
            if unassigned.get(&hash).is_some_and(is_accepted)
                && let Some(mut open) = unassigned.remove(&hash)
            {
                Arc::make_mut(&mut open).proposer = proposer;
                self.open.insert(hash, open);
            }
        }
    }

    fn close_proposal(&mut self, hash: Digest, round: Round, is_applied: bool) {
        if let Some(open) = self.open.remove(&hash) {
            let expiry_round = open.signed.proposal.expiry_round;
            self.closed.insert(hash, ClosedProposal { round, expiry_round, is_applied });
        }
    }

    fn has_capacity(&self, proposer: PublicKey, addition: &OpenProposal) -> bool {
        let own = self.iterate_open().filter(|open| open.has_proposer(&proposer)).chain([addition]);
        let lengths: Vec<_> =
            own.map(|open| open.signed.proposal.edits.get_encoded_length()).collect();
        lengths.len() <= MAX_OPEN_PROPOSAL_COUNT
            && lengths.iter().sum::<usize>() <= MAX_OPEN_PROPOSALS_LENGTH
    }
}

impl BorshDeserialize for Proposals {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let open: BTreeMap<Digest, Arc<OpenProposal>> =
            decode_bounded::<MAX_DECODED_OPEN_COUNT, _>(reader)?;
        // The state's hash covers the content only through these keys.
        if open.iter().any(|(hash, open)| *hash != open.signed.proposal.compute_hash()) {
            return reject_encoding("an open proposal must be listed under its hash");
        }
        Ok(Self { open, closed: decode_value(reader)? })
    }
}
