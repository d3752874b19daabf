//! A channel's task: which stream carries each frame, and which link gets each response.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use zkpot_ledger::{ConfigurationHash, DirectRequest, Notice};
use zkpot_submission::{Event, RequestKind};

use super::clock::LocalClock;
use super::notice_handshakes::NoticeHandshake;
use super::silence::{DEADLINE_MARGIN, Spare};
use super::stream::{Stream, StreamEvent, WRITE_MARGIN};
use super::{Attachment, Command, LinkId, Message, Usage};
use crate::RequestError;
use crate::connection::ConnectionPool;
use crate::connection::pings::PingKind;
use crate::connection::transport::{Frame, Request, Response};

/// The streams of a channel with concurrent attempts: one for each [`Class`].
const SHARED_STREAM_COUNT: usize = 3;
/// HTTP carries one request at a time, so concurrent attempts get up to this many connections.
const MAX_HTTP_CONNECTION_COUNT: usize = 16;
/// The requests of a finished attempt are still sent while at most this many bytes are queued.
const MAX_ORPHAN_QUEUE_LENGTH: usize = 16 << 20;
/// A stream is replaced at most this long after its end, and at least a twentieth as long.
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(20);
/// That delay doubles this many times while handshakes fail.
const MAX_RECONNECT_DOUBLINGS: u32 = 2;
/// The least time after a failure until a shared channel connects that stream for another attempt.
const SHARED_RECONNECT_DELAY: Duration = Duration::from_millis(100);

/// A kind of frame. Its value is the index of the stream that carries it in a shared channel.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Proof,
    /// Admissions, intents and pings.
    Control,
    Notice,
}

pub(super) struct LinkState {
    pub attachment: Attachment,
    is_connected: bool,
    /// Whether the arrival time of its vote request may still depend on unread bytes.
    pub needs_arrival: bool,
    has_admission: bool,
    /// The numbers of its items that are queued, or await a response.
    numbers: Vec<u64>,
}

enum Item {
    Request(Arc<Request>),
    Flush(#[allow(dead_code, reason = "its drop is the signal")] oneshot::Sender<()>),
}

pub(super) struct Slot {
    pub stream: Option<Stream>,
    /// When a closed stream connects without demand.
    pub reconnect_time: Duration,
    /// When it may do so on demand.
    pub retry_time: Duration,
    pub failure_count: u32,
}

impl Slot {
    fn new(now: Duration) -> Self {
        let reconnect_time = now + draw_reconnect_delay(0);
        Self { stream: None, reconnect_time, retry_time: now, failure_count: 0 }
    }
}

/// Returns a random delay, so that a restarted validator meets no burst of handshakes.
pub(super) fn draw_reconnect_delay(failure_count: u32) -> Duration {
    let max_delay = MAX_RECONNECT_DELAY * (1 << failure_count.min(MAX_RECONNECT_DOUBLINGS));
    max_delay.mul_f64(rand::random_range(0.05..1.0))
}

pub(super) struct Task {
    pub pool: Arc<ConnectionPool>,
    commands: mpsc::UnboundedReceiver<Command>,
    pub clock: LocalClock,
    /// The clock's time at the start of this pass.
    pub now: Duration,
    /// It is never empty.
    pub slots: Vec<Slot>,
    pub spare: Option<Box<Spare>>,
    pub usage: Usage,
    /// When a lone bank's channels all send their padding.
    pub measurement_time: Option<Instant>,
    pub is_http: bool,
    pub links: BTreeMap<LinkId, LinkState>,
    /// The links that have no stream yet.
    pub waiting_links: BTreeSet<LinkId>,
    pub notice_handshakes: Vec<NoticeHandshake>,
    /// From when another of those may start.
    pub next_notice_time: Duration,
    pub last_detach_time: Duration,
    /// The items of [`Class::Proof`] and [`Class::Control`] that no stream has taken, by number.
    queues: [BTreeMap<u64, (LinkId, Item)>; 2],
    /// The bytes of the requests among them.
    queued_length: usize,
    item_count: u64,
    /// The number of each awaited request, by the number in its frame.
    request_numbers: HashMap<u32, u64>,
    pub probes: Vec<oneshot::Sender<ConfigurationHash>>,
    pub is_probe_due: bool,
}

impl Task {
    pub fn new(pool: Arc<ConnectionPool>, commands: mpsc::UnboundedReceiver<Command>) -> Self {
        Self {
            pool,
            commands,
            clock: LocalClock::new(),
            now: Duration::ZERO,
            slots: vec![Slot::new(Duration::ZERO)],
            spare: None,
            usage: Usage::Single,
            measurement_time: None,
            is_http: false,
            links: BTreeMap::new(),
            waiting_links: BTreeSet::new(),
            notice_handshakes: Vec::new(),
            next_notice_time: Duration::ZERO,
            last_detach_time: Duration::ZERO,
            queues: Default::default(),
            queued_length: 0,
            item_count: 0,
            request_numbers: HashMap::new(),
            probes: Vec::new(),
            is_probe_due: false,
        }
    }

    pub async fn run(mut self) -> Infallible {
        std::future::poll_fn(|context| {
            while self.run_pass(context) {}
            Poll::Pending
        })
        .await
    }

    /// Returns whether another pass may make progress.
    fn run_pass(&mut self, context: &mut Context<'_>) -> bool {
        self.now = self.clock.get_time();
        for index in 0..self.slots.len() {
            while let Some(stream) = &mut self.slots[index].stream
                && let Poll::Ready(event) = stream.poll_event(context, self.now)
            {
                self.handle_event(index, event);
            }
        }
        let mut has_progress = self.poll_spare(context);
        while let Poll::Ready(Some(command)) = self.commands.poll_recv(context) {
            self.execute_command(command);
            has_progress = true;
        }
        has_progress |= self.poll_notice_handshakes(context);
        has_progress |= self.place_waiting_links();
        has_progress |= self.send_probe();
        for index in 0..self.slots.len() {
            has_progress |= self.fill_stream(index);
        }
        has_progress || self.poll_timers(context)
    }

    fn execute_command(&mut self, command: Command) {
        match command {
            Command::Open(usage) => {
                self.usage = if self.is_http { Usage::Single } else { usage };
                if self.usage != Usage::Single {
                    self.extend_slots(SHARED_STREAM_COUNT);
                }
                self.slots.iter_mut().for_each(|slot| slot.reconnect_time = self.now);
                self.poll_reconnections();
                self.expedite_spare(None);
            }
            Command::MeasureUplink(time) => self.measurement_time = Some(time),
            Command::Attach(id, attachment) => {
                let needs_arrival = attachment.notice.is_some();
                if needs_arrival && self.links.values().any(|link| link.needs_arrival) {
                    self.extend_slots(SHARED_STREAM_COUNT);
                }
                let link = LinkState {
                    attachment,
                    is_connected: false,
                    needs_arrival,
                    has_admission: false,
                    numbers: Vec::new(),
                };
                self.links.insert(id, link);
                self.waiting_links.insert(id);
            }
            Command::Send(id, request) => self.queue_request(id, *request),
            Command::Flush(id, sender) => {
                if let Some(number) = self.take_number(id) {
                    self.queues[Class::Control as usize].insert(number, (id, Item::Flush(sender)));
                }
            }
            Command::Detach(id) => self.remove_link(id, None),
            Command::Probe(probe) => {
                self.probes.retain(|probe| !probe.is_closed());
                self.probes.push(probe);
                self.is_probe_due = true;
                self.expedite_spare(None);
            }
        }
    }

    fn extend_slots(&mut self, count: usize) {
        self.slots.resize_with(self.slots.len().max(count), || Slot::new(self.now));
    }

    /// Returns whether each [`Class`] has its own stream.
    pub fn is_shared(&self) -> bool {
        !self.is_http && self.slots.len() >= SHARED_STREAM_COUNT
    }

    pub fn is_unused(&self) -> bool {
        self.links.is_empty() && self.queues.iter().all(BTreeMap::is_empty)
    }

    pub fn iterate_streams(&self) -> impl Iterator<Item = &Stream> {
        self.slots.iter().filter_map(|slot| slot.stream.as_ref())
    }

    /// Includes the spare.
    fn iterate_streams_mut(&mut self) -> impl Iterator<Item = &mut Stream> {
        let spare = self.spare.as_mut().map(|spare| &mut spare.stream);
        self.slots.iter_mut().filter_map(|slot| slot.stream.as_mut()).chain(spare)
    }

    fn find_stream(&self, predicate: impl Fn(&Stream) -> bool) -> Option<usize> {
        self.slots.iter().position(|slot| slot.stream.as_ref().is_some_and(&predicate))
    }

    pub fn get_stream_mut(&mut self, index: usize) -> &mut Stream {
        self.slots[index].stream.as_mut().expect("the slot has a stream")
    }

    /// Returns the index of the stream for frames of `class` in a shared channel.
    ///
    /// A paused validator stamps all unread bytes of a connection with the arrival of the last one. So
    /// shortly before a deadline, a stream that holds an arrival is skipped until that is answered.
    fn select_stream(&self, class: Class) -> Option<usize> {
        let is_usable =
            |stream: &Stream| stream.is_open() && !stream.is_protecting_arrival(self.now);
        ([class, Class::Control, Class::Notice, Class::Proof].into_iter())
            .map(|class| class as usize)
            .find(|index| self.slots[*index].stream.as_ref().is_some_and(is_usable))
    }

    /// Returns whether any waiting link has got a stream.
    fn place_waiting_links(&mut self) -> bool {
        let count = self.waiting_links.len();
        while let Some(&id) = self.waiting_links.iter().find(|id| !self.is_notice_unconfirmed(**id))
            && self.place_link(id)
        {
            self.waiting_links.remove(&id);
            self.expedite_spare(Some(id));
        }
        self.waiting_links.len() < count
    }

    fn place_link(&mut self, id: LinkId) -> bool {
        let Attachment { notice, is_notice_early, .. } = self.links[&id].attachment;
        let now = self.now;
        if self.is_shared()
            && let Some(index) = self.select_stream(Class::Notice)
        {
            if let Some(notice) = notice {
                self.send_detached_notice(index, id, notice);
            }
            self.report_connected(id);
            return true;
        }
        let is_shared = self.is_shared();
        let index = self.find_stream(|stream| !is_shared && stream.is_available());
        let is_free = |stream: &Stream| !stream.is_open() && stream.reserving_link.is_none();
        let Some(index) = index.or_else(|| self.find_stream(is_free)).or_else(|| {
            let index = self.find_closed_slot()?;
            self.slots[index].stream = Some(Stream::connect(&self.pool, notice, false, now));
            Some(index)
        }) else {
            // A new slot may have made the channel shared.
            return !is_shared && self.is_shared() && self.place_link(id);
        };
        self.reserve_stream(index, id);
        let sends_notice = is_notice_early && !self.is_http;
        let stream = self.get_stream_mut(index);
        if stream.is_open() {
            if let Some(notice) = notice.filter(|_| sends_notice) {
                stream.queue_frame(Frame::Notice(notice), now);
            }
            self.report_connected(id);
        }
        true
    }

    fn send_detached_notice(&mut self, index: usize, id: LinkId, notice: Notice) {
        let (arrival, now) = (self.find_shared_arrival(index, id), self.now);
        let stream = self.get_stream_mut(index);
        stream.arrivals.extend(arrival);
        stream.queue_frame(Frame::DetachedNotice(notice), now);
    }

    /// Returns the arrival that the stream at `index` must protect once it has the link's notice or request.
    fn find_shared_arrival(&self, index: usize, id: LinkId) -> Option<(Instant, LinkId)> {
        let deadline = self.links.get(&id).filter(|link| link.needs_arrival)?.attachment.deadline;
        // The control stream must stay writable, and the guarantee has ended by the margin.
        (index != Class::Control as usize && Instant::now() + WRITE_MARGIN < deadline)
            .then_some((deadline, id))
    }

    /// Returns a slot that may connect now, and adds slots if all have a stream.
    fn find_closed_slot(&mut self) -> Option<usize> {
        if self.slots.iter().all(|slot| slot.stream.is_some()) {
            self.extend_slots(match self.is_http {
                true => MAX_HTTP_CONNECTION_COUNT.min(self.slots.len() + 1),
                false => SHARED_STREAM_COUNT,
            });
        }
        self.slots.iter().position(|slot| slot.stream.is_none() && slot.retry_time <= self.now)
    }

    pub fn reserve_stream(&mut self, index: usize, id: LinkId) {
        let link = &self.links[&id];
        let (deadline, needs_arrival) = (link.attachment.deadline, link.needs_arrival);
        let stream = self.get_stream_mut(index);
        stream.reserving_link = Some(id);
        if needs_arrival && Instant::now() < deadline {
            stream.arrivals.insert((deadline, id));
        }
    }

    /// Returns the number of the link's next item, unless the link has been closed.
    fn take_number(&mut self, id: LinkId) -> Option<u64> {
        let link = self.links.get_mut(&id)?;
        // The validator reserves the number 0.
        self.item_count += 1 + u64::from(self.item_count as u32 == u32::MAX);
        link.numbers.push(self.item_count);
        Some(self.item_count)
    }

    fn queue_request(&mut self, id: LinkId, request: DirectRequest) {
        let Some(number) = self.take_number(id) else { return };
        let (request, now) = (Arc::new(Request::new(number, request)), self.now);
        if request.kind.is_some() {
            self.request_numbers.insert(number as u32, number);
        }
        let is_vote = request.kind == Some(RequestKind::Vote);
        if !is_vote {
            // The attempt has a certificate or this validator's vote, or has given up.
            self.release_arrival(id);
        }
        let link = self.links.get_mut(&id).expect("it has taken a number");
        link.has_admission |= request.kind == Some(RequestKind::Admission);
        if let Some(index) = self.find_stream(|stream| stream.reserving_link == Some(id)) {
            let stream = self.get_stream_mut(index);
            stream.reserving_link = None;
            stream.queue_request(Some(id), request, now);
        } else {
            self.queued_length += request.length;
            let class = if is_vote { Class::Proof } else { Class::Control };
            self.queues[class as usize].insert(number, (id, Item::Request(request)));
        }
    }

    fn release_arrival(&mut self, id: LinkId) {
        if let Some(link) = self.links.get_mut(&id)
            && std::mem::take(&mut link.needs_arrival)
        {
            let entry = (link.attachment.deadline, id);
            for stream in self.iterate_streams_mut() {
                stream.arrivals.remove(&entry);
                stream.request_arrivals.remove(&entry);
            }
        }
    }

    /// Gives the stream at `index` its next frame, and returns whether there was one.
    fn fill_stream(&mut self, index: usize) -> bool {
        let now = self.now;
        let Some(stream) = self.slots[index].stream.as_mut().filter(|s| s.is_available()) else {
            return false;
        };
        // The validator would keep the round open for the request of this notice.
        if stream.get_notice().is_some() {
            stream.queue_frame(Frame::Ping(PingKind::Plain), now);
            return true;
        }
        // Over HTTP, a link's next request follows the response to its last one.
        let is_blocked = |id: LinkId| {
            self.is_http
                && self.iterate_streams().any(|s| s.last_link == Some(id) && !s.is_drained())
        };
        let next_number = ([Class::Proof, Class::Control].into_iter())
            .filter(|class| !self.is_shared() || self.select_stream(*class) == Some(index))
            .filter_map(|class| self.queues[class as usize].iter().find(|(_, i)| !is_blocked(i.0)))
            .map(|(number, _)| *number)
            .min();
        let Some((id, item)) = next_number.and_then(|number| self.remove_item(number)) else {
            return false;
        };
        if let Item::Request(request) = item {
            // Any other request has released the link's arrival.
            let arrival = self.find_shared_arrival(index, id);
            let id = self.links.contains_key(&id).then_some(id);
            let is_measured = self.is_shared() && request.is_batch_vote();
            let stream = self.get_stream_mut(index);
            stream.request_arrivals.extend(arrival);
            stream.queue_request(id, request, now);
            if is_measured {
                stream.ping_behind_upload(now);
            }
        }
        true
    }

    fn remove_item(&mut self, number: u64) -> Option<(LinkId, Item)> {
        let entry = self.queues.iter_mut().find_map(|queue| queue.remove(&number))?;
        if let Item::Request(request) = &entry.1 {
            self.queued_length -= request.length;
        }
        Some(entry)
    }

    /// Pings for the probes, or drops them if no stream can. Returns whether it has queued a frame.
    fn send_probe(&mut self) -> bool {
        if !self.is_probe_due {
            return false;
        }
        let is_usable = |stream: &Stream| !stream.has_arrival_within(DEADLINE_MARGIN);
        let index = if self.is_shared() { self.select_stream(Class::Control) } else { Some(0) };
        let (index, now) = (index.unwrap_or(0), self.now);
        match self.slots[index].stream.as_mut().filter(|s| !self.is_http && is_usable(s)) {
            Some(stream) if !stream.is_open() || stream.reserving_link.is_some() => return false,
            Some(stream) => stream.queue_frame(Frame::Ping(PingKind::Plain), now),
            None => self.probes.clear(),
        }
        self.is_probe_due = false;
        true
    }

    pub fn handle_event(&mut self, index: usize, event: StreamEvent) {
        // The stream has shown that it needs no spare, or has ended.
        self.spare.take_if(|spare| spare.slot_index == index);
        match event {
            StreamEvent::Opened => {
                self.slots[index].failure_count = 0;
                self.publish_streams();
                let stream = self.get_stream_mut(index);
                let id = stream.reserving_link;
                self.is_http = stream.get_transport().is_some_and(|transport| transport.is_http());
                if self.is_http {
                    self.usage = Usage::Single;
                }
                id.inspect(|id| self.report_connected(*id));
            }
            StreamEvent::Response(response) => self.handle_response(index, response),
            StreamEvent::Closed(error) => self.close_stream(index, error),
        }
    }

    /// Lets the attempts read the window of the stream for [`Class::Proof`], and the delays of the pings.
    pub fn publish_streams(&self) {
        let [notice_stream, proof_stream] = [Class::Notice, Class::Proof]
            .map(|class| self.slots.get(class as usize).and_then(|slot| slot.stream.as_ref()));
        let streams = notice_stream.zip(proof_stream).filter(|_| self.is_shared());
        self.pool.path.set_streams(
            proof_stream.map(|stream| stream.probe.clone()).unwrap_or_default(),
            streams.map(|streams| <[_; 2]>::from(streams).map(|stream| stream.ping_log.clone())),
        );
    }

    fn handle_ping_answer(&mut self, index: usize, newest_hash: Option<ConfigurationHash>) {
        if let Some(hash) = newest_hash.filter(|_| !self.is_probe_due) {
            // A quorum of other validators may have answered first.
            self.probes.drain(..).for_each(|probe| _ = probe.send(hash));
        }
        let stream = self.slots[index].stream.as_mut().expect("the slot has a stream");
        let ping = stream.ping_log.record_answer();
        match ping {
            Some((PingKind::Padding, send_time)) => {
                let burst = stream.warming.as_mut().and_then(|w| w.handle_ping_answer(self.now));
                burst.inspect(|(_, length)| self.pool.path.record_padding(send_time, *length));
            }
            Some((_, send_time)) => self.pool.path.record_answer(send_time, 0),
            None => {}
        }
        if !matches!(ping, Some((PingKind::Upload, _))) {
            let is_awaiting = !stream.awaited_requests.is_empty();
            stream.answered_ping_count = (stream.answered_ping_count + 1) * u32::from(is_awaiting);
        }
        stream.end_silence(self.now);
    }

    fn handle_response(&mut self, index: usize, Response { answer, newest_hash }: Response) {
        let now = self.now;
        let Some(answer) = answer else { return self.handle_ping_answer(index, newest_hash) };
        let number = self.request_numbers.get(&answer.number).copied();
        let stream = self.get_stream_mut(index);
        if let Some(awaited) = number.and_then(|number| stream.awaited_requests.get_mut(&number)) {
            let was_answered = std::mem::replace(&mut awaited.is_answered, true);
            let (id, request, send_time) =
                (awaited.link_id, Arc::clone(&awaited.request), awaited.send_time);
            // A validator can refuse a request that it has not read.
            if !was_answered && answer.result.is_ok() {
                self.pool.path.record_answer(send_time, request.length);
            }
            self.release_arrival(id);
            if answer.is_final() {
                self.forget_requests(id, |other| {
                    other.number == request.number || request.supersedes(other)
                });
            }
            let kind = request.kind.expect("only such requests are awaited");
            self.report_event(id, Event::Response(kind, answer.result), newest_hash);
        }
        let stream = self.get_stream_mut(index);
        stream.answered_ping_count = 0;
        stream.end_silence(now);
    }

    /// Stops awaiting those sent requests of a link that `is_finished` accepts.
    fn forget_requests(&mut self, id: LinkId, is_finished: impl Fn(&Request) -> bool) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let mut numbers = std::mem::take(&mut link.numbers);
        numbers.retain(|number| {
            let mut is_removed = false;
            for stream in self.iterate_streams_mut() {
                if stream.awaited_requests.get(number).is_some_and(|a| is_finished(&a.request)) {
                    is_removed = stream.awaited_requests.remove(number).is_some();
                }
            }
            if is_removed {
                self.request_numbers.remove(&(*number as u32));
            }
            !is_removed
        });
        self.links.entry(id).and_modify(|link| link.numbers = numbers);
    }

    fn close_stream(&mut self, index: usize, error: RequestError) {
        let (is_shared, slot) = (self.is_shared(), &mut self.slots[index]);
        let stream = slot.stream.take().expect("the slot has a stream");
        slot.reconnect_time = self.now + draw_reconnect_delay(slot.failure_count);
        slot.retry_time = self.now + SHARED_RECONNECT_DELAY * u32::from(is_shared);
        slot.failure_count += u32::from(!stream.is_open());
        self.publish_streams();
        let mut ids: Vec<_> = stream.awaited_requests.values().map(|a| a.link_id).collect();
        ids.extend(stream.reserving_link);
        if !self.iterate_streams().any(Stream::is_open) {
            // The attempts that have a handshake of their own await its result.
            let reserving_links = Vec::from_iter(self.iterate_streams().map(|s| s.reserving_link));
            ids.extend(self.links.keys().filter(|id| !reserving_links.contains(&Some(**id))));
            (self.queues, self.queued_length) = Default::default();
            self.probes.clear();
        }
        self.is_probe_due = !self.probes.is_empty();
        ids.into_iter().for_each(|id| self.remove_link(id, Some(error.clone())));
    }

    /// Forgets a link that has been dropped, or closes one with `error`.
    pub fn remove_link(&mut self, id: LinkId, error: Option<RequestError>) {
        let is_dropped = error.is_none();
        if let Some(error) = error {
            self.report_event(id, Event::Closed(error), None);
        }
        self.release_arrival(id);
        self.forget_requests(id, |_| true);
        let Some(link) = self.links.remove(&id) else { return };
        self.waiting_links.remove(&id);
        self.last_detach_time = self.now;
        for stream in self.iterate_streams_mut() {
            stream.reserving_link.take_if(|other| *other == id);
        }
        // A slower validator still needs the proofs of an admitted attempt, and any withdrawal.
        let is_kept = is_dropped && self.queued_length <= MAX_ORPHAN_QUEUE_LENGTH;
        for number in link.numbers {
            self.request_numbers.remove(&(number as u32));
            let is_proof = self.queues[Class::Proof as usize].contains_key(&number);
            if !is_kept || is_proof && !link.has_admission {
                self.remove_item(number);
            }
        }
    }

    pub fn report_connected(&mut self, id: LinkId) {
        if self.links.get_mut(&id).is_some_and(|l| !std::mem::replace(&mut l.is_connected, true)) {
            self.report_event(id, Event::Connected, None);
        }
    }

    fn report_event(&self, id: LinkId, event: Event, newest_hash: Option<ConfigurationHash>) {
        if let Some(LinkState { attachment, .. }) = self.links.get(&id) {
            let (validator, link_number) =
                (self.pool.get_validator().public_key, attachment.link_number);
            let message = Message { validator, link_number, event, newest_hash };
            // The attempt may have ended.
            let _ = attachment.messages.send(message.into());
        }
    }
}
