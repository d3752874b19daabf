//! Selects the proofs of a batch that are relayed, and encodes them.

use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use zkpot_ledger::{Committee, MemberSet, Piece, RelayPlan};
use zkpot_model::MAX_PROOF_LENGTH;
use zkpot_submission::SubmissionMachine;

use super::upload_plan::{UploadConditions, read_windows};
use crate::ConnectionSet;

/// A batch waits at most this long from its start for the handshakes that show the round trip to a quorum.
const MAX_HANDSHAKE_WAIT: Duration = Duration::from_millis(100);
const HANDSHAKE_CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// Uploads that replace relays near the end of the settlement interval start only behind a backlog up to this.
/// Further ones would end too late, and delay the certificates of other batches.
const MAX_SHORT_UPLOAD_TIME: Duration = Duration::from_millis(500);

/// A relay that is about to start.
pub(super) struct Encoding {
    /// Computes the arguments of [`SubmissionMachine::set_relay`].
    pub task: JoinHandle<(RelayPlan, Vec<Piece>)>,
    /// When [`fall_back_to_uploads`] is due, by the machine's clock.
    pub fallback_time: Option<Duration>,
}

/// Returns whether a relay of `proof_length` bytes is possible and faster, as far as is known now.
pub(super) fn should_relay(
    connections: &ConnectionSet,
    committee: &Committee,
    proof_length: usize,
) -> bool {
    proof_length > 0
        && committee.check_batches_admitted().is_ok()
        && UploadConditions::measure(connections, committee)
            .is_relay_faster(proof_length, || read_windows(connections, committee))
}

/// Waits until a quorum's round trips are known. One near validator would otherwise suggest a fast uplink.
pub(super) async fn wait_for_round_trips(
    connections: &ConnectionSet,
    machine: &SubmissionMachine,
    start_time: Instant,
) {
    let committee = machine.get_committee();
    let count_known = || {
        let endpoints = connections.list_round_endpoints(committee);
        endpoints.iter().filter_map(|endpoint| endpoint.get_path().get_round_trip()).count()
    };
    while !machine.get_attempt().get_batch().is_single()
        && start_time.elapsed() < MAX_HANDSHAKE_WAIT
        && count_known() < committee.get_quorum_size()
    {
        sleep(HANDSHAKE_CHECK_INTERVAL).await;
    }
}

/// Reserves the uplink for the batch of `machine`, and starts to encode its proofs if they are relayed. That
/// runs on another thread, so that it delays no other batch.
pub(super) fn plan_upload(
    connections: &ConnectionSet,
    machine: &SubmissionMachine,
    now: Duration,
) -> Option<Encoding> {
    let (committee, batch) = (machine.get_committee(), machine.get_attempt().get_batch());
    if batch.is_single() {
        return None;
    }
    let proofs = machine.iterate_proofs().enumerate();
    let (members, proofs): (Vec<_>, Vec<_>) =
        proofs.filter(|(_, proof)| (1..=MAX_PROOF_LENGTH).contains(&proof.len())).unzip();
    let (members, length) = (MemberSet::from_iter(members), proofs.iter().map(Bytes::len).sum());
    let conditions = UploadConditions::measure(connections, committee);
    let relay_end_time = now + conditions.estimate_relay_time(length);
    let is_upload_short = connections.get_uplink().get_backlog()
        + conditions.compute_reservation(length, false)
        <= MAX_SHORT_UPLOAD_TIME;
    // A longer upload could outlast its notice, so the relay precedes it in any case.
    let fallback_time = (machine.find_fallback_time(conditions.estimate_direct_time(length)))
        .map(|time| if is_upload_short { time } else { time.max(relay_end_time) });
    let is_relayed = committee.check_batches_admitted().is_ok()
        && fallback_time.is_none_or(|time| relay_end_time <= time)
        && conditions.is_relay_faster(length, || read_windows(connections, committee));
    connections
        .get_uplink()
        .reserve_time(conditions.compute_reservation(length, is_relayed), length);
    let (id, validator_count) = (batch.get_id(), committee.get_validator_count());
    let encode = move || zkpot_relay::encode(id, members, &proofs, validator_count);
    is_relayed.then(|| Encoding { task: tokio::task::spawn_blocking(encode), fallback_time })
}

/// Rule B7: uploads the proofs of a relay that has no certificate yet, if the uplink has room for them.
/// Otherwise it returns when to try again by the machine's clock, unless the round is sealed by then.
pub(super) fn fall_back_to_uploads(
    connections: &ConnectionSet,
    machine: &mut SubmissionMachine,
    now: Duration,
) -> Option<Duration> {
    if !machine.is_relay_pending() {
        return None;
    }
    let excess = connections.get_uplink().get_backlog().saturating_sub(MAX_SHORT_UPLOAD_TIME);
    if !excess.is_zero() {
        return Some(now + excess).filter(|time| *time < machine.get_earliest_settlement_time());
    }
    let conditions = UploadConditions::measure(connections, machine.get_committee());
    let duration = conditions.compute_reservation(machine.get_proof_length(), false);
    connections.get_uplink().reserve_time(duration, 0);
    machine.fall_back_to_uploads();
    None
}
