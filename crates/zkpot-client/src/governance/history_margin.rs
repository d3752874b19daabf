//! Refuses a change that would remove more holders of old proofs than the history can spare.

use futures::future::join_all;
use zkpot_api::HistoryMargin;
use zkpot_ledger::{Configuration, get_fault_limit, get_required_spare_count};

use super::GovernanceError;
use crate::Client;

/// Checks that the validators which `child` keeps would have the margin without the others.
///
/// A status is not signed, so a refusal needs more than f validators' reports.
pub(super) async fn check_history_margin(
    client: &Client,
    parent: &Configuration,
    child: &Configuration,
) -> Result<(), GovernanceError> {
    if parent.validators.iter().all(|old| child.find_validator_index(&old.public_key).is_some()) {
        return Ok(());
    }
    let queries = parent.validators.iter().map(|validator| async {
        let status = client.get_endpoint(validator).fetch_status().await.ok()?;
        find_lowered_margin(&status.history?.margin?, parent, child)
    });
    let mut lowered_margins: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
    lowered_margins.sort();
    match lowered_margins.get(get_fault_limit(parent.validators.len())) {
        Some(&actual) => {
            let expected = get_required_spare_count(child.validators.len());
            Err(GovernanceError::LoweredHistoryMargin { actual, expected })
        }
        None => Ok(()),
    }
}

/// Returns the spare shards under `child`, if they are fewer than it needs and fewer than now.
fn find_lowered_margin(
    margin: &HistoryMargin,
    parent: &Configuration,
    child: &Configuration,
) -> Option<i64> {
    let count_spare_shards = |configuration: &Configuration| {
        let members = configuration.validators.iter();
        let holder_count =
            members.filter(|member| margin.holders.contains(&member.public_key)).count();
        (holder_count as i64).saturating_sub(margin.data_count)
    };
    let required_count = get_required_spare_count(child.validators.len()) as i64;
    Some(count_spare_shards(child))
        .filter(|count| *count < required_count.min(count_spare_shards(parent)))
}
