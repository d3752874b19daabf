//! The agent's Prometheus metrics, which count its events. They show no score, rank or reward, and
//! nothing of a forest's secret size.

use std::net::SocketAddr;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::{Family, MetricConstructor};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use strum::VariantArray;
use zkpot_bank::{Event, OutcomeName, PhaseDurations, Step};
use zkpot_ledger::Round;

use crate::metrics_server::start_metrics_server;

type LabelledCounter = Family<[(&'static str, String); 1], Counter>;

/// Creates the histogram of one phase, with buckets from 4 ms to 262 s.
#[derive(Clone)]
struct PhaseBuckets;

impl MetricConstructor<Histogram> for PhaseBuckets {
    fn new_metric(&self) -> Histogram {
        Histogram::new(exponential_buckets(0.004, 2.0, 17))
    }
}

struct PhaseHistograms(Family<[(&'static str, String); 1], Histogram, PhaseBuckets>);

impl Default for PhaseHistograms {
    fn default() -> Self {
        Self(Family::new_with_constructor(PhaseBuckets))
    }
}

impl PhaseHistograms {
    fn observe_phases(&self, phases: &PhaseDurations) {
        for (phase, duration) in phases.iterate_public_durations() {
            self.0.get_or_create(&[("phase", phase.to_string())]).observe(duration.as_secs_f64());
        }
    }
}

#[derive(Default)]
pub struct AgentMetrics {
    phase_seconds: PhaseHistograms,
    submissions: LabelledCounter,
    registrations: LabelledCounter,
    errors: LabelledCounter,
    missed_rounds: Counter,
    broken_promises: Counter,
    last_saved_round: Gauge,
    last_missed_round: Gauge,
}

impl AgentMetrics {
    /// Serves `/metrics` on `address` until the runtime ends.
    pub async fn start_server(&self, address: SocketAddr) -> anyhow::Result<()> {
        start_metrics_server(address, self.build_registry(), || {}).await
    }

    pub fn observe_event(&self, event: &Event) {
        let count = |counter: &LabelledCounter, label, value: &dyn ToString| {
            counter.get_or_create(&[(label, value.to_string())]).inc();
        };
        let raise = |gauge: &Gauge, round: Round| {
            gauge.set(gauge.get().max(round.try_into().unwrap_or(i64::MAX)));
        };
        match event {
            Event::Submission(report) => {
                self.phase_seconds.observe_phases(&report.phases);
                count(&self.submissions, "outcome", &report.outcome);
                if report.outcome == OutcomeName::Saved {
                    raise(&self.last_saved_round, report.header.round);
                }
            }
            Event::Registration(report) => count(&self.registrations, "outcome", &report.outcome),
            Event::Error { step, .. } => count(&self.errors, "step", step),
            Event::MissedRound { round } => {
                self.missed_rounds.inc();
                raise(&self.last_missed_round, *round);
            }
            Event::BrokenPromise(_) => _ = self.broken_promises.inc(),
            Event::Result(explanation) => self.phase_seconds.observe_phases(&explanation.phases),
            Event::AwaitingHoldout { .. } => {}
        }
    }

    fn build_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("zkpot_agent");
        for step in Step::VARIANTS {
            drop(self.errors.get_or_create(&[("step", step.to_string())]));
        }
        for (name, help, counter) in [
            ("submissions", "The sent submissions, by outcome", &self.submissions),
            ("registrations", "The sent registrations, by outcome", &self.registrations),
            ("errors", "The reported failures, by step", &self.errors),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, counter) in [
            ("missed_rounds", "The closed rounds without a saved submission", &self.missed_rounds),
            ("broken_promises", "The receipts that a final record lacks", &self.broken_promises),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("last_saved_round", "The last round with a receipt, or 0", &self.last_saved_round),
            ("last_missed_round", "The last missed round, or 0", &self.last_missed_round),
        ] {
            registry.register(name, help, gauge.clone());
        }
        let help = "The duration of each phase of a round; proving includes a forest's delay";
        registry.register("phase_seconds", help, self.phase_seconds.0.clone());
        registry
    }
}
