//! The publication of a schema's benchmark while some validators fail.

use zkpot_api::ErrorCode::{BenchmarkUnavailable, Internal};
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

use super::mock::MockCluster;
use crate::publication::Publisher;

#[tokio::test]
async fn uploads_only_if_a_quorum_lacks_the_benchmark() {
    let population = SyntheticPopulation::new(1, 4).unwrap();
    let benchmark = population.generate_benchmark(0, 200, Benchmark::PUBLIC_SALT).unwrap();
    let cluster = MockCluster::start_with(1, |consortium| {
        consortium.settings.schema_digest = benchmark.get_schema().get_digest().into();
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    let session = cluster.open_session(&directory);
    for (failing_count, answer, is_ok, is_uploaded) in [
        (2, Ok(benchmark.get_digest().into()), true, false),
        (7, Err(Internal), false, false),
        (3, Err(BenchmarkUnavailable), false, false),
        (2, Err(BenchmarkUnavailable), true, true),
    ] {
        let mut answers = vec![answer; 7];
        answers[..failing_count].fill(Err(Internal));
        cluster.lock_ledger().schema_answers = answers;
        let mut publisher = Publisher::new(std::slice::from_ref(&benchmark));
        let result = publisher.upload_missing(&session, 1).await;
        let actual = (result.is_ok(), cluster.lock_ledger().upload_count > 0);
        assert_eq!(actual, (is_ok, is_uploaded), "{failing_count} failing, {answer:?}: {result:?}");
    }
}
