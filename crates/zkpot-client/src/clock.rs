//! The wall clock.

use std::time::{SystemTime, UNIX_EPOCH};

/// Returns the wall clock, in Unix milliseconds.
pub fn get_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Returns a time in Unix milliseconds in RFC 3339 form.
pub fn format_time(time_ms: u64) -> String {
    let timestamp =
        i64::try_from(time_ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    timestamp.map_or_else(|| format!("{time_ms} ms after 1970"), |time| time.to_string())
}
