//! Random campaigns, directed scenarios and the model check. `docs/testing.md` describes them.

mod admission;
mod admission_model;
mod agreement;
mod batches;
mod campaign;
mod catch_up;
mod clocks;
mod early_votes;
mod membership;
mod model;
mod outages;
mod overload;
mod recovery;
mod recovery_model;
mod relays;
mod retired_keys;
mod rollback;
mod sealing;
mod slow_disks;
mod state_sync;
mod submitter_timeout;
mod support;
mod timelines;
mod timeout_model;
