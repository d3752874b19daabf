//! How the results of the other load generators reach generator 0: over TCP, or as files.
//!
//! On a connection, a generator sends its [`Greeting`] as one line of JSON, and generator 0 answers with
//! one line. The results follow, and generator 0 closes the connection once it has all of them. A generator also
//! keeps a connection without results open while it runs, so that generator 0 waits for no dead one.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zkpot_files::{Access, IfExists, write_atomically};
use zkpot_ledger::ConfigurationHash;

use crate::shard::Shard;

const VERSION: u32 = 4;
const MAX_LINE_LENGTH: u64 = 4096;
const MAX_RESULT_LENGTH: u64 = 4 << 30;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How long a generator tries to deliver its results, and generator 0 waits for a file.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// How long generator 0 waits for a generator that has no connection.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Where the results go.
#[derive(Clone)]
pub enum Destination {
    /// The `host:port` of generator 0.
    Address(String),
    Directory(PathBuf),
}

/// What all generators of a run agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunIdentity {
    version: u32,
    genesis_hash: ConfigurationHash,
    generator_count: usize,
}

impl RunIdentity {
    pub fn new(genesis_hash: ConfigurationHash, shard: Shard) -> Self {
        Self { version: VERSION, genesis_hash, generator_count: shard.count }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Greeting {
    identity: RunIdentity,
    generator_index: usize,
    /// The bytes of results that follow.
    length: u64,
}

impl Greeting {
    fn check_run(&self, expected: RunIdentity) -> anyhow::Result<()> {
        let &Self { identity, generator_index: index, length } = self;
        ensure!(
            identity == expected && (1..expected.generator_count).contains(&index),
            "generator {index} is of {identity:?}, but generator 0 of {expected:?}; give all the same \
             binary, workload, --hosts, --start-time and --generator-count"
        );
        ensure!(
            length <= MAX_RESULT_LENGTH,
            "{length} bytes of results exceed {MAX_RESULT_LENGTH}"
        );
        Ok(())
    }

    fn read_results(&self, reader: impl Read) -> anyhow::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let (actual, expected) = (reader.take(self.length).read_to_end(&mut bytes)?, self.length);
        ensure!(actual as u64 == expected, "the results have {actual} bytes, expected {expected}");
        Ok(bytes)
    }
}

fn encode_line(value: &impl Serialize) -> Vec<u8> {
    (serde_json::to_string(value).expect("the keys are strings") + "\n").into_bytes()
}

fn read_line<T: DeserializeOwned>(reader: &mut impl BufRead) -> anyhow::Result<T> {
    let mut line = Vec::new();
    reader.take(MAX_LINE_LENGTH).read_until(b'\n', &mut line)?;
    serde_json::from_slice(&line).context("the other side is no load generator of this release")
}

fn get_file_path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("generator-{index}.json"))
}

/// The side of a generator other than 0.
pub struct ResultSender {
    destination: Destination,
    greeting: Greeting,
    _presence: Arc<Mutex<Option<TcpStream>>>,
}

impl ResultSender {
    /// Connects in the background, however much later generator 0 starts.
    pub fn start(destination: Destination, identity: RunIdentity, generator_index: usize) -> Self {
        let (greeting, presence) =
            (Greeting { identity, generator_index, length: 0 }, Arc::default());
        let weak_presence: std::sync::Weak<Mutex<_>> = Arc::downgrade(&presence);
        if let Destination::Address(address) = destination.clone() {
            thread::spawn(move || {
                while let Some(presence) = weak_presence.upgrade() {
                    match open_connection(&address, greeting) {
                        Ok(Ok(stream)) => {
                            return *presence.lock().expect("no holder panics") = Some(stream);
                        }
                        Ok(Err(refusal)) => return eprintln!("warning: {refusal}"),
                        Err(_) => thread::sleep(RETRY_DELAY),
                    }
                }
            });
        }
        Self { destination, greeting, _presence: presence }
    }

    pub fn send_results(&self, bytes: &[u8]) -> anyhow::Result<()> {
        let greeting = Greeting { length: bytes.len() as u64, ..self.greeting };
        let address = match &self.destination {
            Destination::Address(address) => address,
            Destination::Directory(directory) => {
                let path = get_file_path(directory, greeting.generator_index);
                let bytes = [&encode_line(&greeting), bytes].concat();
                return Ok(write_atomically(&path, &bytes, Access::Public, IfExists::Replace)?);
            }
        };
        let send = || {
            let mut stream = match open_connection(address, greeting)? {
                Ok(stream) => stream,
                Err(refusal) => return Ok(Err(anyhow!(refusal))),
            };
            stream.write_all(bytes).and_then(|()| stream.shutdown(Shutdown::Write))?;
            read_line::<()>(&mut BufReader::new(stream)).map(Ok)
        };
        let start_time = Instant::now();
        loop {
            match send() {
                Err(_) if start_time.elapsed() < DELIVERY_TIMEOUT => thread::sleep(RETRY_DELAY),
                result => {
                    return result
                        .flatten()
                        .with_context(|| format!("cannot deliver the results to {address}"));
                }
            }
        }
    }
}

/// The inner error is the refusal of generator 0.
fn open_connection(address: &str, greeting: Greeting) -> anyhow::Result<Result<TcpStream, String>> {
    let addresses = address.to_socket_addrs()?;
    let results = addresses.map(|address| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
    let mut stream = results.reduce(Result::or).context("the name has no address")??;
    stream.set_read_timeout(Some(DELIVERY_TIMEOUT))?;
    stream.set_write_timeout(Some(DELIVERY_TIMEOUT))?;
    stream.write_all(&encode_line(&greeting))?;
    Ok(read_line::<Result<(), String>>(&mut BufReader::new(&stream))?.map(|()| stream))
}

#[derive(Clone, Default)]
struct Inbox {
    connection_count: usize,
    /// They are parsed only after the load has ended.
    results: Option<Vec<u8>>,
}

/// The side of generator 0.
#[derive(Clone)]
pub struct Collector {
    destination: Destination,
    identity: RunIdentity,
    /// Indexed by generator.
    inboxes: Arc<Mutex<Vec<Inbox>>>,
}

impl Collector {
    /// Listens on `listen_address`, at the port of `destination`, if that is an address.
    pub fn start(
        destination: Destination,
        identity: RunIdentity,
        listen_address: IpAddr,
    ) -> anyhow::Result<Self> {
        let inboxes = Arc::new(Mutex::new(vec![Inbox::default(); identity.generator_count]));
        let collector = Self { destination, identity, inboxes };
        if let Destination::Address(address) = &collector.destination {
            let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
            let address = (listen_address, port.with_context(|| format!("{address} has no port"))?);
            let listener = TcpListener::bind(address)
                .with_context(|| format!("cannot listen on {address:?}"))?;
            collector.clone().accept_connections(listener);
        }
        Ok(collector)
    }

    fn accept_connections(self, listener: TcpListener) {
        thread::spawn(move || {
            loop {
                let Ok((stream, address)) = listener.accept() else {
                    thread::sleep(RETRY_DELAY);
                    continue;
                };
                let collector = self.clone();
                thread::spawn(move || {
                    if let Err(error) = collector.serve_connection(&stream) {
                        eprintln!("warning: a connection from {address}: {error:#}");
                    }
                });
            }
        });
    }

    fn serve_connection(&self, mut stream: &TcpStream) -> anyhow::Result<()> {
        let mut reader = BufReader::new(stream);
        stream.set_read_timeout(Some(CONNECT_TIMEOUT))?;
        let greeting: Greeting = read_line(&mut reader)?;
        let verdict = greeting.check_run(self.identity);
        stream.write_all(&encode_line(&verdict.as_ref().map_err(ToString::to_string)))?;
        verdict?;
        stream.set_read_timeout(None)?;
        let index = greeting.generator_index;
        self.lock_inboxes()[index].connection_count += 1;
        let mut receive = || {
            if greeting.length == 0 {
                // This returns when the generator ends.
                let _ = reader.read(&mut [0]);
                return Ok(());
            }
            let bytes = greeting.read_results(&mut reader)?;
            self.lock_inboxes()[index].results = Some(bytes);
            anyhow::Ok(stream.write_all(&encode_line(&()))?)
        };
        let result = receive();
        self.lock_inboxes()[index].connection_count -= 1;
        result
    }

    /// Returns the generators that should have a connection, and have none.
    pub fn list_absent_generators(&self) -> Vec<usize> {
        let inboxes = self.lock_inboxes();
        let indexes =
            (1..inboxes.len()).filter(|_| matches!(self.destination, Destination::Address(_)));
        indexes.filter(|index| inboxes[*index].connection_count == 0).collect()
    }

    /// Returns the results of generators 1 and up. It waits for one that is running for at most `timeout`.
    pub async fn collect_results(&self, timeout: Duration) -> Vec<anyhow::Result<Vec<u8>>> {
        let (start_time, mut results) = (Instant::now(), Vec::new());
        for index in 1..self.identity.generator_count {
            results.push(loop {
                if let Some(result) = self.poll_results(index, start_time.elapsed(), timeout) {
                    break result;
                }
                tokio::time::sleep(RETRY_DELAY / 5).await;
            });
        }
        results
    }

    fn poll_results(
        &self,
        index: usize,
        elapsed: Duration,
        timeout: Duration,
    ) -> Option<anyhow::Result<Vec<u8>>> {
        if let Destination::Directory(directory) = &self.destination {
            let path = get_file_path(directory, index);
            let read_file = || {
                let mut reader = BufReader::new(fs::File::open(&path)?);
                let greeting: Greeting = read_line(&mut reader)?;
                greeting.check_run(self.identity).and_then(|()| greeting.read_results(reader))
            };
            return (path.exists() || elapsed >= DELIVERY_TIMEOUT)
                .then(|| read_file().with_context(|| format!("cannot read {}", path.display())));
        }
        let inbox = &mut self.lock_inboxes()[index];
        inbox.results.take().map(Ok).or_else(|| match inbox.connection_count {
            0 => (elapsed >= RECONNECT_TIMEOUT).then(|| Err(anyhow!("it has no connection"))),
            _ => (elapsed >= timeout).then(|| Err(anyhow!("it has not finished in {timeout:.0?}"))),
        })
    }

    fn lock_inboxes(&self) -> MutexGuard<'_, Vec<Inbox>> {
        self.inboxes.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn create_identity(hash_byte: u8) -> RunIdentity {
        RunIdentity::new(ConfigurationHash([hash_byte; 32]), Shard { index: 0, count: 4 })
    }

    #[tokio::test]
    async fn collects_results_and_names_the_generators_that_lack_them() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let destination = Destination::Address(listener.local_addr().unwrap().to_string());
        let start_sender = |hash_byte, index| {
            ResultSender::start(destination.clone(), create_identity(hash_byte), index)
        };
        let senders = [start_sender(0, 1), start_sender(0, 2), start_sender(9, 3)];
        let inboxes = Arc::new(Mutex::new(vec![Inbox::default(); 4]));
        let collector = Collector { destination, identity: create_identity(0), inboxes };
        collector.clone().accept_connections(listener);
        while collector.list_absent_generators() != [3] {
            thread::sleep(Duration::from_millis(10));
        }

        senders[0].send_results(b"results").unwrap();
        let refusal = format!("{:#}", senders[2].send_results(b"other run").unwrap_err());
        assert!(refusal.contains("give all the same"), "{refusal}");
        let results = collector.collect_results(Duration::ZERO).await.into_iter();
        let actual =
            Vec::from_iter(results.map(|result| result.map_err(|error| error.to_string())));
        let errors =
            ["it has not finished in 0ns", "it has no connection"].map(|text| Err(text.into()));
        assert_eq!(actual, [&[Ok(b"results".to_vec())], &errors[..]].concat());
    }

    #[tokio::test]
    async fn refuses_a_truncated_file_and_one_of_another_run() {
        let directory = tempfile::tempdir().unwrap();
        let destination = Destination::Directory(directory.path().into());
        for (hash_byte, index) in [(0, 1), (0, 2), (9, 3)] {
            let sender =
                ResultSender::start(destination.clone(), create_identity(hash_byte), index);
            sender.send_results(b"results").unwrap();
        }
        let path = get_file_path(directory.path(), 2);
        fs::write(&path, fs::read(&path).unwrap().split_last().unwrap().1).unwrap();
        let collector =
            Collector::start(destination, create_identity(0), Ipv4Addr::LOCALHOST.into());
        let results = collector.unwrap().collect_results(Duration::ZERO).await;
        assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), [true, false, false]);
    }
}
