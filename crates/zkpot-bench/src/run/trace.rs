//! One JSON line per submission, to find where the slowest ones spend their time.

use std::path::Path;

use serde_json::json;
use zkpot_files::{Access, IfExists, write_atomically};

use super::RunRecord;
use crate::clock::compute_interval_ms;

/// Writes the trace. Times in milliseconds are relative to the scheduled first send.
pub fn write_trace(path: &Path, record: &RunRecord) -> anyhow::Result<()> {
    let lines = record.load.measurements.iter().filter_map(|measurement| {
        let submission = &record.history.submissions[measurement.submission_index?];
        let (request, scheduled_us) = (measurement.request, measurement.scheduled_us);
        let get_offset_ms = |time_us| compute_interval_ms(scheduled_us, time_us);
        let attempts = submission.attempts.iter().map(|attempt| {
            json!({
                "validator": attempt.validator,
                "start_ms": get_offset_ms(attempt.time.start_us),
                "end_ms": get_offset_ms(attempt.time.end_us),
                "vote_ms": attempt.vote_us.map(get_offset_ms),
                "answer": attempt.answer,
            })
        });
        let notice_times_ms =
            measurement.notice_times_us.iter().map(|time| time.map(get_offset_ms));
        let line = json!({
            "kind": request.purpose.get_name(),
            "round": request.round,
            "bank": request.bank,
            "transaction_id": submission.header.compute_id(),
            "scheduled_unix_us": scheduled_us,
            "deadline_ms": get_offset_ms(record.history.get_deadline_us(request.round)),
            "start_ms": get_offset_ms(measurement.start_us),
            "notice_ms": notice_times_ms.collect::<Vec<_>>(),
            "end_ms": get_offset_ms(measurement.end_us),
            "certificate_ms": submission.certificate_us.map(get_offset_ms),
            "result_ms": measurement.result.and_then(|result| result.end_us).map(get_offset_ms),
            "outcome": measurement.outcome,
            "attempts": attempts.collect::<Vec<_>>(),
        });
        Some(format!("{line}\n"))
    });
    let text: String = lines.collect();
    Ok(write_atomically(path, text.as_bytes(), Access::Public, IfExists::Replace)?)
}
