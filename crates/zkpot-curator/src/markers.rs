//! Empty files in the input directory, which record what a backup of the state directory cannot know.

use std::path::{Path, PathBuf};

use zkpot_files::{Access, FileError, IfExists, write_atomically};

use crate::input_files::create_private_directory;

/// What has happened to the holdout of a file.
#[derive(Clone, Copy)]
pub(crate) enum Marker {
    Withdrawn,
    /// Its rows may have been sent. The ledger shows that too, unless it was restored or has forked.
    Uploaded,
}

impl Marker {
    /// The curator does this, so that it owns the directories although root writes a marker.
    pub fn create_directories(input_directory: &Path) -> Result<(), FileError> {
        [Self::Withdrawn, Self::Uploaded]
            .into_iter()
            .try_for_each(|marker| create_private_directory(&marker.get_directory(input_directory)))
    }

    pub fn create_file(self, input_directory: &Path, file_name: &str) -> Result<(), FileError> {
        let directory = self.get_directory(input_directory);
        create_private_directory(&directory)?;
        write_atomically(&directory.join(file_name), &[], Access::OwnerOnly, IfExists::Replace)
    }

    pub fn has_file(self, input_directory: &Path, file_name: &str) -> bool {
        self.get_directory(input_directory).join(file_name).is_file()
    }

    pub fn get_directory(self, input_directory: &Path) -> PathBuf {
        input_directory.join(match self {
            Self::Withdrawn => ".withdrawn",
            Self::Uploaded => ".uploaded",
        })
    }
}
