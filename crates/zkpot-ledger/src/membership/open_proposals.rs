//! The proposals in the ledger's state, and how a record's transactions open, approve and close them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::decode_bounded;

use crate::draft::Draft;
use crate::rules::{decode_value, reject_encoding};
use crate::scoring::Headers;
use crate::{
    Approval, Body, Configuration, Digest, Outcome, Proposal, ProposalResult, PublicKey, Round,
    SignedProposal, TransactionId, get_fault_limit,
};

/// The most open proposals of one operator.
pub const MAX_OPEN_PROPOSAL_COUNT: usize = 4;
/// The most bytes of edits in the open proposals of one operator.
pub const MAX_OPEN_PROPOSALS_LENGTH: usize = 256 << 10;
/// Bounds a decoded state. Proposals stay open when their proposers are no longer operators.
const MAX_DECODED_OPEN_COUNT: usize = 1 << 16;

/// A proposal that can still apply.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct OpenProposal {
    /// The operator whose limit it counts against.
    pub proposer: PublicKey,
    /// The proposal, with its approvals in ascending order of key. That of a former operator does not
    /// count, and stays until a transaction names the proposal.
    pub signed: SignedProposal,
    /// Whether it has a quorum, and waits for a record that can schedule a configuration or has enough
    /// confirmations.
    pub is_waiting: bool,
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
        let open = self
            .open
            .iter()
            .map(|(hash, open)| (hash, open.proposer, &open.signed.approvals, open.is_waiting));
        (open.collect::<Vec<_>>(), &self.closed)
    }

    /// Applies the proposals, approvals and retractions among the `headers` of a round that has
    /// `configuration`. Of the proposals that they name or that wait, it applies those with a quorum to
    /// `draft`, in ascending order of hash. One that edits the validators also needs approvals from more
    /// than f senders in these `headers`.
    pub(crate) fn apply_headers(
        &mut self,
        draft: &mut Draft,
        configuration: &Configuration,
        round: Round,
        headers: &Headers,
    ) -> ProposalEffects {
        let mut named = Vec::new();
        let (mut new_hashes, mut retracted_hashes) = (BTreeSet::new(), BTreeSet::new());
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
                    let open = self
                        .open
                        .get(proposal_hash)
                        .filter(|_| !new_hashes.contains(proposal_hash));
                    if open.is_some_and(|open| Some(open.proposer) == operator_key()) {
                        retracted_hashes.insert(*proposal_hash);
                    }
                    (*proposal_hash, &[], None)
                }
                _ => continue,
            };
            named.push((*id, hash, approvals, proposer));
        }
        self.open.retain(|hash, _| !retracted_hashes.contains(hash));
        for (_, hash, approvals, _) in &named {
            self.add_approvals(hash, approvals);
        }
        let waiting = self.open.iter().filter(|(_, open)| open.is_waiting).map(|(hash, _)| *hash);
        let due_hashes: BTreeSet<_> =
            waiting.chain(named.iter().map(|(_, hash, ..)| *hash)).collect();
        let mut effects = ProposalEffects::default();
        let is_successor_scheduled = draft.parent.get_hash() != configuration.get_hash();
        for hash in due_hashes {
            let confirmer_count = confirmers.get(&hash).map_or(0, BTreeSet::len);
            let is_confirmed = confirmer_count > get_fault_limit(configuration.validators.len());
            let must_wait = is_successor_scheduled || draft.is_successor();
            self.evaluate_proposal(hash, draft, round, must_wait, is_confirmed, &mut effects);
        }
        self.close_stale_proposals(draft, round);
        let proposers =
            named.iter().filter_map(|(_, hash, _, proposer)| Some((*hash, (*proposer)?)));
        self.assign_proposers(&new_hashes, proposers);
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
            self.open.insert(hash, Arc::new(OpenProposal { proposer, signed, is_waiting: false }));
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
        proposers: impl Iterator<Item = (Digest, PublicKey)>,
    ) {
        let mut unassigned: BTreeMap<_, _> =
            new_hashes.iter().filter_map(|hash| self.open.remove_entry(hash)).collect();
        for (hash, proposer) in proposers {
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
        let own = self.iterate_open().filter(|open| open.proposer == proposer).chain([addition]);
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
