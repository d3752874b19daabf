//! Short forms of the actions that directed scenarios share.

use enumset::EnumSet;
use zkpot_api::ErrorCode;
use zkpot_consensus::Phase;
use zkpot_ledger::claims::View;
use zkpot_ledger::{Claim, Committee, Round, Signed};
use zkpot_simulator::{
    Action, Cluster, Crash, FOREVER_MS, HostIndex, HostSet, LinkRule, MessageKind, Setup,
    Submission, TransactionKind, Transport, Violation, get_validator_signer,
};
use zkpot_submission::SubmitOutcome;

pub type TestResult = Result<(), Violation>;

/// The round duration of [`Setup::new`], and so the first deadline.
pub const ROUND_MS: u64 = 10_000;

pub const TRANSPORTS: [Transport; 3] =
    [Transport::LastingStream, Transport::NewStream, Transport::Http];

/// Returns a cluster that has recovered, one second into round 1.
pub fn start_cluster(setup: Setup) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::new(setup);
    cluster.run_until(1_000)?;
    Ok(cluster)
}

/// Returns a cluster whose correct validators are declared healthy, and have begun to owe receipts.
pub fn start_healthy_cluster(setup: Setup) -> Result<Cluster, Violation> {
    let healthy = setup.list_correct_validators();
    let mut cluster = Cluster::new(setup);
    cluster.apply_action(Action::DeclareHealthy(healthy))?;
    cluster.run_until(3_000)?;
    Ok(cluster)
}

/// Returns a valid submission of a correct bank for round 1.
pub fn build_submission(bank: usize) -> Submission {
    Submission::new(bank, 1, TransactionKind::Submission(50))
}

pub fn get_refusal_code(outcome: &SubmitOutcome) -> Option<ErrorCode> {
    if let SubmitOutcome::Refused(error) = outcome { Some(error.code) } else { None }
}

pub fn sign_claim<C: Claim>(committee: &Committee, host: HostIndex, claim: C) -> Signed<C> {
    let signed = committee.sign_claim(&get_validator_signer(host), claim);
    signed.expect("the host is a member").into_inner()
}

/// The steps of a scenario.
pub trait Steps {
    /// Starts a correct bank, and returns the index of its process.
    fn send_transaction(
        &mut self,
        bank: usize,
        round: Round,
        kind: TransactionKind,
    ) -> Result<usize, Violation>;

    /// Sends a valid submission for the round that is open.
    fn send_submission(&mut self, bank: usize) -> Result<usize, Violation>;

    /// Asserts that a valid submission gets a receipt, and returns the time that it took.
    fn save_submission(&mut self, bank: usize) -> Result<u64, Violation>;

    /// Asserts that a bank process reports `saved`, and returns the time that it took.
    fn expect_receipt(&mut self, process: usize) -> Result<u64, Violation>;

    /// Asserts that a bank process reports `refused` with `code`.
    fn expect_refusal(&mut self, process: usize, code: ErrorCode) -> TestResult;

    /// Starts the production client, and returns the index of its process.
    fn start_bank(&mut self, submission: Submission) -> Result<usize, Violation>;

    /// Returns what a bank process reports, and the time that it took.
    fn wait_for_outcome(&mut self, process: usize) -> Result<(SubmitOutcome, u64), Violation>;

    /// Waits until `round` is reported, and returns the number of entries in its record.
    fn count_entries(&mut self, round: Round) -> Result<usize, Violation>;

    /// Loses these messages until the links are repaired.
    fn cut_links(
        &mut self,
        senders: HostSet,
        recipients: HostSet,
        kinds: impl Into<EnumSet<MessageKind>>,
    ) -> TestResult;

    /// Crashes `hosts` until they are restarted.
    fn stop_hosts(&mut self, hosts: HostSet) -> TestResult;

    /// Ends the faults, keeps `stopped` down, and checks every promise of progress.
    fn finish_without(&mut self, stopped: HostSet) -> TestResult;

    /// Returns the view of the next round at `host`, if it is voting.
    fn get_view(&self, host: HostIndex) -> Option<View>;

    /// Returns whether `host` is down, or either stage of its recovery has yet to end.
    fn is_recovering(&self, host: HostIndex) -> bool;

    /// Returns whether `host` is up and in the first stage of its recovery, in which it signs nothing.
    fn is_awaiting_answers(&self, host: HostIndex) -> bool;
}

impl Steps for Cluster {
    fn send_transaction(
        &mut self,
        bank: usize,
        round: Round,
        kind: TransactionKind,
    ) -> Result<usize, Violation> {
        self.start_bank(Submission::new(bank, round, kind))
    }

    fn send_submission(&mut self, bank: usize) -> Result<usize, Violation> {
        let round = self.get_round_at(self.get_time_ms());
        self.send_transaction(bank, round, TransactionKind::Submission(50))
    }

    fn save_submission(&mut self, bank: usize) -> Result<u64, Violation> {
        let process = self.send_submission(bank)?;
        self.expect_receipt(process)
    }

    fn expect_receipt(&mut self, process: usize) -> Result<u64, Violation> {
        let (outcome, latency_ms) = self.wait_for_outcome(process)?;
        assert!(matches!(outcome, SubmitOutcome::Saved(_)), "expected a receipt, got {outcome:?}");
        Ok(latency_ms)
    }

    fn expect_refusal(&mut self, process: usize, code: ErrorCode) -> TestResult {
        let (outcome, _) = self.wait_for_outcome(process)?;
        assert_eq!(get_refusal_code(&outcome), Some(code), "{outcome:?}");
        Ok(())
    }

    fn start_bank(&mut self, submission: Submission) -> Result<usize, Violation> {
        self.apply_action(Action::StartBank(submission))?;
        Ok(self.get_bank_processes().len() - 1)
    }

    fn wait_for_outcome(&mut self, process: usize) -> Result<(SubmitOutcome, u64), Violation> {
        self.wait_until("an outcome", |c| c.get_bank_processes()[process].outcome.is_some())?;
        let bank = &self.get_bank_processes()[process];
        let (outcome, time_ms) = bank.outcome.clone().expect("the wait has ended");
        Ok((outcome, time_ms - bank.started_at_ms))
    }

    fn count_entries(&mut self, round: Round) -> Result<usize, Violation> {
        self.wait_until_reported(round)?;
        let record = (0..).find_map(|host| self.read_record(host, round));
        Ok(record.expect("the round is reported").record.entries.len())
    }

    fn cut_links(
        &mut self,
        senders: HostSet,
        recipients: HostSet,
        kinds: impl Into<EnumSet<MessageKind>>,
    ) -> TestResult {
        let rule = LinkRule::cut_links(senders, recipients).with_kinds(kinds);
        self.apply_action(Action::DisturbLinks(rule, FOREVER_MS))
    }

    fn stop_hosts(&mut self, hosts: HostSet) -> TestResult {
        self.apply_action(Action::Crash(hosts, Crash::from_downtime(FOREVER_MS)))
    }

    fn finish_without(&mut self, stopped: HostSet) -> TestResult {
        self.stop_faults(stopped)?;
        self.check_progress()
    }

    fn get_view(&self, host: HostIndex) -> Option<View> {
        match self.get_status(host)?.active_rounds[0].phase {
            Phase::Voting { view, .. } => Some(view),
            _ => None,
        }
    }

    fn is_recovering(&self, host: HostIndex) -> bool {
        self.get_status(host)
            .is_none_or(|status| status.is_recovering || status.is_fetching_admissions)
    }

    fn is_awaiting_answers(&self, host: HostIndex) -> bool {
        self.get_status(host).is_some_and(|status| status.is_recovering)
    }
}

/// Returns the set of one host.
pub fn select_host(host: HostIndex) -> HostSet {
    HostSet::of([host])
}
