//! The explorer's data and `receipt explain`, from validators that serve only members over TLS.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use serde_json::Value;
use zkpot_api::AdmissionProof;
use zkpot_client::StoredReceipt;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::claims::Ack;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Committee, Configuration, Ed25519, Receipt, Round};

use crate::cluster::{AUDITOR, Cluster, Process, Workspace, select_bank, wait_until};

pub struct Explorer {
    url: String,
    _process: Process,
}

impl Explorer {
    pub fn start(cluster: &Cluster, config_option: &str) -> Self {
        let process = cluster.spawn_command(format!("explorer {config_option} --port 0"));
        wait_until("the explorer prints its URL", || !process.read_lines().is_empty());
        Self { url: process.read_lines()[0]["url"].as_str().unwrap().to_owned(), _process: process }
    }

    /// Returns the JSON of a successful response, or the text of another.
    pub fn send_request(&self, method: &str, path: &str, body: &[u8]) -> Result<Value, String> {
        let (address, prefix) = self.url.strip_prefix("http://").unwrap().split_once('/').unwrap();
        let head = format!(
            "{method} /{prefix}api/{path} HTTP/1.0\r\nHost: {address}\r\nContent-Length: {}\r\n\r\n",
            body.len()
        );
        let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
        stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
        stream.read_to_string(&mut response).unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        match head.split(' ').nth(1) {
            Some("200") => Ok(serde_json::from_str(body).unwrap()),
            _ => Err(body.to_owned()),
        }
    }
}

/// Writes the file `receipt`, which a quorum has signed for a submission that no validator got.
fn write_unrecorded_receipt(cluster: &Cluster, signers: &TestConsortium, round: Round) -> Vec<u8> {
    let genesis = Arc::new(Configuration::clone(cluster.devnet.get_genesis()));
    let header = signers.sign_submission(0, round, 50, Default::default()).get_header().clone();
    let claim = Ack { transaction_id: header.compute_id() };
    let certificate = signers.certify_claim(&Committee::new(round, genesis, &Ed25519), claim);
    let receipt = StoredReceipt(AdmissionProof::Receipt(Receipt { header, certificate }.into()));
    receipt.write_file(&cluster.get_path("receipt"), IfExists::Replace).unwrap();
    fs::read(cluster.get_path("receipt")).unwrap()
}

#[test]
fn a_receipt_that_is_absent_from_its_record_is_a_broken_promise() {
    let mut signers = TestConsortium::new(1, 1, 1);
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 4, |consortium| {
        let validator_keys = consortium.validator_keys.iter();
        signers = TestConsortium {
            validator_keys: validator_keys.map(|keys| keys.validator_key.clone()).collect(),
            bank_keys: consortium.bank_keys.clone(),
            settings: consortium.settings.clone(),
        };
    });
    let explorer = Explorer::start(&cluster, AUDITOR);
    let explain_receipt = || cluster.run_command(format!("receipt explain receipt {AUDITOR}"));
    // The explorer adds only the bank's name to the command's report.
    let look_up_receipt = |receipt: &[u8]| {
        let mut report = explorer.send_request("POST", "receipts", receipt).unwrap();
        let bank = report.as_object_mut().unwrap().remove("bank").unwrap();
        assert_eq!(bank, cluster.devnet.get_genesis().banks[0].name.as_str());
        report
    };

    let receipt = write_unrecorded_receipt(&cluster, &signers, 1_000_000);
    let report = look_up_receipt(&receipt);
    assert_eq!((&report["status"], &report["warning"]), (&"pending".into(), &Value::Null));
    assert_eq!(explain_receipt(), Ok(report));

    let (receipt, record) =
        (write_unrecorded_receipt(&cluster, &signers, 1), cluster.read_record(1));
    let report = look_up_receipt(&receipt);
    assert_eq!(report["status"], "absent");
    assert_eq!(report["record_hash"], record["record_hash"]);
    assert!(report["warning"].as_str().unwrap().contains("prove that a quorum broke its promise"));
    assert_eq!(explain_receipt(), Err(report));
}

#[test]
fn names_the_first_rank_that_does_not_beat_a_constant_classifier() {
    let cluster = Cluster::start();
    let command = "model train holdout.csv --benchmark public --threshold 1e-9 --output flags-all";
    cluster.run_command(command).unwrap();
    let explorer = Explorer::start(&cluster, AUDITOR);
    let start_agent =
        |bank, model| cluster.spawn_command(format!("agent {} --model {model}", select_bank(bank)));
    let fetch_rank = |entry_count| {
        let mut records =
            (cluster.get_open_round()..).take(20).map(|round| cluster.read_record(round));
        let record =
            records.find(|record| record["entries"].as_array().unwrap().len() == entry_count);
        let path = format!("rounds/{}", record.unwrap()["round"]);
        explorer.send_request("GET", &path, &[]).unwrap()["first_ineligible_rank"].as_u64()
    };
    let first_agent = start_agent(0, "flags-all");
    assert_eq!(fetch_rank(1), Some(1));
    let _second_agent = start_agent(1, "model-0");
    assert_eq!(fetch_rank(2), Some(2));
    drop(first_agent);
    cluster.wait_for_next_round();
    assert_eq!(fetch_rank(1), None);
}

#[test]
fn reads_over_tls_only_with_the_key_of_a_member() {
    let cluster = Cluster::start();
    let validators = &cluster.devnet.get_genesis().validators;
    assert!(validators.iter().all(|validator| validator.api_url.starts_with("https://")));
    let bank = select_bank(0);
    let _agent = cluster.spawn_command(format!("agent {bank} --model model-0"));
    let mut records = (cluster.get_open_round()..).take(20).map(|round| cluster.read_record(round));
    let expected = records.find(|record| record["entries"][0].is_object()).unwrap();
    let path = format!("rounds/{}", expected["round"]);

    let explorer = Explorer::start(&cluster, &bank);
    let record = explorer.send_request("GET", &path, &[]).unwrap();
    assert_eq!(record["record_hash"], expected["record_hash"]);
    assert_eq!(record["entries"], expected["entries"]);
    wait_until("the explorer reports 4 ready validators", || {
        explorer.send_request("GET", "status", &[]).unwrap()["ready_count"] == 4
    });

    cluster.generate_key("outsider.key");
    cluster.write_text("outsider.toml", "genesis = 'genesis.zkc'\nkey = 'outsider.key'");
    let outsider = Explorer::start(&cluster, "--config outsider.toml");
    let message = outsider.send_request("GET", &path, &[]).unwrap_err();
    assert!(message.contains("unauthorized"), "{message}");
}
