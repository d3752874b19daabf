//! Measures a validator's fetch of a large holdout over 1 Gbit/s. `docs/performance.md` has the result.

use std::time::Instant;

use super::*;
use crate::tests::aged_history::link::Link;

/// Sends the correct manifest, and no block.
struct BlockWithholder;

impl MessageDecorator for BlockWithholder {
    fn decorate_message(&self, _: PublicKey, message: &Message) -> Vec<Message> {
        vec![message.clone()]
    }

    fn decorate_benchmark_reply(&self, _: BenchmarkMessage) -> Option<BenchmarkMessage> {
        None
    }
}

#[test]
#[ignore = "a measurement, which stores seven copies of 433 MB"]
fn measure_the_fetch_of_incompressible_rows_beside_two_liars() {
    for row_count in [150_000, 500_000] {
        let mut cluster = TestCluster::new(7, ApiAccess::Members);
        let benchmark = generate_benchmark(row_count, 433, ValueDistribution::Uniform, 2);
        let (path, digest) = (cluster.get_path("large"), BenchmarkDigest(benchmark.get_digest()));
        benchmark.write_file(&path, IfExists::Fail).unwrap();
        let length = path.metadata().unwrap().len();
        // Under these rules no validator computes tables, which would share the test's cores.
        let settings = &mut cluster.consortium.settings;
        let schema_digest = benchmark.get_schema().get_digest().into();
        settings.rules_version = 3;
        settings
            .schema_changes
            .push(zkpot_ledger::ScheduledSchema { first_round: 9, schema_digest });
        settings.schedule.push(ScheduledBenchmark {
            first_round: 9,
            digest,
            ..settings.schedule[0]
        });
        cluster.configs[..6].iter_mut().for_each(|config| config.benchmarks.push(path.clone()));
        let liars: [Arc<dyn MessageDecorator>; 2] =
            [Arc::new(BlockWithholder), Arc::new(BlockCorrupter(0.into()))];
        for (index, liar) in liars.into_iter().enumerate() {
            let environment =
                Environment { message_decorator: Some(liar), ..cluster.prepare_start() };
            cluster.nodes[index] = Some(Node::start(&cluster.configs[index], environment).unwrap());
        }
        cluster.start_nodes(0..6);

        let stored_path = cluster.get_path(&format!("data-6/benchmarks/{digest}"));
        for _ in 0..3 {
            let link = Link::with_downlink(Duration::from_millis(250), 1_000.0);
            cluster.stream_decorator = Some(link.clone());
            cluster.start_node(6);
            let wait_for_time = |is_met: &dyn Fn() -> bool| {
                let start_time = Instant::now();
                while !is_met() {
                    assert!(start_time.elapsed() < crate::tests::TIMEOUT);
                    std::thread::sleep(Duration::from_millis(2));
                }
                Instant::now()
            };
            let link_time = wait_for_time(&|| link.get_received_length() > 0);
            let seconds =
                (wait_for_time(&|| link.get_received_length() >= length) - link_time).as_secs_f64();
            let stored_seconds =
                (wait_for_time(&|| stored_path.exists()) - link_time).as_secs_f64();
            let (megabytes, traffic) =
                (length as f64 / 1e6, link.get_received_length() as f64 / length as f64);
            println!(
                "{megabytes:.0} MB: {:.1} MB/s, received after {seconds:.2} s, stored after \
                 {stored_seconds:.2} s, traffic {traffic:.3}",
                megabytes / seconds
            );
            cluster.stop_node(6);
            std::fs::remove_file(&stored_path).unwrap();
        }
    }
}
