//! Builds the replies for a peer that synchronizes, and checks a peer's page.
//! Each function reads the disk, and so blocks.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::{
    ACTIVATION_DELAY, Committee, CommitteeChange, Configuration, ConfigurationHash, FinalRecord,
    LedgerState, RecordHash, Round, Settings, SignatureScheme, StateSnapshot,
};

use crate::storage::{MAX_RECORDS_PER_READ, collect_reply};
use crate::{HistoryReader, MAX_RECENT_HASH_COUNT, StateQuery};

/// The content of a [`Message::History`](crate::Message::History).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HistoryPage {
    /// Consecutive records, newest first.
    pub records: Vec<FinalRecord>,
    /// The configurations that their headers name.
    pub configurations: Vec<Settings>,
}

/// Returns the hashes of the last records up to `last_round` whose states `query` asks for.
pub(crate) fn list_recent_hashes(
    history: &impl HistoryReader,
    query: StateQuery,
    last_round: Round,
) -> Vec<RecordHash> {
    // Rule R10: a state of another history must not replace the requester's.
    let is_descendant = query.final_round == 0
        || (history.read_header(query.final_round))
            .is_some_and(|base| base.header.compute_hash() == query.record_hash);
    if !is_descendant {
        return Vec::new();
    }
    let rounds = (query.min_round..=last_round).rev().take(MAX_RECENT_HASH_COUNT);
    let headers = rounds.map_while(|round| Some(history.read_header(round)?.header));
    headers
        .filter(|header| header.commitments.is_some())
        .map(|header| header.compute_hash())
        .collect()
}

/// Returns `state` with its evidence, for a peer that knows the configuration of `known_round`.
pub(crate) fn build_snapshot(
    history: &impl HistoryReader,
    state: LedgerState,
    known_round: Round,
) -> Option<StateSnapshot> {
    let record = Arc::unwrap_or_clone(history.read_record(state.get_round())?);
    let mut activation_rounds = history.list_activation_rounds();
    activation_rounds.retain(|round| (known_round..=state.get_round()).contains(round));
    // After an adopted state, the disk may still lack the configuration.
    let configuration = match state.get_configuration() {
        next if next.get_hash() == record.record.header.configuration_hash => next.select_hashed(),
        _ => history.read_settings(*activation_rounds.last()?)?,
    };
    let (mut committee_changes, mut remaining_rounds) = (Vec::new(), &activation_rounds[..]);
    while let Some(&first_round) = remaining_rounds.first()
        && history.read_settings(first_round)?.validators != configuration.validators
    {
        let (change, later_rounds) = split_at_committee_change(history, remaining_rounds)?;
        committee_changes.push(change);
        remaining_rounds = later_rounds;
    }
    Some(StateSnapshot { committee_changes, configuration, record, state })
}

/// Returns a stored change of the validators of the configuration that starts in `known_round`.
pub fn find_committee_change(
    history: &impl HistoryReader,
    known_round: Round,
) -> Option<CommitteeChange> {
    let activation_rounds = history.list_activation_rounds();
    let index = activation_rounds.binary_search(&known_round).ok()?;
    split_at_committee_change(history, &activation_rounds[index..]).map(|(change, _)| change)
}

/// Returns a change of the validators of the first of `activation_rounds`, and the rounds after it.
fn split_at_committee_change<'a>(
    history: &impl HistoryReader,
    activation_rounds: &'a [Round],
) -> Option<(CommitteeChange, &'a [Round])> {
    let validators = history.read_settings(*activation_rounds.first()?)?.validators;
    // Any edit of this validator set is a valid next step, even if a later one restores the set.
    let has_same_validators = |round: &Round| {
        history.read_settings(*round).is_some_and(|settings| settings.validators == validators)
    };
    let (earlier_rounds, later_rounds) =
        activation_rounds.split_at(activation_rounds.partition_point(has_same_validators));
    let change_record =
        history.read_record(later_rounds.first()?.checked_sub(ACTIVATION_DELAY)?)?;
    let change = CommitteeChange {
        parent: history.read_settings(*earlier_rounds.last()?)?,
        inclusion: change_record.prove_applied_change()?,
    };
    Some((change, later_rounds))
}

/// Returns the last records of `rounds`, as far as they and their configurations are stored.
pub(crate) fn build_history_page(
    history: &impl HistoryReader,
    rounds: RangeInclusive<Round>,
) -> HistoryPage {
    let activation_rounds = history.list_activation_rounds();
    let mut known_hashes = Vec::new();
    let mut read_new_settings = |round: Round, expected: ConfigurationHash| {
        if known_hashes.contains(&expected) {
            return Some(None);
        }
        let activation_round = activation_rounds.iter().rfind(|other| **other <= round)?;
        let settings = history.read_settings(*activation_round)?;
        known_hashes.push(expected);
        (expected == settings.compute_hash()).then_some(Some(settings))
    };
    let items = rounds.rev().take(MAX_RECORDS_PER_READ).map_while(|round| {
        let record = Arc::unwrap_or_clone(history.read_record(round)?);
        let header = &record.record.header;
        let own = read_new_settings(round, header.configuration_hash)?;
        let scheduled = (header.scheduled_configuration_hash)
            .map_or(Some(None), |hash| read_new_settings(round + ACTIVATION_DELAY, hash))?;
        Some((record, [own, scheduled]))
    });
    let (records, settings): (_, Vec<_>) = collect_reply(items).into_iter().unzip();
    HistoryPage { records, configurations: settings.into_iter().flatten().flatten().collect() }
}

/// A checked record, with the configuration that it schedules.
pub(crate) type EarlierRecord = (Arc<FinalRecord>, Option<Arc<Configuration>>);

/// Returns the records of the encoded `page` if they are the last ones of `rounds`. It blocks.
pub(crate) fn check_history_page(
    history: &impl HistoryReader,
    page: &[u8],
    rounds: RangeInclusive<Round>,
    scheme: &'static dyn SignatureScheme,
) -> Option<Vec<EarlierRecord>> {
    let HistoryPage { records, configurations } = borsh::from_slice(page).ok()?;
    let hash_settings = |settings: Settings| (settings.compute_hash(), settings.select_hashed());
    let mut unchecked: BTreeMap<ConfigurationHash, _> =
        configurations.into_iter().map(hash_settings).collect();
    let mut checked = BTreeMap::new();
    let mut find_configuration = |hash: ConfigurationHash| {
        Some(Arc::clone(match checked.entry(hash) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Arc::new(
                Configuration::from_certified(unchecked.remove(&hash)?, None).ok()?,
            )),
        }))
    };
    let mut expected_hash = history.read_header(rounds.end() + 1)?.header.previous_hash;
    let check_record = |(round, record): (Round, FinalRecord)| {
        let header = &record.record.header;
        if header.compute_hash() != expected_hash {
            return None;
        }
        expected_hash = header.previous_hash;
        let scheduled = match header.scheduled_configuration_hash {
            Some(hash) => Some(find_configuration(hash)?),
            None => None,
        };
        // The hash covers neither the entries nor the certificate, which clients get with them.
        let committee =
            Committee::new(round, find_configuration(header.configuration_hash)?, scheme);
        Some((Arc::new(committee.verify_record(record).ok()?.into_inner()), scheduled))
    };
    rounds.rev().zip(records).map(check_record).collect()
}
