//! `zkpot key`: creates and shows the key of any member, or a recovery key.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Subcommand;
use serde::Serialize;
use zkpot_client::prepare_output_path;
use zkpot_files::{Access, IfExists, write_atomically};
use zkpot_ledger::{PublicKey, SecretKey, Signer};
use zkpot_output::Output;
use zkpot_secrets::KeyLocation;

use crate::arguments::{EncryptArgument, get_keyring};

#[derive(Subcommand)]
pub enum Arguments {
    /// Create a secret key, and print its public key.
    Generate {
        /// The key file to create. It is secret, and has mode 0600.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        encryption: EncryptArgument,
    },
    /// Print the public key of a secret key.
    Show {
        /// The key file, or a PKCS #11 URI.
        key: PathBuf,
    },
    /// Write a key as a TLS client certificate, for tools such as `curl --cert`.
    ExportPem {
        /// The key file.
        key: PathBuf,
        /// The PEM file to create. It is secret, is not encrypted, and has mode 0600.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let public_key = match self {
            Self::Generate { output, encryption } => {
                let key = SecretKey::generate();
                encryption.write_file(&key, &output)?;
                key.get_public_key()
            }
            Self::Show { key } => KeyLocation::from(key).open_key(get_keyring())?.get_public_key(),
            Self::ExportPem { key, output } => {
                let KeyLocation::File(path) = key.into() else {
                    anyhow::bail!("a key in a PKCS #11 token cannot be exported");
                };
                let key: SecretKey = get_keyring().read_file(&path)?;
                let pem = zkpot_tls::encode_identity_pem(key.expose_seed());
                prepare_output_path(&output)?;
                write_atomically(&output, pem.as_bytes(), Access::OwnerOnly, IfExists::Fail)?;
                key.get_public_key()
            }
        };
        output.print_report(&Report { public_key })?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Serialize)]
struct Report {
    public_key: PublicKey,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.public_key.fmt(formatter)
    }
}
