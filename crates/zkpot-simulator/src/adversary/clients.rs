//! Attacks on correct submitters: silence, false answers, and misuse of their requests.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use zkpot_consensus::{Refusal, Response};
use zkpot_ledger::{
    Batch, BatchAck, BatchAttempt, BatchRequest, BatchResponse, BatchVote, BatchVoteRequest,
    ConfigurationHash, HeaderError, Intent, MemberRefusal, MemberSet, Nonce, Signature,
    SignedBatchIntent, Signer,
};

use super::{Adversary, Attack, Behavior, Forgery};
use crate::monitor::Monitor;
use crate::{Counter, HostIndex, HostSet, get_validator_signer};

/// What a Byzantine validator does with a client's request instead of passing it to its replica.
pub(crate) enum Interception {
    Silence,
    Answer(Box<Response>),
}

impl Adversary {
    /// Returns `None` if the replica of `host` gets the request.
    pub fn intercept_request(
        &mut self,
        host: HostIndex,
        request: &BatchRequest,
        monitor: &mut Monitor,
    ) -> Option<Interception> {
        let mut interception = None;
        if !self.attacker.behaviors.is_empty() {
            self.attack_round(request.get_round(), monitor, |attack| {
                attack.misuse_request(host, request);
                interception = attack.draw_interception(host, request);
            });
        }
        interception
    }
}

impl Attack<'_> {
    /// Uses the votes in `request`, and replays it to the correct validators.
    fn misuse_request(&mut self, host: HostIndex, request: &BatchRequest) {
        match request {
            BatchRequest::Vote(request) => {
                if !request.witnesses.is_empty() {
                    self.collect_votes(request.attempt.get_batch(), &request.witnesses);
                }
                if self.attacker.draw_behavior(Behavior::Replay, 0.1) {
                    self.resubmit_members(host, request);
                }
            }
            BatchRequest::Admission(request) => {
                let is_revealed = self.attacker.draw_behavior(Behavior::Equivocate, 0.5);
                request.admissions.iter().for_each(|each| self.learn_admission(each, is_revealed));
            }
            BatchRequest::Intent(_) => {}
        }
        if self.attacker.draw_behavior(Behavior::Replay, 0.3) {
            let (delay_ms, is_altered) =
                (self.attacker.draw_delay(), self.attacker.random.random());
            for victim in self.attacker.draw_victims().iter() {
                let request =
                    if is_altered { readdress_request(request, victim) } else { request.clone() };
                let forgery = Forgery::Replay(HostSet::of([victim]), request.into());
                self.attacker.forgeries.push((delay_ms, forgery));
            }
        }
    }

    /// Sends the members of `request` in a batch of `host`, with the authorizations of their submitter.
    fn resubmit_members(&mut self, host: HostIndex, request: &BatchVoteRequest) {
        let (key, nonce) =
            (get_validator_signer(host).get_public_key(), Nonce(self.attacker.random.random()));
        let ids = request.attempt.get_batch().get_member_ids().to_vec();
        let attempt = BatchAttempt::new(key, nonce, ids).expect("the ids are a batch's");
        for victim in self.attacker.correct.iter() {
            let request = self.sign_request(&attempt, request.members.to_vec(), victim);
            let forgery = Forgery::Collusion(victim, BatchRequest::Vote(request).into());
            self.attacker.forgeries.push((0, forgery));
        }
        self.coverage.increment(Counter::UnauthorizedBatchSent);
    }

    fn draw_interception(
        &mut self,
        host: HostIndex,
        request: &BatchRequest,
    ) -> Option<Interception> {
        let (batch, is_vote) = (request.get_batch(), matches!(request, BatchRequest::Vote(_)));
        let all = batch.get_members();
        let (counter, response) = if self.attacker.draw_behavior(Behavior::LieToClients, 0.8) {
            (Counter::FalseAnswerSent, self.draw_lie(host, batch))
        } else if is_vote && self.attacker.draw_behavior(Behavior::SkipChecks, 0.8) {
            (
                Counter::UncheckedVoteSent,
                Response::Batch(self.build_vote_response(host, batch, all, all).into()),
            )
        } else if is_vote && self.attacker.draw_behavior(Behavior::WithholdVerdicts, 0.9) {
            let verified = self.draw_proper_subset(all);
            (
                Counter::VerdictWithheld,
                Response::Batch(self.build_vote_response(host, batch, all, verified).into()),
            )
        } else if is_vote && self.attacker.draw_behavior(Behavior::AnswerLate, 0.9) {
            let refusal = self.build_late_refusal();
            (Counter::FalseAnswerSent, self.refuse_some_members(host, batch, refusal))
        } else if self.attacker.draw_behavior(Behavior::StallClients, 0.9) {
            self.coverage.increment(Counter::RequestStalled);
            return Some(Interception::Silence);
        } else {
            return None;
        };
        self.coverage.increment(counter);
        Some(Interception::Answer(Box::new(response)))
    }

    /// Refuses at least one member of `batch`, and votes for the others.
    fn refuse_some_members(
        &mut self,
        host: HostIndex,
        batch: &Batch,
        refusal: Refusal,
    ) -> Response {
        let voted = self.draw_proper_subset(batch.get_members());
        if voted.is_empty() {
            return Response::Refused(refusal);
        }
        let refusals =
            vec![MemberRefusal { members: batch.get_members() - voted, error: refusal.into() }];
        let response = self.build_vote_response(host, batch, voted, voted);
        Response::Batch(BatchResponse { refusals, ..response }.into())
    }

    fn draw_lie(&mut self, host: HostIndex, batch: &Batch) -> Response {
        let all = batch.get_members();
        let members = all - self.draw_proper_subset(all);
        let mut response = self.build_vote_response(host, batch, members, members);
        match self.attacker.random.random_range(0..12) {
            0..3 => {
                let refusal = self.draw_refusal();
                return self.refuse_some_members(host, batch, refusal);
            }
            3 => return Response::Unknown,
            4 => response = self.build_vote_response(host, batch, members, MemberSet::EMPTY),
            5 => {
                let votes = self.coalition.sign_votes(batch);
                let certificate = self.forge_admission_certificate(batch, votes);
                (response.vote, response.certificates) = (None, vec![certificate.into()]);
            }
            6 | 7 => {}
            8 | 9 => {
                let ack = self.coalition.sign_ack(host, batch, members);
                (response.vote, response.ack) = (None, Some(ack));
            }
            10 => response.vote = None,
            // A certificate that no correct validator may have seen, or another transaction's.
            _ => {
                let (admissions, random) = (&self.admission.admissions, &mut self.attacker.random);
                let own = batch.get_member_ids().iter().filter_map(|id| admissions.get(id));
                let admission = own.choose(random).or_else(|| admissions.values().choose(random));
                let certificates = admission.map(|each| each.certificate.clone());
                (response.vote, response.certificates) = (None, Vec::from_iter(certificates));
            }
        }
        if let Some(BatchVote { signer, signature, stored, .. }) = &mut response.vote {
            self.alter_signature(signer, signature, stored, all);
        }
        if let Some(BatchAck { signer, signature, members }) = &mut response.ack {
            self.alter_signature(signer, signature, members, all);
        }
        if self.attacker.random.random_bool(0.2) {
            response.configuration_hash = Some(ConfigurationHash(self.attacker.random.random()));
        }
        Response::Batch(response.into())
    }

    /// May alter `signer` or `signature`, or add to `members` others of `all`, or one beyond those.
    fn alter_signature(
        &mut self,
        signer: &mut u8,
        signature: &mut Signature,
        members: &mut MemberSet,
        all: MemberSet,
    ) {
        match self.attacker.random.random_range(0..8) {
            0 => *signer = self.attacker.random.random_range(0..=32),
            1 | 2 => signature.0[0] ^= 1,
            3 => *members = all,
            4 => members.0 |= all.0.wrapping_add(1),
            _ => {}
        }
    }

    fn build_vote_response(
        &self,
        host: HostIndex,
        batch: &Batch,
        stored: MemberSet,
        verified: MemberSet,
    ) -> BatchResponse {
        BatchResponse {
            configuration_hash: Some(self.coalition.log.context.get_configuration().get_hash()),
            vote: Some(self.coalition.sign_vote(host, batch, stored, verified)),
            pending: stored - verified,
            ..BatchResponse::default()
        }
    }

    /// Returns a subset of `members` that lacks at least one of them.
    fn draw_proper_subset(&mut self, members: MemberSet) -> MemberSet {
        let subset = members.filter(|_| self.attacker.random.random());
        if subset == members { MemberSet::EMPTY } else { subset }
    }

    fn build_late_refusal(&self) -> Refusal {
        let context = &self.coalition.log.context;
        Refusal::Late { round: context.get_round(), deadline_ms: context.get_deadline_ms() }
    }

    fn draw_refusal(&mut self) -> Refusal {
        let round = self.coalition.get_round();
        let refusals = [
            self.build_late_refusal(),
            Refusal::NoQuorum { expected: self.coalition.get_quorum_size(), actual: 1 },
            Refusal::InvalidHeader(HeaderError::InvalidSignature),
            Refusal::InvalidProof,
            Refusal::NotMember { round },
            Refusal::RoundNotOpen { round },
            Refusal::BenchmarkUnavailable,
            Refusal::SubmissionLimit,
            Refusal::Overloaded,
            Refusal::MissingProof,
        ];
        refusals.choose(&mut self.attacker.random).expect("there is a choice").clone()
    }
}

/// Returns `request` with the name of `host`, but its old signature. An intent becomes a withdrawal.
fn readdress_request(request: &BatchRequest, host: HostIndex) -> BatchRequest {
    let validator = get_validator_signer(host).get_public_key();
    match request.clone() {
        BatchRequest::Vote(request) => {
            BatchRequest::Vote(BatchVoteRequest { validator, ..request })
        }
        BatchRequest::Intent(signed) => {
            let intent = [Intent::Withdraw, Intent::WithdrawFinally][host % 2];
            BatchRequest::Intent(SignedBatchIntent { validator, intent, ..signed })
        }
        request => request,
    }
}
