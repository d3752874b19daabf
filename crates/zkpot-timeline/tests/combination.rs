//! The combination of 100 timelines, of which a third are extreme, missing or forged.

use std::ops::Range;

use strum::VariantArray;
use zkpot_api::{
    AckLatency, Conflict, OpenVote, PeerTimes, PhaseTimes, ProposalState, RelayActivity,
    RoundClaim, RoundTimeline, SignedClaim, ViewTimeline, Wait,
};
use zkpot_ledger::claims::{Finalize, Nullify};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Committee, Ed25519, RecordHash, Signer};
use zkpot_timeline::{CauseKind, RangeSummary, RoundReport, RoundTimelines};

const VALIDATOR_COUNT: usize = 100;
const CORRECT: Range<usize> = 0..67;
const LIARS: Range<usize> = 67..100;

/// Returns a timeline in which every step and arrival has `time_ms`, except for the `late` peers'.
fn create_timeline(time_ms: u32, late: Range<usize>) -> RoundTimeline {
    let time = Some(time_ms);
    let get_arrival =
        |index| Some(time_ms.saturating_add(if late.contains(&index) { 800 } else { 0 }));
    let column: Vec<_> = (0..VALIDATOR_COUNT).map(get_arrival).collect();
    RoundTimeline {
        round: 1,
        observed_ms: time_ms,
        phases: PhaseTimes {
            closed_ms: time,
            sealed_ms: time,
            notarized_ms: time,
            decided_ms: time,
            reported_ms: time,
            ..PhaseTimes::default()
        },
        peers: PeerTimes { closed_ms: column.clone(), decided_ms: column, ..PeerTimes::default() },
        ..RoundTimeline::default()
    }
}

fn combine_timelines(
    get_timeline: impl Fn(&TestConsortium, usize) -> Option<RoundTimeline>,
) -> RoundReport {
    let consortium = TestConsortium::new(1, VALIDATOR_COUNT, 2);
    let mut timelines =
        RoundTimelines::new(Committee::new(1, consortium.build_genesis(), &Ed25519));
    for (index, key) in consortium.validator_keys.iter().enumerate() {
        if let Some(timeline) = get_timeline(&consortium, index) {
            timelines.insert_timeline(&key.get_public_key(), timeline);
        }
    }
    timelines.build_report()
}

fn list_names(indexes: Range<usize>) -> Vec<String> {
    indexes.map(|index| format!("validator-{index}")).collect()
}

#[test]
fn extreme_timelines_of_f_liars_move_no_result_and_name_only_themselves() {
    let report = combine_timelines(|consortium, index| {
        if CORRECT.contains(&index) {
            return Some(create_timeline(300, 0..0));
        }
        let (sender, max) = (consortium.bank_keys[0].get_public_key(), u32::MAX);
        let view = |proposer| ViewTimeline {
            proposer,
            started_ms: max,
            proposal: ProposalState::Invalid,
            is_timed_out: true,
            ..ViewTimeline::default()
        };
        Some(RoundTimeline {
            waits_ms: Wait::VARIANTS
                .iter()
                .filter(|wait| **wait > Wait::Recovery)
                .map(|wait| (*wait, max))
                .collect(),
            ack_latency: AckLatency { count: max, median_ms: max, p99_ms: max },
            open_votes: vec![OpenVote { sender, until_ms: max }; 1_000],
            views: [0, 1, u16::MAX].map(view).repeat(1_000),
            peers: PeerTimes {
                suspected_ms: vec![Some(max); index * 2 - 100],
                ..PeerTimes::default()
            },
            ..create_timeline(max, 0..0)
        })
    });
    assert_eq!((report.report_delay_ms, &report.late_validators), (Some(300), &list_names(LIARS)));
    assert!(report.waits_ms.is_empty(), "{:?}", report.waits_ms);
    assert!(report.causes.iter().all(|cause| cause.delay_ms == 0 && cause.banks.is_empty()));
}

#[test]
fn f_accusers_name_nobody_and_one_more_does() {
    for (accuser_count, expected) in [(33, 0..0), (34, 99..100)] {
        let report = combine_timelines(|_, index| {
            Some(create_timeline(300, if index < accuser_count { 99..100 } else { 0..0 }))
        });
        assert_eq!(report.late_validators, list_names(expected));
    }
}

#[test]
fn a_validator_without_a_timeline_is_late_only_if_the_others_measured_that() {
    let report = combine_timelines(|_, index| (index < 40).then(|| create_timeline(300, 90..100)));
    assert_eq!((report.is_confirmed, &report.late_validators), (false, &list_names(90..100)));
}

#[test]
fn verifying_between_waits_for_banks_excuses_a_missing_closed() {
    // The waits for requests and for verifiers, when the validator closed, and whether it is held.
    for (requests_ms, verifier_ms, closed_ms, is_held) in [
        (87, 50, None, true),
        (1, 150, Some(151), true),
        (40, 50, None, false),
        (0, 150, None, false),
        (20, 150, Some(20), false),
    ] {
        let report = combine_timelines(|_, index| {
            let mut timeline = create_timeline(300, 0..0);
            timeline.peers.closed_ms[99] = None;
            if index == 99 {
                timeline.phases.closed_ms = closed_ms;
                timeline.waits_ms =
                    [(Wait::Requests, requests_ms), (Wait::Verifier, verifier_ms)].into();
            }
            Some(timeline)
        });
        let row = &report.validators[99];
        assert_eq!((row.is_held, row.lateness.is_none()), (is_held, is_held), "{row:?}");
    }
}

#[test]
fn only_two_valid_and_contradictory_signatures_are_a_conflict() {
    let report = combine_timelines(|consortium, index| {
        let configuration_hash = consortium.build_genesis().get_hash();
        let create_conflict = |accused: usize, second_signer: usize, second_view| {
            let sign_claim = |signer: usize, claim: RoundClaim| {
                let digest = claim.compute_digest(configuration_hash, 1);
                SignedClaim {
                    claim,
                    signature: consortium.validator_keys[signer].sign_digest(&digest),
                }
            };
            Conflict {
                public_key: consortium.validator_keys[accused].get_public_key(),
                configuration_hash,
                round: 1,
                first: sign_claim(
                    accused,
                    RoundClaim::Finalize(Finalize { view: 0, record_hash: RecordHash([1; 32]) }),
                ),
                second: sign_claim(
                    second_signer,
                    RoundClaim::Nullify(Nullify { view: second_view }),
                ),
            }
        };
        let conflicts =
            vec![create_conflict(1, 1, 1), create_conflict(2, 0, 0), create_conflict(3, 3, 0)];
        (index == 0).then(|| RoundTimeline { conflicts, ..create_timeline(300, 0..0) })
    });
    assert_eq!(
        Vec::from_iter(report.conflicts.into_iter().map(|each| each.validator)),
        list_names(3..4)
    );
}

#[test]
fn a_range_counts_each_confirmed_round_as_punctual_late_or_absent() {
    let mut absent = create_timeline(900, 0..0);
    absent.peers.suspected_ms = vec![Some(900)];
    let mut summary = RangeSummary::default();
    let timelines = [
        create_timeline(100, 0..0),
        create_timeline(200, 0..0),
        create_timeline(300, 0..1),
        absent,
    ];
    for (timeline, supplier_count) in
        timelines.iter().zip([100, 67, 100, 100]).chain([(&timelines[3], 66)])
    {
        summary.add_report(&combine_timelines(|_, index| {
            (index < supplier_count).then(|| timeline.clone())
        }));
    }
    let report = summary.into_report();
    let row = &report.validators[0];
    assert_eq!(
        (row.round_count, row.availability_percent, row.punctuality_percent),
        (4, 75.0, 50.0)
    );
    assert_eq!(
        row.late_round_counts,
        [(CauseKind::Absent, 1), (CauseKind::LateMessages, 1)].into()
    );
    assert_eq!(row.delay.map(|delay| (delay.median_ms, delay.max_ms)), Some((0, 800)));
    assert_eq!(report.slowest_rounds[0].report_delay_ms, 900);
}

#[test]
fn only_f_plus_one_timelines_name_the_sender_of_invalid_pieces() {
    let report = combine_timelines(|_, index| {
        let accusations = [(3, LIARS), (99, 0..34), (u16::MAX, 0..VALIDATOR_COUNT)];
        let accused = accusations.into_iter().filter(|(_, accusers)| accusers.contains(&index));
        let invalid_piece_counts = accused.map(|(sender, _)| (sender, 7)).collect();
        let relays = Some(RelayActivity { invalid_piece_counts, ..RelayActivity::default() });
        Some(RoundTimeline { relays, ..create_timeline(300, 0..0) })
    });
    assert_eq!(report.invalid_piece_senders, ["validator-99"]);
    assert_eq!(
        report.validators[0].relays.as_ref().unwrap().invalid_piece_counts,
        [(99, 7)].into()
    );
}
