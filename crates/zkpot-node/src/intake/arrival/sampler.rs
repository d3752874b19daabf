//! Notes when unread input arrived, before later input on the same connection overwrites that time.

use std::io::{self, PipeReader};
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use super::{ClientSocket, SocketTable};

/// The pause between two samples, and so the most by which later input delays a stamp. Input that the
/// API reads within a pause costs nothing here.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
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

    /// Takes samples until `stop_pipe` is closed. `poll` is the result of [`Self::new`].
    pub fn run_sampler(&self, mut poll: Poll, stop_pipe: &PipeReader) -> io::Result<()> {
        let stop_source = &mut SourceFd(&stop_pipe.as_raw_fd());
        self.sampled_sockets.register(stop_source, STOP_TOKEN, Interest::READABLE)?;
        let mut events = Events::with_capacity(MAX_EVENT_COUNT);
        loop {
            match poll.poll(&mut events, None) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                if event.token() == STOP_TOKEN {
                    return Ok(());
                }
                let socket = self.accepted.lock().sockets[event.token().0].upgrade();
                socket.inspect(|socket| socket.sample_input());
            }
            std::thread::sleep(SAMPLE_INTERVAL);
        }
    }
}
