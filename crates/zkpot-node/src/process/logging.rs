//! Structured logs on standard error. One thread writes them, so a blocked stream blocks no other.

use std::backtrace::Backtrace;
use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{panic, thread};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

/// Further lines are dropped until standard error has accepted some.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// The format of a log line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFormat {
    /// A timestamp, a level, a message and `key=value` fields.
    Text,
    /// One JSON object.
    Json,
}

/// The lines that have yet to be written to standard error.
pub struct LogQueue {
    sender: mpsc::SyncSender<LogCommand>,
    dropped_line_count: AtomicU64,
}

enum LogCommand {
    Write(Vec<u8>),
    Flush(mpsc::Sender<()>),
}

impl LogQueue {
    /// Starts the thread that writes the lines. The caller flushes the result before it exits.
    pub fn start_writer() -> io::Result<Arc<Self>> {
        let (sender, commands) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
        let queue = Arc::new(Self { sender, dropped_line_count: 0.into() });
        let writer_queue = Arc::clone(&queue);
        thread::Builder::new()
            .name("log-writer".into())
            .spawn(move || writer_queue.write_lines(commands))?;
        Ok(queue)
    }

    /// Waits until the queued lines are written. Returns false if standard error is blocked.
    pub fn flush_lines(&self) -> bool {
        let (sender, receiver) = mpsc::channel();
        self.sender.try_send(LogCommand::Flush(sender)).is_ok()
            && receiver.recv_timeout(FLUSH_TIMEOUT).is_ok()
    }

    fn write_lines(&self, commands: mpsc::Receiver<LogCommand>) {
        while let Ok(first_command) = commands.recv() {
            for command in [first_command].into_iter().chain(commands.try_iter()) {
                match command {
                    LogCommand::Write(line) => _ = io::stderr().write_all(&line),
                    LogCommand::Flush(sender) => _ = sender.send(()),
                }
            }
            let line_count = self.dropped_line_count.swap(0, Ordering::Relaxed);
            if line_count > 0 {
                tracing::warn!(line_count, "dropped log lines while standard error was blocked");
            }
        }
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.sender.try_send(LogCommand::Write(line.to_vec())).is_err() {
            self.dropped_line_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends the process's logs to standard error, unless it already has a subscriber. The environment
/// variable `RUST_LOG` overrides the level, which is `info`. The caller flushes the result before it exits.
pub fn initialize_logging(format: LogFormat) -> io::Result<Arc<LogQueue>> {
    let queue = LogQueue::start_writer()?;
    let panic_queue = Arc::clone(&queue);
    let filter =
        EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(Arc::clone(&queue))
        .with_target(false)
        .with_ansi(io::stderr().is_terminal())
        // Reporting a failed write to standard error would panic.
        .log_internal_errors(false);
    let result = match format {
        LogFormat::Text => builder.try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
    if result.is_ok() {
        // The default hook writes to standard error, before the supervisor learns of the panic.
        panic::set_hook(Box::new(move |information| {
            let (thread, backtrace) = (thread::current(), Backtrace::capture());
            tracing::error!(thread = thread.name(), %backtrace, "{information}");
            // A second panic during unwinding aborts the process.
            panic_queue.flush_lines();
        }));
    }
    Ok(queue)
}
