//! Reads of the open proposals, which no record lists.

use zkpot_api::ProposalStatus;
use zkpot_ledger::{Body, Digest, Edit, Proposal, SignedProposal, Transaction};

use crate::mock::Behaviour::*;
use crate::mock::MockCluster;

/// Returns a cluster whose second record opens a proposal, and that proposal's hash.
async fn start_cluster() -> (MockCluster, Digest) {
    let cluster = MockCluster::start(3).await;
    let (genesis, operator) = (&cluster.genesis, &cluster.get_consortium().validator_keys[0]);
    let proposal = Proposal::new(genesis, 100, vec![Edit::SetMaxVerificationCost(9)].into());
    let (hash, approvals) = (proposal.compute_hash(), vec![proposal.create_approval(operator)]);
    let body = Body::Proposal(SignedProposal { proposal, approvals }.into());
    let transaction = Transaction::sign(operator, genesis.chain_id, 2, body, Default::default());
    cluster.lock_ledger().append_round(&[]);
    cluster.lock_ledger().append_round(&[transaction]);
    (cluster, hash)
}

#[tokio::test]
async fn two_faulty_validators_can_neither_hide_nor_invent_a_proposal() {
    let (cluster, hash) = start_cluster().await;
    let expected = cluster.lock_ledger().states[2].get_proposals().find_open(&hash).cloned();
    for behaviour in [Stale(1), Forging] {
        cluster.set_behaviours(&[behaviour; 2]);
        // Each client asks the validators in another random order.
        for _ in 0..8 {
            let reader = cluster.create_reader();
            assert_eq!(reader.list_proposals(2).await.unwrap(), [hash]);
            let status = reader.fetch_proposal(2, hash).await.unwrap();
            assert_eq!(status, Some(ProposalStatus::Open(expected.clone().unwrap())));
        }
    }
}

#[tokio::test]
async fn not_even_all_validators_can_alter_what_an_operator_approves() {
    let (cluster, hash) = start_cluster().await;
    cluster.set_behaviours(&[Forging; 7]);
    let error = cluster.create_reader().fetch_proposal(2, hash).await.unwrap_err();
    assert!(error.to_string().contains("another proposal"), "{error}");
}
