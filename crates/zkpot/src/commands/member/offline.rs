//! The request file with which a recovery key stays on a machine without a network.

use std::fmt;
use std::path::Path;

use anyhow::ensure;
use serde::Serialize;
use zkpot_client::prepare_output_path;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Ed25519, PublicKey, RecoveryRequest, SignatureScheme, SignedRecovery, Signer};
use zkpot_output::Output;
use zkpot_secrets::MemberKey;

use crate::format::describe_edit;

/// Returns the request at `path` with the signature of `key`.
pub fn sign_request(path: &Path, key: &MemberKey) -> anyhow::Result<SignedRecovery> {
    let SignedRecovery { request, recovery_key, .. } = SignedRecovery::read_file(path)?;
    let actual = key.get_public_key();
    ensure!(
        actual == recovery_key,
        "the key is {actual}, but the bank's recovery key is {recovery_key}"
    );
    let signed = request.sign(key);
    key.check_signature(&signed.signature)?;
    Ok(signed)
}

/// Creates the file `path`, and prints what it requests.
pub fn write_request(signed: SignedRecovery, path: &Path, output: Output) -> anyhow::Result<()> {
    prepare_output_path(path)?;
    signed.write_file(path, IfExists::Fail)?;
    let SignedRecovery { request, recovery_key, signature } = signed;
    let is_signed = Ed25519.is_valid(&request.compute_hash(), &recovery_key, &signature);
    output.print_report(&Report { request, recovery_key, is_signed })
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    request: RecoveryRequest,
    recovery_key: PublicKey,
    is_signed: bool,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RecoveryRequest { bank_key, expiry_round, edits, .. } = &self.request;
        for (number, edit) in (1..).zip(edits.iter()) {
            writeln!(formatter, "  {number}. {}", describe_edit(&edit))?;
        }
        writeln!(
            formatter,
            "Valid:     until round {expiry_round}, while the bank's key is {bank_key}"
        )?;
        match self.is_signed {
            true => writeln!(
                formatter,
                "Signed:    by {}; send it with `member submit`",
                self.recovery_key
            ),
            false => {
                writeln!(formatter, "Unsigned:  run `member sign` with key {}", self.recovery_key)
            }
        }
    }
}
