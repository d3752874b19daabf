//! The agent's Prometheus metrics, which count its events. They show no score, rank or reward, and
//! nothing of a forest's secret size. A hosted bank's series have the label `bank`.

use std::net::SocketAddr;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::{Family, MetricConstructor};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use strum::VariantArray;
use zkpot_bank::{BankEvent, Event, OutcomeName, PhaseDurations, Step};
use zkpot_ledger::Round;

use crate::metrics_server::{MetricsServer, start_metrics_server};

type Labels = Vec<(&'static str, String)>;
type LabelledCounter = Family<Labels, Counter>;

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
    is_processor: bool,
    phase_seconds: PhaseHistograms,
    submissions: LabelledCounter,
    registrations: LabelledCounter,
    errors: LabelledCounter,
    missed_rounds: LabelledCounter,
    broken_promises: LabelledCounter,
    last_saved_round: Family<Labels, Gauge>,
    last_missed_round: Family<Labels, Gauge>,
    deadline_warnings: Counter,
    banks: Gauge,
}

impl AgentMetrics {
    pub fn new(is_processor: bool) -> Self {
        Self { is_processor, ..Self::default() }
    }

    /// Serves `/metrics` on `address` until the result is dropped.
    pub async fn start_server(&self, address: SocketAddr) -> anyhow::Result<MetricsServer> {
        start_metrics_server(address, self.build_registry(), || {}).await
    }

    /// Returns the number of hosted banks.
    pub fn get_bank_count(&self) -> usize {
        self.banks.get() as usize
    }

    pub fn observe_event(&self, BankEvent { event, bank }: &BankEvent) {
        let labels = &Labels::from_iter(bank.clone().map(|name| ("bank", name)));
        let count = |counter: &LabelledCounter, label, value: &dyn ToString| {
            counter.get_or_create(&[&labels[..], &[(label, value.to_string())]].concat()).inc();
        };
        let raise = |gauges: &Family<Labels, Gauge>, round: Round| {
            let gauge = gauges.get_or_create(labels);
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
            // The alert on errors must fire, and replacing the key file is the remedy.
            Event::KeyFrozen { .. } => count(&self.errors, "step", &Step::ReadKey),
            Event::MissedRound { round } => {
                self.missed_rounds.get_or_create(labels).inc();
                raise(&self.last_missed_round, *round);
            }
            Event::BrokenPromise(_) => _ = self.broken_promises.get_or_create(labels).inc(),
            Event::Result(explanation) => self.phase_seconds.observe_phases(&explanation.phases),
            Event::AwaitingHoldout { .. } => {}
            Event::DeadlineWarning(_) => _ = self.deadline_warnings.inc(),
            Event::BankAdded { .. } => {
                self.banks.inc();
                // The alerts compare with these series.
                raise(&self.last_saved_round, 0);
                drop(self.missed_rounds.get_or_create(labels));
            }
            Event::BankRemoved => {
                self.banks.dec();
                self.last_saved_round.remove(labels);
                self.last_missed_round.remove(labels);
                self.missed_rounds.remove(labels);
            }
        }
    }

    fn build_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("zkpot_agent");
        for step in Step::VARIANTS {
            drop(self.errors.get_or_create(&vec![("step", step.to_string())]));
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
            self.register_by_bank(&mut registry, name, help, counter);
        }
        for (name, help, gauge) in [
            ("last_saved_round", "The last round with a receipt, or 0", &self.last_saved_round),
            ("last_missed_round", "The last missed round, or 0", &self.last_missed_round),
        ] {
            self.register_by_bank(&mut registry, name, help, gauge);
        }
        let help = "The warnings that a round's proofs will not all end in time";
        registry.register("deadline_warnings", help, self.deadline_warnings.clone());
        if self.is_processor {
            registry.register("banks", "The hosted banks that take part", self.banks.clone());
        }
        let help = "The duration of each phase of a round; proving includes a forest's delay";
        registry.register("phase_seconds", help, self.phase_seconds.0.clone());
        registry
    }

    /// Registers `family`, or for a lone bank its only series, which has no label.
    fn register_by_bank<M: Metric + Clone + Default>(
        &self,
        registry: &mut Registry,
        name: &str,
        help: &str,
        family: &Family<Labels, M>,
    ) where
        Family<Labels, M>: Metric,
    {
        match self.is_processor {
            true => registry.register(name, help, family.clone()),
            false => registry.register(name, help, family.get_or_create_owned(&Labels::new())),
        }
    }
}
