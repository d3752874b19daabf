//! Checks that the validators after a change can finalize rounds. Otherwise no later change could
//! undo it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use zkpot_ledger::{Configuration, Validator, get_quorum_size};
use zkpot_tls::{KEY_PROBE_PROTOCOL, create_client_config, derive_server_name};

use super::GovernanceError;
use crate::{ByteStream, Client, RequestError};

/// How long validators that have just been started get to open their ports.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// If `child` has other validator keys than `parent`, checks that a quorum of them runs.
pub(super) async fn check_running_quorum(
    client: &Client,
    parent: &Configuration,
    child: &Configuration,
) -> Result<(), GovernanceError> {
    let is_kept = |validator: &Validator| find_entry(parent, validator).is_some();
    if child.validators.len() == parent.validators.len() && child.validators.iter().all(is_kept) {
        return Ok(());
    }
    let end_time = Instant::now() + START_TIMEOUT;
    loop {
        match probe_quorum(child, |validator| probe_validator(client, parent, validator)).await {
            Err(_) if Instant::now() < end_time => sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}

/// Succeeds as soon as `probe` has succeeded for a quorum of `configuration`.
async fn probe_quorum<'a, F: Future<Output = Result<(), String>>>(
    configuration: &'a Configuration,
    probe: impl Fn(&'a Validator) -> F,
) -> Result<(), GovernanceError> {
    let mut probes =
        FuturesUnordered::from_iter(configuration.validators.iter().map(|validator| {
            probe(validator).map_err(|cause| format!("{:?} {cause}", validator.name))
        }));
    let expected = get_quorum_size(configuration.validators.len());
    let (mut actual, mut causes) = (0, Vec::new());
    while actual < expected {
        match probes.next().await {
            Some(Ok(())) => actual += 1,
            Some(Err(cause)) => causes.push(cause),
            None => {
                causes.sort();
                return Err(GovernanceError::NoRunningQuorum { actual, expected, causes });
            }
        }
    }
    Ok(())
}

fn find_entry<'a>(parent: &'a Configuration, validator: &Validator) -> Option<&'a Validator> {
    parent.validators.iter().find(|entry| entry.public_key == validator.public_key)
}

async fn probe_validator(
    client: &Client,
    parent: &Configuration,
    validator: &Validator,
) -> Result<(), String> {
    // A validator that moves keeps its old addresses until the change takes effect.
    if let Some(old_entry) = find_entry(parent, validator) {
        let moved_entry = Some(validator).filter(|entry| entry.api_url != old_entry.api_url);
        let entries = moved_entry.into_iter().chain([old_entry]);
        return select_ok(entries.map(|entry| Box::pin(probe_api(client, entry)))).await.map(drop);
    }
    probe_api(client, validator).await?;
    let cause = match connect_peer_port(client, validator).await {
        Ok(stream) => return check_peer_key(stream, validator).await,
        Err(cause) => cause,
    };
    // Firewalls may admit only validators to the peer ports. The failure then shows nothing.
    let current = probe_quorum(parent, |entry| connect_peer_port(client, entry).map_ok(drop)).await;
    if current.is_ok() { Err(cause) } else { Ok(()) }
}

async fn probe_api(client: &Client, validator: &Validator) -> Result<(), String> {
    let describe = |error: RequestError| format!("is unreachable at its api_url ({error})");
    let endpoint = client.get_endpoint(validator);
    let actual_key = endpoint.fetch_gateway_status().await.map_err(describe)?.public_key;
    if actual_key != validator.public_key {
        return Err(format!("runs with key {actual_key}, expected {}", validator.public_key));
    }
    // A new validator knows only the members of its genesis, so it may deny this request.
    let expected = client.get_chain().get_newest().chain_id;
    match endpoint.fetch_status().await {
        Ok(status) if status.chain_id != expected => {
            Err(format!("runs chain {}, expected {expected}", status.chain_id))
        }
        _ => Ok(()),
    }
}

async fn connect_peer_port(
    client: &Client,
    validator: &Validator,
) -> Result<Box<dyn ByteStream>, String> {
    let connection = client.connector.connect(validator, &validator.peer_address);
    let result =
        timeout(CONNECT_TIMEOUT, connection).await.unwrap_or_else(|error| Err(error.into()));
    result.map_err(|error| format!("is unreachable at its peer_address ({error})"))
}

async fn check_peer_key(stream: Box<dyn ByteStream>, validator: &Validator) -> Result<(), String> {
    let mut config = create_client_config(None, validator.public_key.0);
    config.alpn_protocols = vec![KEY_PROBE_PROTOCOL.into()];
    let (host, _) = validator.peer_address.rsplit_once(':').unwrap_or_default();
    let handshake = TlsConnector::from(Arc::new(config)).connect(derive_server_name(host), stream);
    let result =
        timeout(CONNECT_TIMEOUT, handshake).await.unwrap_or_else(|error| Err(error.into()));
    result
        .map(drop)
        .map_err(|error| format!("does not prove its key at its peer_address ({error})"))
}
