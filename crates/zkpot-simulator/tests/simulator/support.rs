//! Short forms of the actions that directed scenarios share.

use enumset::EnumSet;
use zkpot_consensus::{Phase, Response};
use zkpot_ledger::Round;
use zkpot_ledger::claims::View;
use zkpot_simulator::{
    Action, Cluster, Crash, FOREVER_MS, HostIndex, HostSet, LinkRule, MessageKind, Request,
    RequestLog, Setup, TransactionKind, Violation,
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
