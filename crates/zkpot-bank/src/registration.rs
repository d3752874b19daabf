//! Registers the model that holdout rounds will score, and finds it again.

use std::cmp::Reverse;

use zkpot_client::{TransactionKind, get_time_ms, remove_file};
use zkpot_files::lock_path;
use zkpot_ledger::{
    AdvanceRegistration, Body, Commitment, Digest, Header, Registration, Round, ScheduledBenchmark,
    Signer, Transaction,
};
use zkpot_model::PrivateModel;
use zkpot_train::ModelFile;

use crate::model_store::{ARCHIVE_SUFFIX, UNSENT_PREFIX, find_commitment, format_model_name};
use crate::send::sign_body;
use crate::{Bank, BankError, SendOptions, SendReport};

/// A registration with a receipt in the state directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SavedRegistration {
    pub round: Round,
    pub commitment: Commitment,
    /// Whether the bank's present key sent it. Whoever has an earlier key may have replaced it.
    pub has_current_key: bool,
}

impl Bank {
    /// Returns the name of the copy of this bank's agent's last model for a feature schema, and the name
    /// that earlier releases gave it. They are equal while the bank's id is unknown.
    pub(crate) fn format_schema_model_names(&self, schema_digest: Digest) -> [String; 2] {
        let suffix = self.session.find_own_bank_id().map(|id| format!("-bank-{id}"));
        [suffix.unwrap_or_default(), String::new()]
            .map(|suffix| format!("schema-{schema_digest}{suffix}.zkm"))
    }

    /// Stores a copy of the model, which a later round needs even if the file has been replaced by
    /// then, and registers its commitment.
    pub async fn register_model(
        &self,
        model_file: &ModelFile,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        self.models.unlock(&self.session)?;
        let report =
            options.run_synchronized(self, |_| self.send_registration(model_file, options)).await?;
        self.try_prune_state(&report).await;
        Ok(report)
    }

    /// Registers the model. If it is the open round's last registration, that one is sent again, so
    /// that repetitions do not use up the round's limit.
    pub(crate) async fn resend_or_register(
        &self,
        model_file: &ModelFile,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        let _guard = self.registration_lock.lock().await;
        let (transaction, is_new) = self.load_registration(model_file)?;
        if is_new {
            return self.send_new_registration(&transaction, model_file, options).await;
        }
        let report = options.send_transaction(&self.session, &transaction).await?;
        if !report.has_missed_deadline(&self.session) {
            return Ok(report);
        }
        self.send_registration(model_file, options).await
    }

    /// Returns the open round's last registration if it is of the model, or else stores a new one, and
    /// tells whether it is new. Processes that share the state directory so send the same one.
    fn load_registration(&self, model_file: &ModelFile) -> Result<(Transaction, bool), BankError> {
        let (round, send_log) = (self.session.get_next_round(), self.session.get_send_log());
        let commitment = self.compute_commitment(round, model_file.get_private_model())?;
        let _lock = self.acquire_lock("registrations")?;
        let stored = send_log.list_transactions(TransactionKind::Registration, round)?;
        let registrations = stored
            .iter()
            .filter_map(|sent| Some((sent.get_header().body.get_registration()?, sent)));
        if let Some((body, transaction)) =
            registrations.max_by_key(|(body, _)| body.sequence_number)
            && body.commitment == commitment
            && transaction.get_header().sender == self.session.get_key()?.get_public_key()
        {
            return Ok((transaction.clone(), false));
        }
        let transaction = self.sign_registration(round, model_file)?;
        send_log.stage_transaction(&transaction)?;
        Ok((transaction, true))
    }

    async fn send_registration(
        &self,
        model_file: &ModelFile,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        let transaction = self.sign_registration(self.session.get_next_round(), model_file)?;
        self.send_new_registration(&transaction, model_file, options).await
    }

    /// Also stores a copy of the model.
    fn sign_registration(
        &self,
        round: Round,
        model_file: &ModelFile,
    ) -> Result<Transaction, BankError> {
        let model = model_file.get_private_model();
        let is_advance = self.find_schema_round(round, model)? > round;
        self.check_model_size(round, model)?;
        let commitment = self.compute_commitment(round, model)?;
        self.store_model(commitment, model_file)?;
        let registration =
            Registration { sequence_number: self.choose_sequence_number(round)?, commitment };
        let advance =
            AdvanceRegistration { schema_digest: Digest(model.schema_digest), registration };
        let body = if is_advance {
            Body::AdvanceRegistration(advance)
        } else {
            Body::Registration(registration)
        };
        Ok(sign_body(&self.session, round, body)?)
    }

    async fn send_new_registration(
        &self,
        transaction: &Transaction,
        model_file: &ModelFile,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        let report = options.send_or_defer(&self.session, transaction).await?;
        if report.header.round > transaction.get_header().round
            && let Some(commitment) = find_commitment(&report.header)
        {
            // Only the age of the copy has kept another process from pruning it meanwhile.
            self.store_model(commitment, model_file)?;
        }
        Ok(report)
    }

    /// The clock orders registrations even after the state directory is lost, and the stored ones do
    /// so after the clock is set back. A refused one does not count, because its clock may have been wrong.
    fn choose_sequence_number(&self, round: Round) -> Result<u64, BankError> {
        let (send_log, kind) = (self.session.get_send_log(), TransactionKind::Registration);
        let mut number = None;
        let rounds = send_log.list_rounds(kind)?.into_iter().rev();
        // A registration that misses `round` is sent in the next one, and competes in no later one.
        for stored_round in rounds.filter(|stored_round| *stored_round <= round + 1) {
            for transaction in send_log.list_transactions(kind, stored_round)? {
                if let Some(body) = transaction.get_header().body.get_registration()
                    && send_log.may_be_recorded(transaction.get_header())?
                {
                    number = number.max(Some(body.sequence_number.saturating_add(1)));
                }
            }
            if stored_round < round && number.is_some() {
                break;
            }
        }
        Ok(get_time_ms().max(number.unwrap_or(0)))
    }

    /// Returns `round` if it has the feature schema of `model`, or else the first round of the next
    /// schema if that is the model's.
    pub fn find_schema_round(
        &self,
        round: Round,
        model: &PrivateModel,
    ) -> Result<Round, BankError> {
        let configuration = self.get_reader().get_configuration(round);
        let (expected, actual) =
            (configuration.get_schema_digest(round), Digest(model.schema_digest));
        match configuration.get_next_schema(round) {
            _ if actual == expected => Ok(round),
            Some(next) if next.schema_digest == actual => Ok(next.first_round),
            _ => Err(BankError::WrongSchema { expected, actual }),
        }
    }

    /// Stores a copy of the model, which is encrypted if the keyring has a passphrase.
    pub(crate) fn store_model(
        &self,
        commitment: Commitment,
        model_file: &ModelFile,
    ) -> Result<(), BankError> {
        let (models, name) = (self.open_models()?, format_model_name(commitment));
        let _lock = lock_path(models.get_path())?;
        models.write_file(&name, model_file)?;
        Ok(remove_file(&models.get_path().join(format!("{UNSENT_PREFIX}{name}")))?)
    }

    pub(crate) fn has_stored_model(&self, commitment: Commitment) -> bool {
        self.open_models()
            .is_ok_and(|models| models.get_path().join(format_model_name(commitment)).exists())
    }

    /// Reads a copy that [`Bank::store_model`] has stored, also if it has been archived since.
    pub(crate) fn load_model(&self, commitment: Commitment) -> Result<ModelFile, BankError> {
        let (models, name) = (self.open_models()?, format_model_name(commitment));
        let read_archived =
            |error| models.read_file(&format!("{name}{ARCHIVE_SUFFIX}")).or(Err(error));
        Ok(models.read_file(&name).or_else(read_archived)?)
    }

    /// Returns the registration that stands at the end of `last_round`,
    /// among those from this state directory for that round's feature schema. It is `None` also if it
    /// depends on an unanswered registration before the trusted checkpoint, whose record is unreadable.
    pub(crate) async fn find_registration(
        &self,
        last_round: Round,
    ) -> Result<Option<SavedRegistration>, BankError> {
        let (send_log, key) =
            (self.session.get_send_log(), self.session.get_key()?.get_public_key());
        let rounds = send_log.list_rounds(TransactionKind::Registration)?;
        let configuration = self.get_reader().get_configuration(last_round);
        let is_for_last_round = |header: &Header| {
            let changes = configuration.schema_changes.iter();
            let later_rounds = header.round + 1..=last_round;
            let adopted = changes.filter(|change| later_rounds.contains(&change.first_round));
            let advance_schema = match &header.body {
                Body::AdvanceRegistration(body) => Some(body.schema_digest),
                _ => None,
            };
            adopted.map(|change| change.schema_digest).eq(advance_schema)
        };
        let readable_rounds = self.get_reader().get_chain().get_trusted().activation_round
            ..self.session.get_next_round();
        for round in rounds.into_iter().rev().filter(|round| *round <= last_round) {
            let mut saved = Vec::new();
            for transaction in send_log.list_transactions(TransactionKind::Registration, round)? {
                let header = transaction.get_header();
                if send_log.is_unanswered(header)? && readable_rounds.contains(&round) {
                    send_log.settle_transaction(header).await?;
                }
                // The receipt was verified when it was stored, and may precede the trusted checkpoint.
                let is_saved = send_log.has_receipt_file(header)?;
                if let Some(body) = header.body.get_registration()
                    && is_for_last_round(header)
                    && (is_saved
                        || (round < readable_rounds.start && send_log.is_unanswered(header)?))
                {
                    let (commitment, has_current_key) = (body.commitment, header.sender == key);
                    let registration = is_saved.then_some(SavedRegistration {
                        round,
                        commitment,
                        has_current_key,
                    });
                    saved.push((body.sequence_number, Reverse(header.compute_id()), registration));
                }
            }
            if let Some((_, _, registration)) = saved.into_iter().max() {
                return Ok(registration);
            }
        }
        Ok(None)
    }

    /// Returns the commitments in the stored transactions of `kind` in `round`.
    pub(crate) fn list_commitments(
        &self,
        kind: TransactionKind,
        round: Round,
    ) -> Result<Vec<Commitment>, BankError> {
        let transactions = self.session.get_send_log().list_transactions(kind, round)?;
        Ok(transactions.iter().map(Transaction::get_header).filter_map(find_commitment).collect())
    }

    /// Returns the commitments of `kind` in the last round up to the open one that has any, and in the
    /// next round. A file for a later round was sent too early, and says nothing about the last model.
    pub(crate) fn list_last_commitments(
        &self,
        kind: TransactionKind,
    ) -> Result<Vec<Commitment>, BankError> {
        let (open_round, rounds) =
            (self.session.get_next_round(), self.session.get_send_log().list_rounds(kind)?);
        let mut commitments = self.list_commitments(kind, open_round + 1)?;
        let later_count = commitments.len();
        // A round may have only the transactions of another chain.
        for round in rounds.into_iter().rev().filter(|round| *round <= open_round) {
            commitments.extend(self.list_commitments(kind, round)?);
            if commitments.len() > later_count {
                break;
            }
        }
        Ok(commitments)
    }

    /// Returns the first holdout benchmark whose cut-off is in `round` or later.
    pub fn find_next_holdout(&self, round: Round) -> Option<ScheduledBenchmark> {
        let chain = self.session.get_reader().get_chain();
        chain
            .get_newest()
            .schedule
            .iter()
            .copied()
            .find(|entry| entry.get_cutoff_round() >= Some(round))
    }
}
