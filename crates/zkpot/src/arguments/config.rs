//! The option that names a participant's configuration file.

use std::path::PathBuf;

use clap::Args;
use zkpot_bank::Bank;
use zkpot_client::{Session, SessionError};

use super::get_keyring;

#[derive(Args)]
pub struct ConfigArgument {
    /// The participant's configuration file, such as bank.toml.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
}

impl ConfigArgument {
    /// Opens the session without connecting.
    pub fn open_session(&self) -> anyhow::Result<Session> {
        Ok(Session::open_with_keyring(&self.config, get_keyring().clone())?)
    }

    /// Opens a bank that prints its progress, without connecting.
    pub fn open_bank(&self) -> anyhow::Result<Bank> {
        Ok(Bank::open_with_keyring(&self.config, get_keyring().clone())?
            .with_progress(|progress| eprintln!("{progress}")))
    }

    /// Opens the session and learns the configuration changes. If no validator answers, it
    /// continues with the stored ones, and the next request reports the failure.
    pub async fn connect_session(&self) -> anyhow::Result<Session> {
        let session = self.open_session()?;
        match session.synchronize().await {
            Ok(_) | Err(SessionError::Read(_)) => Ok(session),
            Err(error) => Err(error.into()),
        }
    }
}
