//! A round from the proof to the audit and the payout, and the refusals that a bank can get.

use std::fs;

use crate::cluster::{AUDITOR, Cluster, find_entry, run_concurrently, select_bank, wait_until};

#[test]
fn settles_a_round_and_accounts_for_it() {
    let mut cluster = Cluster::start();
    let (bank, round) = (select_bank(0), cluster.get_open_round() + 2);
    for index in [0, 1] {
        let bank = select_bank(index);
        let command = format!(
            "prove {bank} --model model-{index} --round {round} --output submission-{index}"
        );
        cluster.run_command(command).unwrap();
    }
    cluster.wait_until_open(round);
    let commands = [0, 1]
        .map(|index| format!("submit {} --submission submission-{index}", select_bank(index)));
    let [submitted, _] = run_concurrently(&cluster, commands).map(Result::unwrap);
    assert_eq!((&submitted["outcome"], &submitted["round"]), (&"saved".into(), &round.into()));
    assert!(submitted["receipt"]["certificate"]["signatures"].as_array().unwrap().len() >= 3);

    let receipt_file = submitted["receipt_file"].as_str().unwrap();
    let explained =
        cluster.run_command(format!("receipt explain {receipt_file} {bank} --wait")).unwrap();
    let record = cluster.read_record(round);
    let entry = find_entry(&record, &submitted).unwrap();
    cluster.assert_score(entry, "model-0", "public");
    assert_eq!((&entry["bank"], &explained["status"]), (&"bank-0".into(), &"included".into()));
    assert_eq!((&explained["rank"], &explained["reward"]), (&entry["rank"], &entry["reward"]));

    // Without its state directory, the bank gets the evidence from the final record.
    fs::remove_dir_all(cluster.get_path("bank-0/state")).unwrap();
    let resent = cluster.run_command(format!("submit {bank} --submission submission-0")).unwrap();
    assert_eq!(resent["submission_id"], submitted["submission_id"]);

    let balances = cluster.run_command(format!("ledger balances {AUDITOR}")).unwrap();
    assert_eq!(balances["balances"][0]["balance"], entry["reward"]);
    assert!(balances["total"].as_u64().unwrap() > 0);
    for (kind, row_count) in [("statement", 2), ("payouts", 3)] {
        cluster.run_command(format!("ledger {kind} {AUDITOR} --output {kind}.csv")).unwrap();
        let csv = fs::read_to_string(cluster.get_path(&format!("{kind}.csv"))).unwrap();
        let amounts: Vec<u64> = csv
            .lines()
            .skip(1)
            .map(|row| row.rsplit(',').next().unwrap().parse().unwrap())
            .collect();
        assert_eq!(
            (amounts.len(), amounts.iter().sum::<u64>().into()),
            (row_count, balances["total"].clone())
        );
    }
    let audit = cluster.run_command(format!("audit {AUDITOR}")).unwrap();
    assert_eq!((&audit["proof_count"], &audit["total_rewards"]), (&2.into(), &balances["total"]));

    let range = format!("--first-round {round} --last-round {round}");
    cluster.run_command(format!("ledger export {AUDITOR} {range} --output export")).unwrap();
    cluster.devnet.supervisor.kill_validators(&[0, 1, 2, 3]).unwrap();
    check_offline_commands(&cluster, round, &record["record_hash"]);
}

fn check_offline_commands(cluster: &Cluster, round: u64, record_hash: &serde_json::Value) {
    let verified = cluster.run_command(format!("verify submission-0 {AUDITOR}")).unwrap();
    cluster.assert_score(&verified, "model-0", "public");
    let failure = cluster.get_failure(format!("verify submission-0 {AUDITOR} --benchmark holdout"));
    assert!(failure.contains(&format!("but round {round} uses")), "{failure}");

    let command = format!("audit {AUDITOR} --export export");
    let audit = cluster.run_command(&command).unwrap();
    assert_eq!((&audit["proof_count"], &audit["record_hash"]), (&2.into(), record_hash));
    let path = cluster.get_path(&format!("export/round-{round}.zkr"));
    let mut bytes = fs::read(&path).unwrap();
    bytes[2000] ^= 1;
    fs::write(&path, bytes).unwrap();
    let audit = cluster.run_command(&command).unwrap_err();
    assert_eq!((&audit["result"], &audit["round"]), (&"failed".into(), &round.into()));
    assert_eq!(
        cluster.get_failure(format!("submit {} --model model-0", select_bank(2))),
        "unreachable"
    );
}

#[test]
fn validators_refuse_late_early_and_non_member_submissions() {
    let (cluster, bank) = (Cluster::start(), select_bank(0));
    for round in [1, 1000] {
        cluster
            .run_command(format!(
                "prove {bank} --model model-0 --round {round} --output for-{round}"
            ))
            .unwrap();
    }
    assert_eq!(
        cluster.get_failure(format!("submit {bank} --submission for-1000")),
        "round_not_open"
    );

    assert_eq!(
        cluster.get_failure(format!("submit {} --submission for-1000", select_bank(1))),
        "invalid_signature"
    );

    cluster.generate_key("outsider.key");
    cluster.write_text(
        "outsider.toml",
        "genesis = 'genesis.zkc'\nkey = 'outsider.key'\nbenchmarks = ['public']",
    );
    let round = cluster.wait_for_next_round();
    assert_eq!(
        cluster.get_failure("submit --config outsider.toml --model model-0"),
        "unknown_bank"
    );
    let failure =
        cluster.get_failure("prove --config outsider.toml --model model-0 --output early");
    assert!(failure.contains("is not a member bank's"), "{failure}");
    for option in ["", "--wait"] {
        let failure = cluster.get_failure(format!("ledger show --config outsider.toml {option}"));
        assert!(failure.contains("unauthorized"), "{failure}");
    }
    assert_eq!(cluster.get_failure(format!("submit {bank} --submission for-1")), "late");
    for round in [1, round] {
        assert_eq!(cluster.read_record(round)["entries"], serde_json::json!([]));
    }
}

#[test]
fn is_saved_despite_a_paused_validator_and_explains_an_outage() {
    let (mut cluster, bank) = (Cluster::start(), select_bank(0));
    cluster.devnet.supervisor.pause_validator(0).unwrap();
    cluster.wait_for_next_round();
    let command = format!("submit {bank} --model model-0");
    let [first, second] = [&command; 2].map(|command| cluster.run_command(command).unwrap());
    assert_eq!(
        first["submission_id"] == second["submission_id"],
        first["round"] == second["round"]
    );
    assert!(find_entry(&cluster.read_record(&first["round"]), &first).is_some());

    cluster.devnet.supervisor.kill_validators(&[0, 1]).unwrap();
    wait_until("the status names the stall and its cause", || {
        cluster.run_command(format!("status {AUDITOR}")).is_err_and(|status| {
            let validators = &status["validators"];
            status["stalled_round"].is_u64()
                && validators[0]["error"].is_string()
                && validators[2]["stall_reason"].is_string()
                && validators[2]["unreachable_peers"]
                    == serde_json::json!(["validator-0", "validator-1"])
        })
    });
    cluster.wait_for_next_round();
    let command = format!("submit {} --model model-1", select_bank(1));
    let refused = cluster.run_command(command).unwrap_err();
    assert_eq!(
        (&refused["outcome"], &refused["error_code"]),
        (&"refused".into(), &"no_quorum".into())
    );

    cluster.start_validators();
    assert_eq!(find_entry(&cluster.read_record(&refused["round"]), &refused), None);
    wait_until("the status is healthy", || {
        cluster.run_command(format!("status {AUDITOR}")).is_ok()
    });
}
