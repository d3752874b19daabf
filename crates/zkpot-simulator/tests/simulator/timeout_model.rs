//! An exhaustive check of the durations in rules S7, S8 and B5, which the admission model only orders.
//!
//! There are four validators and one transaction, and time advances in ticks from the deadline. Two
//! validators are prompt, have voted, and share one state. One is faulty and never votes. The last may be
//! slow, busy or paused in any tick, and may need witnesses or an upload. The model
//! shares no code with the validator.

use stateright::{Checker, HasDiscoveries, Model, Property};
use strum::IntoEnumIterator;

type Tick = u8;

const VOTE_TIMEOUT: Tick = 3;
const SUBMITTER_TIMEOUT: Tick = 5;
/// How long a validator waits for pieces.
const RELAY_TIMEOUT: Tick = 2;
/// How many requests of one exchange can each wait for a tick at a slow validator.
const MAX_WAIT_COUNT: Tick = 2;
const SETTLEMENT_INTERVAL: Tick = 24;
/// The last validator's delays end by then, so that the exchange fits before T + S.
const LAST_SLOW_TICK: Tick = 14;

const IS_SAVED: &str = "a submitter that only waits for validators is saved";
const IS_PROMPT: &str = "a submitter alone delays the seal by the submitter timeout";

/// A rule, which an exploration can remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
enum Rule {
    CutoffEndsVotes,
    CutoffEndsNotices,
    AttemptKeepsCutoff,
    OwnDelayMovesCutoff,
    PeerDelayMovesCutoff,
    ShortWaitsMoveCutoff,
    ShortWaitsHaveLimit,
    RelayMovesCutoff,
    PauseIsDelay,
    MissingQuorumIsDelay,
    RenewalWaitsForSuspected,
    RenewalNeedsSuspected,
    RenewalNeedsAnswers,
    RenewDespiteSilence,
    StalledSubmitterListsNoAnswers,
    ProgressListsAnswers,
}

/// What the faulty validator does. It answers no submitter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// It is unsuspected, and has sent `Closed`.
    ClosedEarly,
    Crashed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Submitter {
    /// It takes each step in the tick after the answer.
    Prompt,
    /// It is correct, and takes each step after this many ticks.
    Starved(Tick),
    /// It sends any renewals, notices and attempts, and no certificate.
    Faulty,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    fault: Fault,
    submitter: Submitter,
    /// The conditions that the last validator can be in, besides `Running`.
    slow_conditions: &'static [Condition],
    /// Whether it has left an early handshake unanswered, so that the submitter calls it silent.
    is_silent: bool,
    /// Whether it answers its first request only with `missing_proof`, after the relay's timeout.
    has_lost_pieces: bool,
    expected: &'static str,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Condition {
    #[default]
    Running,
    /// It reads its requests in the next tick, and so is not behind.
    Slow,
    /// It sends heartbeats, and reads no request.
    Busy,
    Paused,
}

/// The exchange with the last validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Exchange {
    #[default]
    OnTimeRequestSent,
    LateRequestSent,
    /// With `late` or `missing_proof`, so that a second request must follow.
    AnsweredLate,
    WitnessesSent,
    Voted,
    CertificateSent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Validator {
    last_behind_at: Tick,
    last_short_wait_at: Tick,
    vote_expiry: Tick,
    notice_expiry: Tick,
    renewal_expiry: Tick,
    is_closed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    now: Tick,
    prompt: Validator,
    last: Validator,
    /// The condition of `last` in the previous tick.
    condition: Condition,
    exchange: Exchange,
    answered_at: Tick,
    /// Whether the prompt validators have sealed, and so ack nothing new.
    is_sealed: bool,
}

/// What the submitter sends in one tick, besides its step of the exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Message {
    Renewal { lists_answers: bool },
    Notice,
    NewAttempt,
}

struct TimeoutModel {
    scenario: Scenario,
    removed_rule: Option<Rule>,
}

impl TimeoutModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Rule B5.
    fn list_messages(&self, state: &State) -> Vec<Option<Message>> {
        let Scenario { submitter, is_silent, .. } = self.scenario;
        let lists_answers = match submitter {
            Submitter::Faulty => {
                let renewal = Message::Renewal { lists_answers: true };
                return vec![None, Some(renewal), Some(Message::Notice), Some(Message::NewAttempt)];
            }
            Submitter::Prompt if is_silent && !self.has_rule(Rule::RenewDespiteSilence) => {
                return vec![None];
            }
            Submitter::Prompt => !is_silent,
            Submitter::Starved(_) if !self.has_rule(Rule::StalledSubmitterListsNoAnswers) => true,
            Submitter::Starved(_) => {
                self.has_rule(Rule::ProgressListsAnswers)
                    && state.now < state.answered_at + VOTE_TIMEOUT
            }
        };
        vec![Some(Message::Renewal { lists_answers })]
    }

    /// Rules S2 and S7.
    fn handle_message(
        &self,
        validator: &mut Validator,
        message: Message,
        suspects: bool,
        now: Tick,
    ) {
        match message {
            Message::Renewal { lists_answers } => {
                if validator.vote_expiry > 0 {
                    validator.vote_expiry = now + VOTE_TIMEOUT;
                }
                if self.has_rule(Rule::RenewalWaitsForSuspected)
                    && (suspects || !self.has_rule(Rule::RenewalNeedsSuspected))
                    && (lists_answers || !self.has_rule(Rule::RenewalNeedsAnswers))
                {
                    validator.renewal_expiry = now + VOTE_TIMEOUT;
                }
            }
            Message::Notice => validator.notice_expiry = now + VOTE_TIMEOUT,
            Message::NewAttempt => {
                validator.vote_expiry = now + VOTE_TIMEOUT;
                if !self.has_rule(Rule::AttemptKeepsCutoff) {
                    validator.last_behind_at = now;
                }
            }
        }
    }

    /// Rules S2 and S7.
    fn may_close(&self, validator: &Validator, now: Tick) -> bool {
        let mut wait_delay = validator.last_short_wait_at.saturating_sub(validator.last_behind_at);
        if self.has_rule(Rule::ShortWaitsHaveLimit) {
            wait_delay = wait_delay.min(MAX_WAIT_COUNT);
        }
        let has_relay = self.scenario.has_lost_pieces && self.has_rule(Rule::RelayMovesCutoff);
        let start = validator.last_behind_at + wait_delay + Tick::from(has_relay) * RELAY_TIMEOUT;
        let cutoff = (start + SUBMITTER_TIMEOUT).max(validator.renewal_expiry);
        let has_ended = |expiry, rule| now >= expiry || (now >= cutoff && self.has_rule(rule));
        has_ended(validator.vote_expiry, Rule::CutoffEndsVotes)
            && has_ended(validator.notice_expiry, Rule::CutoffEndsNotices)
    }

    fn advance_submitter(&self, state: &mut State) {
        let delay = match self.scenario.submitter {
            Submitter::Prompt => 1,
            Submitter::Starved(delay) => delay,
            Submitter::Faulty => return,
        };
        state.exchange = match state.exchange {
            exchange if state.now - state.answered_at < delay => exchange,
            Exchange::AnsweredLate => Exchange::WitnessesSent,
            Exchange::Voted => Exchange::CertificateSent,
            exchange => exchange,
        };
    }

    /// Rule S8. A delay is noticed in its second tick.
    fn report_delays(&self, state: &mut State, condition: Condition) {
        let is_behind = match (state.condition, condition) {
            (Condition::Busy, Condition::Busy | Condition::Running) => true,
            (Condition::Paused, Condition::Busy | Condition::Running) => {
                self.has_rule(Rule::PauseIsDelay)
            }
            _ => false,
        };
        if is_behind && self.has_rule(Rule::OwnDelayMovesCutoff) {
            state.last.last_behind_at = state.now;
        }
        if state.condition == Condition::Slow && self.has_rule(Rule::ShortWaitsMoveCutoff) {
            (state.last.last_short_wait_at, state.prompt.last_short_wait_at) =
                (state.now, state.now);
        }
        let lacks_quorum = self.scenario.fault == Fault::Crashed
            && (state.condition, condition) == (Condition::Paused, Condition::Paused);
        if (is_behind && self.has_rule(Rule::PeerDelayMovesCutoff))
            || (lacks_quorum && self.has_rule(Rule::MissingQuorumIsDelay))
        {
            state.prompt.last_behind_at = state.now;
        }
    }
}

impl Model for TimeoutModel {
    type State = State;
    type Action = (Condition, Option<Message>);

    fn init_states(&self) -> Vec<State> {
        let prompt = Validator { vote_expiry: VOTE_TIMEOUT, ..Validator::default() };
        let exchanges = [Exchange::OnTimeRequestSent, Exchange::LateRequestSent];
        let states = exchanges.map(|exchange| State { prompt, exchange, ..State::default() });
        // The prompt validators may have refused for lack of a quorum, and then have no open vote.
        let refused_state = (self.scenario.fault == Fault::Crashed).then(State::default);
        states.into_iter().chain(refused_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        if state.is_sealed || state.exchange == Exchange::CertificateSent {
            return;
        }
        let may_be_slow = state.now < LAST_SLOW_TICK && state.condition != Condition::Slow;
        let slow_conditions = self.scenario.slow_conditions.iter().filter(|_| may_be_slow);
        for &condition in slow_conditions.chain(&[Condition::Running]) {
            actions
                .extend(self.list_messages(state).into_iter().map(|message| (condition, message)));
        }
    }

    fn next_state(&self, previous: &State, (condition, message): Self::Action) -> Option<State> {
        let (mut state, now) = (*previous, previous.now + 1);
        state.now = now;
        self.advance_submitter(&mut state);
        self.report_delays(&mut state, condition);
        let is_crashed = self.scenario.fault == Fault::Crashed;
        let is_last_suspected =
            (state.condition, condition) == (Condition::Paused, Condition::Paused);
        state.condition = condition;
        if let Some(message) = message {
            self.handle_message(&mut state.prompt, message, is_crashed || is_last_suspected, now);
        }
        if condition == Condition::Running {
            message
                .inspect(|message| self.handle_message(&mut state.last, *message, is_crashed, now));
            match state.exchange {
                Exchange::LateRequestSent
                    if self.scenario.has_lost_pieces && now <= RELAY_TIMEOUT => {}
                Exchange::LateRequestSent => {
                    (state.exchange, state.answered_at) = (Exchange::AnsweredLate, now);
                }
                Exchange::OnTimeRequestSent | Exchange::WitnessesSent => {
                    (state.exchange, state.answered_at) = (Exchange::Voted, now);
                    state.last.vote_expiry = now + VOTE_TIMEOUT;
                }
                _ => {}
            }
        }
        state.prompt.is_closed |= self.may_close(&state.prompt, now);
        state.last.is_closed |= condition != Condition::Paused
            && state.exchange != Exchange::OnTimeRequestSent
            && self.may_close(&state.last, now);
        // Rule S4: without the last validator, only the faulty one can complete the certificate.
        let has_all_closed =
            state.prompt.is_closed && (state.last.is_closed || (is_last_suspected && !is_crashed));
        state.is_sealed = state.exchange != Exchange::CertificateSent
            && (has_all_closed || now >= SETTLEMENT_INTERVAL);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IS_SAVED, |model: &Self, state: &State| {
                model.scenario.expected != IS_SAVED || !state.is_sealed
            }),
            // A starved submitter's only answer comes in the first tick.
            Property::always(IS_PROMPT, |model: &Self, state: &State| {
                model.scenario.expected != IS_PROMPT || state.now <= SUBMITTER_TIMEOUT + 2
            }),
        ]
    }
}

fn list_scenarios() -> Vec<Scenario> {
    use Condition::{Busy, Paused, Slow};
    use Fault::{ClosedEarly, Crashed};
    let build = |fault, submitter, slow_conditions, is_silent, expected| Scenario {
        fault,
        submitter,
        slow_conditions,
        is_silent,
        has_lost_pieces: false,
        expected,
    };
    vec![
        build(ClosedEarly, Submitter::Prompt, &[Busy, Paused][..], false, IS_SAVED),
        build(Crashed, Submitter::Prompt, &[Busy, Paused], false, IS_SAVED),
        build(ClosedEarly, Submitter::Prompt, &[Busy], true, IS_SAVED),
        build(Crashed, Submitter::Prompt, &[Busy, Paused], true, IS_SAVED),
        // Its two steps outlast the submitter timeout, but it makes progress.
        build(Crashed, Submitter::Starved(SUBMITTER_TIMEOUT), &[], false, IS_SAVED),
        // It needs all of the submitter timeout for itself.
        build(ClosedEarly, Submitter::Starved(2), &[Slow], false, IS_SAVED),
        Scenario {
            has_lost_pieces: true,
            ..build(ClosedEarly, Submitter::Starved(2), &[Slow], false, IS_SAVED)
        },
        build(ClosedEarly, Submitter::Faulty, &[Slow], false, IS_PROMPT),
        build(Crashed, Submitter::Starved(Tick::MAX), &[], false, IS_PROMPT),
        build(ClosedEarly, Submitter::Starved(Tick::MAX), &[], false, IS_PROMPT),
        build(ClosedEarly, Submitter::Faulty, &[], false, IS_PROMPT),
    ]
}

/// Returns the last state of a violation, if there is one.
fn find_violation(scenario: Scenario, removed_rule: Option<Rule>) -> Option<State> {
    let checker = TimeoutModel { scenario, removed_rule }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    checker.discovery(scenario.expected).map(|path| *path.last_state())
}

#[test]
fn the_submitter_timeout_bounds_submitters_and_costs_none_a_round_for_a_slow_validator() {
    for scenario in list_scenarios() {
        assert_eq!(find_violation(scenario, None), None, "{scenario:?}");
    }
}

#[test]
fn the_removal_of_any_rule_of_the_submitter_timeout_breaks_a_promise() {
    let is_needed = |rule: &Rule| {
        list_scenarios().into_iter().any(|scenario| find_violation(scenario, Some(*rule)).is_some())
    };
    assert_eq!(Rule::iter().filter(|rule| !is_needed(rule)).collect::<Vec<_>>(), []);
}

/// It cannot be told from a correct one that waits for a paused validator beside a liar.
#[test]
fn a_faulty_submitter_beside_a_crashed_validator_is_not_bounded() {
    let faulty = list_scenarios().pop().expect("the last scenario has the faulty submitter");
    assert!(find_violation(Scenario { fault: Fault::Crashed, ..faulty }, None).is_some());
}
