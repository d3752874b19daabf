//! Validators that fall behind.

use enumset::EnumSet;
use zkpot_consensus::Message;
use zkpot_ledger::{FinalRecord, Metric, Outcome};
use zkpot_simulator::{
    Action, Behavior, Counter, Crash, DiskFault, FOREVER_MS, HostSet, MessageKind, Setup,
};

use crate::support::{ROUND_MS, Steps, TestResult, select_host, start_cluster};

const ALL: HostSet = HostSet::ALL;

#[test]
fn a_validator_that_never_restarted_catches_up() -> TestResult {
    let mut cluster = start_cluster(Setup::new(4))?;
    cluster.apply_action(Action::Isolate(select_host(0), FOREVER_MS))?;
    cluster.save_submission(0)?;
    cluster.run_for(3 * ROUND_MS)?;
    cluster.finish_without(select_host(3))
}

#[test]
fn a_fetched_record_with_any_field_altered_is_rejected() -> TestResult {
    let alterations: [fn(&mut FinalRecord); 19] = [
        |r| r.record.header.chain_id.0[0] ^= 1,
        |r| r.record.header.round += 1,
        |r| r.record.header.previous_hash.0[0] ^= 1,
        |r| r.record.header.configuration_hash.0[0] ^= 1,
        |r| r.record.header.scheduled_configuration_hash = Some(r.certificate.configuration_hash),
        |r| r.record.header.benchmark = None,
        |r| r.record.header.metric = Metric::BalancedAccuracy,
        |r| r.record.header.entry_count += 1,
        |r| r.record.header.entries_root.0[0] ^= 1,
        |r| r.record.header.reward_pool += 1,
        |r| r.record.header.unallocated += 1,
        |r| r.record.header.balances_hash.0[0] ^= 1,
        |r| r.record.header.proposer_order.reverse(),
        |r| r.record.entries.clear(),
        |r| r.record.entries[0].header.sender.0[0] ^= 1,
        |r| r.record.entries[0].outcome = Outcome::Scored { bank: 1, rank: Some(1), reward: 1 },
        |r| r.certificate.round += 1,
        |r| r.certificate.claim.view += 1,
        |r| r.certificate.signatures[0].signature.0[0] ^= 1,
    ];
    let mut cluster = start_cluster(Setup { byzantine: select_host(3), ..Setup::new(4) })?;
    cluster.cut_links(ALL, select_host(0), EnumSet::all() - MessageKind::Records)?;
    cluster.save_submission(0)?;
    cluster.wait_until("a record", |cluster| cluster.read_record(1, 1).is_some())?;
    let record = FinalRecord::clone(&cluster.read_record(1, 1).expect("round 1 is final"));
    for (index, alter_record) in alterations.into_iter().enumerate() {
        let mut altered = record.clone();
        alter_record(&mut altered);
        cluster.inject_message(3, select_host(0), Message::Records(vec![altered]));
        cluster.run_for(100)?;
        assert!(cluster.read_record(0, 1).is_none(), "alteration {index} was accepted");
    }
    cluster.inject_message(3, select_host(0), Message::Records(vec![record]));
    cluster.run_for(100)?;
    assert!(cluster.read_record(0, 1).is_some());
    Ok(())
}

#[test]
fn ten_peers_that_announce_distant_rounds_and_send_nothing_do_not_block_catch_up() -> TestResult {
    let (byzantine, behaviors) = (HostSet::of(21..31), Behavior::LieInCatchUp | Behavior::Idle);
    let mut cluster = start_cluster(Setup { byzantine, behaviors, ..Setup::new(31) })?;
    cluster.save_submission(0)?;
    cluster.wait_until_reported(2)?;
    let (start_ms, wipe) =
        (cluster.get_time_ms(), Crash::from_downtime(0).with_disk_fault(DiskFault::Wipe));
    cluster.apply_action(Action::Crash(select_host(0), wipe))?;
    cluster.wait_until_reported(2)?;
    assert!(cluster.get_time_ms() - start_ms < 4_000, "{} ms", cluster.get_time_ms() - start_ms);
    Ok(())
}

#[test]
fn a_record_from_both_catch_up_and_agreement_is_applied_once() -> TestResult {
    let mut cluster = start_cluster(Setup { byzantine: select_host(3), ..Setup::new(4) })?;
    cluster.save_submission(0)?;
    cluster.run_until(ROUND_MS - 1)?;
    cluster.apply_action(Action::Pause(select_host(0), FOREVER_MS))?;
    cluster.wait_until_reported(1)?;
    let record = FinalRecord::clone(&cluster.read_record(1, 1).expect("round 1 is final"));
    cluster.inject_message(3, select_host(0), Message::Records(vec![record.clone(), record]));
    cluster.run_for(100)?;
    cluster.finish_without(HostSet::EMPTY)?;
    let get_balances =
        |host| cluster.get_replica(host).map(|r| r.get_ledger().get_balances().clone());
    assert_eq!(get_balances(0), get_balances(1));
    Ok(())
}

#[test]
fn ten_validators_paused_for_20_rounds_cost_the_others_no_memory() -> TestResult {
    let mut cluster = start_cluster(Setup { round_duration_ms: 2_000, ..Setup::new(31) })?;
    cluster.apply_action(Action::Pause(HostSet::of(21..31), FOREVER_MS))?;
    let mut item_counts = Vec::new();
    for round in 1..=20 {
        cluster.save_submission(0)?;
        item_counts.extend(cluster.get_replica(0).map(|replica| replica.count_buffered_items()));
        cluster.wait_until_reported(round)?;
    }
    assert!(item_counts.is_sorted_by(|earlier, later| earlier >= later), "{item_counts:?}");
    cluster.finish_without(HostSet::of(0..10))
}

#[test]
fn running_restarted_and_rebuilt_validators_hold_the_same_growing_ledger() -> TestResult {
    let mut cluster = start_cluster(Setup::new(7))?;
    let mut reported_rounds = [0; 7];
    for step in 0..200 {
        let disk_fault = [DiskFault::None, DiskFault::Wipe][step / 20 % 2];
        match step % 20 {
            0 => cluster.apply_action(Action::Crash(
                select_host(step % 3),
                Crash::from_downtime(500).with_disk_fault(disk_fault),
            ))?,
            10 => drop(cluster.send_submission(step % 8)?),
            _ => {}
        }
        cluster.run_for(250)?;
        for (host, previous_round) in reported_rounds.iter_mut().enumerate() {
            let status = cluster.get_status(host).filter(|status| !status.is_recovering);
            let round = status.map_or(*previous_round, |status| status.reported_round);
            assert!(round >= *previous_round, "host {host} went back to round {round}");
            *previous_round = round;
        }
    }
    cluster.finish_without(HostSet::EMPTY)?;
    let read_ledger = |host| {
        (1..=5)
            .map(|round| cluster.read_record(host, round).map(|r| r.record.clone()))
            .collect::<Option<Vec<_>>>()
    };
    assert!(read_ledger(0).is_some() && (1..7).all(|host| read_ledger(host) == read_ledger(0)));
    assert!(cluster.get_coverage()[Counter::DiskWiped] > 0);
    Ok(())
}
