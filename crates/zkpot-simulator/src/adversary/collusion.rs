//! A bank or a processor that has given its key and its transactions to the adversary, even late or
//! invalid ones.

use bytes::Bytes;
use rand::RngExt;
use zkpot_consensus::Response;
use zkpot_ledger::{
    Attempt, BatchAttempt, BatchMember, BatchRequest, BatchResponse, BatchVote, BatchVoteRequest,
    DirectResponse, Intent, Nonce, PublicKey, SignedBatchIntent, Signer, Threshold, Transaction,
};

use super::{Adversary, Attack, Forgery};
use crate::crypto::PlainSigner;
use crate::monitor::Monitor;
use crate::{Counter, Encoding, HostIndex, HostSet, get_validator_signer};

const RENEWAL_INTERVAL_MS: u64 = 3_000;

impl Adversary {
    /// Asks the correct validators among `reachable` to vote for `transactions`. They are a batch of
    /// `processor`, or else one transaction of a lone bank.
    pub fn start_collusion(
        &mut self,
        processor: Option<PublicKey>,
        transactions: Vec<Transaction>,
        reachable: HostSet,
        relay: Option<Encoding>,
        monitor: &mut Monitor,
    ) {
        self.act_in_round(transactions[0].get_header().round, monitor, |attack| {
            let (attempt, members) = attack.build_batch(processor, transactions, relay.is_some());
            attack.request_votes(&attempt, members, reachable & attack.attacker.correct, relay);
        });
    }

    /// Learns from the `response` to a `request` that the adversary has sent itself.
    pub fn observe_response(
        &mut self,
        request: &BatchRequest,
        response: Response,
        monitor: &mut Monitor,
    ) {
        let vote = match response {
            Response::Progress(progress) => {
                BatchResponse::from(DirectResponse::Progress(progress)).vote
            }
            Response::Batch(response) => response.vote,
            _ => None,
        };
        if let (BatchRequest::Vote(request), Some(vote)) = (request, vote) {
            self.act_in_round(request.round, monitor, |attack| attack.use_vote(request, vote));
        }
    }
}

impl Attack<'_> {
    /// A processor may lack the authorization of its last member.
    fn build_batch(
        &mut self,
        processor: Option<PublicKey>,
        transactions: Vec<Transaction>,
        is_relayed: bool,
    ) -> (BatchAttempt, Vec<BatchMember>) {
        let (random, header) = (&mut self.attacker.random, transactions[0].get_header());
        let (nonce, sender) = (Nonce(random.random()), header.sender);
        let ids: Vec<_> = transactions.iter().map(|each| each.get_header().compute_id()).collect();
        let unauthorized_index = random.random_bool(0.3).then_some(ids.len() - 1);
        let members = transactions.into_iter().enumerate().map(|(index, transaction)| {
            let sender = PlainSigner(transaction.get_header().sender);
            let authorization = (processor.filter(|_| Some(index) != unauthorized_index))
                .map(|key| BatchMember::sign_authorization(&sender, ids[index], key));
            BatchMember::new(index, transaction, authorization)
        });
        let members = members.collect();
        let attempt = match processor.or(is_relayed.then_some(sender)) {
            Some(key) => BatchAttempt::new(key, nonce, ids).expect("the members are distinct"),
            None => Attempt { transaction_id: ids[0], sender, nonce }.into(),
        };
        (attempt, members)
    }

    fn request_votes(
        &mut self,
        attempt: &BatchAttempt,
        mut members: Vec<BatchMember>,
        hosts: HostSet,
        relay: Option<Encoding>,
    ) {
        let batch = attempt.get_batch();
        self.admission.own_members.insert(batch.get_id(), members.clone());
        self.collect_votes(batch, &[]);
        // The other members follow after the deadline, with the witnesses of the first.
        if self.attacker.random.random_bool(0.3) {
            members.truncate(1);
        }
        if let Some(encoding) = relay {
            self.request_relays(attempt, &members, hosts, encoding);
        }
        for host in hosts.iter().filter(|_| relay.is_none()) {
            let request = self.sign_request(attempt, members.clone(), host);
            if let Some(request) = self.alter_request(request.clone()) {
                self.send_request(0, host, BatchRequest::Vote(request));
            }
            let delay_ms = self.attacker.random.random_range(0..20);
            self.send_request(delay_ms, host, BatchRequest::Vote(request));
        }
        let log = self.coalition.log;
        match self.attacker.random.random_range(0..6) {
            // It keeps the round open for as long as the hosts allow.
            0..3 => {
                let start_ms =
                    log.get_deadline_ms().saturating_sub(self.monitor.now_ms + RENEWAL_INTERVAL_MS);
                let duration_ms = 2 * (log.get_settlement_interval_ms() + RENEWAL_INTERVAL_MS);
                for delay_ms in (0..duration_ms).step_by(RENEWAL_INTERVAL_MS as usize) {
                    self.send_intents(start_ms + delay_ms, attempt, Intent::Renew, hosts);
                }
            }
            3 => {
                let delay_ms = self.attacker.draw_delay();
                let intent = [Intent::Withdraw, Intent::WithdrawFinally][delay_ms as usize % 2];
                self.send_intents(delay_ms, attempt, intent, hosts);
            }
            _ => {}
        }
    }

    /// Returns `request` with a false or omitted proof, with false witnesses, or with the members'
    /// contents at other indices.
    fn alter_request(&mut self, mut request: BatchVoteRequest) -> Option<BatchVoteRequest> {
        let (batch, mut members) = (request.attempt.get_batch().clone(), request.members.to_vec());
        let own_votes = self.coalition.sign_votes(&batch);
        let index = self.attacker.random.random_range(0..members.len());
        match self.attacker.random.random_range(0..9) {
            0 => members[index].proof = Some(Bytes::from_static(b"another proof")),
            1 => members[index].proof = None,
            2..5 if !own_votes.is_empty() => {
                let count = self.coalition.log.get_required_count(Threshold::OneCorrect);
                request.witnesses = self.forge_votes(&batch, own_votes, count);
                self.coverage.increment(Counter::FalseWitnessesSent);
            }
            5 if members.len() > 1 => {
                members.rotate_left(1);
                (0..).zip(&mut members).for_each(|(index, member)| member.index = index);
                self.coverage.increment(Counter::MembersSwapped);
            }
            _ => return None,
        }
        Some(BatchVoteRequest { members: members.into(), ..request })
    }

    fn send_intents(
        &mut self,
        delay_ms: u64,
        attempt: &BatchAttempt,
        intent: Intent,
        hosts: HostSet,
    ) {
        let (signer, round) = (PlainSigner(attempt.get_submitter()), self.coalition.get_round());
        for host in hosts.iter() {
            let (members, key) =
                (attempt.get_batch().get_members(), get_validator_signer(host).get_public_key());
            let signed =
                SignedBatchIntent::sign(&signer, round, attempt.clone(), members, key, intent);
            self.send_request(delay_ms, host, BatchRequest::Intent(signed));
        }
    }

    /// Once `vote` completes the witnesses of its first member, sends them with all members to the correct
    /// validators that lack one.
    fn use_vote(&mut self, request: &BatchVoteRequest, vote: BatchVote) {
        let (batch, log) = (request.attempt.get_batch(), self.coalition.log);
        let Some(index) = vote.stored.iter().next() else { return };
        let previous_count = self.list_votes(batch, index).len();
        self.collect_votes(batch, &[vote]);
        let witnesses = self.list_votes(batch, index);
        let Some(members) = self.admission.own_members.get(&batch.get_id()).cloned() else {
            return;
        };
        if witnesses.len() == previous_count
            || witnesses.len() != log.get_required_count(Threshold::OneCorrect)
        {
            return;
        }
        let mut hosts = log.members & self.attacker.correct;
        let mut delay_ms = self.attacker.draw_delay();
        if request.members.len() < members.len() {
            delay_ms += log.get_deadline_ms().saturating_sub(self.monitor.now_ms);
            self.coverage.increment(Counter::MembersAddedAfterDeadline);
        } else {
            hosts = hosts - HostSet::of(witnesses.iter().map(|v| log.hosts[usize::from(v.signer)]));
        }
        for host in hosts.iter() {
            let request = self.sign_request(&request.attempt, members.clone(), host);
            let request = BatchVoteRequest { witnesses: witnesses.clone(), ..request };
            self.send_request(delay_ms, host, BatchRequest::Vote(request));
        }
        self.coverage.increment(Counter::WitnessesSentByAdversary);
    }

    /// Signs a request for `members` with the key of the submitter of `attempt`.
    pub(super) fn sign_request(
        &self,
        attempt: &BatchAttempt,
        members: Vec<BatchMember>,
        host: HostIndex,
    ) -> BatchVoteRequest {
        let (signer, round) = (PlainSigner(attempt.get_submitter()), self.coalition.get_round());
        let key = get_validator_signer(host).get_public_key();
        BatchVoteRequest::sign(&signer, round, attempt.clone(), key, members)
    }

    pub(super) fn send_request(&mut self, delay_ms: u64, host: HostIndex, request: BatchRequest) {
        self.attacker.forgeries.push((delay_ms, Forgery::Collusion(host, request.into())));
    }
}
