//! Reads of recorded transactions: from the store, or from shards once their round is pruned.

use std::io;
use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use zkpot_api::{
    ApiError, EntrySelection, ErrorCode, TRANSACTION_PAGE_LENGTH, TransactionQuery, WaitQuery,
    paths,
};
use zkpot_ledger::{IndexedRecord, Round, Transaction, TransactionId};

use super::client::Client;
use super::ledger::{ReportedRound, RoundPath, TransactionPath, refuse_round, refuse_transaction};
use super::record_indexes::IndexedRead;
use super::request::{PathParameters, QueryParameters, refuse_malformed};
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
        read: impl Fn(&Self, Loader) -> Result<T, LoadError> + Clone + Send + 'static,
    ) -> ApiResult<T> {
        let mut restored = None;
        loop {
            let read = read.clone();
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
    let read = move |api: &Api, load: Loader| match api.read_indexed(round, |r| r.find_id(id)) {
        // The store would decode the whole record to tell that from damage.
        Ok(IndexedRead { value: Err(_), .. }) => Err(refuse_transaction(round, id).into()),
        _ => load(id),
    };
    let transaction = api.read_transactions(&client, round, read).await?;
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
    let selection = Arc::new(query.parse_selection().map_err(refuse_malformed)?);
    let read = move |api: &Api, load: Loader| {
        api.read_indexed(round, |record| encode_page(record, &selection, &query, load))?.value
    };
    let bytes = api.read_transactions(&client, round, read).await?;
    Ok(responder.wrap_bytes(Encoding::Borsh, bytes))
}

/// Returns the Borsh list of the first few transactions that `query` selects.
fn encode_page(
    record: &mut IndexedRecord,
    selection: &EntrySelection,
    query: &TransactionQuery,
    load: Loader,
) -> io::Result<Result<Vec<u8>, LoadError>> {
    let (mut page, mut count) = (vec![0; size_of::<u32>()], 0_u32);
    for position in (query.first_index..usize::MAX).take(query.limit.unwrap_or(usize::MAX)) {
        let index = match selection {
            EntrySelection::All => Some(position),
            EntrySelection::NonSubmissions => record.find_non_submission(position)?,
            EntrySelection::Indexes(indexes) => indexes.get(position).copied(),
        };
        let Some(entry) = record.read_entry(index.unwrap_or(usize::MAX))? else { break };
        match load(entry.header.compute_id()) {
            Ok(transaction) => borsh::to_writer(&mut page, &transaction)?,
            Err(LoadError::Failed(_)) if count > 0 => break,
            Err(error) => return Ok(Err(error)),
        }
        count += 1;
        if page.len() >= TRANSACTION_PAGE_LENGTH {
            break;
        }
    }
    page[..size_of::<u32>()].copy_from_slice(&count.to_le_bytes());
    Ok(Ok(page))
}
