//! The access of a bank that has left: the records up to its last round, and the headers, changes and
//! members that it needs to verify them.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use zkpot_api::{ErrorCode, FormerMember, FormerMembers};
use zkpot_ledger::{FinalHeader, PublicKey, Round, Settings};

use super::client::Client;
use super::response::{ApiResult, Failure};
use super::{Api, ApiState};

/// The former members as of an activation round. It is filled by the first request that needs it.
#[derive(Default)]
pub(super) struct FormerMemberCache(Mutex<(Round, FormerMembers)>);

/// Admits members and former members. The request of a former member gets a [`FormerMember`].
pub(super) async fn require_present_or_former_member(
    State(api): ApiState,
    client: Client,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    if let Some(member) = api.check_present_or_former_member(&client).await? {
        request.extensions_mut().insert(member);
        // Its connections share one quota, like those of a member.
        let quota = client.public_key.map_or(client.quota, |key| api.member_quotas.get_quota(key));
        request.extensions_mut().insert(Client { quota, ..client });
    }
    Ok(next.run(request).await)
}

/// Refuses a `former_member` the entries of a `round` after its last one.
pub(super) fn check_round_access(
    former_member: Option<FormerMember>,
    round: Round,
) -> ApiResult<()> {
    match former_member {
        Some(FormerMember { last_round, .. }) if round > last_round => {
            let message = format!("the bank's membership ended with round {last_round}");
            Err(Failure::new(ErrorCode::Unauthorized, message))
        }
        _ => Ok(()),
    }
}

impl Api {
    /// Returns `None` if `client` is a member, and fails unless it is at least a former one.
    pub(super) async fn check_present_or_former_member(
        self: &Arc<Self>,
        client: &Client,
    ) -> ApiResult<Option<FormerMember>> {
        let Err(refusal) = self.check_member(client, ErrorCode::Unauthorized) else {
            return Ok(None);
        };
        let Some(key) = client.public_key else { return Err(refusal.into()) };
        let member = self.run_read(client, move |api| api.find_former_member(&key)).await?;
        Ok(Some(member.ok_or(refusal)?))
    }

    /// It blocks.
    fn find_former_member(self: &Arc<Self>, key: &PublicKey) -> ApiResult<Option<FormerMember>> {
        let (cached_round, members) = &mut *self.former_members.0.lock();
        if *cached_round == 0 {
            members.add_configuration(&self.genesis);
            *cached_round = self.genesis.activation_round;
        }
        for round in self.list_activation_rounds(*cached_round)? {
            let transition = self.store.read_transition::<(FinalHeader, Settings)>(round);
            members.add_configuration(&self.check_read(transition)?.1);
            *cached_round = round;
        }
        Ok(members.find_member(key, self.view.get_ledger_view().ledger.get_newest_configuration()))
    }
}
