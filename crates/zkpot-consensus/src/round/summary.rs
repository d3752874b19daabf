//! One active round's part in a recovery answer (rules R4 and R5).

use zkpot_ledger::claims::Manifest;
use zkpot_ledger::{Digest, PublicKey, Signed};

use super::ActiveRound;
use super::id_sets::Purpose;
use crate::context::Context;
use crate::invalid_message::InvalidMessage;
use crate::{IdSet, InventoryHash, RoundSummary};

/// The id sets of an adopted summary.
#[derive(Debug)]
pub(crate) struct SummaryHashes {
    /// The responder's admitted ids, for which only a new manifest waits.
    pub admitted_hash: Digest,
    /// The own manifest and the candidate, for which every signature waits.
    pub signed_hashes: Vec<Digest>,
}

impl ActiveRound {
    /// Returns the most ids in an id set of this round.
    pub fn get_max_id_count(&self) -> usize {
        self.store.id_sets.get_max_id_count()
    }

    pub fn has_content(&self, hash: &Digest) -> bool {
        self.store.id_sets.get_complete(hash).is_some()
    }

    /// Fetches from `peer` the admissions of `ids`, so as to serve them to the peer's requester.
    pub fn fetch_admissions(&mut self, peer: PublicKey, ids: IdSet) -> Result<(), InvalidMessage> {
        self.store.handle_inventory(peer, ids)
    }

    /// Returns whether a new manifest waits for the admissions of a quorum's answers (rule R4).
    pub fn is_awaiting_admissions(&self) -> bool {
        self.sealer.is_awaiting_admissions
    }

    pub fn set_awaiting_admissions(&mut self, is_awaiting: bool) {
        self.sealer.is_awaiting_admissions = is_awaiting;
    }

    /// Returns how many admissions have come from peers.
    pub fn get_fetched_count(&self) -> usize {
        self.store.id_sets.fetched_count
    }

    pub(super) fn find_inventory_hash(
        &self,
        peer: &PublicKey,
        context: &Context,
    ) -> Option<InventoryHash> {
        self.store.find_inventory_hash(peer, context)
    }

    /// Returns what `requester` may have forgotten about this round. With `has_inventory_hash`, that is
    /// sent instead of the admitted ids.
    pub(super) fn build_summary(
        &self,
        requester: &PublicKey,
        has_inventory_hash: bool,
    ) -> RoundSummary {
        let Self { store, decider, .. } = self;
        let index = self.scope.get_committee().find_index(requester);
        let manifest =
            self.sealer.list_complete_manifests(store).find(|(m, _)| Some(m.signer) == index);
        let candidate = decider.candidates.select_candidate(&decider.ballots);
        RoundSummary {
            admitted_ids: if has_inventory_hash {
                IdSet::default()
            } else {
                store.list_admitted_ids()
            },
            manifest: manifest.map(|(manifest, ids)| (manifest.clone(), ids.clone())),
            ballots: index.map(|index| decider.ballots.list_ballots(index)).unwrap_or_default(),
            certificates: decider.ballots.list_certificates().cloned().collect(),
            candidate: candidate.and_then(|hash| store.id_sets.get_complete(&hash)).cloned(),
        }
    }

    /// Adopts the certificates and own ballots in the summary of `responder`, and starts to fetch
    /// its admissions from `source`. `inventory` replaces the summary's admitted ids.
    pub fn adopt_summary(
        &mut self,
        responder: PublicKey,
        source: PublicKey,
        summary: &RoundSummary,
        inventory: Option<InventoryHash>,
        context: &mut Context,
    ) -> Result<SummaryHashes, InvalidMessage> {
        let Self { scope, store, decider, .. } = self;
        for certificate in &summary.certificates {
            let certificate = scope.checker.check_ballot_certificate(certificate.clone())?;
            decider.ballots.store_certificate(certificate.into_inner(), scope, context);
        }
        for ballot in &summary.ballots {
            let ballot = scope.checker.check_ballot(context.own_key, ballot.clone())?;
            decider.ballots.adopt_ballot(ballot, scope, context);
        }
        if let Some((manifest, ids)) = &summary.manifest {
            scope.checker.check_signed(context.own_key, manifest.clone())?;
            if manifest.claim.content_hash != ids.compute_hash() {
                return Err(InvalidMessage::MismatchedCertificate("id set"));
            }
        }
        let manifest_ids = summary.manifest.as_ref().map(|(_, ids)| ids);
        let admitted_ids = inventory.is_none().then_some(&summary.admitted_ids);
        let id_sets = [manifest_ids, summary.candidate.as_ref(), admitted_ids];
        let (key, id_sets) =
            ((responder, Purpose::Recovery), id_sets.into_iter().flatten().cloned());
        let mut signed_hashes = store.id_sets.claim_id_sets(key, source, id_sets, inventory)?;
        if let Some(ids) = &summary.candidate {
            decider.candidates.add_offer(responder, ids.compute_hash());
        }
        let admitted_hash = inventory.map(|each| each.content_hash).or_else(|| signed_hashes.pop());
        let admitted_hash = admitted_hash.expect("the admitted ids are the last set");
        Ok(SummaryHashes { admitted_hash, signed_hashes })
    }

    /// Takes back a complete manifest of an adopted summary.
    pub fn adopt_manifest(
        &mut self,
        (manifest, ids): (Signed<Manifest>, IdSet),
        context: &mut Context,
    ) {
        if !self.sealer.is_sealed() {
            self.sealer.store_manifest(manifest, ids, &mut self.store, &self.scope, context);
        }
    }
}
