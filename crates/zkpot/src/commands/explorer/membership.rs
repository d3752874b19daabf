//! The explorer's session and bank, across a rotation or removal of its key.

use std::sync::{Arc, Mutex};

use anyhow::bail;
use tokio::sync::Semaphore;
use zkpot_api::FormerMembers;
use zkpot_client::Session;
use zkpot_ledger::{BankId, Digest, PublicKey, Round, Signer};

use crate::health::{Report, collect_report};

/// What the known configurations say about one key.
#[derive(Clone, Copy, Default)]
pub struct Membership {
    /// The last bank that had the key.
    pub bank_id: Option<BankId>,
    /// The last round that the key may read, if that bank has left.
    pub last_round: Option<Round>,
}

pub struct Member {
    session: Mutex<Arc<Session>>,
    /// The result for a key and a newest configuration.
    membership: Mutex<Option<((PublicKey, Digest), Membership)>>,
    /// A new key file may prompt for its passphrase, so only one request opens it.
    key_reader: Arc<Semaphore>,
}

impl Member {
    pub fn new(session: Session) -> Self {
        let (session, key_reader) = (Mutex::new(Arc::new(session)), Arc::new(Semaphore::new(1)));
        Self { session, membership: Mutex::default(), key_reader }
    }

    pub fn get_session(&self) -> Arc<Session> {
        Arc::clone(&self.session.lock().expect("the lock is never held across a panic"))
    }

    pub fn get_membership(&self) -> Membership {
        let session = self.get_session();
        let Ok(key) = session.get_key().map(Signer::get_public_key) else {
            return Membership::default();
        };
        let chain = session.get_reader().get_chain();
        let inputs = (key, chain.get_newest().compute_content_hash());
        let mut cache = self.membership.lock().expect("the lock is never held across a panic");
        cache.take_if(|(cached_inputs, _)| *cached_inputs != inputs);
        cache.get_or_insert_with(|| (inputs, find_membership(&session, &key))).1
    }

    /// Learns the members as of the newest verified record. After a failure, the known ones are shown.
    pub async fn follow_members(&self) {
        let session = self.get_session();
        let reader = session.get_reader();
        if let Some(newest) = reader.get_newest_record()
            && !reader.is_newest_record_provisional()
        {
            let _ = reader.follow_members(newest.round).await;
        }
    }

    /// Fails if the key's bank left before `round`.
    pub fn check_access(&self, round: Round) -> anyhow::Result<()> {
        match self.get_membership().last_round {
            Some(last_round) if round > last_round => {
                bail!("a former member can read only up to its last round, {last_round}")
            }
            _ => Ok(()),
        }
    }

    /// Continues with the key that the key file now holds, if the validators refuse only the old one.
    pub async fn collect_health(&self) -> Report {
        let session = self.get_session();
        let report = collect_report(session.get_reader()).await;
        if report.is_key_refused
            && let Ok(permit) = Arc::clone(&self.key_reader).try_acquire_owned()
        {
            let reopen = move || {
                let _permit = permit;
                session.reopen_if_key_changed()
            };
            if let Ok(Ok(Some(session))) = tokio::task::spawn_blocking(reopen).await {
                let report = collect_report(session.get_reader()).await;
                if !report.is_key_refused {
                    *self.session.lock().expect("the lock is never held across a panic") =
                        Arc::new(session);
                    return report;
                }
            }
        }
        report
    }
}

fn find_membership(session: &Session, key: &PublicKey) -> Membership {
    let chain = session.get_reader().get_chain();
    if chain.get_newest().is_participant(key) {
        return Membership { bank_id: chain.get_newest().find_bank_id(key), last_round: None };
    }
    let former_member = FormerMembers::from_chain(&chain).find_member(key, chain.get_newest());
    let (bank_id, last_round) =
        (session.find_own_bank_id(), former_member.map(|member| member.last_round));
    Membership { bank_id, last_round }
}
