//! A flood of anonymous connections, each of which has a validator answer a ClientHello.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use zkpot_ledger::Validator;
use zkpot_tls::rustls::ClientConnection;
use zkpot_tls::{create_client_config, get_server_name};

use super::Session;
use crate::clock::{get_duration_until, get_time_us};

/// Bounds the file descriptors of the flood.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Sends this load generator's share of the flood. Returns the number of connections that it opened.
pub async fn send_flood(session: &Arc<Session>) -> anyhow::Result<usize> {
    let workload = &session.scenario.workload;
    let Some(flood) = workload.connection_flood else { return Ok(0) };
    let validator = &session.validators[flood.validator];
    let (address, hello) = (get_address(validator)?, encode_client_hello(validator)?);
    let interval_us = 1e6 * session.shard.count as f64 / flood.rate;
    let mut connections = JoinSet::new();
    for round in 1..=workload.last_round {
        let [start_us, end_us] =
            [flood.from, flood.to].map(|at| session.get_round_time_us(round, at));
        let times = (0..).map(|index| start_us + (f64::from(index) * interval_us) as u64);
        for time_us in times.take_while(|&time_us| time_us.max(get_time_us()) < end_us) {
            if time_us > get_time_us() {
                sleep(get_duration_until(time_us)).await;
            }
            let (session, address, hello) = (Arc::clone(session), address.clone(), hello.clone());
            connections.spawn(async move {
                let connect =
                    timeout(CONNECTION_TIMEOUT, TcpStream::connect(address)).await.ok()?;
                let stream =
                    connect.inspect_err(|error| session.links.shared.record_connect_error(error));
                // The validator may refuse in any way.
                let _ = timeout(CONNECTION_TIMEOUT, send_hello(stream.ok()?, &hello)).await;
                Some(())
            });
        }
    }
    Ok(connections.join_all().await.iter().flatten().count())
}

fn get_address(validator: &Validator) -> anyhow::Result<String> {
    let address = validator.api_url.strip_prefix("https://");
    Ok(address.with_context(|| format!("{} is no HTTPS URL", validator.api_url))?.to_owned())
}

fn encode_client_hello(validator: &Validator) -> anyhow::Result<Bytes> {
    let (config, mut bytes) = (create_client_config(None, validator.public_key.0), Vec::new());
    ClientConnection::new(Arc::new(config), get_server_name())?.write_tls(&mut bytes)?;
    Ok(bytes.into())
}

async fn send_hello(mut stream: TcpStream, hello: &[u8]) -> io::Result<u8> {
    // A reset frees the port at once.
    stream.set_zero_linger()?;
    stream.write_all(hello).await?;
    stream.read_u8().await
}
