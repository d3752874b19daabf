//! A scripted bank that sends the requests of one attempt one step at a time.

use zkpot_consensus::{RequestId, Response};
use zkpot_ledger::claims::Vote;
use zkpot_ledger::{
    Admission, AdmissionCertificate, Attempt, Committee, DirectRequest, Intent, Nonce, Progress,
    SignedIntent, Transaction, TransactionId, VoteRequest, VoteSignature,
};

use crate::cluster::Cluster;

/// One attempt of one transaction.
#[derive(Clone)]
pub struct Bank {
    pub transaction: Transaction,
    pub id: TransactionId,
    pub nonce: Nonce,
    pub witnesses: Vec<VoteSignature>,
}

impl Bank {
    pub fn new(transaction: Transaction) -> Self {
        let id = transaction.get_header().compute_id();
        Self { id, transaction, nonce: Nonce([7; 16]), witnesses: Vec::new() }
    }

    pub fn get_attempt(&self) -> Attempt {
        Attempt {
            transaction_id: self.id,
            sender: self.transaction.get_header().sender,
            nonce: self.nonce,
        }
    }

    pub fn get_claim(&self) -> Vote {
        self.get_attempt().compute_claim()
    }

    pub fn build_request(&self, cluster: &Cluster, index: usize) -> DirectRequest {
        let (key, transaction) =
            (cluster.find_sender_key(&self.transaction), self.transaction.clone());
        let request = VoteRequest::sign(key, transaction, self.nonce, cluster.get_key(index));
        DirectRequest::Vote(VoteRequest { witnesses: self.witnesses.clone(), ..request })
    }

    pub fn build_intent(&self, cluster: &Cluster, index: usize, intent: Intent) -> DirectRequest {
        let (key, round) =
            (cluster.find_sender_key(&self.transaction), self.transaction.get_header().round);
        DirectRequest::Intent(SignedIntent::sign(
            key,
            round,
            self.get_attempt(),
            cluster.get_key(index),
            intent,
        ))
    }

    /// Asks each validator of `indexes` for its vote.
    pub fn send_requests(
        &self,
        cluster: &mut Cluster,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Vec<RequestId> {
        indexes
            .into_iter()
            .map(|index| cluster.send_request(index, self.build_request(cluster, index)))
            .collect()
    }

    pub fn send_intent(
        &self,
        cluster: &mut Cluster,
        indexes: impl IntoIterator<Item = usize>,
        intent: Intent,
    ) {
        for index in indexes {
            cluster.send_request(index, self.build_intent(cluster, index, intent));
        }
    }

    /// Returns the vote that the validator `index` signs if it is faulty.
    pub fn forge_vote(&self, cluster: &Cluster, index: usize) -> VoteSignature {
        let committee = cluster.get_committee(self.transaction.get_header().round);
        let vote = committee
            .sign_claim(&cluster.nodes[index].key, self.get_claim())
            .expect("it is a member");
        VoteSignature::new(vote.signer, false, vote.signature)
    }

    /// Returns the final responses of the validators of `indexes` that are votes.
    pub fn request_votes(
        &self,
        cluster: &mut Cluster,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Vec<VoteSignature> {
        let request_ids = self.send_requests(cluster, indexes);
        request_ids
            .into_iter()
            .filter_map(|id| extract_vote(&cluster.wait_for_response(id)))
            .collect()
    }

    /// Builds an admission from the votes of the validators of `indexes`.
    #[track_caller]
    pub fn collect_votes(
        &self,
        cluster: &mut Cluster,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Admission {
        let votes = self.request_votes(cluster, indexes);
        self.build_admission(&cluster.get_committee(1), votes).expect("a quorum votes")
    }

    pub fn build_admission(
        &self,
        committee: &Committee,
        votes: impl IntoIterator<Item = VoteSignature>,
    ) -> Option<Admission> {
        let certificate = AdmissionCertificate::assemble(committee, self.get_claim(), votes)?;
        Some(Admission { header: self.transaction.get_header().clone(), certificate })
    }
}

/// Returns the signature of a response that is a vote of either kind.
pub fn extract_vote(response: &Response) -> Option<VoteSignature> {
    match response {
        Response::Progress(Progress::Vote { vote, .. }) => {
            Some(VoteSignature::new(vote.signer, false, vote.signature))
        }
        Response::Progress(Progress::UnverifiedVote { vote, .. }) => {
            Some(VoteSignature::new(vote.signer, true, vote.signature))
        }
        _ => None,
    }
}

/// Sends `admission` about round 1 to the validators of `indexes`, and returns how many ack it.
pub fn count_acks(
    cluster: &mut Cluster,
    admission: &Admission,
    indexes: impl IntoIterator<Item = usize>,
) -> usize {
    let send = |index| cluster.send_request(index, DirectRequest::Admission(admission.clone()));
    let request_ids: Vec<_> = indexes.into_iter().map(send).collect();
    let is_ack = |id: &RequestId| match cluster.wait_for_response(*id) {
        Response::Progress(Progress::Ack { ack, .. }) => {
            cluster.get_committee(1).verify_signed(ack).is_ok()
        }
        _ => false,
    };
    request_ids.into_iter().filter(is_ack).count()
}
