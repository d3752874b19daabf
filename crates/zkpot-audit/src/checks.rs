//! The checks of one round. Only [`replay_round`] needs the previous round, so the signatures and
//! proofs of several rounds are verified at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use rayon::prelude::*;
use zkpot_client::tasks::spawn_blocking_task;
use zkpot_client::{SubmissionError, obtain_table};
use zkpot_ledger::{
    BenchmarkDigest, Body, ChainError, Configuration, Ed25519, HeaderError, LedgerState, Outcome,
    Record, RoundContext, Transaction, TransactionId, Verified,
};
use zkpot_model::Benchmark;
use zkpot_proof::{PREFERRED_BATCH_SIZE, Statement, TableKind, Verifier};

use crate::scope::{RoundRules, select_entries};
use crate::source::{RoundData, Source, find_required_benchmark};
use crate::{AuditErrorKind, ProofScope, UnverifiedRegistration};

/// A round whose record is confirmed, and whose transactions are not yet.
pub(crate) struct ReplayedRound {
    pub context: Arc<RoundContext>,
    pub next_configuration: Arc<Configuration>,
    pub record: Record,
    pub unverified_registrations: Vec<UnverifiedRegistration>,
    transactions: Vec<Transaction>,
}

/// Checks the record that follows `state`, and advances `state` past it. `scope` is `None` before
/// the audited range.
pub(crate) fn replay_round(
    state: &mut LedgerState,
    RoundData { final_record, transactions }: RoundData,
    scope: Option<ProofScope>,
) -> Result<ReplayedRound, AuditErrorKind> {
    let context = state
        .get_round_context(state.get_round() + 1, &Ed25519)
        .expect("a state has the context of its next round");
    let (expected, actual) =
        (context.get_configuration().chain_id, final_record.record.header.chain_id);
    if actual != expected {
        return Err(AuditErrorKind::WrongChain(ChainError::WrongChain { expected, actual }));
    }
    let record = context.get_committee().verify_record(final_record)?.into_inner().record;
    *state = state.apply_record(&record)?;
    // The approvals may come from a state that the audit has not recomputed.
    if let Some(signed) = record.header.get_applied_proposal() {
        let result = record.header.derive_successor(context.get_configuration(), &Ed25519);
        let proposal_hash = signed.proposal.compute_hash();
        result.map_err(|cause| AuditErrorKind::UnapprovedProposal { proposal_hash, cause })?;
    }
    let next_configuration = Arc::clone(state.get_configuration());
    let rules = RoundRules {
        configuration: context.get_configuration(),
        next_configuration: &next_configuration,
    };
    let select_headers = |scope| -> Vec<_> {
        let indexes = select_entries(&record, scope, rules).into_iter();
        indexes.map(|index| &record.entries[index].header).collect()
    };
    let mut signed_headers = select_headers(scope);
    for header in record.entries.iter().map(|entry| &entry.header).filter(|_| scope.is_none()) {
        if let Body::Change(change) = &header.body {
            let result = change.verify_approvals(context.get_configuration(), &Ed25519);
            result
                .map_err(|cause| describe_failure(header.compute_id(), HeaderError::from(cause)))?;
        }
    }
    let mut unverified_registrations = Vec::new();
    if transactions.is_none() && !signed_headers.is_empty() {
        // Release 0.1 wrote such files only before the range, and knows only rules version 1.
        if scope.is_some() || context.get_configuration().rules_version > 1 {
            return Err(AuditErrorKind::MissingTransactions);
        }
        unverified_registrations.extend(signed_headers.drain(..).map(|header| {
            UnverifiedRegistration {
                round: header.round,
                id: header.compute_id(),
                sender: header.sender,
            }
        }));
    }
    let mut transactions = transactions.unwrap_or_default();
    if scope != Some(ProofScope::All) {
        // An export may have more than this audit checks.
        let ids: BTreeSet<_> = signed_headers.iter().map(|header| header.compute_id()).collect();
        transactions.retain(|transaction| ids.contains(&transaction.get_header().compute_id()));
    }
    let has_headers =
        |headers: Vec<_>| headers.into_iter().eq(transactions.iter().map(Transaction::get_header));
    if !has_headers(signed_headers) {
        return Err(match has_headers(select_headers(Some(ProofScope::Payments))) {
            true => AuditErrorKind::PaymentsExport,
            false if scope == Some(ProofScope::Payments) => AuditErrorKind::MissingTransactions,
            false => AuditErrorKind::WrongTransactions,
        });
    }
    Ok(ReplayedRound {
        context,
        next_configuration,
        record,
        unverified_registrations,
        transactions,
    })
}

/// A submission whose proof is still to be verified.
struct ProofJob {
    id: TransactionId,
    statement: Statement,
    transaction: Verified<Transaction>,
}

/// The verifier of one benchmark, for all the rounds that use it.
pub(crate) struct SharedVerifier {
    verifier: Verifier,
    /// The longest proofs for which the keys are built, by table kind, on dalek and on the fast backend.
    prepared_lengths: Mutex<[BTreeMap<TableKind, usize>; 2]>,
    /// Keeps concurrent rounds from obtaining one table several times.
    table_lock: tokio::sync::Mutex<()>,
}

impl SharedVerifier {
    pub fn new(benchmark: Benchmark) -> Self {
        Self {
            verifier: Verifier::new(Arc::new(benchmark)),
            prepared_lengths: Mutex::default(),
            table_lock: Default::default(),
        }
    }

    /// Obtains the tables that the proofs of `round` open. Each is checked against the rows.
    pub async fn load_tables(&self, source: &Source, round: &ReplayedRound) {
        let submissions = round.transactions.iter().filter_map(|t| t.get_header().get_submission());
        let kinds: BTreeSet<_> = submissions
            .filter(|submission| submission.proof_version.has_tables())
            .map(|submission| TableKind::from_shape(&submission.shape))
            .collect();
        let _guard = self.table_lock.lock().await;
        let mut missing_kinds = self.verifier.list_missing_tables();
        missing_kinds.retain(|kind| kinds.contains(kind));
        let Source::Network(reader) = source else {
            let verifier = self.verifier.clone();
            return spawn_blocking_task(move || verifier.compute_missing_tables(&missing_kinds))
                .await;
        };
        for kind in missing_kinds {
            let table = obtain_table(reader, self.verifier.get_benchmark(), kind).await;
            (table.and_then(|table| self.verifier.insert_table(table.into())))
                .expect("the verifier lists only the tables of its benchmark");
        }
    }

    /// Builds the keys on all cores. Otherwise one thread builds them while the others wait.
    fn build_keys(&self, rewarded: &[ProofJob], others: &[ProofJob]) {
        let mut lengths = self.prepared_lengths.lock().expect("building a key does not panic");
        let warm_ups = [Verifier::warm_up_dalek_for, Verifier::warm_up_for];
        for ((jobs, warm_up), lengths) in [rewarded, others].iter().zip(warm_ups).zip(&mut *lengths)
        {
            for job in *jobs {
                let length =
                    lengths.entry(TableKind::from_shape(&job.statement.shape)).or_default();
                if job.transaction.proof.len() > *length {
                    warm_up(&self.verifier, &job.statement);
                    *length = job.transaction.proof.len();
                }
            }
        }
    }
}

impl ReplayedRound {
    /// Returns the round's benchmark, if there is a proof to verify against it.
    pub fn get_required_benchmark(&self) -> Option<BenchmarkDigest> {
        find_required_benchmark(&self.record, &self.transactions)
    }

    /// Returns the indexes of the entries that an audit of `scope` checks.
    pub fn select_entries(&self, scope: ProofScope) -> Vec<usize> {
        let (configuration, next_configuration) =
            (self.context.get_configuration(), &self.next_configuration);
        select_entries(&self.record, Some(scope), RoundRules { configuration, next_configuration })
    }

    /// Checks each transaction's signature, admission rules and proof, on the global rayon pool.
    /// It blocks, and must not run on that pool, which builds the verifier's keys.
    pub fn check_transactions(
        &mut self,
        verifier: Option<&SharedVerifier>,
    ) -> Result<(), AuditErrorKind> {
        let (context, configuration) = (&self.context, self.context.get_configuration());
        let check_header = |transaction: Transaction| {
            let id = transaction.get_header().compute_id();
            let transaction = context
                .verify_transaction(transaction)
                .map_err(|cause| describe_failure(id, cause))?;
            let statement = configuration.build_statement(transaction.get_header());
            Ok(statement.map(|statement| ProofJob { id, statement, transaction }))
        };
        let transactions = std::mem::take(&mut self.transactions).into_par_iter();
        let jobs: Vec<Result<_, AuditErrorKind>> = transactions.map(check_header).collect();
        let jobs = jobs.into_iter().filter_map(Result::transpose).collect::<Result<Vec<_>, _>>()?;
        let Some(first_job) = jobs.first() else { return Ok(()) };
        let (shared, scheduled) = verifier.zip(context.get_benchmark()).ok_or_else(|| {
            describe_failure(first_job.id, HeaderError::NoBenchmark(context.get_round()))
        })?;
        configuration.check_schema(&scheduled, shared.verifier.get_benchmark())?;

        let rewarded_ids: BTreeSet<_> = (self.record.entries.iter())
            .filter(|entry| matches!(entry.outcome, Outcome::Scored { reward: 1.., .. }))
            .map(|entry| entry.header.compute_id())
            .collect();
        let (rewarded, others): (Vec<_>, Vec<_>) =
            jobs.into_iter().partition(|job| rewarded_ids.contains(&job.id));
        verify_proofs(shared, &rewarded, &others)
    }
}

/// No payment rests on this project's own curve arithmetic: `rewarded` is verified on dalek.
fn verify_proofs(
    shared: &SharedVerifier,
    rewarded: &[ProofJob],
    others: &[ProofJob],
) -> Result<(), AuditErrorKind> {
    shared.build_keys(rewarded, others);
    let verifier = &shared.verifier;
    let batches = (rewarded.par_chunks(PREFERRED_BATCH_SIZE).map(|jobs| (jobs, true)))
        .chain(others.par_chunks(PREFERRED_BATCH_SIZE).map(|jobs| (jobs, false)));
    let failure = batches.with_max_len(1).find_map_first(|(jobs, is_rewarded)| {
        let batch: Vec<_> =
            jobs.iter().map(|job| (&job.statement, &job.transaction.proof[..])).collect();
        let results = match is_rewarded {
            true => verifier.verify_batch_with_dalek(&batch),
            false => verifier.verify_batch(&batch),
        };
        jobs.iter()
            .zip(results)
            .find_map(|(job, result)| Some(describe_failure(job.id, result.err()?)))
    });
    failure.map_or(Ok(()), Err)
}

fn describe_failure(id: TransactionId, cause: impl Into<SubmissionError>) -> AuditErrorKind {
    AuditErrorKind::Transaction { id, cause: cause.into() }
}
