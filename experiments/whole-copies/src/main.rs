//! Prints each layout's disk usage, repair traffic and read time, per round.

mod layouts;
mod network;

use std::time::Instant;

use rand::RngExt;

use crate::layouts::{Layout, Shards, WholeCopies};
use crate::network::{Network, VALIDATOR_COUNT};

/// 600 proofs and a holdout of 50,000 rows. Neither compresses, so random bytes stand in for them.
const ROUND_LENGTH: usize = 10_000_000;
/// One rotation of the copies' holders.
const ROUND_COUNT: usize = VALIDATOR_COUNT;

fn main() {
    let mut rounds = vec![vec![0; ROUND_LENGTH]; ROUND_COUNT];
    rounds.iter_mut().for_each(|bytes| rand::rng().fill(&mut bytes[..]));
    measure_layout("16 whole copies", WholeCopies::default(), &rounds);
    measure_layout("shards, decoded by a validator", Shards::new(false), &rounds);
    measure_layout("shards, decoded by the auditor", Shards::new(true), &rounds);
}

fn measure_layout(name: &str, mut layout: impl Layout, rounds: &[Vec<u8>]) {
    let mut network = Network::new();
    rounds.iter().for_each(|bytes| layout.store_round(&network, bytes));
    let disk_usage = network.measure_disk_usage(0);
    println!("{name}\n  disk: {:.2} MB", convert_to_megabytes_per_round(disk_usage));

    network.wipe_validator(0);
    measure_rounds("repair", &network, |round| layout.repair_round(&network, 0, round));
    assert_eq!(network.measure_disk_usage(0), disk_usage);

    let measure_reads = |name, network: &Network| {
        measure_rounds(name, network, |round| {
            assert!(layout.read_round(network, round) == rounds[round])
        });
    };
    measure_reads("read", &network);
    // The faulty validators are consecutive, so two rounds have one intact copy. One round's is the
    // repaired one.
    network.liars = (1..=10).collect();
    (11..=15).for_each(|validator| network.wipe_validator(validator));
    measure_reads("read with 10 liars and 5 lost disks", &network);
}

/// Runs `operation` on one round after another.
fn measure_rounds(name: &str, network: &Network, operation: impl Fn(usize)) {
    let measure_round = |round| {
        let start_time = Instant::now();
        operation(round);
        start_time.elapsed().as_secs_f64()
    };
    let times: Vec<_> = (0..ROUND_COUNT).map(measure_round).collect();
    let mean = times.iter().sum::<f64>() / ROUND_COUNT as f64;
    let max = times.into_iter().fold(0.0, f64::max);
    let traffic = convert_to_megabytes_per_round(network.take_transferred_length());
    println!("  {name}: {traffic:.1} MB, mean {mean:.2} s, max {max:.2} s");
}

fn convert_to_megabytes_per_round(length: u64) -> f64 {
    length as f64 / 1e6 / ROUND_COUNT as f64
}
