//! What the `change` commands check before a change is sent.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use zkpot_client::LedgerReader;
use zkpot_ledger::{
    ACTIVATION_DELAY, Approval, BenchmarkDigest, Body, Change, Configuration, ConfigurationChain,
    Edit, Header, MAX_HEADER_LENGTH, Proposal, Round, ScheduledBenchmark, Signature, SignedChange,
    SignedProposal, Validator, get_fault_limit,
};

use crate::GovernanceError;
use crate::history_margin::check_history_margin;
use crate::members::check_new_members;
use crate::running_quorum::check_running_quorum;

const RELEASE_QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Checks that `change` fits into a transaction with the approval of every operator of `parent`.
pub(crate) fn check_change_length(
    change: &Change,
    parent: &Configuration,
) -> Result<(), GovernanceError> {
    let sender = parent.validators[0].operator_key;
    let approval = Approval { operator_key: sender, signature: Signature([0; 64]) };
    let approvals = vec![approval; parent.validators.len()];
    let body = match parent.has_version_4_rules() {
        true => {
            let proposal = Proposal::new(parent, Round::MAX, change.edits.clone());
            Body::Proposal(Box::new(SignedProposal { proposal, approvals }))
        }
        false => Body::Change(Box::new(SignedChange { change: change.clone(), approvals })),
    };
    let header = Header { chain_id: parent.chain_id, round: 1, sender, body };
    let length = borsh::object_length(&header).unwrap_or(usize::MAX);
    if length > MAX_HEADER_LENGTH {
        return Err(GovernanceError::ChangeTooLarge { length });
    }
    Ok(())
}

/// Checks `change` for what the ledger's rules admit, but operators should not approve. If it does
/// not apply to the newest configuration, that is left for the validators to report.
pub async fn review_change(
    reader: &LedgerReader,
    change: &Change,
    exceptions: &[String],
) -> Result<(), GovernanceError> {
    let chain = reader.get_chain();
    let parent = chain.get_newest();
    let round = reader.get_open_round().max(parent.activation_round);
    let child = change.apply_to(parent, round + ACTIVATION_DELAY).ok();
    if let Some(child) = &child {
        check_new_members(child, Some(parent))?;
        check_unused_holdouts(&chain, change, child.activation_round)?;
        check_secret_holdouts(reader, change).await?;
        check_history_margin(reader, parent, child).await?;
    }
    check_rules_support(reader, change, child.as_ref(), exceptions).await?;
    let Some(child) = child else { return Ok(()) };
    check_running_quorum(reader, parent, &child).await
}

fn list_holdout_digests(change: &Change) -> BTreeSet<BenchmarkDigest> {
    let digests = change.edits.iter().filter_map(|edit| match edit {
        Edit::ScheduleBenchmark(entry) => entry.get_cutoff_round().map(|_| entry.digest),
        _ => None,
    });
    digests.collect()
}

/// Checks that `change` schedules no holdout whose rows an earlier schedule lets anyone release before
/// `activation_round`. The ledger's rules cannot, because a configuration does not list past benchmarks.
pub fn check_unused_holdouts(
    chain: &ConfigurationChain,
    change: &Change,
    activation_round: Round,
) -> Result<(), GovernanceError> {
    let digests = list_holdout_digests(change);
    let end_rounds = chain.get_history().iterate_hashes().map(|(round, _)| round);
    let end_rounds = end_rounds.chain([activation_round]);
    for (configuration, end_round) in chain.iterate_configurations().zip(end_rounds) {
        for entry @ &ScheduledBenchmark { digest, first_round, .. } in &configuration.schedule {
            if entry.get_cutoff_round() < Some(end_round) && digests.contains(&digest) {
                return Err(GovernanceError::ReusedHoldout { digest, first_round });
            }
        }
    }
    Ok(())
}

/// Checks that no holdout of `change` is a rolling one, or one from before a checkpoint.
async fn check_secret_holdouts(
    reader: &LedgerReader,
    change: &Change,
) -> Result<(), GovernanceError> {
    let digests = list_holdout_digests(change);
    if digests.is_empty() {
        return Ok(());
    }
    let queue = reader.fetch_holdout_queue().await?;
    for digest in digests {
        if queue.find_holdout(digest).is_some() || reader.is_benchmark_stored(digest).await? {
            return Err(GovernanceError::ReleasedHoldout(digest));
        }
    }
    Ok(())
}

/// If `change` raises the rules version, checks that each validator before and after it reports a
/// release with that version, except those named in `exceptions`. Otherwise it checks the new validators.
async fn check_rules_support(
    reader: &LedgerReader,
    change: &Change,
    child: Option<&Configuration>,
    exceptions: &[String],
) -> Result<(), GovernanceError> {
    let chain = reader.get_chain();
    let (mut validators, mut required_version) = (chain.get_newest().validators.clone(), None);
    for edit in change.edits.iter() {
        match edit {
            Edit::SetRulesVersion(version) => required_version = Some(version),
            Edit::AddValidator(new) | Edit::ReplaceValidator(new) => validators.push(new),
            _ => {}
        }
    }
    if let Some(name) = exceptions.iter().find(|name| validators.iter().all(|v| v.name != **name)) {
        return Err(GovernanceError::UnknownException(name.clone()));
    }
    let Some(rules_version) = required_version else {
        let old_count = chain.get_newest().validators.len();
        validators.drain(..old_count);
        validators.retain(|validator| !exceptions.contains(&validator.name));
        return check_new_releases(reader, &validators, chain.get_newest().rules_version).await;
    };
    let queries = validators.iter().map(|validator| async move {
        Some((validator, describe_missing_support(reader, validator, rules_version).await?))
    });
    let unsupported: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
    let causes: Vec<_> =
        (unsupported.iter().filter(|(entry, _)| !exceptions.contains(&entry.name)))
            .map(|(entry, cause)| format!("{:?} {cause}", entry.name))
            .collect();
    if !causes.is_empty() {
        return Err(GovernanceError::RulesUnsupported { rules_version, causes });
    }
    for configuration in [&**chain.get_newest()].into_iter().chain(child) {
        let validators = &configuration.validators;
        let actual = (validators.iter())
            .filter(|validator| unsupported.iter().any(|(entry, _)| entry == validator))
            .count();
        let fault_limit = get_fault_limit(validators.len());
        if actual > fault_limit {
            return Err(GovernanceError::TooManyExceptions { actual, fault_limit });
        }
    }
    Ok(())
}

/// Checks that none of the new `validators` states that it lacks `rules_version`. It would use up one of
/// the tolerated faults. Those that do not answer are left to [`check_running_quorum`].
async fn check_new_releases(
    reader: &LedgerReader,
    validators: &[Validator],
    rules_version: u32,
) -> Result<(), GovernanceError> {
    let queries = validators.iter().map(async |validator| {
        let endpoint = reader.get_connections().get_endpoint(validator);
        let query = timeout(RELEASE_QUERY_TIMEOUT, endpoint.fetch_newest_rules_version());
        let newest = query.await.ok()?.ok().filter(|newest| *newest < rules_version)?;
        Some(format!("{:?} supports versions up to {newest}", validator.name))
    });
    let causes = Vec::from_iter(join_all(queries).await.into_iter().flatten());
    causes
        .is_empty()
        .then_some(())
        .ok_or(GovernanceError::RulesUnsupported { rules_version, causes })
}

/// Returns why `validator` is not known to support `rules_version`, or `None` if it is.
async fn describe_missing_support(
    reader: &LedgerReader,
    validator: &Validator,
    rules_version: u32,
) -> Option<String> {
    let endpoint = reader.get_connections().get_endpoint(validator);
    match endpoint.fetch_status().await {
        Ok(status) => (status.newest_rules_version < rules_version).then(|| {
            let (release, newest) = (status.version, status.newest_rules_version);
            format!("runs release {release}, which supports versions up to {newest}")
        }),
        Err(error) => Some(format!("is unreachable ({error})")),
    }
}
