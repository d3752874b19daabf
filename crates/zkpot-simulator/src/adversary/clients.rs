//! Attacks on banks that use direct admission: silence, false answers and replayed requests.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use zkpot_consensus::{Refusal, Response};
use zkpot_ledger::claims::{Ack, Vote};
use zkpot_ledger::{
    Attempt, AttemptId, Claim, ConfigurationHash, DirectRequest, HeaderError, Progress, Signed,
};

use super::{Adversary, Attack, Behavior, Forgery};
use crate::monitor::Monitor;
use crate::{Counter, HostIndex};

/// What a Byzantine validator does with a bank's request instead of passing it to its replica.
pub(crate) enum Interception {
    Silence,
    Lie(Box<Response>),
}

impl Adversary {
    /// Returns `None` if the replica of `host` gets the request.
    pub fn intercept_request(
        &mut self,
        host: HostIndex,
        request: &DirectRequest,
        monitor: &mut Monitor,
    ) -> Option<Interception> {
        if let DirectRequest::Attempt { attempt, transaction, .. } = request {
            if self.attacker.draw_behavior(Behavior::Replay, 0.3) {
                let (delay_ms, victims) =
                    (self.attacker.draw_delay(), self.attacker.draw_victims());
                self.attacker
                    .forgeries
                    .push((delay_ms, Forgery::Request(victims, request.clone())));
            }
            if self.attacker.random.random() {
                self.take_attempt(host, *attempt, transaction, monitor);
            }
        }
        let mut lie = None;
        if self.attacker.draw_behavior(Behavior::LieToClients, 0.8) {
            self.attack_round(request.get_round(), monitor, |attack| {
                attack.coverage.increment(Counter::FalseAnswerSent);
                lie = Some(Interception::Lie(Box::new(attack.draw_lie(host, request))));
            });
        } else if self.attacker.draw_behavior(Behavior::StallClients, 0.9) {
            monitor.coverage.increment(Counter::RequestStalled);
            return Some(Interception::Silence);
        }
        lie
    }
}

impl Attack<'_> {
    fn draw_lie(&mut self, host: HostIndex, request: &DirectRequest) -> Response {
        let transaction_id = request.get_transaction_id();
        let attempt_id = match request {
            DirectRequest::Attempt { attempt, transaction, .. } => {
                let sender = transaction.get_header().sender;
                Attempt::new_direct(transaction_id, sender, attempt.attempt.nonce).compute_id()
            }
            _ => AttemptId(self.attacker.random.random()),
        };
        let (vote, ack) = (Vote { transaction_id, attempt_id }, Ack { transaction_id });
        let is_repeated = self.attacker.random.random();
        let configuration_hash = if self.attacker.random.random_bool(0.8) {
            self.coalition.log.context.get_configuration().get_hash()
        } else {
            ConfigurationHash(self.attacker.random.random())
        };
        Response::Progress(match self.attacker.random.random_range(0..12) {
            0..3 => return Response::Refused(self.draw_refusal()),
            3 => return Response::Unknown,
            4 => return Response::Saved(self.coalition.forge_certificate(ack, is_repeated)),
            5 => Progress::Admitted(self.coalition.forge_certificate(vote, is_repeated)),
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

    /// Signs `claim` as `host` if that is a member, and may alter the signer or the signature.
    fn draw_signature<C: Claim>(&mut self, host: HostIndex, claim: C) -> Signed<C> {
        let signatures = self.coalition.sign_claim(claim).into_iter();
        let own = signatures.max_by_key(|(member, _)| *member == host);
        let (_, mut signed) = own.expect("a coalition has a member");
        match self.attacker.random.random_range(0..4) {
            0 => signed.signer = self.attacker.random.random_range(0..=32),
            1 => signed.signature.0[0] ^= 1,
            _ => {}
        }
        signed
    }

    fn draw_refusal(&mut self) -> Refusal {
        let context = &self.coalition.log.context;
        let (round, deadline_ms) = (context.get_round(), context.get_deadline_ms());
        let refusals = [
            Refusal::Late { round, deadline_ms },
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
