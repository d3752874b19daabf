//! Checks that a saved registration still stands, before a holdout's refusal would show that it does not.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use zkpot_client::TransactionKind;
use zkpot_ledger::{Commitment, Outcome, Round};

use crate::{Bank, BankError};

/// A registration that has stood in this many checks in a row has no running competitor.
const UNCONTESTED_CHECK_COUNT: u32 = 6;

/// What a process has checked of one bank's registrations.
#[derive(Default)]
pub(crate) struct RegistrationChecks {
    /// The last round whose saved registrations have been looked up in its record.
    checked_round: AtomicU64,
    /// The last such round whose record lacked one.
    lost_round: AtomicU64,
    /// The commitment that was last repeated after a replacement, and the checks in which it has stood since.
    contested: Mutex<Option<(Commitment, u32)>>,
}

impl RegistrationChecks {
    /// Returns whether the record of `round` does not count a saved registration.
    pub fn is_lost(&self, round: Round) -> bool {
        self.lost_round.load(Ordering::Relaxed) == round
    }

    /// Notes the result of a check, and returns whether to register `commitment` again. If that was done
    /// and it is replaced once more, another agent is running. The one that was replaced first then yields
    /// first, so the later agent's registration stays.
    fn add_result(&self, commitment: Commitment, is_replaced: bool) -> bool {
        let mut contested = self.contested.lock().expect("the lock is never held across a panic");
        let count = contested.filter(|(other, _)| *other == commitment).map(|(_, count)| count);
        *contested = match is_replaced {
            true => Some((commitment, 0)),
            false => count
                .map(|count| (commitment, count + 1))
                .filter(|(_, count)| *count < UNCONTESTED_CHECK_COUNT),
        };
        is_replaced && count.is_none()
    }
}

impl Bank {
    /// Returns a round up to `final_round`, if no saved registration up to that one stands. After a failed
    /// read, the next call asks again.
    pub(crate) async fn refute_registration(&self, final_round: Round) -> Option<Round> {
        match self.find_lost_registration(final_round).await {
            Ok(Some(round)) => Some(round),
            _ => self.is_registration_replaced(final_round).await.ok()?.then_some(final_round),
        }
    }

    /// Returns the last round up to `final_round` with a saved registration, if its record does not count
    /// that, after a freeze or a restore of the validators. Each round is looked up once.
    async fn find_lost_registration(&self, final_round: Round) -> Result<Option<Round>, BankError> {
        let (reader, send_log) = (self.get_reader().to_background(), self.session.get_send_log());
        let RegistrationChecks { checked_round, lost_round, .. } = &*self.registration_checks;
        let first_round = (checked_round.load(Ordering::Relaxed) + 1)
            .max(reader.get_chain().get_trusted().activation_round);
        let rounds = send_log.list_rounds(TransactionKind::Registration)?.into_iter().rev();
        for round in rounds.filter(|round| (first_round..=final_round).contains(round)) {
            let (mut has_receipt, mut is_lost) = (false, false);
            for header in send_log.list_headers(TransactionKind::Registration, round)? {
                if send_log.has_receipt_file(&header)? {
                    has_receipt = true;
                    let result = reader.fetch_result(&header).await?;
                    is_lost |= result
                        .is_none_or(|proof| matches!(proof.entry.outcome, Outcome::Frozen { .. }));
                }
            }
            if is_lost {
                lost_round.store(round, Ordering::Relaxed);
            }
            if has_receipt {
                checked_round.store(round, Ordering::Relaxed);
                return Ok(is_lost.then_some(round));
            }
        }
        Ok(None)
    }

    /// Returns whether another state directory has replaced the last saved registration, which a later
    /// holdout would take. A restored chain, or a clock that was ahead, can give that one precedence too.
    async fn is_registration_replaced(&self, final_round: Round) -> Result<bool, BankError> {
        // During a failover, the later registration must stay while its agent runs. Only the submissions to a
        // holdout that admits its model show that, so a hosted bank waits for that holdout's refusal.
        if self.shared.is_processor {
            return Ok(false);
        }
        let (reader, round) = (self.get_reader(), self.session.get_next_round());
        let newest = reader.get_chain().get_newest().clone();
        let has_cutoff = newest.has_curators() || self.find_next_holdout(round).is_some();
        if !has_cutoff
            || newest.get_schema_digest(final_round) != newest.get_schema_digest(round + 1)
        {
            return Ok(false);
        }
        let saved = self.find_registration(round).await?;
        let Some(saved) = saved.filter(|saved| saved.has_current_key && saved.round <= final_round)
        else {
            return Ok(false);
        };
        let bank_id = self.get_id(round)?;
        let is_replaced =
            reader.is_registration_replaced(final_round, bank_id, saved.commitment).await?;
        // The answer may be for a round in which this directory has registered since.
        Ok(self.find_registration(self.session.get_next_round()).await? == Some(saved)
            && self.registration_checks.add_result(saved.commitment, is_replaced))
    }
}
