//! The events of an agent or curator. One thread writes them, so a blocked standard output costs no round.

use std::collections::VecDeque;
use std::fmt::{self, Display};
use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use tokio::sync::Notify;
use zkpot_output::Output;

/// Further events are only counted, until standard output has accepted some.
pub const MAX_QUEUED_EVENT_COUNT: usize = 4_096;
/// A write that takes this long causes a warning.
const BLOCKED_WRITE_DURATION: Duration = Duration::from_secs(2);
/// How often a write to a full stream with `O_NONBLOCK` is repeated.
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The writer ends within this time after the last other reference to its queue.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// A stream whose writes wait, even if a process that shares it has set `O_NONBLOCK`.
struct BlockingWriter<W>(W);

impl<W: Write> BlockingWriter<W> {
    fn retry_operation<T>(&mut self, operation: impl Fn(&mut W) -> io::Result<T>) -> io::Result<T> {
        loop {
            match operation(&mut self.0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    thread::sleep(WRITE_RETRY_INTERVAL);
                }
                result => return result,
            }
        }
    }
}

impl<W: Write> Write for BlockingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry_operation(|stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.retry_operation(W::flush)
    }
}

/// The event that replaces consecutive events for which the queue had no capacity.
#[derive(Serialize)]
#[serde(tag = "event", rename = "dropped_events")]
struct DroppedEvents {
    count: u64,
}

impl Display for DroppedEvents {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[dropped events] {} while standard output was blocked", self.count)
    }
}

enum Entry {
    Text(String),
    Dropped(DroppedEvents),
}

#[derive(Default)]
struct QueueState {
    entries: VecDeque<Entry>,
    /// When the write in progress started.
    write_start_time: Option<Instant>,
    /// The error that has ended the writer.
    write_error: Option<anyhow::Error>,
}

/// The events that have yet to be written to standard output.
pub struct EventQueue {
    output: Output,
    state: Mutex<QueueState>,
    entry_added: Condvar,
    write_ended: Notify,
    /// The events of the entries, and of the one that is being written.
    unwritten_count: Arc<AtomicUsize>,
}

impl EventQueue {
    /// Starts the thread that writes the events to `stream`.
    pub fn start_writer(
        output: Output,
        stream: impl Write + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self {
            output,
            state: Mutex::default(),
            entry_added: Condvar::new(),
            write_ended: Notify::new(),
            unwritten_count: Arc::default(),
        });
        let (writer_queue, mut stream) = (Arc::clone(&queue), BlockingWriter(stream));
        thread::Builder::new().name("event-writer".into()).spawn(move || {
            let error = loop {
                match writer_queue.write_next_entry(&mut stream) {
                    // Only this thread has the queue.
                    Ok(()) if Arc::strong_count(&writer_queue) == 1 => return,
                    Ok(()) => {}
                    Err(error) => break error,
                }
            };
            writer_queue.lock_state().write_error = Some(error);
            writer_queue.write_ended.notify_one();
        })?;
        Ok(queue)
    }

    pub fn get_unwritten_count(&self) -> Arc<AtomicUsize> {
        Arc::clone(&self.unwritten_count)
    }

    /// Queues `event` without waiting.
    pub fn push_event(&self, event: &(impl Serialize + Display)) -> anyhow::Result<()> {
        self.push_with_capacity(event, MAX_QUEUED_EVENT_COUNT)
    }

    /// Like [`EventQueue::push_event`], but drops `event` only if `capacity` entries are queued.
    pub fn push_with_capacity(
        &self,
        event: &(impl Serialize + Display),
        capacity: usize,
    ) -> anyhow::Result<()> {
        let (text, mut state) = (self.output.format_report(event)?, self.lock_state());
        self.unwritten_count.fetch_add(1, Ordering::Release);
        let entry = if state.entries.len() < capacity {
            Entry::Text(text)
        } else if let Some(Entry::Dropped(dropped)) = state.entries.back_mut() {
            dropped.count += 1;
            return Ok(());
        } else {
            Entry::Dropped(DroppedEvents { count: 1 })
        };
        state.entries.push_back(entry);
        self.entry_added.notify_one();
        Ok(())
    }

    /// Returns the result of `service` once its events are written. A failed write ends it at once.
    /// Each blocked write is reported to `warnings`, which must not block.
    pub async fn run_service(
        &self,
        service: impl Future<Output = anyhow::Result<()>>,
        mut warnings: impl Write,
    ) -> anyhow::Result<()> {
        let (mut service, mut result, mut reported_time) = (std::pin::pin!(service), None, None);
        loop {
            tokio::select! {
                output = &mut service, if result.is_none() => result = Some(output),
                _ = tokio::time::timeout(BLOCKED_WRITE_DURATION / 2, self.write_ended.notified()) => {}
            }
            let mut state = self.lock_state();
            state.write_error.take().map_or(Ok(()), Err)?;
            if let Some(result) =
                result.take_if(|_| self.unwritten_count.load(Ordering::Acquire) == 0)
            {
                return result;
            }
            let blocked_time =
                state.write_start_time.filter(|time| time.elapsed() >= BLOCKED_WRITE_DURATION);
            if blocked_time > reported_time {
                reported_time = blocked_time;
                let _ = warnings.write_all(
                    b"warning: standard output is blocked; events are queued in memory, and stopping \
                      this process discards them\n",
                );
            }
        }
    }

    /// Returns without a write if no entry arrives within [`IDLE_TIMEOUT`].
    fn write_next_entry(&self, stream: &mut impl Write) -> anyhow::Result<()> {
        let is_empty = |state: &mut QueueState| state.entries.is_empty();
        let state = self.entry_added.wait_timeout_while(self.lock_state(), IDLE_TIMEOUT, is_empty);
        let mut state = state.expect("the lock is never held across a panic").0;
        let Some(entry) = state.entries.pop_front() else { return Ok(()) };
        state.write_start_time = Some(Instant::now());
        drop(state);
        let (text, event_count) = match entry {
            Entry::Text(text) => (text, 1),
            Entry::Dropped(dropped) => {
                (self.output.format_report(&dropped)?, dropped.count as usize)
            }
        };
        stream.write_all(text.as_bytes())?;
        // Standard output buffers the rest of a partly written line.
        stream.flush()?;
        self.lock_state().write_start_time = None;
        self.unwritten_count.fetch_sub(event_count, Ordering::Release);
        self.write_ended.notify_one();
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().expect("the lock is never held across a panic")
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use clap::{Args, FromArgMatches};
    use serde_json::Value;

    use super::*;

    fn start_queue() -> (Arc<EventQueue>, io::PipeReader) {
        let arguments =
            Output::augment_args(clap::Command::new("")).get_matches_from(["", "--json"]);
        let (output, (reader, writer)) =
            (Output::from_arg_matches(&arguments).unwrap(), io::pipe().unwrap());
        (EventQueue::start_writer(output, writer).unwrap(), reader)
    }

    #[test]
    fn each_event_is_written_in_order_or_counted() {
        let ((queue, reader), event_count) = (start_queue(), 3 * MAX_QUEUED_EVENT_COUNT as u64);
        // The pipe holds less than a third of them.
        (0..event_count).try_for_each(|index| queue.push_event(&format!("{index:01000}"))).unwrap();
        assert!(queue.lock_state().entries.len() <= MAX_QUEUED_EVENT_COUNT + 1);
        let (mut lines, mut index, mut dropped_count) = (BufReader::new(reader).lines(), 0, 0);
        while index + dropped_count < event_count {
            match serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap() {
                Value::String(text) => {
                    assert_eq!(text.parse(), Ok(index + dropped_count));
                    index += 1;
                }
                event => {
                    assert_eq!(event["event"], "dropped_events");
                    dropped_count += event["count"].as_u64().unwrap();
                }
            }
        }
        assert!(dropped_count > 0 && index + dropped_count == event_count);
    }

    #[tokio::test]
    async fn a_closed_stream_ends_the_service() {
        let (queue, reader) = start_queue();
        drop(reader);
        // A child process of another test can hold the reader until its `exec`.
        let service = async {
            loop {
                queue.push_event(&1)?;
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let error = queue.run_service(service, io::sink()).await.unwrap_err();
        assert_eq!(error.downcast::<io::Error>().unwrap().kind(), io::ErrorKind::BrokenPipe);
    }
}
