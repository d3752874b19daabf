//! Obtains a round's submission, from the state directory or from the prover.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};
use zkpot_api::ErrorCode;
use zkpot_client::{
    ReadError, SessionError, TransactionKind, get_time_ms, prove_submission, wait_for_download_time,
};
use zkpot_ledger::{
    BenchmarkDigest, Commitment, Header, PublicKey, RecordHash, Round, RoundBenchmark, Signer,
    Submission, Transaction,
};
use zkpot_model::{Benchmark, ModelShape, PrivateModel, ProofVersion};
use zkpot_proof::{CancellationGuard, Prover, TableKind};

use crate::memory::check_prover_memory;
use crate::proving_time::ProofSize;
use crate::round_choice::prove_before_deadline;
use crate::{Bank, BankError, Phase, ProgressEvent};

/// The time that the default round of [`Bank::prove_model`] leaves for sending the submission.
const SUBMIT_MARGIN_MS: u64 = 1_000;
/// A delayed submission is sent this long before the deadline at the latest, or a quarter of a round.
const RELEASE_MARGIN_MS: u64 = 10_000;
/// With less time until a round opens, a failed download of its benchmark is left to that round.
const MIN_PREFETCH_INTERVAL_MS: u64 = 2_000;

/// The inputs of a submission that can change within one round. A stored submission can stand in
/// for a new proof only if all of them are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Binding {
    sender: PublicKey,
    commitment: Commitment,
    benchmark_digest: BenchmarkDigest,
    cutoff_record_hash: Option<RecordHash>,
    proof_version: ProofVersion,
}

impl Binding {
    fn from_header(header: &Header) -> Option<Self> {
        // The pattern has no `..`, so that a new field must be classified here. `shape`, `score` and
        // `proof_hash` follow from the others.
        let &Submission {
            commitment,
            benchmark_digest,
            cutoff_record_hash,
            proof_version,
            shape: _,
            score: _,
            proof_hash: _,
        } = header.get_submission()?;
        let sender = header.sender;
        Some(Self { sender, commitment, benchmark_digest, cutoff_record_hash, proof_version })
    }
}

impl Bank {
    /// Proves the score of `model` and signs the submission, without storing or sending it. The
    /// default `round` is the open one, or the next one if less than a second would remain.
    pub async fn prove_model(
        &self,
        model: &PrivateModel,
        round: Option<Round>,
    ) -> Result<Transaction, BankError> {
        let prove = |round| async move {
            let check = self.get_reader().check_benchmark_source(round).await;
            check.map_err(|error| self.explain_read_error(error, round))?;
            let benchmark = self.fetch_round_benchmark(round).await?;
            Ok(self.create_submission(round, benchmark, model).await?.0)
        };
        let Some(round) = round else {
            let timing = self.get_reader().get_chain().get_newest().timing;
            let proof =
                prove_before_deadline(timing, SUBMIT_MARGIN_MS, &*self.report_progress, prove);
            return self.run_synchronized(proof).await;
        };
        self.run_synchronized(prove(round)).await
    }

    /// Returns the stored submission of `model` that `round` admits, or else proves one. Proofs are
    /// randomized, so a second proof would be a second submission, and count against the limit.
    pub(crate) async fn load_submission(
        &self,
        round: Round,
        benchmark: RoundBenchmark,
        model: &PrivateModel,
    ) -> Result<Transaction, BankError> {
        self.check_model_size(round, model)?;
        let expected = Binding {
            sender: self.session.get_key()?.get_public_key(),
            commitment: self.compute_commitment(round, model)?,
            benchmark_digest: benchmark.scheduled.digest,
            cutoff_record_hash: benchmark.cutoff_record_hash,
            proof_version: self.get_reader().get_configuration(round).get_proof_version(),
        };
        let send_log = self.session.get_send_log();
        let stored = send_log.list_transactions(TransactionKind::Submission, round)?;
        let prepared = self.prepared_submission.lock().await.clone();
        let mut candidates = stored.into_iter().chain(prepared);
        let is_expected = |header: &Header| {
            header.round == round && Binding::from_header(header) == Some(expected)
        };
        if let Some(transaction) = candidates.find(|candidate| is_expected(candidate.get_header()))
        {
            return Ok(transaction);
        }
        let (transaction, release_time) = self.create_submission(round, benchmark, model).await?;
        // A proof that ends before its round opens needs no delay, and none may make it late.
        let timing = self.get_reader().get_configuration(round).timing;
        let [opening_time, last_time] =
            [(round - 1, 0), (round, RELEASE_MARGIN_MS.min(timing.round_duration_ms / 4))].map(
                |(round, margin_ms)| {
                    let time_ms = timing.get_deadline_ms(round).saturating_sub(margin_ms);
                    Instant::now() + Duration::from_millis(time_ms.saturating_sub(get_time_ms()))
                },
            );
        if opening_time <= Instant::now() {
            let send_time = release_time.min(last_time);
            let duration = send_time.saturating_duration_since(Instant::now());
            if !duration.is_zero() {
                (self.report_progress)(ProgressEvent::Delaying { duration });
            }
            self.phases.measure_phase(round, Phase::Delay, sleep_until(send_time)).await;
        }
        Ok(transaction)
    }

    /// Stores and returns `transaction`, unless another thread or process has stored a submission of
    /// the same model during its proof. That one is returned instead, so only one is ever sent.
    pub(crate) fn deduplicate_submission(
        &self,
        transaction: Transaction,
    ) -> Result<Transaction, BankError> {
        let (send_log, header) = (self.session.get_send_log(), transaction.get_header());
        let expected = Binding::from_header(header);
        let _lock = self.acquire_lock("submissions")?;
        let selected = (send_log.list_transactions(TransactionKind::Submission, header.round)?)
            .into_iter()
            .find(|stored| Binding::from_header(stored.get_header()) == expected)
            .unwrap_or(transaction);
        send_log.stage_transaction(&selected)?;
        Ok(selected)
    }

    /// Keeps the submission for `round`, which has not opened, in memory for `load_submission`.
    pub(crate) async fn prove_ahead(
        &self,
        round: Round,
        benchmark: RoundBenchmark,
        model: &PrivateModel,
    ) -> Result<(), BankError> {
        let transaction = self.load_submission(round, benchmark, model).await?;
        *self.prepared_submission.lock().await = Some(transaction);
        Ok(())
    }

    /// Downloads and stores the benchmark that `round`, the next one, starts to use.
    pub(crate) async fn prefetch_benchmark(&self, round: Round) -> Result<(), BankError> {
        let Some(digest) = wait_for_download_time(self.get_reader(), round).await? else {
            return Ok(());
        };
        loop {
            let timing = self.get_reader().get_configuration(round).timing;
            let download = self.session.load_benchmark(digest);
            let result = self.phases.measure_phase(round, Phase::Download, download).await;
            let remaining_ms = timing.get_deadline_ms(round - 1).saturating_sub(get_time_ms());
            match result {
                // The rows of a scheduled benchmark may be released as late as its first round.
                Err(SessionError::Read(_)) if remaining_ms < MIN_PREFETCH_INTERVAL_MS => {
                    return Ok(());
                }
                Err(SessionError::Read(_)) => sleep(Duration::from_millis(remaining_ms / 2)).await,
                result => return Ok(result.map(drop)?),
            }
        }
    }

    pub(crate) async fn fetch_round_benchmark(
        &self,
        round: Round,
    ) -> Result<RoundBenchmark, BankError> {
        let result = self.get_reader().fetch_round_benchmark(round).await;
        result
            .map_err(|error| self.explain_read_error(error, round))?
            .ok_or(BankError::NoBenchmark(round))
    }

    /// Also returns the first time at which sending the submission reveals nothing about `model`.
    async fn create_submission(
        &self,
        round: Round,
        RoundBenchmark { scheduled, cutoff_record_hash }: RoundBenchmark,
        model: &PrivateModel,
    ) -> Result<(Transaction, Instant), BankError> {
        let download = self.session.load_benchmark(scheduled.digest);
        let benchmark = self.phases.measure_phase(round, Phase::Download, download).await;
        let benchmark = benchmark.map_err(|error| match error {
            SessionError::Read(error @ ReadError::Absent { .. }) => {
                BankError::BenchmarkAbsent(error)
            }
            SessionError::Read(error) => self.explain_read_error(error, round),
            error => error.into(),
        })?;
        let (shape, row_count) = (model.model.get_shape(), benchmark.get_row_count());
        let prover = self.create_prover(round, benchmark, &shape);
        let prover = self.phases.measure_phase(round, Phase::Download, prover).await;
        let start_time = Instant::now();
        let version = self.get_reader().get_configuration(round).get_proof_version();
        let size = ProofSize { shape, row_count, version };
        let (guard, timer) = self.prover_lock.start_proof(size.clone()).await;
        let (bank, model) = (self.clone(), model.clone());
        let cancellation = CancellationGuard::default();
        let token = cancellation.create_token();
        let proof = spawn_blocking(move || {
            let _guard = guard;
            token.run_cancellable(|| bank.run_prover(round, &prover, &model, &size))
        });
        let result = proof.await.unwrap_or_else(|error| resume_unwind(error.into_panic()))?;
        let transaction = result.expect("only dropping this future cancels the proof")?;
        let key = self.session.get_key()?;
        let transaction = transaction.bind_to_cutoff(key, cutoff_record_hash);
        key.check_signature(&transaction.signed_header.signature).map_err(SessionError::from)?;
        let release_time = timer.compute_release_time();
        self.phases.update_round(round, |phases| {
            phases.add_proof(start_time.elapsed(), release_time - start_time)
        });
        Ok((transaction, release_time))
    }

    /// Returns a prover with the table that a proof about `shape` opens in `round`.
    async fn create_prover(
        &self,
        round: Round,
        benchmark: Benchmark,
        shape: &ModelShape,
    ) -> Prover {
        let benchmark = Arc::new(benchmark);
        let prover = Prover::new(Arc::clone(&benchmark));
        // If the schema has no table for `shape`, the prover names what the model and it differ in.
        if self.get_reader().get_configuration(round).get_proof_version().has_tables()
            && let Ok(table) =
                self.session.load_table(&benchmark, TableKind::from_shape(shape)).await
        {
            prover.insert_table(table.into()).expect("the digests are equal");
        }
        prover
    }

    fn run_prover(
        &self,
        round: Round,
        prover: &Prover,
        model: &PrivateModel,
        size: &ProofSize,
    ) -> Result<Transaction, BankError> {
        let (key, row_count) = (self.session.get_key()?, size.row_count);
        check_prover_memory(size)?;
        (self.report_progress)(ProgressEvent::Proving { round, row_count });
        let start_time = Instant::now();
        let configuration = self.get_reader().get_configuration(round);
        let transaction = prove_submission(prover, key, &configuration, round, model)?;
        (self.report_progress)(ProgressEvent::Proved { duration: start_time.elapsed() });
        Ok(transaction)
    }

    /// Names the key as the cause, if validators denied a read. The stored configuration may still
    /// list that key, because they also deny it the change that removed it.
    pub(crate) fn explain_read_error(&self, error: ReadError, round: Round) -> BankError {
        if let ReadError::Denied(cause) | ReadError::Failed { cause, .. } = &error
            && cause.get_code() == Some(ErrorCode::Unauthorized)
            && let Ok(key) = self.session.get_key().map(Signer::get_public_key)
        {
            return BankError::UnknownBank { key, round };
        }
        error.into()
    }
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::Body;
    use zkpot_ledger::testing::TestConsortium;

    use super::*;

    #[test]
    fn another_key_model_benchmark_cutoff_or_proof_version_makes_a_submission_stale() {
        let transaction =
            TestConsortium::new(1, 1, 1).sign_submission(0, 1, 90, Default::default());
        let header = transaction.get_header();
        let binding = Binding::from_header(header);
        assert_ne!(
            Binding::from_header(&Header { sender: [9; 32].into(), ..header.clone() }),
            binding
        );
        let edits: [fn(&mut Submission); 4] = [
            |submission| submission.commitment = [9; 32].into(),
            |submission| submission.benchmark_digest = [9; 32].into(),
            |submission| submission.cutoff_record_hash = Some([9; 32].into()),
            |submission| submission.proof_version = ProofVersion::V1,
        ];
        for edit in edits {
            let mut submission = header.get_submission().unwrap().clone();
            edit(&mut submission);
            let edited = Header { body: Body::Submission(submission), ..header.clone() };
            assert_ne!(Binding::from_header(&edited), binding);
        }
    }
}
