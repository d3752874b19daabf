//! Notes when unread input arrived, before later input on the same connection overwrites that time.

use std::collections::HashMap;
use std::io::{self, PipeReader};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use super::lag::TICK_INTERVAL;
use super::{ClientSocket, SocketTable};

/// The pause between two samples, and so the most by which later input delays a stamp. Input that the
/// API reads within a pause costs nothing here.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The interval at which input that has stayed unread is checked against the limit on its wait.
const WAIT_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_EVENT_COUNT: usize = 16_384;
const STOP_TOKEN: Token = Token(usize::MAX);

impl SocketTable {
    /// Samples the input of `socket` until it closes.
    pub fn start_sampling(&self, socket: &ClientSocket) {
        let descriptor = socket.as_raw_fd();
        let (source, token) = (&mut SourceFd(&descriptor), Token(descriptor as usize));
        if let Err(error) = self.sampled_sockets.register(source, token, Interest::READABLE) {
            tracing::warn!(%error, "cannot sample the arrival times of a connection");
        }
    }

    /// Takes samples until `stop_pipe` is closed. `poll` is the result of [`Self::with_listeners`].
    pub fn run_sampler(&self, mut poll: Poll, stop_pipe: &PipeReader) -> io::Result<()> {
        let stop_source = &mut SourceFd(&stop_pipe.as_raw_fd());
        self.sampled_sockets.register(stop_source, STOP_TOKEN, Interest::READABLE)?;
        let mut events = Events::with_capacity(MAX_EVENT_COUNT);
        let (mut unread_sockets, mut check_time) =
            (HashMap::<Token, Weak<ClientSocket>>::new(), Instant::now());
        loop {
            self.lag.record_tick();
            if check_time.elapsed() >= WAIT_CHECK_INTERVAL {
                check_time = Instant::now();
                // One long wait is enough, and a validator that is behind has thousands.
                unread_sockets.retain(|_, socket| {
                    !self.lag.needs_report()
                        || socket.upgrade().is_some_and(|s| s.check_unread_input())
                });
            }
            match poll.poll(&mut events, Some(TICK_INTERVAL)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                if event.token() == STOP_TOKEN {
                    return Ok(());
                }
                let socket = self.accepted.lock().sockets[event.token().0].upgrade();
                if let Some(socket) = socket.filter(|socket| socket.sample_input()) {
                    unread_sockets.insert(event.token(), Arc::downgrade(&socket));
                }
            }
            std::thread::sleep(SAMPLE_INTERVAL);
        }
    }
}
