//! The native part of `zkpot.Bank`.

use std::path::PathBuf;
use std::time::Duration;

use jiff::tz::TimeZone;
use pyo3::prelude::*;
use zkpot_audit::treasury::{ReportKind, write_report};
use zkpot_bank::creation::ScoringRows;
use zkpot_bank::{
    AccountScope, BankError, ModelRefusal, ProgressEvent, ReceiptReport, RoundRange, SendOptions,
    SendReport, VerifiedReceipt, build_leaderboard, confirm_receipt, fetch_benchmark,
    fetch_current_benchmark, fetch_next_schema_benchmark, fetch_record_if_final,
};
use zkpot_client::{LedgerReader, SessionError, StoredReceipt};
use zkpot_files::FileFormat;
use zkpot_ledger::{Round, Transaction};

use crate::benchmark::Benchmark;
use crate::errors::{Error, ErrorKind};
use crate::execution::{
    LogLevel, Logger, resume_async, run_async, run_blocking, run_blocking_with_timeout,
};
use crate::model::Model;
use crate::secrets::create_keyring;
use crate::to_json;

#[pyclass(frozen, module = "zkpot._native")]
pub struct Bank {
    bank: zkpot_bank::Bank,
    options: SendOptions,
}

#[pymethods]
impl Bank {
    #[new]
    fn new(
        py: Python,
        config: PathBuf,
        passphrase: Option<String>,
        retry_seconds: u32,
    ) -> PyResult<Self> {
        let retry_timeout = Some(Duration::from_secs(retry_seconds.into()));
        let options = SendOptions { retry_timeout };
        // The files that it names must stay the same after a change of the working directory.
        let config = std::path::absolute(config).map_err(Error::from_input)?;
        run_blocking(py, move || {
            Ok(Self {
                bank: zkpot_bank::Bank::open_with_keyring(&config, create_keyring(passphrase)?)?,
                options,
            })
        })
    }

    fn fetch_benchmark(
        &self,
        py: Python,
        round: Option<Round>,
        next_schema: bool,
    ) -> PyResult<Benchmark> {
        let bank = self.bank.clone();
        run_async(py, None, |logger| async move {
            let session = bank.get_session();
            let outage = match session.confirm_configuration().await {
                Err(SessionError::Read(error)) => Some(error),
                result => result.map(|()| None)?,
            };
            let result = match round {
                Some(round) => fetch_benchmark(session, round).await,
                None if next_schema => fetch_next_schema_benchmark(session).await,
                None => fetch_current_benchmark(session).await.map(|(_, benchmark)| benchmark),
            };
            let benchmark = match (result, outage) {
                (Ok(benchmark), Some(error)) => {
                    let message = format!("the known configuration may be outdated: {error}");
                    logger.log_message(LogLevel::Warning, message);
                    benchmark
                }
                (
                    Err(
                        BankError::NoBenchmark(_)
                        | BankError::NoNextSchema
                        | BankError::NoSchemaBenchmark(_),
                    ),
                    Some(error),
                ) => return Err(error.into()),
                (result, _) => result?,
            };
            Ok(Benchmark(ScoringRows { benchmark, original_values: None }.into()))
        })
    }

    fn fetch_metric(&self, py: Python) -> PyResult<String> {
        let bank = self.bank.clone();
        run_async(py, None, |_| async move {
            bank.get_session().confirm_configuration().await?;
            let configuration =
                bank.get_reader().get_configuration(bank.get_session().get_next_round());
            Ok(configuration.reward_rule.metric.to_string())
        })
    }

    /// Returns `model` with the seed that `submit` and `register` use for it.
    fn reuse_model(&self, py: Python, model: &Model, timeout: Option<f64>) -> PyResult<Model> {
        let bank = self.bank.clone();
        run_async(
            py,
            timeout,
            |_| async move { Ok(bank.learn_id(&SendOptions::default()).await?) },
        )?;
        let (bank, model_file) = (self.bank.clone(), model.share_with(&self.bank)?);
        let (model, is_seed_new) = (model.clone(), model.is_seed_new());
        // Another process can hold a lock for any time.
        let selected = run_blocking_with_timeout(py, timeout, move || match is_seed_new {
            true => Ok(bank.reuse_stored_model(&model_file)?),
            false => Ok(bank.reuse_sent_model(&model_file)?),
        })?;
        run_blocking(py, move || model.replace_file(selected))
    }

    /// `reuse_model` has used `elapsed_seconds` of the `timeout`.
    fn submit(
        &self,
        py: Python,
        model: &Model,
        timeout: Option<f64>,
        elapsed_seconds: f64,
    ) -> PyResult<String> {
        let model_file = model.share_with(&self.bank)?;
        self.send_transaction(py, timeout, elapsed_seconds, |bank, options| async move {
            bank.register_and_submit(&model_file, &options).await
        })
    }

    fn register(&self, py: Python, model: &Model) -> PyResult<String> {
        let model_file = model.share_with(&self.bank)?;
        self.send_transaction(py, None, 0.0, |bank, options| async move {
            bank.register_once(&model_file, &options).await
        })
    }

    fn resend(&self, py: Python, path: PathBuf, timeout: Option<f64>) -> PyResult<String> {
        self.send_transaction(py, timeout, 0.0, |bank, options| async move {
            bank.resend_transaction(&Transaction::read_file(&path)?, &options).await
        })
    }

    fn verify_receipt(&self, py: Python, path: PathBuf, timeout: Option<f64>) -> PyResult<String> {
        let bank = self.bank.clone();
        run_async(py, timeout, |_| async move {
            let StoredReceipt(proof) = StoredReceipt::read_file(&path)?;
            Ok(to_json(&VerifiedReceipt::verify(bank.get_session(), &proof).await?))
        })
    }

    fn explain_receipt(
        &self,
        py: Python,
        path: PathBuf,
        wait: bool,
        timeout: Option<f64>,
    ) -> PyResult<String> {
        let bank = self.bank.clone();
        run_async(py, timeout, |logger| async move {
            let (StoredReceipt(proof), reader) =
                (StoredReceipt::read_file(&path)?, bank.get_reader());
            bank.try_synchronize().await?;
            if wait {
                reader
                    .wait_for_round(confirm_receipt(bank.get_session(), &proof).await?.round)
                    .await?;
            }
            let report = ReceiptReport::explain_receipt(bank.get_session(), &proof).await?;
            warn_if_provisional(reader, &logger);
            Ok(to_json(&report))
        })
    }

    /// Returns the round and its rows.
    fn fetch_leaderboard(
        &self,
        py: Python,
        round: Option<Round>,
        wait: bool,
        timeout: Option<f64>,
    ) -> PyResult<(Round, String)> {
        let bank = self.bank.clone();
        run_async(py, timeout, |logger| async move {
            bank.try_synchronize().await?;
            let reader = bank.get_reader();
            let round = match round {
                Some(round) => round,
                None if wait => bank.get_session().get_next_round(),
                None => fetch_final_round(reader, &logger).await?.max(1),
            };
            if wait {
                reader.wait_for_round(round).await?;
            }
            let final_record = fetch_record_if_final(reader, round).await?.ok_or_else(|| {
                Error::new(ErrorKind::NotFinal, format!("round {round} is not final yet"))
            })?;
            let configuration = reader.fetch_configuration(round).await?;
            warn_if_provisional(reader, &logger);
            Ok((round, to_json(&build_leaderboard(&configuration, &final_record.record))))
        })
    }

    /// Returns the CSV of `zkpot ledger statement`. Each pair is a first and a last bound.
    fn fetch_statement(
        &self,
        py: Python,
        rounds: (Option<Round>, Option<Round>),
        dates: (Option<String>, Option<String>),
        time_zone: &str,
        bank_name: Option<String>,
    ) -> PyResult<Vec<u8>> {
        let parse_date = |text: Option<String>| {
            text.map(|text| text.parse()).transpose().map_err(Error::from_input)
        };
        let range = RoundRange {
            first_round: rounds.0,
            last_round: rounds.1,
            first_date: parse_date(dates.0)?,
            last_date: parse_date(dates.1)?,
            time_zone: Some(TimeZone::get(time_zone).map_err(Error::from_input)?),
        };
        let bank = self.bank.clone();
        run_async(py, None, |logger| async move {
            let (session, reader, mut csv) = (bank.get_session(), bank.get_reader(), Vec::new());
            session.synchronize().await?;
            let final_round = fetch_final_round(reader, &logger).await?;
            let rounds =
                range.select_final_rounds(reader.get_configuration(1).timing, final_round)?;
            let AccountScope { rounds, bank_id } =
                AccountScope::new(session, rounds, bank_name.as_deref())?;
            write_report(reader, ReportKind::Statement, rounds, bank_id, &mut csv, drop).await?;
            Ok(csv)
        })
    }
}

impl Bank {
    /// Returns the report of `send` in the JSON of `zkpot submit`, also after a refusal.
    fn send_transaction<F: Future<Output = Result<SendReport, BankError>> + Send + 'static>(
        &self,
        py: Python,
        timeout: Option<f64>,
        elapsed_seconds: f64,
        send: impl FnOnce(zkpot_bank::Bank, SendOptions) -> F,
    ) -> PyResult<String> {
        resume_async(py, timeout, elapsed_seconds, |logger| {
            let bank = self.bank.clone().with_progress(move |progress| {
                // Python shows a warning by default, and this wait can take an hour.
                let is_waiting = matches!(progress, ProgressEvent::AwaitingHoldout { .. });
                logger.log_message(
                    if is_waiting { LogLevel::Warning } else { LogLevel::Info },
                    progress,
                );
            });
            let sending = send(bank.clone(), self.options.clone());
            async move {
                let report = match sending.await {
                    Ok(report) => to_json(&report),
                    Err(error) if error.is_benchmark_unavailable() => {
                        return Err(Error::new(ErrorKind::NoBenchmark, error));
                    }
                    Err(error) => to_json(&ModelRefusal::from_error(&error).ok_or(error)?),
                };
                bank.get_submitter().wait_for_deliveries().await;
                Ok(report)
            }
        })
    }
}

async fn fetch_final_round(reader: &LedgerReader, logger: &Logger) -> Result<Round, Error> {
    let read = reader.fetch_final_round().await?.require_confirmation()?;
    if !read.has_quorum() {
        logger.log_message(LogLevel::Warning, "no quorum answered, so later rounds may be final");
    }
    Ok(read.value)
}

fn warn_if_provisional(reader: &LedgerReader, logger: &Logger) {
    if reader.is_newest_record_provisional() {
        logger.log_message(
            LogLevel::Warning,
            "too few validators answered to confirm the latest record",
        );
    }
}
