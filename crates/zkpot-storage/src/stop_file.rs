//! A second copy of the journal entries that stop reporting (rules P2 and P4). No peer can supply them
//! after damage to the log.

use zkpot_consensus::{JournalEntry, Write};

use super::log::encode_value;
use super::{StorageError, Store};

const STOP_FILE: &str = "stops";

impl Store {
    /// Returns the entries of the file that are still in force. A damaged file counts as absent.
    pub(super) fn read_stop_entries(&self) -> Result<Vec<JournalEntry>, StorageError> {
        let mut entries: Vec<_> = match self.packs.read_value_file(STOP_FILE) {
            Ok(Some(bytes)) => borsh::from_slice(&bytes)?,
            Ok(None) => Vec::new(),
            Err(error @ StorageError::DamagedFile { .. }) => {
                tracing::error!(%error);
                Vec::new()
            }
            Err(error) => return Err(error),
        };
        let backfilled_round = self.get_backfilled_round();
        entries.retain(|entry| {
            !matches!(entry, JournalEntry::InvalidAdmission(round, _) if *round <= backfilled_round)
        });
        Ok(entries)
    }

    /// Adds the entries of `writes` that the file lacks. The replica writes them again after each
    /// record, which repairs the file.
    pub(super) fn write_stop_entries(&self, writes: &[Write]) -> Result<(), StorageError> {
        use JournalEntry::{DisputedProof, InvalidAdmission};
        for write in writes {
            if let Write::Journal(_, entry @ (InvalidAdmission(..) | DisputedProof(..))) = write {
                let mut entries = self.read_stop_entries()?;
                if !entries.contains(entry) {
                    entries.push(entry.clone());
                    self.packs.write_value_file(STOP_FILE, &encode_value(&entries))?;
                }
            }
        }
        Ok(())
    }
}
