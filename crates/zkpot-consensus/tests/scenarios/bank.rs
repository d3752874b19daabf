//! A scripted bank that sends the requests of direct admission one step at a time.

use zkpot_consensus::{RequestId, Response};
use zkpot_ledger::claims::Ack;
use zkpot_ledger::{
    Admission, Attempt, Certificate, Claim, Committee, DirectRequest, Ed25519, Goal, Nonce,
    Progress, QuorumCollector, Signed, Token, Transaction, TransactionId,
};

use crate::cluster::Cluster;

pub const NONCE: Nonce = Nonce([7; 16]);

/// One transaction, with one token for each validator.
pub struct Bank {
    pub transaction: Transaction,
    pub id: TransactionId,
    /// Each value gives other tokens.
    pub retry_count: u8,
}

impl Bank {
    pub fn new(transaction: Transaction) -> Self {
        Self { id: transaction.get_header().compute_id(), transaction, retry_count: 0 }
    }

    pub fn build_attempt(&self, cluster: &Cluster, index: usize, goal: Goal) -> DirectRequest {
        let (token, transaction) = (self.get_token(index), self.transaction.clone());
        let attempt = Attempt::new_standby(self.id, cluster.get_key(index), &token, NONCE);
        let attempt = attempt.sign(cluster.find_sender_key(&transaction));
        DirectRequest::Attempt { goal, token, attempt, transaction }
    }

    /// Sends a standby to each validator of `indexes`.
    pub fn send_standbys(
        &self,
        cluster: &mut Cluster,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Vec<RequestId> {
        let send =
            |index| cluster.send_request(index, self.build_attempt(cluster, index, Goal::Vote));
        indexes.into_iter().map(send).collect()
    }

    pub fn request_vote(&self, cluster: &mut Cluster, index: usize) -> Response {
        cluster.exchange_request(index, self.build_attempt(cluster, index, Goal::Vote))
    }

    pub fn poll_validator(&self, cluster: &mut Cluster, index: usize, goal: Goal) -> Response {
        let (token, round) = (self.get_token(index), self.transaction.get_header().round);
        cluster.exchange_request(
            index,
            DirectRequest::Poll { goal, token, round, transaction_id: self.id },
        )
    }

    /// Builds an admission from the direct votes of the validators of `indexes`.
    #[track_caller]
    pub fn collect_votes(
        &self,
        cluster: &mut Cluster,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Admission {
        let request_ids = self.send_standbys(cluster, indexes);
        self.build_admission(cluster, request_ids)
    }

    /// Builds an admission from the responses to the standbys `request_ids`.
    #[track_caller]
    pub fn build_admission(&self, cluster: &mut Cluster, request_ids: Vec<RequestId>) -> Admission {
        let certificate = collect_claims(cluster, request_ids, |progress| match progress {
            Progress::Vote { vote, .. } => Some(vote),
            _ => None,
        });
        let header = self.transaction.get_header().clone();
        Admission { header, certificate: certificate.expect("a quorum votes") }
    }

    fn get_token(&self, index: usize) -> Token {
        let mut token = Token(self.id.0);
        token.0[..2].copy_from_slice(&[index as u8, self.retry_count]);
        token
    }
}

/// Sends `admission` to the validators of `indexes`, and returns the receipt if a quorum acks.
pub fn collect_acks(
    cluster: &mut Cluster,
    admission: &Admission,
    indexes: impl IntoIterator<Item = usize>,
) -> Option<Certificate<Ack>> {
    let send = |index| cluster.send_request(index, DirectRequest::Admission(admission.clone()));
    let request_ids = indexes.into_iter().map(send).collect();
    collect_claims(cluster, request_ids, |progress| match progress {
        Progress::Ack { ack, .. } => Some(ack),
        _ => None,
    })
}

/// Waits for every response about round 1, and returns the certificate of their claims.
fn collect_claims<C: Claim>(
    cluster: &mut Cluster,
    request_ids: Vec<RequestId>,
    extract_claim: fn(Progress) -> Option<Signed<C>>,
) -> Option<Certificate<C>> {
    let committee = Committee::new(1, cluster.genesis.clone(), &Ed25519);
    let (mut collector, mut certificate) = (QuorumCollector::default(), None);
    for request_id in request_ids {
        if let Response::Progress(progress) = cluster.wait_for_response(request_id)
            && let Some(signed) = extract_claim(progress)
        {
            let signed = committee.verify_signed(signed).expect("the signature is valid");
            certificate = certificate.or(collector.add_claim(&committee, signed));
        }
    }
    certificate.map(|certificate| certificate.into_inner())
}
