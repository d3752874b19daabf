//! `zkpot ledger evidence`: the conflicting signatures that validators have kept.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Subcommand, value_parser};
use serde::{Deserialize, Serialize};
use zkpot_api::{ClaimSubject, Conflict, STORED_TIMELINE_COUNT};
use zkpot_client::{Session, prepare_output_path};
use zkpot_files::{Access, FormatVersion, IfExists, read_bounded, write_atomically};
use zkpot_ledger::{ACTIVATION_DELAY, Ed25519, PublicKey, Round};
use zkpot_output::Output;

use crate::arguments::ConfigArgument;
use crate::timelines::TimelineCollector;

/// One conflict proves a fault, so a file has only each validator's first ones.
const MAX_CONFLICTS_PER_VALIDATOR: usize = 16;
const MAX_FILE_LENGTH: u64 = 16 << 20;

#[derive(Subcommand)]
pub enum Arguments {
    /// Collect the conflicting signatures that the validators have seen, and write them to a file.
    Export {
        #[command(flatten)]
        config: ConfigArgument,
        /// The first round to search [default: the oldest whose timelines are kept].
        #[arg(long, value_name = "ROUND", value_parser = value_parser!(Round).range(1..))]
        first_round: Option<Round>,
        /// The new file. It is not written if there is no conflict.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Verify an exported file, without a network.
    Verify {
        /// The exported file.
        evidence: PathBuf,
        /// A participant's configuration file. With it, the keys must be validators' of that ledger.
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
    },
}

#[derive(Serialize, Deserialize)]
struct EvidenceFile {
    version: FormatVersion,
    conflicts: Vec<Conflict>,
}

impl Arguments {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let conflicts = match self {
            Self::Export { config, first_round, output } => {
                export_evidence(&config.connect_session().await?, first_round, &output).await?
            }
            Self::Verify { evidence, config } => {
                let session =
                    config.map(|config| ConfigArgument { config }.open_session()).transpose()?;
                verify_evidence(&evidence, session.as_ref())
                    .with_context(|| evidence.display().to_string())?
            }
        };
        output.print_report(&Report { conflicts })
    }
}

async fn export_evidence(
    session: &Session,
    first_round: Option<Round>,
    path: &Path,
) -> anyhow::Result<Vec<ConflictRow>> {
    prepare_output_path(path)?;
    let reader = session.get_reader();
    let last_round =
        reader.fetch_final_round().await?.require_confirmation()?.value + ACTIVATION_DELAY;
    let first_stored_round = (last_round.saturating_sub(STORED_TIMELINE_COUNT + ACTIVATION_DELAY)
        + 1)
    .max(reader.get_chain().get_trusted().activation_round);
    let (mut rows, mut counts) = (Vec::new(), BTreeMap::<PublicKey, usize>::new());
    let rounds = first_round.unwrap_or(1).max(first_stored_round)..=last_round;
    let mut collector = TimelineCollector::new(reader);
    let visit = collector.visit_rounds(rounds, |timelines| {
        for named in timelines.list_conflicts() {
            let count = counts.entry(named.conflict.public_key).or_default();
            *count += 1;
            let row = ConflictRow { validator: Some(named.validator), conflict: named.conflict };
            rows.extend((*count <= MAX_CONFLICTS_PER_VALIDATOR).then_some(row));
        }
    });
    visit.await?;
    for (name, error) in collector.list_failures() {
        eprintln!("warning: the evidence of {name} is missing: {error}");
    }
    if !rows.is_empty() {
        let file = EvidenceFile {
            version: FormatVersion,
            conflicts: rows.iter().map(|row| row.conflict).collect(),
        };
        write_atomically(path, &serde_json::to_vec_pretty(&file)?, Access::Public, IfExists::Fail)?;
    }
    Ok(rows)
}

fn verify_evidence(path: &Path, session: Option<&Session>) -> anyhow::Result<Vec<ConflictRow>> {
    let file: EvidenceFile = serde_json::from_slice(&read_bounded(path, MAX_FILE_LENGTH)?)
        .context("not a zkpot evidence file")?;
    ensure!(!file.conflicts.is_empty(), "the file has no conflict");
    let verify_conflict = |conflict: Conflict| {
        conflict.verify(&Ed25519)?;
        let validator =
            session.map(|session| find_validator_name(session, &conflict)).transpose()?;
        anyhow::Ok(ConflictRow { validator, conflict })
    };
    let rows = file.conflicts.into_iter().enumerate().map(|(index, conflict)| {
        verify_conflict(conflict).with_context(|| format!("conflict {index} proves nothing"))
    });
    rows.collect()
}

/// Returns the signer's name, by the configurations that `session` has stored.
fn find_validator_name(session: &Session, conflict: &Conflict) -> anyhow::Result<String> {
    let Conflict { round, public_key, configuration_hash: actual, .. } = *conflict;
    let configuration = session.get_reader().get_configuration(round);
    let expected = configuration.get_hash();
    ensure!(
        actual == expected,
        "it names configuration {actual}, but the stored one of round {round} is {expected}"
    );
    let index = configuration.find_validator_index(&public_key);
    let index =
        index.with_context(|| format!("key {public_key} is no validator's in round {round}"))?;
    Ok(configuration.validators[usize::from(index)].name.clone())
}

#[derive(Serialize)]
struct ConflictRow {
    /// `None` without a configuration.
    validator: Option<String>,
    #[serde(flatten)]
    conflict: Conflict,
}

#[derive(Serialize)]
struct Report {
    conflicts: Vec<ConflictRow>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for ConflictRow { validator, conflict } in &self.conflicts {
            let name = validator.as_ref().map(|name| format!("{name} with ")).unwrap_or_default();
            let claims = match conflict.first.claim.get_subject() {
                ClaimSubject::Manifest => "two different manifests".to_owned(),
                ClaimSubject::Proposal(view) => format!("two different proposals of view {view}"),
                ClaimSubject::Outcome(view) => format!("two different outcomes of view {view}"),
            };
            writeln!(
                formatter,
                "Round {}: {name}key {} signed {claims}",
                conflict.round, conflict.public_key
            )?;
        }
        writeln!(formatter, "Verified conflicts: {}", self.conflicts.len())
    }
}
