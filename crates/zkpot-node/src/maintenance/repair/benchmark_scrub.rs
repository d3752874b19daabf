//! Reads every stored benchmark once in each scrub.
//!
//! It lists the directory, because a benchmark without a proof has no shards, and a schema's benchmark
//! need not be in any record. So nothing else would find their damage while a peer has an intact copy.

use rand::seq::SliceRandom;

use super::Repairer;

impl Repairer {
    /// Returns the number of bytes that were read, or `None` if the step must be repeated.
    pub(super) fn scrub_next_benchmark(&mut self) -> Option<u64> {
        if self.unscrubbed_benchmarks.is_none() {
            let mut digests = match self.benchmarks.list_stored() {
                Err(error) => {
                    self.report_failure(&error);
                    (!error.is_transient() || error.is_timeout()).then(Vec::new)?
                }
                Ok(digests) => digests,
            };
            // Restarts must not favour any.
            digests.shuffle(&mut rand::rng());
            self.unscrubbed_benchmarks = Some(digests);
        }
        let Some(digest) = self.unscrubbed_benchmarks.as_mut()?.pop() else { return Some(0) };
        if self.scrubbed_benchmarks.contains(&digest) {
            return Some(0);
        }
        match self.benchmarks.verify_file_if_present(digest) {
            Ok(length) => {
                self.scrubbed_benchmarks.extend(length.map(|_| digest));
                Some(length.unwrap_or(0))
            }
            Err(error) => {
                self.report_failure(&error);
                // One file on a hung disk must not keep the scrub from the others.
                self.unscrubbed_benchmarks
                    .as_mut()?
                    .extend((!error.is_timeout()).then_some(digest));
                None
            }
        }
    }
}
