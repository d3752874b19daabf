//! One module per command. Each has an `Arguments` type with a `run` method.

mod agent;
mod audit;
mod benchmark;
mod change;
mod curator;
mod demo;
mod devnet;
mod encryption;
mod explorer;
mod genesis;
mod key;
mod ledger;
mod member;
mod model;
mod prove;
mod receipt;
mod status;
mod submit;
mod validator;
mod verify;

use std::process::ExitCode;

use clap::Subcommand;
use zkpot_output::Output;

#[derive(Subcommand)]
pub enum Command {
    /// Settle a round on a rolling holdout on this machine, with generated data, cheating banks and failing validators.
    Demo(demo::Arguments),
    /// Create, release or fetch the labelled rows on which models are scored.
    #[command(subcommand)]
    Benchmark(benchmark::Arguments),
    /// Train, import, evaluate or register a bank's model.
    #[command(subcommand)]
    Model(model::Arguments),
    /// Run a validator until SIGTERM or SIGINT.
    Validator(validator::Arguments),
    /// Prove a model's score, and write the signed submission.
    Prove(prove::Arguments),
    /// Send a submission until a quorum has signed its receipt.
    Submit(submit::Arguments),
    /// Prove and submit the current model in every round, unattended.
    Agent(agent::Arguments),
    /// Turn each labelled file of a directory into a rolling holdout, unattended.
    Curator(curator::Arguments),
    /// Check a submission's signature and proof, with a warning if no quorum confirms the configuration.
    Verify(verify::Arguments),
    /// Explain a receipt.
    #[command(subcommand)]
    Receipt(receipt::Arguments),
    /// Read or export verified records, balances and payouts.
    #[command(subcommand)]
    Ledger(ledger::Arguments),
    /// Replay the ledger: every certificate, hash link, signature, proof, rank and reward.
    Audit(audit::Arguments),
    /// Show whether rounds finalize, and which validators are unreachable.
    Status(status::Arguments),
    /// Serve a local, read-only page with the leaderboard, histories and validator health.
    Explorer(explorer::Arguments),
    /// Create or show a key.
    #[command(subcommand)]
    Key(key::Arguments),
    /// Encrypt key and model files with a passphrase, or change their passphrase.
    Encrypt(encryption::EncryptArguments),
    /// Remove the passphrase of a key or model file.
    Decrypt(encryption::DecryptArguments),
    /// Create, restore or show a consortium's first configuration.
    #[command(subcommand)]
    Genesis(genesis::Arguments),
    /// Propose, approve and submit a configuration change.
    #[command(subcommand)]
    Change(change::Arguments),
    /// List, add, freeze or remove banks, or replace their keys, without the operators.
    #[command(subcommand)]
    Member(member::Arguments),
    /// Run a consortium on this machine, one process per validator.
    Devnet(devnet::Arguments),
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo(arguments) => arguments.run(output),
            Self::Benchmark(arguments) => arguments.run(output),
            Self::Model(arguments) => arguments.run(output),
            Self::Validator(arguments) => arguments.run(output),
            Self::Prove(arguments) => arguments.run(output),
            Self::Submit(arguments) => arguments.run(output),
            Self::Agent(arguments) => arguments.run(output),
            Self::Curator(arguments) => arguments.run(output),
            Self::Verify(arguments) => arguments.run(output),
            Self::Receipt(arguments) => arguments.run(output),
            Self::Ledger(arguments) => arguments.run(output),
            Self::Audit(arguments) => arguments.run(output),
            Self::Status(arguments) => arguments.run(output),
            Self::Explorer(arguments) => arguments.run(output),
            Self::Key(arguments) => arguments.run(output),
            Self::Encrypt(arguments) => arguments.run(output),
            Self::Decrypt(arguments) => arguments.run(output),
            Self::Genesis(arguments) => arguments.run(output),
            Self::Change(arguments) => arguments.run(output),
            Self::Member(arguments) => arguments.run(output),
            Self::Devnet(arguments) => arguments.run(output),
        }
    }
}
