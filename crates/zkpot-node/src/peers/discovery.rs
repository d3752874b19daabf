//! Finds the current validators while the own ledger is too old to name them (rule V5).

use std::sync::Arc;

use parking_lot::Mutex;
use zkpot_consensus::{HistoryReader, find_committee_change};
use zkpot_ledger::{
    CommitteeChange, Configuration, ConfigurationHash, PublicKey, Round, SnapshotError, Validator,
};
use zkpot_transport::{CommitteeChanges, PeerEndpoint, Transport};

use crate::PeerAddress;
use crate::signatures::ValidatorScheme;
use crate::view::ReplicaView;

/// The changes of the validator set that this validator can prove, and those that were proven to it.
pub(crate) struct LedgerCommitteeChanges {
    view: Arc<ReplicaView>,
    read_change: Box<dyn Fn(Round) -> Option<CommitteeChange> + Send + Sync>,
    /// The result of the last change that a dialer has proven.
    proven: Mutex<Option<Arc<Configuration>>>,
}

impl LedgerCommitteeChanges {
    pub fn new(
        view: Arc<ReplicaView>,
        history: impl HistoryReader + Send + Sync + 'static,
    ) -> Self {
        let read_change = Box::new(move |round| find_committee_change(&history, round));
        Self { view, read_change, proven: Mutex::default() }
    }

    /// Returns the proven configuration, or forgets it if the ledger has caught up.
    fn get_proven_configuration(&self) -> Option<Arc<Configuration>> {
        let mut proven = self.proven.lock();
        proven.take_if(|proven| {
            proven.activation_round <= self.get_ledger_configuration().activation_round
                || !self.is_accepting()
        });
        proven.clone()
    }

    fn get_ledger_configuration(&self) -> Arc<Configuration> {
        Arc::clone(self.view.get_ledger_view().ledger.get_newest_configuration())
    }
}

impl CommitteeChanges for LedgerCommitteeChanges {
    fn has_changes(&self) -> bool {
        self.get_ledger_configuration().parent_hash.is_some()
    }

    fn is_ledger_validator(&self, key: &PublicKey) -> bool {
        self.view.get_ledger_view().find_validator(key).is_some()
    }

    fn read_change(&self, known_round: Round) -> Option<CommitteeChange> {
        (self.read_change)(known_round)
    }

    fn is_accepting(&self) -> bool {
        !self.view.get_status().has_quorum
    }

    fn get_known_configuration(&self) -> Arc<Configuration> {
        self.get_proven_configuration().unwrap_or_else(|| self.get_ledger_configuration())
    }

    fn adopt_change(&self, change: CommitteeChange) -> Result<(), SnapshotError> {
        let configuration =
            change.verify_from(&self.get_known_configuration(), &ValidatorScheme)?;
        let activation_round = configuration.activation_round;
        tracing::info!(activation_round, "a dialer has proven a change of the validators");
        *self.proven.lock() = Some(Arc::new(configuration));
        Ok(())
    }
}

/// Gives the transport the replica's peers, the proven ones and the operator's `bootstrap_peers`.
pub(crate) struct PeerSelector {
    transport: Transport,
    changes: Arc<LedgerCommitteeChanges>,
    bootstrap_peers: Vec<PeerAddress>,
    replica_peers: Vec<Validator>,
    /// The other inputs of the transport's current peers: whether the replica was recovering, and the
    /// hashes of the ledger's and the proven configuration.
    applied_inputs: Option<(bool, ConfigurationHash, Option<ConfigurationHash>)>,
}

impl PeerSelector {
    pub fn new(
        transport: Transport,
        changes: Arc<LedgerCommitteeChanges>,
        bootstrap_peers: Vec<PeerAddress>,
    ) -> Self {
        Self {
            transport,
            changes,
            bootstrap_peers,
            replica_peers: Vec::new(),
            applied_inputs: None,
        }
    }

    pub fn set_replica_peers(&mut self, validators: Vec<Validator>) {
        (self.replica_peers, self.applied_inputs) = (validators, None);
        self.update_transport();
    }

    /// Applies any change of the published status or of the proven configuration.
    pub fn update_transport(&mut self) {
        let is_recovering = self.changes.view.get_status().is_recovering;
        let (stored, proven) =
            (self.changes.get_ledger_configuration(), self.changes.get_proven_configuration());
        let inputs =
            (is_recovering, stored.get_hash(), proven.as_ref().map(|each| each.get_hash()));
        if self.applied_inputs.replace(inputs) == Some(inputs) {
            return;
        }
        // Only the addresses of the genesis are known to be no newer than the operator's.
        let is_overridden = |entry: &Validator| {
            stored.parent_hash.is_none()
                && stored.validators.contains(entry)
                && self.bootstrap_peers.iter().any(|peer| peer.public_key == entry.public_key)
        };
        let mut active = Vec::new();
        for entry in proven.iter().flat_map(|each| &each.validators).chain(&self.replica_peers) {
            let listed =
                self.bootstrap_peers.iter().filter(|peer| peer.public_key == entry.public_key);
            let addresses = (listed.map(|peer| &peer.peer_address))
                .chain((!is_overridden(entry)).then_some(&entry.peer_address));
            active.extend(addresses.map(|address| {
                (
                    entry.public_key,
                    PeerEndpoint { name: entry.name.clone(), address: address.clone() },
                )
            }));
        }
        self.transport.set_peers(active);
        let describe = |PeerAddress { public_key, peer_address }: &PeerAddress| {
            (
                *public_key,
                PeerEndpoint { name: format!("{public_key:.8}"), address: peer_address.clone() },
            )
        };
        let sources = self.bootstrap_peers.iter().filter(|_| is_recovering);
        self.transport.set_bootstrap_peers(sources.map(describe).collect());
    }
}
