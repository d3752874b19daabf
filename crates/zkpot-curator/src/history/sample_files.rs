//! Stores the samples, and replaces those of a damaged file when their benchmarks are read again.
//!
//! A benchmark whose rows are known normally has a sample. Damage ends that, and starts a *generation*:
//! the index of row hashes then has a marker for each sample that exists.

use std::path::PathBuf;

use zkpot_files::FileError;
use zkpot_train::generate_secret;

use super::samples::Sample;
use super::{History, SAMPLES_DIRECTORY, compute_index_hash, is_damage, read_value, write_value};
use crate::input_files::{list_names, move_file};

/// Has the random id of the generation. It exists from the first damage on.
const GENERATION_FILE: &str = "sample-generation";
/// The samples in one file, which is rewritten for each of them. They have at most 2.1 MB.
const SAMPLE_BATCH_SIZE: usize = 32;

impl History {
    /// Hides each damaged file of samples, which would fail every intake, and returns their number. If
    /// there is any, the next scan reads all benchmarks again.
    pub(crate) fn hide_damaged_samples(&self) -> Result<usize, FileError> {
        let directory = self.directory.join(SAMPLES_DIRECTORY);
        let read_samples = |name: &String| read_value::<Vec<Sample>>(&directory.join(name));
        let (damaged_names, other_names): (Vec<_>, Vec<_>) = (list_names(&directory)?.into_iter())
            .partition(|name| read_samples(name).is_err_and(|error| is_damage(&error)));
        if damaged_names.is_empty() {
            return Ok(0);
        }
        let (generation, mut markers) = (generate_secret(), Vec::new());
        for name in &other_names {
            markers.extend(read_samples(name)?.iter().map(|each| compute_marker(generation, each)));
        }
        self.insert_hashes(markers)?;
        write_value(&self.get_generation_path(), generation)?;
        self.reset_scan_progress()?;
        // After a kill before this, the next start finds the damage again.
        for name in &damaged_names {
            move_file(&directory.join(name), &directory.join(format!(".{name}.damaged")))?;
        }
        Ok(damaged_names.len())
    }

    /// Stores `sample` unless it exists, and returns any marker that the caller must add to the index.
    pub(super) fn insert_sample(
        &self,
        sample: Sample,
        has_new_rows: bool,
    ) -> Result<Option<u64>, FileError> {
        let path = self.get_generation_path();
        // Without its id, a sample is stored twice at most.
        let generation = path.exists().then(|| read_value(&path).unwrap_or([0; 32]));
        let marker = generation.map(|generation| compute_marker(generation, &sample));
        if has_new_rows || self.find_hashes(marker.as_slice(), Vec::new())?.contains(&false) {
            self.append_sample(sample)?;
        }
        Ok(marker)
    }

    fn append_sample(&self, sample: Sample) -> Result<(), FileError> {
        let directory = self.directory.join(SAMPLES_DIRECTORY);
        let get_path = |index: u32| directory.join(format!("{index:010}"));
        let last_index = list_names(&directory)?.last().and_then(|name| name.parse().ok());
        let (mut index, mut samples): (_, Vec<Sample>) = match last_index {
            Some(index) => match self.skip_damage(read_value(&get_path(index)))? {
                Some(samples) => (index, samples),
                None => (index + 1, Vec::new()),
            },
            None => (0, Vec::new()),
        };
        if samples.len() >= SAMPLE_BATCH_SIZE {
            (index, samples) = (index + 1, Vec::new());
        }
        samples.push(sample);
        write_value(&get_path(index), samples)
    }

    fn get_generation_path(&self) -> PathBuf {
        self.directory.join(GENERATION_FILE)
    }
}

/// It omits the name, which depends on where the benchmark was read.
fn compute_marker(generation: [u8; 32], sample: &Sample) -> u64 {
    let value = (generation, sample.schema_digest, &sample.rows);
    compute_index_hash(borsh::to_vec(&value).expect("a vector accepts every write"))
}
