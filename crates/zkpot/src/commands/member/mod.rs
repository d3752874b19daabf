//! `zkpot member`: what registrars and banks change without the operators.

mod list;
mod offline;
mod selection;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::anyhow;
use clap::{Args, Subcommand};
use zkpot_client::Session;
use zkpot_files::FileFormat;
use zkpot_governance::{BankOperation, BankRequest, BankRow, EditSender, prepare_recovery};
use zkpot_ledger::{PublicKey, SignedRecovery, Signer};
use zkpot_output::{Output, get_exit_code};
use zkpot_secrets::KeyLocation;

use self::offline::{sign_request, write_request};
use self::selection::{BankNames, BankSelection};
use crate::arguments::{ConfigArgument, SendArguments, SinceRoundArgument, get_keyring};
use crate::runtime::block_on;

#[derive(Subcommand)]
pub enum Arguments {
    /// List the banks, with their status, keys, registrars and groups.
    List(list::Arguments),
    /// Add banks, or readmit former ones. It needs a registrar's key.
    Add {
        #[command(flatten)]
        banks: BankSelection,
        /// The bank's key, as `key generate` prints it.
        #[arg(long, value_name = "KEY", required_unless_present = "file", conflicts_with = "file")]
        public_key: Option<PublicKey>,
        /// The public key with which the bank can freeze and replace that key.
        #[arg(long, value_name = "KEY", conflicts_with = "file")]
        recovery_key: Option<PublicKey>,
        /// The validator whose turn to propose follows the bank's score.
        #[arg(long, value_name = "VALIDATOR", conflicts_with = "file")]
        delegate: Option<String>,
        /// The bank's group of affiliated banks, which only operators can change later.
        #[arg(long, conflicts_with = "file")]
        group: Option<String>,
        #[command(flatten)]
        delivery: DeliveryArguments,
    },
    /// Freeze banks' keys, and replace them. It needs their registrar's key, or a recovery key.
    ReplaceKey {
        #[command(flatten)]
        banks: BankSelection,
        /// The bank's new key.
        #[arg(long, value_name = "KEY", required_unless_present = "file", conflicts_with = "file")]
        public_key: Option<PublicKey>,
        /// Also replace the recovery key with this one.
        #[arg(long, value_name = "KEY", conflicts_with = "file")]
        recovery_key: Option<PublicKey>,
        /// The old key is not stolen, so it counts until the new one does, and no round is lost.
        #[arg(long)]
        routine: bool,
        #[command(flatten)]
        offline: OfflineArgument,
        #[command(flatten)]
        delivery: DeliveryArguments,
    },
    /// Set banks' recovery keys. It needs their registrar's key, or the present recovery key.
    SetRecoveryKey {
        #[command(flatten)]
        banks: BankSelection,
        /// The new recovery key, as `key generate` prints it.
        #[arg(long, value_name = "KEY", required_unless_present = "file", conflicts_with = "file")]
        recovery_key: Option<PublicKey>,
        #[command(flatten)]
        offline: OfflineArgument,
        #[command(flatten)]
        delivery: DeliveryArguments,
    },
    /// Stop banks' keys from earning, sending and reading. A bank's own key can do it too.
    Freeze {
        #[command(flatten)]
        banks: BankNames,
        /// Freeze all banks of the registrar.
        #[arg(long, conflicts_with_all = ["names", "file", "output"])]
        all: bool,
        /// With --all, also freeze the registrar's own key, which only operators can replace.
        #[arg(long, requires = "all")]
        and_registrar: bool,
        #[command(flatten)]
        offline: OfflineArgument,
        #[command(flatten)]
        delivery: DeliveryArguments,
    },
    /// Let banks use their frozen keys again. It needs their registrar's key, or a recovery key.
    Unfreeze {
        #[command(flatten)]
        banks: BankNames,
        #[command(flatten)]
        delivery: DeliveryArguments,
    },
    /// End banks' membership. Their balances remain. It needs their registrar's key.
    Remove {
        #[command(flatten)]
        banks: BankNames,
        #[command(flatten)]
        delivery: DeliveryArguments,
    },
    /// Undo the registrar's edits of its banks' keys and delegates since a round.
    Restore {
        #[command(flatten)]
        since: SinceRoundArgument,
        #[command(flatten)]
        delivery: DeliveryArguments,
    },
    /// Sign a request from --output with the bank's recovery key. It needs no network.
    Sign {
        /// The request file.
        request: PathBuf,
        /// The recovery key's file, or a PKCS #11 URI.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The signed request file to create.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Send a request that a recovery key has signed. Any member's key can do it.
    Submit {
        /// The output of `member sign`.
        request: PathBuf,
        #[command(flatten)]
        delivery: DeliveryArguments,
    },
}

#[derive(Args, Default)]
pub struct OfflineArgument {
    /// Send nothing, and create this request file for `member sign` with an offline recovery key.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["file", "wait"])]
    output: Option<PathBuf>,
}

/// The options of the commands that send edits.
#[derive(Args)]
pub struct DeliveryArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Use this key file or PKCS #11 URI, such as a recovery key, in place of the configured one.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    send: SendArguments,
    /// Wait until the round is final, and fail unless every edit was applied.
    #[arg(long)]
    wait: bool,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let (operation, rows, offline, delivery) = match self {
            Self::List(arguments) => return block_on(arguments.run(output)),
            Self::Add { banks, public_key, recovery_key, delegate, group, delivery } => {
                let rows = banks.read_rows(|row| BankRow {
                    public_key,
                    recovery_key,
                    delegate,
                    group,
                    ..row
                })?;
                (BankOperation::Add, rows, OfflineArgument::default(), delivery)
            }
            Self::ReplaceKey { banks, public_key, recovery_key, routine, offline, delivery } => {
                let rows = banks.read_rows(|row| BankRow { public_key, recovery_key, ..row })?;
                (BankOperation::ReplaceKey { keeps_old_key: routine }, rows, offline, delivery)
            }
            Self::SetRecoveryKey { banks, recovery_key, offline, delivery } => {
                let rows = banks.read_rows(|row| BankRow { recovery_key, ..row })?;
                (BankOperation::SetRecoveryKey, rows, offline, delivery)
            }
            Self::Freeze { all: true, and_registrar, delivery, .. } => {
                let request = BankRequest::FreezeAll { freezes_registrar: and_registrar };
                return delivery.send_request(async |_| Ok(request), output);
            }
            Self::Freeze { banks, offline, delivery, .. } => {
                (BankOperation::Freeze, banks.read_rows()?, offline, delivery)
            }
            Self::Unfreeze { banks, delivery } => {
                (BankOperation::Unfreeze, banks.read_rows()?, OfflineArgument::default(), delivery)
            }
            Self::Remove { banks, delivery } => {
                (BankOperation::Remove, banks.read_rows()?, OfflineArgument::default(), delivery)
            }
            Self::Restore { since, delivery } => {
                let create_request = async |session: &Session| {
                    session.confirm_configuration().await?;
                    let (chain, key) =
                        (session.get_reader().get_chain(), session.get_key()?.get_public_key());
                    // The request itself reports a key that is no registrar's.
                    let registrar =
                        chain.get_newest().registrars.iter().find(|r| r.public_key == key);
                    let name = registrar.map_or("", |registrar| &registrar.name);
                    let mut history = since.start_history(session, name).await?;
                    history.trust_new_key(key);
                    Ok(BankRequest::Restore(history.into()))
                };
                return delivery.send_request(create_request, output);
            }
            Self::Sign { request, key, output: path } => {
                let key = KeyLocation::from(key).open_key(get_keyring())?;
                write_request(sign_request(&request, &key)?, &path, output)?;
                return Ok(ExitCode::SUCCESS);
            }
            Self::Submit { request, delivery } => {
                let request = BankRequest::Recovery(SignedRecovery::read_file(&request)?.into());
                return delivery.send_request(async |_| Ok(request), output);
            }
        };
        let Some(path) = offline.output else {
            return delivery
                .send_request(async |_| Ok(BankRequest::Banks(operation, rows)), output);
        };
        let [row] = rows.try_into().map_err(|_| anyhow!("--output takes one --name"))?;
        let request = block_on(async {
            Ok(prepare_recovery(&delivery.open_session()?, operation, row).await?)
        })?;
        write_request(request, &path, output)?;
        Ok(ExitCode::SUCCESS)
    }
}

impl DeliveryArguments {
    fn send_request(
        &self,
        create_request: impl AsyncFnOnce(&Session) -> anyhow::Result<BankRequest>,
        output: Output,
    ) -> anyhow::Result<ExitCode> {
        block_on(async {
            let session = self.open_session()?;
            let sender = EditSender {
                session: &session,
                options: self.send.to_options(),
                waits_for_record: self.wait,
                report_progress: &|message| eprintln!("{message}"),
            };
            let report = sender.send_request(create_request(&session).await?).await?;
            output.print_report(&report)?;
            session.get_submitter().wait_for_deliveries().await;
            Ok(get_exit_code(report.is_success()))
        })
    }

    fn open_session(&self) -> anyhow::Result<Session> {
        let Some(key) = self.key.clone() else { return self.config.open_session() };
        Ok(Session::open_with_key(&self.config.config, key.into(), get_keyring().clone())?)
    }
}
