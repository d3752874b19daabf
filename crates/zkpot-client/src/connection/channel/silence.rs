//! What a channel does as time passes: pings, reconnections, and the spare of a silent stream.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::Instant;
use zkpot_api::ErrorCode;
use zkpot_submission::RequestKind;

use super::repetitions::{Repetitions, Step};
use super::stream::{Stream, StreamEvent};
use super::task::{Task, draw_reconnect_delay};
use super::{LinkId, Usage};
use crate::RequestError;
use crate::connection::pings::PingKind;
use crate::connection::transport::{Frame, Response};

/// A stream that has been silent for this long gets its spare as soon as something new needs it. A
/// firewall may have dropped it, and a new one costs only two round trips.
pub(crate) const MAX_REUSABLE_SILENCE: Duration = Duration::from_secs(2);
/// Within this time of a deadline, bytes that are sent now may arrive after it by the validator's clock.
pub(super) const DEADLINE_MARGIN: Duration = Duration::from_secs(2);
/// The silence after which a stream that something waits for gets a spare. It gets a ping after three
/// quarters of it.
const SPARE_DELAY: Duration = Duration::from_secs(4);
/// That delay doubles this many times while the validator answers only the pings.
const MAX_SPARE_DELAY_DOUBLINGS: u32 = 2;
/// The same delay if nothing waits for the stream.
const IDLE_SPARE_DELAY: Duration = Duration::from_secs(10);
/// Both delays if the other end's kernel acknowledges the bytes. The validator is then slow or paused,
/// unless a load balancer has lost its own connection to it.
const DELIVERED_SPARE_DELAYS: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(90)];
/// A spare that is silent too is replaced after twice the silence before it, within these limits.
const MIN_SPARE_LIFETIME: Duration = Duration::from_secs(20);
const MAX_SPARE_LIFETIME: Duration = Duration::from_secs(160);
/// During a silence the task wakes at this interval, which shows the clock how starved it is.
const SILENCE_TICK: Duration = Duration::from_secs(1);
/// The streams that concurrent attempts have added close after this time without a link.
const EXTRA_STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// While links use its other streams, a shared channel reconnects a stream after this time.
const EXTRA_STREAM_RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// Later than every timer.
const MAX_SLEEP_DURATION: Duration = Duration::from_secs(3_600);

/// A second connection beside a silent stream, which stays open.
pub(super) struct Spare {
    pub slot_index: usize,
    pub stream: Stream,
    end_time: Duration,
    /// Whether the silence began with the requests that it would repeat, which may only be slow to upload.
    needs_trial: bool,
    has_repetition: bool,
}

/// The result of checking a timer.
pub(super) enum Timer {
    Fired,
    Due(Duration),
    Unset,
}

impl Task {
    /// Acts on the timers that are due, and returns whether another pass may make progress.
    pub fn poll_timers(&mut self, context: &mut Context<'_>) -> bool {
        let mut wake_time = self.now + MAX_SLEEP_DURATION;
        let mut has_fired = |timer| match timer {
            Timer::Fired => true,
            Timer::Due(time) => {
                wake_time = wake_time.min(time);
                false
            }
            Timer::Unset => false,
        };
        has_fired(self.check_extra_streams())
            || has_fired(self.check_reconnections())
            || has_fired(self.check_waiting_notices())
            || has_fired(self.check_spare(context))
            || (0..self.slots.len()).any(|index| {
                has_fired(self.check_handshake(index))
                    || has_fired(self.check_padding(index))
                    || has_fired(self.check_ping(index))
                    || has_fired(self.check_silence(index, context))
            })
            || self.clock.poll_timer(context, wake_time).is_ready()
    }

    pub fn poll_reconnections(&mut self) {
        while let Timer::Fired = self.check_reconnections() {}
    }

    fn check_extra_streams(&mut self) -> Timer {
        if self.slots.len() == 1 || self.usage != Usage::Single || !self.is_unused() {
            return Timer::Unset;
        }
        let time = self.last_detach_time + EXTRA_STREAM_IDLE_TIMEOUT;
        if self.now < time {
            return Timer::Due(time);
        }
        self.slots.truncate(1);
        self.publish_streams();
        self.spare.take_if(|spare| spare.slot_index > 0);
        Timer::Fired
    }

    fn check_reconnections(&mut self) -> Timer {
        let is_needed = self.is_shared()
            && !self.links.is_empty()
            && self.iterate_streams().any(Stream::is_open);
        let (mut wake_time, has_waiting_link) = (Duration::MAX, !self.waiting_links.is_empty());
        for slot in self.slots.iter_mut().filter(|slot| slot.stream.is_none()) {
            let needed_time = slot.retry_time + EXTRA_STREAM_RECONNECT_DELAY * slot.failure_count;
            let time = slot.reconnect_time.min(if is_needed { needed_time } else { Duration::MAX });
            if self.now >= time {
                slot.stream = Some(Stream::connect(&self.pool, None, false, self.now));
                return Timer::Fired;
            }
            wake_time = wake_time.min(if has_waiting_link { slot.retry_time } else { time });
        }
        Timer::Due(wake_time)
    }

    /// Near the deadline, repeats a handshake that lacks the notice of the link that waits for it.
    fn check_handshake(&mut self, index: usize) -> Timer {
        let stream = self.slots[index].stream.as_ref().filter(|stream| !stream.is_open());
        let Some((stream, id)) = stream.and_then(|s| Some((s, s.reserving_link?))) else {
            return Timer::Unset;
        };
        let attachment = &self.links[&id].attachment;
        if attachment.notice.is_none() || attachment.notice == stream.get_notice() {
            return Timer::Unset;
        }
        let remaining = attachment.deadline.saturating_duration_since(Instant::now());
        if remaining > DEADLINE_MARGIN {
            return Timer::Due(self.now + remaining - DEADLINE_MARGIN);
        }
        let stream = Stream::connect(&self.pool, attachment.notice, false, self.now);
        self.slots[index].stream = Some(stream);
        self.spare.take_if(|spare| spare.slot_index == index);
        self.reserve_stream(index, id);
        Timer::Fired
    }

    /// Pings an idle stream, which keeps it open, and a silent one, which is cheaper than a spare.
    fn check_ping(&mut self, index: usize) -> Timer {
        let stream = self.slots[index].stream.as_mut();
        let Some(stream) = stream.filter(|stream| stream.is_available() && !stream.is_pinged)
        else {
            return Timer::Unset;
        };
        let time = (stream.silence_start_time)
            .map_or(stream.idle_end_time, |time| time + get_spare_delay(stream) * 3 / 4);
        if self.now < time {
            return Timer::Due(time);
        }
        // A paused validator would stamp the unread request with the arrival of the ping.
        if stream.has_arrival_within(DEADLINE_MARGIN) {
            return Timer::Unset;
        }
        stream.queue_frame(Frame::Ping(PingKind::Plain), self.now);
        Timer::Fired
    }

    /// Returns the oldest link that waits for `stream`.
    fn find_waiting_link(&self, stream: &Stream) -> Option<LinkId> {
        let awaited = stream.awaited_requests.values().next();
        (awaited.map(|awaited| awaited.link_id).or(stream.reserving_link))
            .or(self.waiting_links.first().copied())
    }

    fn get_repetitions(&self, id: Option<LinkId>) -> Option<Arc<Repetitions>> {
        Some(Arc::clone(&self.links.get(&id?)?.attachment.repetitions))
    }

    /// Takes the turn for `step` in the attempt of a link, or returns when to try again.
    fn take_turn(&self, id: Option<LinkId>, step: Step, context: &Context<'_>) -> Option<Timer> {
        let validator = self.pool.get_validator().public_key;
        let time = self.get_repetitions(id)?.take_turn(step, validator, context.waker()).err()?;
        Some(Timer::Due(self.clock.convert_instant(time)))
    }

    fn check_silence(&mut self, index: usize, context: &Context<'_>) -> Timer {
        let stream = self.slots[index].stream.as_ref().filter(|_| self.spare.is_none());
        let Some((stream, start_time)) = stream.and_then(|s| Some((s, s.silence_start_time?)))
        else {
            return Timer::Unset;
        };
        let id = self.find_waiting_link(stream);
        let is_awaited = id.is_some() || self.probes.iter().any(|probe| !probe.is_closed());
        let delay = if is_awaited { get_spare_delay(stream) } else { IDLE_SPARE_DELAY };
        if self.now < start_time + delay {
            let tick = if is_awaited { SILENCE_TICK } else { delay / 4 };
            return Timer::Due((start_time + delay).min(self.now + tick));
        }
        if self.now < stream.spare_time {
            return Timer::Due(stream.spare_time);
        }
        if self.now < start_time + DELIVERED_SPARE_DELAYS[usize::from(!is_awaited)]
            && self.is_delivering(stream)
        {
            let time = self.now + delay / 2;
            self.get_stream_mut(index).spare_time = time;
            return Timer::Due(time);
        }
        self.take_turn(id, Step::Connect, context).unwrap_or_else(|| {
            self.open_spare(index, id, true);
            Timer::Fired
        })
    }

    /// A proxy acknowledges bytes that it has not delivered.
    fn is_delivering(&self, stream: &Stream) -> bool {
        stream.probe.is_delivering() && !self.pool.has_proxy()
    }

    /// Opens the spare now for a new link or probe, if a stream was silent before it.
    pub fn expedite_spare(&mut self, id: Option<LinkId>) {
        let is_silent = |stream: &Stream| {
            stream.is_open()
                && stream.awaited_requests.is_empty()
                && stream.silence_start_time.is_some_and(|t| self.now >= t + MAX_REUSABLE_SILENCE)
                && !self.is_delivering(stream)
        };
        let index = self.slots.iter().position(|slot| slot.stream.as_ref().is_some_and(is_silent));
        match (index, &mut self.spare) {
            (Some(index), Some(spare)) => spare.needs_trial &= spare.slot_index != index,
            // The attempts of a shared channel would otherwise repeat a failing handshake at their rate.
            (Some(index), None) if self.slots.len() == 1 => self.open_spare(index, id, false),
            _ => {}
        }
    }

    fn open_spare(&mut self, slot_index: usize, id: Option<LinkId>, needs_trial: bool) {
        let (now, original) = (self.now, self.get_stream_mut(slot_index));
        let silence = now - original.silence_start_time.unwrap_or(now);
        let lifetime = (2 * silence).clamp(MIN_SPARE_LIFETIME, MAX_SPARE_LIFETIME);
        let next_request = original.awaited_requests.values().find(|awaited| !awaited.is_answered);
        let is_vote_next = next_request.map_or(original.reserving_link.is_some(), |awaited| {
            awaited.request.kind == Some(RequestKind::Vote)
        });
        let notice = id.filter(|_| is_vote_next).and_then(|id| self.links[&id].attachment.notice);
        let stream = Stream::connect(&self.pool, notice, true, self.now);
        let end_time = self.now + lifetime;
        let spare = Spare { slot_index, stream, end_time, needs_trial, has_repetition: false };
        self.spare = Some(Box::new(spare));
    }

    /// Closes the spare. The next one follows after `delay` at the earliest.
    fn close_spare(&mut self, delay: Duration) {
        let (index, now) = (self.spare.take().expect("there is a spare").slot_index, self.now);
        let original = self.get_stream_mut(index);
        original.spare_time = now + delay;
        original.failed_spare_count += 1;
    }

    fn check_spare(&mut self, context: &Context<'_>) -> Timer {
        let Some(spare) = &self.spare else { return Timer::Unset };
        let (index, end_time) = (spare.slot_index, spare.end_time);
        if self.now >= end_time {
            self.close_spare(Duration::ZERO);
            return Timer::Fired;
        }
        if !spare.stream.is_open() || spare.has_repetition {
            return Timer::Due(end_time);
        }
        let original = self.slots[index].stream.as_ref().expect("a spare has an original");
        let id = self.find_waiting_link(original);
        let has_request = original.awaited_requests.values().any(|awaited| !awaited.is_answered);
        // Rule B1: the original may hold an arrival that is on time.
        let has_arrival = original.has_arrival_within(DEADLINE_MARGIN);
        if !has_arrival && (!has_request || !original.is_open()) {
            self.get_repetitions(id).inspect(|repetitions| repetitions.record_overtake(false));
            self.promote_spare();
            self.handle_event(index, StreamEvent::Opened);
            return Timer::Fired;
        }
        if !has_request {
            // The link's request then waits in the original, and is repeated from there.
            original.reserving_link.inspect(|id| self.report_connected(*id));
            return Timer::Due(end_time);
        }
        if let Some(timer) = spare.needs_trial.then(|| self.take_turn(id, Step::Repeat, context))
            && let Some(timer) = timer
        {
            return timer;
        }
        let spare = self.spare.as_mut().expect("there is a spare");
        spare.stream.repeat_requests(original, self.now);
        spare.has_repetition = true;
        Timer::Fired
    }

    /// Handles the spare's next event, and returns whether there was one.
    pub fn poll_spare(&mut self, context: &mut Context<'_>) -> bool {
        let Some(spare) = &mut self.spare else { return false };
        let Poll::Ready(event) = spare.stream.poll_event(context, self.now) else { return false };
        let index = spare.slot_index;
        let original = self.slots[index].stream.as_ref().expect("a spare has an original");
        let id = self.find_waiting_link(original);
        match &event {
            StreamEvent::Opened | StreamEvent::Response(Response { answer: None, .. }) => {}
            StreamEvent::Closed(_) if id.is_some() => self.close_spare(SPARE_DELAY),
            StreamEvent::Closed(_) => {
                self.close_spare(draw_reconnect_delay(original.failed_spare_count));
            }
            StreamEvent::Response(Response { answer: Some(answer), .. }) => {
                let refusal = answer
                    .find_sole_refusal()
                    .filter(|_| original.has_arrival_within(DEADLINE_MARGIN));
                let is_late = refusal.is_some_and(|error| error.code == ErrorCode::Late);
                self.get_repetitions(id)
                    .inspect(|repetitions| repetitions.record_overtake(is_late));
                if refusal.is_some() {
                    // Rule B1: only the original can still succeed.
                    self.close_spare(MAX_SPARE_LIFETIME);
                } else {
                    self.promote_spare();
                    self.handle_event(index, event);
                }
            }
        }
        true
    }

    /// Closes the original, and continues on the spare.
    fn promote_spare(&mut self) {
        let Spare { slot_index, mut stream, .. } = *self.spare.take().expect("there is a spare");
        let original = self.slots[slot_index].stream.take().expect("a spare has an original");
        stream.repeat_requests(&original, self.now);
        (stream.reserving_link, stream.arrivals) = (original.reserving_link, original.arrivals);
        stream.request_arrivals = original.request_arrivals;
        self.slots[slot_index].stream = Some(stream);
        self.publish_streams();
        self.is_probe_due = !self.probes.is_empty();
        // Whatever has dropped the stream has probably dropped the idle connections too.
        self.pool.close_idle_connections();
        // Only the attempt knows which part of a partly answered request the validator still needs.
        for awaited in original.awaited_requests.values().filter(|awaited| awaited.is_answered) {
            let error = RequestError::Unanswered("the connection was silently dropped".to_owned());
            self.remove_link(awaited.link_id, Some(error));
        }
    }
}

fn get_spare_delay(stream: &Stream) -> Duration {
    SPARE_DELAY * (1 << stream.answered_ping_count.min(MAX_SPARE_DELAY_DOUBLINGS))
}
