//! A processor's batch at real validators, and what a hosted bank can do with its receipt alone.

use std::fs;

use futures::future::join_all;
use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_client::{Session, StoredReceipt, SubmitOptions, SubmitOutcome, Submitter};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{BatchReceipt, Body, SecretKey, Transaction};

use crate::cluster::{AUDITOR, Cluster, select_bank};
use crate::explorer::Explorer;

/// Submits all `members` at once, as a processor that has just started.
fn submit_members(cluster: &Cluster, members: &[(SecretKey, Transaction)]) -> Vec<SubmitOutcome> {
    let session = Session::open(&cluster.get_path("bank-0/bank.toml")).unwrap();
    let (submitter, options) =
        (Submitter::for_processor(session.get_reader().clone()), SubmitOptions::default());
    let calls =
        members.iter().map(|(key, transaction)| submitter.submit(key, transaction, &options));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let reports = runtime.block_on(join_all(calls));
    runtime.block_on(submitter.wait_for_deliveries());
    reports.into_iter().map(|report| report.unwrap().outcome).collect()
}

fn write_receipt(cluster: &Cluster, receipt: BatchReceipt) -> Vec<u8> {
    let path = cluster.get_path("receipt");
    let receipt = StoredReceipt(AdmissionProof::BatchReceipt(receipt.into()));
    receipt.write_file(&path, IfExists::Replace).unwrap();
    fs::read(path).unwrap()
}

#[test]
fn bad_members_cost_a_batch_nothing_and_a_receipt_verifies_alone() {
    let mut cluster = Cluster::start();
    let round = cluster.get_open_round() + 2;
    let prove = |index| {
        let (bank, name) = (select_bank(index), format!("submission-{index}"));
        let command = format!("prove {bank} --model model-0 --round {round} --output {name}");
        cluster.run_command(command).unwrap();
        let key = SecretKey::read_file(&cluster.get_path(&format!("bank-{index}/bank.key")));
        (key.unwrap(), Transaction::read_file(&cluster.get_path(&name)).unwrap())
    };
    let mut members = Vec::from_iter((0..3).map(prove));
    // Bank 2 and a stranger copy the proof of bank 0, and bank 1 authorizes a transaction of bank 2.
    let (original, stranger) = (members[0].1.clone(), SecretKey::generate());
    let copy_proof = |key: &SecretKey| {
        let header = original.get_header();
        let body = Body::clone(&header.body);
        (key.clone(), Transaction::sign(key, header.chain_id, round, body, original.proof.clone()))
    };
    members.extend([copy_proof(&members[2].0), copy_proof(&stranger)]);
    members[2].0 = members[1].0.clone();

    cluster.wait_until_open(round);
    let outcomes = submit_members(&cluster, &members);
    let codes = outcomes.iter().map(|outcome| match outcome {
        SubmitOutcome::Saved(_) => None,
        SubmitOutcome::Refused(error) => Some(error.code),
        other => panic!("{other:?}"),
    });
    use ErrorCode::{InvalidProof, InvalidSignature, UnknownBank};
    let expected = [None, None, Some(InvalidSignature), Some(InvalidProof), Some(UnknownBank)];
    assert_eq!(Vec::from_iter(codes), expected);
    assert_eq!(cluster.read_record(round)["entries"].as_array().unwrap().len(), 2);

    // After a restart, a second batch gets the outcomes from the record.
    let repeated = submit_members(&cluster, &members[..2]);
    let is_included =
        |outcome| matches!(outcome, &SubmitOutcome::Saved(AdmissionProof::Inclusion(_)));
    assert!(repeated.iter().all(is_included), "{repeated:?}");

    let SubmitOutcome::Saved(AdmissionProof::BatchReceipt(receipt)) = outcomes[1].clone() else {
        panic!("{outcomes:?}")
    };
    assert_eq!(usize::from(receipt.member_count), members.len());
    let explorer = Explorer::start(&cluster, AUDITOR);
    let explain = format!("receipt explain receipt {}", select_bank(1));
    let bytes = write_receipt(&cluster, *receipt.clone());
    assert_eq!(cluster.run_command(&explain).unwrap()["status"], "included");
    assert_eq!(explorer.send_request("POST", "receipts", &bytes).unwrap()["status"], "included");
    let forged = BatchReceipt { header: members[3].1.get_header().clone(), ..*receipt.clone() };
    let bytes = write_receipt(&cluster, forged);
    assert!(cluster.get_failure(&explain).contains("signature"));
    assert!(explorer.send_request("POST", "receipts", &bytes).unwrap_err().contains("signature"));

    let range = format!("{AUDITOR} --last-round {round}");
    cluster.run_command(format!("ledger export {range} --output export")).unwrap();
    cluster.devnet.supervisor.kill_validators(&[0, 1, 2, 3]).unwrap();
    let audit = format!("audit {AUDITOR} --export export --receipt receipt");
    let verify = format!("receipt verify receipt {}", select_bank(1));
    for command in [&audit, &verify] {
        assert!(cluster.get_failure(command).contains("signature"), "{command}");
    }
    write_receipt(&cluster, *receipt);
    cluster.run_command(audit).unwrap();
    let id = members[1].1.get_header().compute_id();
    assert_eq!(cluster.run_command(verify).unwrap()["submission_id"], id.to_string());
}
