//! Each rule of an availability query, at its boundary.

use zkpot_archive::{Inventory, ShardAvailability};
use zkpot_ledger::{Digest, Ed25519, Signer};

use crate::support::{
    MANIFEST_HASH, NONCE, build_committee, build_inventory, derive_validator_key, name_shard,
    query_availability,
};

/// Returns validator 0's availability query of 31, in which the first 25 hold their shard.
fn query_availability_with(
    last: impl IntoIterator<Item = (usize, Inventory)>,
) -> ShardAvailability {
    let committee = build_committee(0..31);
    let holders =
        (0..25).map(|index| (index, build_inventory(&committee, [name_shard(31, index)])));
    query_availability(&committee, 0, holders.chain(last))
}

#[test]
fn deletion_needs_shards_for_decoding_for_f_liars_and_for_half_as_many_lost_disks() {
    for (count, required) in [(1, 1), (4, 4), (5, 4), (7, 6), (10, 9), (31, 26), (40, 34)] {
        let committee = build_committee(0..count);
        for holder_count in [required - 1, required] {
            let inventories = (0..holder_count)
                .map(|index| (index, build_inventory(&committee, [name_shard(count, index)])));
            let availability = query_availability(&committee, 0, inventories);
            assert_eq!(
                availability.permits_deletion(0, false),
                holder_count == required,
                "{count}"
            );
            assert!(!availability.permits_deletion(1, false));
        }
    }
}

#[test]
fn only_a_members_own_shard_of_the_same_manifest_and_configuration_counts() {
    let committee = build_committee(0..31);
    let valid = build_inventory(&committee, [name_shard(31, 25)]);
    assert!(query_availability_with([(25, valid.clone())]).is_secured(0));
    let other_manifest = [(name_shard(31, 25), Digest([9; 32]))];
    for (validator, inventory) in [
        (31, valid),
        (25, build_inventory(&committee, [name_shard(31, 24)])),
        (25, build_inventory(&committee, [name_shard(32, 25)])),
        (25, build_inventory(&build_committee(0..30), [name_shard(31, 25)])),
        (25, Inventory::new(committee.get_hash(), 0, other_manifest)),
    ] {
        assert!(
            !query_availability_with([(validator, inventory.clone())]).is_secured(0),
            "{inventory:?}"
        );
    }
}

#[test]
fn refuses_an_inventory_of_another_request_or_signer_and_a_malformed_one() {
    let (committee, key) = (build_committee(0..4), derive_validator_key(1));
    let valid = build_inventory(&committee, [name_shard(4, 1)]);
    let mut repeated = valid.clone();
    repeated.holdings.push(valid.holdings[0].clone());
    for (signed, expected) in [
        (valid.clone().sign(&key, NONCE), true),
        (valid.clone().sign(&key, Digest([0; 32])), false),
        (valid.sign(&derive_validator_key(2), NONCE), false),
        (repeated.sign(&key, NONCE), false),
        (build_inventory(&committee, [name_shard(4, 4)]).sign(&key, NONCE), false),
    ] {
        let mut availability = query_availability(&committee, 0, []);
        assert_eq!(availability.add_inventory(key.get_public_key(), signed, &Ed25519), expected);
    }
}

#[test]
fn a_validator_deletes_nothing_before_it_holds_its_own_shards() {
    let committee = build_committee(0..31);
    let query_own_availability = |own, shards: Vec<_>| {
        let others =
            (0..30).map(|index| (index, build_inventory(&committee, [name_shard(31, index)])));
        query_availability(
            &committee,
            own,
            others.chain([(own, build_inventory(&committee, shards))]),
        )
    };
    let [old, assigned] = [name_shard(28, 3), name_shard(31, 30)];
    let availability = query_own_availability(30, vec![old]);
    assert_eq!(availability.list_missing_shards(0, false), [assigned]);
    assert!(availability.is_secured(0) && !availability.is_obsolete(old, false));
    let availability = query_own_availability(30, vec![old, assigned]);
    assert!(availability.is_obsolete(old, false) && !availability.is_obsolete(assigned, false));
    let data_shards: Vec<_> = (0..11).map(|index| name_shard(31, index)).collect();
    assert_eq!(availability.list_missing_shards(0, true), data_shards);
    assert!(!availability.permits_deletion(0, true));

    let retired = query_own_availability(31, vec![old]);
    assert!(retired.list_missing_shards(0, true).is_empty() && !retired.permits_deletion(0, false));
}

#[test]
fn a_shard_is_written_again_only_if_more_than_f_members_have_another_manifest() {
    let committee = build_committee(0..31);
    for (other_count, expected) in [(10, 0), (11, 1)] {
        let inventories = (0..=other_count).map(|index| {
            let hash = if index == 0 { MANIFEST_HASH } else { Digest([9; 32]) };
            (index, Inventory::new(committee.get_hash(), 0, [(name_shard(31, index), hash)]))
        });
        let availability = query_availability(&committee, 0, inventories);
        assert_eq!(availability.list_missing_shards(0, false).len(), expected);
    }
}

#[test]
fn the_margin_counts_each_validator_and_each_shard_once() {
    let committee = build_committee(0..31);
    let get_spare_count = |shards: Vec<_>| {
        let availability = query_availability_with([(25, build_inventory(&committee, shards))]);
        availability.compute_margin(1).unwrap().spare_count
    };
    assert_eq!(get_spare_count(vec![name_shard(31, 24)]), 14);
    assert_eq!(get_spare_count((0..31).map(|index| name_shard(31, index)).collect()), 15);
    assert_eq!(query_availability_with([]).compute_margin(0), None);
    assert_eq!(query_availability_with([]).compute_margin(2).unwrap().spare_count, -11);
}

#[test]
fn f_liars_cannot_hide_a_low_margin_behind_an_invented_encoding() {
    let committee = build_committee(0..31);
    let liars = (0..10).map(|index| (index, build_inventory(&committee, [name_shard(10, index)])));
    let holders =
        (10..22).map(|index| (index, build_inventory(&committee, [name_shard(31, index)])));
    let availability = query_availability(&committee, 30, liars.chain(holders));
    assert_eq!(availability.compute_margin(1).unwrap().spare_count, 1);
    assert_eq!(availability.list_encodings(0)[0].code.get_shard_count(), 31);
}

#[test]
fn f_liars_cannot_make_an_unexpired_period_count_as_pruned() {
    let committee = build_committee(0..31);
    for (claim_count, expired_count, expected) in [(0, 5, 0), (10, 5, 5), (10, 20, 9), (11, 5, 9)] {
        let claims = (0..claim_count).map(|i| (i, Inventory::new(committee.get_hash(), 9, [])));
        let availability = query_availability(&committee, 30, claims);
        assert_eq!(availability.count_pruned_periods(expired_count), expected);
    }
}

#[test]
fn a_former_committee_has_pruned_what_more_remaining_members_claim_than_its_fault_limit() {
    let committee = build_committee(1..14);
    let former_keys = Vec::from_iter((0..4).map(|i| derive_validator_key(i).get_public_key()));
    // Validator 0 has left, and 4 to 6 have joined.
    for (claimants, expected) in [(&[0, 1][..], 0), (&[1, 4, 5, 6], 0), (&[1, 2], 9)] {
        let claims = claimants.iter().map(|i| (*i, Inventory::new(committee.get_hash(), 9, [])));
        let availability = query_availability(&committee, 13, claims);
        assert_eq!(availability.count_formerly_pruned_periods(&former_keys), expected);
    }
}

#[test]
fn liars_can_neither_hide_the_last_holder_nor_cause_many_attempts() {
    let committee = build_committee(0..7);
    let invent_encodings = |liar: usize| {
        let shards =
            (0..16).map(|byte| (name_shard(1, 0), Digest([100 + 16 * liar as u8 + byte; 32])));
        (liar, Inventory::new(committee.get_hash(), 0, shards))
    };
    let list_hashes = |holders: Vec<(usize, Inventory)>| {
        let availability =
            query_availability(&committee, 6, (0..2).map(invent_encodings).chain(holders));
        availability
            .list_encodings(0)
            .into_iter()
            .map(|encoding| encoding.manifest_hash)
            .collect::<Vec<_>>()
    };
    let data_shards = build_inventory(&committee, (0..3).map(|index| name_shard(7, index)));
    let hashes = list_hashes(vec![(2, data_shards.clone())]);
    assert!(hashes.len() == 5 && hashes.contains(&MANIFEST_HASH), "{hashes:?}");
    assert_eq!(list_hashes(vec![(6, data_shards)])[0], MANIFEST_HASH);
    let holders = (2..7).map(|index| (index, build_inventory(&committee, [name_shard(7, index)])));
    assert_eq!(list_hashes(holders.collect()), [MANIFEST_HASH]);
}

/// The `change` commands let operators remove any validator that is not among the holders.
#[test]
fn a_liar_that_claims_another_index_does_not_displace_its_holder() {
    let committee = build_committee(0..31);
    // Validators 0 to 9 claim the shards of validators 10 to 19.
    let claim_shard = |index| name_shard(31, if index < 10 { index + 10 } else { index });
    let inventories =
        (0..31).map(|index| (index, build_inventory(&committee, [claim_shard(index)])));
    let holders =
        query_availability(&committee, 30, inventories).compute_margin(1).unwrap().holders;
    let is_displaced = |index: &usize| !holders.contains(&committee.validators[*index].public_key);
    assert_eq!(Vec::from_iter((10..31).filter(is_displaced)), [0; 0]);
}

#[test]
fn retired_keys_do_not_confirm_an_invented_encoding() {
    // Of 31 validators, 22 remain, so f is 7. The nine removed keys have been stolen.
    let committee = build_committee(0..22);
    let liars = (0..7).chain(22..31).zip(0..);
    let liars = liars.map(|(liar, i)| (liar, build_inventory(&committee, [name_shard(16, i)])));
    let holders =
        (10..22).map(|index| (index, build_inventory(&committee, [name_shard(31, index)])));
    let availability = query_availability(&committee, 21, liars.chain(holders));
    assert_eq!(availability.compute_margin(1).unwrap().spare_count, 1);
    assert_eq!(availability.list_encodings(0)[0].code.get_shard_count(), 31);
}
