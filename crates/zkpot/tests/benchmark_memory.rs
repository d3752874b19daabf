//! The memory of one validator process that gets a new benchmark of the largest size in every round.

#![cfg(target_os = "linux")]

use std::sync::Arc;
use std::time::Duration;

use zkpot_api::{BenchmarkRelease, ErrorCode};
use zkpot_client::{Endpoint, RoundSelector};
use zkpot_devnet::{ApiScheme, Consortium, Devnet, KeySource, Launcher, Layout, map_on_each_core};
use zkpot_files::FileFormat;
use zkpot_ledger::{Evaluation, ScheduledBenchmark};
use zkpot_model::{Benchmark, ColumnEncoding, FeatureColumn, FeatureSchema};
use zkpot_proof::testing::{ValueDistribution, generate_table};

const ROUND_DURATION: Duration = Duration::from_secs(45);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns 512 numeric columns of format 2, which need the most tables. The first
/// `fraction_count` have fractions.
fn generate_numeric_table(row_count: usize, fraction_count: usize, seed: u64) -> Benchmark {
    let table = generate_table(row_count, 1, ValueDistribution::Uniform, seed);
    let column = &table.get_schema().get_columns()[0];
    let columns = (0..512).map(|index| {
        let mut column = FeatureColumn { name: format!("x{index}"), ..column.clone() };
        if let ColumnEncoding::Numeric { has_fractions, .. } = &mut column.encoding {
            *has_fractions |= index < fraction_count;
        }
        column
    });
    let schema = FeatureSchema::new(columns.collect(), "label".into()).unwrap();
    let (features, labels) = (table.get_features().repeat(512), table.get_labels().to_vec());
    let fractions = vec![0; schema.get_fraction_count() * row_count];
    Benchmark::with_fractions(schema, Benchmark::PUBLIC_SALT, features, labels, fractions).unwrap()
}

#[tokio::test]
#[ignore = "takes 4 minutes and 8 GiB"]
async fn stays_under_4_gib_on_benchmarks_of_500_000_rows_and_512_features() {
    check_peak_memory(0).await;
}

#[tokio::test]
#[ignore = "takes 4 minutes and 9 GiB"]
async fn stays_under_4_gib_if_fractions_fill_those_files_to_640_mib() {
    check_peak_memory(158).await;
}

async fn check_peak_memory(fraction_count: usize) {
    let mut files = map_on_each_core(2..=5, |first_round| {
        let (benchmark, evaluation) =
            (generate_numeric_table(500_000, fraction_count, first_round), Evaluation::Public);
        let digest = benchmark.get_digest().into();
        (ScheduledBenchmark { first_round, digest, evaluation }, benchmark.encode_file())
    });
    files.sort_by_key(|(entry, _)| entry.first_round);
    let mut consortium = Consortium::generate(
        KeySource::Seed(1),
        1,
        600,
        ROUND_DURATION,
        Arc::new(generate_numeric_table(100, fraction_count, 1)),
    );
    consortium.settings.schedule.extend(files.iter().map(|(entry, _)| *entry));
    let directory = tempfile::tempdir().unwrap();
    let (layout, launcher) =
        (Layout::new(directory.path()), Launcher::new(env!("CARGO_BIN_EXE_zkpot")));
    let mut devnet =
        Devnet::create_without_clients(layout, &consortium, ApiScheme::Https, launcher).unwrap();
    devnet.start_validators().unwrap();
    devnet.wait_until_ready([0], TIMEOUT).await.unwrap();

    let endpoint = Endpoint::new(devnet.get_validators()[0].clone(), None);
    let wait_for_report = async |round| {
        while let Err(error) = endpoint.fetch_header(RoundSelector::Number(round), TIMEOUT).await {
            assert_eq!(error.get_code(), Some(ErrorCode::NotFinal), "{error}");
        }
    };
    for (ScheduledBenchmark { first_round, digest, .. }, file) in files {
        // A rolling holdout is released two rounds ahead, while both open rounds have their own.
        if first_round > 3 {
            wait_for_report(first_round - 3).await;
        }
        endpoint
            .store_benchmark(digest, BenchmarkRelease { signature: None }, file.into())
            .await
            .unwrap();
    }
    wait_for_report(4).await;

    let process_id = devnet.supervisor.get_process_id(0).unwrap();
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_mib = value.trim_end_matches("kB").trim().parse::<usize>().unwrap() / 1024;
    println!("peak memory: {peak_mib} MiB");
    // Less than the lower bound would mean that the tables were not built.
    assert!((2_048..4_096).contains(&peak_mib));
}
