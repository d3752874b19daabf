//! A bank that has given its key and its transaction to the adversary, even late or invalid ones.

use bytes::Bytes;
use rand::RngExt;
use zkpot_consensus::Response;
use zkpot_ledger::{
    Attempt, DirectRequest, Intent, Nonce, Progress, SignedIntent, Signer, Threshold, Transaction,
    VoteRequest, VoteSignature,
};

use super::{Adversary, Attack, Forgery};
use crate::crypto::PlainSigner;
use crate::monitor::Monitor;
use crate::{Counter, HostIndex, HostSet, get_validator_signer};

const RENEWAL_INTERVAL_MS: u64 = 3_000;

impl Adversary {
    /// Asks the correct validators among `reachable` to vote for `transaction`.
    pub fn start_collusion(
        &mut self,
        transaction: &Transaction,
        reachable: HostSet,
        monitor: &mut Monitor,
    ) {
        self.act_in_round(transaction.get_header().round, monitor, |attack| {
            attack.request_votes(transaction, reachable & attack.attacker.correct);
        });
    }

    /// Learns from the `response` to a `request` that the adversary has sent itself.
    pub fn observe_response(
        &mut self,
        request: &DirectRequest,
        response: &Response,
        monitor: &mut Monitor,
    ) {
        let (DirectRequest::Vote(request), Response::Progress(progress)) = (request, response)
        else {
            return;
        };
        let vote = match progress {
            Progress::Vote { vote, .. } => VoteSignature::new(vote.signer, false, vote.signature),
            Progress::UnverifiedVote { vote, .. } => {
                VoteSignature::new(vote.signer, true, vote.signature)
            }
            _ => return,
        };
        self.act_in_round(request.transaction.get_header().round, monitor, |attack| {
            attack.use_vote(request, vote);
        });
    }
}

impl Attack<'_> {
    fn request_votes(&mut self, transaction: &Transaction, hosts: HostSet) {
        let (header, nonce) = (transaction.get_header(), Nonce(self.attacker.random.random()));
        let attempt = Attempt { transaction_id: header.compute_id(), sender: header.sender, nonce };
        let own_votes = self.collect_votes(header, attempt.compute_claim(), &[]);
        let witness_count = self.coalition.log.get_required_count(Threshold::OneCorrect);
        for host in hosts.iter() {
            let mut request = sign_request(transaction, nonce, host);
            match self.attacker.random.random_range(0..8) {
                0 => request.transaction.proof = Bytes::from_static(b"another proof"),
                1..4 if !own_votes.is_empty() => {
                    request.witnesses = self.forge_votes(own_votes.clone(), witness_count);
                    self.coverage.increment(Counter::FalseWitnessesSent);
                }
                _ => {}
            }
            if request != sign_request(transaction, nonce, host) {
                self.send_request(0, host, DirectRequest::Vote(request));
            }
            let delay_ms = self.attacker.random.random_range(0..20);
            self.send_request(
                delay_ms,
                host,
                DirectRequest::Vote(sign_request(transaction, nonce, host)),
            );
        }
        if self.attacker.random.random() {
            self.renew_votes(attempt, hosts);
        }
    }

    /// Keeps the round open at `hosts` for as long as they allow.
    fn renew_votes(&mut self, attempt: Attempt, hosts: HostSet) {
        let (log, now_ms) = (self.coalition.log, self.monitor.now_ms);
        let start_ms = log.get_deadline_ms().saturating_sub(now_ms + RENEWAL_INTERVAL_MS);
        let duration_ms = 2 * (log.get_settlement_interval_ms() + RENEWAL_INTERVAL_MS);
        for host in hosts.iter() {
            let (signer, key) =
                (PlainSigner(attempt.sender), get_validator_signer(host).get_public_key());
            let intent = SignedIntent::sign(
                &signer,
                self.coalition.get_round(),
                attempt,
                key,
                Intent::Renew,
            );
            for delay_ms in (0..duration_ms).step_by(RENEWAL_INTERVAL_MS as usize) {
                self.send_request(start_ms + delay_ms, host, DirectRequest::Intent(intent));
            }
        }
    }

    /// Sends witnesses to the other correct validators once `vote` completes them.
    fn use_vote(&mut self, request: &VoteRequest, vote: VoteSignature) {
        let (header, claim) =
            (request.transaction.get_header(), request.compute_attempt().compute_claim());
        let previous_count = self.collect_votes(header, claim, &[]).len();
        let witnesses = self.collect_votes(header, claim, &[vote]);
        let log = self.coalition.log;
        if witnesses.len() > previous_count
            && witnesses.len() == log.get_required_count(Threshold::OneCorrect)
        {
            let voters =
                HostSet::of(witnesses.iter().map(|vote| log.hosts[usize::from(vote.signer)]));
            let delay_ms = self.attacker.draw_delay();
            for host in ((log.members & self.attacker.correct) - voters).iter() {
                let request = sign_request(&request.transaction, request.nonce, host);
                let request = VoteRequest { witnesses: witnesses.clone(), ..request };
                self.send_request(delay_ms, host, DirectRequest::Vote(request));
            }
            self.coverage.increment(Counter::WitnessesSentByAdversary);
        }
    }

    fn send_request(&mut self, delay_ms: u64, host: HostIndex, request: DirectRequest) {
        self.attacker.forgeries.push((delay_ms, Forgery::Collusion(host, request)));
    }
}

fn sign_request(transaction: &Transaction, nonce: Nonce, host: HostIndex) -> VoteRequest {
    let (sender, key) =
        (transaction.get_header().sender, get_validator_signer(host).get_public_key());
    VoteRequest::sign(&PlainSigner(sender), transaction.clone(), nonce, key)
}
