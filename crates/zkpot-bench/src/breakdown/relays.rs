//! How many proofs were relayed or repaired, and what their submitters uploaded.

use serde::Serialize;
use zkpot_ledger::get_required_piece_count;

use super::observations::Observations;

#[derive(Debug, Default, Serialize)]
pub struct RelayUsage {
    receipt_count: usize,
    relayed_count: usize,
    /// The relayed proofs that were also uploaded to a validator.
    repaired_count: usize,
    repair_upload_count: usize,
    /// The bytes of proofs and pieces, without headers, certificates and repetitions after a reconnect.
    upload_length: usize,
    /// The same if every proof had been uploaded directly.
    direct_upload_length: usize,
}

impl RelayUsage {
    pub fn new(observations: &Observations) -> Self {
        let (mut usage, validator_count) = (Self::default(), observations.validator_count);
        for receipt in &observations.receipts {
            let (proof_length, repair_count) =
                (receipt.sender.proof_length, receipt.get_repair_count());
            let direct_length = proof_length * validator_count;
            usage.receipt_count += 1;
            usage.relayed_count += usize::from(repair_count.is_some());
            usage.repaired_count += usize::from(repair_count.is_some_and(|count| count > 0));
            usage.repair_upload_count += repair_count.unwrap_or(0);
            usage.direct_upload_length += direct_length;
            usage.upload_length += repair_count.map_or(direct_length, |count| {
                direct_length / get_required_piece_count(validator_count) + count * proof_length
            });
        }
        usage
    }

    /// Returns `None` if nothing was relayed.
    pub fn describe(&self) -> Option<String> {
        let Self { receipt_count, relayed_count, repaired_count, repair_upload_count, .. } = *self;
        (relayed_count > 0).then(|| {
            let [upload_kb, direct_kb] = [self.upload_length, self.direct_upload_length]
                .map(|length| length / receipt_count / 1_000);
            format!(
                "{relayed_count} of {receipt_count} proofs were relayed, and {repaired_count} of those were \
                 repaired, by {repair_upload_count} uploads. A submitter sent on average {upload_kb} KB of \
                 proofs and pieces for each, instead of {direct_kb} KB."
            )
        })
    }
}
