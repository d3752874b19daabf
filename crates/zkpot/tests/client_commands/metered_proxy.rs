//! A CONNECT proxy that limits each validator's link, and counts what banks receive.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use zkpot_api::STREAM_PROTOCOL;

use crate::cluster::Cluster;

/// The bytes of a connection that even the trickling validator sends at once.
const PROMPT_LENGTH: usize = 8 << 10;

struct Link {
    is_trickling: bool,
    /// When it has sent all that is queued.
    idle_time: Mutex<Instant>,
}

pub struct MeteredProxy {
    bytes_per_second: f64,
    /// Indexed by the validator's address.
    links: BTreeMap<String, Link>,
    received_length: AtomicUsize,
    stream_count: AtomicUsize,
}

impl MeteredProxy {
    /// Starts the proxy of bank 0. Validator 0 sends long responses at 4 KiB a second.
    pub fn start(cluster: &Cluster, bytes_per_second: f64) -> Arc<Self> {
        let validators = cluster.devnet.get_genesis().validators.iter().enumerate();
        let links = BTreeMap::from_iter(validators.map(|(index, validator)| {
            let link = Link { is_trickling: index == 0, idle_time: Instant::now().into() };
            (validator.api_url.replace("https://", ""), link)
        }));
        let proxy = Arc::new(Self {
            bytes_per_second,
            links,
            received_length: 0.into(),
            stream_count: 0.into(),
        });
        let (listener, server) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::clone(&proxy));
        let config = fs::read_to_string(cluster.get_path("bank-0/bank.toml")).unwrap();
        let address = listener.local_addr().unwrap();
        cluster.write_text("bank-0/bank.toml", format!("proxy = 'http://{address}'\n{config}"));
        thread::spawn(move || {
            for bank in listener.incoming() {
                let server = Arc::clone(&server);
                thread::spawn(move || server.serve_tunnel(bank?));
            }
        });
        proxy
    }

    /// Returns the bytes that banks have received since the last call, including those of TLS.
    pub fn take_received_length(&self) -> usize {
        self.received_length.swap(0, Ordering::SeqCst)
    }

    /// Returns how many connections for submissions have been opened.
    pub fn get_stream_count(&self) -> usize {
        self.stream_count.load(Ordering::SeqCst)
    }

    fn serve_tunnel(&self, bank: TcpStream) -> io::Result<()> {
        let lines = BufReader::new(&bank).lines().map_while(Result::ok);
        let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
        let target = head.split(' ').nth(1).and_then(|address| self.links.get_key_value(address));
        let (address, link) = target.ok_or(io::ErrorKind::InvalidData)?;
        let validator = TcpStream::connect(address)?;
        bank.set_nodelay(true).and(validator.set_nodelay(true))?;
        (&bank).write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
        let mut client_hello = [0; 4 << 10];
        bank.peek(&mut client_hello)?;
        let is_stream = client_hello.windows(STREAM_PROTOCOL.len()).any(|w| w == STREAM_PROTOCOL);
        self.stream_count.fetch_add(is_stream.into(), Ordering::SeqCst);
        thread::scope(|scope| {
            scope.spawn(|| {
                io::copy(&mut &bank, &mut &validator).and(validator.shutdown(Shutdown::Both))
            });
            self.forward_responses(link, &validator, &bank).and(bank.shutdown(Shutdown::Both))
        })
    }

    fn forward_responses(
        &self,
        link: &Link,
        mut validator: &TcpStream,
        mut bank: &TcpStream,
    ) -> io::Result<()> {
        let (mut buffer, mut total_length) = ([0; 4 << 10], 0);
        while let length @ 1.. = validator.read(&mut buffer)? {
            total_length += length;
            let mut idle_time = link.idle_time.lock().unwrap();
            *idle_time = Instant::now().max(*idle_time)
                + Duration::from_secs_f64(length as f64 / self.bytes_per_second);
            let delay = idle_time.saturating_duration_since(Instant::now());
            drop(idle_time);
            let is_trickling = link.is_trickling && total_length > PROMPT_LENGTH;
            thread::sleep(delay + Duration::from_secs(is_trickling.into()));
            self.received_length.fetch_add(length, Ordering::SeqCst);
            bank.write_all(&buffer[..length])?;
        }
        Ok(())
    }
}
