//! Follows the banks and registrars, which rules version 4 edits without a new configuration.
//!
//! Each header has their hash, so one validator can supply the difference from any version to any other.
//! See `journal/following-edits.md`.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use zkpot_api::{ErrorCode, MembersQuery, MembersUpdate};
use zkpot_ledger::{
    ACTIVATION_DELAY, ChainError, Configuration, Digest, KnownMembers, MembersDelta, RecordHeader,
    Round, Threshold,
};

use super::LedgerReader;
use crate::query::{BULK_HEDGE_DELAY, RETRY_DELAY};
use crate::read_error::{check_answer, is_denial};
use crate::records::UNLINKED_RECORD;
use crate::tasks::{SingleFlight, spawn_blocking_task};
use crate::{Endpoint, ReadError, RequestError};

/// Covers the rounds that a stream of records has in flight. Versions share their common banks.
const CACHED_VERSION_COUNT: usize = 128;
/// After a restart, a validator replays up to a period before it has the members of past rounds.
const DERIVATION_TIMEOUT: Duration = Duration::from_secs(30);

/// A configuration with its members, and a round that has those.
type Version = (Round, Arc<Configuration>);

/// The members of past rounds that reads have needed.
#[derive(Debug, Default)]
pub(super) struct MemberCache {
    versions: Mutex<VecDeque<Version>>,
    downloads: SingleFlight<Digest, Arc<Configuration>, ReadError>,
    /// Held while the newest members are downloaded.
    update_lock: tokio::sync::Mutex<()>,
}

impl MemberCache {
    fn lock_versions(&self) -> MutexGuard<'_, VecDeque<Version>> {
        self.versions.lock().expect("the lock is never held across a panic")
    }

    fn add_version(&self, version: Version) {
        let mut versions = self.lock_versions();
        versions.push_front(version);
        versions.truncate(CACHED_VERSION_COUNT);
    }
}

impl LedgerReader {
    /// Learns the members after the last round that is known to be final, once a quorum has been asked.
    pub(super) async fn synchronize_members(&self) -> Result<(), ReadError> {
        let (reported_round, final_round) =
            (self.configurations.find_reported_round(), self.records.get_final_round());
        // Otherwise a later round may be final, and determine the members of the open one.
        if reported_round.is_some() || final_round + ACTIVATION_DELAY >= self.get_open_round() {
            return self.follow_members(final_round.max(reported_round.unwrap_or(0))).await;
        }
        let guard = self.member_cache.update_lock.lock().await;
        self.download_newest_members(final_round).await?;
        drop(guard);
        // One validator has supplied them, and it may be cut off from the others.
        let is_outdated =
            |known: &KnownMembers| known.final_round + ACTIVATION_DELAY < self.get_open_round();
        if self.get_chain().get_members().is_some_and(is_outdated) {
            let final_round = Box::pin(self.fetch_final_round()).await?.value;
            self.follow_members(final_round).await?;
        }
        Ok(())
    }

    /// Learns the members that the final round `min_round`, or a later one, has scheduled.
    pub async fn follow_members(&self, min_round: Round) -> Result<(), ReadError> {
        let _guard = self.member_cache.update_lock.lock().await;
        self.follow_scheduled_configuration(min_round).await?;
        let chain = self.get_chain();
        let is_unchanged = self.records.find_recent_header(min_round).is_some_and(|recent| {
            let scheduled = recent.header.membership.as_ref().map(|members| members.scheduled.hash);
            scheduled == Some(chain.get_newest().get_members_hash())
        });
        let is_known = chain.get_members().is_some_and(|known| known.final_round >= min_round);
        if is_known || is_unchanged {
            return Ok(());
        }
        self.download_newest_members(min_round).await
    }

    /// Learns any configuration that the verified header of `round` shows to be scheduled. Reading a header
    /// needs only its own, and the members of one that is hashed with them seem to be current.
    async fn follow_scheduled_configuration(&self, round: Round) -> Result<(), ReadError> {
        let is_unknown = self.records.find_recent_header(round).is_some_and(|recent| {
            let (chain, header) = (self.get_chain(), &recent.header);
            header
                .scheduled_configuration_hash
                .is_some_and(|hash| !chain.contains_configuration(hash))
                || (header.membership.is_some() && chain.get_newest().is_hashed_with_members())
        });
        if is_unknown {
            Box::pin(self.configurations.synchronize()).await?;
        }
        Ok(())
    }

    /// Returns the configuration of `round` with that round's members. The round is final, or one of the
    /// two after a final one, and the reader has synchronized or read a record since the round before last.
    pub async fn fetch_configuration(&self, round: Round) -> Result<Arc<Configuration>, ReadError> {
        self.follow_scheduled_configuration(round.saturating_sub(ACTIVATION_DELAY)).await?;
        let chain = self.get_chain();
        let known = Arc::clone(chain.get_committee(round)?.get_configuration());
        if chain.has_exact_members(round) {
            return Ok(known);
        }
        let first_round = chain.get_trusted().activation_round;
        if self.is_known_final(round) || round < first_round + ACTIVATION_DELAY {
            return self.fetch_header_configuration(&self.fetch_header(round).await?.header).await;
        }
        let header = self.fetch_header(round - ACTIVATION_DELAY).await?.into_inner().header;
        self.fetch_members(round, header.membership.map(|members| members.scheduled.hash)).await
    }

    /// Returns the configuration and the members of the round of `header`, which is authentic.
    pub async fn fetch_header_configuration(
        &self,
        header: &RecordHeader,
    ) -> Result<Arc<Configuration>, ReadError> {
        let hash = header.membership.as_ref().map(|members| members.current.hash);
        self.fetch_members(header.round, hash).await
    }

    /// Like [`Self::follow_members`], but always asks a validator.
    async fn download_newest_members(&self, min_round: Round) -> Result<(), ReadError> {
        let chain = self.get_chain();
        let newest = chain.get_newest();
        if newest.is_hashed_with_members() {
            return Ok(());
        }
        let (base, denial_count) =
            (&(chain.get_members_round(), Arc::clone(newest)), &AtomicUsize::new(0));
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let result = endpoint.fetch_members_update(build_query(base), min_round).await;
            denial_count.fetch_add(result.as_ref().is_err_and(is_denial).into(), Ordering::Relaxed);
            let update = result?;
            check_answer(
                update.final_header.header.round >= min_round,
                "an earlier round's members",
            )?;
            self.verify_update(&endpoint, update, &base.1).await
        };
        let validators = self.get_validators();
        let result =
            validators.query_existing("the members".to_owned(), BULK_HEDGE_DELAY, fetch).await;
        let members = result.map_err(|error| match error {
            ReadError::Failed { cause, .. }
                if Threshold::OneCorrect
                    .is_reached(denial_count.load(Ordering::Relaxed), newest.validators.len()) =>
            {
                ReadError::Denied(cause)
            }
            error => error,
        })?;
        let replaced = chain.get_members().into_iter().flat_map(KnownMembers::iterate_rounds);
        replaced.for_each(|(round, known)| self.member_cache.add_version((round, known.clone())));
        self.configurations.update_chain(|chain| chain.update_members(members));
        Ok(())
    }

    async fn verify_update(
        &self,
        endpoint: &Endpoint,
        MembersUpdate { final_header, previous_header, first_delta, second_delta }: MembersUpdate,
        base: &Arc<Configuration>,
    ) -> Result<KnownMembers, RequestError> {
        let header =
            self.records.verify_header_from(endpoint, final_header).await?.into_inner().header;
        let final_round = header.round;
        // Retired keys can certify any members, for their own rounds or under a configuration that they hide.
        let configurations = &self.configurations;
        if self.has_retired_quorum(final_round)
            || !configurations.is_chain_confirmed(&self.get_chain())
            || !configurations.is_synchronized_since(self.get_open_round().saturating_sub(1).max(1))
        {
            let hash = Box::pin(self.fetch_record_hash(final_round)).await;
            check_answer(hash.ok() == Some(header.compute_hash()), UNLINKED_RECORD)?;
        }
        let previous_header = previous_header.filter(|h| h.compute_hash() == header.previous_hash);
        let steps = [(previous_header.as_ref(), first_delta), (Some(&header), Some(second_delta))];
        let (mut base, mut configurations) = (Arc::clone(base), Vec::new());
        for (round, (header, delta)) in (final_round + 1..).zip(steps) {
            if let Some(hash) = header.and_then(|header| header.scheduled_configuration_hash) {
                self.configurations.follow_configurations(endpoint, hash).await?;
                check_answer(self.configurations.is_known_configuration(hash), "no transition")?;
            }
            let mut configuration = self.get_configuration(round);
            if !configuration.is_hashed_with_members() {
                let hash =
                    header.and_then(|header| Some(header.membership.as_ref()?.scheduled.hash));
                let (hash, delta) =
                    hash.zip(delta).ok_or_else(|| RequestError::from_invalid("no members"))?;
                base = apply_delta(delta, base, configuration, hash).await?;
                configuration = Arc::clone(&base);
            }
            configurations.push(configuration);
        }
        let configurations = configurations.try_into().expect("there are two steps");
        Ok(KnownMembers { final_round, configurations })
    }

    /// Returns the configuration of `round` with the members whose hash a header states.
    async fn fetch_members(
        &self,
        round: Round,
        members_hash: Option<Digest>,
    ) -> Result<Arc<Configuration>, ReadError> {
        let chain = self.get_chain();
        let rules = Arc::clone(chain.get_committee(round)?.get_configuration());
        if rules.is_hashed_with_members() || members_hash == Some(rules.get_members_hash()) {
            return Ok(rules);
        }
        let hash = members_hash.ok_or(ChainError::HashMismatch { part: "member list", round })?;
        let mut versions = Vec::from(self.member_cache.lock_versions().clone());
        versions.push((chain.get_members_round(), Arc::clone(chain.get_newest())));
        let base = (versions.into_iter())
            .min_by_key(|(other, known)| (known.get_members_hash() != hash, other.abs_diff(round)))
            .expect("the list has the newest members");
        let mut members = Arc::clone(&base.1);
        if members.get_members_hash() != hash {
            let download =
                self.to_detached().download_members((round, Arc::clone(&rules)), hash, base);
            members = self.member_cache.downloads.run_operation(hash, Box::pin(download)).await?;
            self.member_cache.add_version((round, Arc::clone(&members)));
        }
        Ok(rules.attach_members(&members))
    }

    async fn download_members(
        self,
        (round, rules): Version,
        hash: Digest,
        base: Version,
    ) -> Result<Arc<Configuration>, ReadError> {
        let (rules, base, end_time) = (&rules, &base, Instant::now() + DERIVATION_TIMEOUT);
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let delta = endpoint.fetch_members(round, hash, build_query(base)).await?;
            apply_delta(delta, Arc::clone(&base.1), Arc::clone(rules), hash).await
        };
        loop {
            let resource = format!("the members of round {round}");
            match self.get_validators().query_existing(resource, BULK_HEDGE_DELAY, fetch).await {
                Err(ReadError::Failed { cause, .. })
                    if cause.get_code() == Some(ErrorCode::Recovering)
                        && Instant::now() < end_time =>
                {
                    sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    /// A shared read must not own the [`MemberCache`] that refers to it.
    fn to_detached(&self) -> Self {
        Self { member_cache: Arc::default(), shared_results: None, ..self.clone() }
    }
}

fn build_query((round, base): &Version) -> MembersQuery {
    MembersQuery { base_hash: Some(base.get_members_hash()), base_round: Some(*round) }
}

/// A faulty validator's large delta must not block the task that fails over from it.
async fn apply_delta(
    delta: MembersDelta,
    base: Arc<Configuration>,
    rules: Arc<Configuration>,
    expected_hash: Digest,
) -> Result<Arc<Configuration>, RequestError> {
    let result = spawn_blocking_task(move || delta.apply_certified(&base, &rules, expected_hash));
    result
        .await
        .map(Arc::new)
        .ok_or_else(|| RequestError::from_invalid("members with another hash"))
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::{Body, Edit, Registrar, Signer, Transaction, testing::derive_key};

    use crate::mock::{Behaviour, MockCluster};

    #[tokio::test]
    async fn a_lagging_validator_does_not_decide_the_members() {
        let key = derive_key(1, "registrar", 0);
        let cluster = MockCluster::start_with(6, |consortium| {
            consortium.settings.registrars =
                vec![Registrar::new("registrar".into(), key.get_public_key())];
        })
        .await;
        for round in 1..=5 {
            let public_key = derive_key(1, "added", round as usize).get_public_key();
            let edits =
                vec![Edit::AddBank { name: format!("added-{round}"), public_key, delegate: None }];
            let (body, chain_id) = (Body::MemberEdits(edits.into()), cluster.genesis.chain_id);
            cluster.lock_ledger().append_round(&[Transaction::sign(
                &key,
                chain_id,
                round,
                body,
                Default::default(),
            )]);
        }
        cluster.set_behaviours(&[Behaviour::Stale(1); 2]);
        let reader = cluster.create_reader();
        // As after probes on streams, the configuration is known, and no validator has named its last round.
        let (lagging, hash) = (
            &reader.get_endpoints()[0],
            cluster.lock_ledger().states[5].get_newest_configuration().get_hash(),
        );
        reader.configurations.follow_configurations(lagging, hash).await.unwrap();
        lagging.record_report();
        reader.synchronize_members().await.unwrap();
        assert_eq!(reader.get_chain().get_newest().banks.len(), cluster.genesis.banks.len() + 5);
    }
}
