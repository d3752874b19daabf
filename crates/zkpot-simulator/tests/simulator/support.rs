//! Short forms of the actions that directed scenarios share.

use enumset::EnumSet;
use zkpot_api::ErrorCode;
use zkpot_client::SubmitOutcome;
use zkpot_consensus::{Phase, Response};
use zkpot_ledger::claims::View;
use zkpot_ledger::{Claim, Committee, Round, Signed};
use zkpot_simulator::{
    Action, Cluster, Crash, FOREVER_MS, HostIndex, HostSet, LinkRule, MessageKind, Request,
    RequestLog, Setup, Submission, TransactionKind, Violation, get_validator_signer,
};

pub type TestResult = Result<(), Violation>;

/// The round duration of [`Setup::new`], and so the first deadline.
pub const ROUND_MS: u64 = 10_000;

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
    /// Sends a transaction to one gateway, and returns the index of the request.
    fn send_transaction(
        &mut self,
        bank: usize,
        round: Round,
        kind: TransactionKind,
        gateway: HostIndex,
    ) -> Result<usize, Violation>;

    /// Sends a valid submission for the round that is open.
    fn send_submission(&mut self, bank: usize, gateway: HostIndex) -> Result<usize, Violation>;

    /// Returns the response to a request, and the time that it took.
    fn wait_for_response(&mut self, request: usize) -> Result<(Response, u64), Violation>;

    /// Asserts that a valid submission gets a receipt, and returns the time that it took.
    fn save_submission(&mut self, bank: usize, gateway: HostIndex) -> Result<u64, Violation>;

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

    fn is_recovering(&self, host: HostIndex) -> bool;

    /// Returns whether the record of the request's round on the disk of `host` contains it.
    fn is_recorded(&self, host: HostIndex, request: usize) -> bool;
}

impl Steps for Cluster {
    fn send_transaction(
        &mut self,
        bank: usize,
        round: Round,
        kind: TransactionKind,
        gateway: HostIndex,
    ) -> Result<usize, Violation> {
        let request = self.get_requests().len();
        self.apply_action(Action::Submit(Request { bank, round, kind, gateway, retry_count: 0 }))?;
        Ok(request)
    }

    fn send_submission(&mut self, bank: usize, gateway: HostIndex) -> Result<usize, Violation> {
        let round = self.get_round_at(self.get_time_ms());
        self.send_transaction(bank, round, TransactionKind::Submission(50), gateway)
    }

    fn wait_for_response(&mut self, request: usize) -> Result<(Response, u64), Violation> {
        self.wait_until("a response", |cluster| {
            cluster.get_requests()[request].response.is_some()
        })?;
        let RequestLog { response, sent_at_ms, .. } = &self.get_requests()[request];
        let (response, time_ms) = response.clone().expect("the wait has ended");
        Ok((response, time_ms - sent_at_ms))
    }

    fn save_submission(&mut self, bank: usize, gateway: HostIndex) -> Result<u64, Violation> {
        let request = self.send_submission(bank, gateway)?;
        let (response, latency_ms) = self.wait_for_response(request)?;
        assert!(matches!(response, Response::Saved(_)), "expected a receipt, got {response:?}");
        Ok(latency_ms)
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
        match self.get_status(host)?.open_rounds[0].phase {
            Phase::Voting { view, .. } => Some(view),
            _ => None,
        }
    }

    fn is_recovering(&self, host: HostIndex) -> bool {
        self.get_status(host).is_none_or(|status| status.is_recovering)
    }

    fn is_recorded(&self, host: HostIndex, request: usize) -> bool {
        let header = self.get_requests()[request].transaction.get_header();
        let record = self.read_record(host, header.round).expect("the round is final");
        record.record.find_entry_index(header.compute_id()).is_some()
    }
}

/// Returns the set of one host.
pub fn select_host(host: HostIndex) -> HostSet {
    HostSet::of([host])
}
