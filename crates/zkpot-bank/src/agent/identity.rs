//! Chooses the key that authenticates the agent's connections.
//!
//! That is the configured key. While it is not a member's, a processor uses a hosted bank's, so that the
//! replacement of one key stops no other bank.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use zkpot_client::{LedgerReader, Session};
use zkpot_ledger::{PublicKey, Signer};

use crate::BankError;

/// The name of a hosted bank, or `None` for the configuration file.
type Owner = Option<Arc<str>>;

/// Whether the validators have not refused a key, whether it is a member's in the open round, and whether it
/// stays one.
type Rank = (bool, bool, bool);
const BEST_RANK: Rank = (true, true, true);

#[derive(Default)]
struct State {
    candidates: BTreeMap<Owner, (PublicKey, Arc<Session>)>,
    /// The subdirectory of each hosted key.
    hosted_names: BTreeMap<PublicKey, Arc<str>>,
    /// The key of the connections. It stays in use after its bank's removal, until there is another one.
    selected: Option<(Owner, PublicKey)>,
    refused_keys: BTreeSet<PublicKey>,
}

pub(super) struct Identities {
    reader: LedgerReader,
    state: Mutex<State>,
}

impl Identities {
    /// The connections already authenticate with any key of `session`.
    pub fn new(session: &Arc<Session>) -> Self {
        let key = session.get_key().ok().map(Signer::get_public_key);
        let state = State {
            candidates: key.map(|key| (None, (key, Arc::clone(session)))).into_iter().collect(),
            selected: key.map(|key| (None, key)),
            ..State::default()
        };
        Self { reader: session.get_reader().clone(), state: Mutex::new(state) }
    }

    /// Makes the key of `session` that of `owner`. Fails if another hosted bank has it.
    pub fn set_key(&self, owner: &Owner, session: &Arc<Session>) -> Result<(), BankError> {
        let (key, state) = (session.get_key()?.get_public_key(), &mut *self.lock_state());
        if let Some(name) = owner
            && let other_name = state.hosted_names.entry(key).or_insert_with(|| Arc::clone(name))
            && other_name != name
        {
            return Err(BankError::DuplicateKey { key, other_name: other_name.to_string() });
        }
        if let Some((previous, _)) =
            state.candidates.insert(owner.clone(), (key, Arc::clone(session)))
            && owner.is_some()
            && previous != key
        {
            state.hosted_names.remove(&previous);
        }
        self.select_among(state, [owner.clone()])
    }

    pub fn remove_key(&self, name: &Arc<str>) {
        let mut state = self.lock_state();
        if let Some((key, _)) = state.candidates.remove(&Some(Arc::clone(name))) {
            state.hosted_names.remove(&key);
        }
    }

    /// Notes that more than f validators have refused `key`.
    pub fn add_refused_key(&self, key: PublicKey) {
        self.lock_state().refused_keys.insert(key);
    }

    pub fn clear_refused_keys(&self) {
        self.lock_state().refused_keys.clear();
    }

    /// Returns the key of the connections, and the hosted bank that it belongs to.
    pub fn get_selected(&self) -> Option<(Owner, PublicKey)> {
        self.lock_state().selected.clone()
    }

    /// Returns the key of the connections, unless the validators have refused it.
    pub fn get_unrefused_key(&self) -> Option<PublicKey> {
        let state = self.lock_state();
        state.selected.as_ref().map(|(_, key)| *key).filter(|key| !state.refused_keys.contains(key))
    }

    /// Changes the key of the connections, if the configurations or refusals make another one better.
    pub fn select_key(&self) -> Result<(), BankError> {
        let state = &mut *self.lock_state();
        let is_best = |(owner, key): &(Owner, PublicKey)| {
            state.candidates.contains_key(owner) && self.rank_key(state, key) == BEST_RANK
        };
        let others = match state.selected.as_ref().is_some_and(is_best) {
            true => Vec::new(),
            false => state.candidates.keys().cloned().collect(),
        };
        self.select_among(state, others)
    }

    /// Of equal keys, the configured one is chosen, and then the selected one.
    fn select_among(
        &self,
        state: &mut State,
        others: impl IntoIterator<Item = Owner>,
    ) -> Result<(), BankError> {
        let selected_owner = state.selected.as_ref().map(|(owner, _)| owner.clone());
        let owners = others.into_iter().chain(selected_owner).chain([None]);
        let candidates = owners.filter_map(|owner| state.candidates.get_key_value(&owner));
        let best = candidates.max_by_key(|(_, (key, _))| self.rank_key(state, key));
        if let Some((owner, (key, session))) = best {
            if state.selected.as_ref().is_none_or(|(_, selected)| selected != key) {
                session.authenticate_connections()?;
            }
            state.selected = Some((owner.clone(), *key));
        }
        Ok(())
    }

    fn rank_key(&self, state: &State, key: &PublicKey) -> Rank {
        let open = self.reader.get_configuration(self.reader.get_open_round());
        let stays_member = self.reader.get_chain().get_newest().is_participant(key);
        (!state.refused_keys.contains(key), open.is_participant(key), stays_member)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the lock is never held across a panic")
    }
}
