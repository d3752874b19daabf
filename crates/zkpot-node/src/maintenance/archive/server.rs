//! Answers the peers' requests. It works during recovery, and on a retired validator.

use std::sync::Arc;

use bytes::Bytes;
use zkpot_archive::{Inventory, SignedInventory};
use zkpot_ledger::{Digest, PublicKey};
use zkpot_transport::{ArchiveMessage, ArchiveRequest, PeerMessage};

use super::{Archive, Pacer};
use crate::NodeError;
use crate::maintenance::mailbox::Lane;
use crate::process::supervisor::Supervisor;
use crate::process::threads::{BACKGROUND_NICENESS, lower_thread_priority};

pub(super) fn start_server(
    archive: Arc<Archive>,
    lane: Lane,
    pacer: Pacer,
    supervisor: &Supervisor,
) -> Result<(), NodeError> {
    supervisor.spawn_thread("archive-server", move || {
        lower_thread_priority(BACKGROUND_NICENESS);
        while let Some(received) = archive.mailbox.take_request(lane) {
            let mut value = archive.answer_request(&received.peer, received.request);
            if let Some(decorator) = &archive.decorator {
                let Some(decorated) = decorator.decorate_reply(received.request, value) else {
                    continue;
                };
                value = decorated;
            }
            let length = value.as_ref().map_or(0, Bytes::len);
            archive.mailbox.sleep_for(pacer.reserve_bytes(length as u64));
            let reply = PeerMessage::Archive(ArchiveMessage::Reply(received.id, value));
            archive.transport.send_message(&[received.peer], &reply);
        }
        Ok(())
    })
}

impl Archive {
    pub(super) fn sign_inventory(&self, nonce: Digest) -> SignedInventory {
        // The shards are listed after the hash is read, so they include the effect of every
        // deletion under an earlier configuration.
        let configuration_hash = *self.configuration_hash.lock();
        let shards = self.shards.list_intact();
        let last_round = self.store.get_pruned_round().max(self.store.get_skipped_round());
        Inventory::new(configuration_hash, self.periods.count_complete(last_round), shards)
            .sign(&*self.signer, nonce)
    }

    /// A retired validator may be a peer, but has no right to read.
    fn answer_request(&self, peer: &PublicKey, request: ArchiveRequest) -> Option<Bytes> {
        // The ledger of a retired validator ends before later members have joined.
        if self.view.get_ledger_view().find_validator(peer).is_none()
            && !self.transport.is_known_member(peer)
        {
            return None;
        }
        let bytes = match request {
            ArchiveRequest::Inventory(nonce) => borsh::to_vec(&self.sign_inventory(nonce)).ok(),
            ArchiveRequest::Manifest(id) => self.shards.read_manifest_bytes(id),
            ArchiveRequest::Piece(id, offset, length) => {
                self.shards.read_checked_piece(id, offset, length as usize)
            }
            // Without a pack, the reply would cost a read of all of the round's proofs.
            ArchiveRequest::Round(round) if !self.has_pack(round) => None,
            ArchiveRequest::Round(round) => {
                borsh::to_vec(&self.store.read_packed_round(round).ok()??).ok()
            }
        };
        bytes.map(Bytes::from)
    }
}
