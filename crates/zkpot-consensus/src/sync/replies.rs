//! Builds the replies for a peer that synchronizes. Each function reads the disk, and so blocks.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::{
    ACTIVATION_DELAY, CommitteeChange, ConfigurationHash, Domain, FinalRecord, LedgerState,
    RecordHash, Round, Settings, StateSnapshot, compute_hash,
};

use crate::storage::{MAX_RECORDS_PER_READ, collect_reply};
use crate::{History, MAX_RECENT_HASH_COUNT, StateQuery};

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
    history: &impl History,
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
    history: &impl History,
    state: LedgerState,
    known_round: Round,
) -> Option<StateSnapshot> {
    let record = Arc::unwrap_or_clone(history.read_record(state.get_round())?);
    let mut activation_rounds = history.list_activation_rounds();
    activation_rounds.retain(|round| (known_round..=state.get_round()).contains(round));
    // After an adopted state, the disk may still lack the configuration.
    let configuration = match state.get_configuration() {
        next if next.get_hash() == record.record.header.configuration_hash => Settings::clone(next),
        _ => history.read_settings(*activation_rounds.last()?)?,
    };
    let (mut committee_changes, mut remaining_rounds) = (Vec::new(), &activation_rounds[..]);
    while let Some(&first_round) = remaining_rounds.first() {
        let validators = history.read_settings(first_round)?.validators;
        if validators == configuration.validators {
            break;
        }
        // Any edit of this validator set is a valid next step, even if a later one restores the set.
        let has_same_validators = |round: &Round| {
            history.read_settings(*round).is_some_and(|settings| settings.validators == validators)
        };
        let (earlier_rounds, later_rounds) =
            remaining_rounds.split_at(remaining_rounds.partition_point(has_same_validators));
        let change_record = history.read_record(later_rounds.first()? - ACTIVATION_DELAY)?;
        committee_changes.push(CommitteeChange {
            parent: history.read_settings(*earlier_rounds.last()?)?,
            inclusion: change_record.prove_applied_change()?,
        });
        remaining_rounds = later_rounds;
    }
    Some(StateSnapshot { committee_changes, configuration, record, state })
}

/// Returns the last records of `rounds`, as far as they and their configurations are stored.
pub(crate) fn build_history_page(
    history: &impl History,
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
        (expected == compute_hash(Domain::Configuration, &settings)).then_some(Some(settings))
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
