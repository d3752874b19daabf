//! Making and checking proposals, and holding the content of records that may be decided (rule C1).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_ledger::claims::{Manifest, View};
use zkpot_ledger::{Digest, LedgerState, PublicKey, Record, RecordHash, Signed};

use super::OpenRound;
use super::contents::Purpose;
use crate::context::Context;
use crate::{IdSet, JournalEntry, Justification, Proposal, RoundMessage};

/// How far the check of the current view's proposal has come.
#[derive(Debug)]
enum Review {
    /// The manifests are a quorum's, and the id sets with these hashes must become complete.
    AwaitingContents(Vec<Digest>),
    /// The record has been recomputed from these ids.
    Recomputed(RecordHash, IdSet),
    /// The record is valid if an earlier view notarized it.
    Reproposed(RecordHash),
    Invalid,
}

#[derive(Debug, Default)]
pub(super) struct Proposals {
    /// Each member's latest proposal. Who may propose is known once the previous round is final.
    received: BTreeMap<PublicKey, (View, Proposal)>,
    own: Option<(View, Proposal)>,
    review: Option<(View, Review)>,
    /// The records whose id sets are in the journal, with the hashes of those.
    candidates: BTreeMap<RecordHash, Digest>,
    /// For each peer, an id set that may be the content of a notarized record.
    offers: BTreeMap<PublicKey, Digest>,
    /// The record that was computed last, which is usually the one that is decided.
    last_computed: Option<(IdSet, Record, LedgerState)>,
}

impl Proposals {
    pub fn insert_candidate(&mut self, record_hash: RecordHash, content_hash: Digest) {
        self.candidates.insert(record_hash, content_hash);
    }

    pub fn add_offer(&mut self, peer: PublicKey, content_hash: Digest) {
        self.offers.insert(peer, content_hash);
    }
}

impl OpenRound {
    /// Returns the content hash of the record that is most likely to be decided.
    pub(super) fn select_candidate(&self) -> Option<Digest> {
        let mut records = self.voting.list_possible_records();
        records.find_map(|record_hash| self.proposals.candidates.get(&record_hash).copied())
    }

    /// Returns the messages to repeat until the round is final.
    pub(super) fn list_proposal_messages(&self) -> impl Iterator<Item = RoundMessage> {
        let own = self.proposals.own.clone().filter(|(v, _)| *v == self.voting.get_current_view());
        let proposal = own.map(|(view, proposal)| RoundMessage::Proposal(view, proposal));
        proposal.into_iter().chain(self.select_candidate().map(RoundMessage::Candidate))
    }

    pub(super) fn handle_proposal(&mut self, peer: PublicKey, view: View, proposal: Proposal) {
        let is_latest = self.proposals.received.get(&peer).is_none_or(|(held, _)| *held <= view);
        if is_latest && self.is_in_view_window(view) {
            self.proposals.received.insert(peer, (view, proposal));
        }
    }

    pub(super) fn handle_candidate(
        &mut self,
        peer: PublicKey,
        hash: Digest,
        context: &mut Context,
    ) {
        if self.list_missing_records().next().is_some() && context.charge_request(peer) {
            self.contents.claim_hashes((peer, Purpose::Candidate), peer, vec![hash]);
            self.proposals.add_offer(peer, hash);
        }
    }

    /// Looks among the complete offers for the content of records that may be decided.
    pub(super) fn evaluate_offers(&mut self, ledger: &LedgerState, context: &mut Context) {
        while self.list_missing_records().next().is_some()
            && let Some((hash, ids)) =
                self.proposals.offers.values().find_map(|hash| {
                    self.contents.get_complete(hash).map(|ids| (*hash, ids.clone()))
                })
        {
            self.proposals.offers.retain(|_, offered_hash| *offered_hash != hash);
            if let Some(record_hash) = self.compute_record(&ids, ledger)
                && self.list_missing_records().any(|missing_hash| missing_hash == record_hash)
            {
                self.store_candidate(record_hash, ids, context);
            }
        }
    }

    /// Returns the decided record and the state after it, if its content is held.
    pub(super) fn take_record(
        &mut self,
        record_hash: RecordHash,
        ledger: &LedgerState,
    ) -> Option<(Record, LedgerState)> {
        let ids = self.contents.get_complete(self.proposals.candidates.get(&record_hash)?)?.clone();
        self.compute_record(&ids, ledger).filter(|computed_hash| *computed_hash == record_hash)?;
        self.proposals.last_computed.take().map(|(_, record, state)| (record, state))
    }

    /// Proposes if this validator is the proposer of the current view, entered at `entered_at`.
    pub(super) fn try_propose(
        &mut self,
        entered_at: Duration,
        ledger: &LedgerState,
        context: &mut Context,
    ) {
        let view = self.voting.get_current_view();
        if self.get_proposer(view, ledger) != context.own_key
            || self.proposals.own.as_ref().is_some_and(|(own_view, _)| *own_view == view)
            || self.voting.agreement.has_voted()
        {
            return;
        }
        let proposal = match self.voting.agreement.get_justification() {
            Justification::Fresh => {
                let manifests =
                    self.list_complete_manifests().map(|(manifest, _)| manifest.clone());
                let manifests: Vec<_> = manifests.collect();
                let is_quorum = manifests.len() >= self.get_committee().get_quorum_size();
                is_quorum.then_some(Proposal::Fresh(manifests))
            }
            // The notarized view is usually about to become final, and a new one would only compete
            // with it for the disk.
            Justification::Notarized(record_hash) => {
                let due_at = entered_at + context.get_retry_interval().get_duration();
                context.clock.has_reached(due_at).then_some(Proposal::Notarized(record_hash))
            }
        };
        if let Some(proposal) = proposal {
            self.proposals.own = Some((view, proposal.clone()));
            let message = self.wrap_message(RoundMessage::Proposal(view, proposal));
            context.outbox.send_message(self.members.clone(), message);
        }
    }

    /// Checks the current view's proposal, and votes for it once it is valid and justified.
    pub(super) fn vote_on_proposal(&mut self, ledger: &LedgerState, context: &mut Context) {
        let view = self.voting.get_current_view();
        if self.voting.agreement.has_voted() {
            return;
        }
        let review =
            self.proposals.review.take().filter(|(reviewed_view, _)| *reviewed_view == view);
        let review = review.map(|(_, review)| review).or_else(|| self.start_review(view, ledger));
        let Some(mut review) = review else { return };
        if let Review::AwaitingContents(hashes) = &review
            && let Some(ids) = self.compute_union(hashes)
        {
            let record_hash = self.compute_record(&ids, ledger);
            review = record_hash.map_or(Review::Invalid, |hash| Review::Recomputed(hash, ids));
        }
        let agreement = &mut self.voting.agreement;
        let ballot = match review {
            Review::Recomputed(record_hash, _) => agreement.try_notarize(view, record_hash),
            Review::Reproposed(record_hash) if agreement.is_notarized(record_hash) => {
                agreement.try_notarize(view, record_hash)
            }
            _ => None,
        };
        let Some(ballot) = ballot else {
            self.proposals.review = Some((view, review));
            return;
        };
        // Rule C4: a notarization shows that correct validators hold the content durably.
        if let Review::Recomputed(record_hash, ids) = review {
            self.store_candidate(record_hash, ids, context);
        }
        self.sign_ballot(ballot, context);
    }

    fn start_review(&mut self, view: View, ledger: &LedgerState) -> Option<Review> {
        // Rule C3 [M]: only the view's proposer is heard.
        let proposer = self.get_proposer(view, ledger);
        let (_, proposal) = self.proposals.received.get(&proposer).filter(|(v, _)| *v == view)?;
        Some(match proposal {
            Proposal::Notarized(record_hash) => Review::Reproposed(*record_hash),
            Proposal::Fresh(manifests) if self.is_manifest_quorum(manifests) => {
                let hashes: BTreeSet<_> = manifests.iter().map(|m| m.claim.content_hash).collect();
                let hashes = Vec::from_iter(hashes);
                self.contents.claim_hashes((proposer, Purpose::Proposal), proposer, hashes.clone());
                Review::AwaitingContents(hashes)
            }
            Proposal::Fresh(_) => Review::Invalid,
        })
    }

    /// Rule C1: every receipt has a correct signer among any quorum, so no saved transaction is
    /// missing from the union of a quorum's manifests.
    fn is_manifest_quorum(&self, manifests: &[Signed<Manifest>]) -> bool {
        let committee = self.get_committee();
        manifests.len() >= committee.get_quorum_size()
            && manifests.is_sorted_by(|left, right| left.signer < right.signer)
            && manifests.iter().all(|manifest| {
                self.sealing.has_manifest(manifest)
                    || committee.verify_signed(manifest.clone()).is_ok()
            })
    }

    /// Returns the union of the id sets with `hashes`, if all are complete.
    fn compute_union(&self, hashes: &[Digest]) -> Option<IdSet> {
        let id_sets = hashes.iter().map(|hash| self.contents.get_complete(hash));
        let id_sets = id_sets.collect::<Option<Vec<_>>>()?;
        Some(id_sets.into_iter().flat_map(IdSet::as_slice).copied().collect())
    }

    /// Computes the record of `ids`, all of which are admitted, and returns its hash.
    fn compute_record(&mut self, ids: &IdSet, ledger: &LedgerState) -> Option<RecordHash> {
        if self.proposals.last_computed.as_ref().is_none_or(|(last_ids, ..)| last_ids != ids) {
            let headers = ids.as_slice().iter().map(|id| &self.admissions[id].header);
            let (record, state) = ledger
                .build_record(headers)
                .inspect_err(|error| tracing::error!(%error, "a quorum admitted an invalid header"))
                .ok()?;
            self.proposals.last_computed = Some((ids.clone(), record, state));
        }
        self.proposals.last_computed.as_ref().map(|(_, _, state)| state.get_record_hash())
    }

    fn store_candidate(&mut self, record_hash: RecordHash, ids: IdSet, context: &mut Context) {
        if !self.proposals.candidates.contains_key(&record_hash) {
            let content_hash = self.store_content(ids, context);
            self.write_journal(JournalEntry::Candidate(record_hash, content_hash), context);
            self.proposals.insert_candidate(record_hash, content_hash);
        }
    }

    fn list_missing_records(&self) -> impl Iterator<Item = RecordHash> {
        let records = self.voting.list_possible_records();
        records.filter(|record_hash| !self.proposals.candidates.contains_key(record_hash))
    }
}
