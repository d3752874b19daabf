//! What earlier requests have shown about a validator, which decides the order of later reads.

use std::sync::MutexGuard;
use std::time::Duration;

use futures::poll;
use tokio::time::Instant;

use super::{Endpoint, RequestError};

/// For this long, a validator that has answered a probe is preferred to those with older answers.
const PROBE_LIFETIME: Duration = Duration::from_secs(10);
/// For this long, the validator that has ended a wait is preferred to all others.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// After a read that took this long, the validators with faster answers are preferred.
const SLOW_RESPONSE_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct ReadHistory {
    response_time: Option<Duration>,
    /// When it last answered a probe. Other reads do not set it, so that a series of them does not
    /// converge on one validator.
    probe_time: Option<Instant>,
    /// When it last reported a round that the client waited for.
    report_time: Option<Instant>,
}

/// How likely a validator is to answer a read, most likely first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Responsiveness {
    /// It has just reported a round, so it has that round and an open connection.
    Reported,
    /// It has answered a probe within [`PROBE_LIFETIME`], and has failed no read since.
    Probed,
    /// It has answered its last read.
    Answered,
    /// Its last read took [`SLOW_RESPONSE_TIME`] or longer. A fast answer to an earlier probe says nothing
    /// about its uplink or its disk.
    Slow,
    /// Its last read has failed, or there has been none.
    Unknown,
}

impl Endpoint {
    pub(crate) fn get_responsiveness(&self) -> Responsiveness {
        match *self.lock_read_history() {
            ReadHistory { report_time: Some(time), .. } if time.elapsed() < REPORT_LIFETIME => {
                Responsiveness::Reported
            }
            ReadHistory { response_time: Some(time), .. } if time >= SLOW_RESPONSE_TIME => {
                Responsiveness::Slow
            }
            ReadHistory { probe_time: Some(time), .. } if time.elapsed() < PROBE_LIFETIME => {
                Responsiveness::Probed
            }
            ReadHistory { response_time: Some(_), .. } => Responsiveness::Answered,
            _ => Responsiveness::Unknown,
        }
    }

    /// Returns how long the last read took, or `None` if it failed or there has been none.
    pub(crate) fn get_response_time(&self) -> Option<Duration> {
        self.lock_read_history().response_time
    }

    pub(crate) fn set_response_time(&self, duration: Duration) {
        self.lock_read_history().response_time = Some(duration);
    }

    /// Makes the validator [`Responsiveness::Probed`].
    pub(crate) fn record_probe_answer(&self) {
        self.lock_read_history().probe_time = Some(Instant::now());
    }

    /// Makes the validator [`Responsiveness::Reported`].
    pub(crate) fn record_report(&self) {
        self.lock_read_history().report_time = Some(Instant::now());
    }

    /// Makes the validator [`Responsiveness::Unknown`].
    pub(crate) fn clear_read_history(&self) {
        *self.lock_read_history() = ReadHistory::default();
    }

    /// Returns whether the validator answers a ping on an open stream. Without a stream it returns
    /// false at once, and opens no connection.
    pub(crate) async fn ping_stream(&self) -> bool {
        let mut ping = Box::pin(self.probe_channel());
        if let std::task::Poll::Ready(hash) = poll!(&mut ping) {
            return hash.is_some();
        }
        let report_silence = || RequestError::Unanswered("a ping failed".to_owned());
        let result = self.measure_read(async { ping.await.ok_or_else(report_silence) }).await;
        result.inspect(|_| self.record_probe_answer()).is_ok()
    }

    /// Runs a read, and records how long it took. A read that is cancelled counts as failed.
    pub(crate) async fn measure_read<T>(
        &self,
        read: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let mut measurement = Measurement { endpoint: self, response_time: None };
        let start_time = Instant::now();
        let result = read.await;
        measurement.response_time = result.is_ok().then(|| start_time.elapsed());
        result
    }

    fn lock_read_history(&self) -> MutexGuard<'_, ReadHistory> {
        self.read_history.lock().expect("the lock is never held across a panic")
    }
}

/// Stores the response time when the read ends, however it ends.
struct Measurement<'a> {
    endpoint: &'a Endpoint,
    response_time: Option<Duration>,
}

impl Drop for Measurement<'_> {
    fn drop(&mut self) {
        if let Ok(mut history) = self.endpoint.read_history.lock() {
            history.response_time = self.response_time;
            history.probe_time = self.response_time.and(history.probe_time);
            history.report_time = self.response_time.and(history.report_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use tokio::time::sleep;
    use zkpot_ledger::testing::TestConsortium;

    use super::*;
    use crate::ConnectionSet;

    #[tokio::test(start_paused = true)]
    async fn a_slow_read_ends_the_preference_of_a_probed_validator() {
        let genesis = TestConsortium::new(1, 4, 1).build_genesis();
        let validators = ConnectionSet::new(None).get_group(&genesis.validators);
        let [slow, fast, ..] = &validators.order_endpoints()[..] else { unreachable!() };
        slow.record_probe_answer();
        slow.measure_read(sleep(Duration::from_secs(3)).map(Ok)).await.unwrap();
        fast.measure_read(sleep(Duration::from_millis(20)).map(Ok)).await.unwrap();
        let actual = validators.order_endpoints();
        assert!(Arc::ptr_eq(&actual[0], fast) && Arc::ptr_eq(&actual[1], slow));
    }
}
