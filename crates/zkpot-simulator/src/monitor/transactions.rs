//! Which transactions a record may contain: none that is invalid, late or refused.

use std::collections::BTreeMap;

use zkpot_consensus::{Refusal, Response};
use zkpot_ledger::claims::Vote;
use zkpot_ledger::{
    Attempt, AttemptId, Header, Progress, PublicKey, Round, Transaction, TransactionId,
};

use super::Monitor;
use crate::{Counter, HostIndex, HostSet, Violation};

#[derive(Default)]
pub(super) struct TransactionLog {
    transactions: BTreeMap<TransactionId, KnownTransaction>,
    attempts: BTreeMap<AttemptId, KnownAttempt>,
    /// When the first notice or attempt of each transaction was sent.
    first_sent_at_ms: BTreeMap<TransactionId, u64>,
}

struct KnownTransaction {
    transaction: Transaction,
    is_forgery: bool,
    /// The verdict of the round's admission rules, once they are known.
    is_admissible: Option<bool>,
    attempt_ids: Vec<AttemptId>,
    /// The hosts that have ever stored the transaction.
    holders: HostSet,
}

struct KnownAttempt {
    gateway: PublicKey,
    /// A correct gateway refused it, or had to because its deadline had passed.
    is_refused: bool,
    /// Its bank reported that the transaction is refused.
    is_reported_refused: bool,
    is_certified: bool,
}

impl Monitor {
    /// Notes that a sender signed an attempt. Every transaction enters the simulation this way.
    pub fn observe_attempt(
        &mut self,
        attempt: Attempt,
        transaction: &Transaction,
        is_forgery: bool,
        sent_at_ms: u64,
    ) {
        let (transaction_id, attempt_id) = (attempt.transaction_id, attempt.compute_id());
        let TransactionLog { transactions, attempts, first_sent_at_ms } = &mut self.transactions;
        first_sent_at_ms.entry(transaction_id).or_insert(sent_at_ms);
        let known = transactions.entry(transaction_id).or_insert_with(|| KnownTransaction {
            transaction: transaction.clone(),
            is_forgery,
            is_admissible: None,
            attempt_ids: Vec::new(),
            holders: HostSet::EMPTY,
        });
        attempts.entry(attempt_id).or_insert_with(|| {
            known.attempt_ids.push(attempt_id);
            KnownAttempt {
                gateway: attempt.gateway,
                is_refused: false,
                is_reported_refused: false,
                is_certified: false,
            }
        });
    }

    /// Notes that a sender has fixed the transaction `id` by a notice.
    pub fn observe_notice(&mut self, id: TransactionId) {
        self.transactions.first_sent_at_ms.entry(id).or_insert(self.now_ms);
    }

    /// Returns the only key that may get the votes for an attempt.
    pub fn get_gateway(&self, attempt_id: AttemptId) -> Option<PublicKey> {
        self.transactions.attempts.get(&attempt_id).map(|attempt| attempt.gateway)
    }

    /// Counts the transactions with the round, the sender and the kind of `header`.
    pub fn count_transactions(&self, header: &Header) -> usize {
        let headers = self.transactions.transactions.values().map(|k| k.transaction.get_header());
        let get_key = |header: &Header| (header.round, header.sender, header.body.get_kind());
        headers.filter(|other| get_key(other) == get_key(header)).count()
    }

    /// Returns whether the transaction is genuine and satisfies the rules of its round.
    pub fn is_admissible(&mut self, id: TransactionId) -> bool {
        let Some(known) = self.transactions.transactions.get_mut(&id) else { return false };
        let Some(log) = self.rounds.get(known.transaction.get_header().round as usize - 1) else {
            return false;
        };
        *known.is_admissible.get_or_insert_with(|| {
            !known.is_forgery && log.context.verify_transaction(known.transaction.clone()).is_ok()
        })
    }

    /// Notes that an attempt must never have an admission certificate.
    pub fn observe_refusal(&mut self, attempt_id: AttemptId) -> Result<(), Violation> {
        self.update_attempt(attempt_id, |attempt| attempt.is_refused = true)
    }

    /// Notes that none of `attempt_ids` may put the transaction `id` in the record of `round`.
    pub fn observe_reported_refusal(
        &mut self,
        round: Round,
        id: TransactionId,
        mut attempt_ids: impl Iterator<Item = AttemptId>,
    ) -> Result<(), Violation> {
        attempt_ids.try_for_each(|id| self.update_attempt(id, |a| a.is_reported_refused = true))?;
        if self.get_round(round).is_some_and(|log| log.is_recorded(id)) {
            self.check_recorded_transaction(round, id)?;
        }
        Ok(())
    }

    /// Checks a correct gateway's response. A refusal binds the attempt `refusal_scope`.
    pub fn observe_response(
        &mut self,
        host: HostIndex,
        transaction_id: TransactionId,
        refusal_scope: Option<AttemptId>,
        response: &Response,
    ) -> Result<(), Violation> {
        self.coverage.increment(classify_response(response));
        match response {
            Response::Refused(_) => refusal_scope.map_or(Ok(()), |id| self.observe_refusal(id)),
            Response::Saved(receipt) => {
                let committee = self.get_round(receipt.round).map(|r| r.context.get_committee());
                if receipt.claim.transaction_id != transaction_id
                    || committee.is_none_or(|c| c.verify_certificate(receipt.clone()).is_err())
                {
                    return Err(Violation::InvalidEffect { host, cause: "the receipt is invalid" });
                }
                self.observe_certificate(host, receipt, Self::observe_ack)
            }
            Response::Progress(Progress::Vote { vote, .. }) => {
                self.observe_signed(host, vote, Self::observe_vote)
            }
            Response::Progress(Progress::Admitted(certificate)) => {
                self.observe_admission(certificate.claim.attempt_id)
            }
            Response::Progress(Progress::Ack { ack, .. }) => {
                self.observe_signed(host, ack, Self::observe_ack)
            }
            Response::Unknown | Response::RoundFinal(_) | Response::Progress(Progress::Pending) => {
                Ok(())
            }
        }
    }

    pub(super) fn observe_admission(&mut self, attempt_id: AttemptId) -> Result<(), Violation> {
        self.update_attempt(attempt_id, |attempt| attempt.is_certified = true)
    }

    pub(super) fn observe_transaction(
        &mut self,
        host: HostIndex,
        id: TransactionId,
        transaction: &Transaction,
    ) -> Result<(), Violation> {
        let known = self.transactions.transactions.get_mut(&id);
        let known = known.filter(|known| !known.is_forgery && known.transaction == *transaction);
        known.ok_or(Violation::InvalidTransactionStored { host, id })?.holders.insert(host);
        Ok(())
    }

    /// Returns why `host` must not have signed `vote`, if there is a reason.
    pub(super) fn find_vote_error(
        &mut self,
        host: HostIndex,
        round: Round,
        vote: Vote,
    ) -> Option<&'static str> {
        if !self.is_admissible(vote.transaction_id) {
            return Some("the transaction is invalid");
        }
        let known = &self.transactions.transactions[&vote.transaction_id];
        if !known.holders.contains(host) {
            return Some("it has not stored the transaction");
        }
        let is_late = self.is_late(round, vote.transaction_id) && !self.clocks.slow.contains(host);
        is_late.then_some("the transaction is late")
    }

    pub(super) fn check_recorded_transaction(
        &mut self,
        round: Round,
        id: TransactionId,
    ) -> Result<(), Violation> {
        let reject = |cause| Err(Violation::WronglyRecorded { round, id, cause });
        if !self.is_admissible(id) {
            return reject("invalid");
        }
        let TransactionLog { transactions, attempts, .. } = &self.transactions;
        let attempt_ids = &transactions[&id].attempt_ids;
        let mut certified = attempt_ids.iter().map(|id| &attempts[id]).filter(|a| a.is_certified);
        if certified.all(|attempt| attempt.is_reported_refused) {
            return reject("refused");
        }
        if self.is_late(round, id) {
            return reject("late");
        }
        Ok(())
    }

    /// Returns whether `id` was first sent after the deadline and twice the clock skew, and
    /// no quorum of slow and Byzantine validators can admit it regardless.
    fn is_late(&self, round: Round, id: TransactionId) -> bool {
        let limit_ms =
            self.rounds[round as usize - 1].get_deadline_ms() + 2 * self.clocks.max_skew_ms;
        self.transactions.first_sent_at_ms.get(&id).is_none_or(|time_ms| *time_ms > limit_ms)
            && !self.rounds[round as usize - 1].is_quorum(self.clocks.slow | self.byzantine)
    }

    fn update_attempt(
        &mut self,
        attempt_id: AttemptId,
        update: impl FnOnce(&mut KnownAttempt),
    ) -> Result<(), Violation> {
        let Some(attempt) = self.transactions.attempts.get_mut(&attempt_id) else { return Ok(()) };
        update(attempt);
        if attempt.is_refused && attempt.is_certified {
            return Err(Violation::RefusedAttemptAdmitted { attempt_id });
        }
        Ok(())
    }
}

fn classify_response(response: &Response) -> Counter {
    match response {
        Response::Saved(_) => Counter::Receipt,
        Response::Unknown => Counter::OutcomeUnknown,
        Response::Progress(Progress::Vote { .. }) => Counter::DirectVote,
        Response::Progress(Progress::Pending) => Counter::AnsweredPending,
        Response::Progress(Progress::Admitted(_)) => Counter::AnsweredAdmitted,
        Response::Progress(Progress::Ack { .. }) => Counter::DirectAck,
        Response::Refused(Refusal::Sealed { .. }) => Counter::RefusedSealed,
        Response::Refused(Refusal::SubmissionLimit) => Counter::RefusedSubmissionLimit,
        Response::Refused(Refusal::WrongToken) => Counter::RefusedWrongToken,
        Response::RoundFinal(_) => Counter::AnsweredFromRecord,
        Response::Refused(Refusal::Late { .. }) => Counter::RefusedLate,
        Response::Refused(Refusal::NoQuorum { .. }) => Counter::RefusedNoQuorum,
        Response::Refused(Refusal::Recovering) => Counter::RefusedRecovering,
        Response::Refused(Refusal::StaleBootId { .. }) => Counter::RefusedStaleBootId,
        Response::Refused(Refusal::RoundNotOpen { .. }) => Counter::RefusedRoundNotOpen,
        Response::Refused(Refusal::InvalidHeader(_)) => Counter::RefusedInvalidHeader,
        Response::Refused(Refusal::InvalidProof) => Counter::RefusedInvalidProof,
        Response::Refused(_) => Counter::RefusedOther,
    }
}
