//! An auditor's record of its own work: where passed audits ended, and how far unfinished ones got.
//!
//! The file is a cache. If it is damaged or cannot be written, an audit only repeats work, and reports
//! no earlier audit.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{Access, FileFormat, IfExists, create_directory};
use zkpot_ledger::{ConfigurationHash, RecordHash, RecordHeader, Round};

use crate::{AuditErrorKind, Source};

/// The most work that a killed audit repeats.
const WRITE_INTERVAL: Duration = Duration::from_secs(5);

/// An audit's first round, and the directory of its export or nothing.
type AuditKey = (Round, String);

#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct LogFile {
    genesis_hash: ConfigurationHash,
    /// By last round: its hash, and the first round of the consecutive audits that end with it.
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
    /// The entry of [`LogFile::passed`] for the round before the range.
    previous_audit: Option<(RecordHash, Round)>,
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
    ) -> Self {
        let directory = match source {
            Source::Network(_) => PathBuf::new(),
            Source::Export(export) => export.get_absolute_path(),
        };
        let mut log = Self {
            path,
            genesis_hash,
            key: (*rounds.start(), directory.display().to_string()),
            previous_audit: None,
            resumed: None,
            unwritten: None,
            write_time: None,
        };
        let mut file = log.read_file();
        log.previous_audit = file.passed.remove(&rounds.start().saturating_sub(1));
        log.resumed = file.unfinished.remove(&log.key).filter(|(round, _)| rounds.contains(round));
        log
    }

    /// Returns the last round whose transactions an earlier run has checked. They count as checked
    /// only once [`Self::add_round`] has accepted that round, whose hash determines them all.
    pub fn get_resumed_round(&self) -> Option<Round> {
        self.resumed.map(|(round, _)| round)
    }

    /// Returns the first round of the consecutive passed audits that end just before this one.
    pub fn get_audited_since_round(&self) -> Option<Round> {
        self.previous_audit.map(|(_, first_round)| first_round)
    }

    /// Compares a round of the range, which has passed, with earlier audits, and notes the progress.
    pub fn add_round(&mut self, header: &RecordHeader) -> Result<(), AuditErrorKind> {
        let (round, hash) = (header.round, header.compute_hash());
        if let Some((expected, _)) = self.previous_audit
            && round == self.key.0
            && header.previous_hash != expected
        {
            let path = self.path.clone().unwrap_or_default();
            return Err(AuditErrorKind::ContradictsPassedAudit { expected, path });
        }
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
    pub fn finish_audit(mut self, passed: Option<(Round, RecordHash)>) {
        self.unwritten = None;
        let first_round = self.get_audited_since_round().unwrap_or(self.key.0);
        self.update_file(|file| {
            file.unfinished.remove(&self.key);
            let Some((round, hash)) = passed else { return };
            let known = file.passed.get(&round).filter(|(known_hash, _)| *known_hash == hash);
            let first_round = known.map_or(first_round, |(_, known)| first_round.min(*known));
            file.passed.insert(round, (hash, first_round));
        });
    }

    fn write_progress(&mut self) {
        let Some(progress) = self.unwritten.take() else { return };
        self.update_file(|file| {
            file.unfinished.insert(self.key.clone(), progress);
        });
        self.write_time = Some(Instant::now());
    }

    fn read_file(&self) -> LogFile {
        let stored = self.path.as_ref().and_then(|path| LogFile::read_file(path).ok());
        stored.filter(|file| file.genesis_hash == self.genesis_hash).unwrap_or_else(|| LogFile {
            genesis_hash: self.genesis_hash,
            passed: BTreeMap::new(),
            unfinished: BTreeMap::new(),
        })
    }

    /// Reads the file again first, because other audits may use it at the same time.
    fn update_file(&self, update: impl FnOnce(&mut LogFile)) {
        let Some(path) = &self.path else { return };
        let mut file = self.read_file();
        update(&mut file);
        let _ = path.parent().map(|directory| create_directory(directory, Access::OwnerOnly));
        let _ = file.write_file(path, IfExists::Replace);
    }
}

impl Drop for AuditLog {
    fn drop(&mut self) {
        self.write_progress();
    }
}
