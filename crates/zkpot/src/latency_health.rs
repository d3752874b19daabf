//! Which validators are slow, by the last final round's timelines and by their responses now.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, timeout};
use zkpot_api::RoundTimeline;
use zkpot_client::{Endpoint, LedgerReader};
use zkpot_ledger::{ACTIVATION_DELAY, Round, Validator};
use zkpot_timeline::{Cause, CauseKind, RoundTimelines};

use crate::timelines::{describe_cause, select_slow_apis};

const TIMELINE_TIMEOUT: Duration = Duration::from_secs(2);

/// What one validator that has answered shows of its latency.
pub struct LatencySample {
    validator: Validator,
    pub response_time: Duration,
    timelines: Vec<RoundTimeline>,
}

impl LatencySample {
    /// Fetches the timelines around the validator's `reported_round`. Its last request took `response_time`.
    pub async fn fetch(
        endpoint: &Endpoint,
        reported_round: Round,
        response_time: Duration,
    ) -> Self {
        let rounds = reported_round.saturating_sub(1).max(1)
            ..=reported_round.saturating_add(ACTIVATION_DELAY);
        let start_time = Instant::now();
        let result = timeout(TIMELINE_TIMEOUT, endpoint.fetch_timelines(rounds)).await;
        Self {
            validator: endpoint.get_validator().clone(),
            response_time: if result.is_ok() {
                response_time.min(start_time.elapsed())
            } else {
                response_time
            },
            timelines: result.ok().and_then(Result::ok).unwrap_or_default(),
        }
    }
}

#[derive(Default, Serialize)]
pub struct LatencyHealth {
    /// The running validators that were late in the last final round, or whose API is slow now.
    pub slow_validators: Vec<String>,
    /// By validator name, the response times of those APIs, in milliseconds.
    slow_apis_ms: BTreeMap<String, u64>,
    /// This and the following fields are those of the last final round's timeline.
    report_delay_ms: Option<u32>,
    late_validators: Vec<String>,
    causes: Vec<Cause>,
    /// The validators that made conflicting signatures.
    equivocating_validators: Vec<String>,
}

impl LatencyHealth {
    pub fn from_samples<'a>(
        reader: &LedgerReader,
        final_round: Option<Round>,
        samples: impl Iterator<Item = &'a LatencySample> + Clone,
    ) -> Self {
        let response_times =
            samples.clone().map(|each| (each.validator.name.clone(), each.response_time));
        let mut health =
            Self { slow_apis_ms: select_slow_apis(response_times.collect()), ..Self::default() };
        let mut slow_validators: BTreeSet<_> = health.slow_apis_ms.keys().cloned().collect();
        let round = final_round.filter(|round| *round > 0);
        if let Some(committee) =
            round.and_then(|round| reader.get_chain().get_committee(round).ok())
        {
            let mut timelines = RoundTimelines::new(committee);
            for LatencySample { validator, timelines: supplied, .. } in samples {
                let timeline = supplied.iter().find(|timeline| Some(timeline.round) == round);
                timeline.inspect(|each| {
                    timelines.insert_timeline(&validator.public_key, (*each).clone())
                });
            }
            let report = timelines.build_report();
            let is_slow = |kind| !matches!(kind, CauseKind::Absent | CauseKind::Restarted);
            let rows =
                report.validators.into_iter().filter(|row| row.lateness.is_some_and(is_slow));
            slow_validators.extend(rows.map(|row| row.name));
            health.equivocating_validators =
                report.conflicts.into_iter().map(|each| each.validator).collect();
            (health.report_delay_ms, health.late_validators, health.causes) =
                (report.report_delay_ms, report.late_validators, report.causes);
        }
        Self { slow_validators: slow_validators.into_iter().collect(), ..health }
    }
}

impl fmt::Display for LatencyHealth {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(delay_ms) = self.report_delay_ms {
            writeln!(formatter, "Reported:    {delay_ms} ms after the final round's deadline")?;
        }
        for cause in &self.causes {
            writeln!(formatter, "Slow in the final round: {}", describe_cause(cause))?;
        }
        for (name, time_ms) in &self.slow_apis_ms {
            writeln!(formatter, "Slow now: {name} answers this client after {time_ms} ms")?;
        }
        self.equivocating_validators.iter().try_for_each(|name| {
            writeln!(
                formatter,
                "Conflicting signatures of {name}; run `zkpot ledger evidence export`"
            )
        })
    }
}
