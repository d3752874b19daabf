//! Selects the proofs of a batch that are relayed, and encodes them.

use bytes::Bytes;
use tokio::task::JoinHandle;
use zkpot_ledger::{Committee, MemberSet, Piece, RelayPlan};
use zkpot_model::MAX_PROOF_LENGTH;
use zkpot_submission::SubmissionMachine;

use super::upload_plan::{UploadConditions, read_windows};
use crate::ConnectionSet;

/// The task that computes the arguments of [`SubmissionMachine::set_relay`].
pub(super) type Encoding = JoinHandle<(RelayPlan, Vec<Piece>)>;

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

/// Reserves the uplink for the batch of `machine`, and starts to encode its proofs if they are relayed. That
/// runs on another thread, so that it delays no other batch.
pub(super) fn plan_upload(
    connections: &ConnectionSet,
    machine: &SubmissionMachine,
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
    let is_relayed = committee.check_batches_admitted().is_ok()
        && conditions.is_relay_faster(length, || read_windows(connections, committee));
    connections
        .get_uplink()
        .reserve_time(conditions.compute_reservation(length, is_relayed), length);
    let (id, validator_count) = (batch.get_id(), committee.get_validator_count());
    let encode = move || zkpot_relay::encode(id, members, &proofs, validator_count);
    is_relayed.then(|| tokio::task::spawn_blocking(encode))
}
