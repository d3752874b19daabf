//! Removes the secret copies of models that no round can admit any more, and the proofs of old
//! submissions, which the ledger holds. Receipts and registrations stay.
//!
//! A fork can restore any earlier registration, and nothing can recompute a model's blinding. So the
//! copy of a model that was registered is archived instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, io};

use tokio::task::spawn_blocking;
use zkpot_client::{ReadError, TransactionKind, remove_file};
use zkpot_files::{attach_path, lock_path};
use zkpot_ledger::{ACTIVATION_DELAY, RecordHeader, Round};

use crate::model_store::{ARCHIVE_SUFFIX, UNSENT_PREFIX, format_model_name};
use crate::receipt_archive::archive_receipts;
use crate::{Bank, BankError, OutcomeName, SendReport};

/// The rounds for which a submission's file is kept after its round.
const KEPT_ROUND_COUNT: Round = 16;
/// The fewest rounds in one archive of a hosted bank's receipts.
const ARCHIVED_ROUND_COUNT: usize = 48;
/// How long pruning may delay the result of a command.
const PRUNE_TIMEOUT: Duration = Duration::from_secs(2);

/// The modification times of models' copies, by file name.
type Copies = BTreeMap<String, SystemTime>;

/// The names of copies, by what this bank has sent from this directory on this chain.
struct ModelUsage {
    /// They are in no transaction. Another chain may share the directory.
    foreign: BTreeSet<String>,
    /// They were only submitted to public benchmarks.
    unregistered: BTreeSet<String>,
}

impl Bank {
    /// Removes what no later round needs from the state directory, in at most two seconds. The next call
    /// makes up for a failure. The clock may be ahead, so only a saved `report` shows that a round opened.
    pub async fn try_prune_state(&self, report: &SendReport) {
        let opened_round = report.header.round.min(self.get_reader().get_open_round());
        let round = opened_round.saturating_sub(ACTIVATION_DELAY);
        if round > 0 && report.outcome == OutcomeName::Saved {
            let _ = tokio::time::timeout(PRUNE_TIMEOUT, self.prune_state(round)).await;
        }
    }

    /// Removes what no round after `final_round` needs.
    pub(crate) async fn prune_state(&self, final_round: Round) -> Result<(), BankError> {
        let mut copies = self.list_models_before(final_round)?;
        let unsent =
            Copies::from_iter(copies.extract_if(.., |name, _| name.starts_with(UNSENT_PREFIX)));
        let mut unregistered = BTreeSet::new();
        // The last copy is kept in any case, which spares a bank with one model the read.
        if copies.len() > 1 {
            unregistered = self.retain_obsolete_models(&mut copies, final_round).await?;
        } else {
            copies.clear();
        }
        let bank = self.clone();
        let removal = spawn_blocking(move || {
            bank.remove_models(unsent, |_| false)?;
            bank.remove_models(copies, |name| !unregistered.contains(name))?;
            bank.remove_proofs(final_round.saturating_sub(KEPT_ROUND_COUNT))
        });
        removal.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }

    /// Reduces `copies` to those that neither this directory nor the ledger needs after `final_round`.
    /// Returns [`ModelUsage::unregistered`].
    async fn retain_obsolete_models(
        &self,
        copies: &mut Copies,
        final_round: Round,
    ) -> Result<BTreeSet<String>, BankError> {
        let reader = self.get_reader();
        let needed =
            self.list_needed_models(&reader.fetch_header(final_round).await?.header).await?;
        copies.retain(|name, _| !needed.contains(name));
        let ModelUsage { foreign, unregistered } =
            self.classify_models(copies.keys().cloned().collect())?;
        copies.retain(|name, _| !foreign.contains(name));
        if copies.is_empty() {
            return Ok(unregistered);
        }
        // This directory may be old, restored or one of several, so only the ledger can tell.
        let bank_id =
            self.get_id(self.session.get_next_round()).or_else(|_| self.get_id(final_round))?;
        let _permit = self.shared.acquire_background_read_permit().await;
        match reader.fetch_admissible_commitments(final_round, bank_id).await {
            // Validators report a round at slightly different times. The next call asks again.
            Err(ReadError::Absent { .. } | ReadError::Unconfirmed { .. }) => copies.clear(),
            commitments => {
                for commitment in commitments? {
                    copies.remove(&format_model_name(commitment));
                }
            }
        }
        Ok(unregistered)
    }

    /// Returns the copies that were last written before `round` opened. A newer one may belong to a
    /// transaction that another process is about to store.
    pub(crate) fn list_models_before(&self, round: Round) -> Result<Copies, BankError> {
        let opening_ms =
            self.get_reader().get_configuration(round).timing.get_deadline_ms(round - 1);
        let (directory, mut copies) = (self.open_models()?.get_path().to_owned(), Copies::new());
        Ok(attach_path(&directory, || {
            for entry in ignore_absence(fs::read_dir(&directory))?.into_iter().flatten() {
                let entry = entry?;
                if let Some(metadata) = ignore_absence(entry.metadata())?
                    && metadata.modified()? < UNIX_EPOCH + Duration::from_millis(opening_ms)
                    && let Ok(name) = entry.file_name().into_string()
                    && name.ends_with(".zkm")
                {
                    copies.insert(name, metadata.modified()?);
                }
            }
            Ok(copies)
        })?)
    }

    /// Returns the names of the copies that a round after that of `header` may need. A holdout that
    /// neither `header` nor the configuration names yet will have a later cut-off.
    async fn list_needed_models(
        &self,
        header: &RecordHeader,
    ) -> Result<BTreeSet<String>, BankError> {
        let (chain, round) = (self.get_reader().get_chain(), header.round);
        let configuration = chain.get_newest();
        let mut benchmarks = configuration.get_benchmarks_from(round).to_vec();
        benchmarks.extend(header.benchmark);
        let rolling = header.upcoming.iter().flat_map(|upcoming| &upcoming.holdouts.0);
        benchmarks.extend(rolling.map(|holdout| holdout.to_scheduled()));
        let schema_rounds = configuration.schema_changes.iter().map(|change| change.first_round);
        let deciding_rounds = (benchmarks.iter())
            .map(|benchmark| {
                benchmark.get_cutoff_round().unwrap_or(benchmark.first_round.max(round))
            })
            .chain(schema_rounds.filter(|first_round| *first_round > round))
            .chain([round]);

        let (mut names, mut commitments) = (BTreeSet::new(), Vec::new());
        for round in BTreeSet::from_iter(deciding_rounds) {
            names.extend(self.format_schema_model_names(configuration.get_schema_digest(round)));
            commitments.extend(self.find_registration(round).await?.map(|saved| saved.commitment));
        }
        for kind in [TransactionKind::Registration, TransactionKind::Submission] {
            let rounds = self.session.get_send_log().list_rounds(kind)?;
            for later in rounds.into_iter().filter(|later| *later > round) {
                commitments.extend(self.list_commitments(kind, later)?);
            }
        }
        // The last submission also names the seed that a second run reuses.
        commitments.extend(self.list_last_commitments(TransactionKind::Submission)?);
        names.extend(commitments.into_iter().map(format_model_name));
        Ok(names)
    }

    fn classify_models(&self, mut names: BTreeSet<String>) -> Result<ModelUsage, BankError> {
        let (send_log, mut unregistered) = (self.session.get_send_log(), BTreeSet::new());
        let configuration = self.get_reader().get_chain().get_newest().clone();
        let schemas = configuration.schema_changes.iter().map(|change| change.schema_digest);
        for schema_digest in schemas.chain([configuration.schema_digest]) {
            for name in self.format_schema_model_names(schema_digest) {
                names.remove(&name);
            }
        }
        for kind in [TransactionKind::Registration, TransactionKind::Submission] {
            for round in send_log.list_rounds(kind)?.into_iter().rev() {
                if names.is_empty() {
                    break;
                }
                for transaction in send_log.list_transactions(kind, round)? {
                    let header = transaction.get_header();
                    if let Some(body) = header.body.get_registration() {
                        names.remove(&format_model_name(body.commitment));
                    } else if let Some(body) = header.get_submission()
                        && let Some(name) = names.take(&format_model_name(body.commitment))
                        && body.cutoff_record_hash.is_none()
                    {
                        unregistered.insert(name);
                    }
                }
            }
        }
        Ok(ModelUsage { foreign: names, unregistered })
    }

    /// Removes or archives those of `copies` that have not been written again since they were listed.
    fn remove_models(
        &self,
        copies: Copies,
        is_archived: impl Fn(&str) -> bool,
    ) -> Result<(), BankError> {
        let directory = self.open_models()?.get_path().to_owned();
        for (name, listed_time) in copies {
            let (_lock, path) = (lock_path(&directory)?, directory.join(&name));
            if fs::metadata(&path).and_then(|file| file.modified()).ok() != Some(listed_time) {
                continue;
            }
            if is_archived(&name) {
                let archive_path = directory.join(name + ARCHIVE_SUFFIX);
                attach_path(&path, || Ok(fs::rename(&path, archive_path)?))?;
            } else {
                remove_file(&path)?;
            }
        }
        Ok(())
    }

    /// Removes the files of the submissions up to `last_round` whose outcome is known.
    fn remove_proofs(&self, last_round: Round) -> Result<(), BankError> {
        let (send_log, kind) = (self.session.get_send_log(), TransactionKind::Submission);
        let rounds = self.pruned_round.load(Ordering::Relaxed) + 1..=last_round;
        for round in send_log.list_rounds(kind)?.into_iter().filter(|round| rounds.contains(round))
        {
            for transaction in send_log.list_transactions(kind, round)? {
                if !send_log.is_unanswered(transaction.get_header())? {
                    remove_file(&send_log.get_transaction_path(transaction.get_header()))?;
                }
            }
        }
        self.pruned_round.fetch_max(last_round, Ordering::Relaxed);
        if let Some(id) = self.session.find_own_bank_id().filter(|_| self.shared.is_processor) {
            let path = self.session.get_bank_directories().get_chain_path(Some(id), "submissions");
            // The counts differ, so that the banks do not all write in one round.
            let round_count = ARCHIVED_ROUND_COUNT + id as usize % ARCHIVED_ROUND_COUNT;
            archive_receipts(&path, last_round, round_count)?;
        }
        Ok(())
    }
}

/// Turns the absence of a file, which a concurrent process may have removed, into `None`.
fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use zkpot_train::SyntheticPopulation;

    use super::*;
    use crate::commitment_cache::mock::MockCluster;

    #[tokio::test]
    async fn keeps_a_copy_that_is_stored_again_between_its_listing_and_its_removal() {
        let population = SyntheticPopulation::new(1, 4).unwrap();
        let (cluster, directory) = (MockCluster::start(1).await, tempfile::tempdir().unwrap());
        cluster.open_session(&directory);
        let bank = Bank::open(&directory.path().join("bank.toml")).unwrap();
        let [stored_again, obsolete] = [0, 1].map(|index| {
            let file = population.train_bank_model(index, &[], 0).unwrap();
            let commitment = bank.compute_commitment(1, file.get_private_model()).unwrap();
            bank.store_model(commitment, &file).unwrap();
            let model_directory = bank.open_models().unwrap().get_path().to_owned();
            let copy = fs::File::open(model_directory.join(format_model_name(commitment)));
            copy.unwrap().set_modified(UNIX_EPOCH).unwrap();
            (commitment, file)
        });
        let copies = bank.list_models_before(1).unwrap();
        assert_eq!(copies.len(), 2);
        bank.store_model(stored_again.0, &stored_again.1).unwrap();
        bank.remove_models(copies, |_| false).unwrap();
        assert!(bank.has_stored_model(stored_again.0));
        assert!(!bank.has_stored_model(obsolete.0));
    }
}
