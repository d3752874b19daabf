//! Whom the combined timelines name, while the Byzantine validators forge their own.

use std::collections::BTreeMap;

use rayon::prelude::*;
use zkpot_api::{
    OpenVote, PeerTimes, PhaseTimes, ProposalState, RoundTimeline, ViewTimeline, Wait,
};
use zkpot_consensus::{Heartbeat, Message};
use zkpot_ledger::{BootId, Round, Signer, get_fault_limit};
use zkpot_simulator::{
    Action, BankFault, Behavior, Cluster, FOREVER_MS, HostIndex, HostSet, LinkFault, LinkRule,
    Membership, MessageKind, Scenario, Setup, Submission, TransactionKind, get_validator_signer,
};
use zkpot_timeline::{CauseKind, RoundReport, RoundTimelines};

use crate::support::{ROUND_MS, Steps, TestResult, build_submission, select_host, start_cluster};

/// Long enough for every validator to complete its timeline of a reported round.
const TRAILING_MS: u64 = 6_000;

/// Returns a timeline in which its validator and the other `liars` were prompt, and the rest were late in
/// every way. `hosts` are the round's validators.
fn forge_timeline(round: Round, hosts: &[HostIndex], liars: HostSet) -> RoundTimeline {
    // A reference time needs f + 1 prompt peers, so the forgery spares different ones in each column.
    let build_column = |offset: usize| {
        let is_spared =
            |index: usize| (index + offset) % hosts.len() <= get_fault_limit(hosts.len()) + 1;
        let get_time = |(index, host): (usize, &HostIndex)| {
            Some(if liars.contains(*host) || is_spared(index) { 0 } else { 60_000 })
        };
        hosts.iter().enumerate().map(get_time).collect::<Vec<_>>()
    };
    let victims = (0..).zip(hosts).filter(|(_, host)| !liars.contains(**host));
    let views = victims.map(|(proposer, _)| ViewTimeline {
        proposer,
        ended_ms: 60_000,
        proposal: ProposalState::Invalid,
        is_timed_out: true,
        ..ViewTimeline::default()
    });
    let zero = Some(0);
    RoundTimeline {
        round,
        phases: PhaseTimes {
            closed_ms: zero,
            sealed_ms: zero,
            notarized_ms: zero,
            decided_ms: zero,
            reported_ms: zero,
            ..Default::default()
        },
        // It excuses the validator itself, if it is believed.
        waits_ms: [(Wait::Bank, 60_000)].into(),
        open_votes: vec![OpenVote {
            sender: get_validator_signer(0).get_public_key(),
            until_ms: 60_000,
        }],
        views: views.collect(),
        peers: PeerTimes {
            closed_ms: build_column(0),
            finalize_ms: build_column(1),
            decided_ms: build_column(2),
            round_trip_ms: build_column(3),
            suspected_ms: hosts
                .iter()
                .map(|host| (!liars.contains(*host)).then_some(60_000))
                .collect(),
            ..PeerTimes::default()
        },
        ..RoundTimeline::default()
    }
}

/// Returns the report of the final `round`, in which `liars` supply forgeries, and its validators' hosts.
fn combine_timelines(
    cluster: &Cluster,
    round: Round,
    liars: HostSet,
) -> (RoundReport, Vec<HostIndex>) {
    let committee = cluster.get_committee(round).expect("the round is final");
    let find_host =
        |key| (0..).find(|host| get_validator_signer(*host).get_public_key() == key).unwrap();
    let validators = &committee.get_configuration().validators;
    let hosts: Vec<_> = validators.iter().map(|entry| find_host(entry.public_key)).collect();
    let mut timelines = RoundTimelines::new(committee.clone());
    for (validator, &host) in validators.iter().zip(&hosts) {
        let timeline = match liars.contains(host) {
            true => Some(forge_timeline(round, &hosts, liars)),
            false => cluster.get_timeline(host, round).cloned(),
        };
        timeline
            .into_iter()
            .for_each(|each| timelines.insert_timeline(&validator.public_key, each));
    }
    (timelines.build_report(), hosts)
}

fn list_late_hosts(report: &RoundReport, hosts: &[HostIndex]) -> HostSet {
    let rows = report.validators.iter().zip(hosts);
    HostSet::of(rows.filter(|(row, _)| row.lateness.is_some()).map(|(_, host)| *host))
}

/// Removes every fault of a validator's machine or link, and keeps the adversary and the banks.
fn remove_machine_faults(scenario: &mut Scenario) {
    let setup = &mut scenario.setup;
    setup.max_verification_delay_ms = setup.max_verification_delay_ms.min(50);
    setup.max_request_delay_ms = setup.max_request_delay_ms.min(10);
    scenario.stopped = scenario.stopped & setup.byzantine;
    scenario.actions.retain_mut(|(_, action)| match action {
        Action::SetClocks(_, offset_ms) => {
            *offset_ms = (*offset_ms).clamp(-50, 50);
            true
        }
        Action::StartBank(_) | Action::ReleaseHoldout(_) | Action::AssignTwinPeers(_) => true,
        _ => false,
    });
}

/// Returns the number of rounds of `seed`, of those that name a liar, and of those with a conflict.
fn check_seed(seed: u64) -> Result<[usize; 3], String> {
    let mut scenario = Scenario::generate(seed, [4, 5, 7, 7, 10][seed as usize % 5]);
    remove_machine_faults(&mut scenario);
    let (liars, mut cluster) = (scenario.setup.byzantine, Cluster::new(scenario.setup.clone()));
    scenario.run_on(&mut cluster).map_err(|violation| format!("seed {seed}: {violation}"))?;
    let correct_host = scenario.setup.list_correct_validators().iter().next().unwrap();
    let last_round = cluster.get_status(correct_host).map_or(0, |status| status.reported_round);
    cluster.run_for(TRAILING_MS).map_err(|violation| format!("seed {seed}: {violation}"))?;
    let (mut counts, mut first_rounds) = ([0; 3], BTreeMap::new());
    let attempt_ms = 4 * scenario.setup.parameters.request_timeout.as_millis() as u64;
    for round in 1..=last_round {
        let (report, hosts) = combine_timelines(&cluster, round, liars);
        let late_hosts = list_late_hosts(&report, &hosts);
        // A known issue: under rules version 1, a liar can hold a new validator's attempt to adopt a state
        // until it times out (rule R11). The validator is then truly absent.
        let rows = report.validators.iter().zip(&hosts).filter(|(row, host)| {
            **host >= scenario.setup.validator_count
                && scenario.setup.genesis_rules_version == 1
                && !liars.is_empty()
                && row.lateness == Some(CauseKind::Absent)
                && row.waits_ms.contains_key(&Wait::Recovery)
                && (round - *first_rounds.entry(**host).or_insert(round))
                    * scenario.setup.round_duration_ms
                    <= attempt_ms
        });
        let late_hosts = late_hosts - (HostSet::of(rows.map(|(_, host)| *host)) - liars);
        let is_accused = |host: &HostIndex| {
            let key = get_validator_signer(*host).get_public_key();
            late_hosts.contains(*host)
                || report.conflicts.iter().any(|each| each.conflict.public_key == key)
        };
        if let Some(index) =
            hosts.iter().position(|host| !liars.contains(*host) && is_accused(host))
        {
            return Err(format!("seed {seed}, round {round}: {:?}", report.validators[index]));
        }
        let increments = [true, !late_hosts.is_empty(), !report.conflicts.is_empty()];
        counts = [0, 1, 2].map(|index| counts[index] + usize::from(increments[index]));
    }
    Ok(counts)
}

fn check_seeds(seeds: std::ops::Range<u64>) {
    let results: Vec<_> = seeds.into_par_iter().map(check_seed).collect();
    let failures: Vec<_> = results.iter().filter_map(|result| result.clone().err()).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
    let counts =
        [0, 1, 2].map(|index| results.iter().flatten().map(|each| each[index]).sum::<usize>());
    println!("rounds, rounds that name a liar, rounds with conflicting signatures: {counts:?}");
    assert!(counts.iter().all(|count| *count > results.len() / 20), "{counts:?}");
}

#[test]
fn liars_and_faulty_banks_get_no_correct_validator_named() {
    check_seeds(0..500);
}

#[test]
#[ignore = "it takes minutes of CPU time"]
fn liars_get_no_correct_validator_named_in_many_seeds() {
    check_seeds(500..5_000);
}

/// Runs round 1 of seven validators with `actions` at their times, and returns its report.
fn run_round(setup: Setup, liars: HostSet, actions: Vec<(u64, Action)>) -> RoundReport {
    let mut cluster = start_cluster(setup).unwrap();
    cluster.save_submission(0).unwrap();
    actions.into_iter().for_each(|(time_ms, action)| cluster.schedule_action(time_ms, action));
    cluster.run_until(2 * ROUND_MS - 1).unwrap();
    combine_timelines(&cluster, 1, liars).0
}

fn list_names(report: &RoundReport, hosts: HostSet) -> Vec<String> {
    hosts.iter().map(|host| report.validators[host].name.clone()).collect()
}

#[track_caller]
fn assert_cause(report: &RoundReport, kind: CauseKind, hosts: HostSet) {
    let expected = list_names(report, hosts);
    assert_eq!(report.late_validators, expected, "{report:#?}");
    assert_eq!(
        (report.causes[0].kind, &report.causes[0].validators),
        (kind, &expected),
        "{report:#?}"
    );
}

#[test]
fn a_punctual_round_has_no_cause_and_its_waits_add_up_to_its_delay() {
    let report = run_round(
        Setup { latency_ms: 125..=125, ..Setup::new(7) },
        HostSet::of([5, 6]),
        Vec::new(),
    );
    assert_eq!((&report.causes[..], &report.late_validators[..]), (&[][..], &[][..]));
    // Three round trips and five writes.
    assert!(matches!(report.report_delay_ms, Some(750..=790)), "{report:#?}");
    for row in &report.validators[..5] {
        let phases = row.phases.unwrap();
        let times = [
            phases.answered_ms,
            phases.closed_ms,
            phases.sealed_ms,
            phases.notarized_ms,
            phases.decided_ms,
            phases.stored_ms,
            phases.reported_ms,
        ];
        assert!(times[0].is_some() && times.is_sorted(), "{row:?}");
        assert_eq!(Some(row.waits_ms.values().sum()), phases.reported_ms, "{row:?}");
    }
}

#[test]
fn names_paused_validators_whether_or_not_a_quorum_runs() {
    for paused in [1, 3, 5, 7].map(|count| HostSet::of(0..count)) {
        let report = run_round(
            Setup::new(7),
            HostSet::EMPTY,
            vec![(ROUND_MS - 500, Action::Pause(paused, 3_500))],
        );
        assert_cause(&report, CauseKind::Paused, paused);
        assert_eq!(report.report_delay_ms >= Some(3_000), paused.len() > 2, "{report:#?}");
    }
}

#[test]
fn names_a_slow_disk() {
    for slow in [1, 3].map(|count| HostSet::of(0..count)) {
        let report = run_round(
            Setup::new(7),
            HostSet::EMPTY,
            vec![(ROUND_MS - 500, Action::SlowDisks(slow, 1_500))],
        );
        assert_cause(&report, CauseKind::SlowDisk, slow);
    }
}

#[test]
fn liars_hide_neither_a_pause_nor_a_slow_disk() {
    let liars = HostSet::of([2, 5]);
    for action in [Action::Pause(liars, 1_500), Action::SlowDisks(liars, 2_000)] {
        let report = run_round(Setup::new(7), liars, vec![(ROUND_MS - 100, action)]);
        assert_cause(&report, CauseKind::LateMessages, liars);
    }
}

/// Asserts that host 0 charged over a second to `waits`, and that it is not named as late.
#[track_caller]
fn assert_external_wait(cluster: &Cluster, liars: HostSet, waits: &[Wait]) {
    let (report, _) = combine_timelines(cluster, 1, liars);
    let row = &report.validators[0];
    let wait_ms: u32 = waits.iter().filter_map(|wait| row.waits_ms.get(wait)).sum();
    assert!(wait_ms > 1_000, "{row:?}");
    assert_eq!(row.lateness, None, "{row:?}");
}

#[test]
fn a_retracted_final_round_is_not_charged_to_the_verifier() -> TestResult {
    let (victim, liars) = (select_host(0), HostSet::of([5, 6]));
    let mut cluster = start_cluster(Setup { byzantine: liars, ..Setup::new(7) })?;
    cluster.save_submission(0)?;
    cluster.run_until(ROUND_MS - 100)?;
    // Host 0 then lacks one heartbeat of a quorum.
    let rule = LinkRule::cut_links(HostSet::of(4..7), victim).with_kinds(MessageKind::Heartbeat);
    cluster.apply_action(Action::DisturbLinks(rule.with_fault(LinkFault::UnreportedCut), 2_000))?;
    let build_heartbeat = |sequence_number, final_round| Heartbeat {
        boot_id: BootId([1; 16]),
        sequence_number,
        link_epoch: 0,
        final_round,
        backfilled_round: 0,
        is_unable_to_sign: false,
        is_receiving: true,
        sent_at_us: 0,
        echo: None,
    };
    // Each liar claims the record, and retracts that before host 0 has stored it.
    for liar in liars.iter() {
        for heartbeat in [build_heartbeat(1, 1), build_heartbeat(2, 0)] {
            cluster.impersonate_validator(liar, 0, Message::Heartbeat(heartbeat));
            cluster.run_for(10)?;
        }
    }
    cluster.run_until(2 * ROUND_MS - 1)?;
    assert_external_wait(&cluster, liars, &[Wait::Stored, Wait::Quorum]);
    Ok(())
}

#[test]
fn a_delayed_fetch_is_not_charged_to_the_verifier_of_the_next_round() -> TestResult {
    let victim = select_host(0);
    let mut cluster = start_cluster(Setup::new(7))?;
    cluster.apply_action(Action::SlowVerifiers(victim, 300))?;
    let rule = LinkRule::cut_links(HostSet::ALL, victim).with_kinds(MessageKind::Transactions);
    let rule = rule.with_fault(LinkFault::UnreportedCut);
    cluster.apply_action(Action::DisturbLinks(rule, ROUND_MS + 1_000))?;
    let process =
        cluster.start_bank(Submission { reachable: HostSet::of(1..7), ..build_submission(0) })?;
    cluster.expect_receipt(process)?;
    cluster.run_until(ROUND_MS + 100)?;
    for bank in 0..5 {
        let (reachable, fault) = (victim, BankFault::CrashAfterSending);
        cluster.start_bank(Submission { round: 2, reachable, fault, ..build_submission(bank) })?;
    }
    cluster.run_until(2 * ROUND_MS - 1)?;
    assert_external_wait(&cluster, HostSet::EMPTY, &[Wait::Fetch]);
    Ok(())
}

#[test]
fn a_validator_that_withholds_closed_is_late_or_else_must_claim_to_be_held() {
    let hosts = HostSet::of([2, 5]);
    let rule = LinkRule::cut_links(hosts, HostSet::ALL).with_kinds(MessageKind::Closed);
    let action = Action::DisturbLinks(rule.with_fault(LinkFault::UnreportedCut), FOREVER_MS);
    let report = run_round(Setup::new(7), HostSet::EMPTY, vec![(0, action.clone())]);
    assert_cause(&report, CauseKind::LateMessages, hosts);
    let report = run_round(Setup::new(7), hosts, vec![(0, action)]);
    assert_eq!(report.held_validators, list_names(&report, hosts));
}

#[test]
fn names_a_proposer_that_withholds_its_proposal() -> TestResult {
    let proposer = select_host(start_cluster(Setup::new(7))?.get_proposer(1, 0).unwrap());
    let rule = LinkRule::cut_links(proposer, HostSet::ALL).with_kinds(MessageKind::Proposal);
    let action = Action::DisturbLinks(rule.with_fault(LinkFault::UnreportedCut), FOREVER_MS);
    let report = run_round(Setup::new(7), proposer, vec![(0, action)]);
    assert_cause(&report, CauseKind::LateProposal, proposer);
    assert!(report.causes[0].delay_ms >= 1_000, "{report:#?}");
    Ok(())
}

#[test]
fn names_a_bank_and_none_of_the_validators_that_it_holds() {
    for held_count in [1, 2, 4, 7] {
        let reachable = HostSet::of(0..held_count);
        let submission =
            Submission { reachable, fault: BankFault::CrashAfterSending, ..build_submission(1) };
        let report = run_round(
            Setup::new(7),
            HostSet::EMPTY,
            vec![(ROUND_MS - 1_000, Action::StartBank(submission))],
        );
        let (cause, kind) =
            (&report.causes[0], if held_count > 2 { CauseKind::Bank } else { CauseKind::Held });
        assert_eq!(
            (cause.kind, &cause.banks[..]),
            (kind, &["bank-1".to_owned()][..]),
            "{report:#?}"
        );
        assert_eq!(report.late_validators, [""; 0], "{report:#?}");
        assert_eq!(cause.delay_ms >= 3_900, held_count > 2, "{report:#?}");
    }
}

/// A known issue: a timeline does not show how many proofs a validator's verifiers were given.
#[test]
#[should_panic(expected = "the flooded validator is named as late")]
fn names_no_validator_that_alone_got_the_proofs_of_many_banks() {
    let mut cluster = start_cluster(Setup { bank_count: 20, ..Setup::new(7) }).unwrap();
    cluster.apply_action(Action::SlowVerifiers(HostSet::ALL, 50)).unwrap();
    cluster.run_until(ROUND_MS - 100).unwrap();
    for bank in 0..20 {
        let (reachable, fault) = (select_host(0), BankFault::CrashAfterSending);
        cluster.start_bank(Submission { reachable, fault, ..build_submission(bank) }).unwrap();
    }
    cluster.run_until(2 * ROUND_MS - 1).unwrap();
    let row = &combine_timelines(&cluster, 1, HostSet::EMPTY).0.validators[0];
    assert!(row.lateness.is_none(), "the flooded validator is named as late: {row:?}");
}

/// A known issue: no peer offers a state before rules version 3, and without the liar the genesis validators
/// that say so are no quorum, so the attempt of rule R11 ends only at its timeout.
#[test]
#[should_panic(expected = "the new validator is late under rules versions [1, 2]")]
fn a_silent_peer_does_not_make_a_new_validator_miss_its_first_round() {
    let is_new_validator_late = |&genesis_rules_version: &u32| {
        let (byzantine, behaviors) = (select_host(1), Behavior::Idle.into());
        let mut setup = Setup { genesis_rules_version, byzantine, behaviors, ..Setup::new(4) };
        (setup.spare_count, setup.round_duration_ms, setup.latency_ms) = (2, 3_000, 100..=125);
        setup.parameters.max_replay_round_count = 2;
        let mut cluster = start_cluster(setup).unwrap();
        for (round, time_ms, edit) in
            [(1, 1_000, Membership::Replace(3, 5)), (5, 12_500, Membership::Replace(0, 4))]
        {
            cluster.run_until(time_ms).unwrap();
            let process = cluster.send_transaction(0, round, TransactionKind::Change(vec![edit]));
            cluster.expect_receipt(process.unwrap()).unwrap();
        }
        cluster.wait_until_reported(9).unwrap();
        cluster.run_for(TRAILING_MS).unwrap();
        let (report, hosts) = combine_timelines(&cluster, 7, byzantine);
        list_late_hosts(&report, &hosts).contains(4)
    };
    let versions = Vec::from_iter((1..=4).filter(is_new_validator_late));
    assert!(versions.is_empty(), "the new validator is late under rules versions {versions:?}");
}

#[test]
fn keeps_the_conflicting_signatures_of_equivocating_validators() {
    let liars = HostSet::of([1, 4]);
    let setup = Setup { byzantine: liars, behaviors: Behavior::Equivocate.into(), ..Setup::new(7) };
    let report = run_round(setup, liars, Vec::new());
    let names: Vec<_> = report.conflicts.iter().map(|each| each.validator.clone()).collect();
    assert_eq!(names, list_names(&report, liars));
}
