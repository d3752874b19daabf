//! What the operators do during a run.

use zkpot_ledger::{
    ACTIVATION_DELAY, Body, Change, Configuration, Edit, SignedChange, Signer, Validator,
    get_quorum_size,
};

use super::Session;
use crate::workload::ChangeSpec;

/// Submits each configuration change with the approvals of exactly a quorum.
pub async fn submit_changes(session: &Session) -> anyhow::Result<()> {
    let scenario = &session.scenario;
    let mut configuration = Configuration::clone(&session.genesis);
    for spec in &scenario.workload.changes {
        let change = build_change(session, spec, &configuration);
        configuration = change.apply_to(&configuration, spec.round + ACTIVATION_DELAY)?;
        let members = scenario.workload.get_committee_processes(spec.round);
        let operator_keys: Vec<_> = members[..get_quorum_size(members.len())]
            .iter()
            .map(|&index| scenario.get_validator_keys(index).operator_key)
            .collect();
        let approvals = operator_keys.iter().map(|key| change.create_approval(key)).collect();
        let body = Body::Change(Box::new(SignedChange { change, approvals }));
        session.sleep_until(spec.round, spec.at).await;
        session.send_governance(&operator_keys[0], spec.round, "change", body).await?;
    }
    Ok(())
}

fn build_change(session: &Session, spec: &ChangeSpec, parent: &Configuration) -> Change {
    let (scenario, activation_round) = (&session.scenario, spec.round + ACTIVATION_DELAY);
    let processes = scenario.workload.get_committee_processes(activation_round);
    let replacements = parent.validators.iter().zip(processes).filter_map(|(old, index)| {
        let new = Validator { name: old.name.clone(), ..session.validators[index].clone() };
        (new != *old).then_some(Edit::ReplaceValidator(new))
    });
    let rotations = (0..spec.rotate_bank_keys).map(|bank| {
        let key = scenario.get_bank_key(bank, scenario.get_key_generation(bank, activation_round));
        Edit::RotateBankKey {
            name: parent.banks[bank].name.clone(),
            public_key: key.get_public_key(),
        }
    });
    Change { parent_hash: parent.get_hash(), edits: replacements.chain(rotations).collect() }
}
