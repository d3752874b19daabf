//! The open polls of one wait, and the time at which the next one may start.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, Join, Ready, join, ready};
use futures::stream::FuturesUnordered;
use tokio::time::Instant;
use zkpot_ledger::Threshold;

use crate::query::receive_until;
use crate::read_error::is_denial;
use crate::{ReadError, RequestError};

/// The delay after a failed poll. It doubles with each consecutive failure, so that validators which
/// close connections under overload get no more polls than those that hold them.
const INITIAL_BACKOFF: Duration = Duration::from_millis(4);

pub(super) struct Polls<F: Future> {
    /// Each with its number.
    requests: FuturesUnordered<Join<Ready<u64>, F>>,
    poll_count: u64,
    backoff: Duration,
    validator_count: usize,
    /// The validators of the current pass that have refused the client's key.
    denial_count: usize,
}

impl<F: Future> Default for Polls<F> {
    fn default() -> Self {
        Self {
            requests: FuturesUnordered::new(),
            poll_count: 0,
            backoff: INITIAL_BACKOFF,
            validator_count: 0,
            denial_count: 0,
        }
    }
}

impl<T, F: Future<Output = Result<T, RequestError>>> Polls<F> {
    /// Starts a pass, which polls each of `validator_count` validators at most once.
    pub fn start_pass(&mut self, validator_count: usize) {
        (self.validator_count, self.denial_count) = (validator_count, 0);
    }

    /// Returns the answer to an open poll, or the output of `other` if that is first.
    pub async fn race_with<U>(&mut self, other: impl Future<Output = U>) -> Either<T, U> {
        let mut other = pin!(other);
        loop {
            tokio::select! {
                biased;
                Some((_, result)) = self.requests.next() => {
                    if let Ok(answer) = result {
                        return Either::Left(answer);
                    }
                }
                output = &mut other => return Either::Right(output),
            }
        }
    }

    /// Starts `request`, and returns the answer to any open poll. It returns `None` after `delay`, or
    /// at most `max_backoff` after `request` has failed.
    pub async fn run_poll(
        &mut self,
        request: F,
        delay: Duration,
        max_backoff: Duration,
    ) -> Result<Option<T>, ReadError> {
        self.poll_count += 1;
        self.requests.push(join(ready(self.poll_count), request));
        let end_time = Instant::now() + delay;
        let cause = loop {
            match receive_until(&mut self.requests, Some(end_time)).await {
                Some((_, Ok(answer))) => return Ok(Some(answer)),
                Some((number, Err(cause))) if number == self.poll_count => break cause,
                Some(_) => {}
                None => {
                    self.backoff = (self.backoff / 2).max(INITIAL_BACKOFF);
                    return Ok(None);
                }
            }
        };
        if is_denial(&cause) {
            self.denial_count += 1;
            let is_denied =
                Threshold::OneCorrect.is_reached(self.denial_count, self.validator_count);
            return if is_denied { Err(ReadError::Denied(cause)) } else { Ok(None) };
        }
        let retry_time = end_time.min(Instant::now() + self.backoff.min(max_backoff));
        self.backoff = (2 * self.backoff).min(max_backoff).max(INITIAL_BACKOFF);
        Ok(match self.race_with(tokio::time::sleep_until(retry_time)).await {
            Either::Left(answer) => Some(answer),
            Either::Right(()) => None,
        })
    }
}
