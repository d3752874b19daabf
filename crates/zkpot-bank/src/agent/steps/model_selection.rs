//! Chooses the model that a round admits, and keeps the last one for each feature schema.

use std::sync::Arc;

use zkpot_client::TransactionKind;
use zkpot_files::list_directory;
use zkpot_ledger::{Digest, Round, RoundBenchmark};
use zkpot_model::PrivateModel;
use zkpot_train::ModelFile;

use super::StepContext;
use crate::BankError;
use crate::model_store::format_model_name;
use crate::next_step::{AdmittedModel, NextStep};
use crate::participation::Plan;

impl StepContext {
    /// Returns the benchmark and the model of the submission in `plan`, if it has one.
    pub(super) fn select_model(
        &self,
        &Plan { step, inputs, benchmark }: &Plan,
    ) -> Result<Option<(RoundBenchmark, PrivateModel)>, BankError> {
        self.store_schema_model()?;
        let (NextStep::Submit(commitment), Some(benchmark)) = (step, benchmark) else {
            return Ok(None);
        };
        let model = match inputs.admitted_model {
            Some(AdmittedModel::Registered { cutoff_round, .. })
                if commitment != inputs.commitment =>
            {
                let load_model =
                    || self.bank.load_model(commitment).map(ModelFile::into_private_model);
                let model =
                    self.bank.commitments.find_model(commitment).map_or_else(load_model, Ok);
                model.map_err(|cause| {
                    let cause = Box::new(cause);
                    BankError::RegisteredModelMissing { commitment, cutoff_round, cause }
                })?
            }
            Some(AdmittedModel::Registered { .. }) => {
                // It was registered from another directory, and the holdout may outlast the file.
                if !self.bank.has_stored_model(commitment) {
                    self.bank.store_model(commitment, &self.model_file)?;
                }
                self.model_file.get_private_model().clone()
            }
            _ => self.select_schema_model(inputs.round, benchmark)?,
        };
        Ok(Some((benchmark, model)))
    }

    /// Returns the last model for the schema of `benchmark`. The file may be replaced with a model
    /// for the next schema while rounds still need this one.
    fn select_schema_model(
        &self,
        round: Round,
        benchmark: RoundBenchmark,
    ) -> Result<PrivateModel, BankError> {
        let (reader, model) = (self.bank.get_reader(), self.model_file.get_private_model());
        let schema_digest =
            reader.get_configuration(round).get_benchmark_schema(&benchmark.scheduled);
        if model.schema_digest == schema_digest.0 {
            return Ok(model.clone());
        }
        let stored = self.find_schema_model(schema_digest).ok_or(BankError::WrongSchema {
            expected: schema_digest,
            actual: model.schema_digest.into(),
        })?;
        Ok(stored.get_private_model().clone())
    }

    pub(super) fn find_schema_model(&self, schema_digest: Digest) -> Option<Arc<ModelFile>> {
        let mut models = self.schema_models.lock().expect("the lock is never held across a panic");
        let load_model = || self.load_schema_model(schema_digest).map(Arc::new);
        let stored = models.get(&schema_digest).cloned().or_else(load_model)?;
        Some(Arc::clone(models.entry(schema_digest).or_insert(stored)))
    }

    /// Reads the agent's last model for `schema_digest`, or else the last one that was registered, or
    /// else the newest copy, which a previous chain may have registered.
    fn load_schema_model(&self, schema_digest: Digest) -> Option<ModelFile> {
        let (bank, kind) = (&self.bank, TransactionKind::Registration);
        let registered = (bank.session.get_send_log().list_rounds(kind).ok()?.into_iter().rev())
            .flat_map(|round| bank.list_commitments(kind, round).unwrap_or_default())
            .map(format_model_name);
        let models = bank.open_models().ok()?;
        let mut paths = list_directory(models.get_path()).ok()?;
        paths.sort_by_cached_key(|path| path.metadata().and_then(|file| file.modified()).ok());
        let others =
            paths.iter().rev().filter_map(|path| Some(path.file_name()?.to_str()?.to_owned()));
        let names = bank.format_schema_model_names(schema_digest).into_iter();
        (names.chain(registered).chain(others))
            .filter_map(|name| models.read_file::<ModelFile>(&name).ok())
            .find(|file| file.get_private_model().schema_digest == schema_digest.0)
    }

    /// Stores the model as the last one for its schema.
    fn store_schema_model(&self) -> Result<(), BankError> {
        let model = self.model_file.get_private_model();
        let schema_digest = Digest(model.schema_digest);
        let configuration = Arc::clone(self.bank.get_reader().get_chain().get_newest());
        let is_known_schema = schema_digest == configuration.schema_digest
            || configuration
                .schema_changes
                .iter()
                .any(|change| change.schema_digest == schema_digest);
        let mut models = self.schema_models.lock().expect("the lock is never held across a panic");
        if !models.get(&schema_digest).is_some_and(|stored| Arc::ptr_eq(stored, &self.model_file))
            && is_known_schema
        {
            let names = self.bank.format_schema_model_names(schema_digest);
            // A holdout may admit the previous model, so only pruning may delete its last copy.
            let copies = self.bank.open_models()?;
            if let Some(previous) =
                names.iter().find_map(|name| copies.read_file::<ModelFile>(name).ok())
                && previous.get_private_model() != model
            {
                let round = self.bank.session.get_next_round();
                let commitment =
                    self.bank.compute_commitment(round, previous.get_private_model())?;
                self.bank.store_model(commitment, &previous)?;
            }
            copies.write_file(&names[0], &*self.model_file)?;
            models.insert(schema_digest, Arc::clone(&self.model_file));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zkpot_train::SyntheticPopulation;

    use super::*;
    use crate::Bank;
    use crate::agent::bank_files::VersionedPath;
    use crate::commitment_cache::mock::MockCluster;
    use crate::next_step::{Goal, PlanInputs};

    #[tokio::test]
    async fn selects_a_known_registered_model_without_decoding_its_copy() {
        let population = SyntheticPopulation::new(1, 4).unwrap();
        let [old, new] = [0, 1].map(|index| population.train_bank_model(index, &[], 0).unwrap());
        let (cluster, directory) = (MockCluster::start(1).await, tempfile::tempdir().unwrap());
        cluster.open_session(&directory);
        let bank = Bank::open(&directory.path().join("bank.toml")).unwrap();
        // The state directory has no copy, so only the cache can supply the registered model.
        let [commitment, new_commitment] =
            [&old, &new].map(|file| bank.compute_commitment(1, file.get_private_model()).unwrap());
        let context = StepContext::new(bank, new, VersionedPath::read_version(directory.path()));
        let inputs = PlanInputs {
            goal: Goal::EnterRound,
            round: 3,
            commitment: new_commitment,
            refused_cutoff_round: None,
            admitted_model: Some(AdmittedModel::Registered { cutoff_round: 1, commitment }),
            registration: None,
        };
        let scheduled = cluster.genesis.schedule[0];
        let benchmark = Some(RoundBenchmark { scheduled, cutoff_record_hash: None });
        let plan = Plan { step: NextStep::Submit(commitment), inputs, benchmark };
        let (_, model) = context.select_model(&plan).unwrap().unwrap();
        assert!(model == *old.get_private_model());
    }
}
