//! The measurement of a bank's large reads, and the read of its result.

use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use zkpot_ledger::{Header, Round};

use super::{Session, agent, get_heal_offset_us};
use crate::clock::{SECOND_US, get_duration_until, get_time_us};
use crate::network::ByteCounter;

/// How long after the end of all faults a bank tries to read its result.
const RESULT_TIMEOUT_US: u64 = 120 * SECOND_US;

/// One bank's download of a holdout, or its read of a result.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Transfer {
    pub round: Round,
    /// `None` if it had not succeeded by its timeout.
    pub end_us: Option<u64>,
    /// The calls that failed, and were repeated.
    pub failure_count: usize,
    pub received_length: u64,
}

/// Repeats `step` until it succeeds or `timeout_us` has passed.
pub async fn measure_transfer<F: Future<Output = anyhow::Result<()>>>(
    round: Round,
    timeout_us: u64,
    counter: &ByteCounter,
    step: impl Fn() -> F,
) -> Transfer {
    let mut failure_count = 0;
    let steps = agent::retry_step(&mut failure_count, step);
    let end_us = timeout(get_duration_until(timeout_us), steps).await.ok().map(|()| get_time_us());
    Transfer { round, end_us, failure_count, received_length: counter.take_count() }
}

/// Returns when a bank stops trying to read its result.
pub fn get_result_timeout_us(session: &Session) -> u64 {
    session.get_time_us(get_heal_offset_us(&session.scenario.workload)) + RESULT_TIMEOUT_US
}

/// Reads the result of a saved submission of `bank`.
pub async fn read_result(session: &Session, bank: usize, header: &Header) -> Transfer {
    let round = header.round;
    session.sleep_until(round, 0.0).await;
    // A retired key loses all access.
    let read = || async {
        session.get_agent(bank, session.auditor.get_open_round()).read_result(header).await
    };
    let counter = session.get_agent(bank, round).counter;
    measure_transfer(round, get_result_timeout_us(session), &counter, read).await
}
