//! Drives [`Failover`] against modelled gateways in virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use zkpot_api::{Availability, ErrorCode, GatewayStatus};
use zkpot_ledger::{BootId, ConfigurationHash, PublicKey, get_fault_limit};

use super::FailoverPolicy;
use super::failover::{Action, Failover, Schedule};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// A gateway that reports this admission time also reports a backlog.
const BACKLOG_ADMISSION_TIME: Duration = Duration::from_secs(2);

const fn from_ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Behaviour {
    Live,
    /// It refuses connections.
    Killed,
    /// It answers nothing.
    Paused,
    /// It is live until this time, and then answers nothing, not even an earlier attempt.
    PausedFrom(Duration),
    /// It claims to be ready with this admission time, and never answers an attempt.
    Swallowing(Duration),
    /// It reports an overdue quorum, and admits attempts only if `is_live`.
    Overdue {
        is_live: bool,
    },
    /// It claims to be ready, and refuses attempts.
    Refusing(ErrorCode),
    /// It reports `no_quorum` and refuses with it until this time.
    IsolatedUntil(Duration),
}

use Behaviour::*;

const PARTITIONED: Behaviour = Swallowing(from_ms(10));

#[derive(Clone, Debug)]
struct Scenario {
    /// In the client's order of preference.
    gateways: Vec<Behaviour>,
    fault_limit: usize,
    policy: FailoverPolicy,
    round_trip: Duration,
    admission_time: Duration,
    /// What live gateways report; normally `admission_time`.
    reported_admission_time: Duration,
    schedule: Schedule,
}

#[derive(Debug, Default)]
struct Trace {
    end_time: Duration,
    saving_gateway: Option<usize>,
    /// The gateway and start time of each attempt.
    attempts: Vec<(usize, Duration)>,
    probe_count: usize,
}

enum Event {
    Probe(Option<GatewayStatus>),
    Failure(Option<ErrorCode>),
    Receipt,
}

impl Scenario {
    /// Returns 31 gateways, of which the `faulty_count` most preferred ones have `behaviour`.
    fn new(faulty_count: usize, behaviour: Behaviour) -> Self {
        let mut gateways = vec![Live; 31];
        gateways[..faulty_count].fill(behaviour);
        Self {
            fault_limit: get_fault_limit(gateways.len()),
            gateways,
            policy: FailoverPolicy::default(),
            round_trip: from_ms(1),
            admission_time: from_ms(10),
            reported_admission_time: from_ms(10),
            schedule: Schedule { deadline: from_ms(30_000), retry_end_time: from_ms(30_000) },
        }
    }

    fn answer_probe(&self, gateway: usize, now: Duration) -> (Duration, Event) {
        let (availability, admission_time) = match self.gateways[gateway] {
            Killed => return (self.round_trip, Event::Probe(None)),
            Paused => return (PROBE_TIMEOUT, Event::Probe(None)),
            PausedFrom(time) if now >= time => return (PROBE_TIMEOUT, Event::Probe(None)),
            IsolatedUntil(end_time) if now < end_time => (Availability::NoQuorum, Duration::ZERO),
            Swallowing(claimed_time) => (Availability::Ready, claimed_time),
            _ => (Availability::Ready, self.reported_admission_time),
        };
        let status = GatewayStatus {
            public_key: PublicKey([0; 32]),
            boot_id: BootId([0; 16]),
            availability,
            is_quorum_overdue: matches!(self.gateways[gateway], Overdue { .. }),
            has_backlog: admission_time >= BACKLOG_ADMISSION_TIME,
            open_round: 1,
            reported_round: 0,
            newest_configuration_hash: ConfigurationHash([0; 32]),
            quorum_round_trip_us: 0,
            admission_time_us: admission_time.as_micros().try_into().unwrap(),
        };
        (self.round_trip, Event::Probe(Some(status)))
    }

    fn answer_attempt(&self, gateway: usize, now: Duration) -> (Duration, Event) {
        let refuse = |code| (self.round_trip, Event::Failure(Some(code)));
        match self.gateways[gateway] {
            Killed | Paused => panic!("gateway {gateway} got an attempt without answering a probe"),
            Swallowing(_) | PausedFrom(_) | Overdue { is_live: false } => {
                (self.policy.attempt_timeout, Event::Failure(None))
            }
            Refusing(code) => refuse(code),
            IsolatedUntil(end_time) if now < end_time => refuse(ErrorCode::NoQuorum),
            _ if now >= self.schedule.deadline => refuse(ErrorCode::Late),
            _ => (self.round_trip + self.admission_time, Event::Receipt),
        }
    }

    fn run(&self) -> Trace {
        let mut failover =
            Failover::new(self.policy, self.schedule, self.gateways.len(), self.fault_limit);
        // A gateway has at most one request in flight.
        let mut events = BTreeMap::new();
        let mut trace = Trace::default();
        loop {
            let now = trace.end_time;
            let (gateway, (delay, event)) = match failover.poll_action(now) {
                Action::Probe { gateway } => {
                    trace.probe_count += 1;
                    (gateway, self.answer_probe(gateway, now))
                }
                Action::Attempt { gateway, .. } => {
                    trace.attempts.push((gateway, now));
                    (gateway, self.answer_attempt(gateway, now))
                }
                Action::Finish => return trace,
                Action::Wait(end_time) => {
                    assert!(end_time.is_none_or(|time| time > now), "a wait must advance the time");
                    let event_time = events.keys().next().map(|(time, _)| *time);
                    let now = end_time.into_iter().chain(event_time).min().expect("no deadlock");
                    trace.end_time = now;
                    while let Some(entry) = events.first_entry().filter(|e| e.key().0 == now) {
                        match entry.remove_entry() {
                            ((_, gateway), Event::Probe(status)) => {
                                failover.handle_probe(gateway, status, now)
                            }
                            ((_, gateway), Event::Failure(code)) => {
                                failover.handle_failure(gateway, code)
                            }
                            ((_, gateway), Event::Receipt) => {
                                return Trace { saving_gateway: Some(gateway), ..trace };
                            }
                        }
                    }
                    continue;
                }
            };
            events.insert((now + delay, gateway), event);
        }
    }
}

#[test]
fn sends_one_attempt_to_the_live_first_choice() {
    let trace = Scenario::new(0, Live).run();
    assert_eq!((trace.attempts, trace.probe_count), (vec![(0, from_ms(1))], 1));
}

#[test]
fn ten_dead_gateways_cost_no_timeout() {
    for behaviour in [Killed, Paused, IsolatedUntil(Duration::MAX), Overdue { is_live: false }] {
        let trace = Scenario::new(10, behaviour).run();
        assert_eq!((trace.saving_gateway, trace.attempts.len()), (Some(10), 1), "{behaviour:?}");
        // Two probe intervals, one and a half round trips, and the attempt.
        assert!(trace.end_time < from_ms(23), "{behaviour:?}: {trace:?}");
    }
}

#[test]
fn uses_an_overdue_gateway_if_no_other_answers() {
    let mut scenario = Scenario::new(31, Overdue { is_live: true });
    scenario.gateways[1..=10].fill(Paused);
    assert_eq!(scenario.run().attempts, [(0, from_ms(13))]);
}

#[test]
fn reaches_a_correct_gateway_past_ten_liars_within_the_last_second() {
    for behaviour in
        [PARTITIONED, Swallowing(from_ms(3_600_000)), Refusing(ErrorCode::InvalidProof)]
    {
        let schedule = Schedule { deadline: from_ms(1000), retry_end_time: from_ms(1000) };
        let trace = Scenario { schedule, ..Scenario::new(10, behaviour) }.run();
        assert_eq!(trace.saving_gateway, Some(10), "{behaviour:?}");
        assert!(trace.end_time < from_ms(750), "{behaviour:?}: {trace:?}");
    }
}

#[test]
fn one_false_estimate_cannot_postpone_the_hedge() {
    let honest = Scenario::new(1, PARTITIONED).run();
    for claimed_time in [300, 1000, 3_600_000].map(from_ms) {
        assert_eq!(Scenario::new(1, Swallowing(claimed_time)).run().end_time, honest.end_time);
    }
    assert!(honest.end_time < from_ms(100), "{honest:?}");
}

/// Returns gateways that admit in 350 ms, as they report, and a deadline at `deadline_ms`.
fn create_distant_scenario(deadline_ms: u64, swallowing_count: usize) -> Scenario {
    let (admission_time, deadline) = (from_ms(350), from_ms(deadline_ms));
    Scenario {
        admission_time,
        reported_admission_time: admission_time,
        schedule: Schedule { deadline, retry_end_time: deadline },
        ..Scenario::new(swallowing_count, Swallowing(admission_time))
    }
}

#[test]
fn probes_only_two_gateways_while_the_attempt_takes_its_expected_time() {
    let trace = create_distant_scenario(30_000, 0).run();
    assert_eq!((trace.probe_count, trace.attempts.len()), (2, 1));
}

#[test]
fn hedges_at_most_once_at_healthy_gateways_in_the_last_900_ms() {
    for deadline_ms in (10..900).step_by(10) {
        let trace = create_distant_scenario(deadline_ms, 0).run();
        // An attempt after the deadline is refused without being forwarded.
        let attempts = trace.attempts.iter().filter(|(_, time)| *time < from_ms(deadline_ms));
        assert!(attempts.count() <= 2, "deadline at {deadline_ms} ms: {trace:?}");
    }
    assert_eq!(create_distant_scenario(500, 1).run().saving_gateway, Some(1));
    assert_eq!(create_distant_scenario(990, 10).run().saving_gateway, Some(10));
}

#[test]
fn does_not_hedge_while_all_gateways_are_slow() {
    let (admission_time, reported_admission_time) = (from_ms(1500), from_ms(1000));
    let scenario = Scenario { admission_time, reported_admission_time, ..Scenario::new(0, Live) };
    assert_eq!(scenario.run().attempts.len(), 1);
}

#[test]
fn hedges_once_before_the_deadline_if_all_gateways_have_a_backlog() {
    let scenario = Scenario {
        admission_time: from_ms(5000),
        reported_admission_time: BACKLOG_ADMISSION_TIME,
        schedule: Schedule { deadline: from_ms(1001), retry_end_time: from_ms(1001) },
        ..Scenario::new(1, Swallowing(BACKLOG_ADMISSION_TIME))
    };
    let trace = scenario.run();
    let attempts = trace.attempts.iter().filter(|(_, time)| *time < scenario.schedule.deadline);
    // The hedge follows a new probe, which takes a round trip.
    assert!(attempts.eq(&[(0, from_ms(1)), (1, from_ms(502))]), "{trace:?}");
    assert_eq!(trace.saving_gateway, Some(1));
}

#[test]
fn halves_the_remaining_time_with_each_hedge_during_a_backlog() {
    let deadline = from_ms(2000);
    let scenario = Scenario {
        admission_time: from_ms(5000),
        reported_admission_time: BACKLOG_ADMISSION_TIME,
        schedule: Schedule { deadline, retry_end_time: deadline },
        ..Scenario::new(2, Swallowing(BACKLOG_ADMISSION_TIME))
    };
    let trace = scenario.run();
    let times = trace.attempts.iter().map(|(_, time)| time.as_millis());
    assert_eq!(Vec::from_iter(times.take(3)), [1, 1001, 1501], "{trace:?}");
    assert_eq!(trace.saving_gateway, Some(2));
}

#[test]
fn is_saved_if_ten_gateways_fail_together_during_a_backlog() {
    for failure_ms in (0..1700).step_by(50) {
        let scenario = Scenario {
            admission_time: from_ms(5000),
            reported_admission_time: BACKLOG_ADMISSION_TIME,
            schedule: Schedule { deadline: from_ms(2100), retry_end_time: from_ms(2100) },
            ..Scenario::new(10, PausedFrom(from_ms(failure_ms)))
        };
        let trace = scenario.run();
        assert_eq!(trace.saving_gateway, Some(10), "failure at {failure_ms} ms: {trace:?}");
    }
}

#[test]
fn probes_no_more_than_eleven_distant_gateways() {
    let round_trip = from_ms(300);
    let trace = Scenario { round_trip, ..Scenario::new(0, Live) }.run();
    assert_eq!((trace.probe_count, trace.attempts.len()), (11, 1));
}

#[test]
fn stops_at_once_after_eleven_permanent_refusals() {
    let trace = Scenario::new(31, Refusing(ErrorCode::InvalidProof)).run();
    assert_eq!((trace.attempts.len(), trace.end_time), (11, from_ms(13)));
}

#[test]
fn retries_until_the_quorum_returns() {
    let trace = Scenario::new(31, IsolatedUntil(from_ms(20_000))).run();
    assert!(trace.saving_gateway.is_some() && trace.end_time < from_ms(20_600), "{trace:?}");
    assert_eq!(trace.attempts.len(), 12, "eleven refusals, then only probes until one is ready");
}

#[test]
fn gets_an_explicit_refusal_from_an_isolated_gateway() {
    let schedule = Schedule { deadline: from_ms(30_000), retry_end_time: from_ms(2000) };
    let gateways = vec![IsolatedUntil(Duration::MAX)];
    let trace = Scenario { gateways, schedule, ..Scenario::new(0, Live) }.run();
    assert_eq!((trace.attempts.len(), trace.end_time), (1, from_ms(2000)));
}

#[test]
fn sends_a_late_submission_to_eleven_gateways() {
    let schedule = Schedule { deadline: Duration::ZERO, retry_end_time: Duration::ZERO };
    let trace = Scenario { schedule, ..Scenario::new(10, Paused) }.run();
    assert_eq!((trace.saving_gateway, trace.attempts.len()), (None, 11));
    assert!(trace.end_time < from_ms(200), "{trace:?}");
}

#[test]
fn terminates_and_is_saved_under_any_ten_faults() {
    let codes = [ErrorCode::Late, ErrorCode::Overloaded, ErrorCode::StaleBootId].map(Refusing);
    let others =
        [Killed, Paused, PARTITIONED, Swallowing(from_ms(60_000)), IsolatedUntil(Duration::MAX)];
    let overdue = [false, true].map(|is_live| Overdue { is_live });
    let faults = [&codes[..], &others, &overdue].concat();
    for seed in 0..3000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (faulty_count, deadline) =
            (rng.random_range(0..=31), from_ms(rng.random_range(1000..4000)));
        let mut scenario = Scenario::new(0, Live);
        scenario.gateways[..faulty_count].fill_with(|| faults[rng.random_range(0..faults.len())]);
        let shuffled_start = rng.random_range(0..31);
        scenario.gateways[shuffled_start..].shuffle(&mut rng);
        scenario.schedule = Schedule { deadline, retry_end_time: deadline };
        let trace = scenario.run();
        assert!(faulty_count > 10 || trace.saving_gateway.is_some(), "seed {seed}: {trace:?}");
    }
}

/// Prints the table of `journal/client-failover.md`.
#[test]
#[ignore = "a comparison of policies; run it with --nocapture"]
fn compare_policies() {
    let default = FailoverPolicy::default();
    let policies = [
        ("default", default),
        ("eleven probes at once", FailoverPolicy { probe_interval: Duration::ZERO, ..default }),
        ("waves of one probe", FailoverPolicy { probe_count: Some(1), ..default }),
        ("waves of three probes", FailoverPolicy { probe_count: Some(3), ..default }),
        ("three attempts at once", FailoverPolicy { initial_attempt_count: 3, ..default }),
        ("eleven attempts at once", FailoverPolicy { initial_attempt_count: 11, ..default }),
        ("hedge at 60 ms or less", FailoverPolicy { max_hedge_delay: from_ms(60), ..default }),
    ];
    let conditions = [(Killed, 10), (Paused, 10), (PARTITIONED, 10), (Live, 1000)];
    let mut default_attempt_counts = Vec::new();
    for (name, policy) in policies {
        print!("| {name} |");
        for (behaviour, admission_ms) in conditions {
            let mut rng = StdRng::seed_from_u64(1);
            let admission_time = from_ms(admission_ms);
            let mut traces: Vec<_> = (0..10_000)
                .map(|_| {
                    let mut scenario = Scenario::new(10, behaviour);
                    // Under Zipf 1.1, the 10 busiest of 31 gateways are 77% of the first choices.
                    scenario.gateways.swap(0, if rng.random_bool(0.77) { 0 } else { 30 });
                    scenario.gateways[1..].shuffle(&mut rng);
                    let reported_admission_time = admission_time;
                    Scenario { policy, admission_time, reported_admission_time, ..scenario }.run()
                })
                .collect();
            traces.sort_by_key(|trace| trace.end_time);
            let attempt_count: usize = traces.iter().map(|trace| trace.attempts.len()).sum();
            let [p50, p99] = [5000, 9900].map(|index| traces[index].end_time.as_millis());
            let probe_count: usize = traces.iter().map(|trace| trace.probe_count).sum();
            let [probes, attempts] =
                [probe_count, attempt_count].map(|count| count as f64 / 10_000.0);
            print!(" {p50} / {p99} / {probes:.1} / {attempts:.1} |");
            default_attempt_counts.extend((policy == default).then_some(attempt_count));
        }
        println!();
    }
    assert_eq!(default_attempt_counts[..2], [10_000, 10_000]);
}
