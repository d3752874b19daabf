//! Connections whose only purpose is the notices in their ClientHello.
//!
//! A paused validator completes no handshake, so the links of a channel without an open stream wait, and
//! their notices with them. Its kernel still receives a ClientHello, which can carry many.

use std::collections::BTreeMap;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::Instant;
use zkpot_ledger::Notice;
use zkpot_submission::{ON_TIME_MARGIN, REQUEST_TIMEOUT};

use super::LinkId;
use super::silence::{DEADLINE_MARGIN, Timer};
use super::stream::{Stream, StreamEvent, WRITE_MARGIN};
use super::task::Task;
use crate::connection::transport::Frame;

/// A ClientHello with this many notices fits into TCP's initial window.
const MAX_NOTICE_COUNT: usize = 128;
/// The time between two handshakes before [`ON_TIME_MARGIN`], and within it.
const HANDSHAKE_INTERVAL: Duration = Duration::from_millis(500);
const LATE_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(50);

/// It stays open until its links have been answered, because the validator awaits their requests only
/// while the client has a connection from before the deadline.
pub(super) struct NoticeHandshake {
    stream: Stream,
    notices: BTreeMap<LinkId, Notice>,
    /// The notices that the validator has not confirmed. Until then, a request on another stream is late.
    unconfirmed_count: usize,
    /// When an unconfirmed one is abandoned. That is set once another stream is open.
    end_time: Option<Duration>,
}

impl NoticeHandshake {
    /// Handles the stream's events, and returns how many there were, or `None` once it has closed.
    fn handle_events(&mut self, context: &mut Context<'_>, now: Duration) -> Option<usize> {
        let mut count = 0;
        while let Poll::Ready(event) = self.stream.poll_event(context, now) {
            match event {
                StreamEvent::Opened => {
                    self.unconfirmed_count = self.notices.len();
                    for notice in self.notices.values() {
                        self.stream.queue_frame(Frame::DetachedNotice(*notice), now);
                    }
                }
                StreamEvent::Response(_) => {
                    self.unconfirmed_count = self.unconfirmed_count.saturating_sub(1);
                }
                StreamEvent::Closed(_) => return None,
            }
            count += 1;
        }
        Some(count)
    }
}

impl Task {
    /// Returns whether any handshake has advanced or ended.
    pub fn poll_notice_handshakes(&mut self, context: &mut Context<'_>) -> bool {
        let (now, has_open_stream) = (self.now, self.iterate_streams().any(Stream::is_open));
        let (links, mut has_progress) = (&self.links, false);
        self.notice_handshakes.retain_mut(|handshake| {
            handshake.notices.retain(|id, _| links.get(id).is_some_and(|link| link.needs_arrival));
            let event_count = handshake.handle_events(context, now);
            handshake.end_time = (has_open_stream && handshake.unconfirmed_count > 0)
                .then(|| handshake.end_time.unwrap_or(now + REQUEST_TIMEOUT));
            let is_kept = event_count.is_some()
                && !handshake.notices.is_empty()
                && handshake.end_time.is_none_or(|time| now < time);
            has_progress |= !is_kept || event_count != Some(0);
            is_kept
        });
        has_progress
    }

    /// Returns whether the request of a link could overtake the only notice that is on time.
    pub fn is_notice_unconfirmed(&self, id: LinkId) -> bool {
        let has_notice =
            |h: &NoticeHandshake| h.unconfirmed_count > 0 && h.notices.contains_key(&id);
        self.notice_handshakes.iter().any(has_notice)
            && self.links[&id].attachment.deadline <= Instant::now() + WRITE_MARGIN
    }

    /// Near the deadline, starts handshakes with the notices of the links that wait for a stream.
    pub fn check_waiting_notices(&mut self) -> Timer {
        let end_times = self.notice_handshakes.iter().filter_map(|handshake| handshake.end_time);
        let (end_time, now) = (end_times.min().unwrap_or(Duration::MAX), Instant::now());
        if self.is_http || !self.pool.is_encrypted() || self.iterate_streams().next().is_none() {
            return Timer::Due(end_time);
        }
        let is_sent = |id| self.notice_handshakes.iter().any(|h| h.notices.contains_key(id));
        let links = self.waiting_links.iter().filter(|id| !is_sent(*id)).filter_map(|id| {
            let attachment = &self.links[id].attachment;
            Some((*id, attachment.notice?, attachment.deadline.checked_duration_since(now)?))
        });
        let Some(remaining) = links.clone().map(|(.., remaining)| remaining).min() else {
            return Timer::Due(end_time);
        };
        let time = self.next_notice_time.max(self.now + remaining.saturating_sub(DEADLINE_MARGIN));
        if self.now < time {
            return Timer::Due(time.min(end_time));
        }
        let links = links.filter(|(.., remaining)| *remaining <= DEADLINE_MARGIN);
        for chunk in Vec::from_iter(links).chunks(MAX_NOTICE_COUNT) {
            let notices = BTreeMap::from_iter(chunk.iter().map(|(id, notice, _)| (*id, *notice)));
            let stream = Stream::connect_with_notices(
                &self.pool,
                notices.values().copied().collect(),
                false,
                self.now,
            );
            let unconfirmed_count = notices.len();
            self.notice_handshakes.push(NoticeHandshake {
                stream,
                notices,
                unconfirmed_count,
                end_time: None,
            });
        }
        let slack = remaining.checked_sub(ON_TIME_MARGIN);
        self.next_notice_time =
            self.now + slack.map_or(LATE_HANDSHAKE_INTERVAL, |slack| slack.min(HANDSHAKE_INTERVAL));
        Timer::Fired
    }
}
