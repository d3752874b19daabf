//! The relays that the host is decoding, and decoded proofs that no request can use yet (rule A10).
//!
//! A relay can outlive its round, so that a validator with a backlog fetches no proof that it is about to
//! decode.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_ledger::{RELAY_TIMEOUT, RelayId, Round, SignedHeader, Transaction, TransactionId};

use crate::context::Context;
use crate::storage::RelayCharges;
use crate::timer::Timer;
use crate::{Effect, MAX_CLIENT_WAIT, Priority};

/// How long after its start a relay is abandoned, even while this validator is behind.
const MAX_RELAY_DURATION: Duration = Duration::from_secs(10);
/// Overdue relays and retained proofs may never be used, so each kind gets only this fraction of
/// `max_pending_proof_bytes`.
const IDLE_MEMORY_DIVISOR: usize = 8;

#[derive(Debug)]
pub(crate) struct Relay {
    pub round: Round,
    pub id: RelayId,
    /// For each member of the plan, its transaction's id and header, if this validator needs the proof.
    pub members: Vec<Option<(TransactionId, SignedHeader)>>,
    pub charges: RelayCharges,
    pub payload_length: usize,
}

impl Relay {
    pub fn iterate_ids(&self) -> impl Iterator<Item = TransactionId> {
        self.members.iter().flatten().map(|(id, _)| *id)
    }
}

/// How the proof of a transaction is being decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DecodingState {
    /// Its pieces are expected.
    Expected,
    /// [`RELAY_TIMEOUT`] has passed, so the proof is also sought elsewhere.
    Overdue,
}

/// A timeout of a relay.
pub(crate) enum RelayTimeout {
    /// These transactions of the round have become [`DecodingState::Overdue`].
    Overdue(Round, Vec<TransactionId>),
    /// The host has been told to end the relay.
    Abandoned(Relay),
}

/// The monotonic time of a relay's start, and its id.
type RelayKey = (Duration, RelayId);

#[derive(Debug, Default)]
pub(crate) struct Relays {
    start_times: BTreeMap<RelayId, Duration>,
    expected: BTreeMap<RelayKey, Relay>,
    overdue: BTreeMap<RelayKey, Relay>,
    members: BTreeSet<(TransactionId, DecodingState, RelayId)>,
    retained_proofs: BTreeMap<(Round, TransactionId), Transaction>,
    payload_byte_count: usize,
    retained_byte_count: usize,
    /// When this validator was last behind.
    last_behind_at: Duration,
}

impl Relays {
    pub fn get_byte_count(&self) -> usize {
        self.payload_byte_count + self.retained_byte_count
    }

    pub fn count_buffered_items(&self) -> usize {
        self.members.len() + self.retained_proofs.len()
    }

    pub fn get_decoding_state(&self, id: &TransactionId) -> Option<DecodingState> {
        let first = self.members.range((*id, DecodingState::Expected, RelayId([0; 32]))..).next();
        first.filter(|(other_id, ..)| other_id == id).map(|(_, state, _)| *state)
    }

    /// Returns the round for which the plan with `relay_id` is being decoded. The id covers no round.
    pub fn find_round(&self, relay_id: RelayId) -> Option<Round> {
        let key = (*self.start_times.get(&relay_id)?, relay_id);
        self.expected.get(&key).or_else(|| self.overdue.get(&key)).map(|relay| relay.round)
    }

    /// No relay with the id of `relay` may be open.
    pub fn insert_relay(&mut self, relay: Relay, now: Duration) {
        self.members.extend(relay.iterate_ids().map(|id| (id, DecodingState::Expected, relay.id)));
        self.payload_byte_count += relay.payload_length;
        self.start_times.insert(relay.id, now);
        self.expected.insert((now, relay.id), relay);
    }

    pub fn remove_relay(&mut self, relay_id: RelayId) -> Option<Relay> {
        let key = (*self.start_times.get(&relay_id)?, relay_id);
        let relay = self.expected.remove(&key).or_else(|| self.overdue.remove(&key))?;
        self.release_relay(&relay);
        Some(relay)
    }

    /// Removes what refers to `relay`, which has been taken from its queue.
    fn release_relay(&mut self, relay: &Relay) {
        self.start_times.remove(&relay.id);
        for id in relay.iterate_ids() {
            self.members.remove(&(id, DecodingState::Expected, relay.id));
            self.members.remove(&(id, DecodingState::Overdue, relay.id));
        }
        self.payload_byte_count -= relay.payload_length;
    }

    pub fn take_retained(&mut self, round: Round, id: TransactionId) -> Option<Transaction> {
        let transaction = self.retained_proofs.remove(&(round, id))?;
        self.retained_byte_count -= transaction.proof.len();
        Some(transaction)
    }

    /// Returns the retained proofs of `round`, which has ended.
    pub fn drain_retained(&mut self, round: Round) -> Vec<(TransactionId, Transaction)> {
        let proofs = self.retained_proofs.extract_if(.., |(other, _), _| *other == round);
        let proofs: Vec<_> = proofs.map(|((_, id), transaction)| (id, transaction)).collect();
        self.retained_byte_count -=
            proofs.iter().map(|(_, entry)| entry.proof.len()).sum::<usize>();
        proofs
    }
}

impl Context {
    /// Returns whether relays may hold `length` more bytes. They get the lower limit, so that payloads
    /// whose pieces never come cannot get a direct upload refused.
    pub fn has_relay_capacity(&self, length: usize) -> bool {
        self.relays.get_byte_count() + length <= self.get_max_proof_bytes(Priority::Demoted)
            && self.has_proof_capacity(length, Priority::Receipt)
    }

    /// Keeps the decoded `transaction` for a request with witnesses or an admission, if there is room.
    pub fn retain_proof(&mut self, id: TransactionId, transaction: Transaction) {
        let Relays { retained_proofs, retained_byte_count, .. } = &mut self.relays;
        let byte_count = *retained_byte_count + transaction.proof.len();
        if byte_count <= self.parameters.max_pending_proof_bytes / IDLE_MEMORY_DIVISOR
            && retained_proofs.insert((transaction.get_header().round, id), transaction).is_none()
        {
            *retained_byte_count = byte_count;
        }
    }

    /// Returns the next timeout of a relay that is due, or sets the timer.
    pub fn poll_relay_timeout(&mut self) -> Option<RelayTimeout> {
        let Self { relays, clock, effects, parameters, input_wait, .. } = self;
        if *input_wait >= MAX_CLIENT_WAIT {
            relays.last_behind_at = clock.get_time();
        }
        if let Some(entry) = relays.overdue.first_entry() {
            let (started_at, relay_id) = *entry.key();
            let needs_memory = relays.payload_byte_count
                > parameters.max_pending_proof_bytes / IDLE_MEMORY_DIVISOR;
            if needs_memory || clock.is_past(started_at + MAX_RELAY_DURATION) {
                let relay = entry.remove();
                relays.release_relay(&relay);
                effects.emit_effect(Effect::EndRelay(relay.round, relay_id));
                return Some(RelayTimeout::Abandoned(relay));
            }
            clock.set_timer(Timer::Relay, started_at + MAX_RELAY_DURATION);
        }
        let entry = relays.expected.first_entry()?;
        // The pieces may be in this validator's own backlog, which an upload would only lengthen.
        let (started_at, _) = *entry.key();
        let due_at = (started_at.max(relays.last_behind_at) + RELAY_TIMEOUT)
            .min(started_at + MAX_RELAY_DURATION);
        if !clock.is_past(due_at) {
            clock.set_timer(Timer::Relay, due_at);
            return None;
        }
        let (key, relay) = entry.remove_entry();
        for id in relay.iterate_ids() {
            relays.members.remove(&(id, DecodingState::Expected, relay.id));
            relays.members.insert((id, DecodingState::Overdue, relay.id));
        }
        let timeout = RelayTimeout::Overdue(relay.round, relay.iterate_ids().collect());
        relays.overdue.insert(key, relay);
        Some(timeout)
    }
}
