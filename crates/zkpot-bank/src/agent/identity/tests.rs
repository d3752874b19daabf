use tempfile::TempDir;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::SecretKey;
use zkpot_ledger::testing::{TestConsortium, derive_key};
use zkpot_secrets::KeyLocation;

use super::*;
use crate::agent::event_sink::EventSink;
use crate::agent::state::AgentState;
use crate::commitment_cache::mock::MockCluster;
use crate::shared::SharedState;

const MEMBER_COUNT: usize = 50;

/// A processor whose configured key is the first member's.
struct Fixture {
    member_keys: Vec<SecretKey>,
    state: Arc<AgentState>,
    directory: TempDir,
}

impl Fixture {
    async fn new() -> Self {
        let members = TestConsortium::new(1, 7, MEMBER_COUNT);
        let cluster =
            MockCluster::start_with(1, |c| c.settings.banks = members.settings.banks.clone()).await;
        let (directory, (events, _)) =
            (tempfile::tempdir().unwrap(), EventSink::new(Arc::default()));
        let session = Arc::new(cluster.open_session(&directory));
        let state = AgentState::new(session, SharedState::new(true), events, Round::MAX);
        Self { member_keys: members.bank_keys, state, directory }
    }

    fn create_bank(&self, name: &str) -> Arc<BankTasks> {
        BankTasks::new(&self.state, Some(name.into()))
    }

    fn set_key(&self, bank: &BankTasks, key: &SecretKey) -> Result<(), BankError> {
        let (path, session) = (self.directory.path().join("hosted.key"), &self.state.session);
        key.write_file(&path, IfExists::Replace).unwrap();
        let (location, keyring) = (KeyLocation::File(path), session.get_keyring().clone());
        let key = (location.open_key(&keyring).unwrap(), location);
        let session = session.create_sibling(key, self.directory.path().to_owned(), keyring);
        self.state.identities.set_key(bank, &Arc::new(session))
    }
}

#[tokio::test]
async fn after_a_refusal_it_takes_turns_between_listed_and_unlisted_keys() {
    let fixture = Fixture::new().await;
    let new_keys = [0, 1].map(|index| derive_key(1, "new", index));
    for (index, key) in fixture.member_keys.iter().chain(&new_keys).enumerate() {
        fixture.set_key(&fixture.create_bank(&index.to_string()), key).unwrap();
    }
    let (identities, mut tried_keys) = (&fixture.state.identities, Vec::new());
    while let Some(key) = identities.get_unrefused_key() {
        tried_keys.push(key);
        identities.add_refused_key(key);
        identities.select_key().unwrap();
    }
    let listed = Vec::from_iter(tried_keys.iter().map(|key| identities.is_listed(key)));
    assert_eq!(listed[..5], [true, false, true, false, true]);
    assert_eq!(listed.len(), MEMBER_COUNT + new_keys.len());
}

#[tokio::test]
async fn a_key_that_is_read_after_its_bank_has_ended_stays_available() {
    let fixture = Fixture::new().await;
    let [former, renamed, copy] =
        ["former", "renamed", "copy"].map(|name| fixture.create_bank(name));
    fixture.set_key(&former, &fixture.member_keys[1]).unwrap();
    fixture.state.identities.remove_keys(&former);
    let key = &fixture.member_keys[2];
    fixture.set_key(&former, key).unwrap();
    fixture.set_key(&renamed, key).unwrap();
    assert!(matches!(fixture.set_key(&copy, key), Err(BankError::DuplicateKey { .. })));
}
