//! Bank processes: the calls that each send one transaction, alone or as a member of a batch.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use zkpot_ledger::{
    BatchMember, Committee, MAX_MEMBER_COUNT, PublicKey, Transaction, TransactionId,
};
use zkpot_submission::{SubmissionMachine, SubmitOptions, SubmitOutcome};

use super::Cluster;
use super::obligations::Obligation;
use super::submitters::{BankTask, SubmitterProcess};
use crate::consortium::{START_TIME_MS, build_transaction};
use crate::crypto::{PlainScheme, PlainSigner};
use crate::{BankFault, Counter, Submission, Violation};

/// One call of a bank's client.
pub struct BankProcess {
    /// What it was asked to do.
    pub submission: Submission,
    /// The transaction that it sends.
    pub transaction: Transaction,
    /// When it started.
    pub started_at_ms: u64,
    /// What it reported, and when.
    pub outcome: Option<(SubmitOutcome, u64)>,
    pub(super) id: TransactionId,
    /// The index of the process that sends its batch.
    pub(super) submitter_index: usize,
    /// Its index in that batch.
    pub(super) member_index: usize,
    /// Whether that process is a processor's.
    pub(super) is_hosted: bool,
    /// Why it must be saved if it is valid.
    pub(super) obligation: Option<Obligation>,
    /// Whether an earlier process with its transaction had crashed when it started.
    pub(super) is_restart: bool,
    /// Whether later requests for the same transaction have displaced one of its own at a validator.
    pub(super) is_displaced: bool,
    /// Whether it was cancelled before it had an outcome.
    pub(super) is_cancelled: bool,
    /// Whether, at its start, it knew and reached a healthy quorum.
    pub(super) reaches_ready_quorum: bool,
    /// How long after its start it replaces a relay without a certificate by uploads.
    pub(super) fallback_delay_ms: Option<u64>,
}

impl BankProcess {
    /// Returns whether it was cancelled, or may not repeat a request that others of its own key displaced.
    pub(super) fn has_given_up(&self) -> bool {
        self.is_cancelled || self.is_displaced && self.submission.retry_timeout.is_some()
    }
}

impl Cluster {
    pub(super) fn start_bank_process(&mut self, submission: Submission) -> Result<(), Violation> {
        let transaction = self.create_transaction(&submission);
        let sender = transaction.get_header().sender;
        self.start_submitter(sender, vec![(submission, transaction)], false)
    }

    /// Starts a processor with a fresh key. Before rules version 4 it sends each member alone.
    pub(super) fn start_batch(&mut self, submissions: Vec<Submission>) -> Result<(), Violation> {
        let Some(first) = submissions.first().cloned() else { return Ok(()) };
        let submissions = submissions.into_iter().map(|member| {
            let Submission { bank, kind, cancel_delay_ms, .. } = member;
            Submission { bank, kind, cancel_delay_ms, ..first.clone() }
        });
        if !self.find_known_committee(&first).0.get_configuration().has_version_4_rules() {
            return submissions.into_iter().try_for_each(|each| self.start_bank_process(each));
        }
        let mut members: Vec<(Submission, Transaction)> = Vec::new();
        for submission in submissions.take(MAX_MEMBER_COUNT) {
            let transaction = self.create_transaction(&submission);
            if members.iter().all(|(_, other)| other.get_header() != transaction.get_header()) {
                members.push((submission, transaction));
            }
        }
        self.monitor.coverage.increment(Counter::BatchStarted);
        let key = PublicKey(self.random.random());
        self.start_submitter(key, members, true)
    }

    fn create_transaction(
        &mut self,
        Submission { bank, round, kind, .. }: &Submission,
    ) -> Transaction {
        let log = self.monitor.get_round(*round).unwrap_or(self.monitor.get_newest_round());
        let transaction = build_transaction(*bank, *round, kind, &log.context);
        let weight = kind.get_weight(log.context.get_configuration().rules_version);
        self.monitor.observe_submission(&transaction, kind.get_validity(), weight);
        transaction
    }

    /// Returns the committee that the sender of `submission` starts with, and whether it may be outdated.
    fn find_known_committee(&self, submission: &Submission) -> (Committee, bool) {
        let round = submission.round;
        match self.get_committee(round).filter(|_| !submission.knows_only_genesis) {
            Some(committee) => (committee.clone(), false),
            None => (Committee::new(round, Arc::clone(&self.genesis), &PlainScheme), true),
        }
    }

    /// Starts the submitter with `key`, and a bank process for each of `members`, which is not empty.
    fn start_submitter(
        &mut self,
        key: PublicKey,
        mut members: Vec<(Submission, Transaction)>,
        is_hosted: bool,
    ) -> Result<(), Violation> {
        let (committee, is_stale) = self.find_known_committee(&members[0].0);
        let (validator_count, now_ms) = (committee.get_validator_count(), self.get_time_ms());
        if !committee.get_configuration().has_version_4_rules()
            || members.iter().all(|(_, transaction)| transaction.proof.is_empty())
        {
            members.iter_mut().for_each(|(submission, _)| submission.relay = None);
        }
        let submission = members[0].0.clone();
        let options = SubmitOptions { retry_timeout: submission.retry_timeout, timeout: None };
        let (wall_ms, seed) = (START_TIME_MS + now_ms, self.random.random());
        let transactions: Vec<_> = members.iter().map(|(_, each)| each.clone()).collect();
        let mut machine = if submission.fault == BankFault::Collude {
            let (submitter, hosts) = (is_hosted.then_some(key), submission.reachable);
            self.adversary.start_collusion(
                submitter,
                transactions,
                hosts,
                submission.relay,
                &mut self.monitor,
            );
            None
        } else if is_hosted {
            let authorized = transactions.into_iter().map(|transaction| {
                let header = transaction.get_header();
                let sender = PlainSigner(header.sender);
                let signature = BatchMember::sign_authorization(&sender, header.compute_id(), key);
                (transaction, signature)
            });
            let members = authorized.collect();
            let machine =
                SubmissionMachine::for_batch(key, members, committee, &options, wall_ms, seed);
            Some(machine.expect("the members are distinct, and at most MAX_MEMBER_COUNT"))
        } else {
            let transaction = members[0].1.clone();
            let create_machine = match submission.relay {
                Some(_) => SubmissionMachine::for_lone_batch,
                None => SubmissionMachine::new,
            };
            Some(create_machine(transaction, committee, &options, wall_ms, seed))
        };
        if let (Some(machine), Some(encoding)) = (&mut machine, submission.relay) {
            let (batch_id, proofs) =
                (machine.get_attempt().get_batch().get_id(), machine.iterate_proofs());
            let encoded =
                encoding.encode_proofs(batch_id, proofs, validator_count, &mut self.random);
            let (plan, pieces) = encoded.expect("a member has a proof");
            machine.set_relay(plan, pieces);
        }

        let (submitter_index, first_index) = (self.submitters.len(), self.banks.len());
        // The uplinks of the other banks have no room for a fallback, so they depend on the repair.
        let has_fallback = submission.relay.is_some() && submission.bank.is_multiple_of(2);
        let receipt_time = Duration::from_millis(self.compute_max_receipt_ms(&submission, true));
        let fallback_delay_ms = (machine.as_ref().filter(|_| has_fallback))
            .and_then(|machine| machine.find_fallback_time(receipt_time))
            .map(|time| time.as_millis() as u64);
        if let Some(delay_ms) = fallback_delay_ms {
            self.schedule_bank_task(delay_ms, BankTask::FallBack(submitter_index));
        }
        let reaches_ready_quorum = !is_stale
            && self.monitor.get_round(submission.round).is_some_and(|log| {
                log.is_quorum(self.list_ready_hosts(submission.round) & submission.reachable)
            });
        for (member_index, (submission, transaction)) in members.into_iter().enumerate() {
            let id = transaction.get_header().compute_id();
            if let Some(delay_ms) = submission.cancel_delay_ms {
                self.schedule_bank_task(delay_ms, BankTask::Cancel(self.banks.len()));
            }
            let has_crashed =
                |bank: &BankProcess| self.submitters[bank.submitter_index].has_crashed;
            self.banks.push(BankProcess {
                obligation: self.find_obligation(&submission, id),
                is_restart: self.banks.iter().filter(|bank| bank.id == id).any(has_crashed),
                is_displaced: false,
                is_cancelled: false,
                started_at_ms: now_ms,
                outcome: None,
                reaches_ready_quorum,
                fallback_delay_ms,
                submission,
                transaction,
                id,
                submitter_index,
                member_index,
                is_hosted,
            });
        }
        let bank_indices = first_index..self.banks.len();
        let process =
            SubmitterProcess::new(submission, key, bank_indices, machine, is_stale, now_ms);
        self.submitters.push(process);
        self.advance_submitter(submitter_index)
    }

    /// Returns the machine that sends the transaction of `bank`, while that runs.
    pub(super) fn get_machine(&self, bank: &BankProcess) -> Option<&SubmissionMachine> {
        self.submitters[bank.submitter_index].machine.as_ref()
    }
}
