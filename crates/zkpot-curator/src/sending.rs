//! Signs and submits the curator's transactions.

use zkpot_client::{Session, SessionError, SubmitOptions, SubmitOutcome};
use zkpot_ledger::{Body, Round, Transaction};

/// Returns why `body` has no receipt for `round`, if it has none.
pub(crate) async fn submit_body(
    session: &Session,
    round: Round,
    body: Body,
    options: &SubmitOptions,
) -> Result<Result<(), String>, SessionError> {
    let (reader, key) = (session.get_reader(), session.get_key()?);
    let chain_id = reader.get_configuration(round).chain_id;
    let transaction = Transaction::sign(key, chain_id, round, body, Default::default());
    key.check_signature(&transaction.signed_header.signature)?;
    Ok(match session.get_submitter().submit(key, &transaction, options).await?.outcome {
        SubmitOutcome::Saved(_) => Ok(()),
        SubmitOutcome::Refused(error) => Err(error.to_string()),
        SubmitOutcome::Unreachable(error) => Err(error.to_string()),
        SubmitOutcome::Unknown { .. } => Err("it has no receipt, but may be recorded".to_owned()),
    })
}
