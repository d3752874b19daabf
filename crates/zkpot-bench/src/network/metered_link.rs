//! Counts the bytes that a bank receives, and limits the rate at which each validator sends them.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep_until};
use zkpot_client::{ByteStream, Connector};
use zkpot_ledger::{PublicKey, Validator};

use super::peer_link::{CHUNK_LENGTH, SEGMENT_LENGTH};
use super::transmitter::Transmitter;
use crate::clock::get_time_us;

/// What all banks of one load generator share.
#[derive(Debug, Default)]
pub struct SharedLinks {
    /// This generator's share of each validator's link. It is empty if the links have no limit.
    transmitters: BTreeMap<PublicKey, Arc<Transmitter>>,
    descriptor_error_count: AtomicU64,
    port_error_count: AtomicU64,
}

impl SharedLinks {
    pub fn new(validators: &[Validator], link_mbit_s: Option<f64>) -> Self {
        let transmitters = validators.iter().filter_map(|validator| {
            Some((validator.public_key, Arc::new(Transmitter::new(Some(link_mbit_s?)))))
        });
        Self { transmitters: transmitters.collect(), ..Self::default() }
    }

    /// Describes the connections that failed because this generator lacked a descriptor or a port.
    pub fn list_resource_errors(&self, generator_index: usize) -> Vec<String> {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let errors = [
            (&self.descriptor_error_count, format!("at its limit of {limit} file descriptors; raise the limit, or divide the banks with --generator-count")),
            (&self.port_error_count, "for lack of a local port; widen net.ipv4.ip_local_port_range, or divide the banks among more machines".to_owned()),
        ];
        let errors =
            errors.into_iter().map(|(count, cause)| (count.load(Ordering::Relaxed), cause));
        let errors = errors.filter(|(count, _)| *count > 0);
        errors
            .map(|(count, cause)| {
                format!("{count} connections of generator {generator_index} failed {cause}")
            })
            .collect()
    }

    /// Counts `error` if it is the load generator's own.
    pub fn record_connect_error(&self, error: &io::Error) {
        let count = match Errno::from_io_error(error) {
            Some(Errno::MFILE | Errno::NFILE) => &self.descriptor_error_count,
            Some(Errno::ADDRNOTAVAIL) => &self.port_error_count,
            _ => return,
        };
        count.fetch_add(1, Ordering::Relaxed);
    }
}

/// The number of bytes that some connections received, TLS included.
#[derive(Clone, Debug, Default)]
pub struct ByteCounter(Arc<AtomicU64>);

impl ByteCounter {
    /// Returns the count, and resets it.
    pub fn take_count(&self) -> u64 {
        self.0.swap(0, Ordering::Relaxed)
    }
}

/// When a client first wrote to a socket of each validator. The simulated delay has passed by then, so
/// the first write of a submission is when its notice is handed to the kernel.
#[derive(Clone, Debug, Default)]
pub struct WriteTimes(Arc<Mutex<BTreeMap<PublicKey, u64>>>);

impl WriteTimes {
    /// Returns the Unix times in microseconds, and resets them.
    pub fn take_times(&self) -> BTreeMap<PublicKey, u64> {
        std::mem::take(&mut self.0.lock().expect("no holder panics"))
    }

    fn record_write(&self, validator: PublicKey) {
        self.0.lock().expect("no holder panics").entry(validator).or_insert_with(get_time_us);
    }
}

/// Meters the connections of `connector`.
#[derive(Debug)]
pub struct MeteredLink<C> {
    pub connector: C,
    pub links: Arc<SharedLinks>,
    pub counter: ByteCounter,
    pub write_times: WriteTimes,
}

impl<C: Connector> Connector for MeteredLink<C> {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            let result = self.connector.connect(validator, address).await;
            let stream = result.inspect_err(|error| self.links.record_connect_error(error))?;
            let transmitter = self.links.transmitters.get(&validator.public_key).cloned();
            Ok(Box::new(MeteredStream {
                stream,
                validator: validator.public_key,
                counter: self.counter.clone(),
                write_times: self.write_times.clone(),
                transmitter,
                timer: None,
            }) as _)
        })
    }
}

/// After a chunk, it reads no more until the link has carried that chunk. So the connections share
/// the link fairly, and one that carries only single segments never waits, as with `fq_codel`.
struct MeteredStream {
    stream: Box<dyn ByteStream>,
    validator: PublicKey,
    counter: ByteCounter,
    write_times: WriteTimes,
    transmitter: Option<Arc<Transmitter>>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl MeteredStream {
    fn record_write(&self) {
        self.write_times.record_write(self.validator);
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(timer) = &mut self.timer {
            ready!(timer.poll_unpin(context));
            self.timer = None;
        }
        let previous_length = buffer.filled().len();
        if self.transmitter.is_none() {
            ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        } else {
            let max_length = buffer.remaining().min(CHUNK_LENGTH);
            let mut chunk = ReadBuf::new(buffer.initialize_unfilled_to(max_length));
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut chunk))?;
            let length = chunk.filled().len();
            buffer.advance(length);
        }
        let length = buffer.filled().len() - previous_length;
        self.counter.0.fetch_add(length as u64, Ordering::Relaxed);
        let end_time = self.transmitter.as_ref().map(|link| link.queue_bytes(length));
        self.timer = end_time.filter(|_| length > SEGMENT_LENGTH).map(|t| Box::pin(sleep_until(t)));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredStream {
    forward_writes!(record_write);
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::io::AsyncReadExt;
    use tokio::time::Instant;
    use zkpot_devnet::KeySource;

    use super::*;

    /// Connects to a server that sends 1 MB.
    #[derive(Debug)]
    struct DownloadConnector;

    impl Connector for DownloadConnector {
        fn connect<'a>(
            &'a self,
            _: &'a Validator,
            _: &'a str,
        ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
            let stream = tokio::io::join(tokio::io::repeat(0).take(1_000_000), tokio::io::sink());
            Box::pin(async move { Ok(Box::new(stream) as _) })
        }
    }

    #[test]
    fn reports_exhausted_ports_but_no_refusal() {
        let links = SharedLinks::default();
        [Errno::ADDRNOTAVAIL, Errno::CONNREFUSED]
            .iter()
            .for_each(|&error| links.record_connect_error(&error.into()));
        let errors = links.list_resource_errors(7);
        assert!(
            matches!(&errors[..], [error] if error.starts_with("1 connections of generator 7 failed for lack of a local port"))
        );
    }

    #[tokio::test(start_paused = true)]
    async fn shares_each_validators_link_among_the_banks() {
        let validators = [0, 1]
            .map(|index| KeySource::Seed(1).create_validator_keys(index).describe_validator(index));
        let (links, start_time) =
            (Arc::new(SharedLinks::new(&validators, Some(8.0))), Instant::now());
        let download = async |index: usize| {
            let (links, counter) = (Arc::clone(&links), ByteCounter::default());
            let link = MeteredLink {
                connector: DownloadConnector,
                links,
                counter,
                write_times: WriteTimes::default(),
            };
            let mut stream = link.connect(&validators[index], "").await.unwrap();
            stream.read_to_end(&mut Vec::new()).await.unwrap();
            (link.counter.take_count(), start_time.elapsed().as_secs_f64().round())
        };
        let actual = join_all([0, 0, 0, 1].map(download)).await;
        assert_eq!(actual, [3.0, 3.0, 3.0, 1.0].map(|seconds| (1_000_000, seconds)));
    }
}
