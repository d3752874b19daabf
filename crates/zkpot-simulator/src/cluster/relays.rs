//! A machine's relay service: the production [`Assembler`], one worker of finite speed, and the pieces'
//! way to the peers (rule A10).

use std::time::Duration;

use zkpot_consensus::{Event, Parameters, TrafficClass};
use zkpot_ledger::{Piece, PublicKey, RelayId};
use zkpot_relay::{Assembler, AssemblerLimits, Output, RelayJob};

use super::{Cluster, Input};
use crate::consortium::find_validator;
use crate::network::Transmission;
use crate::{Counter, HostIndex, MessageKind, Violation};

/// The relays of one process.
pub(super) struct RelayService {
    pub assembler: Assembler,
    /// Whether its next task is scheduled.
    is_busy: bool,
}

impl RelayService {
    pub fn new(own_key: PublicKey, parameters: &Parameters) -> Self {
        let limits = AssemblerLimits::derive(parameters.max_pending_proof_bytes);
        Self { assembler: Assembler::new(own_key, limits), is_busy: false }
    }
}

impl Cluster {
    pub(super) fn start_relay(&mut self, index: HostIndex, job: RelayJob) -> Result<(), Violation> {
        self.write_trace(format_args!("{index} relays {} for {:?}", job.relay_id, job.plan));
        if !self.hosts[index].is_byzantine {
            self.check_relay(index, &job)?;
        }
        self.update_relays(index, |service, now| service.assembler.start_relay(job, now))
    }

    pub(super) fn receive_piece(
        &mut self,
        index: HostIndex,
        sender: HostIndex,
        relay_id: RelayId,
        piece: Piece,
    ) -> Result<(), Violation> {
        self.write_trace(format_args!("{index} receives from {sender} a piece of {relay_id}"));
        let key = self.get_key(sender);
        self.update_relays(index, |service, now| {
            service.assembler.discard_expired(now);
            service.assembler.add_piece(key, relay_id, piece, now);
        })
    }

    /// Runs the task that has occupied the worker of `index`.
    pub(super) fn finish_relay_task(&mut self, index: HostIndex) -> Result<(), Violation> {
        let now_ms = self.get_time_ms();
        let now = self.hosts[index].read_clocks(now_ms).monotonic;
        if let Some(process) = &mut self.hosts[index].process {
            let wait_ms = process.relays.assembler.measure_backlog(now).as_millis() as u64;
            process.api_queue.record_wait(now_ms - wait_ms..now_ms);
        }
        self.update_relays(index, |service, now| {
            service.is_busy = false;
            if let Some(task) = service.assembler.take_task() {
                service.assembler.finish_task(task.run(), now);
            }
        })
    }

    /// Applies `update` at the process's monotonic time, and then carries out what its assembler asks for.
    fn update_relays(
        &mut self,
        index: HostIndex,
        update: impl FnOnce(&mut RelayService, Duration),
    ) -> Result<(), Violation> {
        let (now_ms, host) = (self.queue.get_time_ms(), &mut self.hosts[index]);
        let (now, cost_ms) = (host.read_clocks(now_ms).monotonic, host.relay_cost_ms);
        let Some(service) = host.process.as_mut().map(|process| &mut process.relays) else {
            return Ok(());
        };
        update(service, now);
        let outputs = Vec::from_iter(std::iter::from_fn(|| service.assembler.poll_output()));
        if service.assembler.has_task() && !std::mem::replace(&mut service.is_busy, true) {
            if cost_ms > 0 {
                host.relay_busy_until_ms = now_ms + cost_ms;
                self.monitor.coverage.increment(Counter::RelayQueued);
            }
            self.schedule_input(cost_ms, index, Input::RelayTaskFinished);
        }
        outputs.into_iter().try_for_each(|output| self.handle_relay_output(index, output))
    }

    fn handle_relay_output(&mut self, index: HostIndex, output: Output) -> Result<(), Violation> {
        match output {
            Output::SendPiece(job, _) => self.send_piece(index, &job),
            Output::Ended { round, relay_id, proofs, .. } => {
                let is_decoded = proofs.iter().any(Option::is_some);
                let counter =
                    if is_decoded { Counter::RelayDecoded } else { Counter::RelayMismatched };
                self.monitor.coverage.increment(counter);
                self.schedule_event(0, index, Event::RelayEnded { round, relay_id, proofs });
            }
            Output::InvalidPiece(job, signer) => {
                let peer = job.committee.get_key(signer).ok().and_then(|key| find_validator(&key));
                self.monitor.coverage.increment(Counter::InvalidPieceDetected);
                if peer.is_none_or(|peer| !self.setup.byzantine.contains(peer)) {
                    let cause = "it blames a correct peer for a piece";
                    return Err(Violation::InvalidEffect { host: index, cause });
                }
            }
        }
        Ok(())
    }

    fn send_piece(&mut self, sender: HostIndex, job: &RelayJob) {
        for recipient in self.list_connected_hosts(sender, &job.recipients).iter() {
            let piece = match self.hosts[sender].is_byzantine {
                true => self.adversary.tamper_with_piece(&job.piece, &mut self.monitor.coverage),
                false => Some(job.piece.clone()),
            };
            let (kind, class) = (MessageKind::Piece, TrafficClass::Bulk);
            if let Some(piece) = piece {
                let build_input = || Input::Piece(sender, job.relay_id, piece.clone());
                self.transmit_input(Transmission { sender, recipient, kind, class }, build_input);
            }
        }
    }
}
