//! The native part of `zkpot.Membership`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pyo3::prelude::*;
use zkpot_bank::SendOptions;
use zkpot_client::Session;
use zkpot_governance::{
    BankEditError, BankFilter, BankListing, BankOperation, BankRequest, BankRow, EditSender,
    read_bank_rows,
};

use crate::errors::Error;
use crate::execution::{LogLevel, run_async, run_blocking};
use crate::secrets::create_keyring;
use crate::to_json;

/// A CSV file, or each bank's name, public key, recovery key, delegate and group.
#[derive(FromPyObject)]
enum RowSource {
    File(PathBuf),
    Cells(Vec<[String; 5]>),
}

#[pyclass(frozen, module = "zkpot._native")]
pub struct Membership {
    session: Arc<Session>,
    options: SendOptions,
}

#[pymethods]
impl Membership {
    #[new]
    fn new(
        py: Python,
        config: PathBuf,
        key: Option<PathBuf>,
        passphrase: Option<String>,
        retry_seconds: u32,
    ) -> PyResult<Self> {
        let options =
            SendOptions { retry_timeout: Some(Duration::from_secs(retry_seconds.into())) };
        let config = std::path::absolute(config).map_err(Error::from_input)?;
        run_blocking(py, move || {
            let keyring = create_keyring(passphrase)?;
            let session = match key {
                Some(key) => Session::open_with_key(&config, key.into(), keyring)?,
                None => Session::open_with_keyring(&config, keyring)?,
            };
            Ok(Self { session: session.into(), options })
        })
    }

    /// Returns the JSON of `zkpot member list`.
    fn fetch_banks(&self, py: Python) -> PyResult<String> {
        let session = Arc::clone(&self.session);
        run_async(py, None, |_| async move {
            session.confirm_configuration().await?;
            Ok(to_json(&BankListing::new(&session, &BankFilter::default())))
        })
    }

    fn edit_banks(
        &self,
        py: Python,
        operation: &str,
        rows: RowSource,
        wait: bool,
        timeout: Option<f64>,
    ) -> PyResult<String> {
        let operation = match operation {
            "add" => BankOperation::Add,
            "replace_key" => BankOperation::ReplaceKey { keeps_old_key: false },
            "rotate_key" => BankOperation::ReplaceKey { keeps_old_key: true },
            "set_recovery_key" => BankOperation::SetRecoveryKey,
            "freeze" => BankOperation::Freeze,
            "unfreeze" => BankOperation::Unfreeze,
            "remove" => BankOperation::Remove,
            _ => return Err(Error::from_input(format!("unknown operation {operation:?}")).into()),
        };
        self.send_request(py, wait, timeout, move || {
            let rows = match rows {
                RowSource::File(path) => read_bank_rows(&path)?,
                RowSource::Cells(rows) => {
                    let rows = rows.into_iter().map(|cells| BankRow::parse_cells(None, cells));
                    rows.collect::<Result<_, _>>()?
                }
            };
            Ok(BankRequest::Banks(operation, rows))
        })
    }

    fn freeze_all_banks(
        &self,
        py: Python,
        and_registrar: bool,
        wait: bool,
        timeout: Option<f64>,
    ) -> PyResult<String> {
        let request = BankRequest::FreezeAll { freezes_registrar: and_registrar };
        self.send_request(py, wait, timeout, || Ok(request))
    }
}

impl Membership {
    /// Returns the JSON of the `member` commands, also after a refusal.
    fn send_request(
        &self,
        py: Python,
        waits_for_record: bool,
        timeout: Option<f64>,
        create_request: impl FnOnce() -> Result<BankRequest, BankEditError> + Send + 'static,
    ) -> PyResult<String> {
        let (session, options) = (Arc::clone(&self.session), self.options.clone());
        run_async(py, timeout, |logger| async move {
            let report_progress = &|message| logger.log_message(LogLevel::Info, message);
            let sender =
                EditSender { session: &session, options, waits_for_record, report_progress };
            let report = sender.send_request(create_request()?).await?;
            session.get_submitter().wait_for_deliveries().await;
            Ok(to_json(&report))
        })
    }
}
