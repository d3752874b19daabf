//! Collects one signature of each validator, and verifies them in one batch once they are enough.

use zkpot_ledger::{Committee, SignedDigest, Tally, Threshold, ValidatorIndex};

#[derive(Debug)]
struct Entry<T> {
    signer: ValidatorIndex,
    value: T,
    /// `None` once it has been verified.
    unchecked: Option<SignedDigest>,
}

#[derive(Debug)]
pub(crate) struct SignatureCollector<T> {
    entries: Tally<Entry<T>>,
    /// After a failed batch each signature is verified alone, so that f false ones cost one batch.
    has_failed_batch: bool,
    /// The signers of the false signatures that have been found and not taken.
    pub false_signers: Vec<ValidatorIndex>,
}

impl<T> Default for SignatureCollector<T> {
    fn default() -> Self {
        Self { entries: Tally::default(), has_failed_batch: false, false_signers: Vec::new() }
    }
}

impl<T: Copy> SignatureCollector<T> {
    /// Records `value`, whose signature is `signed`, in place of any earlier one of `signer`.
    pub fn add_signature(&mut self, signer: ValidatorIndex, value: T, signed: SignedDigest) {
        self.entries.set_answer(signer, Entry { signer, value, unchecked: Some(signed) });
    }

    pub fn find_value(&self, signer: ValidatorIndex) -> Option<T> {
        self.entries.get_answer(signer).map(|entry| entry.value)
    }

    /// Returns whether the signatures, verified or not, reach `threshold`.
    pub fn has_reached(&self, committee: &Committee, threshold: Threshold) -> bool {
        committee.has_reached(threshold, self.entries.iter().len())
    }

    /// Returns what `assemble` makes of the valid signatures, if they reach `threshold`. It gets them in
    /// ascending order of signer. Nothing is verified until it accepts the unverified ones.
    pub fn assemble_valid<R>(
        &mut self,
        committee: &Committee,
        threshold: Threshold,
        assemble: impl Fn(Vec<T>) -> Option<R>,
    ) -> Option<R> {
        let try_assemble = |collector: &Self| {
            collector.has_reached(committee, threshold).then_some(())?;
            assemble(collector.entries.iter().map(|entry| entry.value).collect())
        };
        try_assemble(self)?;
        self.remove_false_signatures(committee);
        try_assemble(self)
    }

    fn remove_false_signatures(&mut self, committee: &Committee) {
        let unchecked =
            self.entries.iter().filter_map(|e| Some(((e.signer, e.value), e.unchecked?)));
        let (entries, batch): (Vec<_>, Vec<_>) = unchecked.unzip();
        let scheme = committee.get_scheme();
        self.has_failed_batch = self.has_failed_batch || !scheme.are_all_valid(&batch);
        for ((signer, value), SignedDigest { digest, key, signature }) in
            entries.into_iter().zip(batch)
        {
            if self.has_failed_batch && !scheme.is_valid(&digest, &key, &signature) {
                self.entries.remove_answer(signer);
                self.false_signers.push(signer);
            } else {
                self.entries.set_answer(signer, Entry { signer, value, unchecked: None });
            }
        }
    }
}
