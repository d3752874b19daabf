//! The event loop of a simulation.

mod adopted_clock;
mod api_queue;
mod banks;
mod connections;
mod faults;
mod guarantee;
mod host;
mod links;
mod obligations;
mod outcomes;
mod progress;
mod relay_quota;
mod relays;
mod requests;
mod submitters;
mod verifier;

use std::collections::BTreeMap;
use std::fmt::{self, Write as _};
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::sync::Arc;

use enumset::EnumSet;
use rand::SeedableRng;
use zkpot_api::RoundTimeline;
use zkpot_consensus::{
    Event, HistoryReader, Message, Parameters, Read, Replica, RequestId, Status, VerificationJob,
};
use zkpot_ledger::{
    Committee, Configuration, FinalRecord, NEWEST_RULES_VERSION, Piece, RelayId, Round,
};

pub use self::banks::BankProcess;
use self::connections::Connection;
use self::host::Host;
use self::links::Links;
use self::relay_quota::RelayLog;
use self::requests::RequestLog;
use self::submitters::{BankTask, SubmitterProcess};
use crate::adversary::{Adversary, Forgery};
use crate::consortium::{BANK_COUNT, build_genesis};
use crate::monitor::Monitor;
use crate::network::Network;
use crate::queue::TaskQueue;
use crate::{Action, Behavior, Counter, Coverage, HostIndex, HostSet, Random, Violation};

/// How often the adversary acts unprompted, and the conditions of a wait are evaluated.
const TICK_MS: u64 = 250;
/// Far above any legitimate load, so that only an endless exchange of messages reaches it.
const MAX_TASKS_PER_LINK_AND_TICK: usize = 5_000;

/// What stays fixed during a run.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Determines every delay and every choice of the adversary.
    pub seed: u64,
    /// The number of genesis validators.
    pub validator_count: usize,
    /// The number of further validators, which a configuration change can bring in.
    pub spare_count: usize,
    /// The number of member banks, from 8 to 128.
    pub bank_count: usize,
    /// The validators that the adversary controls.
    pub byzantine: HostSet,
    /// What the adversary does with them. With no behavior they follow the protocol.
    pub behaviors: EnumSet<Behavior>,
    /// The most validators that may count as faulty at once because they lost a disk. A crash that
    /// would exceed it leaves the disk intact.
    pub max_disk_loss_count: usize,
    /// The rules version of the genesis.
    pub genesis_rules_version: u32,
    /// The hosts whose links have the oldest wire version, which predates rules version 4.
    pub old_wire_hosts: HostSet,
    /// The ledger's setting of that name, which needs rules version 3.
    pub settlement_interval_seconds: Option<u32>,
    /// The ledger's setting of that name, which needs rules version 4.
    pub submitter_timeout_seconds: Option<u32>,
    /// The time between two deadlines.
    pub round_duration_ms: u64,
    /// The one round with a holdout benchmark, at least 3. Its cut-off is two rounds earlier.
    pub holdout_round: Option<Round>,
    /// Whether the genesis appoints a curator of rolling holdouts.
    pub has_curator: bool,
    /// Whether the genesis has a registrar and recovery keys, which need rules version 4.
    pub has_registrar: bool,
    /// The one-way delay of a healthy link.
    pub latency_ms: RangeInclusive<u64>,
    /// The one-way delay between a bank and a validator.
    pub bank_latency_ms: RangeInclusive<u64>,
    /// The longest time that a client's request waits in front of the replica.
    pub max_request_delay_ms: u64,
    /// The longest write or read of a healthy disk.
    pub max_disk_delay_ms: u64,
    /// The longest delay of a verdict, in addition to the queue of a slow verifier.
    pub max_verification_delay_ms: u64,
    /// The replicas' timeouts and limits.
    pub parameters: Parameters,
    /// Whether to record every action, input and effect, except for heartbeats.
    pub is_traced: bool,
}

impl Setup {
    /// Returns correct validators with production parameters, on a fast network.
    pub fn new(validator_count: usize) -> Self {
        Self {
            seed: 0,
            validator_count,
            spare_count: 0,
            bank_count: BANK_COUNT,
            byzantine: HostSet::EMPTY,
            behaviors: EnumSet::empty(),
            max_disk_loss_count: usize::MAX,
            genesis_rules_version: NEWEST_RULES_VERSION,
            old_wire_hosts: HostSet::EMPTY,
            settlement_interval_seconds: None,
            submitter_timeout_seconds: None,
            round_duration_ms: 10_000,
            holdout_round: None,
            has_curator: false,
            has_registrar: false,
            latency_ms: 1..=10,
            bank_latency_ms: 1..=10,
            max_request_delay_ms: 0,
            max_disk_delay_ms: 5,
            max_verification_delay_ms: 50,
            parameters: Parameters::default(),
            is_traced: false,
        }
    }

    /// Returns the genesis validators and the spare ones.
    pub fn list_validators(&self) -> HostSet {
        HostSet::of(0..self.validator_count + self.spare_count)
    }

    /// Returns the validators that are not Byzantine.
    pub fn list_correct_validators(&self) -> HostSet {
        self.list_validators() - self.byzantine
    }
}

/// Something that reaches one process.
enum Input {
    Message(HostIndex, Rc<Message>),
    Piece(HostIndex, RelayId, Piece),
    Event(Box<Event>),
    /// The API answers a bank's handshake.
    Handshake(Connection),
    /// The connection closes, or its bank has not followed its notice with the request in time.
    NoticeEnded {
        connection: Connection,
        is_timeout: bool,
    },
    /// A client's request arrives.
    Request(RequestId, Box<Event>),
    /// The oldest request leaves its queue.
    RequestDue,
    Read(Box<Read>),
    JobFinished(Box<VerificationJob>),
    RelayTaskFinished,
    WriteCompleted,
    Timer,
}

enum Task {
    /// An input for one boot of a host. A later boot never sees it.
    Input(HostIndex, u32, Input),
    Action(Box<Action>),
    Reconnect(HostIndex, HostIndex),
    Bank(Box<BankTask>),
    Forgery(Box<Forgery>),
    AdversaryTick,
}

/// Validators, their environment, an adversary and a monitor, under one simulated clock.
pub struct Cluster {
    setup: Setup,
    genesis: Arc<Configuration>,
    random: Random,
    queue: TaskQueue<Task>,
    hosts: Vec<Host>,
    links: Links,
    network: Network,
    monitor: Monitor,
    adversary: Adversary,
    requests: Vec<RequestLog>,
    relays: Vec<RelayLog>,
    stream_count: u64,
    banks: Vec<BankProcess>,
    submitters: Vec<SubmitterProcess>,
    /// One side of the latest partition, and its period.
    partition: Option<(HostSet, Range<u64>)>,
    /// The hosts that no fault affects, and the time from which that shows.
    healthy: Option<(HostSet, u64)>,
    /// The latest time for which a message or a write has been scheduled.
    latest_input_ms: u64,
    /// For each notice, the time from its arrival until its use, its timeout or its connection's end.
    notice_periods_ms: Vec<Range<u64>>,
    /// For each round, the longest wait that a validator has announced without being behind (rule S8).
    short_waits_ms: BTreeMap<Round, u64>,
    trace: String,
}

impl Cluster {
    /// Creates the cluster at time 0, when round 1 opens and all hosts are about to start.
    pub fn new(setup: Setup) -> Self {
        let genesis = build_genesis(&setup);
        let has_twins = setup.behaviors.contains(Behavior::RunTwins);
        let twins = setup.byzantine.iter().filter(|_| has_twins);
        let validators = setup.list_validators().iter().chain(twins);
        let hosts: Vec<_> = validators.map(|index| Host::new(index, &setup, &genesis)).collect();
        let skew_ms = setup.parameters.max_clock_skew.as_millis() as u64;
        let mut random = Random::seed_from_u64(setup.seed);
        let mut cluster = Self {
            queue: TaskQueue::new(),
            links: Links::new(&hosts),
            network: Network::new(hosts.len(), setup.latency_ms.clone()),
            monitor: Monitor::new(Arc::clone(&genesis), hosts.len(), setup.byzantine, skew_ms),
            adversary: Adversary::new(&setup, genesis.chain_id, Random::from_rng(&mut random)),
            requests: Vec::new(),
            relays: Vec::new(),
            stream_count: 0,
            banks: Vec::new(),
            submitters: Vec::new(),
            partition: None,
            healthy: None,
            latest_input_ms: 0,
            notice_periods_ms: Vec::new(),
            short_waits_ms: BTreeMap::new(),
            trace: String::new(),
            setup,
            genesis,
            random,
            hosts,
        };
        cluster.write_trace(format_args!("{:?}", cluster.setup.clone()));
        cluster.monitor.coverage.increment_if(Counter::TwinStarted, has_twins);
        cluster.schedule_action(0, Action::Restart(HostSet::ALL));
        if !cluster.setup.behaviors.is_empty() {
            cluster.queue.push_after(TICK_MS, Task::AdversaryTick);
        }
        cluster
    }

    /// Applies `action` at `time_ms`, or as soon as the cluster runs if that time has passed.
    pub fn schedule_action(&mut self, time_ms: u64, action: Action) {
        let delay_ms = time_ms.saturating_sub(self.get_time_ms());
        self.queue.push_after(delay_ms, Task::Action(Box::new(action)));
    }

    /// Applies `action` now.
    pub fn apply_action(&mut self, action: Action) -> Result<(), Violation> {
        self.schedule_action(0, action);
        self.run_for(0)
    }

    /// Runs for `duration_ms`, or until the first violation.
    pub fn run_for(&mut self, duration_ms: u64) -> Result<(), Violation> {
        self.run_until(self.get_time_ms() + duration_ms)
    }

    /// Runs until `time_ms`, or until the first violation.
    pub fn run_until(&mut self, time_ms: u64) -> Result<(), Violation> {
        let (mut window_start_ms, mut task_count) = (self.get_time_ms(), 0);
        while let Some(task) = self.queue.pop_until(time_ms) {
            if self.get_time_ms() >= window_start_ms + TICK_MS {
                (window_start_ms, task_count) = (self.get_time_ms(), 0);
            }
            self.monitor.now_ms = self.get_time_ms();
            task_count += 1;
            if task_count > MAX_TASKS_PER_LINK_AND_TICK * self.hosts.len().pow(2) {
                return Err(Violation::MessageStorm { task_count, duration_ms: TICK_MS });
            }
            match task {
                Task::Input(host, boot_count, input) => self.deliver(host, boot_count, input)?,
                Task::Action(action) => self.execute_action(*action)?,
                Task::Reconnect(sender, recipient) => self.reconnect_link(sender, recipient),
                Task::Forgery(forgery) => self.execute_forgery(*forgery)?,
                Task::Bank(task) => self.execute_bank_task(*task)?,
                Task::AdversaryTick => {
                    self.adversary.handle_tick(&mut self.monitor);
                    self.queue.push_after(TICK_MS, Task::AdversaryTick);
                }
            }
            for (delay_ms, forgery) in self.adversary.drain_forgeries() {
                self.queue.push_after(delay_ms, Task::Forgery(Box::new(forgery)));
            }
        }
        Ok(())
    }

    /// Returns the true time, in milliseconds since round 1 opened.
    pub fn get_time_ms(&self) -> u64 {
        self.queue.get_time_ms()
    }

    /// Returns what has happened so far, in counts.
    pub fn get_coverage(&self) -> &Coverage {
        &self.monitor.coverage
    }

    /// Returns the trace, which is empty unless [`Setup::is_traced`] is set.
    pub fn get_trace(&self) -> &str {
        &self.trace
    }

    /// Returns every call of a bank's client, oldest first.
    pub fn get_bank_processes(&self) -> &[BankProcess] {
        &self.banks
    }

    /// Returns the replica of `host`, unless it is down.
    pub fn get_replica(&self, host: HostIndex) -> Option<&Replica> {
        self.hosts[host].process.as_ref().map(|process| &process.replica)
    }

    /// Returns the status of `host`, unless it is down.
    pub fn get_status(&self, host: HostIndex) -> Option<Status> {
        self.get_replica(host).map(Replica::get_status)
    }

    /// Returns what `host` has last published of `round`.
    pub fn get_timeline(&self, host: HostIndex, round: Round) -> Option<&RoundTimeline> {
        self.hosts[host].timelines.get(&round)
    }

    /// Returns a record from the disk of `host`.
    pub fn read_record(&self, host: HostIndex, round: Round) -> Option<Arc<FinalRecord>> {
        self.hosts[host].disk.read_record(round)
    }

    /// Returns the committee of `round`, once that is determined.
    pub fn get_committee(&self, round: Round) -> Option<&Committee> {
        self.monitor.get_round(round).map(|log| log.context.get_committee())
    }

    /// Returns the proposer of a view, once the previous round is final.
    pub fn get_proposer(&self, round: Round, view: u32) -> Option<HostIndex> {
        self.monitor.get_round(round)?.get_proposer(view)
    }

    /// Returns the round that is open at `time_ms`.
    pub fn get_round_at(&self, time_ms: u64) -> Round {
        time_ms / self.setup.round_duration_ms + 1
    }

    /// Queues `input` for the present boot of `host`.
    fn schedule_input(&mut self, delay_ms: u64, host: HostIndex, input: Input) {
        self.latest_input_ms = self.latest_input_ms.max(self.get_time_ms() + delay_ms);
        self.queue.push_after(delay_ms, Task::Input(host, self.hosts[host].boot_count, input));
    }

    fn schedule_event(&mut self, delay_ms: u64, host: HostIndex, event: Event) {
        self.schedule_input(delay_ms, host, Input::Event(Box::new(event)));
    }

    fn write_trace(&mut self, line: fmt::Arguments<'_>) {
        if self.setup.is_traced {
            let time_ms = self.get_time_ms();
            let line = shorten_line(&line.to_string());
            writeln!(self.trace, "{time_ms:>7} {line}").expect("a string accepts any text");
        }
    }
}

/// Removes from debug output the signatures, which are most of its length.
fn shorten_line(line: &str) -> String {
    let mut parts = line.split(", signature: Signature(");
    let head = parts.next().unwrap_or_default();
    let tails = parts.map(|part| part.split_once(')').map_or(part, |(_, tail)| tail));
    let line: String = [head].into_iter().chain(tails).collect();
    line.replace("ValidatorSignature { signer:", "{")
}
