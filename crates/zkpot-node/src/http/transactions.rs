//! Reads of recorded transactions: from the store, or from shards once their round is pruned.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use zkpot_api::{ApiError, ErrorCode, TRANSACTION_PAGE_LENGTH, TransactionQuery, WaitQuery, paths};
use zkpot_ledger::{Round, Transaction, TransactionId};

use super::client::Client;
use super::ledger::{ReportedRound, RoundPath, TransactionPath, refuse_round};
use super::request::{PathParameters, QueryParameters};
use super::response::{ApiResult, Encoding, Failure, Responder};
use super::{Api, ApiState};
use crate::StorageError;
use crate::maintenance::archive::RestoredTransactions;

enum LoadError {
    /// The transaction must be restored from shards.
    Pruned,
    Failed(Failure),
}

impl From<Failure> for LoadError {
    fn from(failure: Failure) -> Self {
        Self::Failed(failure)
    }
}

type Loader<'a> = &'a dyn Fn(TransactionId) -> Result<Transaction, LoadError>;

impl Api {
    /// Runs `read` with a loader of the transactions of `round`. If it needs a pruned one, it runs
    /// again once the round is restored.
    async fn read_transactions<T: Send + 'static>(
        self: &Arc<Self>,
        client: &Client,
        round: Round,
        read: impl Fn(&Self, Loader) -> Result<T, LoadError> + Copy + Send + 'static,
    ) -> ApiResult<T> {
        let mut restored = None;
        loop {
            let result = self.run_read(client, move |api| {
                Ok(read(api, &|id| api.load_transaction(round, id, restored.as_deref())))
            });
            restored = match result.await? {
                Ok(value) => return Ok(value),
                Err(LoadError::Failed(failure)) => return Err(failure),
                Err(LoadError::Pruned) => {
                    Some(self.archive.restore_transactions(round, &client.quota).await?)
                }
            };
        }
    }

    fn load_transaction(
        &self,
        round: Round,
        id: TransactionId,
        restored: Option<&RestoredTransactions>,
    ) -> Result<Transaction, LoadError> {
        let read_store = || match self.store.read_recorded_transaction(round, id) {
            Err(StorageError::PrunedProof { .. }) => Err(LoadError::Pruned),
            Ok(None) if round <= self.store.get_skipped_round() && self.archive.has_pack(round) => {
                Err(LoadError::Pruned)
            }
            result => self.check_read(result).map_err(|failure| {
                if self.archive.has_pack(round) { LoadError::Pruned } else { failure.into() }
            }),
        };
        let transaction = restored.map_or_else(read_store, |all| Ok(all.get(&id).cloned()))?;
        transaction.ok_or_else(|| {
            let message = format!("this validator does not hold transaction {id} of round {round}");
            Failure::new(ErrorCode::NotFound, message).into()
        })
    }
}

/// Returns a recorded transaction, with its sender's signature and its proof, in Borsh.
#[utoipa::path(
    get,
    path = paths::TRANSACTION,
    params(RoundPath, TransactionPath, WaitQuery),
    responses(
        (status = 200, content_type = "application/octet-stream"),
        (status = "default", body = ApiError)
    )
)]
pub(super) async fn get_transaction(
    State(api): ApiState,
    client: Client,
    PathParameters(TransactionPath { id }): PathParameters<TransactionPath>,
    ReportedRound(round): ReportedRound,
    responder: Responder,
) -> ApiResult<Response> {
    if round == 0 {
        return Err(refuse_round(round));
    }
    let transaction = api.read_transactions(&client, round, move |_, load| load(id)).await?;
    Ok(responder.wrap_bytes(
        Encoding::Borsh,
        borsh::to_vec(&transaction).expect("a Vec accepts every write"),
    ))
}

/// Lists recorded transactions in Borsh, in the order of the record's entries. The list ends at
/// 1 MiB, or before the first transaction that this validator does not hold.
#[utoipa::path(
    get,
    path = paths::TRANSACTIONS,
    params(RoundPath, TransactionQuery, WaitQuery),
    responses(
        (status = 200, description = "The transactions", content_type = "application/octet-stream"),
        (status = "default", description = "A failure", body = ApiError)
    )
)]
pub(super) async fn list_transactions(
    State(api): ApiState,
    client: Client,
    QueryParameters(query): QueryParameters<TransactionQuery>,
    ReportedRound(round): ReportedRound,
    responder: Responder,
) -> ApiResult<Response> {
    api.read_transactions(&client, round, move |api, load| {
        let (mut transactions, mut page_length) = (Vec::new(), 0);
        let record = api.check_read(api.store.read_record(round))?;
        for id in query.select_ids(&record.ok_or_else(|| refuse_round(round))?.record) {
            let transaction = match load(id) {
                Err(LoadError::Failed(_)) if !transactions.is_empty() => break,
                result => result?,
            };
            page_length += borsh::object_length(&transaction).unwrap_or(TRANSACTION_PAGE_LENGTH);
            transactions.push(transaction);
            if page_length >= TRANSACTION_PAGE_LENGTH {
                break;
            }
        }
        Ok(borsh::to_vec(&transactions).expect("a Vec accepts every write"))
    })
    .await
    .map(|bytes| responder.wrap_bytes(Encoding::Borsh, bytes))
}
