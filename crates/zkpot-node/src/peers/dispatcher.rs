//! Passes the peers' messages to the consensus thread, the relays, the benchmark exchange and the maintenance jobs.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, mpsc};
use zkpot_consensus::{Checker, Event};
use zkpot_ledger::{Piece, PublicKey, RelayId};
use zkpot_transport::{ArchiveMessage, BenchmarkMessage, ConsensusDelivery, MessageHandler};

use crate::benchmarks::BenchmarkDelivery;
use crate::intake::inbox::{Envelope, Inbox, Input};
use crate::maintenance::mailbox::Mailbox;
use crate::process::threads::measure_cpu_time;
use crate::relay_service::RelayService;

pub(crate) struct MessageDispatcher {
    pub checker: Checker,
    pub inbox: Inbox,
    pub benchmark_messages: mpsc::UnboundedSender<BenchmarkDelivery>,
    pub mailbox: Arc<Mailbox>,
    pub relays: RelayService,
}

impl MessageHandler for MessageDispatcher {
    /// Checks the signatures of the messages together, and queues them in order.
    fn handle_consensus_messages(
        &self,
        peer: PublicKey,
        deliveries: Vec<ConsensusDelivery>,
        is_urgent: bool,
        charge_cpu_time: &dyn Fn(Duration),
    ) {
        let (mut events, mut stamps) = (Vec::new(), Vec::new());
        for ConsensusDelivery { message, arrival_time, permit } in deliveries {
            self.mailbox.offer_consensus_message(peer, &message);
            events.push(Event::Message(peer, message));
            stamps.push((arrival_time, Some(permit)));
        }
        let inputs: Vec<_> = if events.iter().any(Event::has_signatures) {
            let (events, cpu_time) = measure_cpu_time(|| self.checker.check_batch(events));
            charge_cpu_time(cpu_time);
            events.into_iter().map(|event| Input::CheckedMessage(peer, event)).collect()
        } else {
            events.into_iter().map(Input::Event).collect()
        };
        for (input, (arrival_time, permit)) in inputs.into_iter().zip(stamps) {
            self.inbox.send_deferrable(Envelope { arrival_time, input, permit });
        }
        if is_urgent {
            self.inbox.wake_receiver();
        }
    }

    fn handle_benchmark_message(
        &self,
        peer: PublicKey,
        message: BenchmarkMessage,
        permit: OwnedSemaphorePermit,
    ) {
        // The receiver is gone only during shutdown.
        let _ = self.benchmark_messages.send((peer, message, permit));
    }

    fn handle_archive_message(
        &self,
        peer: PublicKey,
        message: ArchiveMessage,
        permit: OwnedSemaphorePermit,
    ) {
        self.mailbox.deliver_archive_message(peer, message, permit);
    }

    fn handle_pieces(&self, peer: PublicKey, pieces: Vec<(RelayId, Piece)>) {
        self.relays.add_pieces(peer, pieces);
    }

    fn handle_connection(&self, peer: PublicKey, wire_version: u32) {
        self.inbox.send_event(Event::PeerConnected(peer, wire_version));
    }

    fn handle_disconnection(&self, peer: PublicKey) {
        self.inbox.send_event(Event::PeerDisconnected(peer));
    }
}
