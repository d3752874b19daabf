//! Which transactions a vote, a certificate and a record may cover: none that is invalid, late or
//! refused.

use std::collections::BTreeMap;

use zkpot_consensus::{Refusal, Response};
use zkpot_ledger::claims::{UnverifiedVote, Vote};
use zkpot_ledger::{
    AdmissionCertificate, AttemptId, Header, Progress, Round, Threshold, Transaction,
    TransactionId, VoteSignature,
};

use super::Monitor;
use crate::action::Validity;
use crate::{Counter, HostIndex, HostSet, Violation};

#[derive(Default)]
pub(super) struct TransactionLog {
    transactions: BTreeMap<TransactionId, KnownTransaction>,
    attempts: BTreeMap<AttemptId, KnownAttempt>,
}

/// All host sets contain only correct hosts, and cover all of their boots.
struct KnownTransaction {
    transaction: Transaction,
    validity: Validity,
    first_sent_at_ms: u64,
    /// The verdict of the round's rules on all but the proof, once they are known.
    satisfies_rules: Option<bool>,
    /// The hosts that it reached before their deadline.
    punctual_hosts: HostSet,
    /// The hosts that it reached before their deadline plus `max_clock_skew`.
    timely_hosts: HostSet,
    holders: HostSet,
    /// The hosts whose verifier has accepted its proof.
    verifiers: HostSet,
    has_vote: bool,
    /// The attempts whose admission certificate a correct host has stored.
    certified_attempts: Vec<AttemptId>,
}

#[derive(Default)]
struct KnownAttempt {
    /// The signers of the votes that its bank has sent to anyone.
    disclosed_voters: HostSet,
    /// Those of them whose vote is verified.
    disclosed_verifiers: HostSet,
    /// Its bank reported that the transaction is refused.
    is_refused: bool,
}

impl Monitor {
    /// Notes that a sender starts to send `transaction`. Every one enters the simulation this way.
    pub fn observe_submission(&mut self, transaction: &Transaction, validity: Validity) {
        let id = transaction.get_header().compute_id();
        self.transactions.transactions.entry(id).or_insert_with(|| KnownTransaction {
            transaction: transaction.clone(),
            validity,
            first_sent_at_ms: self.now_ms,
            satisfies_rules: None,
            punctual_hosts: HostSet::EMPTY,
            timely_hosts: HostSet::EMPTY,
            holders: HostSet::EMPTY,
            verifiers: HostSet::EMPTY,
            has_vote: false,
            certified_attempts: Vec::new(),
        });
    }

    /// Notes that a request for `id`, or its notice, reached `host` `lateness_ms` after the deadline
    /// by the clock that `host` has adopted. `None` means before that deadline.
    pub fn observe_arrival(
        &mut self,
        host: HostIndex,
        id: TransactionId,
        lateness_ms: Option<u64>,
    ) {
        let max_skew_ms = self.clocks.max_skew_ms;
        if let Some(known) = self.find_transaction(host, id) {
            if lateness_ms.is_none() {
                known.punctual_hosts.insert(host);
            }
            if lateness_ms < Some(max_skew_ms) {
                known.timely_hosts.insert(host);
            }
        }
    }

    /// Notes that the verifier of `host` has accepted the proof of `id`.
    pub fn observe_verification(&mut self, host: HostIndex, id: TransactionId) {
        if let Some(known) = self.find_transaction(host, id) {
            known.verifiers.insert(host);
        }
    }

    /// Notes that a bank has sent `votes` for `attempt_id` to a validator.
    pub fn observe_disclosure(
        &mut self,
        round: Round,
        attempt_id: AttemptId,
        votes: &[VoteSignature],
    ) {
        let Some(log) = self.rounds.get(round as usize - 1) else { return };
        let attempt = self.transactions.attempts.entry(attempt_id).or_default();
        for vote in votes {
            let Some(&host) = log.hosts.get(usize::from(vote.signer)) else { continue };
            attempt.disclosed_voters.insert(host);
            if !vote.is_unverified {
                attempt.disclosed_verifiers.insert(host);
            }
        }
    }

    /// Returns the total weight of the transactions with the round, the sender and the kind of `header`.
    pub fn sum_sender_weights(&self, header: &Header) -> usize {
        let headers = self.transactions.transactions.values().map(|k| k.transaction.get_header());
        let get_key = |header: &Header| (header.round, header.sender, header.body.get_kind());
        headers.filter(|other| get_key(other) == get_key(header)).map(Header::compute_weight).sum()
    }

    /// Returns whether the transaction is genuine and satisfies the rules of its round.
    pub fn is_admissible(&mut self, id: TransactionId) -> bool {
        self.get_validity(id) == Validity::Valid
    }

    /// Returns the transactions of `round` that have an invalid proof.
    pub fn list_invalid_proofs(&self, round: Round) -> impl Iterator<Item = TransactionId> {
        let transactions = self.transactions.transactions.iter().filter(move |(_, known)| {
            known.validity == Validity::InvalidProof
                && known.transaction.get_header().round == round
        });
        transactions.map(|(id, _)| *id)
    }

    /// Checks that the attempt of `claim`, which its bank reports as refused, can put nothing in the
    /// record of `round`.
    pub fn observe_refusal(&mut self, round: Round, claim: Vote) -> Result<(), Violation> {
        let Vote { transaction_id, attempt_id } = claim;
        let attempt = self.transactions.attempts.entry(attempt_id).or_default();
        attempt.is_refused = true;
        let Some(log) = self.rounds.get(round as usize - 1) else { return Ok(()) };
        let can_be_certified = log.is_quorum(attempt.disclosed_voters | self.byzantine)
            && log.has_reached(Threshold::OneCorrect, attempt.disclosed_verifiers | self.byzantine);
        if log.record.is_none() && can_be_certified {
            return Err(Violation::RefusedAttemptAdmitted { attempt_id });
        }
        if log.is_recorded(transaction_id) {
            self.check_recorded_transaction(round, transaction_id)?;
        }
        Ok(())
    }

    /// Checks the signatures in a response of a correct host.
    pub fn observe_response(
        &mut self,
        host: HostIndex,
        response: &Response,
    ) -> Result<(), Violation> {
        self.coverage.increment(classify_response(response));
        match response {
            Response::Progress(Progress::Vote { vote, .. }) => {
                self.observe_signed(host, vote, Self::observe_vote)
            }
            Response::Progress(Progress::UnverifiedVote { vote, .. }) => {
                self.observe_signed(host, vote, Self::observe_unverified_vote)
            }
            Response::Progress(Progress::Ack { ack, .. }) => {
                self.observe_signed(host, ack, Self::observe_ack)
            }
            _ => Ok(()),
        }
    }

    /// Checks what the `certificate` that a correct host has stored must imply.
    pub(super) fn observe_admission(
        &mut self,
        certificate: &AdmissionCertificate,
    ) -> Result<(), Violation> {
        let (round, Vote { transaction_id: id, attempt_id }) =
            (certificate.round, certificate.claim);
        let reject = |cause| Err(Violation::WronglyAdmitted { round, id, cause });
        if !self.is_admissible(id) {
            return reject("it is invalid");
        }
        let log = &self.rounds[round as usize - 1];
        let known = self.transactions.transactions.get_mut(&id).expect("it is admissible");
        if known.certified_attempts.contains(&attempt_id) {
            return Ok(());
        }
        known.certified_attempts.push(attempt_id);
        if known.transaction.get_header().get_submission().is_some() && known.verifiers.is_empty() {
            return reject("no correct validator has verified its proof");
        } else if !log.is_quorum(known.holders | self.byzantine) {
            return reject("no quorum has stored it");
        } else if known.punctual_hosts.is_empty() {
            return reject("it reached no correct validator before the deadline");
        } else if !log.is_quorum(known.timely_hosts | self.byzantine) {
            return reject("it reached no quorum within the clock skew");
        }
        let is_mixed = certificate.signatures.iter().any(|vote| vote.is_unverified);
        self.coverage.increment_if(Counter::CertificateWithUnverifiedVotes, is_mixed);
        Ok(())
    }

    /// Checks a stored transaction. From rules version 3 on, its proof may be invalid.
    pub(super) fn observe_transaction(
        &mut self,
        host: HostIndex,
        id: TransactionId,
        transaction: &Transaction,
    ) -> Result<(), Violation> {
        let is_allowed = match self.get_validity(id) {
            Validity::Valid => true,
            Validity::InvalidProof => self.has_version_3_rules(transaction.get_header().round),
            Validity::InvalidHeader => false,
        };
        let known = self.find_transaction(host, id);
        let known = known.filter(|known| is_allowed && known.transaction == *transaction);
        known.ok_or(Violation::InvalidTransactionStored { host, id })?.holders.insert(host);
        Ok(())
    }

    /// Returns whether the verifier of `host` has accepted the proof of `header`, if it has one.
    pub(super) fn has_verified(&self, host: HostIndex, header: &Header) -> bool {
        let known = self.transactions.transactions.get(&header.compute_id());
        header.get_submission().is_none() || known.is_some_and(|k| k.verifiers.contains(host))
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
        let TransactionLog { transactions, attempts } = &self.transactions;
        let is_refused = |attempt_id| attempts.get(attempt_id).is_some_and(|a| a.is_refused);
        if transactions[&id].certified_attempts.iter().all(is_refused) {
            return reject("refused");
        }
        if self.is_late(round, id) {
            return reject("late");
        }
        Ok(())
    }

    fn observe_vote(&mut self, host: HostIndex, round: Round, vote: Vote) -> Result<(), Violation> {
        let id = vote.transaction_id;
        let cause = if !self.is_admissible(id) {
            Some("the transaction is invalid")
        } else if !self
            .has_verified(host, self.transactions.transactions[&id].transaction.get_header())
        {
            Some("it has not verified the proof")
        } else {
            self.record_vote(host, round, id).err()
        };
        cause.map_or(Ok(()), |cause| Err(Violation::from_signature(host, round, &vote, cause)))
    }

    fn observe_unverified_vote(
        &mut self,
        host: HostIndex,
        round: Round,
        vote: UnverifiedVote,
    ) -> Result<(), Violation> {
        let id = vote.0.transaction_id;
        let result = match self.get_validity(id) {
            _ if !self.has_version_3_rules(round) => Err("the rules are older than version 3"),
            Validity::InvalidHeader => Err("the transaction is invalid"),
            validity => {
                self.coverage
                    .increment_if(Counter::InvalidProofGotVote, validity != Validity::Valid);
                self.record_vote(host, round, id)
            }
        };
        result.map_err(|cause| Violation::from_signature(host, round, &vote, cause))
    }

    /// Notes a vote of either kind, unless it returns why `host` must not have signed one.
    fn record_vote(
        &mut self,
        host: HostIndex,
        round: Round,
        id: TransactionId,
    ) -> Result<(), &'static str> {
        let is_late = self.is_late(round, id) && !self.clocks.slow.contains(host);
        let known = self.transactions.transactions.get_mut(&id).expect("it has a valid header");
        let is_witnessed = !known.punctual_hosts.contains(host);
        if !known.holders.contains(host) {
            return Err("it has not stored the transaction");
        } else if is_late || !known.timely_hosts.contains(host) {
            return Err("the transaction is late");
        } else if is_witnessed && !known.has_vote {
            return Err("the transaction is late, and has no correct witness");
        }
        known.has_vote = true;
        self.coverage.increment_if(Counter::VoteByWitnesses, is_witnessed);
        Ok(())
    }

    /// A transaction that breaks the rules of its round, or whose round is unknown, has an invalid header.
    fn get_validity(&mut self, id: TransactionId) -> Validity {
        let known = self.transactions.transactions.get_mut(&id);
        let validity = known.and_then(|known| {
            let log = self.rounds.get(known.transaction.get_header().round as usize - 1)?;
            let check_rules = || log.context.verify_transaction(known.transaction.clone()).is_ok();
            known.satisfies_rules.get_or_insert_with(check_rules).then_some(known.validity)
        });
        validity.unwrap_or(Validity::InvalidHeader)
    }

    /// Returns the entry of `id`, unless `host` is Byzantine.
    fn find_transaction(
        &mut self,
        host: HostIndex,
        id: TransactionId,
    ) -> Option<&mut KnownTransaction> {
        self.transactions.transactions.get_mut(&id).filter(|_| !self.byzantine.contains(host))
    }

    /// Returns whether `id` was first sent after the deadline and twice the clock skew, and
    /// no quorum of slow and Byzantine validators can admit it regardless.
    fn is_late(&self, round: Round, id: TransactionId) -> bool {
        let log = &self.rounds[round as usize - 1];
        let limit_ms = log.get_deadline_ms() + 2 * self.clocks.max_skew_ms;
        self.transactions.transactions[&id].first_sent_at_ms > limit_ms
            && !log.is_quorum(self.clocks.slow | self.byzantine)
    }
}

fn classify_response(response: &Response) -> Counter {
    match response {
        Response::Unknown => Counter::OutcomeUnknown,
        Response::Superseded | Response::Progress(Progress::Pending) => Counter::AnsweredSuperseded,
        Response::Progress(Progress::Vote { .. }) => Counter::VerifiedVote,
        Response::Progress(Progress::UnverifiedVote { .. }) => Counter::UnverifiedVote,
        Response::Progress(Progress::Admitted(_)) => Counter::AnsweredAdmitted,
        Response::Progress(Progress::Ack { .. }) => Counter::Ack,
        Response::Batch(response) => match response.vote {
            Some(vote) if vote.verified.is_empty() => Counter::UnverifiedVote,
            Some(_) => Counter::VerifiedVote,
            None if response.ack.is_some() => Counter::Ack,
            None if response.certificates.is_empty() => Counter::OutcomeUnknown,
            None => Counter::AnsweredAdmitted,
        },
        Response::RoundFinal(_) => Counter::AnsweredFromRecord,
        Response::Refused(Refusal::Sealed { .. }) => Counter::RefusedSealed,
        Response::Refused(Refusal::SubmissionLimit) => Counter::RefusedSubmissionLimit,
        Response::Refused(Refusal::WrongValidator { .. }) => Counter::RefusedWrongValidator,
        Response::Refused(Refusal::Late { .. }) => Counter::RefusedLate,
        Response::Refused(Refusal::NoQuorum { .. }) => Counter::RefusedNoQuorum,
        Response::Refused(Refusal::Recovering) => Counter::RefusedRecovering,
        Response::Refused(Refusal::RoundNotOpen { .. }) => Counter::RefusedRoundNotOpen,
        Response::Refused(Refusal::InvalidHeader(_)) => Counter::RefusedInvalidHeader,
        Response::Refused(Refusal::InvalidProof) => Counter::RefusedInvalidProof,
        Response::Refused(Refusal::InvalidCertificate(_)) => Counter::RefusedInvalidCertificate,
        Response::Refused(_) => Counter::RefusedOther,
    }
}
