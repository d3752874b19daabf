//! Prepares the request that an offline recovery key signs.

use zkpot_client::Session;
use zkpot_ledger::{Edit, RecoveryRequest, Signature, SignedRecovery, Signer};

use super::plan::Editor;
use super::{BankEditError, BankOperation, BankRequest, BankRow, RowError};

/// Returns the request for `operation`, with a signature of zeros. Any member's `session` can prepare it.
/// A `row` without a name is that of the session's own bank.
pub async fn prepare_recovery(
    session: &Session,
    operation: BankOperation,
    mut row: BankRow,
) -> Result<SignedRecovery, BankEditError> {
    session.confirm_configuration().await?;
    let (chain, round) = (session.get_reader().get_chain(), session.get_next_round());
    let configuration = chain.get_newest();
    let id = match row.label.name.trim() {
        "" => configuration
            .find_bank_id(&session.get_key()?.get_public_key())
            .ok_or(RowError::MissingField("name")),
        name => configuration.find_bank_by_name(name).ok_or(RowError::UnknownBank),
    };
    let keys = id.and_then(|id| {
        let bank = &configuration.banks[id as usize];
        row.label.name.clone_from(&bank.name);
        let bank_key = bank.public_key.ok_or(RowError::FormerMember)?;
        Ok((bank_key, bank.recovery_key.ok_or(RowError::NoRecoveryKey)?, bank.recovery_count))
    });
    let label = row.label.clone();
    let reject = |cause| BankEditError::Row { label: label.clone(), cause };
    let (bank_key, recovery_key, recovery_count) = keys.map_err(reject)?;
    let plan = Editor::new(configuration, recovery_key)?
        .plan_edits(&BankRequest::Banks(operation, vec![row]), &Default::default())?;
    let mut edits = plan.into_iter().next().ok_or_else(|| reject(RowError::Unchanged))?.edits;
    // The key may be frozen now, and unfrozen by the time that the request is sent.
    if operation == (BankOperation::ReplaceKey { keeps_old_key: false })
        && matches!(edits[0], Edit::RotateBankKey { .. })
    {
        edits.insert(0, Edit::FreezeBank { name: label.name });
    }
    let request = RecoveryRequest {
        chain_id: configuration.chain_id,
        bank_key,
        recovery_count,
        expiry_round: configuration.get_max_expiry_round(round),
        edits: edits.into(),
    };
    Ok(SignedRecovery { request, recovery_key, signature: Signature([0; 64]) })
}
