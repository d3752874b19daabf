//! Keeps the attempts that were refused on arrival from being accepted later (rule A2).

use std::collections::BTreeSet;

use zkpot_ledger::{AttemptId, BootId};

/// The most refusals that are remembered under one boot id.
const MAX_REFUSAL_COUNT: usize = 1 << 14;

/// The boot id that attempts must name, and those attempts that were refused under it.
///
/// Any client can cause refusals, so their memory must be bounded. It is emptied only together with
/// a change of the boot id, which refuses every forgotten attempt, as a restart does.
#[derive(Debug)]
pub(crate) struct RefusedAttempts {
    boot_id: BootId,
    attempt_ids: BTreeSet<AttemptId>,
}

impl RefusedAttempts {
    pub fn new(boot_id: BootId) -> Self {
        Self { boot_id, attempt_ids: BTreeSet::new() }
    }

    pub fn get_boot_id(&self) -> BootId {
        self.boot_id
    }

    pub fn get_count(&self) -> usize {
        self.attempt_ids.len()
    }

    pub fn contains(&self, attempt_id: &AttemptId) -> bool {
        self.attempt_ids.contains(attempt_id)
    }

    pub fn insert(&mut self, attempt_id: AttemptId) {
        if self.attempt_ids.len() == MAX_REFUSAL_COUNT {
            let next_boot_id = u128::from_le_bytes(self.boot_id.0).wrapping_add(1);
            *self = Self::new(BootId(next_boot_id.to_le_bytes()));
        }
        self.attempt_ids.insert(attempt_id);
    }
}
