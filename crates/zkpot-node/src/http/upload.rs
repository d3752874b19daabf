//! Receives benchmark uploads into temporary files.
//!
//! A round without its benchmark is empty, so no upload loses its disk space to another. Uploads
//! share a budget of it, which counts the bytes that have arrived. One key can use a quarter of it. Four members
//! can exhaust it with wrong files, so the curator and each operator have one upload outside it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use axum::body::{Body, HttpBody};
use futures::StreamExt;
use futures::future::Either;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zkpot_api::ErrorCode;
use zkpot_files::FileFormat;
use zkpot_ledger::PublicKey;
use zkpot_model::Benchmark;
use zkpot_transport::budget::{EvictingBudget, Holder, Reservation};

use super::request::{STEP_TIMEOUT, get_body_timeout, refuse_length, refuse_malformed};
use super::response::{ApiResult, Failure};
use crate::intake::arrival::ClientSocket;

const MAX_LENGTH: usize = Benchmark::MAX_LENGTH as usize;
/// The unit of a budget. An upload holds at least one, which bounds the open files.
const BLOCK_LENGTH: usize = 1 << 20;
const MAX_BLOCK_COUNT: usize = MAX_LENGTH.div_ceil(BLOCK_LENGTH);
const SHARED_BLOCK_COUNT: usize = 4 * MAX_BLOCK_COUNT;

/// The resources that a group of uploads shares.
pub(super) struct UploadBudget {
    blocks: Arc<Semaphore>,
    is_shared: bool,
    /// The one open file that no download can evict, if this budget is a reserved one.
    file_slot: Arc<Semaphore>,
    /// Held while one of the received files is checked and stored.
    pub import_lock: Arc<tokio::sync::Mutex<()>>,
}

impl UploadBudget {
    fn new(block_count: usize, is_shared: bool) -> Arc<Self> {
        Arc::new(Self {
            blocks: Arc::new(Semaphore::new(block_count)),
            is_shared,
            file_slot: Arc::new(Semaphore::new(1)),
            import_lock: Arc::default(),
        })
    }
}

pub(super) struct UploadBudgets {
    shared: Arc<UploadBudget>,
    by_key: Mutex<HashMap<PublicKey, Weak<UploadBudget>>>,
}

impl Default for UploadBudgets {
    fn default() -> Self {
        Self { shared: UploadBudget::new(SHARED_BLOCK_COUNT, true), by_key: Mutex::default() }
    }
}

impl UploadBudgets {
    /// Returns the budget of `key`, if there is one, and then the shared one unless `has_reservation`.
    pub fn get_budgets(
        &self,
        key: Option<PublicKey>,
        has_reservation: bool,
    ) -> Vec<Arc<UploadBudget>> {
        let shared = (!has_reservation).then(|| Arc::clone(&self.shared));
        key.map(|key| self.get_budget(key)).into_iter().chain(shared).collect()
    }

    fn get_budget(&self, key: PublicKey) -> Arc<UploadBudget> {
        let mut by_key = self.by_key.lock();
        by_key.retain(|_, budget| budget.strong_count() > 0);
        by_key.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let budget = UploadBudget::new(MAX_BLOCK_COUNT, false);
            by_key.insert(key, Arc::downgrade(&budget));
            budget
        })
    }
}

/// Accounts for the open file of an upload: in the slot of its `reserved` budget, or else in `open_files`.
pub(super) fn reserve_file(
    reserved: Option<&UploadBudget>,
    open_files: &EvictingBudget,
    holder: &Holder,
) -> Either<OwnedSemaphorePermit, Reservation> {
    let slot = reserved.and_then(|budget| Arc::clone(&budget.file_slot).try_acquire_owned().ok());
    slot.map_or_else(|| Either::Right(open_files.acquire_reservation(holder, 1)), Either::Left)
}

/// Writes `body` to `file`, and returns the blocks that it occupies in each of the `budgets`.
/// `check_space` gets the length of each further block.
pub(super) async fn receive_upload<F: Future<Output = ApiResult<()>>>(
    body: Body,
    socket: &ClientSocket,
    file: &mut tokio::fs::File,
    budgets: &[Arc<UploadBudget>],
    check_space: impl Fn(u64) -> F,
) -> ApiResult<Vec<Vec<OwnedSemaphorePermit>>> {
    if body.size_hint().lower() > Benchmark::MAX_LENGTH {
        return Err(refuse_length(MAX_LENGTH).into());
    }
    let acquire_block = || {
        let message = "too many benchmark uploads are in progress";
        let permits = budgets.iter().map(|budget| Arc::clone(&budget.blocks).try_acquire_owned());
        let block: Result<Vec<_>, _> = permits.collect();
        block.map_err(|_| Failure::new(ErrorCode::Overloaded, message))
    };
    let (mut blocks, mut chunks) = (vec![acquire_block()?], body.into_data_stream());
    let (initial_delay, mut length) = (socket.get_client_delay(), 0);
    loop {
        // A slow upload with its own budget delays no other, and the link may permit no more.
        let max_delay = match budgets.iter().any(|budget| budget.is_shared) {
            true => {
                (initial_delay + get_body_timeout(length)).saturating_sub(socket.get_client_delay())
            }
            false => STEP_TIMEOUT,
        };
        let chunk = socket.limit_client_delay(max_delay.min(STEP_TIMEOUT), chunks.next()).await;
        let chunk = chunk.map_err(|_| refuse_malformed("the body arrives too slowly"))?;
        let Some(chunk) = chunk.transpose().map_err(refuse_malformed)? else { break };
        if (length + chunk.len()).div_ceil(BLOCK_LENGTH) > length.div_ceil(BLOCK_LENGTH) {
            check_space(BLOCK_LENGTH as u64).await?;
        }
        length += chunk.len();
        if length > MAX_LENGTH {
            return Err(refuse_length(MAX_LENGTH).into());
        }
        while blocks.len() * BLOCK_LENGTH < length {
            blocks.push(acquire_block()?);
        }
        file.write_all(&chunk).await.map_err(refuse_write)?;
    }
    file.flush().await.map_err(refuse_write)?;
    Ok(blocks)
}

pub(super) fn refuse_write(error: std::io::Error) -> Failure {
    Failure::new(ErrorCode::Internal, format!("cannot write the upload to disk: {error}"))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::SystemClock;
    use crate::intake::arrival::SocketTable;
    use crate::intake::clock::Clock;

    #[test]
    fn downloads_evict_all_but_the_first_upload_of_a_reserved_budget() {
        let (budget, open_files) = (UploadBudget::new(1, false), EvictingBudget::new(1));
        let holders = [9, 9, 1].map(|byte| Holder::new([192, 0, 2, byte].into()));
        let _uploads =
            [0, 1].map(|index| reserve_file(Some(&budget), &open_files, &holders[index]));
        let _download = open_files.acquire_reservation(&holders[2], 1);
        assert_eq!(holders.map(|holder| holder.evicted.is_cancelled()), [false, true, false]);
    }

    #[tokio::test]
    async fn a_reserved_budget_accepts_an_upload_while_the_shared_one_is_exhausted() {
        let budgets = UploadBudgets::default();
        let _blocks =
            budgets.shared.blocks.acquire_many(SHARED_BLOCK_COUNT as u32 - 1).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (table, _) = SocketTable::new(listener, Clock::new(Arc::new(SystemClock))).unwrap();
        let (socket, _) = table.accept_socket(0).unwrap();
        let upload_two_blocks = async |key: Option<PublicKey>| {
            let mut file = tokio::fs::File::from_std(tempfile::tempfile().unwrap());
            let body = Body::from(vec![0; BLOCK_LENGTH + 1]);
            let result = receive_upload(
                body,
                &socket,
                &mut file,
                &budgets.get_budgets(key, key.is_some()),
                |_| async { Ok(()) },
            )
            .await;
            result.map(|blocks| blocks.len()).map_err(|failure| failure.0.code)
        };
        assert_eq!(upload_two_blocks(None).await, Err(ErrorCode::Overloaded));
        assert_eq!(upload_two_blocks(Some(PublicKey([1; 32]))).await, Ok(2));
        assert_eq!(budgets.shared.blocks.available_permits(), 1);
    }
}
