//! One connection of a channel, what it has yet to write, and what the validator owes on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::time::Instant;
use zkpot_ledger::Notice;
use zkpot_submission::ON_TIME_MARGIN;
use zkpot_tls::Warming;

use super::LinkId;
use crate::RequestError;
use crate::connection::ConnectionPool;
use crate::connection::delivery::DeliveryProbe;
use crate::connection::pings::{PingKind, PingLog};
use crate::connection::transport::{Frame, Progress, Request, Response, Transport};

/// From this long before a deadline, a shared channel writes nothing behind an unanswered arrival. A batch
/// of calls that are on time leaves as late as [`ON_TIME_MARGIN`], and needs time to reach the channel.
pub(super) const WRITE_MARGIN: Duration = ON_TIME_MARGIN.saturating_sub(Duration::from_millis(100));
/// An idle stream is pinged after at most this long, and at least half as long.
const MAX_PING_INTERVAL: Duration = Duration::from_secs(30);
/// Behind this many unwritten frames, as at a paused validator, pings are dropped.
const MAX_OUTBOX_LENGTH: usize = 512;
/// The same limit for detached notices. It exceeds the batches of a round.
const MAX_NOTICE_OUTBOX_LENGTH: usize = 32_768;
/// The least time between two pings behind uploads. Each costs the validator two packets.
const UPLOAD_PING_INTERVAL: Duration = Duration::from_millis(100);

enum State {
    /// The ClientHello carries the notice.
    Connecting(BoxFuture<'static, Result<Transport, RequestError>>, Option<Notice>),
    Open(Transport),
}

/// A request of an attached link, until its final response.
#[derive(Clone)]
pub(super) struct AwaitedRequest {
    pub link_id: LinkId,
    pub request: Arc<Request>,
    pub send_time: Instant,
    pub is_answered: bool,
}

#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub(super) enum StreamEvent {
    Opened,
    Response(Response),
    Closed(RequestError),
}

/// Its durations are times of the channel's [`LocalClock`](super::clock::LocalClock).
pub(super) struct Stream {
    state: State,
    pub probe: DeliveryProbe,
    pub ping_log: PingLog,
    /// From when the next upload is followed by a ping.
    upload_ping_time: Duration,
    pub warming: Option<Warming>,
    /// When a processor's first burst of padding is due.
    pub warming_time: Option<Duration>,
    outbox: VecDeque<Frame>,
    /// By request number.
    pub awaited_requests: BTreeMap<u64, AwaitedRequest>,
    /// The link whose request is the next frame, as its notice requires.
    pub reserving_link: Option<LinkId>,
    /// The link of the last request.
    pub last_link: Option<LinkId>,
    /// The links, by deadline, whose arrival time depends on bytes here that may be unread.
    pub arrivals: BTreeSet<(Instant, LinkId)>,
    /// Likewise the links whose vote request is here, and whose notice is on another stream.
    pub request_arrivals: BTreeSet<(Instant, LinkId)>,
    /// Since when the validator has owed something, and has neither sent nor accepted a byte.
    pub silence_start_time: Option<Duration>,
    /// Whether a ping has been sent in this silence.
    pub is_pinged: bool,
    /// How many consecutive silences only a ping's answer has ended.
    pub answered_ping_count: u32,
    /// No spare is opened for this stream before this time.
    pub spare_time: Duration,
    /// The spares of this silence that have failed.
    pub failed_spare_count: u32,
    pub idle_end_time: Duration,
}

impl Stream {
    pub fn connect(
        pool: &Arc<ConnectionPool>,
        notice: Option<Notice>,
        is_spare: bool,
        now: Duration,
    ) -> Self {
        Self::connect_with_notices(pool, Vec::from_iter(notice), is_spare, now)
    }

    /// The first of `notices` is that of the next request.
    pub fn connect_with_notices(
        pool: &Arc<ConnectionPool>,
        notices: Vec<Notice>,
        is_spare: bool,
        now: Duration,
    ) -> Self {
        let notice = notices.first().copied();
        let (connecting, probe) =
            (Transport::connect(Arc::clone(pool), notices, is_spare), DeliveryProbe::default());
        let connecting = Box::pin(probe.clone().observe_connect(connecting));
        Self {
            probe,
            ping_log: PingLog::default(),
            upload_ping_time: now,
            warming: None,
            warming_time: None,
            state: State::Connecting(connecting, notice),
            outbox: VecDeque::new(),
            awaited_requests: BTreeMap::new(),
            reserving_link: None,
            last_link: None,
            arrivals: BTreeSet::new(),
            request_arrivals: BTreeSet::new(),
            silence_start_time: Some(now),
            is_pinged: false,
            answered_ping_count: 0,
            spare_time: now,
            failed_spare_count: 0,
            idle_end_time: now,
        }
    }

    pub fn get_transport(&self) -> Option<&Transport> {
        match &self.state {
            State::Connecting(..) => None,
            State::Open(transport) => Some(transport),
        }
    }

    pub fn is_open(&self) -> bool {
        self.get_transport().is_some()
    }

    /// Returns whether it is open, and everything so far has been written.
    pub fn is_drained(&self) -> bool {
        self.outbox.is_empty() && self.get_transport().is_some_and(Transport::is_ready)
    }

    /// Returns whether it can write any link's frame now.
    pub fn is_available(&self) -> bool {
        self.is_drained() && self.reserving_link.is_none()
    }

    /// Returns the notice that awaits its request.
    pub fn get_notice(&self) -> Option<Notice> {
        match &self.state {
            State::Connecting(_, notice) => *notice,
            State::Open(transport) => transport.get_notice(),
        }
    }

    /// Returns whether an arrival of either kind has its deadline within `margin`, or in the past.
    pub fn has_arrival_within(&self, margin: Duration) -> bool {
        is_due_within(&self.arrivals, margin) || is_due_within(&self.request_arrivals, margin)
    }

    /// Returns whether a further frame could make an on-time request late at a paused validator. In a
    /// burst every stream of proofs has `request_arrivals`, so those count only during a silence.
    pub fn is_protecting_arrival(&self, now: Duration) -> bool {
        let is_silent = self.silence_start_time.is_some_and(|time| now >= time + WRITE_MARGIN);
        is_due_within(&self.arrivals, WRITE_MARGIN)
            || is_silent && is_due_within(&self.request_arrivals, WRITE_MARGIN)
    }

    pub fn queue_frame(&mut self, frame: Frame, now: Duration) {
        let ping = match frame {
            Frame::Ping(kind) => Some((kind, MAX_OUTBOX_LENGTH)),
            Frame::DetachedNotice(_) => Some((PingKind::Plain, MAX_NOTICE_OUTBOX_LENGTH)),
            _ => None,
        };
        if let Some((kind, max_length)) = ping {
            if self.outbox.len() >= max_length {
                return;
            }
            self.ping_log.record_ping(kind);
            self.is_pinged = true;
        }
        if ping.is_some() || matches!(&frame, Frame::Request(r) if r.kind.is_some()) {
            self.silence_start_time.get_or_insert(now);
        }
        self.outbox.push_back(frame);
    }

    /// Measures how long the upload that has just been queued waits for the uplink.
    pub fn ping_behind_upload(&mut self, now: Duration) {
        if now >= self.upload_ping_time {
            self.upload_ping_time = now + UPLOAD_PING_INTERVAL;
            self.queue_frame(Frame::Ping(PingKind::Upload), now);
        }
    }

    /// Queues `request`, and awaits its responses if it has the `link_id` of an attached link.
    pub fn queue_request(&mut self, link_id: Option<LinkId>, request: Arc<Request>, now: Duration) {
        if let Some(link_id) = link_id.filter(|_| request.kind.is_some()) {
            let (request, send_time) = (Arc::clone(&request), Instant::now());
            let awaited = AwaitedRequest { link_id, request, send_time, is_answered: false };
            self.awaited_requests.insert(awaited.request.number, awaited);
        }
        self.last_link = link_id;
        self.queue_frame(Frame::Request(request), now);
    }

    /// Queues the requests of `original` that have had no response, unless it has them already.
    pub fn repeat_requests(&mut self, original: &Self, now: Duration) {
        for (number, awaited) in &original.awaited_requests {
            if !awaited.is_answered && !self.awaited_requests.contains_key(number) {
                self.queue_request(Some(awaited.link_id), Arc::clone(&awaited.request), now);
            }
        }
    }

    /// Starts the silence again if a response is still owed, after a sign that the connection works.
    pub fn end_silence(&mut self, now: Duration) {
        self.silence_start_time = (!self.awaited_requests.is_empty()).then_some(now);
        (self.is_pinged, self.spare_time, self.failed_spare_count) = (false, now, 0);
        self.idle_end_time = now + MAX_PING_INTERVAL.mul_f64(rand::random_range(0.5..1.0));
    }

    /// Connects, writes and reads, until there is an event.
    pub fn poll_event(&mut self, context: &mut Context<'_>, now: Duration) -> Poll<StreamEvent> {
        let transport = match &mut self.state {
            State::Open(transport) => transport,
            State::Connecting(connecting, _) => {
                return Poll::Ready(match ready!(connecting.as_mut().poll(context)) {
                    Ok(transport) => {
                        self.state = State::Open(transport);
                        self.end_silence(now);
                        StreamEvent::Opened
                    }
                    Err(error) => StreamEvent::Closed(error),
                });
            }
        };
        loop {
            while let Some(frame) = self.outbox.pop_front_if(|_| transport.is_ready()) {
                transport.start_frame(frame);
            }
            match ready!(transport.poll_progress(context)) {
                Ok(Progress::Written) => {}
                Ok(Progress::Unblocked) => {
                    self.silence_start_time = self.silence_start_time.map(|_| now);
                    self.spare_time = now;
                }
                Ok(Progress::Received(response)) => {
                    return Poll::Ready(StreamEvent::Response(response));
                }
                Err(error) => return Poll::Ready(StreamEvent::Closed(error)),
            }
        }
    }
}

fn is_due_within(arrivals: &BTreeSet<(Instant, LinkId)>, margin: Duration) -> bool {
    arrivals.first().is_some_and(|(deadline, _)| *deadline <= Instant::now() + margin)
}
