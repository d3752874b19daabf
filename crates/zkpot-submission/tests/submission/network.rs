//! Thirty-one scripted validators at a round trip of 80 ms, in virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::claims::{Ack, UnverifiedVote};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    BatchVote, Committee, DirectRequest, DirectResponse, Ed25519, MemberSet, Progress, Signer,
    Transaction,
};
use zkpot_submission::{
    Action, Event, RequestError, RequestKind, SubmissionMachine, SubmitOptions, SubmitOutcome,
};

pub const ROUND_TRIP: Duration = Duration::from_millis(80);
const DEADLINE_MS: i64 = 60_000;

/// A connection or a request that has reached a validator.
pub struct Call<'a> {
    pub network: &'a Network,
    pub index: usize,
    /// `None` for a new connection.
    pub request: Option<&'a DirectRequest>,
    pub time: Duration,
}

/// What the sender observes, each with the validator's processing time.
pub type Events = Vec<(Duration, Event)>;

pub fn refuse_connection() -> Events {
    vec![(Duration::ZERO, Event::Closed(RequestError::NotSent("connection refused".to_owned())))]
}

pub fn reset_connection() -> Events {
    vec![(Duration::ZERO, Event::Closed(RequestError::Unanswered("reset".to_owned())))]
}

pub fn delay_events(delay: Duration, events: Events) -> Events {
    events.into_iter().map(|(time, event)| (time + delay, event)).collect()
}

pub fn is_vote_request(request: &DirectRequest) -> bool {
    matches!(request, DirectRequest::Vote(_))
}

pub fn is_admission(request: &DirectRequest) -> bool {
    matches!(request, DirectRequest::Admission(_))
}

pub fn has_witnesses(request: &DirectRequest) -> bool {
    matches!(request, DirectRequest::Vote(request) if !request.witnesses.is_empty())
}

impl Call<'_> {
    /// Accepts a connection, and answers a request with `events`.
    pub fn answer_with(&self, events: Events) -> Events {
        if self.request.is_some() { events } else { vec![(Duration::ZERO, Event::Connected)] }
    }

    pub fn return_response(&self, result: Result<DirectResponse, ApiError>) -> Events {
        let kind = self.request.and_then(RequestKind::from_request);
        self.answer_with(Vec::from_iter(kind.map(|k| (Duration::ZERO, Event::Response(k, result)))))
    }

    pub fn return_error(&self, code: ErrorCode) -> Events {
        self.return_response(Err(ApiError::new(code, "scripted")))
    }

    pub fn return_progress(&self, progress: Progress) -> Events {
        self.return_response(Ok(DirectResponse::Progress(progress)))
    }

    pub fn answer_correctly(&self) -> Events {
        let Network { consortium, committee, .. } = self.network;
        let key = &consortium.validator_keys[self.index];
        let configuration_hash = committee.get_configuration_hash();
        self.return_progress(match self.request {
            Some(DirectRequest::Vote(request)) => {
                let claim = request.compute_attempt().compute_claim();
                let mut signatures = vec![request.extract_signature()];
                if !request.witnesses.is_empty() {
                    let votes = Vec::from_iter(request.witnesses.iter().copied().map(Into::into));
                    let witnesses = BatchVote::extract_witnesses(&votes, committee, &claim.into());
                    signatures.extend(witnesses.unwrap().0);
                }
                assert!(committee.get_scheme().are_all_valid(&signatures));
                assert_eq!(
                    request.validator,
                    consortium.settings.validators[self.index].public_key
                );
                let vote = committee.sign_claim(key, claim).unwrap().into_inner();
                Progress::Vote { configuration_hash, vote }
            }
            Some(DirectRequest::Admission(admission)) => {
                admission.certificate.clone().verify(committee, &Ed25519).unwrap();
                let claim = Ack { transaction_id: admission.header.compute_id() };
                let ack = committee.sign_claim(key, claim).unwrap().into_inner();
                Progress::Ack { configuration_hash, ack }
            }
            _ => Progress::Pending,
        })
    }

    /// Votes at once, and again with its verdict after `verification_time`.
    pub fn vote_before_verdict(&self, verification_time: Duration) -> Events {
        let Some(DirectRequest::Vote(request)) = self.request else {
            return self.answer_correctly();
        };
        let Network { consortium, committee, .. } = self.network;
        let claim = UnverifiedVote(request.compute_attempt().compute_claim());
        let vote = committee.sign_claim(&consortium.validator_keys[self.index], claim);
        let first = self.return_progress(Progress::UnverifiedVote {
            configuration_hash: committee.get_configuration_hash(),
            vote: vote.unwrap().into_inner(),
        });
        [first, delay_events(verification_time, self.answer_correctly())].concat()
    }

    /// Answers as a correct validator whose deadline has passed.
    pub fn require_witnesses(&self) -> Events {
        if self.request.is_some_and(|request| is_vote_request(request) && !has_witnesses(request)) {
            self.return_error(ErrorCode::Late)
        } else {
            self.answer_correctly()
        }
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
    /// When the round becomes final without the transaction.
    pub absence_time: Option<Duration>,
}

/// A finished submission.
pub struct Run {
    /// The outcome of the member at index 0.
    pub outcome: SubmitOutcome,
    pub outcome_time: Duration,
    /// Each member's outcome, and when it was reported.
    pub outcomes: Vec<(SubmitOutcome, Duration)>,
    pub exit_time: Duration,
    /// The time, the validator's index and the content of each request.
    pub requests: Vec<(Duration, usize, DirectRequest)>,
}

/// Returns `outcome` as the command line names it, or the code of its refusal.
pub fn get_outcome_name(outcome: &SubmitOutcome) -> &'static str {
    match outcome {
        SubmitOutcome::Saved(_) => "saved",
        SubmitOutcome::Refused(error) => error.code.into(),
        SubmitOutcome::Unreachable(_) => "unreachable",
        SubmitOutcome::Unknown { .. } => "unknown",
    }
}

impl Run {
    pub fn get_outcome_name(&self) -> &'static str {
        get_outcome_name(&self.outcome)
    }

    pub fn count_requests(&self, predicate: impl Fn(&DirectRequest) -> bool) -> usize {
        self.requests.iter().filter(|(_, _, request)| predicate(request)).count()
    }
}

impl Network {
    pub fn new(rules_version: u32) -> Self {
        let mut consortium = TestConsortium::new(1, 31, 1);
        consortium.settings.rules_version = rules_version;
        Self {
            committee: Committee::new(1, consortium.build_genesis(), &Ed25519),
            transaction: consortium.sign_submission(0, 1, 90, vec![0; 12_500].into()),
            options: SubmitOptions::default(),
            remaining_ms: 30_000,
            stale_committee: None,
            absence_time: None,
            consortium,
        }
    }

    /// Returns the Unix time at which a submission starts.
    pub fn get_start_time_ms(&self) -> u64 {
        (DEADLINE_MS - self.remaining_ms) as u64
    }

    pub fn run_submission(&self, answer: impl FnMut(&Call) -> Events) -> Run {
        let committee = self.stale_committee.as_ref().unwrap_or(&self.committee).clone();
        let (transaction, start_ms) = (self.transaction.clone(), self.get_start_time_ms());
        let machine =
            SubmissionMachine::new(transaction, committee, &self.options, start_ms, [1; 32]);
        self.run_machine(machine, &self.consortium.bank_keys[0], answer)
    }

    /// Runs `machine`. The events of one instant arrive in the order of the validators' indexes.
    pub fn run_machine(
        &self,
        mut machine: SubmissionMachine,
        submitter: &dyn Signer,
        mut answer: impl FnMut(&Call) -> Events,
    ) -> Run {
        let (mut now, mut outcomes, mut record_time) = (Duration::ZERO, BTreeMap::new(), None);
        let mut awaiting_record = MemberSet::EMPTY;
        let (mut events, mut requests) = (BTreeMap::<(Duration, _, _), _>::new(), Vec::new());
        while let Some(action) = match machine.is_finished() {
            false => Some(machine.poll_action(submitter, now)),
            true => machine.poll_delivery(now),
        } {
            let (validator, request) = match action {
                Action::Connect { validator, .. } => (validator, None),
                Action::Send { validator, request } => (validator, Some(request)),
                Action::Disconnect { validator } => {
                    events.retain(|_, (key, _)| *key != validator);
                    continue;
                }
                Action::ReadRecord(members) => {
                    awaiting_record |= members;
                    record_time = self.absence_time.map(|time| time.max(now));
                    continue;
                }
                Action::Finish { member_index, outcome } => {
                    assert_eq!(outcomes.insert(member_index, (outcome, now)), None);
                    continue;
                }
                Action::Wait(time) => {
                    assert!(time > now, "a wait until {time:?} at {now:?}");
                    now = time.min(record_time.unwrap_or(time));
                    if let Some(entry) = events.first_entry().filter(|e| e.key().0 <= now) {
                        now = entry.key().0;
                        let (validator, event) = entry.remove();
                        if event != Event::Connected {
                            machine.set_committee(self.committee.clone());
                        }
                        machine.handle_event(validator, event, now);
                    } else if record_time.take_if(|time| *time == now).is_some() {
                        awaiting_record
                            .iter()
                            .for_each(|index| machine.handle_record(index, None, now));
                    }
                    continue;
                }
            };
            let Some(index) = self.committee.find_index(&validator).map(usize::from) else {
                continue;
            };
            // A new connection takes one round trip for TCP and one for TLS.
            let arrival_time = now + ROUND_TRIP * if request.is_some() { 1 } else { 2 };
            let call = Call { network: self, index, request: request.as_ref(), time: now };
            for (position, (delay, event)) in answer(&call).into_iter().enumerate() {
                events.insert(
                    (arrival_time + delay, index, (requests.len(), position)),
                    (validator, event),
                );
            }
            requests.extend(request.map(|request| (now, index, request)));
        }
        let outcomes = Vec::from_iter(outcomes.into_values());
        let (outcome, outcome_time) = outcomes[0].clone();
        Run { outcome, outcome_time, outcomes, exit_time: now, requests }
    }
}
