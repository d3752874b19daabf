//! The options that name a metric.

use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use zkpot_ledger::Metric;

use crate::arguments::ConfigArgument;
use crate::runtime::block_on;

#[derive(Args)]
#[group(id = MetricArguments::GROUP, multiple = false)]
pub struct MetricArguments {
    /// Score by accuracy, balanced_accuracy, f1, mcc, cost:FALSE_ALARM_PRICE:MISS_PRICE or
    /// recall_at_fpr:RATE. A new model gets its threshold from the validation rows.
    #[arg(long)]
    metric: Option<Metric>,
    /// The same by the metric of the open round. The file is the bank's bank.toml.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl MetricArguments {
    pub const GROUP: &str = "metric_source";

    pub fn fetch_metric(&self) -> anyhow::Result<Option<Metric>> {
        let Some(path) = self.config.clone() else { return Ok(self.metric) };
        block_on(async {
            let session = ConfigArgument { config: path }.open_session()?;
            let confirmation = session.confirm_configuration().await;
            confirmation
                .context("cannot read the metric of the open round; give it with --metric")?;
            let reader = session.get_reader();
            Ok(Some(reader.get_configuration(reader.get_open_round()).reward_rule.metric))
        })
    }
}
