//! What several commands print: progress, warnings, and the outcome of a transaction.

use std::ops::RangeInclusive;
use std::process::ExitCode;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use zkpot_audit::AuditSummary;
use zkpot_bank::{OutcomeName, SendReport};
use zkpot_client::{LedgerReader, QuorumRead};
use zkpot_ledger::Round;
use zkpot_output::{Output, get_exit_code};

/// Returns a progress bar over `count` items of `unit`, which shows only on a terminal.
pub fn create_progress_bar(count: u64, unit: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:30} {prefix} {pos}/{len}, {eta} left {msg}");
    ProgressBar::new(count)
        .with_prefix(unit)
        .with_style(style.expect("the template is constant and valid"))
        .with_finish(ProgressFinish::AndClear)
}

/// Returns a function that shows the progress through `rounds`, given the last completed round.
pub fn track_rounds(rounds: &RangeInclusive<Round>) -> impl Fn(Round) + use<> {
    let previous_round = rounds.start().saturating_sub(1);
    let progress = create_progress_bar(rounds.end().saturating_sub(previous_round), "round");
    move |round| progress.set_position(round.saturating_sub(previous_round))
}

/// Returns the value of a read, and says if too few validators answered to rule out a stale one.
pub fn accept_read<T>(read: QuorumRead<T>) -> T {
    if !read.has_quorum() {
        let QuorumRead { answer_count, validator_count, .. } = read;
        eprintln!(
            "warning: only {answer_count} of {validator_count} validators answered, so later rounds \
             may be final"
        );
    }
    read.value
}

/// Prints `report`, and returns success only if the transaction is saved.
pub fn print_outcome(report: &SendReport, output: Output) -> anyhow::Result<ExitCode> {
    output.print_report(report)?;
    Ok(get_exit_code(report.outcome == OutcomeName::Saved))
}

/// Says if the records that `reader` has read rest on validators that may all be faulty.
pub fn warn_if_provisional(reader: &LedgerReader) {
    if reader.is_newest_record_provisional() {
        eprintln!("warning: too few validators answered to confirm the latest record");
    }
}

/// Says if later audits cannot compare their source with the last record of `summary`.
pub fn warn_if_unlogged(summary: &AuditSummary) {
    if let Some(error) = &summary.log_error {
        eprintln!("warning: cannot store the audited record's hash for later audits: {error}");
    }
}
