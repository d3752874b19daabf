//! The combined timeline of a round, for `ledger timeline`, `status` and the explorer.

mod collector;
mod text;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, sleep};
use zkpot_client::LedgerReader;
use zkpot_ledger::{Round, Threshold};
use zkpot_timeline::{LATENESS_THRESHOLD_MS, RoundReport, RoundTimelines};

pub use self::collector::TimelineCollector;
pub use self::text::{RangeOutput, describe_cause};

/// A validator completes its timeline at most 5 s after its report.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(6);
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// One round's report, with what this client has measured while it collected that.
#[derive(Serialize)]
pub struct TimelineReport {
    #[serde(flatten)]
    pub round: RoundReport,
    /// By validator name, why it supplied no timeline.
    pub missing_timelines: BTreeMap<String, String>,
    /// By validator name, the response times of the APIs that are slow now, in milliseconds.
    pub slow_apis_ms: BTreeMap<String, u64>,
}

/// Returns the combined timeline of `round`, which need not be final.
pub async fn fetch_round_report(
    reader: &LedgerReader,
    round: Round,
) -> anyhow::Result<TimelineReport> {
    let mut collector = TimelineCollector::new(reader);
    collector.response_times = Some(BTreeMap::new());
    let mut timelines = collector.fetch_page(round..=round).await?.remove(0);
    let response_times = collector.response_times.take().unwrap_or_default();
    let end_time = Instant::now() + COMPLETION_TIMEOUT;
    while is_completing(&timelines) && Instant::now() < end_time {
        sleep(COMPLETION_POLL_INTERVAL).await;
        collector.update_page(std::slice::from_mut(&mut timelines)).await;
    }
    let validators = &timelines.get_committee().get_configuration().validators;
    let missing =
        validators.iter().enumerate().filter(|(index, _)| timelines.get_timeline(*index).is_none());
    let missing_timelines = missing.map(|(_, validator)| {
        let error = collector.errors.get(&validator.public_key);
        (
            validator.name.clone(),
            error.map_or("it has not recorded this round", |(_, error)| error).to_owned(),
        )
    });
    let response_times = (validators.iter()).filter_map(|validator| {
        Some((validator.name.clone(), *response_times.get(&validator.public_key)?))
    });
    Ok(TimelineReport {
        missing_timelines: missing_timelines.collect(),
        slow_apis_ms: select_slow_apis(response_times.collect()),
        round: timelines.build_report(),
    })
}

/// Returns, in milliseconds, those of `response_times` that exceed the shortest by the threshold.
pub fn select_slow_apis(response_times: BTreeMap<String, Duration>) -> BTreeMap<String, u64> {
    let threshold = Duration::from_millis(LATENESS_THRESHOLD_MS.into());
    let limit =
        response_times.values().min().map_or(Duration::MAX, |shortest| *shortest + threshold);
    let slow_apis = response_times.into_iter().filter(|(_, time)| *time >= limit);
    slow_apis.map(|(name, time)| (name, time.as_millis() as u64)).collect()
}

/// Returns whether more than f validators have reported the round, and still record late messages.
fn is_completing(timelines: &RoundTimelines) -> bool {
    let committee = timelines.get_committee();
    let supplied =
        (0..committee.get_validator_count()).filter_map(|index| timelines.get_timeline(index));
    let incomplete = supplied.filter(|each| each.phases.reported_ms.is_some() && !each.is_complete);
    committee.has_reached(Threshold::OneCorrect, incomplete.count())
}
