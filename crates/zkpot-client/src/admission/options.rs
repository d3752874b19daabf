//! Which validators a submission uses, and for how long.

use std::time::Duration;

use zkpot_ledger::{Transaction, ValidatorIndex};

/// The longest encoded transaction that takes [`Route::Direct`] by default.
const MAX_DIRECT_LENGTH: usize = 64 << 10;

/// Who collects the votes and acks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    /// The sender does. It uploads the transaction to every validator.
    Direct,
    /// A gateway does. The sender uploads the transaction to the first f + 1 validators that answer,
    /// of which one forwards it at once.
    Standby,
}

/// The options of one submission.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SubmitOptions {
    /// The only validators that may be contacted. Empty means all validators of the round.
    pub allowed_gateways: Vec<ValidatorIndex>,
    /// `None` selects [`Route::Direct`] for a transaction of up to 64 KiB, and otherwise
    /// [`Route::Standby`], which uploads a third as much but is slower when its first gateway
    /// stalls. See `journal/direct-client.md`.
    pub route: Option<Route>,
    /// How long failures are retried. `None` means until the round's deadline.
    pub retry_timeout: Option<Duration>,
    /// The limit on the whole submission. `None` means until the following round's deadline, and
    /// at least 20 s.
    pub timeout: Option<Duration>,
}

impl SubmitOptions {
    pub(crate) fn allows_gateway(&self, index: ValidatorIndex) -> bool {
        self.allowed_gateways.is_empty() || self.allowed_gateways.contains(&index)
    }

    pub(super) fn select_route(&self, transaction: &Transaction) -> Route {
        let is_small = borsh::object_length(transaction).is_ok_and(|n| n <= MAX_DIRECT_LENGTH);
        self.route.unwrap_or(if is_small { Route::Direct } else { Route::Standby })
    }
}
