//! What a year of holdouts and daily configuration changes costs a client of 600 banks.
//!
//! The tests measure the heap of the whole process, so they need `--test-threads 1`.

use std::time::{Duration, Instant};

use zkpot_client::Session;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::{TestConsortium, derive_key};
use zkpot_ledger::{
    Announcement, BenchmarkDigest, Body, Change, Domain, Edit, Evaluation, LedgerState,
    Participant, Release, Round, ScheduledBenchmark, SignedChange, Signer, Transaction,
    compute_hash,
};

use super::aged_ledger::{HEAP, count_bytes, start_on_history};
use super::cluster::TestCluster;
use crate::ApiAccess;

const ROUNDS_PER_DAY: Round = 144;
const ROUND_COUNT: Round = 365 * ROUNDS_PER_DAY;

fn derive_digest(cutoff_round: Round) -> BenchmarkDigest {
    compute_hash(Domain::Proof, &cutoff_round)
}

/// Returns a change in the first round of each day. It schedules the next 144 holdouts, unless a
/// curator announces and releases one in every round.
fn create_transactions(cluster: &TestCluster, state: &LedgerState) -> Vec<Transaction> {
    let (round, configuration) = (state.get_round() + 1, state.get_configuration());
    let (operator_keys, curator_key) =
        (&cluster.consortium.validator_keys, derive_key(1, "curator", 0));
    let mut bodies = Vec::new();
    if configuration.has_curators() {
        let (digest, schema_digest) = (derive_digest(round), configuration.schema_digest);
        bodies.push((
            &curator_key,
            Body::Announcement(Announcement { digest, schema_digest, sequence_number: 0 }),
        ));
        let release = (round > 2).then(|| Release { digest: derive_digest(round - 2) });
        bodies.extend(release.map(|release| (&curator_key, Body::Release(release))));
    }
    if round % ROUNDS_PER_DAY == 1 {
        let holdout_count = if configuration.has_curators() { 0 } else { ROUNDS_PER_DAY };
        let holdouts = (round + 2..round + 2 + holdout_count).map(|cutoff_round| {
            let evaluation =
                Evaluation::Holdout { cutoff_round, curator: curator_key.get_public_key() };
            let (first_round, digest) = (cutoff_round + 2, derive_digest(cutoff_round));
            Edit::ScheduleBenchmark(ScheduledBenchmark { first_round, digest, evaluation })
        });
        // The holdouts have no rows, so the open round needs a real benchmark.
        let (digest, evaluation) = (cluster.benchmark.get_digest().into(), Evaluation::Public);
        let last = ScheduledBenchmark { first_round: ROUND_COUNT + 1, digest, evaluation };
        let edits = holdouts.chain([Edit::ScheduleBenchmark(last)]).collect();
        let change = Change { parent_hash: configuration.get_hash(), edits };
        let approvals = operator_keys.iter().map(|key| change.create_approval(key)).collect();
        bodies
            .push((&operator_keys[0], Body::Change(Box::new(SignedChange { change, approvals }))));
    }
    let sign_body = |(key, body)| {
        Transaction::sign(key, configuration.chain_id, round, body, Default::default())
    };
    bodies.into_iter().map(|(key, body)| sign_body((key as &dyn Signer, body))).collect()
}

#[test]
#[ignore = "writes two ledgers of 52,560 rounds; see .ci/checks/aged-ledger.sh"]
fn a_read_stays_cheap_after_52_560_holdouts_and_365_changes() {
    for (is_rolling, max_state_bytes) in [(true, 256 << 10), (false, 5 << 20)] {
        let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
        let (settings, public_key) =
            (&mut cluster.consortium.settings, derive_key(1, "curator", 0).get_public_key());
        settings.banks = TestConsortium::new(2, 4, 600).settings.banks;
        settings
            .curators
            .extend(is_rolling.then(|| Participant { name: "curator".into(), public_key }));
        let hashes = start_on_history(&mut cluster, ROUND_COUNT, create_transactions);
        let genesis = cluster.consortium.build_genesis();
        genesis.write_file(&cluster.get_path("trusted"), IfExists::Fail).unwrap();
        let config_path = cluster.get_path("client.toml");
        std::fs::write(&config_path, "genesis = 'trusted'\nstate_directory = 'client'").unwrap();

        let measure_read = |round: Round| {
            HEAP.reset_peak_usage();
            let (start_time, initial_heap_bytes) = (Instant::now(), HEAP.current_usage());
            let record = cluster.runtime.block_on(async {
                let session = Session::open(&config_path).unwrap();
                session.synchronize().await.unwrap();
                session.get_reader().fetch_record(round).await.unwrap()
            });
            assert_eq!(record.certificate.claim.record_hash, hashes[round as usize - 1]);
            (start_time.elapsed(), HEAP.peak_usage() - initial_heap_bytes)
        };
        let [new_client, latest, oldest, old] =
            [ROUND_COUNT, ROUND_COUNT, 1, ROUND_COUNT - 1_000].map(measure_read);
        let state_bytes = count_bytes(&cluster.get_path("client"));
        println!(
            "rolling {is_rolling}: a state of {state_bytes} bytes; time and heap bytes of a read:"
        );
        println!("new client {new_client:?}, latest {latest:?}, oldest {oldest:?}, old {old:?}");
        assert!(new_client.0 < Duration::from_secs(5) && latest.0 < Duration::from_millis(200));
        assert!(latest.1 < 25 << 20 && state_bytes < max_state_bytes);
    }
}
