//! Checks that the validators after a change can finalize rounds. Otherwise no later change could
//! undo it.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use zkpot_api::{Availability, GatewayStatus};
use zkpot_client::{ByteStream, Endpoint, LedgerReader, RequestError};
use zkpot_ledger::{
    ACTIVATION_DELAY, Configuration, ConfigurationHash, Threshold, Validator, get_quorum_size,
};
use zkpot_tls::{KEY_PROBE_PROTOCOL, create_client_config, derive_server_name};

use crate::GovernanceError;
use crate::members::parse_endpoints;

/// How long validators that have just been started get to open their ports.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// What a validator that does not state its newest rules version is assumed to implement.
const UNSTATED_RULES_VERSION: u32 = 3;

/// Why a validator does not count as running after a change.
#[derive(Clone, Copy, PartialEq, Eq)]
enum UnavailabilityCause {
    /// It keeps its key and its [`list_checked_addresses`], so it counts again once it has restarted.
    Down,
    /// It runs, and can take its new key or address only when the change takes effect.
    Unverified,
    /// Its entry is new, and nothing shows that it is right.
    Unreachable,
}

/// If `child` has other validator keys or addresses than `parent`, checks that a quorum of it would run.
///
/// Unverified entries count only while a quorum would be left if all of them were mistyped.
pub(crate) async fn check_running_quorum(
    reader: &LedgerReader,
    parent: &Configuration,
    child: &Configuration,
) -> Result<(), GovernanceError> {
    let is_kept = |validator: &Validator| {
        find_entry(parent, validator)
            .is_some_and(|old| list_checked_addresses(old) == list_checked_addresses(validator))
    };
    if child.validators.len() == parent.validators.len() && child.validators.iter().all(is_kept) {
        return Ok(());
    }
    let end_time = Instant::now() + START_TIMEOUT;
    let validator_count = child.validators.len();
    let expected = get_quorum_size(validator_count);
    loop {
        let probe = |validator| probe_validator(reader, parent, child, validator);
        let Err(failures) = probe_quorum(child, probe).await else { return Ok(()) };
        let count = |kind| failures.iter().filter(|(_, (cause, _))| *cause == kind).count();
        let actual = validator_count - failures.len();
        if actual + count(UnavailabilityCause::Unverified).min(count(UnavailabilityCause::Down))
            >= expected
        {
            return Ok(());
        }
        if Instant::now() >= end_time {
            let causes = failures.iter().map(|(name, (_, cause))| format!("{name:?} {cause}"));
            return Err(GovernanceError::NoRunningQuorum {
                actual,
                expected,
                causes: causes.collect(),
            });
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Succeeds as soon as `probe` has succeeded for a quorum of `configuration`. Otherwise it returns each
/// failure with the validator's name, in the order of the names.
async fn probe_quorum<'a, E, F: Future<Output = Result<(), E>>>(
    configuration: &'a Configuration,
    probe: impl Fn(&'a Validator) -> F,
) -> Result<(), Vec<(&'a str, E)>> {
    let mut probes = FuturesUnordered::from_iter(
        (configuration.validators.iter())
            .map(|validator| probe(validator).map_err(|cause| (validator.name.as_str(), cause))),
    );
    let (mut success_count, mut failures) = (0, Vec::new());
    while success_count < get_quorum_size(configuration.validators.len()) {
        match probes.next().await {
            Some(Ok(())) => success_count += 1,
            Some(Err(failure)) => failures.push(failure),
            None => {
                failures.sort_by_key(|(name, _)| *name);
                return Err(failures);
            }
        }
    }
    Ok(())
}

fn find_entry<'a>(parent: &'a Configuration, validator: &Validator) -> Option<&'a Validator> {
    parent.validators.iter().find(|entry| entry.public_key == validator.public_key)
}

/// Returns the host of `peer_address`, and the host and port of `api_url`. A mistyped peer port does no
/// harm, because peers also dial the former ones (rule V4).
fn list_checked_addresses(validator: &Validator) -> [Option<(String, u16)>; 2] {
    let [peer_endpoint, api_endpoint] = parse_endpoints(validator);
    [peer_endpoint.map(|(host, _)| (host, 0)), api_endpoint]
}

async fn probe_validator(
    reader: &LedgerReader,
    parent: &Configuration,
    child: &Configuration,
    validator: &Validator,
) -> Result<(), (UnavailabilityCause, String)> {
    let kept_entry = find_entry(parent, validator);
    let [is_peer_host_new, is_api_address_new] = [0, 1].map(|index| {
        kept_entry.is_none_or(|old| {
            list_checked_addresses(old)[index] != list_checked_addresses(validator)[index]
        })
    });
    let probe_entry = async {
        probe_api(reader, validator, kept_entry.is_some()).await?;
        if kept_entry.is_none() {
            check_rules_version(reader, validator, child.rules_version).await?;
        }
        if is_peer_host_new { probe_peer_port(reader, parent, validator).await } else { Ok(()) }
    };
    let Err(cause) = probe_entry.await else { return Ok(()) };
    if !is_peer_host_new && !is_api_address_new {
        return Err((UnavailabilityCause::Down, cause));
    }
    let is_rotated = |old: &&Validator| {
        (&old.peer_address, &old.api_url) == (&validator.peer_address, &validator.api_url)
            && find_entry(child, old).is_none()
    };
    match kept_entry.or_else(|| parent.validators.iter().find(is_rotated)) {
        Some(old_entry) if probe_api(reader, old_entry, true).await.is_ok() => {
            Err((UnavailabilityCause::Unverified, cause))
        }
        _ => Err((UnavailabilityCause::Unreachable, cause)),
    }
}

/// Checks that the new `validator` implements `rules_version`. A member that does not has stopped.
async fn check_rules_version(
    reader: &LedgerReader,
    validator: &Validator,
    rules_version: u32,
) -> Result<(), String> {
    match reader.get_connections().get_endpoint(validator).fetch_newest_rules_version().await {
        Ok(newest) if newest >= rules_version => Ok(()),
        Ok(newest) => {
            Err(format!("supports rules up to version {newest}, expected {rules_version}"))
        }
        Err(_) if rules_version <= UNSTATED_RULES_VERSION => Ok(()),
        Err(error) => {
            Err(format!("does not state its rules version, so it needs a newer release ({error})"))
        }
    }
}

async fn probe_peer_port(
    reader: &LedgerReader,
    parent: &Configuration,
    validator: &Validator,
) -> Result<(), String> {
    let cause = match connect_peer_port(reader, validator).await {
        Ok(stream) => return check_peer_key(stream, validator).await,
        Err(cause) => cause,
    };
    // Firewalls may admit only validators to the peer ports. The failure then shows nothing.
    let current = probe_quorum(parent, |entry| connect_peer_port(reader, entry).map_ok(drop)).await;
    if current.is_ok() { Err(cause) } else { Ok(()) }
}

/// A validator that `is_member` already must also be connected to its peers.
async fn probe_api(
    reader: &LedgerReader,
    validator: &Validator,
    is_member: bool,
) -> Result<(), String> {
    let describe = |error: RequestError| format!("is unreachable at its api_url ({error})");
    let endpoint = reader.get_connections().get_endpoint(validator);
    let GatewayStatus { public_key: actual_key, availability, newest_configuration_hash, .. } =
        endpoint.fetch_gateway_status().await.map_err(describe)?;
    if actual_key != validator.public_key {
        return Err(format!("runs with key {actual_key}, expected {}", validator.public_key));
    }
    if is_member && matches!(availability, Availability::Recovering | Availability::NoQuorum) {
        return Err("is recovering, or reaches no quorum of its peers".to_owned());
    }
    let chain = reader.get_chain();
    if chain.contains_configuration(newest_configuration_hash) {
        return Ok(());
    }
    // A new validator knows only the members of its genesis, so it may deny this request.
    let expected = chain.get_newest().chain_id;
    match endpoint.fetch_status().await {
        Ok(status) if status.chain_id == expected => Ok(()),
        Ok(status) => Err(format!("runs chain {}, expected {expected}", status.chain_id)),
        Err(_) if is_before_checkpoint(reader, newest_configuration_hash).await => Ok(()),
        Err(error) => Err(format!(
            "runs chain configuration {newest_configuration_hash}, which this client does not know \
             ({error}); both need the same genesis"
        )),
    }
}

/// Returns whether more than f validators name `hash` as a configuration before the client's trusted one.
async fn is_before_checkpoint(reader: &LedgerReader, hash: ConfigurationHash) -> bool {
    let last_round = reader.get_chain().get_trusted().activation_round;
    let fetch = |endpoint: Arc<Endpoint>| async move {
        let mut after_round = 0;
        loop {
            let changes = endpoint.fetch_changes(after_round).await?;
            let mut headers = changes.iter().map(|change| &change.final_header.header);
            if headers.clone().any(|header| header.configuration_hash == hash) {
                return Ok(true);
            }
            match headers.next_back().map(|header| header.round.saturating_add(ACTIVATION_DELAY)) {
                Some(round) if after_round < round && round < last_round => after_round = round,
                _ => return Ok(false),
            }
        }
    };
    reader
        .get_validators()
        .query_quorum("the changes before the checkpoint", fetch)
        .await
        .is_ok_and(|read| {
            let count = read.value.iter().filter(|is_named| **is_named).count();
            Threshold::OneCorrect.is_reached(count, read.validator_count)
        })
}

async fn connect_peer_port(
    reader: &LedgerReader,
    validator: &Validator,
) -> Result<Box<dyn ByteStream>, String> {
    let connection = reader.get_connections().connect_peer_port(validator);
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
