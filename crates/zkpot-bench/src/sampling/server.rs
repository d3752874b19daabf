//! A host writes its samples to whoever connects. It reads nothing.

use std::io::Write;
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{MachineUsage, Sampler};

const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_LENGTH: u64 = 1 << 30;

/// Starts a thread that writes the samples as JSON to each connection of `listener`.
pub fn serve_usage(sampler: Sampler, listener: TcpListener) {
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let bytes = serde_json::to_vec(&sampler.collect_usage()).expect("the keys are scalars");
            // The reader reports a transfer that failed.
            let _ = stream.set_write_timeout(Some(TRANSFER_TIMEOUT));
            let _ = stream.write_all(&bytes);
        }
    });
}

/// Returns the samples that the host at `address` serves.
pub async fn fetch_usage(address: &str) -> anyhow::Result<MachineUsage> {
    let fetch = async {
        let mut bytes = Vec::new();
        let read = async {
            TcpStream::connect(address).await?.take(MAX_LENGTH).read_to_end(&mut bytes).await
        };
        timeout(TRANSFER_TIMEOUT, read).await??;
        anyhow::Ok(serde_json::from_slice(&bytes)?)
    };
    fetch.await.with_context(|| format!("cannot read the samples of the host at {address}"))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn transfers_the_samples_of_a_hosts_validator() {
        let (sampler, listener) =
            (Sampler::start(false), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap().to_string();
        sampler.set_validator_process(5, Some(std::process::id()));
        serve_usage(sampler, listener);
        let usage = fetch_usage(&address).await.unwrap();
        assert!(usage.core_count > 0 && usage.validators[&5].peak_rss_mib > 0.0, "{usage:?}");
    }
}
