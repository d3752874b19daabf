//! Copied, replayed and inflated proofs, and a submission that only a minority sees.

use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Body, Round, SecretKey, Transaction};

use crate::cluster::{Cluster, Workspace, find_entry, run_concurrently, select_bank};

/// Long enough for a validator to suspect its paused peers within one round.
const LONG_ROUND_MS: u64 = 12_000;

fn prove_model(cluster: &Cluster, bank_index: usize, round: Round) -> Transaction {
    let (bank, name) = (select_bank(bank_index), format!("proof-{bank_index}-{round}"));
    let command = format!("prove {bank} --model model-0 --round {round} --output {name}");
    cluster.run_command(command).unwrap();
    Transaction::read_file(&cluster.get_path(&name)).unwrap()
}

/// Signs the body and proof of `source` as bank 0, and returns the command that submits them.
fn sign_again(cluster: &Cluster, name: &str, round: Round, source: Transaction) -> String {
    let key = SecretKey::read_file(&cluster.get_path("bank-0/bank.key")).unwrap();
    let header = source.signed_header.header;
    let transaction = Transaction::sign(&key, header.chain_id, round, header.body, source.proof);
    transaction.write_file(&cluster.get_path(name), IfExists::Fail).unwrap();
    format!("submit {} --submission {name}", select_bank(0))
}

fn start_cluster(validator_count: usize) -> Cluster {
    Cluster::start_with(Workspace::with_generated_data(), validator_count, |consortium| {
        consortium.settings.timing.round_duration_ms = LONG_ROUND_MS;
    })
}

#[test]
fn copied_replayed_and_inflated_proofs_are_refused_and_not_recorded() {
    let cluster = start_cluster(4);
    let round = cluster.get_open_round() + 1;
    let honest = prove_model(&cluster, 0, round);
    let mut inflated = honest.clone();
    let Body::Submission(submission) = &mut inflated.signed_header.header.body else {
        panic!("`prove` writes a submission");
    };
    submission.score.true_positives += 1;
    submission.score.false_negatives -= 1;
    let commands = [
        sign_again(&cluster, "honest", round, honest),
        sign_again(&cluster, "inflated", round, inflated),
        sign_again(&cluster, "copied", round, prove_model(&cluster, 1, round)),
        sign_again(&cluster, "replayed", round, prove_model(&cluster, 0, round - 1)),
    ];

    cluster.wait_until_open(round);
    let [honest, cheats @ ..] = run_concurrently(&cluster, commands);
    for refused in cheats.map(Result::unwrap_err) {
        assert_eq!(refused["outcome"], "refused");
        assert_eq!(refused["error_code"], "invalid_proof");
    }
    let record = cluster.read_record(round);
    assert_eq!(record["entries"].as_array().unwrap().len(), 1);
    assert!(find_entry(&record, &honest.unwrap()).is_some());
}

/// The paused majority has the attempts in its socket buffers, and votes for them when it resumes.
#[test]
fn a_submission_refused_by_the_minority_is_absent_after_the_heal() {
    let cluster = start_cluster(7);
    let round = cluster.get_open_round() + 1;
    let command = sign_again(&cluster, "submission", round, prove_model(&cluster, 0, round));
    cluster.wait_until_open(round);
    (3..7).for_each(|index| cluster.devnet.supervisor.pause_validator(index).unwrap());

    let refused = cluster.run_command(format!("{command} --retry-seconds 1")).unwrap_err();
    assert_eq!(refused["outcome"], "refused");
    assert_eq!(refused["error_code"], "no_quorum");

    (3..7).for_each(|index| cluster.devnet.supervisor.resume_validator(index).unwrap());
    assert_eq!(find_entry(&cluster.read_record(round), &refused), None);
}
