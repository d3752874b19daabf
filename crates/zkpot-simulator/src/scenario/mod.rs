//! Draws a whole run from a seed: the consortium, the workload and the faults.
//!
//! Each seed enables only some kinds of faults, so that the mild ones are not always masked by the
//! severe ones. Most requests and faults fall near a deadline, where the protocol does its work.

mod banks;
mod faults;
mod member_edits;
mod overload;
mod processors;
mod relays;
mod workload;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zkpot_ledger::{NEWEST_RULES_VERSION, Round, VOTE_TIMEOUT, get_fault_limit};

use self::banks::BankMix;
pub(crate) use self::faults::MAX_CLOCK_ERROR_MS;
use crate::{Action, Behavior, Cluster, HostSet, Membership, Random, Setup, Violation};

/// With this limit, a validator that is three rounds behind starts from a state.
const MIN_REPLAY_ROUND_COUNT: u32 = 2;

/// A period of faults, followed by one in which the cluster must make progress.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The cluster.
    pub setup: Setup,
    /// Each action with its time.
    pub actions: Vec<(u64, Action)>,
    /// When the faults stop.
    pub end_time_ms: u64,
    /// The validators that are down from then on.
    pub stopped: HostSet,
}

struct Generator {
    random: Random,
    scenario: Scenario,
    round_count: Round,
    bank_mix: BankMix,
    /// The lowest f of any committee that can arise.
    fault_limit: usize,
}

impl Scenario {
    /// Draws the scenario of `seed`, for 4 to 31 genesis validators.
    pub fn generate(seed: u64, validator_count: usize) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let setup = draw_setup(validator_count, &mut random);
        let round_count = draw_one(&mut random, &[1, 1, 2, 2, 3, 3, 3, 4, 4, 9]);
        let end_time_ms = round_count * setup.round_duration_ms + random.random_range(0..6_000);
        let scenario = Self { setup, actions: Vec::new(), end_time_ms, stopped: HostSet::EMPTY };
        let fault_limit = get_fault_limit(validator_count);
        let bank_mix = BankMix {
            colluding_share: draw_one(&mut random, &[0.0, 0.0, 0.2, 0.6]),
            faulty_share: draw_one(&mut random, &[0.0, 0.0, 0.3, 0.9]),
            restricted_share: draw_one(&mut random, &[0.0, 0.0, 0.2, 0.7]),
        };
        let mut generator = Generator { random, scenario, round_count, bank_mix, fault_limit };
        if generator.random.random_ratio(1, 16) {
            generator.prepare_spike();
        }
        let changes = generator.draw_changes();
        generator.draw_adversary();
        generator.add_workload(changes);
        generator.add_faults();
        generator.add_processors();
        generator.draw_submitter_timeout();
        if seed % 11 > 5 {
            generator.add_relays();
        }
        if seed % 7 == 2 && generator.scenario.setup.genesis_rules_version >= 4 {
            generator.add_member_edits();
        }
        let mut scenario = generator.scenario;
        scenario.actions.retain(|(time_ms, _)| *time_ms < scenario.end_time_ms);
        scenario
    }

    /// Runs the scenario on a new cluster of its setup.
    pub fn run_on(&self, cluster: &mut Cluster) -> Result<(), Violation> {
        for (time_ms, action) in &self.actions {
            cluster.schedule_action(*time_ms, action.clone());
        }
        cluster.run_until(self.end_time_ms)?;
        cluster.stop_faults(self.stopped)?;
        cluster.check_progress()
    }
}

fn draw_setup(validator_count: usize, random: &mut Random) -> Setup {
    let mut setup = Setup::new(validator_count);
    setup.seed = random.random();
    // A round outlasts the delay that f Byzantine proposers can add to each one.
    let base_duration_ms = 6_000 + 1_000 * get_fault_limit(validator_count) as u64;
    setup.round_duration_ms = base_duration_ms * draw_one(random, &[1, 1, 2]);
    setup.latency_ms = draw_one(random, &[0..=1, 1..=10, 1..=10, 5..=60, 100..=125]);
    setup.max_disk_delay_ms = draw_one(random, &[0, 5, 5, 40]);
    setup.max_verification_delay_ms = draw_one(random, &[5, 50, 50, 1_500]);
    setup.bank_latency_ms = draw_one(random, &[0..=1, 1..=10, 5..=60, 20..=150]);
    setup.max_request_delay_ms = draw_one(random, &[0, 0, 10, 300]);
    setup.parameters.verdict_timeout =
        std::time::Duration::from_millis(draw_one(random, &[0, 10, 10, 1_000]));
    if !setup.seed.is_multiple_of(4) {
        setup.parameters.max_replay_round_count = MIN_REPLAY_ROUND_COUNT;
    }
    // Each earlier version gets a tenth of the seeds, and the newest the rest.
    setup.genesis_rules_version =
        draw_one(random, &Vec::from_iter(1..=10)).min(NEWEST_RULES_VERSION);
    if setup.genesis_rules_version >= 4 {
        setup.settlement_interval_seconds = draw_one(random, &[None, None, None, Some(1), Some(3)]);
    } else {
        // An upgrade is under way.
        let indexes = (0..validator_count).filter(|index| setup.seed >> (8 + index % 32) & 3 == 0);
        setup.old_wire_hosts = HostSet::of(indexes);
    }
    setup
}

fn draw_one<T: Clone>(random: &mut Random, choices: &[T]) -> T {
    choices.choose(random).expect("there is a choice").clone()
}

impl Generator {
    /// Draws up to three changes of distinct validators, so that any subset of them is valid.
    fn draw_changes(&mut self) -> Vec<Vec<Membership>> {
        if !self.random.random_bool(0.1 * self.round_count as f64) {
            return Vec::new();
        }
        let setup = &mut self.scenario.setup;
        let genesis_count = setup.validator_count;
        // A validator with an empty disk knows only the genesis, so some of its members must stay.
        let max_leaving_count = get_fault_limit(genesis_count).max(2);
        let leaving = HostSet::of(0..genesis_count).draw_hosts(&mut self.random, max_leaving_count);
        let mut leaving = leaving.iter();
        let (mut min_count, mut max_count) = (genesis_count, genesis_count);
        let mut changes = vec![Vec::new(); self.random.random_range(1..=3)];
        for bank in 0..self.random.random_range(1..=max_leaving_count + 2) {
            let spare = genesis_count + setup.spare_count;
            let edit = match (self.random.random_range(0..4), leaving.next()) {
                (0, Some(host)) if min_count > 4 => {
                    min_count -= 1;
                    Membership::Remove(host)
                }
                (1, _) if max_count != 7 => {
                    max_count += 1;
                    Membership::Add(spare)
                }
                (2 | 3, Some(host)) => Membership::Replace(host, spare),
                _ => Membership::RotateBankKey(bank % 4),
            };
            setup.spare_count +=
                usize::from(matches!(edit, Membership::Add(_) | Membership::Replace(..)));
            let index = self.random.random_range(0..changes.len());
            changes[index].push(edit);
        }
        if setup.genesis_rules_version < NEWEST_RULES_VERSION {
            changes[0].push(Membership::RaiseRulesVersion);
            setup.old_wire_hosts = HostSet::EMPTY;
        }
        self.fault_limit = get_fault_limit(min_count);
        changes
    }

    /// Divides f between Byzantine validators and lost disks.
    fn draw_adversary(&mut self) {
        let (random, setup) = (&mut self.random, &mut self.scenario.setup);
        let partial_count = random.random_range(0..=self.fault_limit);
        let count = draw_one(random, &[0, partial_count, self.fault_limit, self.fault_limit]);
        setup.byzantine = setup.list_validators().draw_hosts(random, count);
        setup.max_disk_loss_count = self.fault_limit - count;
        if count > 0 {
            let share = draw_one(random, &[0.2, 0.5, 0.8]);
            setup.behaviors =
                (!Behavior::ATTACK_RELAYS).iter().filter(|_| random.random_bool(share)).collect();
            // Rounds pass during a correct validator's absence only if the Byzantine ones take part.
            if self.round_count > 4 && random.random_bool(0.4) {
                setup.behaviors = Behavior::LieInCatchUp.into();
            }
        }
    }

    /// The default is not below the settlement interval of a short round, and so has no effect there.
    fn draw_submitter_timeout(&mut self) {
        let timeout_seconds = VOTE_TIMEOUT.as_secs();
        if self.scenario.setup.genesis_rules_version >= 4
            && self.get_settlement_interval_ms() > 1_000 * timeout_seconds
            && self.random.random_bool(0.7)
        {
            self.scenario.setup.submitter_timeout_seconds = Some(timeout_seconds as u32);
        }
    }

    fn add_action(&mut self, time_ms: u64, action: Action) {
        self.scenario.actions.push((time_ms, action));
    }

    fn has_behavior(&self, behavior: Behavior) -> bool {
        self.scenario.setup.behaviors.contains(behavior)
    }

    fn get_deadline_ms(&self, round: Round) -> u64 {
        round * self.scenario.setup.round_duration_ms
    }

    fn get_settlement_interval_ms(&self) -> u64 {
        let setup = &self.scenario.setup;
        setup
            .settlement_interval_seconds
            .map_or(setup.round_duration_ms / 2, |seconds| 1_000 * u64::from(seconds))
    }

    /// Draws a duration of any order of magnitude up to two rounds.
    fn draw_duration(&mut self) -> u64 {
        let max_ms = draw_one(&mut self.random, &[100, 1_000, 3_000, 3_000, 8_000, 20_000]);
        self.random.random_range(0..=max_ms)
    }
}
