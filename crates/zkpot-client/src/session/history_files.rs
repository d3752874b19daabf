//! The files with the verified configuration changes. Each starts at one trusted configuration, so
//! that the use of a checkpoint keeps the changes before it.

use std::fs;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{
    FileError, FileErrorKind, FileFormat, IfExists, list_directory, lock_path, select_owned_path,
    write_atomically,
};
use zkpot_ledger::{ConfigurationChain, ConfigurationHistory, ConfigurationTransition, Round};

use crate::files::get_directory;

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredHistory(ConfigurationHistory);

impl FileFormat for StoredHistory {
    const NAME: &'static str = "configuration history";
    const MAGIC: [u8; 8] = *b"ZKPOTTRN";
    const VERSION: u32 = 2;
    const MAX_LENGTH: u64 = 4 << 30;

    /// Version 1 has whole configurations, whose approvals were not checked.
    fn decode_older_version(_version: u32, content: &[u8]) -> Result<Self, FileErrorKind> {
        let mut history = ConfigurationHistory::default();
        for transition in borsh::from_slice::<Vec<ConfigurationTransition>>(content)? {
            history.push_configuration(transition.configuration);
        }
        Ok(Self(history))
    }
}

/// Extends `chain` from its own file, and then from any other file beside `path` that continues it.
/// A damaged file is left out, because validators supply its changes again.
pub(super) fn load_history(path: &Path, mut chain: ConfigurationChain) -> ConfigurationChain {
    let mut histories: Vec<_> = (list_directory(get_directory(path)).into_iter().flatten())
        .filter(|other| other.extension() == path.extension())
        .filter(|other| other.file_prefix() == path.file_prefix())
        .filter_map(|other| Some(StoredHistory::read_file(&other).ok()?.0))
        .collect();
    let trusted_hash = Some(chain.get_trusted().get_hash());
    histories.sort_by_key(|history| {
        (history.get_root_hash() != trusted_hash, history.iterate_hashes().next())
    });
    for history in histories {
        let _ = chain.extend_history(history);
    }
    chain
}

/// Stores `history`, unless another process has stored all of it.
pub(super) fn store_history(path: &Path, history: ConfigurationHistory) -> Result<(), FileError> {
    let Some(root_hash) = history.get_root_hash() else { return Ok(()) };
    let history = StoredHistory(history);
    let (bytes, StoredHistory(history)) = (history.encode_file(), history);
    let get_unapproved_round =
        |history: &ConfigurationHistory| history.find_unapproved_round().unwrap_or(Round::MAX);
    // All processes of a directory learn a change at once, and decoding a large configuration takes half
    // a second. So each decides without the lock, and writes only if the file is still the same.
    loop {
        let previous_bytes = fs::read(path).ok();
        if previous_bytes.as_ref() == Some(&bytes) {
            return Ok(());
        }
        let owned_path = select_owned_path(path.to_owned(), root_hash, |StoredHistory(stored)| {
            stored.get_root_hash().is_some_and(|hash| hash != root_hash)
        });
        let stored_bytes = fs::read(&owned_path).ok();
        let stored = stored_bytes.as_ref().and_then(|bytes| StoredHistory::decode_file(bytes).ok());
        if stored.is_some_and(|StoredHistory(stored)| {
            let hashes = history.iterate_hashes();
            stored.iterate_hashes().take(hashes.len()).eq(hashes)
                && get_unapproved_round(&stored) >= get_unapproved_round(&history)
        }) {
            return Ok(());
        }
        let _lock = lock_path(path)?;
        if fs::read(path).ok() == previous_bytes && fs::read(&owned_path).ok() == stored_bytes {
            return write_atomically(&owned_path, &bytes, StoredHistory::ACCESS, IfExists::Replace);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use zkpot_ledger::Edit;
    use zkpot_ledger::testing::TestConsortium;

    use super::*;

    #[test]
    fn a_history_that_another_process_has_stored_needs_no_lock() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("configurations.zkt");
        let mut configuration = TestConsortium::new(1, 4, 1).build_genesis();
        let mut history = ConfigurationHistory::default();
        let histories = [3, 5].map(|round| {
            let edits = vec![Edit::SetMaxHiddenUnits(round)].into();
            let change = zkpot_ledger::Change { parent_hash: configuration.get_hash(), edits };
            configuration = change.apply_to(&configuration, round.into()).unwrap().into();
            history.push_configuration(configuration.clone());
            history.clone()
        });
        store_history(&path, history).unwrap();
        let (_lock, (sender, receiver)) = (lock_path(&path).unwrap(), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            sender.send(histories.map(|history| store_history(&path, history).is_ok()))
        });
        assert_eq!(receiver.recv_timeout(Duration::from_secs(20)), Ok([true; 2]));
    }
}
