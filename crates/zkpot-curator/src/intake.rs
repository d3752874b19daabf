//! Turns the files of the input directory into stored holdouts.
//!
//! A file moves to `processing/`, and from there to `accepted/` or `refused/`. After a kill, a file
//! in `processing/` has been accepted exactly if the database lists it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use zkpot_client::get_time_ms;
use zkpot_files::FileError;
use zkpot_ledger::Digest;

use crate::history::UnrecordedWithdrawal;
use crate::input_files::{
    APPROVED_MARK, MIN_FILE_AGE, copy_file, create_private_directory, find_first_file,
    iterate_earlier_names, list_names, move_file, move_new_input, remove_input,
};
use crate::markers::Marker;
use crate::source_id::hash_source;
use crate::store::{Holdout, SOURCES_DIRECTORY, Store};
use crate::{CuratorError, Event, History, Inspector, NewRows};

/// A second input directory, whose files skip the statistical comparisons.
const APPROVED_DIRECTORY: &str = "approved";
const WITHDRAWN_DIRECTORY: &str = "withdrawn";
const PROCESSING_DIRECTORY: &str = "processing";
pub(crate) const ACCEPTED_DIRECTORY: &str = "accepted";
const REFUSED_DIRECTORY: &str = "refused";
const SUBDIRECTORIES: [&str; 5] = [
    APPROVED_DIRECTORY,
    PROCESSING_DIRECTORY,
    ACCEPTED_DIRECTORY,
    REFUSED_DIRECTORY,
    WITHDRAWN_DIRECTORY,
];
/// Leaves room for the prefix within the 255 bytes of a file name.
const MAX_NAME_LENGTH: usize = 200;

/// Where the labelled files are, and how to read them.
pub struct Intake {
    /// The directory into which new files are moved.
    pub input_directory: PathBuf,
    /// What decides whether they are accepted.
    pub inspector: Inspector,
}

/// Returns the number of refused files that nobody has approved or removed.
pub fn count_refused_files(input_directory: &Path) -> usize {
    list_names(&input_directory.join(REFUSED_DIRECTORY)).map_or(0, |names| names.len())
}

impl Intake {
    pub(crate) fn create_subdirectories(&self) -> Result<(), FileError> {
        list_names(&self.input_directory)?;
        Marker::create_directories(&self.input_directory)?;
        SUBDIRECTORIES
            .iter()
            .try_for_each(|name| create_private_directory(&self.input_directory.join(name)))
    }

    /// Accepts or refuses the file with the first name, and returns `None` if there is none.
    pub(crate) fn process_next_file(
        &self,
        store: &Store,
        schema_digest: Digest,
    ) -> Result<Option<Event>, CuratorError> {
        self.inspector.find_schema(schema_digest)?;
        self.create_subdirectories()?;
        self.archive_accepted_files(store)?;
        let Some(file_name) = self.claim_next_file()? else { return Ok(None) };
        let path = self.get_path(PROCESSING_DIRECTORY, &file_name);
        let is_approved =
            file_name.split_once('-').is_some_and(|(prefix, _)| prefix.ends_with(APPROVED_MARK));
        let history = store.lock_history()?;
        if history.list_withdrawn()?.values().any(|name| *name == file_name) {
            return Ok(None);
        }
        if self.has_withdrawal_marker(store, &file_name) {
            move_file(&path, &self.get_path(WITHDRAWN_DIRECTORY, &file_name))?;
            return Ok(None);
        }
        let result = self.inspector.inspect_file(&history, &path, schema_digest, is_approved)?;
        // After a restored genesis, the history can lack the rows of an uploaded file.
        let result = result.and_then(|rows| {
            let mut names = iterate_earlier_names(&file_name);
            match names.find(|name| Marker::Uploaded.has_file(&self.input_directory, name)) {
                Some(name) => Err(format!("its rows were uploaded as {name:?}")),
                None => Ok(rows),
            }
        });
        let NewRows { benchmark, repeated_row_count } = match result {
            Ok(rows) => rows,
            Err(message) => {
                move_file(&path, &self.get_path(REFUSED_DIRECTORY, &file_name))?;
                return Ok(Some(Event::Refused { file_name, message }));
            }
        };
        let (digest, row_count) = (benchmark.get_digest().into(), benchmark.get_row_count());
        let later_numbers = store.list_holdouts()?.into_iter().map(|h| h.sequence_number + 1);
        let sequence_number = later_numbers.max().unwrap_or(0);
        let holdout = Holdout {
            file_name,
            digest,
            schema_digest,
            sequence_number,
            announcement_round: 0,
            is_exposed: false,
        };
        let source_path = store.get_source_path(&holdout.file_name);
        remove_input(&source_path)?;
        copy_file(&path, &source_path)?;
        store.insert_holdout(&history, &holdout, &benchmark)?;
        self.archive_accepted_files(store)?;
        Ok(Some(Event::Accepted {
            file_name: holdout.file_name,
            digest,
            row_count,
            repeated_row_count,
        }))
    }

    /// Refuses each waiting file, because it may have been uploaded to the previous chain.
    pub(crate) fn refuse_waiting_files(&self, store: &Store) -> Result<Vec<Event>, CuratorError> {
        let (history, mut events) = (store.lock_history()?, Vec::new());
        for holdout in store.list_holdouts()? {
            if holdout.is_exposed
                || history.is_withdrawn(holdout.digest)
                || self.has_withdrawal_marker(store, &holdout.file_name)
            {
                continue;
            }
            match self.remove_holdout(store, &history, &holdout) {
                Err(CuratorError::MissingSource(file_name)) => {
                    store.remove_holdout(&history, &holdout)?;
                    events.push(Event::Retired { file_name, digest: holdout.digest });
                }
                result => result?,
            }
        }
        // A copy can have new modification times.
        while let Some(file_name) = self.claim_file_with_age(Duration::ZERO)? {
            self.move_if_present(&file_name, PROCESSING_DIRECTORY, REFUSED_DIRECTORY)?;
            let message =
                "the input directory may be from a backup, and nothing shows whether the \
                           previous chain has released this file. If it has not, move it back"
                    .to_owned();
            events.push(Event::Refused { file_name, message });
        }
        Ok(events)
    }

    /// Moves the files of stored holdouts out of `processing/`, and copies those that `store` lacks.
    pub(crate) fn archive_accepted_files(&self, store: &Store) -> Result<(), CuratorError> {
        for Holdout { file_name, .. } in store.list_holdouts()? {
            self.move_if_present(&file_name, PROCESSING_DIRECTORY, ACCEPTED_DIRECTORY)?;
            let path = self.get_path(ACCEPTED_DIRECTORY, &file_name);
            if !store.get_source_path(&file_name).exists() && path.exists() {
                copy_file(&path, &store.get_source_path(&file_name))?;
            }
        }
        Ok(())
    }

    /// Returns each file that `state_directory` has a copy of to `processing/`, so that it is read again.
    pub(crate) fn requeue_sources(&self, state_directory: &Path) -> Result<(), FileError> {
        let directory = state_directory.join(SOURCES_DIRECTORY);
        create_private_directory(&directory)?;
        self.create_subdirectories()?;
        list_names(&directory)?.iter().try_for_each(|name| self.requeue_source(&directory, name))
    }

    /// Removes the files that `store` lacks from `sources/`. Each is read again unless it was uploaded or
    /// withdrawn, because the database may be older than that directory.
    pub(crate) fn requeue_unlisted_sources(
        &self,
        store: &Store,
        state_directory: &Path,
    ) -> Result<(), CuratorError> {
        let (directory, holdouts) =
            (state_directory.join(SOURCES_DIRECTORY), store.list_holdouts()?);
        for file_name in list_names(&directory)? {
            if holdouts.iter().any(|holdout| holdout.file_name == file_name) {
                continue;
            }
            if !Marker::Uploaded.has_file(&self.input_directory, &file_name)
                && !self.has_withdrawal_marker(store, &file_name)
            {
                self.requeue_source(&directory, &file_name)?;
            }
            remove_input(&directory.join(file_name))?;
        }
        Ok(())
    }

    fn requeue_source(&self, sources_directory: &Path, file_name: &str) -> Result<(), FileError> {
        self.move_if_present(file_name, ACCEPTED_DIRECTORY, PROCESSING_DIRECTORY)?;
        let path = self.get_path(PROCESSING_DIRECTORY, file_name);
        if path.is_symlink() || !path.exists() {
            remove_input(&path)?;
            copy_file(&sources_directory.join(file_name), &path)?;
        }
        Ok(())
    }

    /// Removes the unreleased `holdout`, so that its file is read again.
    pub(crate) fn remove_holdout(
        &self,
        store: &Store,
        history: &History,
        holdout: &Holdout,
    ) -> Result<(), CuratorError> {
        let (file_name, source_path) =
            (&holdout.file_name, store.get_source_path(&holdout.file_name));
        self.create_subdirectories()?;
        self.move_if_present(file_name, ACCEPTED_DIRECTORY, PROCESSING_DIRECTORY)?;
        let path = self.get_path(PROCESSING_DIRECTORY, file_name);
        // The target of a link may have changed since the intake.
        if path.is_symlink() && source_path.exists() {
            remove_input(&path)?;
        }
        if !path.exists() {
            if !source_path.exists() {
                return Err(CuratorError::MissingSource(file_name.clone()));
            }
            copy_file(&source_path, &path)?;
        }
        store.remove_holdout(history, holdout)
    }

    /// The command writes a marker to the state directory if it cannot find the holdout's digest.
    fn has_withdrawal_marker(&self, store: &Store, file_name: &str) -> bool {
        let directories = [&*self.input_directory, store.get_state_directory()];
        directories.iter().any(|directory| Marker::Withdrawn.has_file(directory, file_name))
    }

    /// Moves the file of the next withdrawn holdout to `withdrawn/`, and removes the holdout. After a
    /// kill, the database may lack it while its file is in `processing/`.
    pub(crate) fn complete_next_withdrawal(
        &self,
        store: &Store,
    ) -> Result<Option<Event>, CuratorError> {
        let (history, holdouts) = (store.lock_history()?, store.list_holdouts()?);
        // A backup of the state directory lacks the later withdrawals.
        for holdout in &holdouts {
            if self.has_withdrawal_marker(store, &holdout.file_name)
                || self.get_path(WITHDRAWN_DIRECTORY, &holdout.file_name).exists()
            {
                history.mark_withdrawn(holdout.digest)?;
            }
        }
        let Some((digest, file_name)) = history.list_withdrawn()?.pop_first() else {
            return Ok(None);
        };
        let source_hash = hash_source(&store.get_source_path(&file_name), &file_name);
        history.insert_unrecorded(UnrecordedWithdrawal { digest, source_hash })?;
        self.create_subdirectories()?;
        Marker::Withdrawn.create_file(&self.input_directory, &file_name)?;
        for source in [ACCEPTED_DIRECTORY, PROCESSING_DIRECTORY] {
            self.move_if_present(&file_name, source, WITHDRAWN_DIRECTORY)?;
        }
        if let Some(holdout) = holdouts.iter().find(|holdout| holdout.digest == digest) {
            store.remove_holdout(&history, holdout)?;
        }
        history.complete_withdrawal(digest)?;
        Ok(Some(Event::Withdrawn { file_name, digest }))
    }

    /// Returns the name of a file in `processing/`, after moving a new one there if it is empty.
    pub(crate) fn claim_next_file(&self) -> Result<Option<String>, FileError> {
        self.claim_file_with_age(MIN_FILE_AGE)
    }

    /// Like [`Self::claim_next_file`], for the files that were last modified at least `min_age` ago.
    fn claim_file_with_age(&self, min_age: Duration) -> Result<Option<String>, FileError> {
        let find_in_subdirectory =
            |name: &str| find_first_file(&self.input_directory.join(name), &[], min_age);
        let get_name =
            |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if let Some(path) = find_in_subdirectory(PROCESSING_DIRECTORY)? {
            return Ok(Some(get_name(&path)));
        }
        let approved_path = find_in_subdirectory(APPROVED_DIRECTORY)?;
        let mark = if approved_path.is_some() { APPROVED_MARK } else { "" };
        let Some(path) =
            approved_path.or(find_first_file(&self.input_directory, &SUBDIRECTORIES, min_age)?)
        else {
            return Ok(None);
        };
        let name = get_name(&path);
        let suffix = &name[name.ceil_char_boundary(name.len().saturating_sub(MAX_NAME_LENGTH))..];
        let file_name = format!("{}{mark}-{suffix}", get_time_ms());
        move_new_input(&path, &self.get_path(PROCESSING_DIRECTORY, &file_name))?;
        Ok(Some(file_name))
    }

    fn move_if_present(
        &self,
        file_name: &str,
        source: &str,
        destination: &str,
    ) -> Result<(), FileError> {
        let path = self.get_path(source, file_name);
        if path.exists() || path.is_symlink() {
            move_file(&path, &self.get_path(destination, file_name))
        } else {
            Ok(())
        }
    }

    fn get_path(&self, subdirectory: &str, file_name: &str) -> PathBuf {
        self.input_directory.join(subdirectory).join(file_name)
    }
}
