//! Asks the kernel whether a silent connection still delivers its bytes.
//!
//! The kernel of a slow or paused validator acknowledges them. After a firewall has dropped the
//! connection, nothing does. So only the second case needs a spare.

use std::sync::{Arc, Mutex, MutexGuard, Weak};

use tokio::net::TcpStream;
use zkpot_tls::{SendWindow, read_send_window, read_tcp_info};

use super::MAX_REUSABLE_SILENCE;

tokio::task_local! {
    /// A [`Connector`](super::Connector) may wrap the socket in any way, so its result cannot carry this.
    static CURRENT_PROBE: DeliveryProbe;
}

/// Refers to the socket of one connection. Clones share it.
#[derive(Clone, Default)]
pub(super) struct DeliveryProbe(Arc<Mutex<Weak<Mutex<TcpStream>>>>);

impl DeliveryProbe {
    /// Runs `connect`, and refers to the socket that it opens.
    pub async fn observe_connect<F: Future>(self, connect: F) -> F::Output {
        CURRENT_PROBE.scope(self, connect).await
    }

    /// Sets the socket of the probe that observes the current future, if there is one.
    pub fn set_current_socket(socket: Weak<Mutex<TcpStream>>) {
        let _ = CURRENT_PROBE.try_with(|probe| *lock_mutex(&probe.0) = socket);
    }

    /// Keeps the socket's congestion window while it is idle, if the kernel allows that.
    pub fn keep_congestion_window(&self) {
        let socket = lock_mutex(&self.0).upgrade();
        socket.inspect(|socket| zkpot_tls::keep_congestion_window(&*lock_mutex(socket)));
    }

    /// Returns whether the kernel closes the socket's congestion window while it is idle. It is true if that
    /// is unknown.
    pub fn is_idle_window_reset(&self) -> bool {
        let socket = lock_mutex(&self.0).upgrade();
        socket.is_none_or(|socket| zkpot_tls::is_idle_window_reset(&*lock_mutex(&socket)))
    }

    /// Returns the socket's congestion window, if the kernel reports it.
    pub fn read_send_window(&self) -> Option<SendWindow> {
        let socket = lock_mutex(&self.0).upgrade()?;
        read_send_window(&*lock_mutex(&socket))
    }

    /// Returns whether the other end's kernel has acknowledged all that it has room for, or is doing so.
    /// It is false without a socket, and on systems other than Linux.
    pub fn is_delivering(&self) -> bool {
        let socket = lock_mutex(&self.0).upgrade();
        let age = socket.and_then(|socket| read_tcp_info(&*lock_mutex(&socket)).unacknowledged_age);
        age.is_some_and(|age| age < MAX_REUSABLE_SILENCE)
    }
}

pub(super) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("the lock is never held across a panic")
}
