//! How much of its sender's limit in a round a transaction uses (rule A8).

use zkpot_model::{MAX_DEFAULT_VERIFICATION_TIME, ProofVersion};

use crate::{Header, Submission};

/// The total weight of the transactions of one kind that a validator accepts from a sender in a round.
pub const MAX_SENDER_WEIGHT: usize = 8;
/// The estimated verification time, in microseconds, of a proof with weight 1. All proofs of 12,000
/// banks then take at most 1,728 s of a core, and four cores have 2,400 in a round of ten minutes.
const MICROSECONDS_PER_WEIGHT: u32 = 18_000;
/// Any admitted model can be submitted twice.
const MAX_WEIGHT: usize = MAX_SENDER_WEIGHT / 2;

// The weight covers the time of every model within the default limit.
const _: () = assert!(MAX_DEFAULT_VERIFICATION_TIME <= MAX_WEIGHT as u32 * MICROSECONDS_PER_WEIGHT);

impl Submission {
    /// Returns about the most microseconds that the proof takes to verify, on as many rows as `score`
    /// counts. A verifier refuses any other number of rows before it does any work.
    pub fn estimate_verification_time(&self) -> u32 {
        let row_count = self.score.get_positive_count() + self.score.get_negative_count();
        self.shape.estimate_verification_time(row_count as usize, self.proof_version)
    }
}

impl Header {
    /// Returns the transaction's part of [`MAX_SENDER_WEIGHT`]. It exceeds 1 only for a costly proof of
    /// version 3 or later, which needs rules version 4.
    pub fn compute_weight(&self) -> usize {
        let submission = self.get_submission().filter(|s| s.proof_version >= ProofVersion::V3);
        let time = submission.map_or(0, Submission::estimate_verification_time);
        (time.div_ceil(MICROSECONDS_PER_WEIGHT) as usize).clamp(1, MAX_WEIGHT)
    }
}

#[cfg(test)]
mod tests {
    use zkpot_model::{Architecture, ForestShape, ModelShape};

    use super::*;
    use crate::Body;
    use crate::testing::TestConsortium;

    #[test]
    fn only_a_costly_proof_of_version_3_weighs_more_than_one() {
        let network = |widths| ModelShape::from(Architecture::new(30, widths).unwrap());
        let forest = |shape: [usize; 5]| {
            let [features, trees, leaves, slots, depth] = shape;
            ModelShape::Forest(ForestShape::new(features, trees, leaves, slots, depth).unwrap())
        };
        let cases = [
            (network(&[16]), 500_000, ProofVersion::V3, 1),
            (forest([433, 1_000, 63, 62, 16]), 500_000, ProofVersion::V3, 1),
            (forest([512, 2_048, 256, 255, 32]), 1_000, ProofVersion::V3, 2),
            (network(&[128, 96]), 500_000, ProofVersion::V3, 3),
            (network(&[128, 96]), 1 << 20, ProofVersion::V3, 4),
            (network(&[128, 128, 128]), 1 << 20, ProofVersion::V3, 4),
            (network(&[128, 96]), 1 << 20, ProofVersion::V2, 1),
        ];
        let transaction =
            TestConsortium::new(1, 1, 1).sign_submission(0, 1, 50, Default::default());
        for (shape, row_count, proof_version, expected) in cases {
            let mut header = transaction.get_header().clone();
            let Body::Submission(submission) = &mut header.body else { panic!("no submission") };
            (submission.shape, submission.proof_version) = (shape, proof_version);
            submission.score.true_negatives = row_count - 100;
            assert_eq!(header.compute_weight(), expected, "{:?}", header.body);
        }
    }
}
