//! The blocking accept loop of the API's listeners.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use zkpot_transport::listener::{renew_backlog, report_accept_error};

use super::socket::PendingInput;
use super::{ClientSocket, SocketTable};

/// A change of `net.core.somaxconn` applies within about this time.
const BACKLOG_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// Passes each connection to `handle_connection` until `stop_pipe` is closed, and retries failures. While
/// `prepare_accept` returns a delay, the connections stay in the listen queues.
pub(crate) fn accept_until_stopped(
    socket_table: &SocketTable,
    stop_pipe: &io::PipeReader,
    prepare_accept: impl Fn() -> Option<Duration>,
    handle_connection: impl Fn(Arc<ClientSocket>, SocketAddr),
) {
    let listeners = &socket_table.listeners;
    let mut descriptors: Vec<_> = listeners.iter().map(|l| PollFd::new(l, PollFlags::IN)).collect();
    descriptors.push(PollFd::new(stop_pipe, PollFlags::IN));
    let timeout = Timespec::try_from(BACKLOG_RENEWAL_INTERVAL).expect("the interval is short");
    let (mut renewal_time, mut last_index) = (Instant::now(), 0);
    loop {
        if renewal_time.elapsed() >= BACKLOG_RENEWAL_INTERVAL {
            renewal_time = Instant::now();
            if let Err(error) = listeners.iter().try_for_each(renew_backlog) {
                tracing::debug!(%error, "cannot renew the length of a listen queue");
            }
        }
        if poll(&mut descriptors, Some(&timeout)).is_err() {
            continue;
        }
        let is_ready = |index: &usize| !descriptors[*index].revents().is_empty();
        if is_ready(&listeners.len()) {
            return;
        }
        let indexes = (last_index + 1..listeners.len()).chain(0..=last_index);
        for index in indexes.filter(is_ready) {
            if let Some(delay) = prepare_accept() {
                std::thread::sleep(delay);
                break;
            }
            last_index = index;
            match socket_table.accept_socket(index) {
                Ok((socket, address)) => handle_connection(socket, address),
                Err(error)
                    if matches!(
                        error.kind(),
                        io::ErrorKind::ConnectionAborted | io::ErrorKind::WouldBlock
                    ) => {}
                Err(error) => std::thread::sleep(report_accept_error(&error)),
            }
        }
    }
}

impl ClientSocket {
    /// Returns whether the connection waits for the validator.
    pub fn has_unprocessed_input(&self) -> bool {
        self.find_pending_input(Duration::MAX) == Some(PendingInput::Unprocessed)
    }

    /// Returns whether closing this socket now would lose the arrival time of a request or a notice.
    pub fn has_pending_input(&self) -> bool {
        self.find_pending_input(Duration::MAX).is_some()
    }
}
