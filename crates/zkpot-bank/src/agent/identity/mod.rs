//! Chooses the key that authenticates the agent's connections.
//!
//! That is the configured key. While it is not a member's, a processor uses a hosted bank's, so that the
//! replacement of one key stops no other bank.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard};

use zkpot_client::{LedgerReader, Session};
use zkpot_ledger::{PublicKey, Round, Signer};

use super::bank_tasks::BankTasks;
use crate::BankError;

/// The name of a hosted bank, or `None` for the configuration file.
type Owner = Option<Arc<str>>;

/// A key, with the file that has or had it.
type Candidate = (Owner, PublicKey);

/// The greatest is the best key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// Whether the validators have not refused it in the open round.
    is_unrefused: bool,
    /// See [`Search::prefers_listed`].
    is_preferred: bool,
    /// During a search, the last round in which it was refused.
    refusal_round: Reverse<Option<Round>>,
    is_open_member: bool,
    stays_member: bool,
    is_in_file: bool,
}

const BEST_RANK: Rank = Rank {
    is_unrefused: true,
    is_preferred: true,
    refusal_round: Reverse(None),
    is_open_member: true,
    stays_member: true,
    is_in_file: true,
};

/// The search for a key that may read the members. The stored ones may list thousands of frozen or replaced
/// keys, and lack the valid ones. So it takes turns between the keys that they list and the others.
struct Search {
    prefers_listed: bool,
    /// Orders the keys differently in each process, so that no key is always tried last.
    hasher: RandomState,
}

#[derive(Default)]
struct State {
    /// The key in each file, and any previous one that was a member's when the file was replaced.
    candidates: BTreeMap<Candidate, Arc<Session>>,
    file_keys: BTreeMap<Owner, PublicKey>,
    /// The subdirectory of each hosted key.
    hosted_names: BTreeMap<PublicKey, Arc<str>>,
    /// The key of the connections. It stays in use after its bank's removal, until there is another one.
    selected: Option<Candidate>,
    /// The last round in which more than f validators refused each key.
    refusal_rounds: BTreeMap<PublicKey, Round>,
    /// It lasts from a refusal until a synchronization succeeds.
    search: Option<Search>,
}

impl State {
    fn list_candidates(&self, owner: &Owner) -> Vec<Candidate> {
        let [first, last] = [0, u8::MAX].map(|byte| (owner.clone(), PublicKey::from([byte; 32])));
        self.candidates.range(first..=last).map(|(candidate, _)| candidate.clone()).collect()
    }

    fn remove_candidate(&mut self, candidate: &Candidate) {
        self.candidates.remove(candidate);
        if candidate.0.is_some() {
            self.hosted_names.remove(&candidate.1);
        }
    }
}

pub(super) struct Identities {
    reader: LedgerReader,
    state: Mutex<State>,
}

impl Identities {
    /// The connections already authenticate with any key of `session`.
    pub fn new(session: &Arc<Session>) -> Self {
        let selected = session.get_key().ok().map(|key| (None, key.get_public_key()));
        let state = State {
            candidates: selected.iter().map(|key| (key.clone(), Arc::clone(session))).collect(),
            file_keys: selected.iter().cloned().collect(),
            selected,
            ..State::default()
        };
        Self { reader: session.get_reader().clone(), state: Mutex::new(state) }
    }

    /// Makes the key of `session` that of the bank of `tasks`. Fails if another hosted bank has it.
    pub fn set_key(&self, tasks: &BankTasks, session: &Arc<Session>) -> Result<(), BankError> {
        let (key, state) = (session.get_key()?.get_public_key(), &mut *self.lock_state());
        // A key derivation can outlast its bank, and nothing would release the key then.
        if tasks.has_ended.load(Ordering::Relaxed) {
            return Ok(());
        }
        let owner = &tasks.name;
        if let Some(name) = owner {
            if let Some(other_name) = state.hosted_names.get(&key).filter(|other| *other != name) {
                return Err(BankError::DuplicateKey { key, other_name: other_name.to_string() });
            }
            state.hosted_names.insert(key, Arc::clone(name));
        }
        let open = self.reader.get_configuration(self.reader.get_open_round());
        for other in state.list_candidates(owner) {
            if other.1 != key && (open.is_participant(&key) || !open.is_participant(&other.1)) {
                state.remove_candidate(&other);
            }
        }
        state.candidates.insert((owner.clone(), key), Arc::clone(session));
        state.file_keys.insert(owner.clone(), key);
        self.select_among(state, state.list_candidates(owner))
    }

    /// Releases the keys of the hosted bank of `tasks`, which gets no further one.
    pub fn remove_keys(&self, tasks: &BankTasks) {
        let mut state = self.lock_state();
        tasks.has_ended.store(true, Ordering::Relaxed);
        state.file_keys.remove(&tasks.name);
        state.list_candidates(&tasks.name).iter().for_each(|key| state.remove_candidate(key));
    }

    /// Releases the key that the bank of `tasks` had before `key`.
    pub fn remove_previous_key(&self, tasks: &BankTasks, key: PublicKey) {
        let mut state = self.lock_state();
        if state.file_keys.get(&tasks.name) == Some(&key) {
            let candidates = state.list_candidates(&tasks.name).into_iter();
            candidates
                .filter(|other| other.1 != key)
                .for_each(|other| state.remove_candidate(&other));
        }
    }

    /// Notes that more than f validators have refused `key`.
    pub fn add_refused_key(&self, key: PublicKey) {
        let mut state = self.lock_state();
        state.refusal_rounds.insert(key, self.reader.get_open_round());
        let hasher = state.search.take().map(|search| search.hasher).unwrap_or_default();
        state.search = Some(Search { prefers_listed: !self.is_listed(&key), hasher });
    }

    /// Notes that the members have been read, so that they tell which keys are valid.
    pub fn end_search(&self) {
        let (mut state, round) = (self.lock_state(), self.reader.get_open_round());
        state.search = None;
        state.refusal_rounds.retain(|_, refusal_round| *refusal_round == round);
    }

    /// Returns the key of the connections, and the hosted bank that it belongs to.
    pub fn get_selected(&self) -> Option<Candidate> {
        self.lock_state().selected.clone()
    }

    /// Returns the key of the connections, unless the validators have refused it in the open round.
    pub fn get_unrefused_key(&self) -> Option<PublicKey> {
        let state = self.lock_state();
        let selected = state.selected.as_ref();
        selected.filter(|key| self.rank_key(&state, key).is_unrefused).map(|(_, key)| *key)
    }

    /// Changes the key of the connections, if the configurations or refusals make another one better.
    pub fn select_key(&self) -> Result<(), BankError> {
        let state = &mut *self.lock_state();
        let is_best =
            |key| state.candidates.contains_key(key) && self.rank_key(state, key) == BEST_RANK;
        let mut others = match state.selected.as_ref().is_some_and(is_best) {
            true => Vec::new(),
            false => state.candidates.keys().cloned().collect(),
        };
        if let Some(search) = &state.search {
            others.sort_by_cached_key(|(_, key)| search.hasher.hash_one(key));
        }
        self.select_among(state, others)
    }

    /// Of equal keys, the configured one is chosen, then the selected one, and then the last of `others`.
    fn select_among(&self, state: &mut State, others: Vec<Candidate>) -> Result<(), BankError> {
        let keys =
            others.into_iter().chain(state.selected.clone()).chain(state.list_candidates(&None));
        let candidates = keys.filter_map(|key| state.candidates.get_key_value(&key));
        if let Some((best, session)) = candidates.max_by_key(|(key, _)| self.rank_key(state, key)) {
            if state.selected.as_ref().is_none_or(|(_, selected)| *selected != best.1) {
                session.authenticate_connections()?;
            }
            state.selected = Some(best.clone());
        }
        Ok(())
    }

    fn rank_key(&self, state: &State, (owner, key): &Candidate) -> Rank {
        let (round, refusal_round) =
            (self.reader.get_open_round(), state.refusal_rounds.get(key).copied());
        let search = state.search.as_ref();
        Rank {
            is_unrefused: refusal_round != Some(round),
            is_preferred: search.is_none_or(|search| search.prefers_listed == self.is_listed(key)),
            refusal_round: Reverse(search.and(refusal_round)),
            is_open_member: self.reader.get_configuration(round).is_participant(key),
            stays_member: self.is_listed(key),
            is_in_file: state.file_keys.get(owner) == Some(key),
        }
    }

    /// Returns whether the newest known members have `key`.
    fn is_listed(&self, key: &PublicKey) -> bool {
        self.reader.get_chain().get_newest().is_participant(key)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the lock is never held across a panic")
    }
}

#[cfg(test)]
mod tests;
