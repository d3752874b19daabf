//! Attacks on correct banks: silence, false answers, and misuse of their requests.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use zkpot_consensus::{Refusal, Response};
use zkpot_ledger::claims::{Ack, UnverifiedVote, Vote};
use zkpot_ledger::{
    AttemptId, Claim, ConfigurationHash, DirectRequest, HeaderError, Intent, Progress, Signed,
    SignedIntent, Signer, VoteRequest,
};

use super::{Adversary, Attack, Behavior, Forgery};
use crate::monitor::Monitor;
use crate::{Counter, HostIndex, HostSet, get_validator_signer};

/// What a Byzantine validator does with a bank's request instead of passing it to its replica.
pub(crate) enum Interception {
    Silence,
    Answer(Box<Response>),
}

impl Adversary {
    /// Returns `None` if the replica of `host` gets the request.
    pub fn intercept_request(
        &mut self,
        host: HostIndex,
        request: &DirectRequest,
        monitor: &mut Monitor,
    ) -> Option<Interception> {
        let mut interception = None;
        if !self.attacker.behaviors.is_empty() {
            self.attack_round(request.get_round(), monitor, |attack| {
                attack.misuse_request(request);
                interception = attack.draw_interception(host, request);
            });
        }
        interception
    }
}

impl Attack<'_> {
    /// Uses the votes in `request`, and replays it to the correct validators.
    fn misuse_request(&mut self, request: &DirectRequest) {
        match request {
            DirectRequest::Vote(request) if !request.witnesses.is_empty() => {
                let claim = request.compute_attempt().compute_claim();
                self.collect_votes(request.transaction.get_header(), claim, &request.witnesses);
            }
            DirectRequest::Admission(admission)
                if self.attacker.draw_behavior(Behavior::Equivocate, 0.5) =>
            {
                self.reveal_admission(admission.clone());
            }
            DirectRequest::Admission(admission) => {
                self.admission.admissions.insert(request.get_transaction_id(), admission.clone());
            }
            _ => {}
        }
        if self.attacker.draw_behavior(Behavior::Replay, 0.3) {
            let (delay_ms, is_altered) =
                (self.attacker.draw_delay(), self.attacker.random.random());
            for victim in self.attacker.draw_victims().iter() {
                let request =
                    if is_altered { readdress_request(request, victim) } else { request.clone() };
                self.attacker
                    .forgeries
                    .push((delay_ms, Forgery::Replay(HostSet::of([victim]), request)));
            }
        }
    }

    fn draw_interception(
        &mut self,
        host: HostIndex,
        request: &DirectRequest,
    ) -> Option<Interception> {
        let claim = match request {
            DirectRequest::Vote(request) => Some(request.compute_attempt().compute_claim()),
            _ => None,
        };
        let configuration_hash = self.coalition.log.context.get_configuration().get_hash();
        let (counter, response) = if self.attacker.draw_behavior(Behavior::LieToClients, 0.8) {
            (Counter::FalseAnswerSent, self.draw_lie(host, request, claim))
        } else if let Some(claim) = claim
            && self.attacker.draw_behavior(Behavior::SkipChecks, 0.8)
        {
            let vote = self.coalition.sign_as(host, claim);
            (
                Counter::UncheckedVoteSent,
                Response::Progress(Progress::Vote { configuration_hash, vote }),
            )
        } else if let Some(claim) = claim
            && self.attacker.draw_behavior(Behavior::WithholdVerdicts, 0.9)
        {
            let vote = self.coalition.sign_as(host, UnverifiedVote(claim));
            let progress = Progress::UnverifiedVote { configuration_hash, vote };
            (Counter::VerdictWithheld, Response::Progress(progress))
        } else if claim.is_some() && self.attacker.draw_behavior(Behavior::AnswerLate, 0.9) {
            (Counter::FalseAnswerSent, Response::Refused(self.build_late_refusal()))
        } else if self.attacker.draw_behavior(Behavior::StallClients, 0.9) {
            self.coverage.increment(Counter::RequestStalled);
            return Some(Interception::Silence);
        } else {
            return None;
        };
        self.coverage.increment(counter);
        Some(Interception::Answer(Box::new(response)))
    }

    fn draw_lie(
        &mut self,
        host: HostIndex,
        request: &DirectRequest,
        claim: Option<Vote>,
    ) -> Response {
        let transaction_id = request.get_transaction_id();
        let attempt_id = AttemptId(self.attacker.random.random());
        let (vote, ack) =
            (claim.unwrap_or(Vote { transaction_id, attempt_id }), Ack { transaction_id });
        let configuration_hash = if self.attacker.random.random_bool(0.8) {
            self.coalition.log.context.get_configuration().get_hash()
        } else {
            ConfigurationHash(self.attacker.random.random())
        };
        Response::Progress(match self.attacker.random.random_range(0..12) {
            0..3 => return Response::Refused(self.draw_refusal()),
            3 => return Response::Unknown,
            4 => {
                let vote = self.draw_signature(host, UnverifiedVote(vote));
                Progress::UnverifiedVote { configuration_hash, vote }
            }
            5 => Progress::Admitted(
                self.forge_admission_certificate(vote, self.coalition.sign_votes(vote)),
            ),
            6 | 7 => Progress::Vote { configuration_hash, vote: self.draw_signature(host, vote) },
            8 | 9 => Progress::Ack { configuration_hash, ack: self.draw_signature(host, ack) },
            10 => Progress::Pending,
            // A certificate that no correct validator may have seen, or another transaction's.
            _ => {
                let admissions = &self.admission.admissions;
                let any_admission = admissions.values().choose(&mut self.attacker.random);
                let admission = admissions.get(&transaction_id).or(any_admission);
                admission.map_or(Progress::Pending, |a| Progress::Admitted(a.certificate.clone()))
            }
        })
    }

    /// Signs `claim`, and may alter the signer or the signature.
    fn draw_signature<C: Claim>(&mut self, host: HostIndex, claim: C) -> Signed<C> {
        let mut signed = self.coalition.sign_as(host, claim);
        match self.attacker.random.random_range(0..4) {
            0 => signed.signer = self.attacker.random.random_range(0..=32),
            1 => signed.signature.0[0] ^= 1,
            _ => {}
        }
        signed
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
        ];
        refusals.choose(&mut self.attacker.random).expect("there is a choice").clone()
    }
}

/// Returns `request` with the name of `host`, but its old signature. An intent becomes a withdrawal.
fn readdress_request(request: &DirectRequest, host: HostIndex) -> DirectRequest {
    let validator = get_validator_signer(host).get_public_key();
    match request.clone() {
        DirectRequest::Vote(request) => DirectRequest::Vote(VoteRequest { validator, ..request }),
        DirectRequest::Intent(signed) => {
            DirectRequest::Intent(SignedIntent { validator, intent: Intent::Withdraw, ..signed })
        }
        request => request,
    }
}
