//! The option that names the round from which a registrar's edits are undone.

use anyhow::ensure;
use clap::{Args, value_parser};
use zkpot_client::Session;
use zkpot_governance::RegistrarHistory;
use zkpot_ledger::{ACTIVATION_DELAY, Round};

#[derive(Args)]
pub struct SinceRoundArgument {
    /// The first round whose record may have an edit of the stolen key.
    #[arg(long, value_name = "ROUND", value_parser = value_parser!(u64).range(1..))]
    pub since_round: Round,
}

impl SinceRoundArgument {
    /// Returns the history of `registrar` before that round.
    pub async fn start_history(
        &self,
        session: &Session,
        registrar: &str,
    ) -> anyhow::Result<RegistrarHistory> {
        let (since_round, open_round) = (self.since_round, session.get_next_round());
        ensure!(
            since_round <= open_round,
            "--since-round is {since_round}, but round {open_round} is open"
        );
        let round = since_round - 1 + ACTIVATION_DELAY;
        session.link_round(round).await?;
        let reader = session.get_reader();
        let first_round = reader.get_chain().get_trusted().activation_round;
        ensure!(
            first_round <= round,
            "the configured `genesis` is a checkpoint of round {first_round}, but this needs round {round}"
        );
        if since_round == open_round && since_round > 1 {
            reader.wait_for_round(since_round - 1).await?;
        }
        Ok(RegistrarHistory::new(registrar, since_round, reader.fetch_configuration(round).await?))
    }
}
