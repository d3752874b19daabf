//! The options that select a range of final rounds.

use std::ops::RangeInclusive;

use anyhow::ensure;
use clap::{Args, value_parser};
use zkpot_client::Session;
use zkpot_ledger::Round;

use crate::terminal::accept_read;

#[derive(Args)]
pub struct RangeArguments {
    /// The first round of the range.
    #[arg(long, value_name = "ROUND", default_value_t = 1, value_parser = value_parser!(Round).range(1..))]
    first_round: Round,
    /// The last round of the range [default: the latest final round].
    #[arg(long, value_name = "ROUND", value_parser = value_parser!(Round).range(1..))]
    last_round: Option<Round>,
}

impl RangeArguments {
    /// Returns the range. It is empty only if it is the whole ledger and no round is final.
    pub async fn resolve_range(&self, session: &Session) -> anyhow::Result<RangeInclusive<Round>> {
        let read = session.get_client().fetch_final_round().await?;
        let final_round = accept_read(read.require_confirmation()?);
        let (first_round, last_round) = (self.first_round, self.last_round.unwrap_or(final_round));
        ensure!(
            last_round <= final_round,
            "round {last_round} is not final; the latest final round is {final_round}"
        );
        ensure!(
            first_round <= last_round.max(1),
            "the first round, {first_round}, is after the last round, {last_round}"
        );
        Ok(first_round..=last_round)
    }
}
