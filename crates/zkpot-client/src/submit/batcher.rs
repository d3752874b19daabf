//! Collects a processor's concurrent calls into batches, and runs each batch in a task of its own.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use rand::RngExt;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout_at};
use zkpot_ledger::{
    BatchMember, Committee, MAX_BATCH_LENGTH, MAX_MEMBER_COUNT, Round, SecretKey, Signature,
    SignedHeader, Signer, Transaction, TransactionId,
};

use super::driver::Driver;
use super::relay::should_relay;
use super::upload_plan::UploadConditions;
use crate::{
    LedgerReader, ON_TIME_MARGIN, SubmissionMachine, SubmitOptions, SubmitReport, get_time_ms,
};

/// How long a batch collects members after its first. See `journal/batching-submitter.md`.
const BATCH_WINDOW: Duration = Duration::from_millis(25);
/// Replaces it for a batch that would be relayed, and has [`MIN_SPIKE_MEMBER_COUNT`] members by then. Each relayed
/// batch costs a validator a piece from every peer, and in a spike the validators have no time to spare.
const SPIKE_BATCH_WINDOW: Duration = Duration::from_millis(50);
const MIN_SPIKE_MEMBER_COUNT: usize = 10;
/// The upper limit on the interval between two batches that the uplink requires.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(500);
/// With this many batches that lack an outcome, further ones are [`MAX_BATCH_INTERVAL`] apart. A silent
/// validator then has no more notices to keep than it can.
const MAX_UNFINISHED_BATCH_COUNT: usize = 256;
/// Within [`ON_TIME_MARGIN`], the interval between two batches is the remaining time divided by this.
const LATE_WINDOW_DIVISOR: u32 = 8;
/// The lower limit on that interval. A submitter cannot keep up with a batch in each millisecond.
const MIN_LATE_WINDOW: Duration = Duration::from_millis(5);
/// Calls share a batch, and its first call's limits, if their own limits differ by at most this.
const TIMEOUT_TOLERANCE: Duration = Duration::from_millis(250);

/// One call of [`Batcher::submit`].
struct Call {
    transaction: Transaction,
    authorization: Signature,
    report: oneshot::Sender<SubmitReport>,
}

/// A batch that may still take members. Dropping it ends its window.
#[derive(Debug)]
struct OpenBatch {
    round: Round,
    options: SubmitOptions,
    member_ids: Vec<TransactionId>,
    /// The sum of the members' lengths, in bytes.
    length: usize,
    calls: mpsc::UnboundedSender<Call>,
}

#[derive(Debug, Default)]
struct State {
    open_batches: Vec<OpenBatch>,
    /// The end of the newest batch's window.
    last_end_time: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct Batcher {
    /// The submitter key. It is no bank's key, and is never stored, so no other process can collect votes
    /// on this one's batches (rule B4).
    key: Arc<SecretKey>,
    reader: LedgerReader,
    deliveries: watch::Sender<()>,
    /// Each batch holds a reference until all its members have an outcome.
    batch_counter: Arc<()>,
    state: Mutex<State>,
}

impl Batcher {
    pub fn new(reader: LedgerReader, deliveries: watch::Sender<()>) -> Self {
        let (batch_counter, state) = Default::default();
        Self { key: SecretKey::generate().into(), reader, deliveries, batch_counter, state }
    }

    /// Returns whether `transaction` can be a member. One that validators cannot decode would fail the
    /// request of its whole batch.
    pub fn is_batchable(transaction: &Transaction, committee: &Committee) -> bool {
        let decode_header = |bytes: Vec<u8>| borsh::from_slice::<SignedHeader>(&bytes);
        committee.check_batches_admitted().is_ok()
            && borsh::to_vec(&transaction.signed_header).and_then(decode_header).is_ok()
            && BatchMember::measure_length(transaction) <= MAX_BATCH_LENGTH
    }

    /// Adds `transaction` to a batch, and returns its report, or `None` if the batch's runtime has ended.
    pub async fn submit(
        &self,
        sender: &dyn Signer,
        transaction: &Transaction,
        committee: Committee,
        options: &SubmitOptions,
    ) -> Option<SubmitReport> {
        let (start_time, id) = (Instant::now(), transaction.get_header().compute_id());
        let authorization = BatchMember::sign_authorization(sender, id, self.key.get_public_key());
        let (report, receiver) = oneshot::channel();
        let call = Call { transaction: transaction.clone(), authorization, report };
        self.add_call(call, id, committee, options);
        Some(receiver.await.ok()?.move_start(start_time.into_std()))
    }

    fn add_call(
        &self,
        mut call: Call,
        id: TransactionId,
        committee: Committee,
        options: &SubmitOptions,
    ) {
        let (round, length) =
            (committee.get_round(), BatchMember::measure_length(&call.transaction));
        let state = &mut *self.state.lock().expect("the lock is never held across a panic");
        let now = Instant::now();
        state.open_batches.retain(|batch| !batch.calls.is_closed());
        loop {
            let is_suitable = |batch: &OpenBatch| {
                batch.round == round
                    && are_limits_alike(&batch.options, options)
                    && !batch.member_ids.contains(&id)
            };
            let index = state.open_batches.iter().position(is_suitable).unwrap_or_else(|| {
                let deadline_ms = committee.get_configuration().timing.get_deadline_ms(round);
                let remaining = deadline_ms.checked_sub(get_time_ms()).map(Duration::from_millis);
                let conditions =
                    UploadConditions::measure(self.reader.get_connections(), &committee);
                let interval =
                    match Arc::strong_count(&self.batch_counter) > MAX_UNFINISHED_BATCH_COUNT {
                        true => MAX_BATCH_INTERVAL,
                        false => conditions.compute_batch_interval().min(MAX_BATCH_INTERVAL),
                    };
                let elapsed = state.last_end_time.map_or(interval, |time| now.duration_since(time));
                let min_window = interval.saturating_sub(elapsed);
                let end_times = [BATCH_WINDOW, SPIKE_BATCH_WINDOW].map(|window| {
                    plan_window(window.max(min_window), remaining, state.last_end_time, now)
                });
                state.last_end_time = Some(end_times[0]);
                state.open_batches.push(self.open_batch(committee.clone(), options, end_times));
                state.open_batches.len() - 1
            });
            let batch = &mut state.open_batches[index];
            if batch.length + length <= MAX_BATCH_LENGTH {
                let is_new = batch.member_ids.is_empty();
                match batch.calls.send(call) {
                    // Only the end of the runtime closes a batch before its first member.
                    Err(_) if is_new => return,
                    Err(error) => call = error.0,
                    Ok(()) => {
                        batch.member_ids.push(id);
                        batch.length += length;
                        state
                            .open_batches
                            .retain(|batch| batch.member_ids.len() < MAX_MEMBER_COUNT);
                        return;
                    }
                }
            }
            state.open_batches.remove(index);
        }
    }

    fn open_batch(
        &self,
        committee: Committee,
        options: &SubmitOptions,
        end_times: [Instant; 2],
    ) -> OpenBatch {
        let (round, (calls, receiver)) = (committee.get_round(), mpsc::unbounded_channel());
        let task = BatchTask {
            key: Arc::clone(&self.key),
            reader: self.reader.clone(),
            deliveries: self.deliveries.clone(),
            batch_counter: Arc::clone(&self.batch_counter),
            committee,
            options: options.clone(),
        };
        tokio::spawn(async move {
            let calls = task.collect_calls(receiver, end_times).await;
            task.submit_batch(calls).await;
        });
        OpenBatch { round, options: options.clone(), member_ids: Vec::new(), length: 0, calls }
    }
}

/// Returns when a batch that opens at `now` is sent, if the deadline is `remaining` away. The wait makes
/// nothing late that starts [`ON_TIME_MARGIN`] before the deadline. After that, a batch waits only if it
/// closely follows another.
fn plan_window(
    window: Duration,
    remaining: Option<Duration>,
    last_end_time: Option<Instant>,
    now: Instant,
) -> Instant {
    let Some(remaining) = remaining else { return now + window };
    if let Some(slack) = remaining.checked_sub(ON_TIME_MARGIN) {
        return now + slack.min(window);
    }
    let interval = (remaining / LATE_WINDOW_DIVISOR).clamp(MIN_LATE_WINDOW, BATCH_WINDOW);
    last_end_time
        .map_or(now, |time| (time + interval).clamp(now, now + interval.min(remaining / 2)))
}

fn are_limits_alike(first: &SubmitOptions, second: &SubmitOptions) -> bool {
    let is_alike = |limits| match limits {
        (Some(first), Some(second)) => {
            Duration::abs_diff(first, second) <= TIMEOUT_TOLERANCE.min(first.min(second) / 8)
        }
        (first, second) => first == second,
    };
    is_alike((first.timeout, second.timeout))
        && is_alike((first.retry_timeout, second.retry_timeout))
}

/// Adds the calls that arrive until `end_time` or the end of the channel.
async fn receive_calls(
    receiver: &mut mpsc::UnboundedReceiver<Call>,
    calls: &mut Vec<Call>,
    end_time: Instant,
) {
    if end_time > Instant::now() {
        let receive_all = async { while receiver.recv_many(calls, MAX_MEMBER_COUNT).await > 0 {} };
        let _ = timeout_at(end_time, receive_all).await;
    }
}

/// What the task of one batch needs.
struct BatchTask {
    key: Arc<SecretKey>,
    reader: LedgerReader,
    deliveries: watch::Sender<()>,
    batch_counter: Arc<()>,
    committee: Committee,
    options: SubmitOptions,
}

impl BatchTask {
    /// Returns the calls that arrive until the end of the window, and have not been dropped.
    async fn collect_calls(
        &self,
        mut receiver: mpsc::UnboundedReceiver<Call>,
        [end_time, spike_end_time]: [Instant; 2],
    ) -> Vec<Call> {
        let mut calls = Vec::from_iter(receiver.recv().await);
        receive_calls(&mut receiver, &mut calls, end_time).await;
        let proof_length = calls.iter().map(|call| call.transaction.proof.len()).sum();
        if calls.len() >= MIN_SPIKE_MEMBER_COUNT
            && should_relay(self.reader.get_connections(), &self.committee, proof_length)
        {
            receive_calls(&mut receiver, &mut calls, spike_end_time).await;
        }
        receiver.close();
        while receiver.recv_many(&mut calls, MAX_MEMBER_COUNT).await > 0 {}
        calls.retain(|call| !call.report.is_closed());
        calls
    }

    async fn submit_batch(self, calls: Vec<Call>) {
        if calls.is_empty() {
            return;
        }
        let Self { key, reader, deliveries, batch_counter, committee, options } = self;
        let split_call = |call: Call| ((call.transaction, call.authorization), Some(call.report));
        let (members, mut reports): (_, Vec<_>) = calls.into_iter().map(split_call).unzip();
        let (submitter, time_ms, seed) =
            (key.get_public_key(), get_time_ms(), rand::rng().random());
        let machine =
            SubmissionMachine::for_batch(submitter, members, committee, &options, time_ms, seed);
        let machine = machine.expect("a batch has 1 to MAX_MEMBER_COUNT distinct members");
        let (mut driver, mut delivery) = (Driver::new(reader, machine, &options), None);
        while !driver.is_finished() {
            tokio::select! {
                biased;
                Some((index, report)) = driver.obtain_report(&*key, |_| false) => {
                    // The last caller may wait for the deliveries as soon as it has its report.
                    delivery = driver.is_finished().then(|| deliveries.subscribe());
                    reports[index].take().and_then(|sender| sender.send(report).ok());
                }
                index = wait_for_dropped_call(&mut reports) => driver.abandon_member(index),
            }
        }
        drop(batch_counter);
        driver.finish_deliveries().await;
        drop(delivery);
    }
}

/// Removes the sender of a call that has been dropped, and returns its index.
async fn wait_for_dropped_call(reports: &mut [Option<oneshot::Sender<SubmitReport>>]) -> usize {
    poll_fn(|context| {
        let index = reports.iter_mut().position(|report| {
            report.take_if(|sender| sender.poll_closed(context).is_ready()).is_some()
        });
        index.map_or(Poll::Pending, Poll::Ready)
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_in_each_millisecond_makes_few_batches_and_none_crosses_the_margin_or_the_deadline() {
        let (start_time, mut end_times) = (Instant::now(), Vec::<Instant>::new());
        let deadline = start_time + Duration::from_millis(1_010);
        for now in (0..1_010).map(|offset_ms| start_time + Duration::from_millis(offset_ms)) {
            if end_times.last().is_none_or(|time| *time < now) {
                let end_time =
                    plan_window(BATCH_WINDOW, Some(deadline - now), end_times.last().copied(), now);
                let limit = if now + ON_TIME_MARGIN <= deadline {
                    deadline - ON_TIME_MARGIN
                } else {
                    deadline
                };
                assert!(now <= end_time && end_time <= limit, "{:?}", deadline - now);
                end_times.push(end_time);
            }
        }
        assert!(end_times.len() <= 60, "{}", end_times.len());
    }
}
