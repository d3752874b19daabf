//! A slow submitter delays a record by the submitter timeout, and a slow validator costs no submission
//! (rules S7 and S8).

use zkpot_simulator::{
    Action, BankFault, Behavior, Cluster, Encoding, HostIndex, HostSet, Setup, Submission,
    Transport, Violation,
};

use crate::support::{Steps, TRANSPORTS, TestResult, build_submission, select_host, start_cluster};

const ROUND_MS: u64 = 120_000;
const SUBMITTER_TIMEOUT_MS: u64 = 10_000;
const SETTLEMENT_INTERVAL_MS: u64 = 60_000;
/// Covers the exchange from the cutoff to the record.
const AGREEMENT_MS: u64 = 500;
const SLOW_HOST: HostIndex = 2;
const FAULTY_HOST: HostIndex = 3;

fn build_setup() -> Setup {
    Setup { round_duration_ms: ROUND_MS, bank_count: 128, ..Setup::new(4) }
}

/// Sends `submission` as a new attempt each second from just before the deadline on, and returns the time
/// from the deadline to the record.
fn repeat_until_recorded(cluster: &mut Cluster, submission: &Submission) -> Result<u64, Violation> {
    cluster.run_until(ROUND_MS - 500)?;
    while cluster.read_record(0, 1).is_none() {
        if cluster.get_time_ms() % 1_000 == 500 {
            cluster.start_bank(submission.clone())?;
        }
        cluster.run_for(100)?;
    }
    Ok(cluster.get_time_ms() - ROUND_MS)
}

fn build_stalling_submission() -> Submission {
    Submission { fault: BankFault::CrashAfterSending, ..build_submission(0) }
}

#[track_caller]
fn assert_delay(actual_ms: u64, expected_ms: u64) {
    let range = expected_ms..=expected_ms + AGREEMENT_MS;
    assert!(range.contains(&actual_ms), "the record took {actual_ms} ms, expected {range:?}");
}

#[test]
fn new_attempts_and_their_notices_delay_a_record_by_the_submitter_timeout() -> TestResult {
    for (genesis_rules_version, expected_ms) in
        [(4, SUBMITTER_TIMEOUT_MS), (3, SETTLEMENT_INTERVAL_MS)]
    {
        for (transport, upload_delay_ms) in
            [(Transport::LastingStream, 0), (Transport::NewStream, 1_500)]
        {
            let mut cluster = start_cluster(Setup { genesis_rules_version, ..build_setup() })?;
            let submission =
                Submission { transport, upload_delay_ms, ..build_stalling_submission() };
            assert_delay(repeat_until_recorded(&mut cluster, &submission)?, expected_ms);
        }
    }
    Ok(())
}

#[test]
fn new_attempts_delay_a_record_by_the_submitter_timeout_beside_a_crashed_validator() -> TestResult {
    let mut cluster = start_cluster(build_setup())?;
    cluster.stop_hosts(select_host(FAULTY_HOST))?;
    let delay_ms = repeat_until_recorded(&mut cluster, &build_stalling_submission())?;
    assert_delay(delay_ms, SUBMITTER_TIMEOUT_MS);
    Ok(())
}

#[test]
fn renewals_delay_a_record_by_the_submitter_timeout() -> TestResult {
    // The Byzantine validator follows the protocol, and only lets the banks collude.
    let mut cluster =
        start_cluster(Setup { byzantine: select_host(FAULTY_HOST), ..build_setup() })?;
    cluster.run_until(ROUND_MS - 1_000)?;
    for bank in 0..64 {
        cluster.start_bank(Submission { fault: BankFault::Collude, ..build_submission(bank) })?;
    }
    cluster.wait_until("the record", |cluster| cluster.read_record(0, 1).is_some())?;
    assert_delay(cluster.get_time_ms() - ROUND_MS, SUBMITTER_TIMEOUT_MS);
    Ok(())
}

#[test]
fn certificates_that_keep_arriving_move_the_cutoff_only_at_40_banks_a_second() -> TestResult {
    for (interval_ms, expected_counts) in [(20, 127..=127), (200, 5..=7)] {
        let mut cluster = start_cluster(build_setup())?;
        for bank in 1..128 {
            let time_ms = ROUND_MS + SUBMITTER_TIMEOUT_MS - 1_000 + interval_ms * bank as u64;
            let fault = BankFault::ShowCertificateOnlyTo(0, time_ms);
            cluster.start_bank(Submission { fault, ..build_submission(bank) })?;
        }
        let delay_ms = repeat_until_recorded(&mut cluster, &build_stalling_submission())?;
        let entry_count = cluster.count_entries(1)?;
        assert!(expected_counts.contains(&entry_count), "{entry_count} entries, {interval_ms} ms");
        assert_delay(delay_ms, SUBMITTER_TIMEOUT_MS + 25 * entry_count as u64);
    }
    Ok(())
}

/// Why a correct validator keeps a bank waiting.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Delay {
    UnreadRequests,
    Pause,
    Verifier,
    Disk,
    /// It reaches only one other validator, and so refuses requests.
    MissingQuorum,
}

impl Delay {
    fn build_action(self, duration_ms: u64) -> Action {
        let host = select_host(SLOW_HOST);
        match self {
            Self::UnreadRequests => Action::SlowApis(host, duration_ms),
            Self::Pause => Action::Pause(host, duration_ms),
            Self::Verifier => Action::SlowVerifiers(host, duration_ms),
            Self::Disk => Action::SlowDisks(host, duration_ms),
            Self::MissingQuorum => Action::Isolate(host, duration_ms),
        }
    }
}

/// Returns a cluster half a second before the deadline, in which a quorum needs [`SLOW_HOST`].
fn start_exact_quorum(has_liar: bool) -> Result<Cluster, Violation> {
    let byzantine = if has_liar { select_host(FAULTY_HOST) } else { HostSet::EMPTY };
    let behaviors = Behavior::CloseEarly.into();
    let mut cluster = start_cluster(Setup { byzantine, behaviors, ..build_setup() })?;
    cluster.stop_hosts(select_host(FAULTY_HOST) - byzantine)?;
    cluster.run_until(ROUND_MS - 500)?;
    Ok(cluster)
}

/// Returns whether a bank that starts just before the deadline is recorded.
fn is_recorded_after(
    (delay, duration_ms): (Delay, u64),
    has_liar: bool,
    needs_witnesses: bool,
    transport: Transport,
) -> Result<bool, Violation> {
    let mut cluster = start_exact_quorum(has_liar)?;
    if needs_witnesses {
        cluster.apply_action(Action::SetClocks(select_host(SLOW_HOST), 1_000))?;
    }
    cluster.apply_action(delay.build_action(duration_ms))?;
    let reachable = HostSet::of(0..FAULTY_HOST);
    cluster.start_bank(Submission { transport, reachable, ..build_submission(0) })?;
    // Only the work that has started by then is slow.
    cluster.run_for(300)?;
    if !matches!(delay, Delay::Pause | Delay::MissingQuorum) {
        cluster.apply_action(delay.build_action(0))?;
    }
    Ok(cluster.count_entries(1)? == 1)
}

#[test]
fn a_slow_validator_of_an_exact_quorum_costs_no_submission() -> TestResult {
    use Delay::{Disk, MissingQuorum, Pause, UnreadRequests, Verifier};
    let mut losses = Vec::new();
    for delay in [UnreadRequests, Pause, Verifier, Disk, MissingQuorum] {
        for duration_ms in [4_000, 9_900, 12_000, 25_000, 50_000] {
            for (has_liar, needs_witnesses) in
                [(false, false), (false, true), (true, false), (true, true)]
            {
                for transport in TRANSPORTS {
                    let case = ((delay, duration_ms), has_liar, needs_witnesses, transport);
                    let is_recorded =
                        is_recorded_after(case.0, has_liar, needs_witnesses, transport)?;
                    losses.extend((!is_recorded).then_some(case));
                }
            }
        }
    }
    assert_eq!(losses, []);
    Ok(())
}

#[test]
fn certificates_that_wait_unread_at_every_validator_are_recorded() -> TestResult {
    let mut cluster = start_cluster(build_setup())?;
    cluster.apply_action(Action::SlowVerifiers(HostSet::ALL, 400))?;
    cluster.run_until(ROUND_MS - 500)?;
    let process = cluster.start_bank(build_submission(0))?;
    cluster.run_for(100)?;
    cluster.apply_action(Action::SlowApis(HostSet::ALL, 30_000))?;
    cluster.run_for(1_000)?;
    cluster.apply_action(Action::SlowApis(HostSet::ALL, 0))?;
    assert_eq!(cluster.count_entries(1)?, 1);
    cluster.expect_receipt(process).map(drop)
}

#[test]
fn a_validator_gives_a_bank_the_submitter_timeout_after_its_own_delay() -> TestResult {
    let setup =
        Setup { round_duration_ms: ROUND_MS, bank_latency_ms: 1_000..=1_000, ..Setup::new(1) };
    let mut cluster = start_cluster(setup)?;
    cluster.apply_action(Action::SlowVerifiers(HostSet::ALL, 25_000))?;
    cluster.run_until(ROUND_MS - 2_000)?;
    cluster.start_bank(build_submission(0))?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}

/// One crashed validator cannot complete the quorum, so the renewals do not outlast the cutoff.
#[test]
fn a_correct_bank_that_reaches_no_quorum_delays_a_record_by_the_submitter_timeout() -> TestResult {
    for stopped in [HostSet::EMPTY, select_host(6)] {
        let mut cluster = start_cluster(Setup { round_duration_ms: ROUND_MS, ..Setup::new(7) })?;
        cluster.stop_hosts(stopped)?;
        cluster.run_until(ROUND_MS - 500)?;
        cluster.start_bank(Submission { reachable: HostSet::of(0..3), ..build_submission(0) })?;
        cluster.wait_until("the record", |cluster| cluster.read_record(0, 1).is_some())?;
        assert_delay(cluster.get_time_ms() - ROUND_MS, SUBMITTER_TIMEOUT_MS);
    }
    Ok(())
}

#[test]
fn a_bank_that_has_long_lacked_a_quorum_delays_no_record_further_beside_a_crashed_validator()
-> TestResult {
    let mut cluster = start_cluster(build_setup())?;
    cluster.stop_hosts(select_host(FAULTY_HOST))?;
    cluster.run_until(ROUND_MS - 20_000)?;
    cluster.start_bank(Submission { reachable: HostSet::of(0..2), ..build_submission(0) })?;
    cluster.wait_until("the record", |cluster| cluster.read_record(0, 1).is_some())?;
    assert_delay(cluster.get_time_ms() - ROUND_MS, SUBMITTER_TIMEOUT_MS);
    Ok(())
}

/// No wait makes a validator behind, but together they exceed the timeout.
#[test]
fn short_waits_in_validators_cost_no_submission_at_the_shortest_timeout() -> TestResult {
    for (wait_ms, relay) in
        [400, 700, 950].into_iter().flat_map(|ms| [(ms, None), (ms, Some(Encoding::Correct))])
    {
        let setup = Setup {
            submitter_timeout_seconds: Some(5),
            bank_latency_ms: 400..=400,
            max_verification_delay_ms: 0,
            ..build_setup()
        };
        let mut cluster = start_cluster(setup)?;
        cluster.stop_hosts(select_host(FAULTY_HOST))?;
        cluster.apply_action(Action::SetClocks(select_host(SLOW_HOST), 500))?;
        for action in [Action::SlowApis, Action::SlowVerifiers, Action::SlowRelays] {
            cluster.apply_action(action(HostSet::ALL, wait_ms))?;
        }
        cluster.run_until(ROUND_MS - 450)?;
        let transport = Transport::NewStream;
        let process = cluster.start_bank(Submission { transport, relay, ..build_submission(0) })?;
        let latency_ms = cluster.expect_receipt(process)?;
        assert_eq!(cluster.count_entries(1)?, 1, "waits of {wait_ms} ms, {latency_ms} ms in all");
    }
    Ok(())
}

#[test]
fn lasting_short_waits_move_the_cutoff_by_ten_times_their_length() -> TestResult {
    let mut cluster = start_cluster(build_setup())?;
    cluster.apply_action(Action::SlowApis(select_host(SLOW_HOST), 200))?;
    let delay_ms = repeat_until_recorded(&mut cluster, &build_stalling_submission())?;
    assert_delay(delay_ms, SUBMITTER_TIMEOUT_MS + 10 * 200);
    Ok(())
}
