//! The figures of a bank's whole round: the download, the last receipt and the result.

use std::{fmt, io};

use serde::Serialize;
use zkpot_api::{compress_file, is_compressible};
use zkpot_files::FileFormat;
use zkpot_history::{History, TimeRange};
use zkpot_ledger::{ACTIVATION_DELAY, Round};
use zkpot_model::Benchmark;

use super::transfers::Transfer;
use super::{Measurement, RunRecord};
use crate::clock::compute_interval_ms;
use crate::sampling::ProcessUsage;
use crate::scenario::Scenario;
use crate::schedule::Purpose;
use crate::statistics::{Percentiles, format_value};

#[derive(Serialize)]
pub struct RoundFigures {
    last_receipt_ms: Option<f64>,
    last_result_ms: Option<f64>,
    result_ms: Percentiles,
    result_bytes_per_bank: Option<u64>,
    result_reads: TransferCounts,
    validator_cpu_ms_per_receipt: Percentiles,
    client_cpu_ms_per_receipt: Percentiles,
    holdout_ready_ms: Option<Percentiles>,
    /// The same, from the deadline of the round whose record releases the holdout.
    holdout_after_release_ms: Option<Percentiles>,
    table_after_release_ms: Option<Percentiles>,
    holdout_downloads: TransferCounts,
    table_downloads: TransferCounts,
    holdout_compression_ratio: Option<f64>,
    holdout_traffic_ratio: Option<f64>,
}

#[derive(Serialize)]
struct TransferCounts {
    count: usize,
    failed_calls: usize,
    missing: usize,
}

impl TransferCounts {
    fn new(transfers: &[Transfer]) -> Self {
        Self {
            count: transfers.len(),
            failed_calls: transfers.iter().map(|transfer| transfer.failure_count).sum(),
            missing: transfers.iter().filter(|transfer| transfer.end_us.is_none()).count(),
        }
    }
}

impl RoundFigures {
    pub fn new(scenario: &Scenario, record: &RunRecord) -> Self {
        let RunRecord { history, load, .. } = record;
        let receipts = load.measurements.iter().filter(|measurement| {
            measurement.request.purpose == Purpose::Honest && measurement.is_saved()
        });
        let receipts: Vec<_> = receipts.collect();
        let receipt_times = receipts.iter().map(|Measurement { request, end_us, .. }| {
            compute_interval_ms(history.get_deadline_us(request.round - 1), *end_us)
        });
        let results = Vec::from_iter(receipts.iter().filter_map(|entry| entry.result));
        let downloads = &Vec::from_iter(load.downloads.iter().map(|download| download.rows));
        let tables = Vec::from_iter(load.downloads.iter().map(|download| download.table));
        let is_rolling = scenario.workload.holdout.is_some_and(|holdout| holdout.is_rolling);
        let measure_from_release =
            |transfers| is_rolling.then(|| compute_end_times(history, transfers, ACTIVATION_DELAY));
        let result_ms = compute_end_times(history, &results, 0);
        let lengths = scenario.holdouts.values().map(|rows| measure_file(rows));
        let (original_length, transfer_length) =
            lengths.fold((0, 0), |sums, each| (sums.0 + each.0, sums.1 + each.1));
        let agent_count =
            scenario.topology.iterate_agent_banks(scenario.workload.bank_count).count();
        let payload_length = transfer_length * agent_count;
        let independent_results = receipts.iter().filter_map(|entry| {
            let site = scenario.topology.get_site(Some(entry.request.bank));
            entry.result.filter(|_| site.processor.is_none())
        });
        let received_length: u64 = downloads.iter().map(|entry| entry.received_length).sum();
        let has_holdout = !downloads.is_empty();
        let bursts =
            (1..=scenario.workload.last_round).filter_map(|round| Burst::new(&receipts, round));
        Self {
            last_receipt_ms: receipt_times.reduce(f64::max),
            last_result_ms: result_ms.max,
            result_ms,
            result_bytes_per_bank: independent_results.map(|result| result.received_length).max(),
            result_reads: TransferCounts::new(&results),
            validator_cpu_ms_per_receipt: bursts
                .clone()
                .flat_map(|burst| burst.compute_validator_cpu_ms(record))
                .collect(),
            client_cpu_ms_per_receipt: bursts
                .filter_map(|burst| burst.compute_client_cpu_ms(record))
                .collect(),
            holdout_ready_ms: has_holdout.then(|| compute_end_times(history, downloads, 1)),
            holdout_after_release_ms: measure_from_release(downloads),
            table_after_release_ms: measure_from_release(&tables),
            holdout_compression_ratio: has_holdout
                .then(|| original_length as f64 / transfer_length as f64),
            table_downloads: TransferCounts::new(&tables),
            holdout_downloads: TransferCounts::new(downloads),
            holdout_traffic_ratio: has_holdout
                .then(|| received_length as f64 / payload_length as f64),
        }
    }

    /// Returns whether every bank got its holdouts and results.
    pub fn is_complete(&self) -> bool {
        self.result_reads.missing + self.holdout_downloads.missing + self.table_downloads.missing
            == 0
    }
}

/// Returns the length of the file of `benchmark`, and that of its download.
fn measure_file(benchmark: &Benchmark) -> (usize, usize) {
    let file = benchmark.encode_file();
    let compress = || compress_file(&file[..], file.len() as u64, io::sink()).ok();
    let index = is_compressible(io::Cursor::new(&file)).unwrap_or(false).then(compress).flatten();
    (file.len(), index.map_or(file.len(), |index| index.get_compressed_length() as usize))
}

/// Returns the ends of `transfers`, from the deadline that is `round_count` rounds before their own.
fn compute_end_times(history: &History, transfers: &[Transfer], round_count: Round) -> Percentiles {
    let times = transfers.iter().filter_map(|Transfer { round, end_us, .. }| {
        Some(compute_interval_ms(history.get_deadline_us(round - round_count), (*end_us)?))
    });
    times.collect()
}

/// The time from the first submission of a round until its last receipt.
struct Burst {
    time: TimeRange,
    receipt_count: usize,
}

impl Burst {
    fn new(receipts: &[&Measurement], round: Round) -> Option<Self> {
        let receipts = receipts.iter().filter(|receipt| receipt.request.round == round);
        let start_us = receipts.clone().map(|receipt| receipt.scheduled_us).min()?;
        let end_us = receipts.clone().map(|receipt| receipt.end_us).max()?;
        Some(Self { time: TimeRange { start_us, end_us }, receipt_count: receipts.count() })
    }

    fn compute_cpu_ms_per_receipt(&self, usage: &ProcessUsage) -> f64 {
        1000.0 * usage.compute_cpu_seconds(self.time) / self.receipt_count as f64
    }

    /// Returns one value for each validator that had no fault.
    fn compute_validator_cpu_ms(&self, record: &RunRecord) -> Vec<f64> {
        let usages = record.iterate_validator_usages().filter(|(index, usage)| {
            usage.series.is_covering(self.time)
                && record.history.iterate_effects(**index, self.time).next().is_none()
        });
        usages.map(|(_, usage)| self.compute_cpu_ms_per_receipt(usage)).collect()
    }

    /// Returns the sum over the load generators, whose simulated links and other traffic it includes.
    fn compute_client_cpu_ms(&self, record: &RunRecord) -> Option<f64> {
        let usages =
            record.load.generators.iter().map(|generator| generator.machine.generator.as_ref());
        usages.map(|usage| Some(self.compute_cpu_ms_per_receipt(usage?))).sum()
    }
}

impl fmt::Display for TransferCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, failed_calls, missing } = self;
        write!(formatter, "{count}, of which {missing} missing; {failed_calls} failed calls")
    }
}

impl fmt::Display for RoundFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_row =
            |label, value: &dyn fmt::Display| super::write_row(formatter, label, value);
        if let (Some(ready_ms), Some(ratio)) = (self.holdout_ready_ms, self.holdout_traffic_ratio) {
            write_row("holdout_downloads", &self.holdout_downloads)?;
            write_row("holdout_ready_ms", &ready_ms)?;
            if let (Some(rows_ms), Some(table_ms)) =
                (self.holdout_after_release_ms, self.table_after_release_ms)
            {
                write_row("holdout_after_release_ms", &rows_ms)?;
                write_row("table_after_release_ms", &table_ms)?;
            }
            write_row("table_downloads", &self.table_downloads)?;
            let compression_ratio = self.holdout_compression_ratio.unwrap_or(1.0);
            write_row("holdout_compression_ratio", &format_args!("{compression_ratio:.2}"))?;
            write_row("holdout_traffic_ratio", &format_args!("{ratio:.2}"))?;
        }
        write_row("last_receipt_ms", &format_value(self.last_receipt_ms))?;
        if let Some(length) = self.result_bytes_per_bank {
            write_row("result_reads", &self.result_reads)?;
            write_row("result_ms", &self.result_ms)?;
            write_row("result_bytes_per_bank", &length)?;
        }
        write_row("validator_cpu_ms_per_receipt", &self.validator_cpu_ms_per_receipt)?;
        write_row("client_cpu_ms_per_receipt", &self.client_cpu_ms_per_receipt)
    }
}
