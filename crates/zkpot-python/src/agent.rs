//! The agent, whose events the calling thread takes one at a time.

use std::io::{self, Write};
use std::panic::resume_unwind;
use std::path::{PathBuf, absolute};
use std::sync::Arc;

use pyo3::prelude::*;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Mutex, oneshot};
use tokio::task::{AbortHandle, JoinHandle};
use zkpot::ServiceOptions;
use zkpot_client::Session;
use zkpot_ledger::Round;
use zkpot_output::Output;

use crate::errors::Error;
use crate::execution::{get_runtime, run_async, run_blocking};
use crate::secrets::create_keyring;

/// An event's JSON, and the sender of the confirmation that the program has handled it.
type Delivery = (String, oneshot::Sender<()>);

/// A stream whose write returns once the program has handled the event.
struct EventStream(UnboundedSender<Delivery>);

impl Write for EventStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.0.send((String::from_utf8_lossy(bytes).into_owned(), sender));
        receiver.blocking_recv().or(Err(io::ErrorKind::BrokenPipe))?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct EventSource {
    deliveries: UnboundedReceiver<Delivery>,
    /// That of the event which the program has.
    confirmation: Option<oneshot::Sender<()>>,
    /// `None` once it has ended.
    task: Option<JoinHandle<Result<(), Error>>>,
}

impl EventSource {
    async fn receive_event(&mut self) -> Result<Option<String>, Error> {
        let _ = self.confirmation.take().map(|sender| sender.send(()));
        let Some(task) = &mut self.task else { return Ok(None) };
        tokio::select! {
            Some((text, confirmation)) = self.deliveries.recv() => {
                self.confirmation = Some(confirmation);
                Ok(Some(text))
            }
            result = task => {
                self.task = None;
                match result.map_err(|error| error.try_into_panic()) {
                    Ok(result) => result.map(|()| None),
                    Err(payload) => payload.map_or(Ok(None), |payload| resume_unwind(payload)),
                }
            }
        }
    }
}

#[pyclass(frozen, module = "zkpot._native")]
pub struct Agent {
    events: Arc<Mutex<EventSource>>,
    abort_handle: AbortHandle,
}

#[pymethods]
impl Agent {
    /// Starts the agent of the banks in the directory `path` if `is_processor`, and else that of the
    /// configured bank with the model at `path`.
    #[new]
    fn new(
        py: Python,
        config: PathBuf,
        path: PathBuf,
        is_processor: bool,
        passphrase: Option<String>,
        last_round: Option<Round>,
        metrics_address: Option<&str>,
    ) -> PyResult<Self> {
        let parse_address = |text: &str| {
            text.parse().map_err(|e| Error::from_input(format!("metrics_address {text:?}: {e}")))
        };
        let metrics_address = metrics_address.map(parse_address).transpose()?;
        // The files must stay the same after a change of the working directory.
        let [config, path] = [config, path].map(|path| absolute(path).map_err(Error::from_input));
        let agent = run_blocking(py, move || {
            let (config, path, keyring) = (config?, path?, create_keyring(passphrase)?);
            Ok(if is_processor {
                zkpot_bank::Agent::for_processor(
                    Session::open_with_keyring(&config, keyring)?,
                    &path,
                )?
            } else {
                zkpot_bank::Agent::new(
                    zkpot_bank::Bank::open_with_keyring(&config, keyring)?,
                    &path,
                )?
            })
        })?;
        let (options, (sender, deliveries)) = (
            ServiceOptions { last_round, metrics_address, output: Output::JSON },
            unbounded_channel(),
        );
        let convert_error = |error| Error::from_input(format!("{error:#}"));
        let run = run_async(py, None, move |_| async move {
            options.start_agent(agent, EventStream(sender), io::sink()).await.map_err(convert_error)
        })?;
        let task = get_runtime()?.spawn(async move { run.await.map_err(convert_error) });
        let abort_handle = task.abort_handle();
        let events = EventSource { deliveries, confirmation: None, task: Some(task) };
        Ok(Self { events: Arc::new(Mutex::new(events)), abort_handle })
    }

    /// Returns the next event's JSON, or `None` after the last one. The previous one counts as handled.
    fn receive_event(&self, py: Python) -> PyResult<Option<String>> {
        let events = Arc::clone(&self.events);
        run_async(py, None, |_| async move { events.lock().await.receive_event().await })
    }

    fn stop(&self) {
        self.abort_handle.abort();
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        self.stop();
    }
}
