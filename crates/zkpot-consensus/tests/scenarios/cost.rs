//! The CPU time of the checker and the replica per submission.

#![allow(clippy::disallowed_types, reason = "it measures real time")]

use std::array;
use std::time::{Duration, Instant};

use zkpot_consensus::Message;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Admission, DirectRequest, VoteSignature};

use crate::bank::Bank;
use crate::cluster::{Cluster, VALID_PROOF, milliseconds};

fn sign_admission(cluster: &Cluster, bank: &Bank) -> Admission {
    let committee = cluster.get_committee(1);
    let votes =
        cluster.nodes.iter().filter_map(|node| committee.sign_claim(&node.key, bank.get_claim()));
    let votes = votes
        .take(committee.get_quorum_size())
        .map(|vote| VoteSignature::new(vote.signer, false, vote.signature));
    bank.build_admission(&committee, votes).expect("all validators vote")
}

/// Returns the time per submission in the checker and in the replica of one of 31 validators, if
/// every transaction arrives before the first certificate.
fn measure_cost<const BATCH_SIZE: usize>(bank_count: usize) -> [Duration; 2] {
    let mut cluster = Cluster::start_with(TestConsortium::new(1, 31, bank_count), milliseconds(1));
    cluster.drop_messages(|_, _, message| matches!(message, Message::Round(..)));
    (cluster.write_time, cluster.verification_time) = (Duration::ZERO, Duration::ZERO);
    let mut proof = VALID_PROOF.to_vec();
    proof.resize(13_000, 0);
    let sign = |index| cluster.consortium.sign_submission(index, 1, 50, proof.clone().into());
    let banks: Vec<_> = (0..bank_count).map(sign).map(Bank::new).collect();
    let attempts = banks.iter().map(|bank| bank.build_request(&cluster, 0));
    let admissions = banks.iter().map(|bank| sign_admission(&cluster, bank));
    let requests: Vec<_> = attempts.chain(admissions.map(DirectRequest::Admission)).collect();
    let (mut checker_time, start) = (Duration::ZERO, Instant::now());
    for batch in requests.chunks(BATCH_SIZE) {
        let batch_start = Instant::now();
        let batch: [_; BATCH_SIZE] = array::from_fn(|index| batch[index].clone());
        let (arrival, events) = cluster.check_requests(0, batch);
        checker_time += batch_start.elapsed();
        events.into_iter().for_each(|(_, event)| cluster.deliver_checked(0, arrival, event));
        cluster.run_for(Duration::ZERO);
    }
    assert_eq!(cluster.get_status(0).active_rounds[0].admitted_count, bank_count);
    let times = [checker_time, start.elapsed() - checker_time].map(|time| time / bank_count as u32);
    println!("{bank_count} banks, batches of {BATCH_SIZE}: checker and replica take {times:?}");
    times
}

#[test]
#[ignore = "it compares times, so it needs an idle core"]
fn the_cost_per_submission_falls_with_the_batch_size_and_does_not_grow_with_the_round() {
    let [unbatched_time, _] = measure_cost::<1>(640);
    measure_cost::<8>(640);
    let [_, small_round_time] = measure_cost::<64>(640);
    let [batched_time, large_round_time] = measure_cost::<64>(12_800);
    assert!(batched_time < unbatched_time && large_round_time < 2 * small_round_time);
}
