//! An auditor's record of its own work: where passed audits ended, and how far unfinished ones got.
//!
//! The hash of a passed audit is evidence against a second history, so it is never replaced. If the
//! file cannot be written, the audit still passes, and its summary has the error.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_client::RecordReference;
use zkpot_files::{FileError, FileFormat, IfExists, lock_path, select_owned_path};
use zkpot_ledger::{ConfigurationHash, LedgerState, RecordHash, RecordHeader, Round};

use crate::checks::replay_round;
use crate::source::read_round;
use crate::{AuditError, AuditErrorKind, ProofScope, Source};

/// The most work that a killed audit repeats.
const WRITE_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps a full audit from resuming one of [`ProofScope::Payments`]. No path contains its last byte.
const PAYMENTS_PREFIX: &str = "payments\0";

/// An audit's first round, and the directory of its export or nothing. [`PAYMENTS_PREFIX`] may precede
/// that.
type AuditKey = (Round, String);

#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct LogFile {
    genesis_hash: ConfigurationHash,
    /// By last round: its hash, and the first round of the consecutive full audits that end with it,
    /// or a later round if there is none.
    passed: BTreeMap<Round, (RecordHash, Round)>,
    /// The last round whose transactions have passed.
    unfinished: BTreeMap<AuditKey, (Round, RecordHash)>,
}

impl FileFormat for LogFile {
    const NAME: &'static str = "audit log";
    const MAGIC: [u8; 8] = *b"ZKPOTAUD";
    const MAX_LENGTH: u64 = 1 << 30;
}

/// One audit's view of the file. Dropping it stores the progress.
pub(crate) struct AuditLog {
    path: Option<PathBuf>,
    genesis_hash: ConfigurationHash,
    key: AuditKey,
    scope: ProofScope,
    /// [`LogFile::passed`] at the start of this audit.
    passed: BTreeMap<Round, (RecordHash, Round)>,
    /// Where an earlier run of this audit stopped.
    resumed: Option<(Round, RecordHash)>,
    /// The progress that is not in the file yet.
    unwritten: Option<(Round, RecordHash)>,
    write_time: Option<Instant>,
}

impl AuditLog {
    pub fn open(
        path: Option<PathBuf>,
        genesis_hash: ConfigurationHash,
        source: &Source,
        rounds: &RangeInclusive<Round>,
        scope: ProofScope,
    ) -> Result<Self, FileError> {
        let is_foreign = |file: LogFile| file.genesis_hash != genesis_hash;
        let path = path.map(|path| select_owned_path(path, genesis_hash, is_foreign));
        let directory = match source {
            Source::Network(_) => PathBuf::new(),
            Source::Export(export) => export.get_absolute_path(),
        };
        let prefix = if scope == ProofScope::Payments { PAYMENTS_PREFIX } else { "" };
        let mut log = Self {
            path,
            genesis_hash,
            key: (*rounds.start(), format!("{prefix}{}", directory.display())),
            scope,
            passed: BTreeMap::new(),
            resumed: None,
            unwritten: None,
            write_time: None,
        };
        let mut file = log.read_file()?;
        log.passed = file.passed;
        log.resumed = file.unfinished.remove(&log.key).filter(|(round, _)| rounds.contains(round));
        Ok(log)
    }

    /// Returns the last round whose transactions an earlier run has checked. They count as checked
    /// only once [`Self::add_round`] has accepted that round, whose hash determines them all.
    pub fn get_resumed_round(&self) -> Option<Round> {
        self.resumed.map(|(round, _)| round)
    }

    /// Returns the first round of the consecutive passed full audits that end just before this one.
    pub fn get_audited_since_round(&self) -> Option<Round> {
        let (_, first_round) = self.passed.get(&self.key.0.saturating_sub(1))?;
        Some(*first_round).filter(|first_round| *first_round < self.key.0)
    }

    /// Fails if an earlier audit ended with another hash than `record`.
    pub fn check_record(&self, record: RecordReference) -> Result<(), AuditError> {
        match self.passed.get(&record.round) {
            Some(&(expected, _)) if expected != record.hash => {
                let path = self.path.clone().unwrap_or_default();
                let kind = AuditErrorKind::ContradictsPassedAudit { expected, path };
                Err(AuditError::new(record.round, kind))
            }
            _ => Ok(()),
        }
    }

    /// Compares `source` with the nearest earlier audits that ended before `start_round` and after
    /// `state`, as far as it has their rounds.
    pub async fn check_other_rounds(
        &self,
        source: &Source,
        start_round: Round,
        state: &LedgerState,
    ) -> Result<(), AuditError> {
        let [earlier_round, later_round] = [
            self.passed.range(..=start_round).next_back(),
            self.passed.range(state.get_round()..).next(),
        ]
        .map(|entry| entry.map(|(round, _)| *round));
        match source {
            Source::Network(reader) => {
                for round in earlier_round.into_iter().chain(later_round) {
                    let hash = reader.fetch_record_hash(round).await;
                    let hash = hash.map_err(|error| AuditError::new(round, error))?;
                    self.check_record(RecordReference { round, hash })?;
                }
                Ok(())
            }
            Source::Export(export) => {
                let last_round = later_round.filter(|round| round <= export.get_rounds().end());
                let Some(last_round) = last_round else { return Ok(()) };
                let mut state = state.clone();
                for round in state.get_round() + 1..=last_round {
                    let data = read_round(export.get_round_path(round)).await;
                    data.and_then(|data| replay_round(&mut state, data, None))
                        .map_err(|kind| AuditError::new(round, kind))?;
                }
                self.check_record(RecordReference {
                    round: last_round,
                    hash: state.get_record_hash(),
                })
            }
        }
    }

    /// Compares a round of the range, which has passed, with an interrupted run, and notes the progress.
    pub fn add_round(&mut self, header: &RecordHeader) -> Result<(), AuditErrorKind> {
        let (round, hash) = (header.round, header.compute_hash());
        match self.resumed {
            Some((resumed_round, expected)) if round == resumed_round && hash != expected => {
                return Err(AuditErrorKind::ContradictsUnfinishedAudit { expected, actual: hash });
            }
            Some((resumed_round, _)) if round <= resumed_round => {}
            _ => self.unwritten = Some((round, hash)),
        }
        if self.write_time.is_none_or(|time| time.elapsed() >= WRITE_INTERVAL) {
            self.write_progress();
        }
        Ok(())
    }

    /// Ends the audit, so that the next run starts again. `passed` is its last record if it passed.
    pub fn finish_audit(mut self, passed: Option<(Round, RecordHash)>) -> Result<(), FileError> {
        self.unwritten = None;
        let first_round = match self.scope {
            ProofScope::All => self.get_audited_since_round().unwrap_or(self.key.0),
            ProofScope::Payments => Round::MAX,
        };
        self.update_file(|file| {
            file.unfinished.remove(&self.key);
            let Some((round, hash)) = passed else { return };
            let known = file.passed.entry(round).or_insert((hash, first_round));
            if known.0 == hash {
                known.1 = first_round.min(known.1);
            }
        })
    }

    fn write_progress(&mut self) {
        let Some(progress) = self.unwritten.take() else { return };
        // Lost progress only repeats work.
        let _ = self.update_file(|file| {
            file.unfinished.insert(self.key.clone(), progress);
        });
        self.write_time = Some(Instant::now());
    }

    fn read_file(&self) -> Result<LogFile, FileError> {
        match self.path.as_ref().filter(|path| path.exists()) {
            Some(path) => LogFile::read_file(path),
            None => Ok(LogFile {
                genesis_hash: self.genesis_hash,
                passed: BTreeMap::new(),
                unfinished: BTreeMap::new(),
            }),
        }
    }

    /// Reads the file again first, because other audits may use it at the same time.
    fn update_file(&self, update: impl FnOnce(&mut LogFile)) -> Result<(), FileError> {
        let Some(path) = &self.path else { return Ok(()) };
        let _lock = lock_path(path)?;
        let mut file = self.read_file()?;
        if file.genesis_hash != self.genesis_hash {
            return Ok(());
        }
        update(&mut file);
        file.write_file(path, IfExists::Replace)
    }
}

impl Drop for AuditLog {
    fn drop(&mut self) {
        self.write_progress();
    }
}
