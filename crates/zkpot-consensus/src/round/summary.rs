//! One active round's part in a recovery answer (rules R4 and R5).

use zkpot_ledger::claims::Manifest;
use zkpot_ledger::{Digest, PublicKey, Signed};

use super::ActiveRound;
use super::id_sets::Purpose;
use crate::context::Context;
use crate::invalid_message::InvalidMessage;
use crate::{IdSet, RoundSummary};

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

    /// Returns what `requester` may have forgotten about this round.
    pub(super) fn build_summary(&self, requester: &PublicKey) -> RoundSummary {
        let Self { store, decider, .. } = self;
        let index = self.scope.get_committee().find_index(requester);
        let manifest =
            self.sealer.list_complete_manifests(store).find(|(m, _)| Some(m.signer) == index);
        let candidate = decider.candidates.select_candidate(&decider.ballots);
        RoundSummary {
            admitted_ids: store.list_admitted_ids(),
            manifest: manifest.map(|(manifest, ids)| (manifest.clone(), ids.clone())),
            ballots: index.map(|index| decider.ballots.list_ballots(index)).unwrap_or_default(),
            certificates: decider.ballots.list_certificates().cloned().collect(),
            candidate: candidate.and_then(|hash| store.id_sets.get_complete(&hash)).cloned(),
        }
    }

    /// Adopts the certificates and own ballots in the summary of `responder`, and starts to fetch
    /// its admissions from `source`. Returns the hashes of the id sets that must become complete.
    pub fn adopt_summary(
        &mut self,
        responder: PublicKey,
        source: PublicKey,
        summary: &RoundSummary,
        context: &mut Context,
    ) -> Result<Vec<Digest>, InvalidMessage> {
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
        let id_sets = [Some(&summary.admitted_ids), manifest_ids, summary.candidate.as_ref()];
        let id_sets = id_sets.into_iter().flatten().cloned();
        let hashes =
            store.id_sets.claim_id_sets((responder, Purpose::Recovery), source, id_sets)?;
        if let Some(ids) = &summary.candidate {
            decider.candidates.add_offer(responder, ids.compute_hash());
        }
        Ok(hashes)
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
