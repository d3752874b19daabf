//! The commands that read a record of 12,000 submissions.
//!
//! `docs/performance.md` has the command that gives the loopback interface a round trip of 250 ms.

use std::time::Duration;

use bytes::Bytes;
use zkpot_api::AdmissionProof;
use zkpot_client::{ConnectionSet, LedgerReader, StoredReceipt};
use zkpot_devnet::map_on_each_core;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::TestConsortium;

use crate::client::Client;
use crate::ledger::AgedLedger;

const BANK_COUNT: usize = 12_000;
const VALIDATOR_COUNT: usize = 31;
const ROUND_COUNT: u64 = 2;

#[test]
#[ignore = "is a benchmark, and starts 31 validators"]
fn measure_reads_of_a_large_record() {
    let (size, round_duration) = ((VALIDATOR_COUNT, BANK_COUNT), Duration::from_secs(3_600));
    let consortium = AgedLedger::generate_consortium(size, round_duration, ROUND_COUNT);
    let mut ledger = AgedLedger::create(consortium, |consortium, state| {
        let (bank_keys, settings) = (consortium.bank_keys.clone(), consortium.settings.clone());
        let senders = TestConsortium { validator_keys: Vec::new(), bank_keys, settings };
        map_on_each_core(0..BANK_COUNT, |bank| {
            senders.sign_submission(bank, state.get_round() + 1, bank as u32 % 100, Bytes::new())
        })
    });
    ledger.start_validators(0..VALIDATOR_COUNT);
    let (genesis, key) = (ledger.devnet.get_genesis(), &ledger.consortium.bank_keys[0]);
    let client = Client::create_without_proxy(&ledger, "bank", key);
    let reader = LedgerReader::new(genesis.clone(), ConnectionSet::new(Some(key)));
    let record = tokio::runtime::Runtime::new().unwrap().block_on(reader.fetch_record(1)).unwrap();
    let proof = record.prove_inclusion(record.record.entries[0].header.compute_id()).unwrap();
    let receipt = StoredReceipt(AdmissionProof::Inclusion(proof.into()));
    receipt.write_file(&ledger.get_path("bank/receipt"), IfExists::Fail).unwrap();
    for arguments in ["ledger show", "ledger show --round 1", "receipt explain receipt"] {
        let measure_time = |_| {
            client.remove_state();
            let (report, cost) = client.run_command(arguments);
            let entry_count = report["entries"].as_array().map(Vec::len);
            assert!(entry_count == Some(BANK_COUNT) || report["status"] == "included");
            cost.time
        };
        println!("{arguments}: {:.2?}", Vec::from_iter((0..5).map(measure_time)));
    }
}
