//! Learns configuration changes. Validators' signatures show when a change took effect; only the
//! operators' approvals show that it was allowed.

use std::sync::Arc;

use tokio::task::spawn_blocking;
use zkpot_ledger::{
    ChainError, Change, ChangeProof, Configuration, ConfigurationChain, ConfigurationHash,
    ConfigurationTransition, Ed25519, Round,
};

use super::ConfigurationTracker;
use crate::query::{BULK_HEDGE_DELAY, HEDGE_DELAY};
use crate::read_error::check_answer;
use crate::{Endpoint, ReadError, RequestError};

impl ConfigurationTracker {
    /// Fetches changes from `endpoint` until `target` is known or it has no more.
    pub async fn follow_configurations(
        &self,
        endpoint: &Endpoint,
        target: ConfigurationHash,
    ) -> Result<(), RequestError> {
        while !self.is_known_configuration(target) {
            let newest = Arc::clone(self.get_chain().get_newest());
            let changes = endpoint.fetch_changes(newest.activation_round).await?;
            // A faulty validator must not be able to block the task that fails over from it.
            let tracker = self.clone();
            spawn_blocking(move || changes.into_iter().try_for_each(|c| tracker.add_change(c)))
                .await
                .map_err(RequestError::from_invalid)??;
            if self.get_chain().get_newest().get_hash() == newest.get_hash() {
                break;
            }
        }
        Ok(())
    }

    /// Returns the verified entry of each known change that takes effect by `last_round`, oldest
    /// first.
    pub async fn fetch_approved_changes(
        &self,
        last_round: Round,
    ) -> Result<Vec<ChangeProof>, ReadError> {
        let (chain, mut changes) = (&self.get_chain(), Vec::new());
        let known = chain.get_history().iterate_hashes();
        let known: Vec<_> = known.take_while(|(round, _)| *round <= last_round).collect();
        while let remaining @ [(round, hash), ..] = &known[changes.len()..] {
            let parent = &self.get_configuration(round - 1);
            let fetch = |endpoint: Arc<Endpoint>| async move {
                let mut page = endpoint.fetch_changes(parent.activation_round).await?;
                page.truncate(remaining.len());
                check_answer(!page.is_empty(), "an empty page")?;
                for (change, (_, hash)) in page.iter().zip(remaining) {
                    check_answer(get_result(change) == Some(*hash), "another change")?;
                    verify_change(chain, change.clone())?;
                }
                Ok(page)
            };
            let resource = format!("the approvals of configuration {hash}");
            changes.extend(
                self.get_validators().query_existing(resource, BULK_HEDGE_DELAY, fetch).await?,
            );
        }
        Ok(changes)
    }

    /// Makes the chain start at `ancestor`, with the approved changes from it to the trusted
    /// configuration. They must end in that configuration's hash, so retired keys cannot forge them.
    pub async fn prepend_ancestor(&self, ancestor: &Arc<Configuration>) -> Result<(), ReadError> {
        let checkpoint_hash = self.get_chain().get_trusted().get_hash();
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let tracker = Self::new(Arc::clone(ancestor), self.connections.clone());
            tracker.follow_configurations(&endpoint, checkpoint_hash).await?;
            let mut history = tracker.get_chain().get_history().clone();
            let index = history.iterate_hashes().position(|(_, hash)| hash == checkpoint_hash);
            let cause = "the changes since the genesis do not lead to the checkpoint";
            history.truncate(index.ok_or_else(|| RequestError::from_invalid(cause))? + 1);
            Ok(history)
        };
        let resource = "the changes before the checkpoint".to_owned();
        let mut chain = ConfigurationChain::new(Arc::clone(ancestor), &Ed25519);
        chain.restore_history(
            self.get_validators().query_existing(resource, BULK_HEDGE_DELAY, fetch).await?,
        )?;
        Ok(self.update_chain(|known| {
            chain.extend_history(known.get_history().clone())?;
            known
                .get_members()
                .cloned()
                .into_iter()
                .for_each(|members| chain.update_members(members));
            *known = chain;
            Ok::<_, ChainError>(())
        })?)
    }

    /// Checks the approvals of the configurations that release 0.1 stored without that check.
    pub async fn check_stored_approvals(&self) -> Result<(), ReadError> {
        while let Some(round) = self.get_chain().get_history().find_unapproved_round() {
            let (parent, child) =
                &(self.get_configuration(round - 1), self.get_configuration(round));
            let fetch = |endpoint: Arc<Endpoint>| async move {
                let mut changes =
                    endpoint.fetch_changes(parent.activation_round).await?.into_iter();
                let change = changes.find(|change| get_result(change) == Some(child.get_hash()));
                let change = change.ok_or_else(|| RequestError::from_invalid("no such change"))?;
                verify_change(&self.get_chain(), change)
            };
            let resource = format!("the approvals of configuration {}", child.get_hash());
            let (transition, change) =
                self.get_validators().query_existing(resource, HEDGE_DELAY, fetch).await?;
            self.update_chain(|chain| chain.extend_approved(&transition, change))?;
        }
        Ok(())
    }

    fn add_change(&self, change: ChangeProof) -> Result<(), RequestError> {
        // All validators announce a change at once, and only the first answer needs the work.
        let _guard = self.change_lock.lock().expect("the lock is never held across a panic");
        if get_result(&change).is_some_and(|hash| self.is_known_configuration(hash)) {
            return Ok(());
        }
        let (transition, change) = verify_change(&self.get_chain(), change)?;
        self.update_chain(|chain| chain.extend_approved(&transition, change))
            .map_err(RequestError::from_invalid)
    }

    pub fn is_known_configuration(&self, hash: ConfigurationHash) -> bool {
        self.get_chain().contains_configuration(hash)
    }
}

/// Appends the result of `change` to `chain`, if the operators approved it and its record is final.
pub fn follow_change(
    chain: &mut ConfigurationChain,
    change: ChangeProof,
) -> Result<(), RequestError> {
    let (transition, change) = verify_change(chain, change)?;
    chain.extend_approved(&transition, change).map_err(RequestError::from_invalid)
}

/// Checks that operators approved `change`, and that its record schedules its result.
fn verify_change(
    chain: &ConfigurationChain,
    change: ChangeProof,
) -> Result<(ConfigurationTransition, Change), RequestError> {
    let round = change.final_header.header.round;
    (change.verify_under(chain))
        .map_err(|error| RequestError::from_invalid(format!("round {round}: {error}")))
}

/// Returns the configuration that the record of `change` schedules.
fn get_result(change: &ChangeProof) -> Option<ConfigurationHash> {
    change.final_header.header.scheduled_configuration_hash
}
