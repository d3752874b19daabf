//! Limits the work of comparing splits with codes, which a small file could make unbounded.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::error::SourceForestError;

/// The most operations and tests that quantizing one forest may take, which is a few seconds' work.
const MAX_WORK: usize = 1 << 31;

#[derive(Default)]
pub(super) struct WorkBudget(AtomicUsize);

impl WorkBudget {
    pub fn spend_work(&self, amount: usize) -> Result<(), SourceForestError> {
        if self.0.fetch_add(amount, Ordering::Relaxed) + amount > MAX_WORK {
            return Err(SourceForestError::TooLarge {
                item: "comparisons of splits with codes",
                max: MAX_WORK,
            });
        }
        Ok(())
    }
}
