//! Checking the proposal of the current view (rules C1 and C3).

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::claims::View;
use zkpot_ledger::{Digest, LedgerState, PublicKey, RecordHash, ValidatorIndex};

use super::candidates::Candidates;
use crate::IdSet;
use crate::checker::CheckedProposal;
use crate::round::id_sets::Purpose;
use crate::round::store::RoundStore;
use crate::round_scope::RoundScope;

/// How far the check of a proposal has come.
#[derive(Debug)]
pub(super) enum Review {
    /// The manifests are a quorum's, and the id sets with these hashes must become complete.
    AwaitingIdSets(Vec<Digest>),
    /// The record has been recomputed from these ids.
    Recomputed(RecordHash, IdSet),
    /// The record is valid if an earlier view notarized it.
    Reproposed(RecordHash),
    Invalid,
}

#[derive(Debug, Default)]
pub(super) struct Proposals {
    /// Each validator's latest proposal. Who may propose is known once the previous round is final.
    received: BTreeMap<PublicKey, (View, CheckedProposal)>,
    review: Option<(View, Review)>,
}

impl Proposals {
    pub fn add_proposal(&mut self, peer: PublicKey, view: View, proposal: CheckedProposal) {
        if self.received.get(&peer).is_none_or(|(held_view, _)| *held_view <= view) {
            self.received.insert(peer, (view, proposal));
        }
    }

    /// Returns how far the check of the proposal of `view` has come.
    pub fn get_review(&self, view: View) -> Option<&Review> {
        self.review
            .as_ref()
            .filter(|(reviewed_view, _)| *reviewed_view == view)
            .map(|entry| &entry.1)
    }

    /// Continues the check of the proposal of `view`, or returns `None` if that has not arrived.
    pub fn review_proposal(
        &mut self,
        view: View,
        candidates: &mut Candidates,
        ledger: &LedgerState,
        store: &mut RoundStore,
        scope: &RoundScope,
    ) -> Option<&Review> {
        if self.review.as_ref().is_none_or(|(reviewed_view, _)| *reviewed_view != view) {
            self.review = Some((view, self.start_review(view, ledger, store, scope)?));
        }
        let (_, review) = self.review.as_mut()?;
        if let Review::AwaitingIdSets(hashes) = review
            && let Some(ids) = store.id_sets.compute_union(hashes)
        {
            let record_hash = candidates.compute_record(&ids, ledger, store);
            *review = record_hash.map_or(Review::Invalid, |hash| Review::Recomputed(hash, ids));
        }
        Some(review)
    }

    fn start_review(
        &self,
        view: View,
        ledger: &LedgerState,
        store: &mut RoundStore,
        scope: &RoundScope,
    ) -> Option<Review> {
        // Rule C3 [M]: only the view's proposer is heard.
        let proposer = get_proposer(view, ledger, scope);
        let (_, proposal) = self.received.get(&proposer).filter(|(v, _)| *v == view)?;
        Some(match proposal {
            CheckedProposal::Notarized(record_hash) => Review::Reproposed(*record_hash),
            // Rule C1: every receipt has a correct signer among any quorum, so no saved transaction
            // is missing from the union of a quorum's manifests.
            CheckedProposal::Fresh(manifests) if manifests.len() >= scope.get_quorum_size() => {
                let hashes: BTreeSet<_> = manifests.iter().map(|m| m.claim.content_hash).collect();
                let hashes = Vec::from_iter(hashes);
                store.id_sets.claim_hashes((proposer, Purpose::Proposal), proposer, hashes.clone());
                Review::AwaitingIdSets(hashes)
            }
            CheckedProposal::Fresh(_) => Review::Invalid,
        })
    }
}

/// Returns the proposer of `view`. `ledger` is the state after the previous round.
pub(in crate::round) fn get_proposer(
    view: View,
    ledger: &LedgerState,
    scope: &RoundScope,
) -> PublicKey {
    scope.validators[usize::from(get_proposer_index(view, ledger))]
}

pub(in crate::round) fn get_proposer_index(view: View, ledger: &LedgerState) -> ValidatorIndex {
    let order = ledger.get_proposer_order();
    order[view as usize % order.len()]
}
