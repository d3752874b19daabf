//! Receives the frames that exceed a connection's receive window, in bounded memory.
//!
//! A faulty peer can withhold the end of its frame. So no frame waits for the memory of another, and none
//! is evicted: one that finds the budget used up arrives in a temporary file instead.

use std::io;
use std::path::PathBuf;

use tokio::fs::File;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncSeekExt, AsyncWriteExt, BufWriter};
use tokio::sync::{Semaphore, SemaphorePermit};
use zkpot_consensus::TrafficClass;

/// The bytes that arrive in memory. As many again are for the frames that have arrived in files.
const BUDGET: usize = TrafficClass::CatchUp.get_max_message_length() + 1;
const WRITE_BUFFER_LENGTH: usize = 1 << 20;

pub(crate) struct LargeFrames {
    directory: PathBuf,
    arriving_bytes: Semaphore,
    /// Its holders wait for no peer.
    loaded_bytes: Semaphore,
}

impl LargeFrames {
    /// The temporary files have no name, and are on the file system of `directory`.
    pub fn new(directory: PathBuf) -> Self {
        let [arriving_bytes, loaded_bytes] = [BUDGET; 2].map(Semaphore::new);
        Self { directory, arriving_bytes, loaded_bytes }
    }

    /// Returns the next `length` bytes of `reader`, with their share of a budget.
    pub async fn receive_frame(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        length: usize,
    ) -> io::Result<(Vec<u8>, SemaphorePermit<'_>)> {
        if let Ok(permit) = self.arriving_bytes.try_acquire_many(length as u32) {
            return Ok((read_bytes(reader, length).await?, permit));
        }
        let directory = self.directory.clone();
        let file = tokio::task::spawn_blocking(|| tempfile::tempfile_in(directory)).await??;
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_LENGTH, File::from_std(file));
        if tokio::io::copy(&mut reader.take(length as u64), &mut writer).await? < length as u64 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        writer.flush().await?;
        let mut file = writer.into_inner();
        file.rewind().await?;
        let permit = self.loaded_bytes.acquire_many(length as u32).await;
        Ok((read_bytes(&mut file, length).await?, permit.expect("the budget is never closed")))
    }
}

pub(crate) async fn read_bytes(
    reader: &mut (impl AsyncRead + Unpin),
    length: usize,
) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes).await?;
    Ok(bytes)
}
