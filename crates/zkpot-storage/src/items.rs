//! The types of the values in the log's items.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_consensus::{HistoryCoverage, JournalEntry, ReportingState};
use zkpot_ledger::{
    ConfigurationTransition, FinalHeader, FinalRecord, LedgerState, Round, Transaction,
};

use super::log::{Item, Key};

/// What a replay otherwise derives from all earlier records.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ReplayCheckpoint {
    pub ledger: LedgerState,
    pub reporting_state: ReportingState,
    pub activation_rounds: Vec<Round>,
    #[borsh(deserialize_with = "decode_coverage")]
    pub coverage: HistoryCoverage,
}

/// Decodes the last field of a value. The storage formats 1 and 2 end before it.
pub(super) fn decode_coverage(reader: &mut impl io::Read) -> io::Result<HistoryCoverage> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    if bytes.is_empty() { Ok(HistoryCoverage::default()) } else { borsh::from_slice(&bytes) }
}

/// Returns whether the value of `item` is exactly one of the type that its key implies. A transaction
/// must have the proof that its header names, so it does not end within that proof.
pub(super) fn is_decodable(item: &Item) -> bool {
    fn decodes_as<T: BorshDeserialize>(item: &Item) -> bool {
        borsh::from_slice::<T>(item.value).is_ok()
    }
    match item.key {
        Key::Journal(_) => decodes_as::<JournalEntry>(item),
        Key::ReportingState => decodes_as::<ReportingState>(item),
        Key::Transaction(..) => borsh::from_slice::<Transaction>(item.value)
            .is_ok_and(|transaction| transaction.get_header().matches_proof(&transaction.proof)),
        Key::Record(_) => decodes_as::<FinalRecord>(item),
        Key::Header(_) => decodes_as::<FinalHeader>(item),
        Key::Transition(_) => decodes_as::<ConfigurationTransition>(item),
        Key::ReplayCheckpoint => decodes_as::<ReplayCheckpoint>(item),
        Key::AdoptedState => decodes_as::<LedgerState>(item),
        Key::SkippedRound => decodes_as::<Round>(item),
    }
}
