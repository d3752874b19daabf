//! The timelines of one round, and the statements on which they agree.

use std::collections::BTreeMap;

use zkpot_api::{MAX_OPEN_VOTE_COUNT, MAX_VIEW_COUNT, RoundTimeline, Wait};
use zkpot_ledger::{Committee, PublicKey};

use crate::measurement::get_wait_ms;
use crate::report::NamedConflict;
use crate::statistics::select_confirmed;

/// What the validators of one round have supplied.
#[derive(Clone, Debug)]
pub struct RoundTimelines {
    pub(crate) committee: Committee,
    /// By validator index.
    timelines: Vec<Option<RoundTimeline>>,
}

impl RoundTimelines {
    /// Starts without a timeline.
    pub fn new(committee: Committee) -> Self {
        Self { timelines: vec![None; committee.get_validator_count()], committee }
    }

    /// Returns the round's validators.
    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    /// Adds the `timeline` that the validator `key` has supplied, unless it is of another round or the
    /// validator is no member.
    pub fn insert_timeline(&mut self, key: &PublicKey, mut timeline: RoundTimeline) {
        if let Some(index) = self.committee.find_index(key)
            && timeline.round == self.committee.get_round()
        {
            timeline.open_votes.truncate(MAX_OPEN_VOTE_COUNT);
            timeline.views.truncate(MAX_VIEW_COUNT);
            timeline.conflicts.truncate(self.timelines.len());
            if let Some(relays) = &mut timeline.relays {
                relays
                    .invalid_piece_counts
                    .retain(|index, _| usize::from(*index) < self.timelines.len());
            }
            self.timelines[usize::from(index)] = Some(timeline);
        }
    }

    /// Returns the timeline of the validator `index`.
    pub fn get_timeline(&self, index: usize) -> Option<&RoundTimeline> {
        self.timelines.get(index)?.as_ref()
    }

    /// Returns one verified conflict of each signer.
    pub fn list_conflicts(&self) -> Vec<NamedConflict> {
        let (committee, mut conflicts) = (&self.committee, BTreeMap::new());
        for conflict in self.iterate_timelines().flat_map(|(_, timeline)| &timeline.conflicts) {
            if let Some(index) = committee.find_index(&conflict.public_key)
                && !conflicts.contains_key(&index)
                && conflict.round == committee.get_round()
                && conflict.configuration_hash == committee.get_configuration_hash()
                && conflict.verify(committee.get_scheme()).is_ok()
            {
                let validator = self.get_validator_name(index.into());
                conflicts.insert(index, NamedConflict { validator, conflict: *conflict });
            }
        }
        conflicts.into_values().collect()
    }

    pub(crate) fn iterate_timelines(&self) -> impl Iterator<Item = (usize, &RoundTimeline)> {
        let timelines = self.timelines.iter().enumerate();
        timelines.filter_map(|(index, timeline)| Some((index, timeline.as_ref()?)))
    }

    /// Returns the highest result of `get_value` that a correct validator's timeline reaches.
    pub(crate) fn confirm_value(&self, get_value: impl Fn(&RoundTimeline) -> u32) -> u32 {
        let values = self.iterate_timelines().map(|(_, timeline)| get_value(timeline));
        select_confirmed(values, self.committee.get_fault_limit())
    }

    pub(crate) fn confirm_wait(&self, wait: Wait) -> u32 {
        self.confirm_value(|timeline| get_wait_ms(timeline, wait))
    }

    pub(crate) fn get_validator_name(&self, index: usize) -> String {
        self.committee.get_configuration().validators[index].name.clone()
    }

    /// Returns the name of the bank `sender`, or the key of any other sender.
    pub(crate) fn get_sender_name(&self, sender: &PublicKey) -> String {
        let configuration = self.committee.get_configuration();
        let bank = configuration.find_bank_id(sender).map(|id| &configuration.banks[id as usize]);
        bank.map_or_else(|| sender.to_string(), |bank| bank.name.clone())
    }
}
