//! The queue of effects, and the one place that holds outputs back until writes are durable.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use zkpot_ledger::{Batch, MemberSet, PublicKey, Round, Transaction, TransactionId};

use crate::clock::LatencyEstimate;
use crate::{
    Effect, HistoryCoverage, Message, ReportingState, RequestId, Response, ResponseDraft, Verdict,
    Write,
};

/// Beyond this many held outputs the disk has stalled, and further messages count as lost.
const MAX_HELD_COUNT: usize = 1 << 16;

/// An input that the replica gives itself.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub(crate) enum LocalEvent {
    /// A message to itself. Its own votes thus count no earlier than its peers can see them.
    Message(Message),
    /// A verdict that needs no verifier.
    Verdict(TransactionId, Verdict),
    /// A quorum has admitted this transaction after its proof was found invalid. The content is given
    /// if it is held but not stored.
    InvalidAdmission(Round, TransactionId, Option<Transaction>),
    /// A vote for these members of the batch has been released to its submitter. The replica got the
    /// request at this monotonic time.
    VoteSent(Round, Batch, MemberSet, Duration),
    /// The record of this round is durable.
    RecordStored(Round),
    /// This reporting state is durable.
    ReportingStateStored(ReportingState),
    /// The writes that lead to this coverage are durable.
    CoverageStored(HistoryCoverage),
    /// The transactions that were missing at the end of recovery are durable, unless they are lost.
    AwaitedTransactionsStored,
}

#[derive(Debug)]
enum Output {
    Effect(Effect),
    Local(LocalEvent),
}

#[derive(Debug)]
pub(crate) struct EffectQueue {
    own_key: PublicKey,
    effects: VecDeque<Effect>,
    local_events: VecDeque<LocalEvent>,
    /// The outputs that wait for the batch that the host is writing, if there is one.
    held_for_current_batch: Option<Vec<Output>>,
    current_batch_started_at: Duration,
    write_latency: LatencyEstimate,
    last_batch_duration: Duration,
    next_batch: Vec<Write>,
    held_for_next_batch: Vec<Output>,
}

impl EffectQueue {
    pub fn new(own_key: PublicKey) -> Self {
        Self {
            own_key,
            effects: VecDeque::new(),
            local_events: VecDeque::new(),
            held_for_current_batch: None,
            current_batch_started_at: Duration::ZERO,
            write_latency: LatencyEstimate::default(),
            last_batch_duration: Duration::ZERO,
            next_batch: Vec::new(),
            held_for_next_batch: Vec::new(),
        }
    }

    pub fn emit_effect(&mut self, effect: Effect) {
        self.effects.push_back(effect);
    }

    pub fn queue_write(&mut self, write: Write) {
        self.next_batch.push(write);
    }

    /// Sends a message that promises nothing about this validator's disk.
    pub fn send_message(
        &mut self,
        recipients: impl IntoIterator<Item = PublicKey>,
        message: Message,
    ) {
        self.build_outputs(recipients, message).for_each(|output| self.release_output(output));
    }

    /// Sends a message once every earlier write is durable (rule D1).
    pub fn send_when_durable(
        &mut self,
        recipients: impl IntoIterator<Item = PublicKey>,
        message: Message,
    ) {
        let has_capacity = self.has_capacity();
        // Nothing resends a message to this validator itself, and peers cannot multiply those.
        let is_kept = |output: &Output| has_capacity || matches!(output, Output::Local(_));
        let outputs = self.build_outputs(recipients, message).filter(is_kept);
        outputs.for_each(|output| self.hold_output(output));
    }

    /// Responds once every earlier write is durable (rule D1), or with `Unknown` if the disk has
    /// stalled.
    pub fn respond_when_durable(&mut self, request_id: RequestId, response: ResponseDraft) {
        if self.has_capacity() {
            self.hold_output(Output::Effect(Effect::Respond(request_id, response)));
        } else {
            self.emit_effect(Effect::Respond(request_id, Response::Unknown.into()));
        }
    }

    /// Delivers `event` to the replica after the current input.
    pub fn notify_replica(&mut self, event: LocalEvent) {
        self.local_events.push_back(event);
    }

    /// Delivers `event` to the replica once every earlier write is durable.
    pub fn notify_when_durable(&mut self, event: LocalEvent) {
        self.hold_output(Output::Local(event));
    }

    /// Emits `effect` once all writes so far are durable.
    pub fn emit_when_durable(&mut self, effect: Effect) {
        self.hold_output(Output::Effect(effect));
    }

    /// Returns when the host began the batch that it is writing, if there is one.
    pub fn get_write_start(&self) -> Option<Duration> {
        self.held_for_current_batch.as_ref().map(|_| self.current_batch_started_at)
    }

    pub fn get_write_latency(&self) -> Duration {
        self.write_latency.get().unwrap_or_default()
    }

    /// Returns the duration of the last batch, or the age of the current one if that is longer.
    pub fn measure_recent_write_latency(&self, now: Duration) -> Duration {
        let age = self.get_write_start().map_or(Duration::ZERO, |start| now - start);
        age.max(self.last_batch_duration)
    }

    pub fn handle_write_completed(&mut self, now: Duration) {
        self.last_batch_duration = now - self.current_batch_started_at;
        self.write_latency.add_sample(self.last_batch_duration);
        for output in self.held_for_current_batch.take().into_iter().flatten() {
            self.release_output(output);
        }
    }

    pub fn has_local_event(&self) -> bool {
        !self.local_events.is_empty()
    }

    pub fn poll_local_event(&mut self) -> Option<LocalEvent> {
        self.local_events.pop_front()
    }

    pub fn poll_effect(&mut self, now: Duration) -> Option<Effect> {
        self.effects.pop_front().or_else(|| {
            let can_write = self.held_for_current_batch.is_none() && !self.next_batch.is_empty();
            can_write.then(|| {
                self.current_batch_started_at = now;
                self.held_for_current_batch = Some(mem::take(&mut self.held_for_next_batch));
                Effect::Write(mem::take(&mut self.next_batch))
            })
        })
    }

    /// Returns false while the disk has stalled for so long that no more outputs are held.
    pub fn has_capacity(&self) -> bool {
        let current_count = self.held_for_current_batch.as_ref().map_or(0, Vec::len);
        current_count + self.held_for_next_batch.len() < MAX_HELD_COUNT
    }

    fn build_outputs<I: IntoIterator<Item = PublicKey>>(
        &self,
        recipients: I,
        message: Message,
    ) -> impl Iterator<Item = Output> + use<I> {
        let (own, peers): (Vec<_>, Vec<_>) =
            recipients.into_iter().partition(|key| *key == self.own_key);
        let local = own.first().map(|_| Output::Local(LocalEvent::Message(message.clone())));
        let remote = (!peers.is_empty()).then_some(Output::Effect(Effect::Send(peers, message)));
        remote.into_iter().chain(local)
    }

    fn hold_output(&mut self, output: Output) {
        if !self.next_batch.is_empty() {
            self.held_for_next_batch.push(output);
        } else if let Some(held) = &mut self.held_for_current_batch {
            held.push(output);
        } else {
            self.release_output(output);
        }
    }

    fn release_output(&mut self, output: Output) {
        match output {
            Output::Effect(effect) => self.effects.push_back(effect),
            Output::Local(event) => self.local_events.push_back(event),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nothing resends a validator's ballots to itself, and with exactly a quorum up each counts.
    #[test]
    fn a_full_queue_keeps_the_messages_to_the_validator_itself() {
        let (own_key, peer) = (PublicKey([0; 32]), PublicKey([1; 32]));
        let mut effects = EffectQueue::new(own_key);
        effects.queue_write(Write::ReportingState(ReportingState::default()));
        for _ in 0..MAX_HELD_COUNT {
            effects.send_when_durable([peer], Message::RecordRequest(1));
        }
        effects.send_when_durable([own_key, peer], Message::RecordRequest(2));
        assert!(matches!(effects.poll_effect(Duration::ZERO), Some(Effect::Write(_))));
        effects.handle_write_completed(Duration::ZERO);
        assert!(effects.has_local_event());
        assert_eq!(effects.effects.len(), MAX_HELD_COUNT);
    }
}
