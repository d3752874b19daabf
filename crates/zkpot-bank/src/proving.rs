//! Obtains a round's submission, from the state directory or from the prover.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout_at};
use zkpot_api::ErrorCode;
use zkpot_client::{ReadError, SessionError, TransactionKind, prove_submission};
use zkpot_ledger::{
    BenchmarkDigest, Commitment, Header, PublicKey, RecordHash, Round, RoundBenchmark, Signer,
    Submission, Transaction,
};
use zkpot_model::{Benchmark, ModelShape, PrivateModel, ProofVersion};
use zkpot_proof::{ProveError, Prover, TableKind};

use crate::memory::check_prover_memory;
use crate::proof_queue::{ProofRequest, ProofSize, ProofTimer};
use crate::round_choice::prove_before_deadline;
use crate::{Bank, BankError, Phase, ProgressEvent};

/// The time that the default round of [`Bank::prove_model`] leaves for sending the submission.
const SUBMIT_MARGIN_MS: u64 = 1_000;
/// A delay leaves the last of this many parts of a round for sending and for retries.
const ROUND_PART_COUNT: u64 = 4;
/// A hosted bank's smaller proof relies on the queue's count of the memory, and does not read it again.
const MIN_CHECKED_BYTES: u64 = 256 << 20;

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

/// A submission, with the timer of its release if it was proved after its round opened.
pub(crate) type TimedSubmission = (Transaction, Option<ProofTimer>);

impl Bank {
    /// Proves the score of `model` and signs the submission, without storing or sending it. The
    /// default `round` is the open one, or the next one if less than a second would remain.
    pub async fn prove_model(
        &self,
        model: &PrivateModel,
        round: Option<Round>,
    ) -> Result<Transaction, BankError> {
        let prove = |round| async move {
            self.check_model_size(round, model)?;
            let check = self.get_reader().check_benchmark_source(round).await;
            check.map_err(|error| self.explain_read_error(error, round))?;
            let benchmark = self.fetch_round_benchmark(round).await?;
            Ok(self.create_submission(round, benchmark, model).await?.0)
        };
        let Some(round) = round else {
            let timing = self.get_reader().get_chain().get_newest().timing;
            let proof = prove_before_deadline(
                timing,
                SUBMIT_MARGIN_MS,
                &*self.report_progress,
                &self.phases,
                prove,
            );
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
        let (transaction, timer) = self.find_or_prove(round, benchmark, model).await?;
        self.wait_for_release(round, timer).await;
        Ok(transaction)
    }

    /// The first part of [`Bank::load_submission`].
    pub(crate) async fn find_or_prove(
        &self,
        round: Round,
        benchmark: RoundBenchmark,
        model: &PrivateModel,
    ) -> Result<TimedSubmission, BankError> {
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
        let prepared = self.prepared_submissions.lock().await.get(&round).cloned();
        let mut candidates = stored.into_iter().map(|stored| (stored, None)).chain(prepared);
        let is_expected = |header: &Header| {
            header.round == round && Binding::from_header(header) == Some(expected)
        };
        if let Some(found) = candidates.find(|(candidate, _)| is_expected(candidate.get_header())) {
            return Ok(found);
        }
        let (transaction, timer) = self.create_submission(round, benchmark, model).await?;
        // A proof that ends before its round opens needs no delay.
        Ok((transaction, (self.get_reader().get_open_round() >= round).then_some(timer)))
    }

    /// Waits until sending a proof for `round` reveals no forest's size. No delay may make it late.
    pub(crate) async fn wait_for_release(&self, round: Round, timer: Option<ProofTimer>) {
        let Some(timer) = timer else { return };
        let round_duration_ms = self.get_reader().get_configuration(round).timing.round_duration_ms;
        let last_time = self.get_deadline(round, round_duration_ms / ROUND_PART_COUNT);
        let compute_send_time = || timer.compute_release_time().min(last_time);
        let duration = compute_send_time().saturating_duration_since(Instant::now());
        if !duration.is_zero() {
            let remainder =
                self.get_deadline(round, 0).saturating_duration_since(compute_send_time());
            (self.report_progress)(ProgressEvent::Delaying { duration, remainder });
        }
        let delay = async {
            while let Some(send_time) = Some(compute_send_time()).filter(|t| *t > Instant::now()) {
                sleep_until(send_time).await;
            }
        };
        self.phases.measure_phase(round, Phase::Delay, delay).await;
    }

    /// Returns the time `margin_ms` before the deadline of `round`, or the present if that has passed.
    fn get_deadline(&self, round: Round, margin_ms: u64) -> Instant {
        let margin = Duration::from_millis(margin_ms);
        Instant::now() + self.compute_remaining_time(round).saturating_sub(margin)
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
        let submission = self.find_or_prove(round, benchmark, model).await?;
        let (mut prepared, open_round) =
            (self.prepared_submissions.lock().await, self.get_reader().get_open_round());
        prepared.retain(|other_round, _| *other_round >= open_round);
        prepared.insert(round, submission);
        Ok(())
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

    async fn create_submission(
        &self,
        round: Round,
        RoundBenchmark { scheduled, cutoff_record_hash }: RoundBenchmark,
        model: &PrivateModel,
    ) -> Result<(Transaction, ProofTimer), BankError> {
        let (benchmarks, digest) = (&self.shared.benchmarks, scheduled.digest);
        // A lone bank's proof for the open round may follow that for the next one.
        let open_round = self.get_reader().get_open_round();
        let may_precede_open = round > open_round && !self.shared.is_processor;
        benchmarks.remove_unused(digest, open_round.saturating_sub(may_precede_open.into()));
        let kept_round = self.is_unattended.then_some(round);
        let download = benchmarks.load_benchmark(&self.session, digest, kept_round);
        let benchmark = self.phases.measure_phase(round, Phase::Download, download).await;
        let benchmark = benchmark.map_err(|error| match error {
            SessionError::Read(error @ ReadError::Absent { .. }) => {
                BankError::BenchmarkAbsent(error)
            }
            SessionError::Read(error) => self.explain_read_error(error, round),
            error => error.into(),
        })?;
        let shape = model.model.get_shape();
        let prover = self.create_prover(round, benchmark, &shape);
        let prover = self.phases.measure_phase(round, Phase::Download, prover).await;
        let version = self.get_reader().get_configuration(round).get_proof_version();
        let (start_time, deadline) = (Instant::now(), self.get_deadline(round, 0));
        shape.check_schema(prover.get_benchmark().get_schema()).map_err(ProveError::from)?;
        let size = ProofSize::new(&model.model, prover.get_benchmark(), version);
        let request =
            ProofRequest { size, start_time, round, deadline, bank_name: self.name.clone() };
        let (bank, model) = (self.clone(), model.clone());
        let prove = move || bank.run_prover(round, &prover, &model, &size);
        let proof = self.shared.proofs.run_proof(request, prove);
        let (transaction, timer) = match self.is_unattended {
            true => {
                timeout_at(deadline, proof).await.or(Err(BankError::ProofAfterDeadline(round)))?
            }
            false => proof.await,
        }?;
        let key = self.session.get_key()?;
        let transaction = transaction.bind_to_cutoff(key, cutoff_record_hash);
        key.check_signature(&transaction.signed_header.signature).map_err(SessionError::from)?;
        let [actual, padded] = timer.compute_durations();
        self.phases.update_round(round, |phases| phases.add_proof(actual, padded));
        Ok((transaction, timer))
    }

    /// Returns a prover with the table that a proof about `shape` opens in `round`.
    async fn create_prover(
        &self,
        round: Round,
        benchmark: Arc<Benchmark>,
        shape: &ModelShape,
    ) -> Prover {
        let kind = TableKind::from_shape(shape);
        let prover = Prover::new(Arc::clone(&benchmark));
        // If the schema has no table for `shape`, the prover names what the model and it differ in.
        if self.get_reader().get_configuration(round).get_proof_version().has_tables()
            && let Some(table) =
                self.shared.benchmarks.load_table(&self.session, &benchmark, kind).await
        {
            prover.insert_table(table).expect("the digests are equal");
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
        if !self.shared.is_processor || size.get_required_bytes() >= MIN_CHECKED_BYTES {
            check_prover_memory(size)?;
        }
        // A proof names the bank's id, so one without it could never be valid.
        let (configuration, public_key) =
            (self.get_reader().get_configuration(round), key.get_public_key());
        if configuration.find_bank_id(&public_key).is_none() {
            return Err(BankError::from_unusable_key(&configuration, public_key, round));
        }
        (self.report_progress)(ProgressEvent::Proving { round, row_count });
        let start_time = Instant::now();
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
            return BankError::from_unusable_key(
                &self.get_reader().get_configuration(round),
                key,
                round,
            );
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
