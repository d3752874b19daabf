//! Refuses a change that would remove more holders of the history than it can spare.

use futures::future::join_all;
use zkpot_api::{Availability, HistoryMargin, HistoryStatus, Status};
use zkpot_client::LedgerReader;
use zkpot_ledger::{
    ACTIVATION_DELAY, Configuration, Round, Validator, get_fault_limit, get_quorum_size,
    get_required_spare_count,
};

use crate::GovernanceError;

/// Checks that the validators which `child` keeps would have the margin without the others.
pub(crate) async fn check_history_margin(
    reader: &LedgerReader,
    parent: &Configuration,
    child: &Configuration,
) -> Result<(), GovernanceError> {
    let is_kept = |old: &Validator| child.find_validator_index(&old.public_key).is_some();
    if parent.validators.iter().all(is_kept) {
        return Ok(());
    }
    let endpoints =
        parent.validators.iter().map(|entry| reader.get_connections().get_endpoint(entry));
    let statuses =
        join_all(endpoints.map(async |endpoint| endpoint.fetch_status().await.ok())).await;
    let fault_limit = get_fault_limit(parent.validators.len());
    let progress = Vec::from_iter(statuses.iter().flatten().map(get_progress));
    let entries = parent.validators.iter().zip(&statuses);
    let members = entries.filter_map(|(validator, status)| {
        let is_witness = |other: &&Status| {
            other.peers.iter().any(|peer| peer.name == validator.name && peer.is_reachable)
        };
        let is_running = match status {
            Some(status) => is_participating(get_progress(status), &progress, fault_limit),
            None => statuses.iter().flatten().filter(is_witness).count() > fault_limit,
        };
        let history = status.as_ref().and_then(|status| status.history.as_ref());
        is_running.then(|| Member { validator, history, is_kept: is_kept(validator) })
    });
    let comparison = HolderComparison {
        members: members.collect(),
        fault_limit,
        child_validator_count: child.validators.len(),
    };
    // Without members, no change would lower the margin.
    let (actual, expected) = (comparison.members.len(), get_quorum_size(parent.validators.len()));
    if actual < expected {
        return Err(GovernanceError::NoCurrentQuorum { actual, expected });
    }
    comparison.check_shards().and_then(|()| comparison.check_whole_copies())
}

/// A validator's availability and its reported round.
type Progress = (Availability, Round);

fn get_progress(status: &Status) -> Progress {
    (status.gateway.availability, status.gateway.reported_round)
}

/// Returns whether a validator is neither recovering, nor partitioned from or behind more than
/// `fault_limit` of `committee`. Its [`HistoryStatus`] covers only the rounds that it has reported.
fn is_participating(
    (availability, round): Progress,
    committee: &[Progress],
    fault_limit: usize,
) -> bool {
    let is_ahead = |(other_availability, other_round): &&Progress| {
        let has_quorum =
            matches!(other_availability, Availability::Ready | Availability::NoBenchmark);
        (has_quorum && availability == Availability::NoQuorum)
            || other_round.saturating_sub(round) > ACTIVATION_DELAY
    };
    availability != Availability::Recovering
        && committee.iter().filter(is_ahead).count() <= fault_limit
}

/// A validator of the parent configuration that is running now.
struct Member<'a> {
    validator: &'a Validator,
    history: Option<&'a HistoryStatus>,
    is_kept: bool,
}

impl Member<'_> {
    fn get_margin(&self) -> Option<&HistoryMargin> {
        self.history?.margin.as_ref()
    }

    /// Returns whether it holds the shard with its own index of every period.
    fn has_assigned_shards(&self) -> bool {
        self.history.is_some_and(|history| history.incomplete_period_count == 0)
    }

    /// Returns whether `margin` lists it. That list may be a minute old, so its own status overrules it.
    fn is_holder(&self, margin: &HistoryMargin) -> bool {
        let is_listed =
            |margin: &HistoryMargin| margin.holders.contains(&self.validator.public_key);
        is_listed(margin)
            && (self.history.is_none()
                || self.has_assigned_shards()
                || self.get_margin().is_some_and(is_listed))
    }
}

/// The holders before and after a change.
struct HolderComparison<'a> {
    members: Vec<Member<'a>>,
    /// That of the parent configuration.
    fault_limit: usize,
    child_validator_count: usize,
}

impl HolderComparison<'_> {
    /// A status is not signed, so a refusal needs more than f validators' margins.
    fn check_shards(&self) -> Result<(), GovernanceError> {
        let expected = get_required_spare_count(self.child_validator_count);
        let assigned_counts = self.count_members(|member| member.has_assigned_shards());
        let find_lowered_margin = |margin: &HistoryMargin| {
            let listed_counts = self.count_members(|member| member.is_holder(margin));
            // The margin may be that of an earlier committee's code.
            let [old_count, new_count] = [0, 1].map(|index| {
                let listed = (listed_counts[index] as i64).saturating_sub(margin.data_count);
                listed.max(assigned_counts[index] as i64 - (self.fault_limit as i64 + 1))
            });
            (new_count < old_count.min(expected as i64)).then_some(new_count)
        };
        let margins = self.members.iter().filter_map(Member::get_margin);
        let mut lowered_margins: Vec<_> = margins.filter_map(find_lowered_margin).collect();
        lowered_margins.sort();
        match lowered_margins.get(self.fault_limit) {
            Some(&actual) => Err(GovernanceError::LoweredHistoryMargin { actual, expected }),
            None => Ok(()),
        }
    }

    /// Checks that a correct member would hold all records, public benchmarks and unpruned proofs.
    fn check_whole_copies(&self) -> Result<(), GovernanceError> {
        let expected = self.fault_limit.min(get_fault_limit(self.child_validator_count)) + 1;
        let is_complete =
            |member: &Member| member.history.is_none_or(|history| history.missing_round_count == 0);
        let [old_count, actual] = self.count_members(is_complete);
        // Without any holder, only the present members are known to the former ones that have the rounds.
        let [running_count, kept_count] = self.count_members(|_| true);
        if actual < old_count.min(expected) || kept_count < running_count.min(expected) {
            return Err(GovernanceError::TooFewHistoryHolders { actual, expected });
        }
        Ok(())
    }

    /// Returns how many members satisfy `is_counted` before and after the change.
    fn count_members(&self, is_counted: impl Fn(&Member) -> bool) -> [usize; 2] {
        let counted = || self.members.iter().filter(|member| is_counted(member));
        [counted().count(), counted().filter(|member| member.is_kept).count()]
    }
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::TestConsortium;

    use super::*;

    /// Checks the removal of the first of five validators. The margins of the first four list
    /// `listed_count` holders, and the last one reports `incomplete_period_count`.
    fn check_removal(
        listed_count: usize,
        incomplete_period_count: u64,
    ) -> Result<(), GovernanceError> {
        let validators = TestConsortium::new(1, 5, 1).settings.validators;
        let holders = validators[..listed_count].iter().map(|entry| entry.public_key).collect();
        let margin = Some(HistoryMargin { data_count: 2, holders, ..HistoryMargin::default() });
        let stale = HistoryStatus { margin, ..HistoryStatus::default() };
        let last = HistoryStatus { incomplete_period_count, ..HistoryStatus::default() };
        let members = validators.iter().enumerate().map(|(index, validator)| Member {
            validator,
            history: Some(if index < 4 { &stale } else { &last }),
            is_kept: index > 0,
        });
        HolderComparison { members: members.collect(), fault_limit: 1, child_validator_count: 4 }
            .check_shards()
    }

    #[test]
    fn a_partitioned_or_lagging_validator_is_not_counted() {
        use Availability::{NoQuorum, Ready, Recovering};
        for (own, peers, expected) in [
            ((Ready, 6), [(Ready, 8); 3], true),
            ((Ready, 5), [(Ready, 8); 3], false),
            ((NoQuorum, 8), [(Ready, 8); 3], false),
            ((Recovering, 8), [(Ready, 8); 3], false),
            // One liar excludes nobody, even while the whole ledger lacks a quorum.
            ((NoQuorum, 8), [(NoQuorum, 8), (NoQuorum, 8), (Ready, Round::MAX)], true),
        ] {
            let committee = [&peers[..], &[own]].concat();
            assert_eq!(is_participating(own, &committee, 1), expected, "{committee:?}");
        }
    }

    #[test]
    fn a_holders_own_status_overrules_the_margins_of_its_peers() {
        for listed_count in [4, 5] {
            check_removal(listed_count, 0).unwrap();
            let result = check_removal(listed_count, 1);
            assert!(matches!(
                result,
                Err(GovernanceError::LoweredHistoryMargin { actual: 1, expected: 2 })
            ));
        }
    }
}
