//! A ledger whose retired validator keys sign a second history.

use std::sync::Arc;

use bytes::Bytes;
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{Committee, Ed25519, Edit, Round, Signer};

use crate::mock::{MockCluster, sign_change};

pub const ROTATION_ROUND: Round = 600;
pub const FINAL_ROUND: Round = ROTATION_ROUND + 3;

/// Returns a ledger without rewards, in which five of seven validator keys have been replaced.
/// Validator 0 uses the retired keys to serve records that pay bank 2 for submissions without proofs.
pub async fn start_with_retired_keys() -> MockCluster {
    let cluster = MockCluster::start(FINAL_ROUND + 1).await;
    let (retired, genesis) = (cluster.get_consortium(), &cluster.genesis);
    let new_keys: Vec<_> = (0..5).map(|index| derive_key(9, "new", index)).collect();
    let edits = genesis.validators.iter().zip(&new_keys).map(|(validator, key)| {
        let mut validator = validator.clone();
        validator.public_key = key.get_public_key();
        Edit::ReplaceValidator(validator)
    });
    let operators = &retired.validator_keys;
    let change = sign_change(genesis, &operators[0], operators, ROTATION_ROUND, edits.collect());
    let mut ledger = cluster.lock_ledger();
    (1..ROTATION_ROUND).for_each(|_| ledger.append_round(&[]));
    ledger.append_round(&[change]);
    ledger.append_round(&[]);
    ledger.rotated_keys = new_keys.iter().map(Signer::get_public_key).collect();
    ledger.consortium.validator_keys.extend(new_keys);
    (0..2).for_each(|_| ledger.append_round(&[]));
    for round in 1..ROTATION_ROUND {
        let submission = retired.sign_submission(2, round, 100, Bytes::new());
        let state = &ledger.states[round as usize - 1];
        let (record, _) = state.build_record([submission.get_header()]).unwrap();
        let committee = Committee::new(round, Arc::clone(genesis), &Ed25519);
        ledger.replaced_records.insert(round, retired.finalize_record(&committee, record));
    }
    drop(ledger);
    cluster
}
