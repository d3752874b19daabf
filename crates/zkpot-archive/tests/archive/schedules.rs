//! Validators that follow their availability queries in random orders, while the committee keeps changing.
//!
//! Each learns of a configuration at its own time, and its availability query may be stale when it acts on it.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use proptest::prelude::*;
use zkpot_archive::{ShardAvailability, ShardId};
use zkpot_ledger::{Configuration, PublicKey, Settings, Signer, get_required_spare_count};

use crate::support::{
    NONCE, add_inventory, build_committee, build_inventory, derive_validator_key,
};

const VALIDATOR_COUNT: usize = 8;

static KEYS: LazyLock<Vec<PublicKey>> = LazyLock::new(|| {
    (0..VALIDATOR_COUNT).map(|index| derive_validator_key(index).get_public_key()).collect()
});

/// Committees that grow, shrink, shift their indexes and return to earlier ones.
static COMMITTEES: LazyLock<Vec<Arc<Configuration>>> = LazyLock::new(|| {
    let members = [0..7, 0..8, 0..7, 1..8, 0..7, 3..7, 0..7];
    let build = |(activation_round, members)| {
        let committee = build_committee(members);
        let parent_hash = Some(committee.get_hash());
        let settings = Settings { parent_hash, activation_round, ..Settings::clone(&committee) };
        Arc::new(settings.try_into().unwrap())
    };
    (1..).zip(members).map(build).collect()
});

#[derive(Clone, Default)]
struct Validator {
    committee_index: usize,
    is_pruned: bool,
    shards: BTreeSet<ShardId>,
    availability: Option<ShardAvailability>,
}

#[derive(Clone, Debug)]
enum Step {
    LearnNextCommittee,
    QueryAvailability,
    FollowAvailability,
}

/// Returns whether some committee's members hold enough of their shards for its margin.
fn has_margin(validators: &[Validator]) -> bool {
    COMMITTEES.iter().any(|committee| {
        let code = ShardAvailability::new(Arc::clone(committee), KEYS[0], NONCE).get_code();
        let holders = KEYS.iter().zip(validators).filter(|(key, validator)| {
            let index = committee.find_validator_index(key);
            index
                .is_some_and(|index| validator.shards.contains(&ShardId { period: 0, code, index }))
        });
        holders.count() >= code.get_data_count() + get_required_spare_count(code.get_shard_count())
    })
}

fn run_step(validators: &mut [Validator], own: usize, step: &Step) {
    match step {
        Step::LearnNextCommittee => {
            let index = &mut validators[own].committee_index;
            *index = (*index + 1).min(COMMITTEES.len() - 1);
            // A validator's inventories name the configuration of its current availability query.
            validators[own].availability = None;
        }
        Step::QueryAvailability => {
            let committee = Arc::clone(&COMMITTEES[validators[own].committee_index]);
            let mut availability = ShardAvailability::new(committee, KEYS[own], NONCE);
            for (key, other) in KEYS.iter().zip(&*validators) {
                let inventory =
                    build_inventory(&COMMITTEES[other.committee_index], other.shards.clone());
                add_inventory(&mut availability, *key, inventory);
            }
            validators[own].availability = Some(availability);
        }
        Step::FollowAvailability => {
            let validator = &mut validators[own];
            let Some(availability) = validator.availability.take() else { return };
            validator.shards.extend(availability.list_missing_shards(0, false));
            validator.is_pruned |= availability.permits_deletion(0, false);
            validator.shards.retain(|id| !availability.is_obsolete(*id, false));
        }
    }
}

proptest! {
    #[test]
    fn the_margin_holds_from_the_first_deletion_on_and_each_member_ends_with_one_shard(
        steps in prop::collection::vec((0..VALIDATOR_COUNT, prop_oneof![
            1 => Just(Step::LearnNextCommittee),
            8 => Just(Step::QueryAvailability),
            8 => Just(Step::FollowAvailability),
        ]), 0..1_500),
    ) {
        let mut validators = vec![Validator::default(); VALIDATOR_COUNT];
        let last_steps = std::iter::repeat_n(Step::LearnNextCommittee, COMMITTEES.len())
            .chain([Step::QueryAvailability, Step::FollowAvailability].into_iter().cycle().take(4))
            .flat_map(|step| (0..VALIDATOR_COUNT).map(move |own| (own, step.clone())));
        for (own, step) in steps.into_iter().chain(last_steps) {
            run_step(&mut validators, own, &step);
            prop_assert!(validators.iter().all(|v| !v.is_pruned) || has_margin(&validators));
        }
        prop_assert!(validators[..7].iter().all(|v| v.is_pruned && v.shards.len() == 1));
    }
}
