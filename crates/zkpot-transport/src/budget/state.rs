//! The reservations of a budget, indexed for each step of its [`Policy`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use prometheus_client::metrics::counter::Counter;

use super::{Activity, ActivityProbe, Holder, Owner, Policy};

/// The most reservations of the heaviest owner whose activities one eviction compares.
const MAX_COMPARED_COUNT: usize = 16;

/// Identifies a reservation until its next renewal. Numbers ascend, and are never reused.
pub(super) type SequenceNumber = u64;

struct Entry {
    holder: Holder,
    cost: usize,
    /// Its position in the order of [`State::find_idle`], which a probe can postpone.
    idle_check: (Instant, SequenceNumber),
    is_pending: bool,
    probe: Option<ActivityProbe>,
}

impl Entry {
    fn get_activity(&self) -> Activity {
        match &self.probe {
            _ if self.is_pending => Activity::Pending,
            Some(probe) => probe(),
            None => Activity::Idle,
        }
    }
}

#[derive(Default)]
struct OwnerUsage {
    cost: usize,
    /// The largest and then oldest comes first.
    reservations: BTreeSet<(Reverse<usize>, SequenceNumber)>,
}

/// An owner's cost, and the number of its first reservation.
type OwnerRank = (usize, Reverse<SequenceNumber>);

impl OwnerUsage {
    fn get_rank(&self) -> Option<OwnerRank> {
        self.reservations.first().map(|&(_, number)| (self.cost, Reverse(number)))
    }
}

#[derive(Default)]
pub(super) struct State {
    pub capacity: usize,
    pub total_cost: usize,
    pub overload_handler: Option<Box<dyn Fn() + Send>>,
    policy: Policy,
    entries: BTreeMap<SequenceNumber, Entry>,
    /// When each reservation was last renewed, or found active.
    idle_checks: BTreeSet<(Instant, SequenceNumber)>,
    usage_by_owner: BTreeMap<Owner, OwnerUsage>,
    owners_by_rank: BTreeMap<OwnerRank, Owner>,
    last_sequence_number: SequenceNumber,
    evictions: Counter,
}

impl State {
    pub fn new(capacity: usize, policy: Policy, evictions: Counter) -> Self {
        Self { capacity, policy, evictions, ..Self::default() }
    }

    /// Adds a reservation, and evicts until all fit.
    pub fn add_reservation(
        &mut self,
        holder: &Holder,
        cost: usize,
        probe: Option<ActivityProbe>,
    ) -> SequenceNumber {
        let (holder, cost) = (holder.clone(), cost.min(self.capacity).max(1));
        let idle_check = (Instant::now(), 0);
        let number =
            self.insert_entry(Entry { holder, cost, idle_check, is_pending: false, probe });
        self.restore_capacity();
        number
    }

    /// Returns the new number of the reservation, or `number` if it has been evicted.
    pub fn renew_reservation(&mut self, number: SequenceNumber, min_cost: usize) -> SequenceNumber {
        let Some(mut entry) = self.remove_entry(number) else { return number };
        entry.cost = entry.cost.max(min_cost.min(self.capacity));
        self.insert_entry(entry)
    }

    pub fn set_pending(&mut self, number: SequenceNumber, is_pending: bool) {
        self.entries.entry(number).and_modify(|entry| entry.is_pending = is_pending);
    }

    pub fn remove_reservation(&mut self, number: SequenceNumber) {
        self.remove_entry(number);
    }

    pub fn is_heaviest(&self, owner: Owner) -> bool {
        let max_cost = self.owners_by_rank.keys().next_back().map(|rank| rank.0);
        self.usage_by_owner.get(&owner).map(|usage| usage.cost) == max_cost
    }

    pub fn restore_capacity(&mut self) {
        while self.total_cost > self.capacity && self.evict_next() {}
    }

    pub fn evict_excess(&mut self) -> bool {
        let victim = self.find_heaviest(self.policy.share);
        self.evict_victim(victim)
    }

    pub fn evict_idle(&mut self) -> bool {
        let victim = self.find_idle();
        self.evict_victim(victim)
    }

    pub fn evict_next(&mut self) -> bool {
        if self.evict_excess() || self.evict_idle() {
            return true;
        }
        let victim = self.find_heaviest(self.policy.ordinary_cost);
        let mut numbers = self.entries.keys().copied();
        let victim = victim.or_else(|| {
            if self.policy.evicts_newest { numbers.next_back() } else { numbers.next() }
        });
        victim.and(self.overload_handler.as_ref()).inspect(|handler| handler());
        self.evict_victim(victim)
    }

    fn evict_victim(&mut self, number: Option<SequenceNumber>) -> bool {
        let Some(entry) = number.and_then(|number| self.remove_entry(number)) else { return false };
        entry.holder.evicted.cancel();
        self.evictions.inc();
        true
    }

    /// Returns the next victim of the heaviest owner, if that holds more than `max_cost`.
    fn find_heaviest(&self, max_cost: usize) -> Option<SequenceNumber> {
        let (_, owner) = self.owners_by_rank.last_key_value().filter(|(r, _)| r.0 > max_cost)?;
        let mut victim: Option<(Activity, SequenceNumber)> = None;
        for &(_, number) in self.usage_by_owner[owner].reservations.iter().take(MAX_COMPARED_COUNT)
        {
            let activity = self.entries[&number].get_activity();
            victim = victim.filter(|(least, _)| *least <= activity).or(Some((activity, number)));
            if activity == Activity::Idle {
                break;
            }
        }
        victim.map(|(_, number)| number)
    }

    /// An active reservation is probed again after `min_idle_duration`, which bounds the cost of the search.
    fn find_idle(&mut self) -> Option<SequenceNumber> {
        let now = Instant::now();
        loop {
            let &(time, number) = self.idle_checks.first()?;
            (time + self.policy.min_idle_duration < now).then_some(())?;
            let entry = self.entries.get_mut(&number).expect("each check has an entry");
            if entry.get_activity() == Activity::Idle {
                return Some(number);
            }
            entry.idle_check.0 = now;
            self.idle_checks.pop_first();
            self.idle_checks.insert(entry.idle_check);
        }
    }

    fn insert_entry(&mut self, mut entry: Entry) -> SequenceNumber {
        self.last_sequence_number += 1;
        let (number, cost) = (self.last_sequence_number, entry.cost);
        entry.idle_check = (Instant::now(), number);
        self.idle_checks.insert(entry.idle_check);
        self.total_cost += cost;
        self.update_usage(entry.holder.owner, |usage| {
            usage.cost += cost;
            usage.reservations.insert((Reverse(cost), number));
        });
        self.entries.insert(number, entry);
        number
    }

    fn remove_entry(&mut self, number: SequenceNumber) -> Option<Entry> {
        let entry = self.entries.remove(&number)?;
        self.idle_checks.remove(&entry.idle_check);
        self.total_cost -= entry.cost;
        self.update_usage(entry.holder.owner, |usage| {
            usage.cost -= entry.cost;
            usage.reservations.remove(&(Reverse(entry.cost), number));
        });
        Some(entry)
    }

    fn update_usage(&mut self, owner: Owner, update: impl FnOnce(&mut OwnerUsage)) {
        let usage = self.usage_by_owner.entry(owner).or_default();
        usage.get_rank().and_then(|rank| self.owners_by_rank.remove(&rank));
        update(usage);
        match usage.get_rank() {
            Some(rank) => drop(self.owners_by_rank.insert(rank, owner)),
            None => drop(self.usage_by_owner.remove(&owner)),
        }
    }
}
