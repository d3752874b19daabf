//! Sends several registrations for each of many banks, which a workload file cannot express.
//!
//! Usage: send_registrations GENESIS FIRST_BANK BANK_COUNT REGISTRATIONS_PER_BANK FROM TO
//!
//! The banks have the keys of seed 1, and start evenly between `FROM` and `TO`, in seconds from the deadline
//! of round 1. Each output line has a registration's latency in milliseconds, its outcome and its id.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use zkpot_client::{
    ConnectionSet, LedgerReader, SubmitOptions, SubmitOutcome, Submitter, get_time_ms,
};
use zkpot_devnet::KeySource;
use zkpot_files::FileFormat;
use zkpot_ledger::{Body, Commitment, Configuration, Registration, Transaction};

const MAX_OPEN_BANK_COUNT: usize = 1_000;

async fn send_registrations(genesis: Arc<Configuration>, bank: usize, count: u64) {
    let key = KeySource::Seed(1).create_key("bank", bank);
    let client = Submitter::new(LedgerReader::new(genesis.clone(), ConnectionSet::new(Some(&key))));
    client.open_connections(1);
    for sequence_number in 1..=count {
        let registration = Registration { sequence_number, commitment: Commitment([1; 32]) };
        let body = Body::Registration(registration);
        let transaction = Transaction::sign(&key, genesis.chain_id, 1, body, Default::default());
        let start_ms = get_time_ms();
        let report = client.submit(&key, &transaction, &SubmitOptions::default()).await.unwrap();
        let is_saved = matches!(report.outcome, SubmitOutcome::Saved(_));
        let outcome = if is_saved { "saved" } else { "unsaved" };
        let id = transaction.get_header().compute_id();
        println!("{} {outcome} {id}", get_time_ms() - start_ms);
    }
    client.wait_for_deliveries().await;
}

#[tokio::main]
async fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let genesis = Arc::new(Configuration::read_file(Path::new(&arguments[1])).unwrap());
    let [first_bank, bank_count, count, from, to] =
        [2, 3, 4, 5, 6].map(|index| arguments[index].parse::<i64>().unwrap());
    let (permits, mut tasks) = (Arc::new(Semaphore::new(MAX_OPEN_BANK_COUNT)), Vec::new());
    for index in 0..bank_count {
        let offset_ms = 1000 * from + 1000 * (to - from) * index / bank_count;
        let start_ms = genesis.timing.get_deadline_ms(1).saturating_add_signed(offset_ms);
        if start_ms > get_time_ms() {
            tokio::time::sleep(Duration::from_millis(start_ms.saturating_sub(get_time_ms()))).await;
        }
        let (permit, genesis) = (permits.clone().acquire_owned().await.unwrap(), genesis.clone());
        tasks.push(tokio::spawn(async move {
            send_registrations(genesis, (first_bank + index) as usize, count as u64).await;
            drop(permit);
        }));
    }
    for task in tasks {
        task.await.unwrap();
    }
}
