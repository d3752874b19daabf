//! The access of a bank that has left: the records up to its last round, and the headers and changes
//! that it needs to verify them.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use zkpot_api::{ErrorCode, FormerMember, FormerMembers};
use zkpot_ledger::{FinalHeader, PublicKey, Round, Settings};

use super::response::ApiResult;
use super::server::Client;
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
    if let Err(refusal) = api.check_member(&client, ErrorCode::Unauthorized) {
        let Some(key) = client.public_key else { return Err(refusal.into()) };
        let member = api.run_read(&client, move |api| api.find_former_member(&key)).await?;
        request.extensions_mut().insert(member.ok_or(refusal)?);
    }
    Ok(next.run(request).await)
}

impl Api {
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
        Ok(members.find_member(key))
    }
}
