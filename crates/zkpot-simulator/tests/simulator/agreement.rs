//! Sealing, views and certificates.

use zkpot_consensus::{BallotCertificate, IdSet, Message, Proposal, RoundMessage, SignedBallot};
use zkpot_ledger::claims::{Closed, Finalize, Manifest, Nullify, View};
use zkpot_ledger::{Certificate, Claim, Committee, RecordHash, ValidatorSignature};
use zkpot_simulator::MessageKind::{
    ClosedCertificate, FinalityCertificate, Notarization, Notarize, Nullification,
};
use zkpot_simulator::{
    Action, Behavior, Cluster, Counter, Crash, CrashTrigger, DiskFault, FOREVER_MS, HostIndex,
    HostSet, LinkFault, LinkRule, MessageKind, Setup, Violation,
};

use crate::support::{ROUND_MS, Steps, TestResult, select_host, sign_claim, start_cluster};

const ALL: HostSet = HostSet::ALL;

fn get_decided_view(cluster: &Cluster, host: HostIndex) -> View {
    cluster.read_record(host, 1).expect("round 1 is final").certificate.claim.view
}

/// Validators 0, 1 and 3 vote in view 0. Only 0 obtains the notarization, and signs `Finalize`,
/// while the others time out. Without 3, nothing but that one notarization can end the view.
fn notarize_at_one_validator() -> Result<Cluster, Violation> {
    let mut cluster = start_cluster(Setup::new(4))?;
    cluster.save_submission(0)?;
    cluster.cut_links(ALL, select_host(2), MessageKind::Proposal)?;
    cluster.cut_links(ALL, HostSet::of(1..4), Notarization)?;
    cluster.cut_links(select_host(3), HostSet::of(1..3), Notarize | MessageKind::Nullify)?;
    cluster.cut_links(ALL, select_host(3), Notarize | MessageKind::Nullify)?;
    cluster.cut_links(select_host(3), select_host(0), MessageKind::Nullify)?;
    cluster.run_until(ROUND_MS + 1_500)?;
    assert_eq!([0, 1, 2].map(|host| cluster.get_view(host)), [Some(1), Some(0), Some(0)]);
    cluster.stop_hosts(select_host(3))?;
    Ok(cluster)
}

#[test]
fn a_notarization_that_one_validator_holds_reaches_the_others() -> TestResult {
    notarize_at_one_validator()?.finish_without(select_host(3))
}

#[test]
fn a_notarization_that_one_validator_holds_survives_its_restart() -> TestResult {
    let mut cluster = notarize_at_one_validator()?;
    cluster.stop_hosts(select_host(0))?;
    cluster.finish_without(select_host(3))
}

#[test]
fn a_wiped_validator_does_not_adopt_a_finalize_without_its_notarization() -> TestResult {
    let mut cluster = notarize_at_one_validator()?;
    let wipe = Crash::from_downtime(FOREVER_MS).with_disk_fault(DiskFault::Wipe);
    cluster.apply_action(Action::Crash(select_host(0), wipe))?;
    cluster.finish_without(select_host(3))
}

#[test]
fn a_closed_quorum_that_one_validator_saw_reaches_the_others() -> TestResult {
    // Validator 2 has not seen the deadline, and never sees f + 1 validators close the round.
    let mut cluster = start_cluster(Setup::new(4))?;
    cluster.apply_action(Action::SetClocks(select_host(2), -3_600_000))?;
    cluster.cut_links(ALL - select_host(0), select_host(2), MessageKind::Closed)?;
    cluster.cut_links(select_host(3), select_host(1), MessageKind::Closed)?;
    cluster.cut_links(select_host(3), ALL, ClosedCertificate)?;
    let crash = Crash::from_downtime(FOREVER_MS)
        .with_trigger(CrashTrigger::AfterSend(MessageKind::Closed.into()));
    cluster.apply_action(Action::Crash(select_host(3), crash))?;
    cluster.wait_until_reported(1)
}

#[test]
fn ballots_that_are_lost_without_a_reconnect_are_rebroadcast() -> TestResult {
    let mut cluster = start_cluster(Setup::new(4))?;
    let rule = LinkRule::cut_links(ALL, ALL).with_kinds(MessageKind::AGREEMENT);
    let rule = rule.with_fault(LinkFault::UnreportedCut);
    cluster.apply_action(Action::DisturbLinks(rule, ROUND_MS + 3_000))?;
    cluster.wait_until_reported(1)
}

#[test]
fn a_reconnect_does_not_wait_for_the_next_rebroadcast() -> TestResult {
    for outage_ms in [7_000, 8_000, 9_000] {
        let mut cluster = start_cluster(Setup::new(4))?;
        cluster.cut_links(ALL, ALL, MessageKind::Closed)?;
        cluster.run_until(ROUND_MS + outage_ms)?;
        cluster.apply_action(Action::RepairLinks)?;
        cluster.run_for(300)?;
        assert!(cluster.read_record(0, 1).is_some(), "{outage_ms} ms");
    }
    Ok(())
}

#[test]
fn nobody_votes_for_a_proposal_out_of_turn() -> TestResult {
    let (byzantine, behaviors) = (select_host(3), Behavior::ProposeUnjustified.into());
    for seed in 0..8 {
        let mut cluster = start_cluster(Setup { seed, byzantine, behaviors, ..Setup::new(4) })?;
        assert_eq!(cluster.get_proposer(1, 0), Some(0));
        cluster.cut_links(select_host(0), ALL, MessageKind::Proposal)?;
        cluster.wait_until_reported(1)?;
        assert!(cluster.get_coverage()[Counter::ForgedProposalSent] > 0);
        assert_ne!(get_decided_view(&cluster, 0), 0);
    }
    Ok(())
}

#[test]
fn finalize_signatures_of_different_views_are_no_certificate() -> TestResult {
    // Validator 0 alone signs `Finalize` in view 0, and validator 1 alone in view 1.
    let (byzantine, behaviors) = (select_host(3), Behavior::ProposeUnjustified.into());
    let mut cluster = start_cluster(Setup { byzantine, behaviors, ..Setup::new(4) })?;
    cluster.cut_links(ALL, select_host(2), Notarize | Notarization)?;
    let rule = LinkRule::cut_links(ALL, select_host(1)).with_kinds(Notarize | Notarization);
    cluster.schedule_action(ROUND_MS - 100, Action::DisturbLinks(rule, 1_500));
    cluster.run_until(ROUND_MS + 1_900)?;
    assert_eq!(cluster.get_coverage()[Counter::MixedViewCertificateSent], 1);
    assert!(cluster.read_record(0, 1).is_none());
    cluster.finish_without(HostSet::EMPTY)
}

#[test]
fn a_nullified_later_view_does_not_end_an_earlier_one() -> TestResult {
    // The Byzantine proposer of view 1 helps to nullify that view only, before 3 has sealed.
    let byzantine = select_host(1);
    let mut cluster = start_cluster(Setup { byzantine, ..Setup::new(4) })?;
    cluster.apply_action(Action::Pause(byzantine, FOREVER_MS))?;
    let committee = cluster.get_committee(1).expect("round 1 is open");
    let ballot = SignedBallot::Nullify(sign_claim(committee, 1, Nullify { view: 1 }));
    // With its manifest, view 0 can time out.
    let manifest = Manifest { content_hash: IdSet::default().compute_hash() };
    let manifest = RoundMessage::Manifest(sign_claim(committee, 1, manifest));
    for message in [manifest, RoundMessage::Ballot(ballot)] {
        cluster.inject_message(1, ALL, Message::Round(1, message));
    }
    cluster.cut_links(ALL, ALL, MessageKind::Proposal)?;
    cluster.cut_links(ALL, select_host(3), MessageKind::Closed | ClosedCertificate)?;
    cluster.run_until(ROUND_MS + 2_000)?;
    assert_eq!(cluster.get_coverage()[Counter::ViewNullified], 2);
    cluster.finish_without(byzantine)
}

#[test]
fn a_proposer_cannot_leave_out_a_saved_submission() -> TestResult {
    let (byzantine, behaviors) = (select_host(0), Behavior::Censor.into());
    (0..16).try_for_each(|seed| {
        let mut cluster = start_cluster(Setup { seed, byzantine, behaviors, ..Setup::new(4) })?;
        cluster.save_submission(0)?;
        cluster.wait_until_reported(1)
    })
}

#[test]
fn timeouts_and_message_rates_stay_bounded_through_70_views() -> TestResult {
    let byzantine = select_host(3);
    let mut cluster = start_cluster(Setup { byzantine, ..Setup::new(4) })?;
    cluster.cut_links(ALL, ALL, MessageKind::Proposal)?;
    cluster.wait_until("view 10", |cluster| cluster.get_view(0) >= Some(10))?;
    for view in 11..=70 {
        let (start_ms, input_count) =
            (cluster.get_time_ms(), cluster.get_coverage()[Counter::Input]);
        cluster.wait_until("the next view", |cluster| cluster.get_view(0) == Some(view))?;
        let duration_ms = cluster.get_time_ms() - start_ms;
        assert!((15_500..=16_500).contains(&duration_ms), "view {view} took {duration_ms} ms");
        let inputs_per_second = (cluster.get_coverage()[Counter::Input] - input_count) / 16;
        assert!(inputs_per_second < 1_000, "view {view} had {inputs_per_second} inputs a second");
    }
    let committee = cluster.get_committee(1).expect("round 1 is open");
    let ballot = SignedBallot::Nullify(sign_claim(committee, 3, Nullify { view: View::MAX }));
    let proposal = RoundMessage::Proposal(View::MAX, Proposal::Notarized(RecordHash([0; 32])));
    for message in [RoundMessage::Ballot(ballot), proposal] {
        cluster.inject_message(3, ALL, Message::Round(1, message));
    }
    cluster.finish_without(byzantine)
}

#[test]
fn validators_that_take_each_other_for_stragglers_nullify_views_only_on_timeouts() -> TestResult {
    // Only validator 0 receives `Closed`, so the others learn of it from its certificate.
    let mut cluster =
        start_cluster(Setup { settlement_interval_seconds: Some(2), ..Setup::new(7) })?;
    cluster.cut_links(ALL, ALL - select_host(0), MessageKind::Closed)?;
    cluster.cut_links(ALL, ALL, MessageKind::Proposal)?;
    cluster.run_until(ROUND_MS + 4_500)?;
    assert_eq!(cluster.get_coverage()[Counter::ViewNullified], 2);
    cluster.finish_without(HostSet::EMPTY)
}

#[test]
fn exactly_21_validators_in_different_views_converge() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.cut_links(ALL, ALL, MessageKind::Proposal)?;
    for (view, host) in (0..5).zip((0..10).step_by(2)) {
        cluster.wait_until("the next view", |cluster| cluster.get_view(30) == Some(view))?;
        cluster.cut_links(
            ALL,
            HostSet::of([host, host + 1]),
            MessageKind::Nullify | Nullification,
        )?;
    }
    cluster.wait_until("view 5", |cluster| cluster.get_view(30) == Some(5))?;
    assert_eq!(
        [0, 2, 4, 6, 8, 10].map(|host| cluster.get_view(host)),
        [0, 1, 2, 3, 4, 5].map(Some)
    );
    cluster.finish_without(HostSet::of(21..31))
}

#[test]
fn a_restart_of_all_validators_just_after_a_view_change_finalizes_the_round() -> TestResult {
    let mut cluster = start_cluster(Setup::new(7))?;
    cluster.save_submission(0)?;
    cluster.cut_links(ALL, ALL, MessageKind::Proposal)?;
    let crash = Crash::from_downtime(FOREVER_MS)
        .with_trigger(CrashTrigger::AfterSend(Nullification.into()));
    cluster.apply_action(Action::Crash(ALL, crash))?;
    cluster.wait_until("every crash", |cluster| cluster.get_coverage()[Counter::Crash] == 7)?;
    cluster.finish_without(HostSet::EMPTY)?;
    assert_ne!(get_decided_view(&cluster, 0), 0);
    Ok(())
}

#[test]
fn a_certificate_with_a_repeated_or_unknown_signer_changes_nothing() -> TestResult {
    fn forge_certificate<C: Claim>(committee: &Committee, claim: C, last: u16) -> Certificate<C> {
        let signatures = (0..20).chain([19]).map(|host| sign_claim(committee, host, claim.clone()));
        let signatures = signatures.zip((0..20).chain([last]));
        let signatures = signatures
            .map(|(signed, signer)| ValidatorSignature { signer, signature: signed.signature });
        let (signatures, configuration_hash) =
            (signatures.collect(), committee.get_configuration_hash());
        Certificate { round: 1, configuration_hash, claim, signatures }
    }

    let mut cluster = start_cluster(Setup { byzantine: select_host(30), ..Setup::new(31) })?;
    let committee = &cluster.get_committee(1).expect("round 1 is open").clone();
    let (view, record_hash) = (0, RecordHash([1; 32]));
    let notarize = zkpot_ledger::claims::Notarize { view, record_hash };
    let before = cluster.get_replica(0).map(|replica| replica.count_buffered_items());
    for last in [19, 20, 31, u16::MAX] {
        let ballots = [
            BallotCertificate::Notarize(forge_certificate(committee, notarize, last)),
            BallotCertificate::Nullify(forge_certificate(committee, Nullify { view }, last)),
            BallotCertificate::Finalize(forge_certificate(
                committee,
                Finalize { view, record_hash },
                last,
            )),
        ];
        let closed = RoundMessage::ClosedCertificate(forge_certificate(committee, Closed, last));
        for message in ballots.map(RoundMessage::BallotCertificate).into_iter().chain([closed]) {
            cluster.inject_message(30, ALL, Message::Round(1, message));
        }
    }
    cluster.run_for(500)?;
    assert_eq!(cluster.get_replica(0).map(|replica| replica.count_buffered_items()), before);
    cluster.save_submission(0)?;
    cluster.wait_until_reported(1)?;
    assert_eq!(get_decided_view(&cluster, 0), 0);
    Ok(())
}

#[test]
fn every_message_delivered_twice_changes_nothing() -> TestResult {
    let mut cluster = Cluster::new(Setup::new(7));
    let rule = LinkRule::cut_links(ALL, ALL).with_fault(LinkFault::Duplicate);
    cluster.apply_action(Action::DisturbLinks(rule, FOREVER_MS))?;
    for round in 1..=3 {
        cluster.run_until(round * ROUND_MS - 1_000)?;
        cluster.save_submission(0)?;
        cluster.wait_until_reported(round)?;
    }
    assert_eq!(cluster.get_coverage()[Counter::RoundFinalizedAfterViewZero], 0);
    Ok(())
}

#[test]
fn tied_scores_give_the_same_record_in_any_order_of_arrival() -> TestResult {
    let compute_record = |seed: u64| {
        let mut cluster = start_cluster(Setup { seed, ..Setup::new(7) })?;
        for index in 0..8 {
            cluster.send_submission((index + seed as usize) % 8)?;
        }
        cluster.wait_until_reported(1)?;
        Ok(cluster.read_record(seed as usize, 1).expect("round 1 is final").record.clone())
    };
    let expected = compute_record(0)?;
    assert_eq!(expected.entries.len(), 8);
    (1..7).try_for_each(|seed| compute_record(seed).map(|record| assert_eq!(record, expected)))
}

#[test]
fn ten_validators_that_crash_in_a_broadcast_delay_the_round_by_under_3_seconds() -> TestResult {
    let kinds = [
        MessageKind::Closed,
        MessageKind::Manifest,
        Notarize,
        MessageKind::Finalize,
        FinalityCertificate,
    ];
    for (first_seed, kind) in (0..).zip(kinds) {
        // A validator that receives the certificate first sends no ballot, and so does not crash.
        let mut max_crash_count = 0;
        for seed in first_seed..first_seed + 3 {
            let mut cluster = start_cluster(Setup { seed, ..Setup::new(31) })?;
            cluster.save_submission(0)?;
            let trigger = CrashTrigger::DuringSend(kind.into());
            let crash = Crash::from_downtime(FOREVER_MS).with_trigger(trigger);
            cluster.apply_action(Action::Crash(HostSet::of(0..10), crash))?;
            cluster.wait_until_reported(1)?;
            let time_ms = cluster.get_time_ms();
            assert!(time_ms < ROUND_MS + 3_000, "{kind:?}, seed {seed}: {time_ms} ms");
            let crash_count = cluster.get_coverage()[Counter::CrashDuringBroadcast];
            max_crash_count = max_crash_count.max(crash_count);
        }
        assert_eq!(max_crash_count, 10, "{kind:?}");
    }
    Ok(())
}
