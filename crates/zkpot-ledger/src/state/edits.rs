//! How a record's changes, proposals and members' edits make the configuration that it schedules.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_model::decode_bounded;

use super::LedgerState;
use crate::draft::Draft;
use crate::membership::apply_member_edits;
use crate::rules::{Version4Field, decode_version_4_field, reject_encoding};
use crate::scoring::Headers;
use crate::{
    ACTIVATION_DELAY, BankId, Body, Change, ChangeError, ChangeResult, Configuration,
    HeaderMembership, MAX_BANK_COUNT, Outcome, Proposals, TransactionId,
};

/// The outcome of each edit of a record, and what its header states about them.
type EditResults = (BTreeMap<TransactionId, Outcome>, Option<Box<HeaderMembership>>);

/// The state that the edits of rules version 4 add. An empty one has no bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshDeserialize)]
pub(super) struct MembershipState {
    proposals: Proposals,
    /// The banks that the last record froze. The next round still admits their keys.
    #[borsh(deserialize_with = "decode_bounded::<MAX_BANK_COUNT, _>")]
    pub frozen_ids: BTreeSet<BankId>,
}

impl LedgerState {
    /// Returns the proposals that have not expired.
    pub fn get_proposals(&self) -> &Proposals {
        &self.membership.proposals
    }

    /// Schedules the configuration and the members that result from the `headers` of a round with
    /// `configuration`. Returns the outcome of each edit, and what the record's header states.
    pub(super) fn apply_edits(
        &mut self,
        configuration: &Configuration,
        headers: &Headers,
    ) -> Result<EditResults, ChangeError> {
        let (round, parent) = (self.round, Arc::clone(&self.configuration));
        let proposals = &mut self.membership.proposals;
        let mut draft = Draft::new(&parent, round + ACTIVATION_DELAY);
        draft.has_version_5_rules = configuration.has_version_5_rules();
        let mut effects = Default::default();
        let mut outcomes = apply_member_edits(&mut draft, headers, |draft| {
            effects = proposals.apply_headers(draft, configuration, round, headers);
        });
        outcomes.append(&mut effects.outcomes);
        if !outcomes.is_empty() {
            configuration.require_membership_rules()?;
        }
        let mut is_edited =
            effects.is_edited || outcomes.values().any(|outcome| outcome.is_applied_edit());

        // A configuration has at most one successor: the earliest round wins, then a proposal, then the
        // lowest change hash, then the lowest id.
        let changes = list_changes(headers);
        let superseded = Outcome::Change(ChangeResult::Superseded);
        outcomes.extend(changes.iter().map(|(id, _)| (*id, superseded)));
        if parent.get_hash() == configuration.get_hash()
            && !draft.is_successor()
            && let Some((id, change)) =
                changes.into_iter().min_by_key(|(id, change)| (change.compute_hash(), *id))
        {
            match change.apply_to_draft(&draft) {
                Ok(result) => {
                    (draft, is_edited) = (result, true);
                    proposals.close_stale_proposals(&draft, round);
                    outcomes.insert(id, Outcome::Change(ChangeResult::Applied));
                }
                // Only edits of the members can have made an admitted change invalid.
                Err(error) if !is_edited && *parent == *configuration => return Err(error),
                Err(_) => {}
            }
        }
        proposals.drop_expired(round);
        let (scheduled, frozen_ids) = is_edited.then(|| draft.finish()).unzip();
        self.scheduled_configuration = scheduled.filter(|s| *s != *parent).map(Arc::new);
        self.membership.frozen_ids = frozen_ids.unwrap_or_default();
        let newest = self.get_newest_configuration();
        let membership = (!newest.is_hashed_with_members()).then(|| HeaderMembership {
            current: configuration.summarize_members(),
            scheduled: newest.summarize_members(),
            applied_proposal: effects.rules_proposal,
        });
        Ok((outcomes, membership.map(Box::new)))
    }
}

fn list_changes<'a>(headers: &Headers<'a>) -> Vec<(TransactionId, &'a Change)> {
    let changes = headers.iter().filter_map(|(id, header)| match &header.body {
        Body::Change(signed_change) => Some((*id, &signed_change.change)),
        _ => None,
    });
    changes.collect()
}

impl MembershipState {
    /// Returns what the state's hash covers.
    pub fn summarize(&self) -> impl BorshSerialize {
        self.mark_fields(self.proposals.summarize())
    }

    /// Reads a state that may have no bytes, and the byte after it.
    pub fn decode_marked(reader: &mut impl io::Read) -> io::Result<(Self, u8)> {
        let (state, next_byte): (Option<Self>, _) = decode_version_4_field(reader)?;
        // Each value has one encoding.
        if state == Some(Self::default()) {
            return reject_encoding("the membership state that follows a marker must not be empty");
        }
        Ok((state.unwrap_or_default(), next_byte))
    }

    fn mark_fields(&self, proposals: impl BorshSerialize) -> impl BorshSerialize {
        // The pattern is exhaustive, so that a new field cannot be left out.
        let Self { proposals: _, frozen_ids } = self;
        Version4Field((*self != Self::default()).then_some((proposals, frozen_ids)))
    }
}

impl BorshSerialize for MembershipState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.mark_fields(&self.proposals).serialize(writer)
    }
}
