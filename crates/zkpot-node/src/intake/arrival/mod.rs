//! What clients have sent, from the kernel's sockets until it is a stamped request (rules A1 and S2).
//!
//! A request is stamped with the time at which the kernel received it or its [`Notice`], so a
//! saturated API makes nothing late. Such a stamp lies in the past, so the replica must not close a
//! round before the [`ArrivalWatermark`] has passed its deadline. That takes one pass
//! over the sockets per round. See `journal/arrival-stamps.md`.
//!
//! [`Notice`]: zkpot_ledger::Notice

mod accept;
mod activity;
mod detached_notices;
mod lag;
mod sampler;
mod scan;
mod socket;
mod stream;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use zkpot_tls::read_tcp_info;

pub(crate) use self::accept::accept_until_stopped;
pub(crate) use self::detached_notices::{DetachedNotices, NoticeRules};
pub(crate) use self::lag::LagMonitor;
pub(crate) use self::scan::ArrivalWatermark;
pub(crate) use self::socket::ClientSocket;
pub(crate) use self::stream::ClientStream;
use crate::intake::clock::Clock;

/// The API's non-blocking listeners, and the sockets that they have accepted.
pub(crate) struct SocketTable {
    listeners: Vec<TcpListener>,
    /// Held during each `accept`, so that a connection is always in the listen queue or in here.
    accepted: Mutex<AcceptedSockets>,
    sampled_sockets: mio::Registry,
    clock: Clock,
    pub lag: LagMonitor,
}

struct AcceptedSockets {
    /// Indexed by file descriptor.
    sockets: Vec<Weak<ClientSocket>>,
    /// For each listener, how many connections have left its queue.
    total_counts: Vec<u64>,
}

impl SocketTable {
    #[cfg(test)]
    pub fn new(listener: TcpListener, clock: Clock) -> io::Result<(Self, mio::Poll)> {
        Self::with_listeners(vec![listener], clock)
    }

    /// The second result is for [`Self::run_sampler`].
    pub fn with_listeners(
        listeners: Vec<TcpListener>,
        clock: Clock,
    ) -> io::Result<(Self, mio::Poll)> {
        let poll = mio::Poll::new()?;
        let sampled_sockets = poll.registry().try_clone()?;
        let lag = LagMonitor::new(clock.clone());
        let accepted =
            AcceptedSockets { sockets: Vec::new(), total_counts: vec![0; listeners.len()] };
        Ok((Self { listeners, accepted: accepted.into(), sampled_sockets, clock, lag }, poll))
    }

    #[cfg(test)]
    pub fn get_listeners(&self) -> &[TcpListener] {
        &self.listeners
    }

    pub fn accept_socket(
        &self,
        listener_index: usize,
    ) -> io::Result<(Arc<ClientSocket>, SocketAddr)> {
        let AcceptedSockets { sockets, total_counts } = &mut *self.accepted.lock();
        let (stream, address) = self.listeners[listener_index].accept()?;
        total_counts[listener_index] += 1;
        let index = stream.as_raw_fd() as usize;
        let socket = Arc::new(ClientSocket::new(stream, self.clock.clone(), self.lag.clone()));
        sockets.resize(sockets.len().max(index + 1), Weak::new());
        sockets[index] = Arc::downgrade(&socket);
        Ok((socket, address))
    }

    /// Returns for each listener how many connections the kernel has completed, accepted or not.
    fn count_connections(&self) -> Vec<u64> {
        let accepted = self.accepted.lock();
        let count = |(listener, count)| count + u64::from(read_tcp_info(listener).queue_length);
        self.listeners.iter().zip(accepted.total_counts.iter().copied()).map(count).collect()
    }

    /// Returns the accepted sockets, once the first `connection_counts` of each listener are among them.
    fn list_sockets(&self, connection_counts: &[u64]) -> Option<Vec<Weak<ClientSocket>>> {
        let accepted = self.accepted.lock();
        let has_accepted = self.listeners.iter().enumerate().all(|(index, listener)| {
            accepted.total_counts[index] >= connection_counts[index]
                || read_tcp_info(listener).queue_length == 0
        });
        has_accepted.then(|| accepted.sockets.clone())
    }
}
