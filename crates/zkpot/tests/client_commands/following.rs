//! Readers, auditors and validators after edits of the members in many rounds.

use std::fs;

use serde_json::Value;
use zkpot_ledger::Round;

use crate::cluster::{Cluster, Workspace, select_bank, wait_until};

const REGISTRAR: &str = "--config registrar/registrar.toml";
const PERIOD_ROUND_COUNT: u32 = 3;

/// Runs `member ARGUMENTS` as the registrar, and returns the record that has the edit.
fn edit_members(cluster: &Cluster, arguments: &str) -> Value {
    let first_round = cluster.wait_for_next_round();
    cluster.run_command(format!("member {arguments} {REGISTRAR} --wait")).unwrap();
    let mut records =
        (first_round..=cluster.get_open_round()).map(|round| cluster.read_record(round));
    records.find(|record| record["member_edits"][0]["applied_count"].is_u64()).unwrap()
}

fn get_round(report: &Value) -> Round {
    report["round"].as_u64().unwrap()
}

/// Writes the configuration file of an auditor without state, and returns its option.
fn create_auditor(cluster: &Cluster, name: &str, genesis: &str) -> String {
    let text =
        format!("genesis = '{genesis}'\nkey = 'auditor/auditor.key'\nstate_directory = '{name}'");
    cluster.write_text(&format!("{name}.toml"), text);
    format!("--config {name}.toml")
}

#[test]
fn every_reader_follows_added_frozen_and_replaced_keys() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 4, |consortium| {
        consortium.appoint_registrar();
        consortium.settings.period_round_count = Some(PERIOD_ROUND_COUNT);
    });
    let key = cluster.generate_key("added.key");
    let added =
        edit_members(&cluster, &format!("add --name added --public-key {key} --group north"));
    assert_eq!(added["member_edits"][0]["editor"], "registrar");
    cluster.write_text("added.toml", "genesis = 'genesis.zkc'\nkey = 'added.key'");
    cluster.wait_until_open(get_round(&added) + 2);
    let submitted = cluster.run_command("submit --config added.toml --model model-0").unwrap();
    let paid_round = get_round(&submitted);
    let paid_record = cluster.read_record(paid_round);
    assert_eq!(paid_record["entries"][0]["group"], "north");
    let new_key = cluster.generate_key("new.key");
    edit_members(&cluster, &format!("replace-key --name added --public-key {new_key}"));
    edit_members(&cluster, "freeze --name bank-1");
    let removal_round = get_round(&edit_members(&cluster, "remove --name bank-2"));
    let last_round = removal_round + 2;
    cluster.read_record(last_round);

    // A validator without the recent members in memory, and one without any history, serve the rest.
    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();
    cluster.devnet.supervisor.wipe_validator(0).unwrap();
    cluster.start_validators();
    wait_until("validator 0 has derived the states", || {
        let states = fs::read_dir(cluster.devnet.get_layout().get_data_directory(0).join("states"));
        states.map_or(0, Iterator::count) as Round >= last_round / Round::from(PERIOD_ROUND_COUNT)
    });
    cluster.devnet.supervisor.kill_validators(&[1, 2, 3]).unwrap();
    cluster.start_validators();
    let auditor = create_auditor(&cluster, "new", "genesis.zkc");
    let mut record =
        cluster.run_command(format!("ledger show {auditor} --round {paid_round}")).unwrap();
    record["signature_count"] = paid_record["signature_count"].clone();
    assert_eq!(record, paid_record);

    let range = format!("--first-round {} --last-round {last_round}", paid_round - 1);
    for scope in ["", "--payments-only"] {
        let audit = cluster.run_command(format!("audit {auditor} {range} {scope}")).unwrap();
        assert_eq!((&audit["member_edit_count"], &audit["proof_count"]), (&4.into(), &1.into()));
    }
    cluster.run_command(format!("ledger export {auditor} {range} --output export")).unwrap();
    cluster.run_command(format!("ledger payouts {auditor} {range} --output online.csv")).unwrap();
    let reward = &paid_record["entries"][0]["reward"];
    let expected = format!(
        "bank_id,bank,payout,status,registrar,group\n0,bank-0,0,member,registrar,\n\
         1,bank-1,0,frozen,registrar,\n2,bank-2,0,former,registrar,\n\
         3,added,{reward},member,registrar,north\n"
    );
    assert_eq!(fs::read_to_string(cluster.get_path("online.csv")).unwrap(), expected);

    let former = format!("ledger payouts {} --output former.csv", select_bank(2));
    assert_eq!(cluster.run_command(former).unwrap()["last_round"], removal_round + 1);
    let frozen = cluster.get_failure(format!("ledger show {}", select_bank(1)));
    assert!(frozen.contains("do not serve") || frozen.contains("unauthorized"), "{frozen}");

    cluster.run_command(format!("ledger checkpoint {auditor} --output checkpoint")).unwrap();
    edit_members(&cluster, "unfreeze --name bank-1");
    let from_checkpoint = create_auditor(&cluster, "recent", "checkpoint");
    cluster.read_record(cluster.get_open_round());
    let banks =
        &cluster.run_command(format!("ledger configuration {from_checkpoint}")).unwrap()["banks"];
    assert_eq!((banks[1].get("is_frozen"), &banks[3]["public_key"]), (None, &new_key.into()));

    cluster.devnet.supervisor.kill_validators(&[0, 1, 2, 3]).unwrap();
    let receipt = submitted["receipt_file"].as_str().unwrap();
    cluster.run_command(format!("receipt verify {receipt} {auditor}")).unwrap();
    let offline = create_auditor(&cluster, "offline", "genesis.zkc");
    cluster
        .run_command(format!("ledger payouts {offline} --export export --output offline.csv"))
        .unwrap();
    assert_eq!(fs::read_to_string(cluster.get_path("offline.csv")).unwrap(), expected);
}
