//! Which transactions a vote, a certificate and a record may cover: none that is invalid, late or
//! refused.

use std::collections::BTreeMap;

use zkpot_consensus::{Refusal, Response};
use zkpot_ledger::claims::{Ack, UnverifiedVote, Vote};
use zkpot_ledger::{
    AttemptId, Batch, BatchAck, BatchCertificate, BatchRequest, BatchResponse, BatchVote, Header,
    Progress, Round, Threshold, Transaction, TransactionId,
};

use super::Monitor;
use crate::action::Validity;
use crate::{Counter, HostIndex, HostSet, Violation};

#[derive(Default)]
pub(super) struct TransactionLog {
    transactions: BTreeMap<TransactionId, KnownTransaction>,
    /// By member and batch.
    attempts: BTreeMap<Vote, KnownAttempt>,
}

/// All host sets contain only correct hosts, and cover all of their boots.
struct KnownTransaction {
    transaction: Transaction,
    validity: Validity,
    weight: usize,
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
    /// The correct hosts that have voted for the member.
    voters: HostSet,
    /// Those of them whose vote is verified.
    verifiers: HostSet,
    /// The signers of the votes for it that its submitter has sent to anyone.
    disclosed_voters: HostSet,
    /// Those of them whose vote is verified.
    disclosed_verifiers: HostSet,
    /// Its submitter reported that the transaction is refused.
    is_refused: bool,
}

impl Monitor {
    /// Notes that a sender starts to send `transaction`. Every one enters the simulation this way.
    pub fn observe_submission(
        &mut self,
        transaction: &Transaction,
        validity: Validity,
        weight: usize,
    ) {
        let id = transaction.get_header().compute_id();
        self.transactions.transactions.entry(id).or_insert_with(|| KnownTransaction {
            transaction: transaction.clone(),
            validity,
            weight,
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

    /// Notes that a submitter has sent `votes` on `batch` to a validator, and checks that they certify
    /// no member that it has reported as refused.
    pub fn observe_disclosure(
        &mut self,
        round: Round,
        batch: &Batch,
        votes: &[BatchVote],
    ) -> Result<(), Violation> {
        let log = self.rounds.get(round as usize - 1).filter(|_| !votes.is_empty());
        let Some(log) = log else { return Ok(()) };
        let claims = (0..batch.get_member_ids().len()).map(|index| (index, batch.get_claim(index)));
        for (index, claim) in claims.clone() {
            let attempt = self.transactions.attempts.entry(claim).or_default();
            for vote in votes.iter().filter(|vote| vote.stored.contains(index)) {
                let Some(&host) = log.hosts.get(usize::from(vote.signer)) else { continue };
                attempt.disclosed_voters.insert(host);
                if vote.verified.contains(index) {
                    attempt.disclosed_verifiers.insert(host);
                }
            }
        }
        claims.into_iter().try_for_each(|(_, claim)| self.check_disclosure(round, claim))
    }

    pub fn get_transaction(&self, id: TransactionId) -> Option<&Transaction> {
        self.transactions.transactions.get(&id).map(|known| &known.transaction)
    }

    /// Returns the total weight of the transactions with the round, the sender and the kind of `header`.
    pub fn sum_sender_weights(&self, header: &Header) -> usize {
        let get_key = |header: &Header| (header.round, header.sender, header.body.get_kind());
        let is_counted =
            |known: &&KnownTransaction| get_key(known.transaction.get_header()) == get_key(header);
        self.transactions.transactions.values().filter(is_counted).map(|known| known.weight).sum()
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
        self.transactions.attempts.entry(claim).or_default().is_refused = true;
        self.check_disclosure(round, claim)?;
        if self.get_round(round).is_some_and(|log| log.is_recorded(claim.transaction_id)) {
            self.check_recorded_transaction(round, claim.transaction_id)?;
        }
        Ok(())
    }

    fn check_disclosure(&self, round: Round, claim: Vote) -> Result<(), Violation> {
        let attempt = &self.transactions.attempts[&claim];
        if attempt.is_refused
            && self.get_round(round).is_some_and(|log| log.record.is_none())
            && self.can_certify(round, attempt.disclosed_voters, attempt.disclosed_verifiers)
        {
            let Vote { transaction_id: id, attempt_id } = claim;
            return Err(Violation::RefusedAttemptAdmitted { attempt_id, id });
        }
        Ok(())
    }

    /// Returns whether the votes of `voters` and the Byzantine validators make a certificate.
    fn can_certify(&self, round: Round, voters: HostSet, verifiers: HostSet) -> bool {
        let log = &self.rounds[round as usize - 1];
        log.is_quorum(voters | self.byzantine)
            && log.has_reached(Threshold::OneCorrect, verifiers | self.byzantine)
    }

    /// Checks the signatures in the `response` of a correct host to `request`.
    pub fn observe_response(
        &mut self,
        host: HostIndex,
        request: &BatchRequest,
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
            Response::Batch(response) => self.observe_batch_response(
                host,
                request.get_round(),
                request.get_batch(),
                response,
            ),
            _ => Ok(()),
        }
    }

    /// Checks each member of a vote or an ack like a lone transaction's.
    fn observe_batch_response(
        &mut self,
        host: HostIndex,
        round: Round,
        batch: &Batch,
        response: &BatchResponse,
    ) -> Result<(), Violation> {
        let is_foreign =
            response.certificates.iter().any(|certificate| certificate.batch != *batch);
        self.coverage.increment_if(Counter::AnsweredWithOtherBatch, is_foreign);
        self.coverage.increment_if(Counter::MemberRefused, !response.refusals.is_empty());
        let all = batch.get_members();
        if let Some(BatchVote { signer, stored, verified, .. }) = response.vote {
            self.coverage.increment_if(Counter::PartialVote, stored != all);
            if !all.contains_all(stored) || !stored.contains_all(verified) {
                return Err(Violation::from_signature(
                    host,
                    round,
                    &stored,
                    "its bitmaps are malformed",
                ));
            }
            for index in stored.iter() {
                let (claim, signers) = (batch.get_claim(index), [signer.into()]);
                if verified.contains(index) {
                    self.observe_signers(host, round, claim, signers, Self::observe_vote)?;
                } else {
                    let claim = UnverifiedVote(claim);
                    self.observe_signers(
                        host,
                        round,
                        claim,
                        signers,
                        Self::observe_unverified_vote,
                    )?;
                }
            }
        }
        if let Some(BatchAck { signer, members, .. }) = response.ack {
            self.coverage.increment_if(Counter::PartialAck, members != all);
            if !all.contains_all(members) {
                return Err(Violation::from_signature(
                    host,
                    round,
                    &members,
                    "its bitmap is malformed",
                ));
            }
            for index in members.iter() {
                let claim = Ack { transaction_id: batch.get_member_ids()[index] };
                self.observe_signers(host, round, claim, [signer.into()], Self::observe_ack)?;
            }
        }
        Ok(())
    }

    /// Checks what a correct host implies by storing `certificate` as the admission of `id`. It counts the
    /// votes that the correct hosts have given, and not those in `certificate`.
    pub(super) fn observe_admission(
        &mut self,
        round: Round,
        id: TransactionId,
        certificate: &BatchCertificate,
    ) -> Result<(), Violation> {
        let attempt_id = certificate.batch.get_id();
        let attempt = self.transactions.attempts.get(&Vote { transaction_id: id, attempt_id });
        let (voters, verifiers) = attempt.map(|a| (a.voters, a.verifiers)).unwrap_or_default();
        let has_votes = self.can_certify(round, voters, verifiers);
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
        } else if !has_votes {
            return reject("too few validators have voted for it in that batch");
        }
        let is_mixed = certificate.votes.iter().any(|vote| vote.verified != vote.stored);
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
        let is_refused = |&attempt_id| {
            attempts.get(&Vote { transaction_id: id, attempt_id }).is_some_and(|a| a.is_refused)
        };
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
            self.transactions.attempts.entry(vote).or_default().verifiers.insert(host);
            self.record_vote(host, round, vote).err()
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
                self.record_vote(host, round, vote.0)
            }
        };
        result.map_err(|cause| Violation::from_signature(host, round, &vote, cause))
    }

    /// Notes a vote of either kind, unless it returns why `host` must not have signed one.
    fn record_vote(
        &mut self,
        host: HostIndex,
        round: Round,
        claim: Vote,
    ) -> Result<(), &'static str> {
        let id = claim.transaction_id;
        self.transactions.attempts.entry(claim).or_default().voters.insert(host);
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
