//! Commands on a running ledger of 12,000 banks.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde_json::Value;
use zkpot_client::get_time_ms;
use zkpot_ledger::{Round, Signer};

use crate::client::Client;
use crate::ledger::{AgedLedger, KEY_SOURCE};

const BANK_COUNT: usize = 12_000;
const AGENT_COUNT: usize = 3;
const ROUND_DURATION: Duration = Duration::from_secs(4);
const ROUND_COUNT: Round = 20;

/// Runs the agents for [`ROUND_COUNT`] rounds, and checks that each has a result in each.
fn measure_agents(ledger: &AgedLedger, agents: &[Client]) {
    let open_round = ledger.devnet.get_genesis().timing.get_round_at(get_time_ms());
    let rounds = open_round + 2..=open_round + 1 + ROUND_COUNT;
    let arguments = &format!("agent --model model --last-round {}", rounds.end());
    let runs = std::thread::scope(|scope| {
        let threads =
            agents.iter().map(|agent| scope.spawn(move || agent.collect_lines(arguments)));
        Vec::from_iter(Vec::from_iter(threads).into_iter().map(|thread| thread.join().unwrap()))
    });
    let mut receipt_times = Vec::new();
    for (events, _) in &runs {
        let select_events = |name: &'static str| {
            let is_measured =
                |event: &&Value| rounds.contains(&event["round"].as_u64().unwrap_or(0));
            events.iter().filter(is_measured).filter(move |event| event["event"] == name)
        };
        let included = select_events("result").filter(|event| event["status"] == "included");
        assert_eq!(included.count() as Round, ROUND_COUNT, "{events:?}");
        assert_eq!(select_events("error").chain(select_events("missed_round")).count(), 0);
        let get_time = |event: &Value| event["phases_ms"]["receipt"].as_f64().unwrap();
        receipt_times.extend(select_events("submission").map(get_time));
    }
    receipt_times.sort_by(f64::total_cmp);
    let (median, max) = (receipt_times[receipt_times.len() / 2], receipt_times.last().unwrap());
    let bytes_per_round = runs[0].1.received_bytes / (ROUND_COUNT + 2);
    println!("receipts: median {median} ms, at most {max} ms; {bytes_per_round} bytes per round");
}

#[test]
#[ignore = "takes three minutes"]
fn no_agent_misses_a_round_while_a_registrar_adds_a_bank_in_each() {
    let consortium = AgedLedger::generate_with_registrar((4, BANK_COUNT), ROUND_DURATION, 0);
    let mut ledger = AgedLedger::create(consortium, |_, _| Vec::new());
    ledger.start_validators(0..4);
    let keys = ledger.consortium.bank_keys[..AGENT_COUNT].iter().enumerate();
    let agents = Vec::from_iter(
        keys.map(|(index, key)| Client::create(&ledger, &format!("bank-{index}"), key)),
    );
    let registrar = Client::create(&ledger, "registrar", &ledger.consortium.registrar_key);
    measure_agents(&ledger, &agents);
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut costs = Vec::new();
            for index in
                (0..2 * ROUND_COUNT as usize).take_while(|_| !is_finished.load(Ordering::SeqCst))
            {
                let key = KEY_SOURCE.create_key("added", index).get_public_key();
                let arguments = format!("member add --name added-{index} --public-key {key}");
                costs.push(registrar.run_command(&arguments).1);
                let duration_ms = ROUND_DURATION.as_millis() as u64;
                let elapsed_ms = get_time_ms() - ledger.devnet.get_genesis().timing.start_time_ms;
                std::thread::sleep(Duration::from_millis(
                    duration_ms + 500 - elapsed_ms % duration_ms,
                ));
            }
            costs.sort_by_key(|cost| cost.time);
            println!(
                "{} edits; the median `member add`: {:.0?}",
                costs.len(),
                costs[costs.len() / 2]
            );
        });
        measure_agents(&ledger, &agents);
        is_finished.store(true, Ordering::SeqCst);
    });
}
