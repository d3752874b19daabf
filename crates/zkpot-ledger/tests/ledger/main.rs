//! The ledger's rules, through its public interface.

mod admission;
mod batches;
mod certificates;
mod chain;
mod changes;
mod configuration;
mod encoding;
mod holdout;
mod membership;
mod record_index;
mod restoration;
mod rewards;
mod rolling;
mod state;
mod support;
mod versions;
mod votes;
mod withdrawal;
