//! The full-size round: 31 validators and the 50,000 rows of the ULB card data.

use crate::cluster::{AUDITOR, Cluster, Workspace, find_entry, select_bank};

#[test]
#[ignore = "needs the card data; see .ci/checks/card-data.sh"]
fn a_trained_model_is_recorded_with_its_evaluated_score() {
    let workspace = Workspace::with_card_data();
    for command in [
        "benchmark create data/creditcard_benchmark.csv.gz --label-column Class --output public",
        "model train data/creditcard_train.csv.gz --benchmark public --hidden 16 --output model",
    ] {
        workspace.run_command(command).unwrap();
    }
    let cluster = Cluster::start_with(workspace, 31, |consortium| {
        consortium.settings.timing.round_duration_ms = 10_000;
    });
    cluster.wait_for_next_round();
    let submitted =
        cluster.run_command(format!("submit {} --model model", select_bank(0))).unwrap();
    assert_eq!(submitted["signature_count"], 21);

    let record = cluster.read_record(&submitted["round"]);
    let entry = find_entry(&record, &submitted).unwrap();
    cluster.assert_score(entry, "model", "public");
    assert!(entry["accuracy"].as_f64().unwrap() >= 0.999, "{entry}");
    assert_eq!(cluster.run_command(format!("audit {AUDITOR}")).unwrap()["proof_count"], 1);
}
