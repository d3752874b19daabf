//! The chain of configurations, which says who the validators of each round are.

mod transitions;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use zkpot_api::GatewayStatus;
use zkpot_ledger::{
    ACTIVATION_DELAY, CertificateError, ChainError, Configuration, ConfigurationChain,
    ConfigurationHash, Ed25519, PublicKey, Round, Threshold, Validator, get_fault_limit,
    get_quorum_size,
};

pub use self::transitions::follow_change;
use crate::query::ValidatorGroup;
use crate::read_error::is_denial;
use crate::{ConnectionSet, Endpoint, QuorumRead, ReadError, RequestError, get_time_ms};

/// Follows the approved changes of a trusted configuration. Clones share their state.
#[derive(Clone, Debug)]
pub(crate) struct ConfigurationTracker {
    connections: ConnectionSet,
    state: Arc<Mutex<State>>,
    /// Held while a configuration change is verified.
    change_lock: Arc<Mutex<()>>,
}

#[derive(Debug)]
struct State {
    chain: Arc<ConfigurationChain>,
    /// The newest configuration in each validator's last status.
    announced_hashes: HashMap<PublicKey, ConfigurationHash>,
    /// The last reported round in each validator's status, since the last synchronization started.
    reported_rounds: HashMap<PublicKey, Round>,
    /// The round that was open when a quorum was last asked for its configuration changes.
    synchronized_round: Round,
}

impl ConfigurationTracker {
    pub fn new(trusted: Arc<Configuration>, connections: ConnectionSet) -> Self {
        let chain = Arc::new(ConfigurationChain::new(trusted, &Ed25519));
        let state = State {
            chain,
            announced_hashes: HashMap::new(),
            reported_rounds: HashMap::new(),
            synchronized_round: 0,
        };
        Self { connections, state: Arc::new(Mutex::new(state)), change_lock: Arc::default() }
    }

    pub fn get_connections(&self) -> &ConnectionSet {
        &self.connections
    }

    /// Returns the validators of the open round.
    pub fn get_validators(&self) -> ValidatorGroup {
        self.connections.get_group(&self.get_configuration(self.get_open_round()).validators)
    }

    /// Returns the configurations that are known so far. [`Self::synchronize`] completes them.
    pub fn get_chain(&self) -> Arc<ConfigurationChain> {
        Arc::clone(&self.lock_state().chain)
    }

    pub fn update_chain<T>(&self, update: impl FnOnce(&mut ConfigurationChain) -> T) -> T {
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

    /// Returns whether more than f validators have announced the newest configuration of `chain`.
    /// Approvals name no round, so retired keys can show an approved change in another round.
    pub fn is_chain_confirmed(&self, chain: &ConfigurationChain) -> bool {
        let (configuration, hash) =
            (self.get_configuration(self.get_open_round()), chain.get_newest().get_hash());
        let (validators, state) = (&configuration.validators, self.lock_state());
        let has_announced =
            |v: &&Validator| state.announced_hashes.get(&v.public_key) == Some(&hash);
        Threshold::OneCorrect
            .is_reached(validators.iter().filter(has_announced).count(), validators.len())
    }

    /// Returns the last round that more than f validators have reported in the last synchronization. A
    /// stream's answer has none.
    pub fn find_reported_round(&self) -> Option<Round> {
        let configuration = self.get_configuration(self.get_open_round());
        let (validators, state) = (&configuration.validators, self.lock_state());
        let rounds = validators.iter().filter_map(|v| state.reported_rounds.get(&v.public_key));
        let mut rounds = Vec::from_iter(rounds);
        rounds.sort_unstable();
        rounds.into_iter().nth_back(get_fault_limit(validators.len())).copied()
    }

    /// Returns whether a quorum has answered [`Self::synchronize`] in `round` or a later round.
    pub fn is_synchronized_since(&self, round: Round) -> bool {
        self.lock_state().synchronized_round >= round
    }

    /// Returns whether keys that have been retired since `round` can sign a certificate for it.
    pub fn has_retired_quorum(&self, round: Round) -> bool {
        // The last rounds of a configuration become final while its successor's are open.
        let settled_round = self.get_open_round().saturating_sub(ACTIVATION_DELAY).max(round);
        can_retired_keys_sign(
            &self.get_configuration(round),
            &self.get_configuration(settled_round),
        )
    }

    /// Learns the configuration changes that a quorum knows of.
    pub async fn synchronize(&self) -> Result<QuorumRead<()>, ReadError> {
        self.lock_state().reported_rounds.clear();
        loop {
            let (newest_hash, round) =
                (self.get_chain().get_newest().get_hash(), self.get_open_round());
            let denials = &Mutex::new(Vec::new());
            let lock_denials = || denials.lock().expect("the lock is never held across a panic");
            let probe = |endpoint: Arc<Endpoint>| async move {
                let result = self.probe_validator(&endpoint).await;
                lock_denials().extend(result.clone().err().filter(is_denial));
                result
            };
            let result = self.get_validators().query_quorum("the configuration", probe).await;
            // A new configuration may have other validators, which know of further changes.
            if self.get_chain().get_newest().get_hash() == newest_hash {
                let mut denials = lock_denials();
                let validator_count =
                    self.get_configuration(self.get_open_round()).validators.len();
                if Threshold::OneCorrect.is_reached(denials.len(), validator_count) {
                    return Err(ReadError::Denied(denials.swap_remove(0)));
                }
                let read = result?.map_value(|_| ());
                if read.has_quorum() {
                    // No change can take effect between now and round 1.
                    let synchronized_round = &mut self.lock_state().synchronized_round;
                    *synchronized_round = round.max(1).max(*synchronized_round);
                }
                return Ok(read);
            }
        }
    }

    /// Learns any configuration that a validator announces. A lasting connection saves the handshake.
    async fn probe_validator(&self, endpoint: &Endpoint) -> Result<(), RequestError> {
        let expected = endpoint.get_validator().public_key;
        let fetch_hash = async {
            if let Some(hash) = endpoint.probe_channel().await {
                return Ok(hash);
            }
            let GatewayStatus {
                public_key: actual, newest_configuration_hash, reported_round, ..
            } = endpoint.fetch_gateway_status().await?;
            if actual != expected {
                let cause = format!("the server has key {actual}, expected {expected}");
                return Err(RequestError::InvalidAnswer(cause));
            }
            self.lock_state().reported_rounds.insert(expected, reported_round);
            Ok(newest_configuration_hash)
        };
        let hash = endpoint.measure_read(fetch_hash).await?;
        endpoint.record_probe_answer();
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
    pub async fn verify_answer<T>(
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

/// Returns whether the keys that `current` has retired and f others are a quorum of `earlier`.
pub fn can_retired_keys_sign(earlier: &Configuration, current: &Configuration) -> bool {
    let (validators, validator_count) = (earlier.validators.iter(), earlier.validators.len());
    let retired = validators.filter(|v| current.find_validator_index(&v.public_key).is_none());
    earlier.activation_round < current.activation_round
        && retired.count() + get_fault_limit(validator_count) >= get_quorum_size(validator_count)
}
