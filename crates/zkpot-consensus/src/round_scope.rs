//! The facts of one active round that never change, and its outputs.

use std::sync::Arc;
use std::time::Duration;

use zkpot_ledger::{Committee, PublicKey, Round, RoundContext};

use crate::checker::RoundChecker;
use crate::context::Context;
use crate::message::{Message, RoundMessage};
use crate::refusal::Refusal;
use crate::storage::{JournalEntry, Write};
use crate::timer::Timer;
use crate::timestamp::{Timestamp, convert_to_ms};

pub(crate) struct RoundScope {
    pub rules: Arc<RoundContext>,
    pub checker: Arc<RoundChecker>,
    /// The committee's keys, by validator index.
    pub validators: Vec<PublicKey>,
    /// The committee's keys without this validator's.
    pub peers: Vec<PublicKey>,
}

impl RoundScope {
    pub fn new(rules: Arc<RoundContext>, context: &Context) -> Self {
        let validators = rules.get_configuration().validators.iter().map(|entry| entry.public_key);
        Self {
            peers: validators.clone().filter(|key| *key != context.own_key).collect(),
            validators: validators.collect(),
            checker: context.checker.open_round(Arc::clone(&rules)),
            rules,
        }
    }

    pub fn get_round(&self) -> Round {
        self.rules.get_round()
    }

    pub fn get_committee(&self) -> &Committee {
        self.rules.get_committee()
    }

    pub fn get_quorum_size(&self) -> usize {
        self.get_committee().get_quorum_size()
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.rules.get_deadline_ms()
    }

    /// Returns whether `arrival` precedes the deadline plus `max_clock_skew` (rule A2).
    pub fn is_within_skew(&self, arrival: Timestamp, context: &Context) -> bool {
        let skew_ms = convert_to_ms(context.parameters.max_clock_skew);
        context.clock.remove_jump(arrival).wall_ms < self.get_deadline_ms().saturating_add(skew_ms)
    }

    /// Returns whether a correct validator may have voted in this round by the wall time `wall_ms`.
    pub fn has_opened_by(&self, wall_ms: u64, context: &Context) -> bool {
        let opening_ms =
            self.rules.get_configuration().timing.get_deadline_ms(self.get_round() - 1);
        wall_ms.saturating_add(convert_to_ms(context.parameters.max_clock_skew)) >= opening_ms
    }

    /// Returns whether the deadline is ahead by at most `max_clock_skew`, and then sets its timer. The
    /// own clock may be the right one, so the round must not become final here yet (rule S1).
    pub fn wait_for_own_deadline(&self, context: &mut Context) -> bool {
        let lead_ms = self.get_deadline_ms().saturating_sub(context.clock.get_wall_ms());
        let is_waiting = (1..=convert_to_ms(context.parameters.max_clock_skew)).contains(&lead_ms);
        if is_waiting {
            let deadline = context.clock.get_time() + Duration::from_millis(lead_ms);
            context.clock.set_timer(Timer::Deadline, deadline);
        }
        is_waiting
    }

    pub fn is_in_committee(&self) -> bool {
        self.peers.len() < self.validators.len()
    }

    pub fn check_member(&self) -> Result<(), Refusal> {
        self.is_in_committee().then_some(()).ok_or(Refusal::NotMember { round: self.get_round() })
    }

    pub fn can_sign(&self, context: &Context) -> bool {
        self.is_in_committee() && context.has_recovered(self.get_round())
    }

    /// Returns whether to wait for the validator `key` in this round.
    pub fn is_active(&self, key: &PublicKey, context: &Context) -> bool {
        !context.peers.is_suspected(key) && !context.peers.is_lagging(key, self.get_round())
    }

    /// Returns whether the validators that `is_counted` accepts are a quorum.
    pub fn is_quorum(&self, is_counted: impl Fn(&PublicKey) -> bool) -> bool {
        self.count_validators(is_counted) >= self.get_quorum_size()
    }

    /// Returns whether this validator is in the committee, and with those it does not suspect a
    /// quorum.
    pub fn has_quorum(&self, context: &Context) -> bool {
        self.is_in_committee() && self.is_quorum(|key| !context.peers.is_suspected(key))
    }

    /// Refuses if too many validators have been suspected for longer than `quorum_grace_period`.
    pub fn check_quorum(&self, context: &Context) -> Result<(), Refusal> {
        if self.is_quorum(|key| context.may_answer(key)) {
            return Ok(());
        }
        let actual = self.count_validators(|key| !context.peers.is_suspected(key));
        Err(Refusal::NoQuorum { expected: self.get_quorum_size(), actual })
    }

    /// Sends a message that promises nothing about this validator's disk.
    pub fn send_message(
        &self,
        recipients: &[PublicKey],
        message: RoundMessage,
        context: &mut Context,
    ) {
        let message = Message::Round(self.get_round(), message);
        context.effects.send_message(recipients.iter().copied(), message);
    }

    /// Sends a message once every earlier write is durable (rule D1).
    pub fn send_when_durable(
        &self,
        recipients: &[PublicKey],
        message: RoundMessage,
        context: &mut Context,
    ) {
        let message = Message::Round(self.get_round(), message);
        context.effects.send_when_durable(recipients.iter().copied(), message);
    }

    pub fn write_journal(&self, entry: JournalEntry, context: &mut Context) {
        context.effects.queue_write(Write::Journal(self.get_round(), entry));
    }

    pub fn count_validators(&self, is_counted: impl Fn(&PublicKey) -> bool) -> usize {
        self.validators.iter().filter(|key| is_counted(key)).count()
    }
}
