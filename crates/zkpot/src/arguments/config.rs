//! The option that names a participant's configuration file.

use std::path::PathBuf;

use clap::Args;
use zkpot_bank::{Bank, encrypt_model_copies};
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
        let session = Session::open_with_keyring(&self.config, get_keyring().clone())?;
        // Reads must work with a read-only state directory.
        if let Err(error) = encrypt_model_copies(&session) {
            eprintln!("warning: the stored copies of models are not encrypted: {error}");
        }
        Ok(session)
    }

    /// Opens a bank that prints its progress, without connecting.
    pub fn open_bank(&self) -> anyhow::Result<Bank> {
        Ok(Bank::open_with_keyring(&self.config, get_keyring().clone())?
            .with_progress(|progress| eprintln!("{progress}")))
    }

    /// Opens the session and learns the configuration changes. If no quorum answers, it warns and
    /// continues with the known ones.
    pub async fn connect_session(&self) -> anyhow::Result<Session> {
        let session = self.open_session()?;
        match session.confirm_configuration().await {
            Err(SessionError::Read(error)) => {
                eprintln!("warning: the known configuration may be outdated: {error}");
            }
            // A command that must write fails at its own file.
            Err(SessionError::File(error)) => {
                eprintln!("warning: cannot store the configuration changes: {error}");
                if !session.get_reader().has_synchronized() {
                    eprintln!(
                        "warning: the known configuration may be outdated: no quorum answered"
                    );
                }
            }
            result => result?,
        }
        Ok(session)
    }
}
