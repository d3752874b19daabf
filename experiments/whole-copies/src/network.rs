//! Validators with real files, joined by modelled links.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use tempfile::TempDir;

pub const VALIDATOR_COUNT: usize = 31;
/// The host of the client, which has the same link as a validator.
pub const AUDITOR: usize = VALIDATOR_COUNT;
const ROUND_TRIP: Duration = Duration::from_millis(80);
/// 1 Gbit/s into each host.
const TIME_PER_BYTE: Duration = Duration::from_nanos(8);

pub struct Network {
    directory: TempDir,
    /// When each host's link is free again.
    free_times: Vec<Mutex<Instant>>,
    transferred_length: AtomicU64,
    /// The validators that change a byte of every file that they serve.
    pub liars: Vec<usize>,
}

impl Network {
    pub fn new() -> Self {
        let network = Self {
            directory: tempfile::tempdir().unwrap(),
            free_times: (0..=AUDITOR).map(|_| Mutex::new(Instant::now())).collect(),
            transferred_length: AtomicU64::new(0),
            liars: Vec::new(),
        };
        (0..VALIDATOR_COUNT).for_each(|index| fs::create_dir(network.get_path(index)).unwrap());
        network
    }

    pub fn store_file(&self, validator: usize, round: usize, bytes: &[u8]) {
        fs::write(self.get_path(validator).join(round.to_string()), bytes).unwrap();
    }

    pub fn wipe_validator(&self, validator: usize) {
        fs::remove_dir_all(self.get_path(validator)).unwrap();
        fs::create_dir(self.get_path(validator)).unwrap();
    }

    pub fn measure_disk_usage(&self, validator: usize) -> u64 {
        let entries = fs::read_dir(self.get_path(validator)).unwrap();
        entries.map(|entry| entry.unwrap().metadata().unwrap().blocks() * 512).sum()
    }

    pub fn take_transferred_length(&self) -> u64 {
        self.transferred_length.swap(0, Ordering::SeqCst)
    }

    /// Returns the file of `round` as `server` sends it to `client`.
    pub fn fetch_file(&self, client: usize, server: usize, round: usize) -> Option<Vec<u8>> {
        self.send_response(
            client,
            server,
            fs::read(self.get_path(server).join(round.to_string())).ok(),
        )
    }

    /// Delays `response` by a round trip and by its turn on the link of `client`.
    pub fn send_response(
        &self,
        client: usize,
        server: usize,
        mut response: Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        if client == server {
            return response;
        }
        if let Some(bytes) = response.as_mut().filter(|_| self.liars.contains(&server)) {
            bytes[0] ^= 1;
        }
        let length = response.as_ref().map_or(0, Vec::len);
        self.transferred_length.fetch_add(length as u64, Ordering::SeqCst);
        let end_time = {
            let mut free_time = self.free_times[client].lock().unwrap();
            *free_time =
                (*free_time).max(Instant::now() + ROUND_TRIP) + TIME_PER_BYTE * length as u32;
            *free_time
        };
        sleep(end_time.saturating_duration_since(Instant::now()));
        response
    }

    fn get_path(&self, validator: usize) -> PathBuf {
        self.directory.path().join(validator.to_string())
    }
}
