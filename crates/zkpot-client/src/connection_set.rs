//! A process's connections to the validators.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use zkpot_ledger::{Committee, Configuration, PublicKey, SecretKey, Validator};
use zkpot_tls::Identity;

use crate::connection::{Uplink, Usage};
use crate::query::ValidatorGroup;
use crate::{ByteStream, Connector, Endpoint, RequestError, TcpConnector};

/// A lone bank measures its uplink this long after it opens its connections, when the handshakes have ended.
const MEASUREMENT_DELAY: Duration = Duration::from_millis(1_500);
/// It does so only this long before the deadline, because the padding could delay a submission on a slow uplink.
const MIN_MEASUREMENT_LEAD: Duration = Duration::from_secs(30);

/// Indexed by validator key and API URL.
type Endpoints = HashMap<(PublicKey, String), Arc<Endpoint>>;

/// One [`Endpoint`] for each validator, with one TLS identity. It has no state of the ledger or of a
/// sender. Clones share the connections, which close when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct ConnectionSet {
    identity: Arc<Mutex<Option<Identity>>>,
    connector: Arc<dyn Connector>,
    endpoints: Arc<Mutex<Endpoints>>,
    is_shared: Arc<AtomicBool>,
    uplink: Arc<Uplink>,
}

impl ConnectionSet {
    /// Creates an empty set of direct TCP connections. `key` authenticates them to validators that
    /// serve TLS.
    pub fn new(key: Option<&SecretKey>) -> Self {
        Self::with_connector(key, Arc::new(TcpConnector))
    }

    /// Like [`ConnectionSet::new`], with another transport below TLS.
    pub fn with_connector(key: Option<&SecretKey>, connector: Arc<dyn Connector>) -> Self {
        Self::with_identity(key.map(|key| Identity::from_seed(key.expose_seed())), connector)
    }

    pub(crate) fn with_identity(identity: Option<Identity>, connector: Arc<dyn Connector>) -> Self {
        Self {
            identity: Arc::new(Mutex::new(identity)),
            connector,
            endpoints: Arc::default(),
            is_shared: Arc::default(),
            uplink: Arc::default(),
        }
    }

    /// Declares that this set and its clones carry concurrent submissions, as a processor's do. Opening the
    /// connections in advance then opens three streams to each validator, so that notices and admissions
    /// do not wait behind proofs. Without this, the second and third are opened on demand.
    pub fn share_channels(&self) {
        self.is_shared.store(true, Ordering::Relaxed);
    }

    /// Makes all clones authenticate with `identity`. The requests in progress keep their connections.
    pub(crate) fn replace_identity(&self, identity: Identity) {
        let mut endpoints = self.lock_endpoints();
        *self.lock_identity() = Some(identity);
        endpoints.drain().for_each(|(_, endpoint)| endpoint.close_channel());
    }

    fn lock_identity(&self) -> MutexGuard<'_, Option<Identity>> {
        self.identity.lock().expect("the lock is never held across a panic")
    }

    /// Returns the shared connections to `validator`.
    pub fn get_endpoint(&self, validator: &Validator) -> Arc<Endpoint> {
        let key = (validator.public_key, validator.api_url.clone());
        let create_endpoint = || {
            let (identity, connector) = (self.lock_identity(), Arc::clone(&self.connector));
            let uplink = Arc::clone(&self.uplink);
            Arc::new(Endpoint::with_uplink(validator.clone(), identity.as_ref(), connector, uplink))
        };
        Arc::clone(self.lock_endpoints().entry(key).or_insert_with(create_endpoint))
    }

    /// Returns the endpoint of each validator of `committee`.
    pub(crate) fn list_round_endpoints(&self, committee: &Committee) -> Vec<Arc<Endpoint>> {
        let validators = &committee.get_configuration().validators;
        validators.iter().map(|validator| self.get_endpoint(validator)).collect()
    }

    pub(crate) fn get_uplink(&self) -> &Uplink {
        &self.uplink
    }

    pub(crate) fn get_group(&self, validators: &[Validator]) -> ValidatorGroup {
        ValidatorGroup::new(validators.iter().map(|entry| self.get_endpoint(entry)).collect())
    }

    /// Opens a stream to the `peer_address` of `validator`, through any proxy and without a timeout.
    pub async fn connect_peer_port(
        &self,
        validator: &Validator,
    ) -> io::Result<Box<dyn ByteStream>> {
        self.connector.connect(validator, &validator.peer_address).await
    }

    /// Closes the connections that earlier reads have left open. A program whose next read is minutes
    /// away calls it, because each validator would hold them for two minutes.
    pub fn close_idle_connections(&self) {
        self.list_endpoints().iter().for_each(|endpoint| endpoint.close_idle_connections());
    }

    /// Keeps a submission channel open to each validator of `configuration`, and closes all others.
    pub(crate) fn open_channels(&self, configuration: &Configuration) {
        let validators = &configuration.validators;
        let usage = match self.is_shared.load(Ordering::Relaxed) {
            false => Usage::Single,
            // Under earlier rules, a validator may run a release that cannot decode padding.
            true if !configuration.has_version_4_rules() => Usage::Shared,
            true => Usage::SharedAndWarmed,
        };
        let (timing, time_ms) = (&configuration.timing, crate::get_time_ms());
        let remaining_ms =
            timing.get_deadline_ms(timing.get_round_at(time_ms)).saturating_sub(time_ms);
        let should_measure = usage == Usage::Single
            && configuration.has_version_4_rules()
            && Duration::from_millis(remaining_ms) >= MIN_MEASUREMENT_LEAD;
        let measurement_time =
            should_measure.then(|| tokio::time::Instant::now() + MEASUREMENT_DELAY);
        for validator in validators {
            let endpoint = self.get_endpoint(validator);
            endpoint.open_channel(usage);
            measurement_time.inspect(|time| endpoint.measure_uplink(*time));
        }
        for endpoint in self.list_endpoints() {
            let Validator { public_key, api_url, .. } = endpoint.get_validator();
            let is_same =
                |other: &Validator| other.public_key == *public_key && other.api_url == *api_url;
            if !validators.iter().any(is_same) {
                endpoint.close_channel();
            }
        }
    }

    /// Adds any proxy of `validators` to an `error` of a connection that was abandoned before it could
    /// fail.
    pub(crate) fn name_proxy(
        &self,
        validators: &[Validator],
        mut error: RequestError,
    ) -> RequestError {
        let proxy =
            validators.iter().find_map(|validator| self.connector.describe_proxy(validator));
        if let RequestError::NotSent(cause) | RequestError::Unanswered(cause) = &mut error
            && let Some(proxy) = proxy.filter(|proxy| !cause.contains(proxy))
        {
            *cause += &format!(" (through {proxy})");
        }
        error
    }

    /// Returns every endpoint that has been created, including those of retired validators.
    fn list_endpoints(&self) -> Vec<Arc<Endpoint>> {
        self.lock_endpoints().values().cloned().collect()
    }

    fn lock_endpoints(&self) -> MutexGuard<'_, Endpoints> {
        self.endpoints.lock().expect("the lock is never held across a panic")
    }
}
