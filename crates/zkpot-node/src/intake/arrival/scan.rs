//! Establishes that every request that arrived before some time has been stamped.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use zkpot_consensus::{MAX_CLIENT_WAIT, Timestamp};

use super::socket::{NOTICE_TIMEOUT, PendingInput};
use super::{ClientSocket, LagMonitor, SocketTable};

/// A scan pauses for this long between two passes, and as long again for each 100 sockets that
/// remain, so that it takes about a tenth of its thread.
const PASS_INTERVAL: Duration = Duration::from_millis(1);
/// A pass ends at this many sockets with unprocessed input. Visiting a whole backlog again and again would
/// take the time that a slow validator needs to process it.
const MAX_UNPROCESSED_COUNT: usize = 16;
/// The pause after such a pass is a tenth of the scan's age, up to this.
const MAX_BACKLOG_INTERVAL: Duration = Duration::from_millis(100);

/// A time before which no further request can be stamped, except on a background connection, or after a
/// notice whose client has exceeded [`NOTICE_TIMEOUT`] or, if the notice is lasting, has stopped delivering.
pub(crate) struct ArrivalWatermark {
    socket_table: Arc<SocketTable>,
    time: Timestamp,
    scan: Option<SocketScan>,
}

/// Ends when no socket has pending input from before `start_time`.
struct SocketScan {
    start_time: Timestamp,
    /// The connections that the kernel had completed by then, for each listener.
    connection_counts: Vec<u64>,
    /// `None` until those have been accepted. The next pass starts at the front.
    sockets: Option<VecDeque<Entry>>,
    next_pass_at: Duration,
}

struct Entry {
    socket: Weak<ClientSocket>,
    /// The delay that its client has caused.
    client_delay: Duration,
    visit_time: Duration,
}

impl ArrivalWatermark {
    pub fn new(socket_table: Arc<SocketTable>) -> Self {
        Self { time: socket_table.clock.get_timestamp(), socket_table, scan: None }
    }

    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    pub fn get_lag(&self) -> &LagMonitor {
        &self.socket_table.lag
    }

    /// Follows a correction of the wall clock, so that a round that reopens gets another scan.
    pub fn clamp_to_clock(&mut self) {
        self.time.wall_ms = self.time.wall_ms.min(self.socket_table.clock.get_timestamp().wall_ms);
    }

    /// Returns the monotonic time at which [`Self::try_advance`] can continue its scan.
    pub fn get_next_pass_time(&self) -> Duration {
        self.scan.as_ref().map_or(Duration::ZERO, |scan| scan.next_pass_at)
    }

    /// Starts or continues a scan, and returns whether that has moved the watermark to its start.
    pub fn try_advance(&mut self) -> bool {
        let now = self.socket_table.clock.get_timestamp();
        let scan = self.scan.get_or_insert_with(|| SocketScan {
            start_time: now,
            connection_counts: self.socket_table.count_connections(),
            sockets: None,
            next_pass_at: Duration::ZERO,
        });
        let is_complete = now.monotonic >= scan.next_pass_at && scan.run_pass(&self.socket_table);
        if is_complete {
            (self.time, self.scan) = (scan.start_time, None);
        }
        is_complete
    }
}

impl SocketScan {
    /// Removes the sockets that have no pending input, and returns whether none is left.
    fn run_pass(&mut self, socket_table: &SocketTable) -> bool {
        let now = socket_table.clock.get_timestamp().monotonic;
        self.next_pass_at = now + PASS_INTERVAL;
        if self.sockets.is_none() {
            let sockets = socket_table.list_sockets(&self.connection_counts);
            let create_entry =
                |socket| Entry { socket, client_delay: Duration::ZERO, visit_time: Duration::ZERO };
            self.sockets = sockets.map(|list| list.into_iter().map(create_entry).collect());
        }
        let age = now.saturating_sub(self.start_time.monotonic);
        let Some(sockets) = &mut self.sockets else {
            socket_table.lag.record_wait(age);
            return false;
        };
        let (mut visit_count, mut unprocessed_count) = (0, 0);
        for _ in 0..sockets.len() {
            let mut entry = sockets.pop_front().expect("each turn removes at most one");
            let interval = now - std::mem::replace(&mut entry.visit_time, now);
            let Some(socket) = entry.socket.upgrade() else { continue };
            match socket.find_pending_input(self.start_time.monotonic) {
                None => continue,
                Some(PendingInput::Unprocessed) => {
                    // A connection that awaits its handshake is not sampled.
                    if age > MAX_CLIENT_WAIT && socket_table.lag.needs_report() {
                        socket.check_unread_input();
                    }
                    unprocessed_count += 1;
                }
                // The client has no further allowance once it has stopped delivering.
                Some(PendingInput::Delivering) => {
                    entry.client_delay += interval.min(NOTICE_TIMEOUT)
                }
                Some(PendingInput::AwaitingClient(silence)) => {
                    // The lower bound charges a client that trickles its bytes.
                    entry.client_delay += interval.min(silence.max(50 * PASS_INTERVAL));
                    if entry.client_delay >= NOTICE_TIMEOUT {
                        continue;
                    }
                }
            }
            sockets.push_back(entry);
            visit_count += 1;
            if unprocessed_count == MAX_UNPROCESSED_COUNT {
                self.next_pass_at += (age / 10).min(MAX_BACKLOG_INTERVAL);
                break;
            }
        }
        self.next_pass_at += PASS_INTERVAL * (visit_count / 100);
        sockets.is_empty()
    }
}
