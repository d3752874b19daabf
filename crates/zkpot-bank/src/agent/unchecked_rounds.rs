//! Which rounds' results an earlier run of the agent may not have reported.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_client::{Session, SessionError, TransactionKind};
use zkpot_files::{FileError, FileFormat, lock_path};
use zkpot_ledger::{BankId, ChainId, PublicKey, Round, Signer};

const FILE_NAME: &str = "agents.zkp";
/// It holds the [`FirstUncheckedRound`] of an earlier release, for any chain and bank.
const LEGACY_FILE_NAME: &str = "agent.zkp";

/// The agent has reported its results of all earlier rounds.
#[derive(BorshSerialize, BorshDeserialize)]
struct FirstUncheckedRound(Round);

impl FileFormat for FirstUncheckedRound {
    const NAME: &'static str = "agent progress";
    const MAGIC: [u8; 8] = *b"ZKPOTAGT";
    const MAX_LENGTH: u64 = 64;
}

/// The first unchecked round of each chain and key that uses a bank's subdirectory. Earlier
/// releases had one such file for all banks.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct FirstUncheckedRounds(BTreeMap<(ChainId, PublicKey), Round>);

impl FileFormat for FirstUncheckedRounds {
    const NAME: &'static str = "agents' progress";
    const MAGIC: [u8; 8] = *b"ZKPOTAGS";
    const MAX_LENGTH: u64 = 1 << 22;
}

/// Returns the progress under the bank's current id, or else under an earlier one, or else of an earlier
/// release. In each file, the configured key's entry precedes those of the bank's other keys.
fn load_first_unchecked_round(session: &Session) -> Option<Round> {
    let (chain_id, key) =
        (session.get_genesis().chain_id, session.get_key().ok()?.get_public_key());
    let (directories, ids) =
        (session.get_bank_directories(), session.get_bank_directories().get_ids());
    ids.iterate_ids().map(Some).chain([None]).find_map(|bank_id| {
        let path = directories.get_chain_path(bank_id, FILE_NAME);
        let FirstUncheckedRounds(mut rounds) = FirstUncheckedRounds::read_file(&path).ok()?;
        rounds.get(&(chain_id, key)).copied().or_else(|| {
            let is_own = |key| ids.iterate_ids().any(|id| session.find_bank_id(&key) == Some(id));
            rounds.retain(|(id, key), _| *id == chain_id && (bank_id.is_some() || is_own(*key)));
            rounds.into_values().max()
        })
    })
}

/// Returns the rounds with a stored submission from the first unchecked one on. They include the last
/// two, which can still be open, also if the file is missing or damaged.
pub(super) fn load_unchecked_rounds(session: &Session) -> Result<BTreeSet<Round>, FileError> {
    let first_round = load_first_unchecked_round(session).unwrap_or_else(|| {
        FirstUncheckedRound::read_file(&session.get_chain_path(LEGACY_FILE_NAME))
            .map_or(Round::MAX, |FirstUncheckedRound(round)| round)
    });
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
    bank_id: BankId,
    round: Round,
) -> Result<(), SessionError> {
    let path = session.get_bank_directories().get_chain_path(Some(bank_id), FILE_NAME);
    let key = session.get_key()?.get_public_key();
    let _lock = lock_path(&path)?;
    let mut rounds = FirstUncheckedRounds::read_file(&path).unwrap_or_default();
    rounds.0.insert((session.get_genesis().chain_id, key), round);
    Ok(session.store_file(&path, &rounds)?)
}
