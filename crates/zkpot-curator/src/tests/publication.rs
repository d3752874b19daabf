//! The publication of a schema's benchmark while validators run different releases.

use zkpot_api::ErrorCode::{BenchmarkUnavailable, Internal, NotFound};
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

use super::mock::MockCluster;
use crate::publication::Publisher;

/// Release 0.2 answers `NotFound`, because it lacks the route.
#[tokio::test]
async fn validators_of_release_0_2_cause_no_error_and_f_of_them_prevent_no_upload() {
    let population = SyntheticPopulation::new(1, 4).unwrap();
    let benchmark = population.generate_benchmark(0, 200, Benchmark::PUBLIC_SALT).unwrap();
    let cluster = MockCluster::start_with(1, |consortium| {
        consortium.settings.schema_digest = benchmark.get_schema().get_digest().into();
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    let session = cluster.open_session(&directory);
    for (old_count, new_answer, is_ok, is_uploaded) in [
        (7, Err(BenchmarkUnavailable), true, false),
        (5, Ok(benchmark.get_digest().into()), true, false),
        (3, Err(BenchmarkUnavailable), true, false),
        (2, Err(Internal), false, false),
        (2, Err(BenchmarkUnavailable), true, true),
    ] {
        let mut answers = vec![new_answer; 7];
        answers[..old_count].fill(Err(NotFound));
        cluster.lock_ledger().schema_answers = answers;
        let mut publisher = Publisher::new(std::slice::from_ref(&benchmark));
        let result = publisher.upload_missing(&session, 1).await;
        let actual = (result.is_ok(), cluster.lock_ledger().upload_count > 0);
        assert_eq!(actual, (is_ok, is_uploaded), "{old_count} old, {new_answer:?}: {result:?}");
    }
}
