//! The blocking accept loop of the API's listener.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, poll};
use zkpot_transport::listener::report_accept_error;

use super::{ClientSocket, SocketTable};

/// Blocks until the next connection, and retries failures. Returns `None` once `stop_pipe` is closed.
pub(crate) fn accept_until_stopped(
    socket_table: &SocketTable,
    stop_pipe: &io::PipeReader,
) -> Option<(Arc<ClientSocket>, SocketAddr)> {
    let listener = socket_table.get_listener();
    loop {
        let mut descriptors =
            [PollFd::new(stop_pipe, PollFlags::IN), PollFd::new(listener, PollFlags::IN)];
        if poll(&mut descriptors, None).is_ok() && !descriptors[0].revents().is_empty() {
            return None;
        }
        match socket_table.accept_socket() {
            Ok(connection) => return Some(connection),
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::ConnectionAborted | io::ErrorKind::WouldBlock
                ) => {}
            Err(error) => std::thread::sleep(report_accept_error(&error)),
        }
    }
}
