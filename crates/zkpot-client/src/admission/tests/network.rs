//! Thirty-one scripted validators at a round trip of 80 ms, in virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::claims::{Ack, Vote};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    Attempt, Committee, DirectRequest, DirectResponse, Ed25519, Goal, Progress, Transaction,
};

use crate::admission::{Action, Reply, Request, SubmissionMachine, SubmitOptions};
use crate::{RequestError, SubmitOutcome};

pub const ROUND_TRIP: Duration = Duration::from_millis(80);
const DEADLINE_MS: i64 = 60_000;

/// A request that has reached a validator.
pub struct Call<'a> {
    pub network: &'a Network,
    pub index: usize,
    pub request: &'a Request,
    pub time: Duration,
}

/// A validator's reply, or `None` if it never answers.
pub type CallResult = Option<Result<Reply, RequestError>>;

pub fn return_error(code: ErrorCode) -> CallResult {
    Some(Err(ApiError::new(code, "scripted").into()))
}

pub fn return_progress(progress: Progress) -> CallResult {
    Some(Ok(Reply::Direct(DirectResponse::Progress(progress))))
}

pub fn refuse_connection() -> CallResult {
    Some(Err(RequestError::NotSent("connection refused".to_owned())))
}

impl Call<'_> {
    pub fn is_attempt(&self) -> bool {
        matches!(self.request, Request::Direct(DirectRequest::Attempt { .. }))
    }

    pub fn is_admission(&self) -> bool {
        matches!(self.request, Request::Direct(DirectRequest::Admission(_)))
    }

    /// Answers a probe, and anything else with `result`.
    pub fn answer_with(&self, result: CallResult) -> CallResult {
        if matches!(self.request, Request::Probe(_)) { self.answer_correctly() } else { result }
    }

    pub fn answer_correctly(&self) -> CallResult {
        let Network { consortium, committee, transaction, .. } = self.network;
        let Request::Direct(request) = self.request else { return Some(Ok(Reply::Reachable)) };
        let (key, sender) =
            (&consortium.validator_keys[self.index], transaction.get_header().sender);
        let configuration_hash = committee.get_configuration_hash();
        let transaction_id = request.get_transaction_id();
        return_progress(match request {
            DirectRequest::Attempt { goal: Goal::Vote, token, attempt, .. } => {
                let attempt = attempt.verify(transaction_id, &sender, &Ed25519).unwrap().attempt;
                assert_eq!(attempt.gateway, consortium.settings.validators[self.index].public_key);
                assert_eq!(attempt.boot_id, token.compute_boot_id());
                let direct = Attempt::new_direct(transaction_id, sender, attempt.nonce);
                let claim = Vote { transaction_id, attempt_id: direct.compute_id() };
                let vote = committee.sign_claim(key, claim).unwrap().into_inner();
                Progress::Vote { configuration_hash, vote }
            }
            DirectRequest::Poll { goal: Goal::Vote, .. } => Progress::Pending,
            DirectRequest::Admission(admission) => {
                committee.verify_certificate(admission.certificate.clone()).unwrap();
                let ack = committee.sign_claim(key, Ack { transaction_id }).unwrap().into_inner();
                Progress::Ack { configuration_hash, ack }
            }
            _ => {
                let receipt = consortium.certify_claim(committee, Ack { transaction_id });
                return Some(Ok(Reply::Direct(DirectResponse::Saved(receipt))));
            }
        })
    }
}

pub struct Network {
    pub consortium: TestConsortium,
    pub committee: Committee,
    pub transaction: Transaction,
    pub options: SubmitOptions,
    /// The time from the start to the deadline, by the sender's clock.
    pub remaining_ms: i64,
    /// The sender's outdated committee, which it replaces at the first response.
    pub stale_committee: Option<Committee>,
    /// How long the last validator takes to answer a request other than a probe.
    pub backlog: Duration,
    /// How much longer it takes to answer a probe.
    pub probe_backlog: Duration,
    /// When the round becomes final without the transaction.
    pub absence_time: Option<Duration>,
}

/// A finished submission.
pub struct Run {
    pub machine: SubmissionMachine,
    pub outcome: SubmitOutcome,
    pub outcome_time: Duration,
    pub exit_time: Duration,
    /// The time, the validator's index and the content of each request.
    pub requests: Vec<(Duration, usize, Request)>,
}

impl Run {
    /// Returns the outcome as the command line names it, or the code of its refusal.
    pub fn get_outcome_name(&self) -> &'static str {
        match &self.outcome {
            SubmitOutcome::Saved(_) => "saved",
            SubmitOutcome::Refused(error) => error.code.into(),
            SubmitOutcome::Unreachable(_) => "unreachable",
            SubmitOutcome::Unknown { .. } => "unknown",
        }
    }

    pub fn count_requests(&self, predicate: impl Fn(&DirectRequest) -> bool) -> usize {
        let is_match = |request: &Request| matches!(request, Request::Direct(r) if predicate(r));
        self.requests.iter().filter(|(_, _, request)| is_match(request)).count()
    }
}

impl Network {
    pub fn new(proof_length: usize) -> Self {
        let consortium = TestConsortium::new(1, 31, 1);
        Self {
            committee: Committee::new(1, consortium.build_genesis(), &Ed25519),
            transaction: consortium.sign_submission(0, 1, 90, vec![0; proof_length].into()),
            options: SubmitOptions::default(),
            remaining_ms: 30_000,
            stale_committee: None,
            backlog: Duration::ZERO,
            probe_backlog: Duration::ZERO,
            absence_time: None,
            consortium,
        }
    }

    /// Runs a submission. The replies of one instant arrive in the order of the validators' indexes.
    pub fn run_submission(&self, mut answer: impl FnMut(&Call) -> CallResult) -> Run {
        let committee = self.stale_committee.as_ref().unwrap_or(&self.committee).clone();
        let (transaction, start_ms) = (self.transaction.clone(), DEADLINE_MS - self.remaining_ms);
        let mut machine =
            SubmissionMachine::new(transaction, committee, &self.options, start_ms as u64, [1; 32])
                .unwrap();
        let (mut now, mut finish, mut record_time) = (Duration::ZERO, None, None);
        let (mut replies, mut requests) = (BTreeMap::new(), Vec::new());
        while let Some(action) = match finish {
            None => Some(machine.poll_action(&self.consortium.bank_keys[0], now)),
            Some(_) => machine.poll_delivery(now),
        } {
            match action {
                Action::Send { validator, request } => {
                    let Some(index) = self.committee.find_index(&validator).map(usize::from) else {
                        continue;
                    };
                    let call = Call { network: self, index, request: &request, time: now };
                    let delay = match (&request, index) {
                        // A new connection takes one round trip for TCP and one for TLS.
                        (Request::Probe(_), 30) => 2 * ROUND_TRIP + self.probe_backlog,
                        (Request::Probe(_), _) => 2 * ROUND_TRIP,
                        (_, 30) => ROUND_TRIP + self.backlog,
                        _ => ROUND_TRIP,
                    };
                    replies.extend(answer(&call).map(|r| ((now + delay, index), (validator, r))));
                    requests.push((now, index, request));
                }
                Action::Cancel { validator } => replies.retain(|_, (key, _)| *key != validator),
                Action::ReadRecord => record_time = self.absence_time.map(|time| time.max(now)),
                Action::Finish(outcome) => finish = Some((outcome, now)),
                Action::Wait(time) => {
                    assert!(time > now, "a wait until {time:?} at {now:?}");
                    now = time.min(record_time.unwrap_or(time));
                    if let Some(entry) = replies.first_entry().filter(|e| e.key().0 <= now) {
                        now = entry.key().0;
                        let (validator, result) = entry.remove();
                        if result != Ok(Reply::Reachable) {
                            machine.set_committee(self.committee.clone());
                        }
                        machine.handle_reply(validator, result, now);
                    } else if record_time.take_if(|time| *time == now).is_some() {
                        machine.handle_record(None, now);
                    }
                }
            }
        }
        let (outcome, outcome_time) = finish.unwrap();
        Run { machine, outcome, outcome_time, exit_time: now, requests }
    }
}
