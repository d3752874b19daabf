//! The attempts that this validator has accepted from clients in one round (rules A2 and A11).

use std::collections::BTreeMap;

use zkpot_ledger::claims::Vote;
use zkpot_ledger::{Attempt, PublicKey, Token, TransactionId};

use crate::Refusal;

/// The most attempts of one sender that a validator accepts in one round. It also bounds the
/// requests that wait for one receipt, and the sender's refused transactions for rule A4.
pub(super) const MAX_ATTEMPTS_PER_SENDER: usize = 64;

#[derive(Debug)]
struct AcceptedAttempt {
    attempt: Attempt,
    /// Why this validator gave it up, if it did.
    refusal: Option<Box<Refusal>>,
}

#[derive(Debug, Default)]
pub(super) struct AcceptedAttempts {
    attempts: BTreeMap<TransactionId, Vec<AcceptedAttempt>>,
    sender_counts: BTreeMap<PublicKey, usize>,
}

impl AcceptedAttempts {
    pub fn get_count(&self) -> usize {
        self.sender_counts.values().sum()
    }

    /// Returns whether `attempt` has been accepted before, or why it cannot be accepted.
    pub fn check_attempt(&self, attempt: Attempt, sender: PublicKey) -> Result<bool, Refusal> {
        match self.list_attempts(attempt.transaction_id).find(|entry| entry.attempt == attempt) {
            Some(AcceptedAttempt { refusal: Some(_), .. }) => Err(Refusal::ReplayedAttempt),
            Some(_) => Ok(true),
            // Faulty validators can make attempts fail, so this refusal is not permanent.
            None if self.sender_counts.get(&sender) == Some(&MAX_ATTEMPTS_PER_SENDER) => {
                Err(Refusal::AttemptLimit { max: MAX_ATTEMPTS_PER_SENDER })
            }
            None => Ok(false),
        }
    }

    /// Accepts `attempt` and returns true, if it is new and within the limit of `sender`.
    pub fn insert_attempt(&mut self, attempt: Attempt, sender: PublicKey) -> bool {
        let is_new = self.check_attempt(attempt, sender) == Ok(false);
        if is_new {
            *self.sender_counts.entry(sender).or_default() += 1;
            let entry = AcceptedAttempt { attempt, refusal: None };
            self.attempts.entry(attempt.transaction_id).or_default().push(entry);
        }
        is_new
    }

    /// Returns whether the attempt of `token` has been refused, or `None` if it is unknown.
    pub fn find_outcome(&self, id: TransactionId, token: &Token) -> Option<Result<(), Refusal>> {
        let boot_id = token.compute_boot_id();
        let entry = self.list_attempts(id).find(|entry| entry.attempt.boot_id == boot_id)?;
        Some(entry.refusal.as_deref().cloned().map_or(Ok(()), Err))
    }

    /// Returns whether `vote` is for the direct attempt that belongs to an accepted one.
    pub fn is_direct_vote(
        &self,
        Vote { transaction_id, attempt_id }: Vote,
        sender: PublicKey,
    ) -> bool {
        self.list_attempts(transaction_id).any(|entry| {
            Attempt::new_direct(transaction_id, sender, entry.attempt.nonce).compute_id()
                == attempt_id
        })
    }

    /// Refuses those attempts of the transaction `id` that have not been refused before.
    pub fn refuse_attempts(&mut self, id: TransactionId, refusal: &Refusal) {
        for entry in self.attempts.get_mut(&id).into_iter().flatten() {
            entry.refusal.get_or_insert_with(|| Box::new(refusal.clone()));
        }
    }

    fn list_attempts(&self, id: TransactionId) -> impl Iterator<Item = &AcceptedAttempt> {
        self.attempts.get(&id).into_iter().flatten()
    }
}
