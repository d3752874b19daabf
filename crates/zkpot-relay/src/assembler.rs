//! A validator's state of all relays: which pieces it has, and what to do next.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zkpot_ledger::{
    Piece, PublicKey, RelayId, Round, ValidatorIndex, ValidatorSet, get_required_piece_count,
};

use crate::early_pieces::EarlyPieces;
use crate::fairness::BankShares;
use crate::task::{Outcome, Work};
use crate::{RelayJob, RelayPriority, Task, TaskResult, measure_piece};

/// The late pieces of this many ended relays are recognized. Older ones are treated as early.
const MAX_ENDED_COUNT: usize = 1 << 14;

/// The memory of an [`Assembler`].
#[derive(Clone, Copy, Debug)]
pub struct AssemblerLimits {
    /// The most bytes of the pieces of started relays. Beyond it, the relay with the last priority fails.
    pub max_started_bytes: usize,
    /// The most bytes of the pieces that precede their request, for all peers together.
    pub max_early_bytes: usize,
}

impl AssemblerLimits {
    /// Returns the limits of a replica that holds at most `max_pending_proof_bytes` of proofs.
    pub fn derive(max_pending_proof_bytes: usize) -> Self {
        /// The pieces of the largest batch, with any number of validators.
        const MIN_LIMIT: usize = 4 << 20;
        Self {
            max_started_bytes: MIN_LIMIT.max(max_pending_proof_bytes / 2),
            max_early_bytes: MIN_LIMIT.max(max_pending_proof_bytes / 4),
        }
    }
}

/// What the host must do.
#[derive(Debug)]
pub enum Output {
    /// Send the piece of this job, which is valid, to its recipients.
    SendPiece(Arc<RelayJob>, RelayPriority),
    /// Report the end of a relay to the replica.
    Ended {
        /// The round of the job's committee.
        round: Round,
        /// The id of the job's plan.
        relay_id: RelayId,
        /// For each of the plan's members, the decoded proof if it has the job's hash.
        proofs: Vec<Option<Bytes>>,
        /// Why it has ended.
        outcome: RelayOutcome,
        /// The time since its start.
        duration: Duration,
    },
    /// The validator at this index has sent a piece that contradicts the job's plan, which no correct one does.
    InvalidPiece(Arc<RelayJob>, ValidatorIndex),
}

/// Why an [`Assembler`] has ended a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayOutcome {
    /// It was decoded to the proofs that its headers name.
    Decoded,
    /// It was decoded to at least one other proof.
    Mismatched,
    /// Its pieces did not fit into memory.
    Evicted,
}

/// The current load of an [`Assembler`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AssemblerStatus {
    /// The relays that have started and not ended.
    pub open_count: usize,
    /// The memory of their pieces.
    pub started_bytes: usize,
    /// The memory of the pieces that precede their request.
    pub early_bytes: usize,
    /// The pieces that it has ever hashed.
    pub hashed_count: u64,
}

/// A started relay.
struct Relay {
    job: Arc<RelayJob>,
    priority: RelayPriority,
    start_time: Duration,
    piece_length: usize,
    /// The validators whose piece has arrived. A second one is ignored.
    senders: ValidatorSet,
    checked: BTreeMap<usize, Bytes>,
    unchecked: Vec<(usize, Piece)>,
    /// Includes the pieces in a running task.
    byte_count: usize,
    /// Whether a task to decode it is queued or running.
    has_task: bool,
}

/// Collects the pieces of all relays. It only moves them: all hashing and decoding is in its [`Task`]s.
///
/// Each `now` is a time of one monotonic clock.
pub struct Assembler {
    own_key: PublicKey,
    limits: AssemblerLimits,
    shares: BankShares,
    /// It is never iterated, so the assembler is deterministic.
    relays: HashMap<RelayId, Relay>,
    ids_by_priority: BTreeMap<RelayPriority, RelayId>,
    /// Each queued task with the time since which it has waited. An own piece is sent even after the end.
    own_checks: BTreeMap<RelayPriority, (Duration, Arc<RelayJob>, usize)>,
    decodings: BTreeMap<RelayPriority, (Duration, RelayId)>,
    early_pieces: EarlyPieces,
    ended_ids: HashSet<RelayId>,
    ended_order: VecDeque<RelayId>,
    outputs: VecDeque<Output>,
    status: AssemblerStatus,
}

impl Assembler {
    /// Returns the assembler of the validator with `own_key`.
    pub fn new(own_key: PublicKey, limits: AssemblerLimits) -> Self {
        Self {
            own_key,
            limits,
            shares: BankShares::default(),
            relays: HashMap::new(),
            ids_by_priority: BTreeMap::new(),
            own_checks: BTreeMap::new(),
            decodings: BTreeMap::new(),
            early_pieces: EarlyPieces::new(limits.max_early_bytes),
            ended_ids: HashSet::new(),
            ended_order: VecDeque::new(),
            outputs: VecDeque::new(),
            status: AssemblerStatus::default(),
        }
    }

    /// Starts `job`, unless its relay is open.
    pub fn start_relay(&mut self, job: RelayJob, now: Duration) {
        let relay_id = job.relay_id;
        if self.relays.contains_key(&relay_id) {
            return;
        }
        let (priority, job) = (self.shares.charge_job(&job), Arc::new(job));
        if let Some(index) = job.committee.find_index(&self.own_key) {
            self.own_checks.insert(priority, (now, Arc::clone(&job), index.into()));
        }
        let relay = Relay {
            piece_length: job.plan.get_piece_length(job.committee.get_validator_count()),
            job,
            priority,
            start_time: now,
            senders: ValidatorSet::default(),
            checked: BTreeMap::new(),
            unchecked: Vec::new(),
            byte_count: 0,
            has_task: false,
        };
        self.relays.insert(relay_id, relay);
        self.ids_by_priority.insert(priority, relay_id);
        for (peer, piece) in self.early_pieces.take_pieces(relay_id) {
            self.add_piece(peer, relay_id, piece, now);
        }
    }

    /// Stops collecting the pieces of `relay_id`, with no [`Output::Ended`]. Returns whether it was open.
    pub fn end_relay(&mut self, relay_id: RelayId) -> bool {
        self.remove_relay(relay_id).is_some()
    }

    /// Adds what `peer` has sent as its piece of `relay_id`.
    pub fn add_piece(&mut self, peer: PublicKey, relay_id: RelayId, piece: Piece, now: Duration) {
        let Some(relay) = self.relays.get_mut(&relay_id) else {
            if !self.ended_ids.contains(&relay_id) {
                self.early_pieces.insert_piece(peer, relay_id, piece, now);
            }
            return;
        };
        let index = relay.job.committee.find_index(&peer);
        let Some(index) = index.filter(|index| !relay.senders.contains(*index)) else { return };
        relay.senders.insert(index);
        if piece.bytes.len() != relay.piece_length {
            return self.outputs.push_back(Output::InvalidPiece(Arc::clone(&relay.job), index));
        }
        relay.byte_count += measure_piece(&piece);
        self.status.started_bytes += measure_piece(&piece);
        relay.unchecked.push((index.into(), piece));
        self.queue_decoding(relay_id, now);
        self.evict_relays(now);
    }

    /// Returns whether [`Self::take_task`] would return a task.
    pub fn has_task(&self) -> bool {
        !self.own_checks.is_empty() || !self.decodings.is_empty()
    }

    /// Returns the next task. Own pieces are first, because every peer waits for them.
    pub fn take_task(&mut self) -> Option<Task> {
        if let Some((priority, (queued_at, job, index))) = self.own_checks.pop_first() {
            return Some(Task { job, priority, queued_at, work: Work::CheckOwnPiece(index) });
        }
        let (priority, (queued_at, relay_id)) = self.decodings.pop_first()?;
        let relay = self.relays.get_mut(&relay_id).expect("an ended relay has no queued task");
        let (checked, unchecked) = (mem::take(&mut relay.checked), mem::take(&mut relay.unchecked));
        let work = Work::Decode { checked, unchecked };
        Some(Task { job: Arc::clone(&relay.job), priority, queued_at, work })
    }

    /// Continues with the `result` of a task.
    pub fn finish_task(&mut self, result: TaskResult, now: Duration) {
        let TaskResult { job, priority, outcome, hashed_count } = result;
        self.status.hashed_count += hashed_count;
        if let Outcome::Incomplete { invalid_indices, .. }
        | Outcome::Decoded { invalid_indices, .. } = &outcome
        {
            let report =
                |index: &usize| Output::InvalidPiece(Arc::clone(&job), *index as ValidatorIndex);
            self.outputs.extend(invalid_indices.iter().map(report));
        }
        // The relay may have ended, and even started again, while the task ran.
        let relay_id = job.relay_id;
        let relay = self.relays.get_mut(&relay_id).filter(|relay| relay.priority == priority);
        match (outcome, relay) {
            (Outcome::OwnPieceChecked { index, is_valid: true }, relay) => {
                if let Some(relay) = relay {
                    relay.checked.insert(index, job.piece.bytes.clone());
                }
                self.outputs.push_back(Output::SendPiece(job, priority));
            }
            (Outcome::Incomplete { mut checked, .. }, Some(relay)) => {
                relay.checked.append(&mut checked);
                relay.has_task = false;
            }
            (Outcome::Decoded { proofs, .. }, Some(_)) => {
                let mut pairs = proofs.iter().zip(&job.proof_hashes);
                let outcome = match pairs.all(|(proof, hash)| proof.is_some() == hash.is_some()) {
                    true => RelayOutcome::Decoded,
                    false => RelayOutcome::Mismatched,
                };
                self.report_end(relay_id, proofs, outcome, now);
            }
            (Outcome::OwnPieceChecked { is_valid: false, .. }, _) | (_, None) => {}
        }
        self.queue_decoding(relay_id, now);
    }

    /// Returns whether [`Self::poll_output`] would return an output.
    pub fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    /// Returns the next thing that the host must do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Frees the pieces that have waited for their request for [`EARLY_PIECE_TIMEOUT`](crate::EARLY_PIECE_TIMEOUT).
    pub fn discard_expired(&mut self, now: Duration) {
        self.early_pieces.discard_expired(now);
    }

    /// Returns how long the oldest queued task has waited.
    pub fn measure_backlog(&self, now: Duration) -> Duration {
        let own_times = self.own_checks.values().map(|(time, ..)| *time);
        let times = own_times.chain(self.decodings.values().map(|(time, _)| *time));
        now.saturating_sub(times.min().unwrap_or(now))
    }

    /// Returns the current load and the totals.
    pub fn get_status(&self) -> AssemblerStatus {
        let (open_count, early_bytes) = (self.relays.len(), self.early_pieces.get_byte_count());
        AssemblerStatus { open_count, early_bytes, ..self.status }
    }

    /// Queues a task if the relay would have k pieces unless some are invalid.
    fn queue_decoding(&mut self, relay_id: RelayId, now: Duration) {
        let Some(relay) = self.relays.get_mut(&relay_id) else { return };
        let required_count = get_required_piece_count(relay.job.committee.get_validator_count());
        if !relay.has_task && relay.checked.len() + relay.unchecked.len() >= required_count {
            relay.has_task = true;
            self.decodings.insert(relay.priority, (now, relay_id));
        }
    }

    fn evict_relays(&mut self, now: Duration) {
        while self.status.started_bytes > self.limits.max_started_bytes
            && let Some((_, &relay_id)) = self.ids_by_priority.last_key_value()
        {
            let proofs = vec![None; self.relays[&relay_id].job.plan.proof_lengths.len()];
            self.report_end(relay_id, proofs, RelayOutcome::Evicted, now);
        }
    }

    fn report_end(
        &mut self,
        relay_id: RelayId,
        proofs: Vec<Option<Bytes>>,
        outcome: RelayOutcome,
        now: Duration,
    ) {
        let relay = self.remove_relay(relay_id).expect("the callers name an open relay");
        let (round, duration) =
            (relay.job.committee.get_round(), now.saturating_sub(relay.start_time));
        self.outputs.push_back(Output::Ended { round, relay_id, proofs, outcome, duration });
    }

    fn remove_relay(&mut self, relay_id: RelayId) -> Option<Relay> {
        let relay = self.relays.remove(&relay_id)?;
        self.status.started_bytes -= relay.byte_count;
        self.ids_by_priority.remove(&relay.priority);
        self.decodings.remove(&relay.priority);
        if self.ended_ids.insert(relay_id) {
            self.ended_order.push_back(relay_id);
        }
        if self.ended_order.len() > MAX_ENDED_COUNT {
            self.ended_order.pop_front().inspect(|oldest| _ = self.ended_ids.remove(oldest));
        }
        Some(relay)
    }
}
