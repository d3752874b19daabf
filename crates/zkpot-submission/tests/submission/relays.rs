//! Relayed proofs, and their repair by direct uploads (rule B7).

use std::collections::BTreeSet;
use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_ledger::{
    BatchRequest, BatchVoteRequest, Committee, DirectResponse, Ed25519, Intent, MemberSet, Piece,
    RelayPlan,
};
use zkpot_submission::{Event, SubmissionMachine};

use crate::batch_validators::*;
use crate::batches::{check_outcomes, list_intents};
use crate::network::*;

const MEMBERS: MemberSet = MemberSet(0b111);
const QUORUM_SIZE: usize = 21;
const FAULT_LIMIT: usize = 10;
/// From a relayed request's arrival to its vote.
const DECODING_TIME: Duration = Duration::from_millis(40);
/// The handshake, both phases and the relay's hop.
const RECEIPT_TIME: Duration = ROUND_TRIP.saturating_mul(4).saturating_add(DECODING_TIME);
const SECOND: Duration = Duration::from_secs(1);

/// Relays the proofs of `members`, with pieces that hold their own index.
fn add_relay(mut machine: SubmissionMachine, members: MemberSet) -> SubmissionMachine {
    let (root, pieces) = Piece::commit_all((0..31).map(|index| vec![index].into()).collect());
    let (batch_id, proof_lengths) =
        (machine.get_attempt().get_batch().get_id(), vec![100; members.len()]);
    machine.set_relay(RelayPlan { batch_id, members, proof_lengths, root }, pieces);
    machine
}

fn run_relay(network: &Network, answer: impl FnMut(&Call) -> Events) -> Run {
    let machine = add_relay(network.create_batch_machine(), MEMBERS);
    network.run_machine(machine, &get_submitter_key(), answer)
}

fn select_uploaded(request: &BatchVoteRequest) -> MemberSet {
    let members = request.members.iter().filter(|member| member.proof.is_some());
    members.map(|member| usize::from(member.index)).collect()
}

/// Returns the recipient of each request with a proof.
fn list_uploads(run: &Run) -> Vec<usize> {
    let requests = list_vote_requests(run).filter(|(_, each)| !select_uploaded(each).is_empty());
    requests.map(|(index, _)| index).collect()
}

impl Call<'_> {
    fn is_relayed(&self) -> bool {
        matches!(get_request(self), Some(BatchRequest::Vote(request)) if request.relay.is_some())
    }

    /// Answers correctly, and a relayed request only after `delay`.
    fn decode_after(&self, delay: Duration) -> Events {
        delay_events(delay * self.is_relayed().into(), self.answer_members(|_| ACCEPT))
    }

    /// Answers a relayed request with `missing_proof`, and all else correctly.
    fn require_upload(&self) -> Events {
        match self.is_relayed() {
            true => self.refuse_members(MEMBERS, ErrorCode::MissingProof),
            false => self.answer_members(|_| ACCEPT),
        }
    }

    fn ignore_requests(&self) -> Events {
        self.answer_with(Vec::new())
    }
}

#[test]
fn each_validator_gets_its_piece_and_only_the_proofs_outside_the_plan() {
    let network = create_network(4);
    let run = run_relay(&network, |call| call.decode_after(DECODING_TIME));
    assert_eq!(check_outcomes(&network, &run), ["saved"; 4]);
    assert_eq!((run.outcome_time, run.requests.len()), (RECEIPT_TIME, 62));
    for (index, request) in list_vote_requests(&run) {
        assert_eq!(request.relay.as_ref().unwrap().piece.bytes[..], [index as u8]);
        assert_eq!(select_uploaded(request), MemberSet::from_index(3));
    }
}

#[test]
fn a_lone_bank_relays_a_batch_of_one_under_its_own_key() {
    let network = create_network(1);
    let (transaction, committee) = (network.list_members().remove(0), network.committee.clone());
    let start_ms = network.get_start_time_ms();
    let machine = SubmissionMachine::for_lone_batch(
        transaction,
        committee,
        &network.options,
        start_ms,
        [1; 32],
    );
    let (machine, key) = (add_relay(machine, MemberSet::FIRST), &network.consortium.bank_keys[0]);
    let run = network.run_machine(machine, key, |call| call.decode_after(DECODING_TIME));
    assert_eq!(check_outcomes(&network, &run), ["saved"]);
    assert_eq!((run.outcome_time, list_uploads(&run)), (RECEIPT_TIME, vec![]));
}

#[test]
fn the_voters_get_the_certificate_before_the_silent_validators() {
    let run = run_relay(&create_network(3), |call| match call.index {
        ..FAULT_LIMIT => call.ignore_requests(),
        _ => call.decode_after(DECODING_TIME),
    });
    let recipients = Vec::from_iter(run.requests[31..].iter().map(|(_, index, _)| *index));
    assert_eq!(recipients.len(), 31);
    assert!(recipients.is_sorted_by_key(|index| *index < FAULT_LIMIT), "{recipients:?}");
}

#[test]
fn liars_get_no_upload_while_the_correct_validators_decode_slowly() {
    let network = create_network(3);
    let run = run_relay(&network, |call| match call.index {
        ..FAULT_LIMIT => call.require_upload(),
        index => call.decode_after(5 * SECOND + SECOND / 20 * index as u32),
    });
    assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
    assert_eq!(list_uploads(&run), [0; 0]);
}

#[test]
fn validators_that_decode_after_their_missing_proof_get_no_upload() {
    let network = create_network(3);
    let run = run_relay(&network, |call| {
        let refusal =
            if call.index < 17 && call.is_relayed() { call.require_upload() } else { vec![] };
        [refusal, call.decode_after(3 * SECOND + SECOND / 100 * (31 - call.index as u32))].concat()
    });
    assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
    assert_eq!(list_uploads(&run), [0; 0]);
}

#[test]
fn a_repair_uploads_only_what_a_quorum_lacks() {
    let network = create_network(3);
    for (paused_count, missing_count, expected_count) in
        [(10, 1, 1), (4, 9, 3), (0, 31, 21), (10, 21, 21)]
    {
        let run = run_relay(&network, |call| match call.index.checked_sub(paused_count) {
            None => call.ignore_requests(),
            Some(index) if index < missing_count => call.require_upload(),
            Some(_) => call.decode_after(DECODING_TIME),
        });
        assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
        let uploads = list_uploads(&run);
        assert_eq!(uploads.len(), expected_count, "{paused_count} {missing_count}");
        assert!(
            uploads
                .iter()
                .all(|index| (paused_count..paused_count + missing_count).contains(index))
        );
        let max_delay =
            if missing_count >= QUORUM_SIZE { ROUND_TRIP } else { ROUND_TRIP + SECOND / 2 };
        assert!(run.outcome_time <= RECEIPT_TIME + max_delay, "{:?}", run.outcome_time);
    }
}

#[test]
fn liars_that_ignore_their_uploads_delay_a_repair_by_a_few_waves() {
    let network = create_network(3);
    for correct_index in 0..=FAULT_LIMIT {
        let run = run_relay(&network, |call| match call.index {
            index if index > FAULT_LIMIT => call.decode_after(DECODING_TIME),
            index if index == correct_index || call.is_relayed() => call.require_upload(),
            _ => call.ignore_requests(),
        });
        assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
        let uploads = list_uploads(&run);
        assert_eq!(BTreeSet::from_iter(&uploads).len(), uploads.len());
        assert!(run.outcome_time < RECEIPT_TIME + 3 * SECOND, "{:?}", run.outcome_time);
    }
}

#[test]
fn a_false_vote_on_a_connection_that_has_closed_replaces_no_upload() {
    let (network, mut liars) = (create_network(3), BTreeSet::new());
    let run = run_relay(&network, |call| match call.index {
        index if index > FAULT_LIMIT => call.decode_after(DECODING_TIME),
        FAULT_LIMIT => call.require_upload(),
        index if call.is_relayed() && liars.insert(index) => {
            let mut events = call.return_vote(MEMBERS, MemberSet::EMPTY);
            if let (_, Event::Response(_, Ok(DirectResponse::Batch(response)))) = &mut events[0] {
                response.vote.as_mut().unwrap().signature.0[0] ^= 1;
            }
            [events, reset_connection()].concat()
        }
        _ => call.ignore_requests(),
    });
    assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
    assert_eq!(list_uploads(&run), [FAULT_LIMIT]);
}

#[test]
fn from_four_seconds_after_the_deadline_a_repair_is_complete_at_once() {
    let network = Network { remaining_ms: 200, ..create_network(3) };
    let run = run_relay(&network, |call| match call.index {
        ..=FAULT_LIMIT => call.require_upload(),
        _ => call.decode_after(4 * SECOND),
    });
    assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
    assert_eq!(run.outcome_time, 5 * ROUND_TRIP + 4 * SECOND);
    assert_eq!(list_uploads(&run).len(), FAULT_LIMIT + 1);
}

#[test]
fn a_request_after_a_reconnect_has_the_piece_again() {
    let (network, mut reset_validators) = (create_network(3), BTreeSet::new());
    let run = run_relay(&network, |call| {
        match call.is_relayed() && reset_validators.insert(call.index) {
            true => reset_connection(),
            false => call.decode_after(DECODING_TIME),
        }
    });
    assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
    assert_eq!(list_vote_requests(&run).filter(|(_, each)| each.relay.is_some()).count(), 62);
    assert_eq!(list_uploads(&run), [0; 0]);
}

#[test]
fn a_validator_that_still_decodes_gets_no_withdrawal() {
    let network = Network { remaining_ms: 200, ..create_network(3) };
    let run = run_relay(&network, |call| match call.index {
        0 => call.decode_after(DECODING_TIME),
        1..=FAULT_LIMIT => call.decode_after(2 * SECOND),
        _ => call.answer_members(|_| Treatment::RequireWitnesses),
    });
    assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
    let withdrawals = Vec::from_iter(list_intents(&run, Intent::Withdraw));
    let validators = &network.consortium.settings.validators;
    assert!(withdrawals.iter().all(|(time, signed)| {
        *time > 2 * SECOND || signed.validator == validators[0].public_key
    }));
    // The vote that completes the witnesses stays open.
    assert_eq!((withdrawals.len(), list_uploads(&run)), (FAULT_LIMIT, vec![]));
}

#[test]
fn no_vote_is_withdrawn_while_repairs_can_complete_the_witnesses() {
    let network = Network { remaining_ms: 200, ..create_network(3) };
    let run = run_relay(&network, |call| match call.index {
        0 => call.decode_after(DECODING_TIME),
        1..=FAULT_LIMIT => call.require_upload(),
        _ => call.answer_members(|_| Treatment::RequireWitnesses),
    });
    assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
    assert_eq!(list_intents(&run, Intent::Withdraw).count(), 0);
}

#[test]
fn silent_validators_do_not_delay_the_withdrawal_of_a_minority_vote() {
    let network =
        Network { remaining_ms: 200, absence_time: Some(9 * SECOND), ..create_network(3) };
    let run = run_relay(&network, |call| match call.index {
        0 => call.decode_after(DECODING_TIME),
        1..=FAULT_LIMIT => call.ignore_requests(),
        _ => call.answer_members(|_| Treatment::RequireWitnesses),
    });
    assert_eq!(check_outcomes(&network, &run), ["late"; 3]);
    let (time, _) = list_intents(&run, Intent::Withdraw).next().unwrap();
    assert_eq!(time, 3 * ROUND_TRIP + DECODING_TIME);
}

#[test]
fn repaired_votes_become_the_witnesses_of_late_validators() {
    let network = Network { remaining_ms: 200, ..create_network(3) };
    let run = run_relay(&network, |call| match call.index {
        ..=FAULT_LIMIT => call.require_upload(),
        21.. => call.ignore_requests(),
        _ => call.answer_members(|_| Treatment::RequireWitnesses),
    });
    assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
    assert_eq!(list_intents(&run, Intent::Withdraw).count(), 0);
}

#[test]
fn members_that_are_missing_are_renewed_and_finally_withdrawn_and_refused() {
    let mut network = create_network(3);
    network.options.timeout = Some(5 * SECOND);
    let run = run_relay(&network, |call| match call.index {
        ..QUORUM_SIZE if call.index > 0 => call.require_upload(),
        _ => call.ignore_requests(),
    });
    assert_eq!(check_outcomes(&network, &run), ["overloaded"; 3]);
    assert_eq!((list_intents(&run, Intent::Renew).count(), list_uploads(&run)), (40, vec![]));
    assert_eq!(list_intents(&run, Intent::Withdraw).count(), 31);
}

#[test]
fn pieces_for_an_outdated_committee_are_replaced_by_uploads() {
    let network = create_network(3);
    let mut settings = network.consortium.settings.clone();
    settings.validators.rotate_left(1);
    let configuration = zkpot_ledger::Configuration::try_from(settings).unwrap();
    let stale_network = Network {
        committee: Committee::new(1, configuration.into(), &Ed25519),
        ..create_network(3)
    };
    let machine = add_relay(stale_network.create_batch_machine(), MEMBERS);
    let run = network.run_machine(machine, &get_submitter_key(), |call| call.require_upload());
    assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
}
