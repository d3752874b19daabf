//! The time until an empty validator votes, at an 80 ms round trip and two ages ten times apart.
//!
//! `docs/performance.md` has the results. The ledgers take up to 4 GB in the temporary directory.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use zkpot_api::Availability;
use zkpot_devnet::map_on_each_core;
use zkpot_ledger::{
    Body, Change, Commitment, DirectResponse, Edit, LedgerState, Progress, PublicKey, Registration,
    Round, SignedChange, Signer, Transaction,
};
use zkpot_proof::Prover;

use super::aged_ledger::start_on_history;
use super::cluster::TestCluster;
use crate::{ApiAccess, ByteStream, StreamDecorator};

const ONE_WAY_DELAY: Duration = Duration::from_millis(40);
const CHUNK_LENGTH: usize = 64 << 10;
const ROUNDS_PER_DAY: Round = 144;
const PROOF_COUNT: usize = 600;
const REPETITION_COUNT: usize = 3;

/// Delays every byte from a peer, and the first ones also by TCP's handshake. It has no slow start.
struct DelayedLinks;

impl StreamDecorator for DelayedLinks {
    fn decorate_stream(&self, _: PublicKey, stream: Box<dyn ByteStream>) -> Box<dyn ByteStream> {
        let (outer, inner) = tokio::io::duplex(CHUNK_LENGTH);
        let ((mut socket_reader, mut socket_writer), (mut inner_reader, mut inner_writer)) =
            (tokio::io::split(stream), tokio::io::split(inner));
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let read_socket = async move {
            tokio::time::sleep(2 * ONE_WAY_DELAY).await;
            let mut buffer = vec![0; CHUNK_LENGTH];
            while let Ok(length @ 1..) = socket_reader.read(&mut buffer).await
                && sender.send((Instant::now() + ONE_WAY_DELAY, buffer[..length].to_vec())).is_ok()
            {
            }
        };
        let deliver_chunks = async move {
            while let Some((due_time, chunk)) = receiver.recv().await {
                tokio::time::sleep_until(due_time.into()).await;
                inner_writer.write_all(&chunk).await?;
            }
            inner_writer.shutdown().await
        };
        tokio::spawn(async move {
            tokio::select! {
                _ = async { tokio::join!(read_socket, deliver_chunks) } => {}
                _ = tokio::io::copy(&mut inner_reader, &mut socket_writer) => {}
            }
        });
        Box::new(outer)
    }
}

/// A ledger with a configuration change each day, and 600 real proofs in its last round.
#[derive(Clone, Copy, Debug)]
struct LedgerShape {
    validator_count: usize,
    bank_count: usize,
    /// The registrations in each earlier round.
    entry_count: usize,
    round_count: Round,
}

const FULL_MONTH: LedgerShape =
    LedgerShape { validator_count: 4, bank_count: 600, entry_count: 600, round_count: 4_320 };

impl LedgerShape {
    fn create_transactions(self, cluster: &TestCluster, state: &LedgerState) -> Vec<Transaction> {
        let (round, configuration) = (state.get_round() + 1, state.get_configuration());
        let (bank_keys, operator_keys) =
            (&cluster.consortium.bank_keys, &cluster.consortium.validator_keys);
        if round == self.round_count {
            let prover = Prover::new(Arc::clone(&cluster.benchmark));
            let (digest, model) =
                (cluster.benchmark.get_digest().into(), cluster.generate_model(0));
            return map_on_each_core(bank_keys.iter().take(PROOF_COUNT), |key| {
                let context =
                    configuration.build_proof_context(round, &key.get_public_key()).unwrap();
                let (statement, proof) = prover.prove(&context, &model).unwrap();
                Transaction::sign_submission(key, digest, &statement, proof.into())
            });
        }
        let sign_body = |key, body| {
            Transaction::sign(key, configuration.chain_id, round, body, Default::default())
        };
        let registration = Registration { sequence_number: round, commitment: Commitment([1; 32]) };
        let banks = (0..self.entry_count)
            .map(|index| (round as usize * self.entry_count + index) % self.bank_count);
        let mut transactions: Vec<_> = banks
            .map(|bank| sign_body(&bank_keys[bank], Body::Registration(registration)))
            .collect();
        if round % ROUNDS_PER_DAY == 1 {
            let edits = vec![Edit::SetMaxBenchmarkAgeSeconds(round as u32)].into();
            let change = Change { parent_hash: configuration.get_hash(), edits };
            let approvals = operator_keys.iter().map(|key| change.create_approval(key)).collect();
            transactions.push(sign_body(
                &operator_keys[0],
                Body::Change(Box::new(SignedChange { change, approvals })),
            ));
        }
        transactions
    }

    /// Returns the sorted times from the start of a validator that has only its key and the genesis,
    /// until it returns its vote for a proof.
    fn measure_times(self, repetition_count: usize, may_skip_records: bool) -> Vec<Duration> {
        let mut cluster = TestCluster::new(self.validator_count, ApiAccess::Plaintext);
        let (index, round) = (self.validator_count - 1, self.round_count + 1);
        cluster.set_bank_count(self.bank_count);
        cluster.stream_decorator = Some(Arc::new(DelayedLinks));
        cluster.configs[index].benchmarks.clear();
        if !may_skip_records {
            cluster.configs[index].parameters.max_replay_round_count = u32::MAX;
        }
        start_on_history(&mut cluster, self.round_count, |cluster, state| {
            self.create_transactions(cluster, state)
        });
        let measure_time = |bank| {
            let request = cluster.sign_vote_request(index, &cluster.prove_score(bank, round));
            let (endpoint, start_time) = (cluster.connect_to(index), Instant::now());
            cluster.start_node(index);
            let fetch_status = || cluster.runtime.block_on(endpoint.fetch_gateway_status());
            while !fetch_status().is_ok_and(|status| status.availability == Availability::Ready) {
                assert!(start_time.elapsed() < Duration::from_secs(600), "it does not recover");
                std::thread::sleep(Duration::from_millis(10));
            }
            assert!(matches!(
                cluster.send_direct(index, &request),
                Ok(DirectResponse::Progress(Progress::Vote { .. }))
            ));
            let time = start_time.elapsed();
            cluster.stop_node(index);
            fs::remove_dir_all(&cluster.configs[index].data_directory).unwrap();
            time
        };
        let mut times: Vec<_> = (0..repetition_count).map(measure_time).collect();
        times.sort();
        println!("{self:?}: {times:.2?}");
        times
    }

    fn divide_age(self) -> Self {
        Self { round_count: self.round_count / 10, ..self }
    }

    fn check_targets(self) {
        let [young, aged] =
            [self.divide_age(), self].map(|shape| shape.measure_times(REPETITION_COUNT, true));
        assert!(young.iter().chain(&aged).all(|time| *time < Duration::from_secs(5)));
        assert!(aged[REPETITION_COUNT / 2] < young[REPETITION_COUNT / 2] + Duration::from_secs(1));
    }
}

#[test]
#[ignore = "compares times, so it needs an idle machine"]
fn after_a_month_of_600_banks() {
    FULL_MONTH.check_targets();
}

#[test]
#[ignore = "compares times, so it needs an idle machine"]
fn after_five_years() {
    LedgerShape { entry_count: 1, round_count: 263_000, ..FULL_MONTH }.check_targets();
}

#[test]
#[ignore = "compares times, so it needs an idle machine"]
fn with_12_000_banks() {
    LedgerShape { bank_count: 12_000, ..FULL_MONTH }.check_targets();
}

#[test]
#[ignore = "compares times, so it needs an idle machine"]
fn with_31_validators() {
    LedgerShape { validator_count: 31, entry_count: 6, ..FULL_MONTH }.check_targets();
}

/// The comparison: a ledger before rules version 3 needs this.
#[test]
#[ignore = "compares times, so it needs an idle machine"]
fn grows_with_the_age_if_every_record_is_replayed() {
    let [young, aged] =
        [FULL_MONTH.divide_age(), FULL_MONTH].map(|shape| shape.measure_times(1, false));
    assert!(aged[0] > 3 * young[0]);
}
