//! Establishes that every request that arrived before some time has been stamped.

use std::sync::{Arc, Weak};
use std::time::Duration;

use zkpot_consensus::{MAX_CLIENT_WAIT, Timestamp};

use super::socket::{NOTICE_TIMEOUT, PendingInput};
use super::{ClientSocket, LagMonitor, SocketTable};

/// A scan pauses for this long between two passes, and as long again for each 100 sockets that
/// remain, so that it takes about a tenth of its thread.
const PASS_INTERVAL: Duration = Duration::from_millis(1);

/// A time before which no further request can be stamped, except on a background connection, or after a
/// notice whose client has exceeded [`NOTICE_TIMEOUT`].
pub(crate) struct ArrivalWatermark {
    socket_table: Arc<SocketTable>,
    time: Timestamp,
    scan: Option<SocketScan>,
}

/// Ends when no socket has pending input from before `start_time`.
struct SocketScan {
    start_time: Timestamp,
    /// The connections that the kernel had completed by then.
    connection_count: u64,
    /// `None` until those have been accepted. Each socket has the delay that its client has caused.
    sockets: Option<Vec<(Weak<ClientSocket>, Duration)>>,
    last_pass_at: Duration,
    next_pass_at: Duration,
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
            connection_count: self.socket_table.count_connections(),
            sockets: None,
            last_pass_at: Duration::ZERO,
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
            let sockets = socket_table.list_sockets(self.connection_count);
            self.sockets =
                sockets.map(|list| list.into_iter().map(|s| (s, Duration::ZERO)).collect());
        }
        let age = now.saturating_sub(self.start_time.monotonic);
        let Some(sockets) = &mut self.sockets else {
            socket_table.lag.record_wait(age);
            return false;
        };
        let interval = now - std::mem::replace(&mut self.last_pass_at, now);
        sockets.retain_mut(|(socket, client_delay)| {
            let Some(socket) = socket.upgrade() else { return false };
            match socket.find_pending_input(self.start_time.monotonic) {
                None => false,
                Some(PendingInput::Unprocessed) => {
                    // A connection that awaits its handshake is not sampled.
                    if age > MAX_CLIENT_WAIT && socket_table.lag.needs_report() {
                        socket.check_unread_input();
                    }
                    true
                }
                Some(PendingInput::AwaitingClient(silence)) => {
                    // The lower bound charges a client that trickles its bytes.
                    *client_delay += interval.min(silence.max(50 * PASS_INTERVAL));
                    *client_delay < NOTICE_TIMEOUT
                }
            }
        });
        self.next_pass_at += PASS_INTERVAL * (sockets.len() / 100) as u32;
        sockets.is_empty()
    }
}
