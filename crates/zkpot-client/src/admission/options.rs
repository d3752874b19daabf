//! Which validators a submission uses, and for how long.

use std::num::NonZeroU32;
use std::time::Duration;

use zkpot_ledger::{Transaction, ValidatorIndex};

/// The longest encoded transaction that takes [`Route::Direct`] by default.
const MAX_DIRECT_LENGTH: usize = 64 << 10;
/// The uplink on which both routes take equally long for [`MAX_DIRECT_LENGTH`].
const BREAK_EVEN_MBIT_S: usize = 100;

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
    /// The sender's uplink. Below 100 Mbit/s, it lowers those 64 KiB in proportion.
    pub uplink_mbit_s: Option<NonZeroU32>,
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
        let rate = self.uplink_mbit_s.map_or(usize::MAX, |rate| rate.get() as usize);
        let max_length = MAX_DIRECT_LENGTH * rate.min(BREAK_EVEN_MBIT_S) / BREAK_EVEN_MBIT_S;
        let is_small = borsh::object_length(transaction).is_ok_and(|length| length <= max_length);
        self.route.unwrap_or(if is_small { Route::Direct } else { Route::Standby })
    }
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::TestConsortium;

    use super::*;

    #[test]
    fn selects_the_standby_route_for_a_long_upload() {
        for (proof_length, uplink_mbit_s, expected) in [
            (11_456, 0, Route::Direct),
            (11_456, 25, Route::Direct),
            (11_456, 10, Route::Standby),
            (48_000, 50, Route::Standby),
            (70_000, 1_000, Route::Standby),
        ] {
            let proof = vec![0; proof_length].into();
            let transaction = TestConsortium::new(1, 1, 1).sign_submission(0, 1, 50, proof);
            let uplink_mbit_s = NonZeroU32::new(uplink_mbit_s);
            let options = SubmitOptions { uplink_mbit_s, ..SubmitOptions::default() };
            assert_eq!(options.select_route(&transaction), expected, "{proof_length} bytes");
        }
    }
}
