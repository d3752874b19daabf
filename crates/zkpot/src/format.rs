//! The text form of values that several reports contain.

use comfy_table::{Table, presets};
use zkpot_ledger::{
    Edit, Evaluation, PublicKey, Registrar, RewardRule, ScheduledBenchmark, ScheduledSchema,
    Validator,
};

/// Returns `rows` in aligned columns below `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    table.trim_fmt()
}

pub fn format_benchmark(benchmark: &ScheduledBenchmark) -> String {
    let ScheduledBenchmark { first_round, digest, evaluation } = benchmark;
    let evaluation = match evaluation {
        Evaluation::Public => "public".to_owned(),
        Evaluation::Holdout { cutoff_round, curator } => {
            format!("holdout with cut-off round {cutoff_round} and curator {curator}")
        }
    };
    format!("{digest} from round {first_round}, {evaluation}")
}

pub fn format_reward_rule(rule: &RewardRule) -> String {
    let RewardRule { metric, reward_pool, rank_weights, max_group_positions } = rule;
    let limit =
        max_group_positions.map(|limit| format!(", and a group's positions limited to {limit}"));
    let weights = rank_weights.as_ref().map_or("default".to_owned(), |w| format!("{w:?}"));
    let limit = limit.unwrap_or_default();
    format!("{reward_pool} per round, ranked by {metric}, with {weights} rank weights{limit}")
}

/// Names come from the proposer, so they are printed quoted and escaped.
pub fn describe_edit(edit: &Edit) -> String {
    let describe_validator = |validator: &Validator| {
        let Validator { name, public_key, operator_key, peer_address, api_url } = validator;
        format!(
            "{name:?}: key {public_key}, operator key {operator_key}, {peer_address:?}, {api_url:?}"
        )
    };
    match edit {
        Edit::AddBank { name, public_key, delegate } => {
            format!("Add bank {name:?}: key {public_key}, delegate {}", format_name(delegate))
        }
        Edit::EnrollBank { name, public_key, delegate, recovery_key, group, registrar } => format!(
            "Add bank {name:?} with key {public_key}, delegate {}, recovery key {}, group {} and registrar {}",
            format_name(delegate),
            format_key(recovery_key),
            format_name(group),
            format_name(registrar)
        ),
        Edit::FreezeBank { name } => format!("Freeze the key of bank {name:?}"),
        Edit::UnfreezeBank { name } => format!("Unfreeze the key of bank {name:?}"),
        Edit::SetRecoveryKey { name, recovery_key } => {
            format!("Set the recovery key of bank {name:?} to {}", format_key(recovery_key))
        }
        Edit::SetGroup { name, group } => {
            format!("Set the group of bank {name:?} to {}", format_name(group))
        }
        Edit::SetRegistrar { name, registrar } => {
            format!("Set the registrar of bank {name:?} to {}", format_name(registrar))
        }
        Edit::AddRegistrar(registrar) => format!("Add {}", format_registrar(registrar)),
        Edit::ReplaceRegistrar(registrar) => format!("Replace {}", format_registrar(registrar)),
        Edit::RemoveRegistrar { name } => format!("Remove registrar {name:?}"),
        Edit::FreezeRegistrar { name } => format!("Freeze the key of registrar {name:?}"),
        Edit::FreezeBanks { registrar } => format!("Freeze all banks of registrar {registrar:?}"),
        Edit::DiscardBanks { registrar, first_id } => {
            format!("Discard the banks of registrar {registrar:?} from id {first_id} on")
        }
        Edit::RemoveBank { name } => format!("Remove bank {name:?}"),
        Edit::RotateBankKey { name, public_key } => {
            format!("Set the key of bank {name:?} to {public_key}")
        }
        Edit::SetDelegate { name, delegate } => {
            format!("Set the delegate of bank {name:?} to {}", format_name(delegate))
        }
        Edit::AddValidator(validator) => format!("Add validator {}", describe_validator(validator)),
        Edit::ReplaceValidator(validator) => {
            format!("Replace validator {}", describe_validator(validator))
        }
        Edit::RemoveValidator { name } => format!("Remove validator {name:?}"),
        Edit::AddAuditor(auditor) => {
            format!("Add auditor {:?}: key {}", auditor.name, auditor.public_key)
        }
        Edit::RemoveAuditor { name } => format!("Remove auditor {name:?}"),
        Edit::ScheduleBenchmark(entry) => format!("Schedule benchmark {}", format_benchmark(entry)),
        Edit::UnscheduleBenchmark { first_round } => {
            format!("Unschedule the benchmark with first round {first_round}")
        }
        Edit::SetRewardRule(rule) => format!("Set the rewards to {}", format_reward_rule(rule)),
        Edit::SetMaxHiddenUnits(limit) => format!("Limit models to {limit} hidden units"),
        Edit::SetMaxVerificationCost(limit) => {
            format!("Limit models to a verification cost of {limit}")
        }
        Edit::AddCurator(curator) => {
            format!("Appoint curator {:?}: key {}", curator.name, curator.public_key)
        }
        Edit::RemoveCurator { name } => format!("Remove curator {name:?}"),
        Edit::SetMaxBenchmarkAgeSeconds(seconds) => {
            format!("Use each rolling holdout for at most {seconds} s")
        }
        Edit::ScheduleSchema(ScheduledSchema { first_round, schema_digest }) => {
            format!("Adopt feature schema {schema_digest} in round {first_round}")
        }
        Edit::SetSettlementIntervalSeconds(seconds) => {
            format!("Wait at most {seconds} s after a deadline for on-time submissions")
        }
        Edit::SetSubmitterTimeoutSeconds(seconds) => {
            format!("Wait at most {seconds} s for a slow submitter while no validator is slow")
        }
        Edit::RequireValidators(hash) => format!("Apply only to the validators with hash {hash}"),
        Edit::SetRulesVersion(version) => format!("Activate rules version {version}"),
    }
}

/// Returns the words between "the audit of" and its rounds.
pub fn describe_scope(scope: zkpot_audit::ProofScope) -> &'static str {
    match scope {
        zkpot_audit::ProofScope::All => "",
        zkpot_audit::ProofScope::Payments => "only the payments of ",
    }
}

fn format_name(name: &Option<String>) -> String {
    name.as_ref().map_or_else(|| "none".to_owned(), |name| format!("{name:?}"))
}

fn format_key(key: &Option<PublicKey>) -> String {
    key.map_or_else(|| "none".to_owned(), |key| key.to_string())
}

pub fn format_registrar(registrar: &Registrar) -> String {
    let Registrar { name, public_key, max_bank_count, group, is_frozen } = registrar;
    let limit =
        max_bank_count.map_or_else(|| "no limit".to_owned(), |max| format!("at most {max} banks"));
    let status = if *is_frozen { "frozen key" } else { "key" };
    format!(
        "registrar {name:?} with {status} {public_key}, {limit} and group {}",
        format_name(group)
    )
}
