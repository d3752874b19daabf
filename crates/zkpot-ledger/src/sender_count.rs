//! How many senders a round can have.

use crate::Configuration;

impl Configuration {
    /// Returns an upper bound on the pairs of a sender and a [`BodyKind`](crate::BodyKind) that a round of
    /// this configuration admits. Each pair has its own limit of transactions (rule A8).
    pub fn count_sender_limits(&self) -> usize {
        // Only banks send submissions and registrations. Every key can carry a recovery request.
        let key_count = self.get_bank_index().count_keys() + self.iterate_non_bank_keys().count();
        2 * self.get_member_count() + key_count
    }
}
