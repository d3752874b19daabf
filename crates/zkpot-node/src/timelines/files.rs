//! One JSON file for each of the latest rounds. A round replaces the one that has its file name.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::PathBuf;

use zkpot_api::{RoundTimeline, STORED_TIMELINE_COUNT};
use zkpot_ledger::Round;

pub(super) struct TimelineFiles {
    directory: PathBuf,
}

impl TimelineFiles {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// Returns `None` if the file is missing, damaged or of another round.
    pub fn read_timeline(&self, round: Round) -> Option<RoundTimeline> {
        let bytes = fs::read(self.get_path(round)).ok()?;
        let timeline = serde_json::Deserializer::from_slice(&bytes).into_iter().next()?.ok();
        timeline.filter(|timeline: &RoundTimeline| timeline.round == round)
    }

    /// Overwrites the file in place, without `fsync`. That call, a truncation or a replacement by renaming
    /// would each force a write for which the log's next `fsync` could have to wait.
    pub fn write_timeline(&self, timeline: &RoundTimeline) -> io::Result<()> {
        match DirBuilder::new().mode(0o700).create(&self.directory) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let (bytes, path) = (serde_json::to_vec(timeline)?, self.get_path(timeline.round));
        let mut file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)
    }

    fn get_path(&self, round: Round) -> PathBuf {
        self.directory.join(format!("{:04}.json", round % STORED_TIMELINE_COUNT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_round_replaces_an_old_one_and_damage_hides_only_its_round() {
        let directory = tempfile::tempdir().unwrap();
        let files = TimelineFiles::new(directory.path().to_owned());
        for round in [1, 2, 3, STORED_TIMELINE_COUNT + 1] {
            files.write_timeline(&RoundTimeline { round, ..RoundTimeline::default() }).unwrap();
        }
        fs::write(files.get_path(2), b"{\"round\":2,").unwrap();
        let rounds =
            [1, 2, 3, STORED_TIMELINE_COUNT + 1].map(|r| files.read_timeline(r).map(|t| t.round));
        assert_eq!(rounds, [None, None, Some(3), Some(STORED_TIMELINE_COUNT + 1)]);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 3);
    }
}
