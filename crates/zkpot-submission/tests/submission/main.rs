//! Rules B1 to B5 against scripted validators. The simulator runs them against real ones.

mod backlog;
mod faults;
mod network;
mod receipts;
mod refusals;
