//! Batches, whose members share their requests and have their own outcomes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zkpot_api::ErrorCode;
use zkpot_ledger::claims::Vote;
use zkpot_ledger::{
    Batch, BatchCertificate, BatchRequest, BatchResponse, BatchVote, ConfigurationChain,
    DirectRequest, Ed25519, Intent, MemberSet, SignedBatchIntent,
};
use zkpot_submission::{Action, SubmitOutcome};

use crate::batch_validators::Treatment::*;
use crate::batch_validators::*;
use crate::network::*;

const RECEIPT_TIME: Duration = ROUND_TRIP.saturating_mul(4);
const FAULT_LIMIT: usize = 10;

/// Checks each receipt, and that no refused member can be certified. Returns the outcomes' names.
#[track_caller]
pub fn check_outcomes(network: &Network, run: &Run) -> Vec<&'static str> {
    let chain = ConfigurationChain::new(network.consortium.build_genesis(), &Ed25519);
    let disclosed_votes = Vec::from_iter(run.requests.iter().flat_map(|(_, _, request)| {
        match BatchRequest::from(request.clone()) {
            BatchRequest::Vote(request) => request.witnesses,
            BatchRequest::Admission(request) => {
                request.admissions.iter().flat_map(|each| each.certificate.votes.clone()).collect()
            }
            BatchRequest::Intent(_) => Vec::new(),
        }
    }));
    for (index, ((outcome, _), member)) in
        run.outcomes.iter().zip(network.list_members()).enumerate()
    {
        match outcome {
            SubmitOutcome::Saved(proof) => {
                assert_eq!(proof.verify(&chain), Ok(member.get_header()))
            }
            SubmitOutcome::Refused(error) if error.code != ErrorCode::InvalidProof => {
                let votes = disclosed_votes.iter().filter(|vote| vote.stored.contains(index));
                let signers = BTreeSet::from_iter(votes.map(|vote| vote.signer));
                let is_settled = network.absence_time.is_some();
                assert!(is_settled || signers.len() <= FAULT_LIMIT, "member {index}: {signers:?}");
            }
            _ => {}
        }
    }
    run.outcomes.iter().map(|(outcome, _)| get_outcome_name(outcome)).collect()
}

pub fn list_intents(
    run: &Run,
    intent: Intent,
) -> impl Iterator<Item = (Duration, &SignedBatchIntent)> {
    run.requests.iter().filter_map(move |(time, _, request)| match request {
        DirectRequest::Batch(BatchRequest::Intent(signed)) if signed.intent == intent => {
            Some((*time, signed))
        }
        _ => None,
    })
}

#[test]
fn sixty_four_members_need_two_requests_for_each_validator() {
    let network = create_network(64);
    let run = network.run_batch(|call| call.answer_members(|_| ACCEPT));
    assert_eq!(check_outcomes(&network, &run), ["saved"; 64]);
    assert_eq!((run.requests.len(), run.exit_time), (2 * 31, RECEIPT_TIME));
}

#[test]
fn a_failing_or_slow_member_delays_no_other_in_an_exact_quorum() {
    let network = create_network(3);
    for (treatment, expected) in [
        (RejectProof, "invalid_proof"),
        (Refuse(ErrorCode::InvalidSignature), "invalid_signature"),
        (Refuse(ErrorCode::SubmissionLimit), "submission_limit"),
        (Refuse(ErrorCode::Late), "late"),
        (Refuse(ErrorCode::Overloaded), "overloaded"),
        (Verify(Duration::from_secs(7)), "saved"),
        (Demote(Duration::from_secs(7)), "saved"),
    ] {
        let run = network.run_batch(|call| match call.index {
            0..10 => Vec::new(),
            _ => call.answer_members(|index| if index == 1 { treatment } else { ACCEPT }),
        });
        assert_eq!(check_outcomes(&network, &run), ["saved", expected, "saved"]);
        assert_eq!([run.outcomes[0].1, run.outcomes[2].1], [RECEIPT_TIME; 2], "{treatment:?}");
        let proof_counts =
            list_vote_requests(&run).filter(|(_, request)| request.members.len() > 1);
        assert_eq!(proof_counts.count(), 21, "{treatment:?}");
    }
}

#[test]
fn a_refusal_waits_until_the_other_members_are_certified() {
    let (network, delay) = (create_network(2), Duration::from_secs(3));
    let run = network.run_batch(|call| {
        call.answer_members(|index| [Refuse(ErrorCode::SubmissionLimit), Demote(delay)][index])
    });
    assert_eq!(check_outcomes(&network, &run), ["submission_limit", "saved"]);
    assert_eq!(run.outcome_time, 3 * ROUND_TRIP + delay);
}

#[test]
fn a_member_is_unknown_if_another_members_certificate_discloses_over_f_of_its_votes() {
    for (voter_count, absence_time, expected) in [
        (10, None, "submission_limit"),
        (11, None, "unknown"),
        (11, Some(Duration::from_secs(2)), "submission_limit"),
    ] {
        let remaining_ms = if absence_time.is_some() { 200 } else { 30_000 };
        let network = Network { remaining_ms, absence_time, ..create_network(2) };
        let run = network.run_batch(|call| {
            let is_refused = |index| index == 0 && call.index >= voter_count;
            let refusal = Refuse(ErrorCode::SubmissionLimit);
            call.answer_members(|index| if is_refused(index) { refusal } else { ACCEPT })
        });
        assert_eq!(check_outcomes(&network, &run), [expected, "saved"], "{voter_count}");
        assert!(Some(run.outcome_time) >= absence_time);
        let mut withdrawals = list_intents(&run, Intent::Withdraw).peekable();
        assert!(withdrawals.peek().is_some());
        assert!(withdrawals.all(|(_, signed)| signed.members == MemberSet::FIRST));
    }
}

#[test]
fn nothing_is_disclosed_after_a_refusal() {
    // Member 1 is exposed by its witnesses, and has lost its quorum when member 0 is refused. The liars'
    // later votes would then certify it, and disclose 20 votes for member 0.
    let network = Network { remaining_ms: 100, ..create_network(2) };
    let run = network.run_batch(|call| match (call.index, get_request(call)) {
        (0..10, Some(BatchRequest::Vote(_))) => {
            let both = MemberSet(0b11);
            let votes = delay_events(Duration::from_secs(1), call.return_vote(both, both));
            [call.refuse_members(both, ErrorCode::SubmissionLimit), votes].concat()
        }
        (10..20, _) => call.answer_members(|_| ACCEPT),
        (20, _) => call.answer_members(|index| [Refuse(ErrorCode::SubmissionLimit), ACCEPT][index]),
        _ => call.answer_members(|_| Refuse(ErrorCode::Late)),
    });
    let outcomes = check_outcomes(&network, &run);
    assert!(matches!(run.outcome, SubmitOutcome::Refused(_)), "{outcomes:?}");
    assert_eq!(outcomes[1], "unknown");
}

#[test]
fn each_late_member_gets_its_own_witnesses() {
    let network = Network { remaining_ms: 1_000, ..create_network(3) };
    let run = network.run_batch(|call| match call.index {
        0..10 => Vec::new(),
        // Member 1 is late at validators 10 to 19, and member 2 at validators 21 to 30.
        validator => call.answer_members(|index| match (index, validator) {
            (1, ..20) | (2, 21..) => RequireWitnesses,
            _ => ACCEPT,
        }),
    });
    assert_eq!(check_outcomes(&network, &run), ["saved"; 3]);
    assert_eq!(run.outcome_time, RECEIPT_TIME);
    assert!(run.outcomes.iter().all(|(_, time)| *time <= 6 * ROUND_TRIP), "{:?}", run.exit_time);
}

#[test]
fn votes_that_are_disjoint_in_opposite_orders_certify_both_members() {
    let network = create_network(2);
    let run = network.run_batch(|call| match call.index {
        0..10 => Vec::new(),
        // Its one vote completes the quorums of both members at once.
        30 if call.time < 3 * ROUND_TRIP => call.answer_members(|_| Demote(Duration::from_secs(2))),
        _ if call.time >= 3 * ROUND_TRIP => call.answer_members(|_| ACCEPT),
        validator => call.answer_members(|index| {
            if index == validator % 2 { ACCEPT } else { Refuse(ErrorCode::Overloaded) }
        }),
    });
    assert_eq!(check_outcomes(&network, &run), ["saved"; 2]);
}

#[test]
fn a_repetition_has_only_the_proofs_that_the_validator_lacks() {
    let network = create_network(2);
    for has_restarted in [false, true] {
        let run = network.run_batch(|call| match (call.index, get_request(call)) {
            (0..10, _) => Vec::new(),
            (30, Some(BatchRequest::Vote(_))) if call.time < 3 * ROUND_TRIP => {
                [call.return_vote(MemberSet::FIRST, MemberSet::EMPTY), reset_connection()].concat()
            }
            (30, Some(BatchRequest::Vote(request))) if has_restarted => {
                let has_proof =
                    |index| request.members.iter().any(|m| m.index == index && m.proof.is_some());
                let refusal = Refuse(ErrorCode::MissingProof);
                call.answer_members(|index| if has_proof(index as u8) { ACCEPT } else { refusal })
            }
            (29, _) => call.answer_members(|_| Demote(Duration::from_secs(3))),
            _ => call.answer_members(|_| ACCEPT),
        });
        assert_eq!(check_outcomes(&network, &run), ["saved"; 2]);
        let requests = list_vote_requests(&run).filter(|(index, _)| *index == 30);
        let proofs = Vec::from_iter(requests.map(|(_, request)| {
            Vec::from_iter(request.members.iter().filter(|m| m.proof.is_some()).map(|m| m.index))
        }));
        assert_eq!(proofs, [vec![0, 1], vec![1], vec![0]][..2 + usize::from(has_restarted)]);
    }
}

#[test]
fn the_certificate_of_another_batch_yields_a_receipt_after_the_deadline() {
    let network = Network { remaining_ms: -1, ..create_network(2) };
    let transaction_id = network.list_members()[1].get_header().compute_id();
    let batch = Batch::from(Vote { transaction_id, attempt_id: [9; 32].into() });
    let (committee, first) = (&network.committee, MemberSet::FIRST);
    let keys = network.consortium.validator_keys.iter();
    let votes = keys.map(|key| BatchVote::sign(key, committee, &batch, first, first).unwrap());
    let certificate =
        Arc::new(BatchCertificate::assemble(committee, &batch, first, votes).unwrap().0);
    let run = network.run_batch(|call| match get_request(call) {
        Some(BatchRequest::Vote(_)) => {
            let certificates = vec![Arc::clone(&certificate)];
            let response =
                call.return_batch_response(BatchResponse { certificates, ..Default::default() });
            [response, call.refuse_members(first, ErrorCode::Late)].concat()
        }
        _ => call.answer_members(|_| ACCEPT),
    });
    let outcomes =
        Vec::from_iter(run.outcomes.iter().map(|(outcome, _)| get_outcome_name(outcome)));
    assert_eq!(outcomes, ["late", "saved"]);
}

#[test]
fn a_member_whose_outcome_validators_leave_to_the_record_is_looked_up_at_once() {
    let network =
        Network { remaining_ms: -1, absence_time: Some(Duration::ZERO), ..create_network(1) };
    let run = network.run_batch(|call| call.answer_members(|_| Refuse(ErrorCode::OutcomeUnknown)));
    assert_eq!((run.get_outcome_name(), run.outcome_time), ("late", 3 * ROUND_TRIP));
}

#[test]
fn liars_that_add_one_member_at_a_time_cause_few_certificates() {
    let network = create_network(64);
    let step = Duration::from_millis(1);
    let run = network.run_batch(|call| match call.index {
        0..10 => call.answer_members(|index| Demote(step * index as u32)),
        10..21 => call.answer_members(|_| ACCEPT),
        _ => call.answer_members(|_| Demote(64 * step)),
    });
    assert_eq!(check_outcomes(&network, &run), ["saved"; 64]);
    assert!(run.requests.len() <= (1 + 5) * 31, "{}", run.requests.len());
}

/// Answers with signatures and refusals for random sets of members, at random times.
fn lie_at_random(call: &Call, rng: &mut StdRng) -> Events {
    let Some(request) = get_request(call) else { return call.answer_with(Vec::new()) };
    let codes = [ErrorCode::Late, ErrorCode::InvalidProof, ErrorCode::MissingProof];
    let draw_answer = |_| {
        let members = MemberSet(rng.random()) & request.get_batch().get_members();
        let mut events = match (&request, rng.random_range(0..4)) {
            (_, 0) => call.refuse_members(members, *codes.choose(rng).unwrap()),
            (BatchRequest::Vote(_), _) => {
                call.return_vote(members, members & MemberSet(rng.random()))
            }
            _ => call.return_ack(members),
        };
        if let [(_, zkpot_submission::Event::Response(_, Ok(response)))] = &mut events[..]
            && let zkpot_ledger::DirectResponse::Batch(response) = response
            && rng.random_bool(0.1)
        {
            response.vote.iter_mut().for_each(|vote| vote.signature.0[0] ^= 1);
            response.ack.iter_mut().for_each(|ack| ack.signature.0[0] ^= 1);
        }
        delay_events(Duration::from_millis(rng.random_range(0..60)), events)
    };
    (0..4).flat_map(draw_answer).collect()
}

#[test]
fn liars_with_random_bitmaps_cost_no_valid_member_and_void_no_refusal() {
    const MEMBER_COUNT: usize = 6;
    let (network, mut names) = (create_network(MEMBER_COUNT), BTreeSet::new());
    for seed in 0..40 {
        let mut rng = StdRng::seed_from_u64(seed);
        // For each member: how some of the 21 correct validators treat it, and their number.
        let refusals = [RequireWitnesses, Refuse(ErrorCode::SubmissionLimit)];
        let members: [_; MEMBER_COUNT] = std::array::from_fn(|_| match rng.random_range(0..4) {
            0 => (RejectProof, 21),
            1 => (Demote(Duration::from_millis(rng.random_range(0..200))), 21),
            _ => (*refusals.choose(&mut rng).unwrap(), rng.random_range(0..=21)),
        });
        let run = network.run_batch(|call| match call.index {
            0..10 => lie_at_random(call, &mut rng),
            validator => call.answer_members(|index| {
                let (treatment, count) = members[index];
                if (validator + 5 * index) % 21 < count { treatment } else { ACCEPT }
            }),
        });
        for (name, member) in check_outcomes(&network, &run).into_iter().zip(members) {
            match member {
                (RejectProof, _) => assert_eq!(name, "invalid_proof", "seed {seed}"),
                (Demote(_), _) | (RequireWitnesses, ..=FAULT_LIMIT) | (_, 0) => {
                    assert_eq!(name, "saved", "seed {seed}: {member:?}")
                }
                _ => _ = names.insert(name),
            }
        }
    }
    assert!(names.is_superset(&["saved", "unknown", "submission_limit"].into()), "{names:?}");
}

#[test]
fn a_renewal_names_the_validators_that_have_answered_while_a_quorum_can_be_expected() {
    let network = create_network(2);
    let run = network.run_batch(|call| match call.index {
        0..11 => call.answer_with(Vec::new()),
        _ => call.answer_members(|_| ACCEPT),
    });
    let renewals = Vec::from_iter(list_intents(&run, Intent::Renew));
    for (time, signed) in &renewals {
        // The deadline is at 30 s, and rule A2 accepts a first contact for 2 s more.
        let expected = if time.as_secs() < 32 { 11..31 } else { 0..0 };
        assert_eq!(signed.answered, Some(expected.collect()), "{time:?}");
    }
    assert!(renewals.last().unwrap().0.as_secs() > 40);
    assert_eq!(check_outcomes(&network, &run), ["no_quorum"; 2]);
}

#[test]
fn an_abandoned_member_is_unknown_and_leaves_the_requests() {
    let network = create_network(2);
    let mut machine = network.create_batch_machine();
    machine.abandon_member(0, Duration::ZERO);
    let expected =
        Action::Finish { member_index: 0, outcome: SubmitOutcome::Unknown { refusal: None } };
    assert_eq!(machine.poll_action(&get_submitter_key(), Duration::ZERO), expected);
    let run =
        network.run_machine(machine, &get_submitter_key(), |call| call.answer_members(|_| ACCEPT));
    assert_eq!((run.get_outcome_name(), run.outcome_time), ("saved", RECEIPT_TIME));
    assert!(list_vote_requests(&run).all(|(_, request)| request.members[0].index == 1));
}

/// The round is final at one validator of an exact quorum, which therefore gives no ack.
#[test]
fn one_reference_to_the_record_after_the_deadline_makes_a_certified_member_read_it() {
    for (remaining_ms, is_read_at_once) in [(200, true), (30_000, false)] {
        let network =
            Network { remaining_ms, absence_time: Some(Duration::ZERO), ..create_network(1) };
        let run = network.run_batch(|call| match (call.index, get_request(call)) {
            (0..FAULT_LIMIT, _) => Vec::new(),
            (FAULT_LIMIT, Some(BatchRequest::Admission(_))) => {
                call.refuse_members(MemberSet::FIRST, ErrorCode::OutcomeUnknown)
            }
            _ => call.answer_members(|_| ACCEPT),
        });
        assert_eq!(run.outcome_time == RECEIPT_TIME, is_read_at_once, "{:?}", run.outcome_time);
    }
}
