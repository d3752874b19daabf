//! What every part of a replica shares.

use std::sync::Arc;
use std::time::Duration;

use zkpot_ledger::{
    BenchmarkDigest, BootId, Claim, Committee, PublicKey, Round, SignatureScheme, Signed, Signer,
};
use zkpot_model::Statement;

use crate::clock::{Clock, Timeout};
use crate::effects::EffectQueue;
use crate::peers::Peers;
use crate::phase::ReplicaPhase;
use crate::relays::Relays;
use crate::verification::Verifications;
use crate::{Checker, Parameters, Priority, Timestamp};

/// First submissions get `max_pending_proof_bytes` for each this many banks, by default 128 KiB a bank.
/// A refused proof is uploaded again each second, so a round's proofs must fit. See `journal/next-limits.md`.
const BANKS_PER_PROOF_LIMIT: usize = 4_096;

/// Who a replica is during one run of its process.
#[derive(Clone)]
pub struct Identity {
    /// The validator's key.
    pub signer: Arc<dyn Signer>,
    /// Verifies the signatures of all keys.
    pub scheme: &'static dyn SignatureScheme,
    /// A random value that no earlier run of this validator has used.
    pub boot_id: BootId,
}

pub(crate) struct Context {
    pub identity: Identity,
    pub own_key: PublicKey,
    pub parameters: Parameters,
    pub checker: Checker,
    pub clock: Clock,
    pub effects: EffectQueue,
    pub peers: Peers,
    pub verifications: Verifications,
    pub relays: Relays,
    pub phase: ReplicaPhase,
    /// The banks of the last final state's configuration.
    pub bank_count: usize,
    /// The last round that this validator may sign for once it is not recovering (rules R4 and R8).
    pub max_signing_round: Round,
    /// The arrival time of the oldest client request that the host has yet to pass.
    pub request_backlog: Option<Timestamp>,
    /// How long clients have recently waited for the host. It is at least
    /// [`MAX_CLIENT_WAIT`](crate::MAX_CLIENT_WAIT) after a stall of the process, and while they wait for a
    /// jump of the clock (rule S8).
    pub input_wait: Duration,
    pub is_proof_length_valid: Box<ProofLengthCheck>,
}

/// Returns whether a proof of the statement on this benchmark can have this many bytes.
type ProofLengthCheck = dyn Fn(BenchmarkDigest, &Statement, usize) -> bool + Send + Sync;

impl Context {
    pub fn new(identity: Identity, parameters: Parameters, now: Timestamp) -> Self {
        let own_key = identity.signer.get_public_key();
        Self {
            own_key,
            checker: Checker::new(identity.scheme, own_key),
            clock: Clock::new(now, &parameters),
            effects: EffectQueue::new(own_key),
            peers: Peers::new(own_key, identity.boot_id, &parameters),
            verifications: Verifications::default(),
            relays: Relays::default(),
            phase: ReplicaPhase::Recovering,
            bank_count: 0,
            max_signing_round: 0,
            request_backlog: None,
            input_wait: Duration::ZERO,
            is_proof_length_valid: Box::new(|_, _, _| true),
            identity,
            parameters,
        }
    }

    /// Returns whether the recovery of `round` has ended.
    pub fn has_recovered(&self, round: Round) -> bool {
        !self.phase.is_recovering() && round <= self.max_signing_round
    }

    /// Signs `claim`, unless this validator is recovering (rule R3) or outside `committee` (V2).
    pub fn sign_claim<C: Claim>(&self, committee: &Committee, claim: C) -> Option<Signed<C>> {
        if !self.has_recovered(committee.get_round()) {
            return None;
        }
        let signed = committee.sign_claim(self.identity.signer.as_ref(), claim)?.into_inner();
        self.checker.add_own_signature(committee.extract_signature(&signed).ok()?);
        Some(signed)
    }

    /// Returns whether `key` is unsuspected, or was suspected less than `quorum_grace_period` ago.
    pub fn may_answer(&self, key: &PublicKey) -> bool {
        let is_recent = |start| self.clock.get_time() < start + self.parameters.quorum_grace_period;
        self.peers.get_suspicion_start(key).is_none_or(is_recent)
    }

    /// Returns whether a write has exceeded its timeout (rule F1). Heartbeats bound the time until
    /// the next evaluation.
    pub fn is_disk_stalled(&self) -> bool {
        let is_overdue = |start| self.clock.get_time() >= start + self.parameters.write_timeout;
        self.effects.get_write_start().is_some_and(is_overdue)
    }

    /// Returns how long a quorum takes to answer with a signature, if its disks are like this one's.
    pub fn get_step_latency(&self) -> Duration {
        self.peers.get_quorum_round_trip() + self.effects.get_write_latency()
    }

    /// Returns how long to wait for something that peers send unasked.
    pub fn get_retry_interval(&self) -> Timeout {
        Timeout { constant: self.parameters.retry_interval, latency: 4 * self.get_step_latency() }
    }

    /// Returns how long to wait for a reply that a peer reads from its disk.
    pub fn get_request_timeout(&self) -> Timeout {
        Timeout { constant: self.parameters.request_timeout, latency: 8 * self.get_step_latency() }
    }

    /// Returns the limit on held proofs for one of `priority`. The lower priorities get half of the
    /// least one, so that their backlog cannot get a first submission refused (rule A8).
    pub fn get_max_proof_bytes(&self, priority: Priority) -> usize {
        let base_limit = self.parameters.max_pending_proof_bytes;
        if priority != Priority::Receipt {
            return base_limit / 2;
        }
        base_limit.max((base_limit / BANKS_PER_PROOF_LIMIT).saturating_mul(self.bank_count))
    }

    /// Returns the bytes of the proofs that await their pieces, a request or a verdict.
    fn count_proof_bytes(&self) -> usize {
        self.verifications.get_proof_bytes() + self.relays.get_byte_count()
    }

    /// Returns whether `length` more bytes of proofs may await a verdict.
    pub fn has_proof_capacity(&self, length: usize, priority: Priority) -> bool {
        self.count_proof_bytes() + length <= self.get_max_proof_bytes(priority)
    }

    /// Returns whether the proofs that await a verdict fill over half of their lowest limit.
    pub fn is_near_proof_limit(&self) -> bool {
        self.count_proof_bytes() > self.get_max_proof_bytes(Priority::Demoted) / 2
    }

    /// Returns whether more admitted proofs may be fetched. Reports wait for them, so they have a
    /// share that the clients' proofs cannot occupy.
    pub fn has_backfill_capacity(&self) -> bool {
        self.has_proof_capacity(0, Priority::Backfill)
            || self.verifications.count_backfill_bytes()
                < self.parameters.max_pending_proof_bytes / 16
    }

    /// Charges `peer` for a request with a large reply, and returns whether to serve it (rule R7).
    pub fn charge_request(&mut self, peer: PublicKey) -> bool {
        self.peers.charge_request(peer, self.clock.get_time())
    }
}
