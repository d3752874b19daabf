//! The state that all requests share: the chain of configurations and the connections.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{SystemTime, UNIX_EPOCH};

use zkpot_api::GatewayStatus;
use zkpot_ledger::{
    CertificateError, ChainError, Configuration, ConfigurationChain, ConfigurationHash,
    ConfigurationHistory, Ed25519, FinalHeader, PublicKey, Round, SecretKey, Threshold, Validator,
    Verified,
};
use zkpot_tls::Identity;

use crate::linking::Links;
use crate::{Connector, Endpoint, ReadError, RequestError, TcpConnector};

/// Returns the wall clock, in Unix milliseconds.
pub fn get_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Returns a time in Unix milliseconds in RFC 3339 form.
pub fn format_time(time_ms: u64) -> String {
    let timestamp =
        i64::try_from(time_ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    timestamp.map_or_else(|| format!("{time_ms} ms after 1970"), |time| time.to_string())
}

/// A connection to one consortium. Clones share their state, and any number of senders can submit
/// through one client.
#[derive(Clone, Debug)]
pub struct Client {
    identity: Option<Identity>,
    pub(crate) connector: Arc<dyn Connector>,
    /// Has one receiver for each submission that still informs validators of its outcome.
    pub(crate) deliveries: tokio::sync::watch::Sender<()>,
    state: Arc<Mutex<State>>,
    pub(crate) links: Arc<Links>,
    /// Held while a configuration change is verified.
    pub(crate) change_lock: Arc<Mutex<()>>,
}

#[derive(Debug)]
struct State {
    chain: Arc<ConfigurationChain>,
    /// The latest round that a read has proven to be final.
    final_round: Round,
    /// Indexed by validator key and API URL.
    endpoints: HashMap<(PublicKey, String), Arc<Endpoint>>,
    /// The newest configuration in each validator's last status.
    announced_hashes: HashMap<PublicKey, ConfigurationHash>,
}

impl Client {
    /// Creates a client that trusts the genesis or checkpoint `trusted`, without connecting.
    /// `key` authenticates it to validators that serve TLS.
    pub fn new(trusted: Arc<Configuration>, key: Option<&SecretKey>) -> Self {
        let links = Arc::new(Links::new(&trusted));
        let chain = Arc::new(ConfigurationChain::new(trusted, &Ed25519));
        let state = State {
            chain,
            final_round: 0,
            endpoints: HashMap::new(),
            announced_hashes: HashMap::new(),
        };
        let identity = key.map(|key| Identity::from_seed(key.expose_seed()));
        Self {
            identity,
            connector: Arc::new(TcpConnector),
            deliveries: Default::default(),
            state: Arc::new(Mutex::new(state)),
            links,
            change_lock: Arc::default(),
        }
    }

    /// Returns this client, which has made no request yet, with another transport below TLS.
    pub fn with_connector(self, connector: Arc<dyn Connector>) -> Self {
        Self { connector, ..self }
    }

    /// Returns this client, which has made no request yet, authenticating with `identity`.
    pub(crate) fn with_identity(self, identity: Option<Identity>) -> Self {
        Self { identity, ..self }
    }

    /// Returns the configurations that are known so far. [`Client::synchronize`] completes them.
    pub fn get_chain(&self) -> Arc<ConfigurationChain> {
        Arc::clone(&self.lock_state().chain)
    }

    /// Replaces the known configurations with a `history` that this participant has stored. Any
    /// unchecked approvals are checked before the next read of the latest round.
    pub fn restore_history(&self, history: ConfigurationHistory) -> Result<(), ChainError> {
        self.update_chain(|chain| chain.restore_history(history))
    }

    pub(crate) fn update_chain<T>(&self, update: impl FnOnce(&mut ConfigurationChain) -> T) -> T {
        update(Arc::make_mut(&mut self.lock_state().chain))
    }

    /// Returns the round that is open by the local clock, or 0 before the first one.
    pub fn get_open_round(&self) -> Round {
        self.get_chain().get_newest().timing.get_round_at(get_time_ms())
    }

    /// Returns the known configuration of `round`, or the trusted one if `round` precedes it.
    pub fn get_configuration(&self, round: Round) -> Arc<Configuration> {
        let chain = self.get_chain();
        chain.get_committee(round).map_or_else(
            |_| Arc::clone(chain.get_trusted()),
            |committee| Arc::clone(committee.get_configuration()),
        )
    }

    /// Returns the shared connections to `validator`.
    pub fn get_endpoint(&self, validator: &Validator) -> Arc<Endpoint> {
        let key = (validator.public_key, validator.api_url.clone());
        let create_endpoint = || {
            let (identity, connector) = (self.identity.as_ref(), Arc::clone(&self.connector));
            Arc::new(Endpoint::with_connector(validator.clone(), identity, connector))
        };
        Arc::clone(self.lock_state().endpoints.entry(key).or_insert_with(create_endpoint))
    }

    /// Returns the validators of the open round, in the order of their indexes.
    pub fn get_endpoints(&self) -> Vec<Arc<Endpoint>> {
        let configuration = self.get_configuration(self.get_open_round());
        configuration.validators.iter().map(|validator| self.get_endpoint(validator)).collect()
    }

    /// Closes the connections that earlier reads have left open. A program whose next read is minutes
    /// away calls it, because each validator would hold them for two minutes.
    pub fn close_idle_connections(&self) {
        self.list_used_endpoints().iter().for_each(|endpoint| endpoint.close_idle_connections());
    }

    /// Returns every endpoint that has been created, including those of retired validators.
    pub(crate) fn list_used_endpoints(&self) -> Vec<Arc<Endpoint>> {
        self.lock_state().endpoints.values().cloned().collect()
    }

    /// Adds the proxy to an `error` of a connection that was abandoned before it could fail.
    pub(crate) fn name_proxy(&self, mut error: RequestError) -> RequestError {
        let configuration = self.get_configuration(self.get_open_round());
        let proxy = configuration.validators.iter().find_map(|v| self.connector.describe_proxy(v));
        if let RequestError::NotSent(cause) | RequestError::Unanswered(cause) = &mut error
            && let Some(proxy) = proxy.filter(|proxy| !cause.contains(proxy))
        {
            *cause += &format!(" (through {proxy})");
        }
        error
    }

    /// Returns whether more than f validators have announced the newest configuration of `chain`.
    /// Approvals name no round, so retired keys can show an approved change in another round.
    pub(crate) fn is_chain_confirmed(&self, chain: &ConfigurationChain) -> bool {
        let (configuration, hash) =
            (self.get_configuration(self.get_open_round()), chain.get_newest().get_hash());
        let (validators, state) = (&configuration.validators, self.lock_state());
        let has_announced =
            |v: &&Validator| state.announced_hashes.get(&v.public_key) == Some(&hash);
        Threshold::OneCorrect
            .is_reached(validators.iter().filter(has_announced).count(), validators.len())
    }

    /// Returns whether a quorum has answered any [`Client::synchronize`] of this client.
    pub fn has_synchronized(&self) -> bool {
        self.links.is_synchronized_since(1)
    }

    /// Fails if the benchmark of `round` depends on a record, and at most f validators answer. A caller
    /// without a timeout would otherwise wait for that record until the deadline.
    pub async fn check_benchmark_source(&self, round: Round) -> Result<(), ReadError> {
        if self.get_configuration(round).find_determining_round(round).is_some()
            && !self.links.is_synchronized_since(self.get_open_round().max(1))
        {
            self.synchronize().await?.require_confirmation()?;
        }
        Ok(())
    }

    /// Returns whether a read has proven that `round` is final.
    pub fn is_known_final(&self, round: Round) -> bool {
        round <= self.lock_state().final_round
    }

    pub(crate) fn record_finality(&self, header: &Verified<FinalHeader>) {
        let final_round = &mut self.lock_state().final_round;
        *final_round = header.header.round.max(*final_round);
    }

    /// Learns any configuration that a validator announces. A lasting connection saves the handshake.
    pub(crate) async fn probe_validator(&self, endpoint: &Endpoint) -> Result<(), RequestError> {
        let expected = endpoint.get_validator().public_key;
        let fetch_hash = async {
            if let Some(hash) = endpoint.probe_channel().await {
                return Ok(hash);
            }
            let GatewayStatus { public_key: actual, newest_configuration_hash, .. } =
                endpoint.fetch_gateway_status().await?;
            if actual != expected {
                let cause = format!("the server has key {actual}, expected {expected}");
                return Err(RequestError::InvalidAnswer(cause));
            }
            Ok(newest_configuration_hash)
        };
        let hash = endpoint.measure_read(fetch_hash).await?;
        self.lock_state().announced_hashes.insert(expected, hash);
        match self.follow_configurations(endpoint, hash).await {
            // A validator that withholds or forges the transitions can still serve other reads.
            Err(RequestError::InvalidAnswer(_)) => Ok(()),
            Err(error) if !self.is_known_configuration(hash) => Err(error),
            _ => Ok(()),
        }
    }

    /// Checks an answer of `endpoint` with `verify`. If it is signed under an unknown
    /// configuration, that validator has to supply the transitions to it.
    pub(crate) async fn verify_answer<T>(
        &self,
        endpoint: &Endpoint,
        verify: impl Fn(&ConfigurationChain) -> Result<T, ChainError>,
    ) -> Result<T, RequestError> {
        match verify(&self.get_chain()) {
            Err(ChainError::InvalidCertificate(CertificateError::WrongConfiguration {
                actual,
                ..
            })) => {
                self.follow_configurations(endpoint, actual).await?;
                verify(&self.get_chain())
            }
            result => result,
        }
        .map_err(RequestError::from_invalid)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the lock is never held across a panic")
    }
}
