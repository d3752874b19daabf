//! Rules B1 to B5 against scripted validators. The simulator runs them against real ones.

mod backlog;
mod batch_validators;
mod batches;
mod faults;
mod network;
mod receipts;
mod refusals;
mod relays;
