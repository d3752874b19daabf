//! Reads of the banks and registrars, as differences from those that the client has.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use parking_lot::Mutex;
use tokio::sync::watch;
use zkpot_api::{ApiError, ErrorCode, MembersQuery, MembersUpdate, WaitQuery, paths};
use zkpot_ledger::{
    ACTIVATION_DELAY, Configuration, Digest, FinalHeader, MembersDelta, RecordHeader, Round,
    Settings,
};

use super::client::Client;
use super::ledger::{ReportedHeaderRound, RoundPath};
use super::request::{PathParameters, QueryParameters};
use super::response::{ApiResult, Failure, Responder};
use super::{Api, ApiState};
use crate::view::LedgerView;

/// Versions share the banks that they have in common. An older one is rebuilt from its period's log.
const RECENT_VERSION_COUNT: usize = 64;

/// The last versions of the members by their hash, oldest first.
#[derive(Default)]
pub(super) struct RecentMembers(Mutex<VecDeque<(Digest, Arc<Configuration>)>>);

impl RecentMembers {
    /// Adds the members of each state of `ledger`, until that is dropped.
    pub async fn follow_ledger(&self, mut ledger: watch::Receiver<LedgerView>) {
        loop {
            let view = ledger.borrow_and_update().clone();
            self.add_versions(&view);
            if ledger.changed().await.is_err() {
                return;
            }
        }
    }

    fn add_versions(&self, view: &LedgerView) {
        let mut versions = self.0.lock();
        let [newest, next] = view.get_configurations();
        // Each record hashes these members anyway.
        for configuration in [next, newest].into_iter().filter(|_| !newest.is_hashed_with_members())
        {
            let hash = configuration.get_members_hash();
            if versions.iter().all(|(other, _)| *other != hash) {
                versions.push_back((hash, Arc::clone(configuration)));
            }
        }
        let excess_count = versions.len().saturating_sub(RECENT_VERSION_COUNT);
        versions.drain(..excess_count);
    }

    fn find_version(&self, hash: Digest) -> Option<Arc<Configuration>> {
        self.0.lock().iter().rfind(|(other, _)| *other == hash).map(|(_, found)| Arc::clone(found))
    }
}

impl Api {
    /// Returns settings whose members have `hash`, and are those of `round`. It blocks.
    fn find_members(&self, hash: Digest, round: Round) -> Option<Settings> {
        self.recent_members.add_versions(&self.view.get_ledger_view());
        let is_genesis = || (self.genesis.get_members_hash() == hash).then(|| self.genesis.clone());
        if let Some(configuration) = self.recent_members.find_version(hash).or_else(is_genesis) {
            return Some(Settings::clone(&configuration));
        }
        let has_hash = |settings: &Settings| settings.get_members_hash() == hash;
        self.states.rebuild_members(round).filter(has_hash).or_else(|| {
            // Up to the first edit under rules version 4, a configuration is stored with its members.
            let mut activation_rounds = self.store.get_activation_rounds().into_iter();
            let activation_round = activation_rounds.rfind(|other| *other <= round)?;
            let transition =
                self.store.read_transition::<(FinalHeader, Settings)>(activation_round);
            Some(transition.ok()?.1).filter(has_hash)
        })
    }

    fn load_members(&self, hash: Digest, round: Round) -> ApiResult<Settings> {
        self.find_members(hash, round).ok_or_else(|| {
            let message = format!("this validator has not derived members {hash} of round {round}");
            Failure::new(ErrorCode::Recovering, message)
        })
    }

    /// Returns the members that `header` schedules, if it has their hash.
    fn load_scheduled_members(&self, header: &RecordHeader) -> ApiResult<Option<Settings>> {
        let hash = header.membership.as_ref().map(|membership| membership.scheduled.hash);
        hash.map(|hash| self.load_members(hash, header.round + ACTIVATION_DELAY)).transpose()
    }

    fn find_base(&self, MembersQuery { base_hash, base_round }: MembersQuery) -> Option<Settings> {
        self.find_members(base_hash?, base_round.unwrap_or(0))
    }
}

/// Without a `base`, the result applies to any.
fn compute_delta(target: &Settings, base: Option<&Settings>) -> MembersDelta {
    base.map_or_else(|| target.list_members(), |base| target.compute_members_delta(base))
}

/// Returns the members of the two rounds after the last reported one, which is at least the given one, with
/// the headers that have their hashes. It answers `not_found` while the configuration's hash covers the members.
#[utoipa::path(
    get,
    path = paths::MEMBERS,
    params(RoundPath, MembersQuery, WaitQuery),
    responses((status = 200, body = MembersUpdate), (status = "default", body = ApiError))
)]
pub(super) async fn get_members_update(
    State(api): ApiState,
    client: Client,
    QueryParameters(query): QueryParameters<MembersQuery>,
    _: ReportedHeaderRound,
    responder: Responder,
) -> ApiResult<Response> {
    let round = api.get_reported_round()?;
    api.run_read(&client.clone(), move |api| {
        let final_header = api.load_header(round)?;
        let second = api.load_scheduled_members(&final_header.header)?.ok_or_else(|| {
            let message = format!("the configuration after round {round} contains its members");
            Failure::new(ErrorCode::NotFound, message)
        })?;
        let previous = (round > 1).then(|| api.load_header(round - 1)).transpose()?;
        let previous_header =
            previous.map(|previous| previous.header).filter(|header| header.membership.is_some());
        let first = previous_header.as_ref().map(|header| api.load_scheduled_members(header));
        let (first, base) = (first.transpose()?.flatten(), api.find_base(query));
        let update = MembersUpdate {
            final_header,
            previous_header,
            first_delta: first.as_ref().map(|first| compute_delta(first, base.as_ref())),
            second_delta: compute_delta(&second, first.or(base).as_ref()),
        };
        Ok(api.download_pacer.pace_value(&client.quota, &responder, &update))
    })
    .await
}

/// Returns the members of a round. A header has their hash.
#[utoipa::path(
    get,
    path = paths::ROUND_MEMBERS,
    params(("round" = u64, Path), ("hash" = String, Path), MembersQuery),
    responses((status = 200, body = MembersDelta), (status = "default", body = ApiError))
)]
pub(super) async fn get_round_members(
    State(api): ApiState,
    client: Client,
    PathParameters((round, hash)): PathParameters<(Round, Digest)>,
    QueryParameters(query): QueryParameters<MembersQuery>,
    responder: Responder,
) -> ApiResult<Response> {
    api.get_reported_round()?;
    api.run_read(&client.clone(), move |api| {
        let delta = compute_delta(&api.load_members(hash, round)?, api.find_base(query).as_ref());
        Ok(api.download_pacer.pace_value(&client.quota, &responder, &delta))
    })
    .await
}
