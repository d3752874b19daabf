//! Finality while writes are slow, but shorter than `write_timeout` (rules C6 and F4).

use std::ops::Range;
use std::time::Duration;

use zkpot_consensus::{Message, RoundMessage};

use crate::cluster::{Cluster, ROUND_DURATION, milliseconds, seconds};

const WRITE_DELAYS_MS: [u64; 6] = [300, 900, 1_900, 2_100, 5_000, 9_900];
/// A report follows five writes, and each can wait for one that is in progress.
const MAX_WRITE_COUNT: u32 = 10;

fn set_write_delay(cluster: &mut Cluster, indexes: Range<usize>, delay: Duration) {
    cluster.nodes[indexes].iter_mut().for_each(|node| node.write_delay = delay);
}

fn has_ballot(message: &Message) -> bool {
    use RoundMessage::{Ballot, BallotCertificate};
    matches!(message, Message::Round(_, Ballot(_) | BallotCertificate(_)))
}

/// Returns the time until every running validator reports round 1, in writes of `delay`.
fn count_writes_until_report(cluster: &mut Cluster, delay: Duration) -> f64 {
    let start = cluster.now;
    cluster.wait_for_report(1, seconds(300));
    (cluster.now - start).div_duration_f64(delay)
}

/// Slows the last `slow_count` disks `start_delay` after the deadline, without any earlier sample.
fn assert_prompt_report([count, stopped_count, slow_count]: [usize; 3], start_delay: Duration) {
    let write_counts = WRITE_DELAYS_MS.map(milliseconds).map(|delay| {
        let mut cluster = Cluster::start(count);
        cluster.run_to(ROUND_DURATION - seconds(5));
        (0..stopped_count).for_each(|index| cluster.stop(index));
        cluster.run_to(ROUND_DURATION + start_delay);
        set_write_delay(&mut cluster, count - slow_count..count, delay);
        count_writes_until_report(&mut cluster, delay)
    });
    let case = format!("{count} validators, {stopped_count} stopped, {slow_count} slow");
    println!("{case}, from {start_delay:?}: {write_counts:.1?}");
    let is_prompt = write_counts.iter().all(|count| *count <= MAX_WRITE_COUNT.into());
    assert!(is_prompt, "{case}, from {start_delay:?}: {write_counts:.1?} writes");
}

#[test]
fn any_set_of_slow_disks_delays_a_report_by_a_few_writes() {
    for counts in [[7, 0, 7], [7, 2, 1], [7, 2, 5], [7, 0, 3], [7, 0, 2], [4, 1, 2]] {
        for start_delay_ms in [0, 2, 5] {
            assert_prompt_report(counts, milliseconds(start_delay_ms));
        }
    }
}

#[test]
fn one_slow_disk_in_an_exact_quorum_of_31_delays_a_report_by_a_few_writes() {
    assert_prompt_report([31, 10, 1], Duration::ZERO);
}

/// The quorum needs a slow disk, although the announced latencies do not show that.
#[test]
fn validators_that_announce_fast_disks_and_never_vote_cost_a_bounded_number_of_views() {
    for delay in WRITE_DELAYS_MS.map(milliseconds) {
        let mut cluster = Cluster::start(7);
        cluster.drop_messages(|from, _, message| from < 2 && has_ballot(message));
        cluster.run_to(ROUND_DURATION);
        set_write_delay(&mut cluster, 6..7, delay);
        let write_count = count_writes_until_report(&mut cluster, delay);
        assert!(write_count <= (MAX_WRITE_COUNT + 2 * 3).into(), "{delay:?}: {write_count}");
    }
}

/// The quorum needs validator 2, which restarts before f + 1 views have timed out in one process.
#[test]
fn a_restart_does_not_shorten_the_view_timeout() {
    let mut cluster = Cluster::start(7);
    cluster.drop_messages(|from, to, message| from.min(to) < 2 && has_ballot(message));
    cluster.run_to(ROUND_DURATION);
    set_write_delay(&mut cluster, 6..7, seconds(5));
    for _ in 0..3 {
        cluster.run_for(seconds(20));
        cluster.restart(2);
    }
    assert_eq!(cluster.nodes[3].reported_round, 1);
}

#[test]
fn slow_disks_outside_the_fastest_quorum_do_not_lengthen_a_view() {
    let mut cluster = Cluster::start(7);
    set_write_delay(&mut cluster, 5..7, seconds(9));
    cluster.drop_messages(|_, _, message| {
        matches!(message, Message::Round(_, RoundMessage::Proposal(0 | 1, _)))
    });
    cluster.run_to(ROUND_DURATION + seconds(3));
    assert_eq!(cluster.nodes[0].reported_round, 1);
}
