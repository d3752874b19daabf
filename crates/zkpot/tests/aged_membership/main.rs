//! What edits of the members cost validator processes and commands.
//!
//! `.ci/checks/aged-ledger.sh` runs the first test. `journal/following-edits.md` has the results.

mod client;
mod ledger;
mod live;
mod round_trips;

use std::time::Duration;

use zkpot_devnet::Consortium;
use zkpot_ledger::{Body, Edit, LedgerState, MAX_BANK_COUNT, Round, Signer, Transaction};

use self::client::{Client, Cost};
use self::ledger::{AgedLedger, KEY_SOURCE, count_bytes};

const VALIDATOR_COUNT: usize = 4;
const REPETITION_COUNT: usize = 3;
const ROUND_DURATION: Duration = Duration::from_secs(600);
const EDIT_COUNTS: [usize; 2] = [10, 10_000];

/// The fastest of a few runs of each step.
#[derive(Debug)]
struct Costs {
    /// The length of a validator's log.
    log_bytes: u64,
    record_cpu_time: Duration,
    new_reader: Cost,
    new_submitter: Cost,
    later_reader: Cost,
    /// A read of the round in the middle of the ledger.
    past_reader: Cost,
    restart_time: Duration,
    empty_start_time: Duration,
}

/// Returns the registrar's transaction number `index`. Every second one adds a bank while there are ids,
/// and the others replace a key.
fn sign_edit(consortium: &Consortium, state: &LedgerState, index: usize) -> Transaction {
    let newest = state.get_newest_configuration();
    let public_key = KEY_SOURCE.create_key("edited", index).get_public_key();
    let edit = match index.is_multiple_of(2) && newest.banks.len() < MAX_BANK_COUNT {
        true => Edit::AddBank { name: format!("added-{index}"), public_key, delegate: None },
        false => Edit::RotateBankKey { name: format!("bank-{}", index + 1), public_key },
    };
    let (round, body) = (state.get_round() + 1, Body::MemberEdits(vec![edit].into()));
    Transaction::sign(&consortium.registrar_key, newest.chain_id, round, body, Default::default())
}

/// Measures a ledger of `round_count` rounds, of which the last `edit_count` have an edit.
fn measure_costs(bank_count: usize, round_count: Round, edit_count: usize) -> Costs {
    let consortium = AgedLedger::generate_with_registrar(
        (VALIDATOR_COUNT, bank_count),
        ROUND_DURATION,
        round_count,
    );
    let mut ledger = AgedLedger::create(consortium, |consortium, state| {
        let index = (state.get_round() as usize + edit_count).checked_sub(round_count as usize);
        Vec::from_iter(index.map(|index| sign_edit(consortium, state, index)))
    });
    let log_bytes = count_bytes(&ledger.devnet.get_layout().get_data_directory(0).join("log"));
    ledger.start_validators(0..VALIDATOR_COUNT);
    ledger.wait_for_period_states();
    let client = Client::create(&ledger, "bank", &ledger.consortium.bank_keys[0]);
    let measure_command = |arguments: &str, is_new: bool| {
        let run_command = |_| {
            if is_new {
                client.remove_state();
            }
            client.run_command(arguments).1
        };
        (0..REPETITION_COUNT).map(run_command).min_by_key(|cost| cost.time).unwrap()
    };
    let new_submitter = measure_command("submit --model model", true);
    let [new_reader, later_reader] =
        [true, false].map(|is_new| measure_command("ledger show", is_new));
    let past_reader = measure_command(&format!("ledger show --round {}", round_count / 2), false);
    let (report, _) = client.run_command("ledger configuration");
    let newest = report.get("next_configuration").unwrap()["banks"].as_array().unwrap();
    assert_eq!(newest.len(), MAX_BANK_COUNT.min(bank_count + edit_count / 2));

    let index = VALIDATOR_COUNT - 1;
    let [restart_time, empty_start_time] = [false, true].map(|is_empty| {
        let restart = |_| {
            ledger.devnet.supervisor.kill_validators(&[index]).unwrap();
            if is_empty {
                ledger.devnet.supervisor.wipe_validator(index).unwrap();
            }
            ledger.start_validators(index..index + 1)
        };
        (0..REPETITION_COUNT).map(restart).min().unwrap()
    });
    let record_cpu_time = ledger.record_cpu_time;
    let costs = Costs {
        log_bytes,
        record_cpu_time,
        new_reader,
        new_submitter,
        later_reader,
        past_reader,
        restart_time,
        empty_start_time,
    };
    println!("{bank_count} banks, {edit_count} edits: {costs:.0?}");
    costs
}

/// The margins of the times allow for a loaded machine.
fn check_targets(bank_count: usize) {
    let [young, aged] = EDIT_COUNTS.map(|count| measure_costs(bank_count, 10_000, count));
    let edit_count = (EDIT_COUNTS[1] - EDIT_COUNTS[0]) as u64;
    assert!(aged.log_bytes - young.log_bytes < 1_000 * edit_count);
    assert!(
        aged.record_cpu_time < young.record_cpu_time * 2 + Duration::from_micros(300 * edit_count)
    );
    // A new client needs each bank that differs from the genesis, but no edit.
    for (young, aged) in
        [(young.new_reader, aged.new_reader), (young.new_submitter, aged.new_submitter)]
    {
        assert!(aged.received_bytes < young.received_bytes + 120 * edit_count);
        assert!(aged.state_bytes < young.state_bytes + 120 * edit_count);
        assert!(aged.time < 3 * young.time + Duration::from_millis(300));
    }
    assert!(aged.later_reader.received_bytes < 30_000);
    for (young, aged) in [
        (young.later_reader.time, aged.later_reader.time),
        (young.past_reader.time, aged.past_reader.time),
        (young.restart_time, aged.restart_time),
        (young.empty_start_time, aged.empty_start_time),
    ] {
        assert!(aged < 3 * young + Duration::from_millis(300));
    }
}

#[test]
#[ignore = "writes two ledgers of 10,000 rounds; see .ci/checks/aged-ledger.sh"]
fn starts_as_fast_after_10_000_edits_of_12_000_banks() {
    check_targets(12_000);
}

#[test]
#[ignore = "takes about five minutes"]
fn starts_as_fast_after_10_000_edits_of_65_536_banks() {
    check_targets(MAX_BANK_COUNT);
}
