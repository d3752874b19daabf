//! Selects the validators that a wait polls. A paused validator looks like one that holds the poll, so
//! the candidates are first pinged on their open streams. See `journal/waiting-for-results.md`.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::Instant;

use crate::query::{HEDGE_DELAY, receive_until};

/// The validators that are pinged at once. With a third silent, all are in one of 500,000 samples.
pub(super) const SAMPLE_SIZE: usize = 12;

/// The result of a ping, in the order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum PingState {
    Answered,
    /// There is no stream, so nothing is known.
    Unavailable,
    Pending,
    /// The validator has been selected.
    Selected,
}

/// A few validators in random order, each with one ping.
pub(super) struct PollTargets<F> {
    states: Vec<PingState>,
    pings: FuturesUnordered<F>,
}

/// Returns the sample of `pings`, each of which returns whether it was answered.
pub(super) fn sample_targets(
    pings: impl Iterator<Item = impl Future<Output = bool>>,
) -> PollTargets<impl Future<Output = (usize, bool)>> {
    let pings = pings.enumerate().map(|(index, ping)| ping.map(move |answer| (index, answer)));
    let pings = FuturesUnordered::from_iter(pings);
    PollTargets { states: vec![PingState::Pending; pings.len()], pings }
}

impl<F: Future<Output = (usize, bool)>> PollTargets<F> {
    /// Returns the index of the next validator, or `None` once only silent ones remain.
    ///
    /// The first call waits for the pings, for at most `timeout`, and always returns an index. It does
    /// not take the fastest answer, which faulty validators could always supply. A validator is
    /// skipped only if another is much faster, so a delay of all pings changes nothing.
    pub async fn select_next(&mut self, timeout: Duration) -> Option<usize> {
        let is_first_call = !self.states.contains(&PingState::Selected);
        let start_time = Instant::now();
        let mut end_time = start_time + timeout;
        while is_first_call
            && self.states.iter().find(|state| **state != PingState::Unavailable)
                == Some(&PingState::Pending)
            && let Some(result) = receive_until(&mut self.pings, Some(end_time)).await
        {
            if self.record_ping(result) {
                end_time = end_time.min(Instant::now() + start_time.elapsed() / 2 + HEDGE_DELAY);
            }
        }
        while let Some(Some(result)) = self.pings.next().now_or_never() {
            self.record_ping(result);
        }
        let (index, state) = self.states.iter_mut().enumerate().min_by_key(|(_, state)| **state)?;
        (is_first_call || *state < PingState::Pending).then(|| {
            *state = PingState::Selected;
            index
        })
    }

    fn record_ping(&mut self, (index, is_answered): (usize, bool)) -> bool {
        if self.states[index] == PingState::Pending {
            self.states[index] =
                if is_answered { PingState::Answered } else { PingState::Unavailable };
        }
        is_answered
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const SILENT: Option<u64> = Some(3_600_000);

    /// Returns the selections, one a second, and the milliseconds until the first. `None` in
    /// `delays_ms` is a validator without a stream.
    async fn select_all(delays_ms: &[Option<u64>]) -> (Vec<usize>, u128) {
        let ping = async |delay_ms: &Option<u64>| match delay_ms {
            Some(delay_ms) => sleep(Duration::from_millis(*delay_ms)).map(|()| true).await,
            None => false,
        };
        let (mut targets, start_time) =
            (sample_targets(delays_ms.iter().map(ping)), Instant::now());
        let (mut indexes, mut first_time) = (Vec::new(), None);
        while let Some(index) = targets.select_next(Duration::from_secs(1)).await {
            first_time.get_or_insert(start_time.elapsed().as_millis());
            indexes.push(index);
            sleep(Duration::from_secs(1)).await;
        }
        (indexes, first_time.unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn skips_silent_validators_after_one_and_a_half_round_trips() {
        let selection = select_all(&[SILENT, SILENT, Some(250), SILENT, Some(240)]).await;
        assert_eq!(selection, (vec![2, 4], 410));
    }

    #[tokio::test(start_paused = true)]
    async fn the_fastest_validators_gain_only_the_first_poll() {
        let selection = select_all(&[Some(250), Some(250), Some(0), Some(0), Some(0)]).await;
        assert_eq!(selection, (vec![2, 0, 1, 3, 4], 50));
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_the_order_without_streams_or_if_all_pings_are_slow() {
        assert_eq!(select_all(&[None; 3]).await, (vec![0, 1, 2], 0));
        assert_eq!(select_all(&[Some(1_500); 3]).await, (vec![0, 1, 2], 1_000));
        assert_eq!(select_all(&[SILENT; 3]).await, (vec![0], 1_000));
    }
}
