//! Collects the validators' votes or acks, and verifies in one batch those that are used.

use zkpot_ledger::{
    BatchAck, BatchVote, Committee, MemberSet, SignedDigest, Threshold, ValidatorIndex,
};

use crate::member_counts::MemberCounts;

/// What a signature says about the members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Coverage {
    included: MemberSet,
    verified: MemberSet,
}

impl Coverage {
    /// Returns the members about which it says more than `other`.
    fn subtract(self, other: Self) -> MemberSet {
        (self.included - other.included) | (self.verified - other.verified)
    }
}

/// A vote or an ack.
pub(crate) trait MemberSignature: Copy + PartialEq {
    fn get_signer(&self) -> ValidatorIndex;
    fn get_coverage(&self) -> Coverage;
}

impl MemberSignature for BatchVote {
    fn get_signer(&self) -> ValidatorIndex {
        self.signer.into()
    }

    fn get_coverage(&self) -> Coverage {
        Coverage { included: self.stored, verified: self.verified }
    }
}

impl MemberSignature for BatchAck {
    fn get_signer(&self) -> ValidatorIndex {
        self.signer.into()
    }

    fn get_coverage(&self) -> Coverage {
        Coverage { included: self.members, verified: MemberSet::EMPTY }
    }
}

#[derive(Debug)]
struct Entry<T> {
    value: T,
    /// `None` once it has been verified.
    unchecked: Option<SignedDigest>,
}

/// One validator's signatures. Those for different requests, and a liar's, need not be cumulative.
#[derive(Debug)]
struct SignerEntries<T> {
    /// None covers less than another.
    entries: Vec<Entry<T>>,
    coverage: Coverage,
    is_faulty: bool,
}

#[derive(Debug)]
pub(crate) struct SignatureCollector<T> {
    /// Indexed by validator.
    signers: Vec<SignerEntries<T>>,
    included_counts: MemberCounts,
    verified_counts: MemberCounts,
    /// After a failed batch each signature is verified alone, so that f false ones cost one batch.
    has_failed_batch: bool,
    /// The signers of the false signatures that have been found and not taken.
    pub false_signers: Vec<ValidatorIndex>,
}

impl<T: MemberSignature> SignatureCollector<T> {
    pub fn new(committee: &Committee) -> Self {
        let create_signer = |_| SignerEntries {
            entries: Vec::new(),
            coverage: Coverage::default(),
            is_faulty: false,
        };
        Self {
            signers: (0..committee.get_validator_count()).map(create_signer).collect(),
            included_counts: MemberCounts::default(),
            verified_counts: MemberCounts::default(),
            has_failed_batch: false,
            false_signers: Vec::new(),
        }
    }

    /// Records `value`, whose signature is `signed`, if it says something new about `members`. A signer
    /// gets at most `max_count` entries.
    pub fn add_signature(
        &mut self,
        value: T,
        signed: SignedDigest,
        members: MemberSet,
        max_count: usize,
    ) {
        let (signer, coverage) =
            (&mut self.signers[usize::from(value.get_signer())], value.get_coverage());
        if signer.is_faulty || (coverage.subtract(signer.coverage) & members).is_empty() {
            return;
        }
        signer.entries.retain(|entry| !entry.value.get_coverage().subtract(coverage).is_empty());
        if signer.entries.len() < max_count {
            // Most signers have one entry.
            signer.entries.reserve_exact(1);
            signer.entries.push(Entry { value, unchecked: Some(signed) });
            self.included_counts.add_members(coverage.included - signer.coverage.included);
            self.verified_counts.add_members(coverage.verified - signer.coverage.verified);
            signer.coverage.included |= coverage.included;
            signer.coverage.verified |= coverage.verified;
        }
    }

    /// Returns the members that the signatures of `signer` include.
    pub fn get_members(&self, signer: ValidatorIndex) -> MemberSet {
        self.signers[usize::from(signer)].coverage.included
    }

    /// Returns the members that `threshold` signers include. Some signatures may be unchecked.
    pub fn select_included(&self, committee: &Committee, threshold: Threshold) -> MemberSet {
        self.included_counts.select_members(committee, threshold)
    }

    /// Like [`Self::select_included`], for the members that votes have as verified.
    pub fn select_verified(&self, committee: &Committee, threshold: Threshold) -> MemberSet {
        self.verified_counts.select_members(committee, threshold)
    }

    /// Iterates over the signatures that include any of `members`, in ascending order of signer.
    pub fn iterate_values(&self, members: MemberSet) -> impl Iterator<Item = T> {
        let values = self.signers.iter().flat_map(|signer| &signer.entries).map(|e| e.value);
        values.filter(move |value| !(value.get_coverage().included & members).is_empty())
    }

    /// Returns whether all `values`, which it holds, are valid. It discards all signatures of the signer
    /// of one that is not.
    pub fn verify_values(&mut self, committee: &Committee, values: &[T]) -> bool {
        let take_unchecked = |value: &T| {
            let entries = &mut self.signers[usize::from(value.get_signer())].entries;
            let entry = entries.iter_mut().find(|entry| entry.value == *value);
            Some((value.get_signer(), entry.expect("the value is held").unchecked.take()?))
        };
        let (signers, batch): (Vec<_>, Vec<_>) = values.iter().filter_map(take_unchecked).unzip();
        let scheme = committee.get_scheme();
        if batch.is_empty() || !self.has_failed_batch && scheme.are_all_valid(&batch) {
            return true;
        }
        self.has_failed_batch = true;
        let previous_count = self.false_signers.len();
        for (signer, SignedDigest { digest, key, signature }) in signers.into_iter().zip(batch) {
            if !scheme.is_valid(&digest, &key, &signature) {
                self.discard_signer(signer);
            }
        }
        self.false_signers.len() == previous_count
    }

    /// Discards the signatures of `signer`, which has sent a false one, and ignores its later ones.
    pub fn discard_signer(&mut self, signer: ValidatorIndex) {
        self.signers[usize::from(signer)] =
            SignerEntries { entries: Vec::new(), coverage: Coverage::default(), is_faulty: true };
        self.included_counts = self.signers.iter().map(|each| each.coverage.included).collect();
        self.verified_counts = self.signers.iter().map(|each| each.coverage.verified).collect();
        self.false_signers.push(signer);
    }

    pub fn is_faulty(&self, signer: ValidatorIndex) -> bool {
        self.signers[usize::from(signer)].is_faulty
    }
}
