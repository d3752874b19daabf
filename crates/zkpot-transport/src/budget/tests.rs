//! The order of eviction, in examples and under random operations.

use proptest::prelude::*;

use super::*;

/// Acquires a reservation for each address and cost, and returns which holders were evicted.
fn find_evicted(capacity: usize, requests: &[(&str, usize)]) -> Vec<bool> {
    let counter = Counter::default();
    let pool = EvictingBudget::with_policy(capacity, Policy::default(), counter.clone());
    let acquire = |&(address, cost): &(&str, usize)| {
        let holder = Holder::new(address.parse().unwrap());
        (pool.acquire_reservation(&holder, cost), holder)
    };
    let reservations: Vec<_> = requests.iter().map(acquire).collect();
    assert!(pool.get_total_cost() <= capacity);
    let evicted: Vec<_> =
        reservations.iter().map(|(_, holder)| holder.evicted.is_cancelled()).collect();
    assert_eq!(counter.get(), evicted.iter().filter(|is_evicted| **is_evicted).count() as u64);
    drop(reservations);
    assert_eq!(pool.get_total_cost(), 0);
    evicted
}

#[test]
fn evicts_the_oldest_reservation_of_the_heaviest_owner() {
    let requests = [("192.0.2.1", 1), ("192.0.2.2", 1), ("192.0.2.2", 1), ("192.0.2.3", 1)];
    assert_eq!(find_evicted(3, &requests), [false, true, false, false]);
}

#[test]
fn evicts_the_largest_reservation_of_one_owner() {
    let requests = [("192.0.2.1", 2), ("192.0.2.1", 7), ("192.0.2.1", 2)];
    assert_eq!(find_evicted(10, &requests), [false, true, false]);
}

#[test]
fn counts_an_ipv6_network_as_one_owner() {
    let requests = [("2001:db8:1::1", 2), ("2001:db8::1", 2), ("2001:db8::2", 1)];
    assert_eq!(find_evicted(4, &requests), [false, true, false]);
}

#[test]
fn evicts_a_renewed_reservation_last() {
    let pool = EvictingBudget::new(2);
    let holders = [(); 3].map(|()| Holder::new([192, 0, 2, 1].into()));
    let mut first = pool.acquire_reservation(&holders[0], 1);
    let _second = pool.acquire_reservation(&holders[1], 1);
    first.renew();
    let _third = pool.acquire_reservation(&holders[2], 1);
    assert_eq!(holders.map(|holder| holder.evicted.is_cancelled()), [false, true, false]);
}

#[test]
fn grants_a_single_reservation_above_the_capacity() {
    assert_eq!(find_evicted(4, &[("192.0.2.1", 9)]), [false]);
}

/// No reservation becomes idle within a test.
const LONG_DURATION: Duration = Duration::from_secs(3_600);

fn create_holder(index: u8) -> Holder {
    Holder::new([192, 0, 2, index].into())
}

fn create_probe(activity: Activity) -> ActivityProbe {
    Box::new(move || activity)
}

fn create_budget(capacity: usize, share: usize, min_idle_duration: Duration) -> EvictingBudget {
    let policy =
        Policy { share, ordinary_cost: share.min(2), min_idle_duration, evicts_newest: false };
    EvictingBudget::with_policy(capacity, policy, Counter::default())
}

/// Acquires a slot for each owner and activity, and returns the indexes of the evicted ones.
fn list_evicted_slots(budget: &EvictingBudget, slots: &[(u8, Activity)]) -> Vec<usize> {
    let acquire = |&(owner, activity): &(u8, Activity)| {
        // The clock must advance before a reservation is idle.
        std::thread::sleep(Duration::from_millis(1));
        let holder = create_holder(owner);
        (budget.acquire_slot(&holder, create_probe(activity)), holder)
    };
    let slots: Vec<_> = slots.iter().map(acquire).collect();
    (0..slots.len()).filter(|&index| slots[index].1.evicted.is_cancelled()).collect()
}

#[test]
fn evicts_the_oldest_of_equal_owners_instead_of_the_largest_address() {
    let requests = [("192.0.2.2", 1), ("192.0.2.1", 1), ("192.0.2.3", 1)];
    assert_eq!(find_evicted(2, &requests), [true, false, false]);
}

#[test]
fn evicts_an_excess_then_an_idle_slot_then_the_heaviest_owner_and_then_the_oldest_slot() {
    use Activity::{Idle, Pending, Transferring};
    let list_evicted = |slots| list_evicted_slots(&create_budget(5, 3, Duration::ZERO), slots);
    let excess =
        [(1, Idle), (2, Pending), (2, Transferring), (2, Pending), (2, Pending), (3, Idle)];
    assert_eq!(list_evicted(&excess), [2]);
    let idle = [(2, Pending), (2, Pending), (2, Pending), (1, Idle), (3, Idle), (4, Pending)];
    assert_eq!(list_evicted(&idle), [3]);
    let [heaviest, oldest] = [[1, 2, 2, 2, 3, 4], [1, 2, 2, 3, 3, 4]].map(|owners| {
        let budget = create_budget(5, 3, Duration::ZERO);
        list_evicted_slots(&budget, &owners.map(|owner| (owner, Pending)))
    });
    assert_eq!((heaviest, oldest), (vec![1], vec![0]));
}

#[test]
fn can_keep_the_transfers_in_progress_instead_of_a_new_one() {
    let policy = Policy {
        share: 1,
        ordinary_cost: 1,
        min_idle_duration: LONG_DURATION,
        evicts_newest: true,
    };
    let budget = EvictingBudget::with_policy(3, policy, Counter::default());
    let slots = [1, 2, 2, 4, 3].map(|owner| (owner, Activity::Idle));
    assert_eq!(list_evicted_slots(&budget, &slots), [1, 4]);
}

#[test]
fn a_slot_is_not_idle_while_it_is_marked_as_pending() {
    let (budget, holder) = (create_budget(1, 3, Duration::ZERO), create_holder(1));
    let mut reservation = budget.acquire_slot(&holder, create_probe(Activity::Idle));
    let [pending, idle] = [true, false].map(|is_pending| {
        reservation.set_pending(is_pending);
        std::thread::sleep(Duration::from_millis(1));
        (budget.evict_idle(), holder.evicted.is_cancelled())
    });
    assert_eq!((pending, idle), ((false, false), (true, true)));
}

#[derive(Clone, Debug)]
enum Operation {
    Acquire { owner: u8, cost: usize },
    Renew { index: usize, min_cost: usize },
    Release { index: usize },
}

fn generate_operations() -> impl Strategy<Value = Vec<Operation>> {
    let operation = prop_oneof![
        4 => (0..12u8, 1..4usize).prop_map(|(owner, cost)| Operation::Acquire { owner, cost }),
        2 => (0..99usize, 0..6usize)
            .prop_map(|(index, min_cost)| Operation::Renew { index, min_cost }),
        1 => (0..99usize).prop_map(|index| Operation::Release { index }),
    ];
    prop::collection::vec(operation, 0..120)
}

struct Held {
    operation_index: usize,
    owner: u8,
    cost: usize,
    holder: Holder,
    reservation: Reservation,
}

/// Runs `operations` with the addresses that `map_owner` gives, and checks the invariants after each.
/// Returns the indexes of the evicted acquisitions, in order.
fn run_operations(
    operations: &[Operation],
    (capacity, share): (usize, usize),
    map_owner: impl Fn(u8) -> u8,
) -> Vec<usize> {
    let (budget, overloads) =
        (create_budget(capacity, share, LONG_DURATION), Counter::<u64>::default());
    let handler_overloads = overloads.clone();
    budget.set_overload_handler(move || _ = handler_overloads.inc());
    // The reservation that was renewed last is at the end.
    let (mut held, mut evicted_indexes) = (Vec::<Held>::new(), Vec::new());
    for (operation_index, operation) in operations.iter().enumerate() {
        let overload_count = overloads.get();
        match *operation {
            Operation::Acquire { owner, cost } => {
                let holder = create_holder(map_owner(owner));
                let reservation = budget.acquire_reservation(&holder, cost);
                held.push(Held { operation_index, owner, cost, holder, reservation });
            }
            _ if held.is_empty() => {}
            Operation::Renew { index, min_cost } => {
                let mut entry = held.remove(index % held.len());
                entry.reservation.renew_with_cost(min_cost);
                entry.cost = entry.cost.max(min_cost);
                held.push(entry);
            }
            Operation::Release { index } => drop(held.remove(index % held.len())),
        }
        let sum_costs = |owner| held.iter().filter(|h| h.owner == owner).map(|h| h.cost).sum();
        let costs: Vec<usize> = (0..12).map(sum_costs).collect();
        let newest_index = held.last().map(|entry| entry.operation_index);
        let evicted: Vec<_> = held.extract_if(.., |h| h.holder.evicted.is_cancelled()).collect();
        assert_eq!(!evicted.is_empty(), costs.iter().sum::<usize>() > capacity);
        assert_eq!(budget.get_total_cost(), held.iter().map(|entry| entry.cost).sum::<usize>());
        assert!(budget.get_total_cost() <= capacity);
        let has_excess =
            |owner| held.iter().filter(|h| h.owner == owner).map(|h| h.cost).sum::<usize>() > share;
        for entry in &evicted {
            let cost = costs[usize::from(entry.owner)];
            assert!(cost > share || !(0..12).any(has_excess), "an owner has kept its excess");
            let is_newest = Some(entry.operation_index) == newest_index;
            assert!(!is_newest || cost > share.min(2), "an ordinary owner has lost its newest");
        }
        let is_within_share = |entry: &&Held| costs[usize::from(entry.owner)] <= share;
        let min_overload_count = evicted.iter().filter(is_within_share).count() as u64;
        assert!(overloads.get() - overload_count >= min_overload_count);
        assert!(share > 0 || overloads.get() == 0);
        evicted_indexes.extend(evicted.iter().map(|entry| entry.operation_index));
    }
    drop(held);
    assert_eq!(budget.get_total_cost(), 0);
    evicted_indexes
}

proptest! {
    #[test]
    fn keeps_its_invariants_and_evicts_the_same_reservations_whatever_the_addresses(
        operations in generate_operations(),
        limits in (6..30usize, 0..8usize),
        mask: u8,
    ) {
        let expected = run_operations(&operations, limits, |owner| owner);
        prop_assert_eq!(run_operations(&operations, limits, |owner| owner ^ mask), expected);
    }

    #[test]
    fn evicts_no_pending_slot_within_its_share_beside_an_idle_one(
        are_pending in prop::collection::vec(any::<bool>(), 2..40),
    ) {
        let budget = create_budget(are_pending.len(), 3, Duration::ZERO);
        let acquire = |(index, &is_pending): (usize, &bool)| {
            let activity = if is_pending { Activity::Pending } else { Activity::Idle };
            let holder = create_holder(index as u8 / 3);
            (budget.acquire_slot(&holder, create_probe(activity)), holder)
        };
        let slots: Vec<_> = are_pending.iter().enumerate().map(acquire).collect();
        std::thread::sleep(Duration::from_micros(10));
        while budget.evict_excess() || budget.evict_idle() {}
        let are_kept = slots.iter().map(|(_, holder)| !holder.evicted.is_cancelled());
        prop_assert_eq!(Vec::from_iter(are_kept), are_pending);
    }
}
