//! What old history costs: ledgers with real proofs at two ages, after pruning.
//!
//! The ignored tests print the figures of `docs/performance.md`. They assert bytes, which do not
//! depend on the machine's load. Run them with `--test-threads 1`.

mod ledger;
mod liar;
pub(super) mod link;
mod measures;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use rayon::prelude::*;
use zkpot_audit::StartPoint;
use zkpot_ledger::{
    ACTIVATION_DELAY, Edit, LedgerState, MAX_PERIOD_ROUND_COUNT, Round, Signature, get_fault_limit,
};

use self::ledger::{AgedLedger, FIRST_PROOF_ROUND, FULL_PROOFS, LedgerShape, SMALL_PROOFS};
use self::liar::Liar;
use self::measures::*;
use super::aged_ledger::append_history;
use super::cluster::TestCluster;
use crate::{ApiAccess, Environment, Node};

const ROUNDS_PER_DAY: Round = 144;
const ROUNDS_PER_MONTH: Round = 30 * ROUNDS_PER_DAY;
const REPETITION_COUNT: usize = 3;
const SMALL_LEDGER: LedgerShape = LedgerShape {
    validator_count: 4,
    spare_validator_count: 0,
    bank_count: 600,
    period_round_count: ROUNDS_PER_DAY as u32,
    proof_shape: SMALL_PROOFS,
    proof_count: 600,
    first_proof_round: FIRST_PROOF_ROUND,
};

/// Starts all validators on `round_count` rounds, and waits until they have pruned them.
fn start_pruned(shape: LedgerShape, round_count: Round) -> AgedLedger {
    let mut ledger = AgedLedger::new(shape);
    extend_pruned(&mut ledger, round_count);
    ledger
}

fn extend_pruned(ledger: &mut AgedLedger, last_round: Round) {
    let validator_count = ledger.consortium.validator_keys.len();
    ledger.append_rounds(validator_count, last_round);
    let (start_time, directory) = (Instant::now(), ledger.configs[0].data_directory.clone());
    let whole_length = measure_disk_usage(&directory);
    ledger.start_nodes(0..validator_count);
    wait_until_pruned(ledger, 0..validator_count);
    println!(
        "{last_round} rounds: pruned {whole_length} bytes in {:.1?}, to",
        start_time.elapsed()
    );
    for name in [".", "packs", "states", "log", "index.redb", "benchmarks"] {
        println!("  {name}: {}", measure_disk_usage(&directory.join(name)));
    }
}

/// Alternately measures the last `range_length` rounds of a young and an old ledger, and then an
/// empty validator on each.
fn compare_ages(mut ledgers: [AgedLedger; 2], range_length: Round, proof_count: u64) {
    let get_range = |ledger: &AgedLedger| {
        ledger.state.get_round() + 1 - range_length..=ledger.state.get_round()
    };
    for _ in 0..REPETITION_COUNT {
        let [young, old] = ledgers.each_ref().map(|ledger| {
            let (summary, audit) = measure_audit(ledger, get_range(ledger), StartPoint::State);
            let (offline, export_length, export) = measure_export(ledger, get_range(ledger));
            assert_eq!((summary.proof_count, &summary), (proof_count * range_length, &offline));
            let age = summary.last_round;
            println!("{age} rounds: audit {audit}, export of {export_length} bytes {export}");
            [audit.received_bytes, export.received_bytes, export_length]
        });
        assert!(young.iter().zip(old).all(|(young, old)| old < young + young / 10));
    }
    for ledger in &ledgers {
        let (summary, cost) = measure_audit(ledger, get_range(ledger), StartPoint::Genesis);
        println!("{} rounds: audit from the genesis {cost}", summary.last_round);
    }
    for _ in 0..REPETITION_COUNT {
        for ledger in &mut ledgers {
            let (cost, _) = measure_first_vote(ledger, 0);
            println!("{} rounds: an empty validator votes after {cost}", ledger.state.get_round());
            // Its download of the history would compete with the next measurement.
            wipe_validator(ledger, 0);
        }
    }
}

#[test]
#[ignore = "makes 144,000 proofs in about 75 CPU-minutes, and writes 4 GB"]
fn ten_times_the_rounds_of_600_proofs_cost_no_more() {
    let shape = LedgerShape { period_round_count: 12, ..SMALL_LEDGER };
    compare_ages([24, 240].map(|round_count| start_pruned(shape, round_count)), 10, 600);
}

/// Only the measured month has proofs, and few, so that they hide no cost of the earlier rounds.
#[test]
#[ignore = "makes 8,640 proofs, and writes 2 GB"]
fn month_60_costs_no_more_than_month_1() {
    let start_ledger = |month| {
        let round_count = ROUNDS_PER_DAY + month * ROUNDS_PER_MONTH;
        let first_proof_round = round_count + 1 - ROUNDS_PER_MONTH;
        start_pruned(LedgerShape { proof_count: 1, first_proof_round, ..SMALL_LEDGER }, round_count)
    };
    compare_ages([1, 60].map(start_ledger), ROUNDS_PER_MONTH, 1);
}

/// Audits and exports all rounds while f validators lie and half as many have lost their disks.
/// Then it ends those faults.
fn audit_with_faults(ledger: &mut AgedLedger, validator_count: usize, proof_count: u64) {
    let last_round = ledger.state.get_round();
    let (rounds, fault_limit) = (1..=last_round, get_fault_limit(validator_count));
    let sum_metrics = |ledger: &AgedLedger| {
        let metrics = ledger.nodes.iter().flatten().map(|node| &node.metrics);
        let counts = metrics.map(|m| (m.reconstructions.get(), m.peer_received_bytes.get()));
        counts.fold((0, 0), |sum, counts| (sum.0 + counts.0, sum.1 + counts.1))
    };
    let run_audit = |ledger: &AgedLedger, faults: &str| {
        let before = sum_metrics(ledger);
        let (summary, cost) = measure_audit(ledger, rounds.clone(), StartPoint::State);
        let after = sum_metrics(ledger);
        let (count, peer_bytes) = (after.0 - before.0, after.1 - before.1);
        println!("audit with {faults}: {cost}, {count} reconstructions, {peer_bytes} peer bytes");
        assert!(count > 0, "the audit has read no pruned round");
        summary
    };
    let expected = run_audit(ledger, "no fault");
    assert_eq!(expected.proof_count, proof_count * (last_round + 1 - FIRST_PROOF_ROUND));

    // The first shards are the data itself, so every read now has to decode.
    for index in 0..fault_limit {
        ledger.stop_node(index);
        let environment = Environment {
            archive_decorator: Some(Arc::new(Liar)),
            client_stream_decorator: Some(Arc::new(Liar)),
            ..ledger.prepare_start()
        };
        ledger.nodes[index] = Some(Node::start(&ledger.configs[index], environment).unwrap());
        ledger.start_nodes([index]);
    }
    let wiped_indexes = fault_limit..fault_limit + fault_limit.div_ceil(2);
    restart_validators(ledger, wiped_indexes.end..validator_count);
    wiped_indexes.clone().for_each(|index| wipe_validator(ledger, index));
    assert_eq!(run_audit(ledger, "liars and lost disks"), expected);
    assert_eq!(measure_export(ledger, rounds).0, expected);
    let correct_nodes = ledger.nodes[wiped_indexes.end..].iter().flatten();
    assert!(correct_nodes.map(|node| node.metrics.invalid_history_replies.get()).sum::<u64>() > 0);

    ledger.start_nodes(wiped_indexes.clone());
    wait_until_pruned(ledger, wiped_indexes);
    restart_validators(ledger, 0..validator_count);
}

/// This ends any lying, and empties the caches of restored rounds.
fn restart_validators(ledger: &mut AgedLedger, indexes: Range<usize>) {
    indexes.clone().for_each(|index| ledger.stop_node(index));
    ledger.start_nodes(indexes);
}

/// Audits with faults, again after each validator has been wiped and repaired in turn, and again
/// after the spare validators have joined.
fn audit_through_replacement_and_growth(ledger: &mut AgedLedger, proof_count: u64) {
    let (old_count, new_count) = (ledger.consortium.validator_keys.len(), ledger.validators.len());
    let (cost, link) = measure_first_vote(ledger, 0);
    println!("an empty validator votes after {cost}");
    // A validator never skips the proofs of the last final round, which its peers have pruned here.
    let round = ledger.finalize_round(ledger.state.get_round() + 1).record.header.round + 1;
    wait_until_pruned(ledger, 0..1);
    println!("it has repaired its shards after {} bytes", link.get_received_length());
    audit_with_faults(ledger, old_count, proof_count);

    let start_time = Instant::now();
    for index in 0..old_count {
        wipe_validator(ledger, index);
        ledger.start_nodes([index]);
        wait_until_pruned(ledger, index..index + 1);
    }
    println!("wiped and repaired {old_count} validators in {:.1?}", start_time.elapsed());
    audit_with_faults(ledger, old_count, proof_count);

    let edits = ledger.validators[old_count..].iter().cloned().map(Edit::AddValidator);
    ledger.submit_to(0, &ledger.sign_change(round, edits.collect())).unwrap();
    let start_time = Instant::now();
    ledger.finalize_round(round + ACTIVATION_DELAY + 1);
    ledger.start_nodes(old_count..new_count);
    wait_until_pruned(ledger, 0..new_count);
    wait_until_reencoded(ledger);
    println!("{new_count} validators have replaced the shards in {:.1?}", start_time.elapsed());
    audit_with_faults(ledger, new_count, proof_count);
}

#[test]
fn pruned_rounds_pass_an_audit_with_lying_and_wiped_validators() {
    let shape = LedgerShape {
        validator_count: 7,
        spare_validator_count: 3,
        bank_count: 8,
        period_round_count: 4,
        proof_count: 8,
        ..SMALL_LEDGER
    };
    let mut ledger = start_pruned(shape, 12);
    let (summary, _) = measure_audit(&ledger, 10..=12, StartPoint::State);
    assert_eq!((summary.proof_count, summary.trusted.state.map(|r| r.round)), (24, Some(9)));
    let [(all, whole_cost), (own, own_cost)] =
        [None, Some(3)].map(|bank_id| measure_statement(&ledger, 1..=12, bank_id));
    assert_eq!((own.row_count, own.total_rewards), (8, all.total_rewards));
    assert!(own_cost.received_bytes < whole_cost.received_bytes);
    audit_through_replacement_and_growth(&mut ledger, 8);
}

#[test]
#[ignore = "makes 6,000 proofs on 50,000 rows in about an hour of CPU, and writes 2 GB"]
fn a_pruned_round_of_600_proofs_takes_under_1_2_megabytes_on_each_of_31_validators() {
    let shape = LedgerShape {
        validator_count: 31,
        spare_validator_count: 9,
        period_round_count: 1,
        proof_shape: FULL_PROOFS,
        ..SMALL_LEDGER
    };
    let mut ledger = AgedLedger::new(shape);
    let [empty, young, old] = [0, 1, 10].map(|round_count| {
        extend_pruned(&mut ledger, FIRST_PROOF_ROUND - 1 + round_count);
        let directory = &ledger.configs[30].data_directory;
        ["packs", "states"].map(|name| measure_disk_usage(&directory.join(name)))
    });
    for ([packs_length, states_length], round_count) in [(young, 1), (old, 10)] {
        // One state is stored for each period, which normally has 144 rounds instead of 1.
        let growth = packs_length - empty[0] + (states_length - empty[1]) / ROUNDS_PER_DAY;
        println!("each of {round_count} rounds takes {} bytes", growth / round_count);
        assert!(growth <= round_count * 1_200_000);
    }

    audit_through_replacement_and_growth(&mut ledger, 600);
}

/// Starts validators on `round_count` rounds of 12,000 banks. A statement reads no proof, so the
/// submissions have none.
fn start_large_consortium(
    validator_count: usize,
    submission_count: usize,
    round_count: Round,
) -> TestCluster {
    let mut cluster = TestCluster::new(validator_count, ApiAccess::Members);
    cluster.set_bank_count(12_000);
    cluster.consortium.settings.period_round_count = Some(MAX_PERIOD_ROUND_COUNT);
    let mut state = LedgerState::from_genesis(cluster.consortium.build_genesis());
    append_history(&cluster, validator_count, &mut state, round_count, |cluster, state| {
        let (consortium, round) = (&cluster.consortium, state.get_round() + 1);
        let sign = |bank| {
            consortium.sign_submission(bank, round, rand::random_range(1..100), Bytes::new())
        };
        (0..submission_count).into_par_iter().map(sign).collect()
    });
    cluster.start_nodes(0..validator_count);
    cluster
}

#[test]
#[ignore = "writes 3 GB"]
fn one_of_12_000_banks_reads_under_20_megabytes_for_a_month() {
    let check_statement =
        |cluster: &TestCluster, rounds: RangeInclusive<Round>, bank_id, is_ranked| {
            let round_count = rounds.clone().count() as Round;
            let (totals, cost) = measure_statement(cluster, rounds.clone(), Some(bank_id));
            println!("rounds {rounds:?} of bank {bank_id}: {} rows, {cost}", totals.row_count);
            assert_eq!(totals.row_count, if is_ranked { round_count } else { 0 });
            // With 31 validators, each header has 21 signatures.
            let missing_count = 21_usize.saturating_sub(cluster.consortium.validator_keys.len());
            let missing_length = (missing_count * size_of::<Signature>()) as u64;
            let round_length = cost.received_bytes / round_count + missing_length;
            assert!(round_length * ROUNDS_PER_MONTH <= 20_000_000);
        };
    // The Merkle paths are longest if all banks submit, which takes 13 GB of records a month.
    let cluster = start_large_consortium(1, 12_000, ROUNDS_PER_DAY);
    println!("a day of whole records: {}", measure_statement(&cluster, 1..=ROUNDS_PER_DAY, None).1);
    check_statement(&cluster, 1..=ROUNDS_PER_DAY, 0, true);
    drop(cluster);
    // The proof of an absence is longer than a path, and does not depend on the other submissions.
    let cluster = start_large_consortium(31, 1, 2 * ROUNDS_PER_MONTH);
    check_statement(&cluster, ROUNDS_PER_MONTH + 1..=2 * ROUNDS_PER_MONTH, 11_999, false);
    check_statement(&cluster, 1..=ROUNDS_PER_MONTH, 11_999, false);
}
