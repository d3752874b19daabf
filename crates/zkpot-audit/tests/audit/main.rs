//! Audits, exports and reports against the client's mock validators.

mod forged_history;
#[allow(dead_code, reason = "the client's tests use the other behaviours")]
#[path = "../../../zkpot-client/tests/client/mock.rs"]
mod mock;
mod payments;
mod proofs;
#[path = "../../../zkpot-client/tests/client/retired_keys.rs"]
mod retired_keys;
mod start;
mod statements;
