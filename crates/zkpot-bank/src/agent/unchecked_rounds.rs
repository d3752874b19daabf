//! Which rounds' results an earlier run of the agent may not have reported.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_client::{Session, TransactionKind};
use zkpot_files::{FileError, FileFormat};
use zkpot_ledger::Round;

const FILE_NAME: &str = "agent.zkp";

/// The agent has reported its results of all earlier rounds.
#[derive(BorshSerialize, BorshDeserialize)]
struct FirstUncheckedRound(Round);

impl FileFormat for FirstUncheckedRound {
    const NAME: &'static str = "agent progress";
    const MAGIC: [u8; 8] = *b"ZKPOTAGT";
    const MAX_LENGTH: u64 = 64;
}

/// Returns the rounds with a stored submission from the first unchecked one on. They include the last
/// two, which can still be open, also if the file is missing or damaged.
pub(super) fn load_unchecked_rounds(session: &Session) -> Result<BTreeSet<Round>, FileError> {
    let first_round = FirstUncheckedRound::read_file(&session.get_chain_path(FILE_NAME))
        .map_or(Round::MAX, |FirstUncheckedRound(round)| round);
    // The chain may start at a configured checkpoint until the first synchronization.
    let genesis_round = session.get_genesis().activation_round;
    let rounds = session.get_send_log().list_rounds(TransactionKind::Submission)?;
    let newest_first = rounds.into_iter().rev().filter(|round| *round >= genesis_round);
    let unchecked =
        newest_first.enumerate().take_while(|&(index, round)| index < 2 || round >= first_round);
    Ok(unchecked.map(|(_, round)| round).collect())
}

pub(super) fn store_first_unchecked_round(
    session: &Session,
    round: Round,
) -> Result<(), FileError> {
    session.store_file(&session.get_chain_path(FILE_NAME), &FirstUncheckedRound(round))
}
