//! Submission with failover: performs the requests that [`Failover`] decides on.

mod failover;
mod policy;
mod report;
#[cfg(test)]
mod simulation;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rand::RngExt;
use rand::seq::SliceRandom;
use zkpot_api::{AdmissionProof, AttemptRequest, Availability, GatewayStatus};
use zkpot_ledger::{
    Attempt, BootId, ChainError, Committee, Header, Nonce, Signer, Transaction, ValidatorIndex,
};

use self::failover::{Action, Failover, Schedule};
pub use self::policy::FailoverPolicy;
pub use self::report::{Answer, AttemptRecord, SubmitOutcome, SubmitReport};
use crate::query::receive_until;
use crate::reads::check_answer;
use crate::{Client, Endpoint, RequestError, get_time_ms, verify_admission};

/// `round_not_open` is retried only if the round opens within this time by the local clock.
const MAX_OPENING_WAIT: Duration = Duration::from_secs(5);

/// Which gateways a submission uses, and how.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SubmitOptions {
    /// The gateway to use if it is live; by default a random one.
    pub preferred_gateway: Option<ValidatorIndex>,
    /// The only gateways that may be used. Empty means all validators of the round.
    pub allowed_gateways: Vec<ValidatorIndex>,
    /// The timing of failover.
    pub policy: FailoverPolicy,
}

/// Why a submission was not started.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SubmitError {
    #[error("gateway index {index} is out of range for {validator_count} validators")]
    UnknownGateway { index: ValidatorIndex, validator_count: usize },
    #[error(transparent)]
    Chain(#[from] ChainError),
}

impl Client {
    /// Sends `transaction` until it is saved, or until f + 1 gateways or all allowed ones have
    /// refused it. `sender` signs the attempts, so it holds the key that signed the transaction.
    ///
    /// The outcome covers this call's attempts alone.
    pub async fn submit(
        &self,
        sender: &dyn Signer,
        transaction: &Transaction,
        options: &SubmitOptions,
    ) -> Result<SubmitReport, SubmitError> {
        let mut submission = Submission {
            client: self,
            sender,
            transaction,
            options,
            attempts: Vec::new(),
            connect_error: None,
        };
        let outcome = loop {
            let committee = self.get_chain().get_committee(transaction.get_header().round)?;
            match submission.run_failover(&committee).await {
                Ok(Some(outcome)) => break outcome,
                Ok(None) => {}
                Err(error) if submission.attempts.is_empty() => return Err(error),
                Err(_) => break SubmitOutcome::from_failures(&submission.attempts, None),
            }
        };
        let (mut attempts, end_time) = (submission.attempts, Instant::now());
        for attempt in attempts.iter_mut().filter(|attempt| attempt.answer == Answer::Cancelled) {
            attempt.end_time = end_time;
        }
        Ok(SubmitReport { outcome, attempts })
    }

    /// Checks that `proof`, an answer of `endpoint`, shows `header` to be saved.
    async fn verify_admission(
        &self,
        endpoint: &Endpoint,
        header: &Header,
        proof: AdmissionProof,
    ) -> Result<AdmissionProof, RequestError> {
        let admitted_header =
            self.verify_answer(endpoint, |chain| verify_admission(chain, &proof)).await?;
        check_answer(admitted_header == header, "the receipt of another transaction")?;
        self.check_retired_admission(header).await?;
        Ok(proof)
    }
}

/// The end of one request.
enum Event {
    Probe { gateway: usize, result: Result<GatewayStatus, RequestError> },
    Attempt { gateway: usize, record_index: usize, result: Result<AdmissionProof, RequestError> },
}

/// One call of [`Client::submit`].
struct Submission<'a> {
    client: &'a Client,
    sender: &'a dyn Signer,
    transaction: &'a Transaction,
    options: &'a SubmitOptions,
    attempts: Vec<AttemptRecord>,
    connect_error: Option<RequestError>,
}

impl<'a> Submission<'a> {
    /// Returns the outcome, or `None` if the round turned out to have another committee.
    async fn run_failover(
        &mut self,
        committee: &Committee,
    ) -> Result<Option<SubmitOutcome>, SubmitError> {
        let (client, policy, start_time) = (self.client, self.options.policy, Instant::now());
        let indexes = order_gateways(self.options, committee.get_validator_count())?;
        let validators = &committee.get_configuration().validators;
        let get_endpoint =
            |gateway: usize| client.get_endpoint(&validators[usize::from(indexes[gateway])]);
        let schedule = compute_schedule(committee, &policy);
        let mut failover =
            Failover::new(policy, schedule, indexes.len(), committee.get_fault_limit());
        let mut requests = FuturesUnordered::new();
        let mut in_flight_count = 0;
        loop {
            let configuration_hash = client.get_configuration(committee.get_round()).get_hash();
            if in_flight_count == 0 && configuration_hash != committee.get_configuration_hash() {
                return Ok(None);
            }
            let wait_end_time = match failover.poll_action(start_time.elapsed()) {
                Action::Probe { gateway } => {
                    let endpoint = get_endpoint(gateway);
                    let probe = async move {
                        Event::Probe { gateway, result: client.probe_validator(&endpoint).await }
                    };
                    requests.push(probe.boxed());
                    continue;
                }
                Action::Attempt { gateway, boot_id } => {
                    let endpoint = get_endpoint(gateway);
                    requests.push(self.start_attempt(gateway, indexes[gateway], endpoint, boot_id));
                    in_flight_count += 1;
                    continue;
                }
                Action::Wait(end_time) => end_time.map(|offset| (start_time + offset).into()),
                Action::Finish => {
                    let connect_error = self.connect_error.take();
                    return Ok(Some(SubmitOutcome::from_failures(&self.attempts, connect_error)));
                }
            };
            if let Some(end_time) = wait_end_time.filter(|_| requests.is_empty()) {
                tokio::time::sleep_until(end_time).await;
            }
            // Every answer that has arrived is handled before the next decision.
            let mut next_event = receive_until(&mut requests, wait_end_time).await;
            while let Some(event) = next_event {
                in_flight_count -= usize::from(matches!(event, Event::Attempt { .. }));
                if let Some(proof) = self.handle_event(event, &mut failover, start_time.elapsed()) {
                    return Ok(Some(SubmitOutcome::Saved(proof)));
                }
                next_event = requests.next().now_or_never().flatten();
            }
        }
    }

    fn start_attempt(
        &mut self,
        gateway: usize,
        validator_index: ValidatorIndex,
        endpoint: Arc<Endpoint>,
        boot_id: BootId,
    ) -> BoxFuture<'a, Event> {
        let (client, header) = (self.client, self.transaction.get_header());
        let attempt = Attempt {
            transaction_id: header.compute_id(),
            gateway: endpoint.get_validator().public_key,
            boot_id,
            nonce: Nonce(rand::rng().random()),
        };
        let request = AttemptRequest {
            attempt: attempt.sign(self.sender),
            transaction: self.transaction.clone(),
        };
        let (record_index, start_time) = (self.attempts.len(), Instant::now());
        self.attempts.push(AttemptRecord {
            gateway: validator_index,
            attempt_id: attempt.compute_id(),
            start_time,
            end_time: start_time,
            answer: Answer::Cancelled,
        });
        let timeout = self.options.policy.attempt_timeout;
        let exchange = async move {
            let proof = endpoint.send_attempt(&request, timeout).await?;
            client.verify_admission(&endpoint, header, proof).await
        };
        exchange.map(move |result| Event::Attempt { gateway, record_index, result }).boxed()
    }

    /// A gateway without the open round's benchmark is ready for any transaction that needs none.
    fn adjust_availability(&self, status: GatewayStatus) -> GatewayStatus {
        let header = self.transaction.get_header();
        let needs_benchmark =
            header.get_submission().is_some() && header.round >= status.open_round;
        if status.availability == Availability::NoBenchmark && !needs_benchmark {
            return GatewayStatus { availability: Availability::Ready, ..status };
        }
        status
    }

    /// Records `event`, and returns the evidence if it shows the transaction to be saved.
    fn handle_event(
        &mut self,
        event: Event,
        failover: &mut Failover,
        now: Duration,
    ) -> Option<AdmissionProof> {
        match event {
            Event::Probe { gateway, result } => {
                let status = result.as_ref().ok().map(|status| self.adjust_availability(*status));
                failover.handle_probe(gateway, status, now);
                self.connect_error = result.err().or(self.connect_error.take());
                None
            }
            Event::Attempt { gateway, record_index, result } => {
                let record = &mut self.attempts[record_index];
                record.end_time = Instant::now();
                record.answer =
                    result.as_ref().map_or_else(|e| e.clone().into(), |_| Answer::Saved);
                let refusal = match &record.answer {
                    Answer::Refused(error) => Some(error.code),
                    _ => None,
                };
                failover.handle_failure(gateway, refusal);
                result.ok()
            }
        }
    }
}

/// Returns the allowed gateways: the preferred one, then the others in random order.
fn order_gateways(
    options: &SubmitOptions,
    validator_count: usize,
) -> Result<Vec<ValidatorIndex>, SubmitError> {
    let allowed = &options.allowed_gateways;
    if let Some(&index) = allowed.iter().find(|index| usize::from(**index) >= validator_count) {
        return Err(SubmitError::UnknownGateway { index, validator_count });
    }
    let is_allowed = |index: &ValidatorIndex| allowed.is_empty() || allowed.contains(index);
    let mut indexes: Vec<_> = (0..).take(validator_count).filter(is_allowed).collect();
    indexes.shuffle(&mut rand::rng());
    indexes.sort_by_key(|index| Some(*index) != options.preferred_gateway);
    Ok(indexes)
}

fn compute_schedule(committee: &Committee, policy: &FailoverPolicy) -> Schedule {
    let (timing, round) = (committee.get_configuration().timing, committee.get_round());
    let get_time_until_deadline =
        |round| Duration::from_millis(timing.get_deadline_ms(round).saturating_sub(get_time_ms()));
    let deadline = get_time_until_deadline(round);
    let retry_end_time = if get_time_until_deadline(round - 1) > MAX_OPENING_WAIT {
        Duration::ZERO
    } else {
        policy.retry_timeout.map_or(deadline, |timeout| timeout.min(deadline))
    };
    Schedule { deadline, retry_end_time }
}
