//! Banks that each take one transaction to its receipt on streams, all at the same time.

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_consensus::{RequestId, Response};
use zkpot_ledger::claims::Ack;
use zkpot_ledger::{
    Admission, DirectRequest, Progress, QuorumCollector, Transaction, VoteSignature,
};

use crate::bank::{Bank, extract_vote};
use crate::cluster::Cluster;

pub struct Submission {
    pub bank: Bank,
    pub start_time: Duration,
    pub admission: Option<Admission>,
    pub receipt_time: Option<Duration>,
    /// The responses that were neither a vote, a certificate nor an ack.
    pub failures: Vec<Response>,
    votes: Vec<VoteSignature>,
    acks: QuorumCollector<Ack>,
}

/// The banks send to `recipients`, and each request takes `delay`, which stands for a round trip.
pub struct Burst {
    pub submissions: Vec<Submission>,
    recipients: Vec<usize>,
    delay: Duration,
    /// The submission of each request.
    requests: BTreeMap<RequestId, usize>,
}

impl Burst {
    pub fn new(recipients: impl IntoIterator<Item = usize>, delay: Duration) -> Self {
        Self {
            submissions: Vec::new(),
            recipients: recipients.into_iter().collect(),
            delay,
            requests: BTreeMap::new(),
        }
    }

    pub fn start_submission(&mut self, cluster: &mut Cluster, transaction: Transaction) {
        let bank = Bank::new(transaction);
        self.submissions.push(Submission {
            bank: bank.clone(),
            start_time: cluster.now,
            admission: None,
            receipt_time: None,
            failures: Vec::new(),
            votes: Vec::new(),
            acks: QuorumCollector::default(),
        });
        self.send_to_all(cluster, self.submissions.len() - 1, |cluster, index| {
            bank.build_request(cluster, index)
        });
    }

    /// Runs until `end`.
    pub fn run_to(&mut self, cluster: &mut Cluster, end: Duration) {
        while self.step(cluster, end) {}
    }

    /// Runs until every submission has a receipt, or for `timeout`. Returns how many have one.
    pub fn wait_for_receipts(&mut self, cluster: &mut Cluster, timeout: Duration) -> usize {
        let (end, mut saved_count) = (cluster.now + timeout, 0);
        while let Some(submission) = self.submissions.get(saved_count) {
            if submission.receipt_time.is_some() {
                saved_count += 1;
            } else if !self.step(cluster, end) {
                break;
            }
        }
        self.submissions.iter().filter(|submission| submission.receipt_time.is_some()).count()
    }

    pub fn find_longest_wait(&self) -> Duration {
        let waits =
            self.submissions.iter().map(|s| s.receipt_time.expect("it is saved") - s.start_time);
        waits.max().expect("there is a submission")
    }

    fn step(&mut self, cluster: &mut Cluster, end: Duration) -> bool {
        let has_stepped = cluster.step(end);
        for (request_id, response) in cluster.take_new_responses() {
            if let Some(&number) = self.requests.get(&request_id) {
                self.handle_response(cluster, number, response);
            }
        }
        has_stepped
    }

    fn handle_response(&mut self, cluster: &mut Cluster, number: usize, response: Response) {
        let submission = &mut self.submissions[number];
        let header = submission.bank.transaction.get_header();
        let admission = match (extract_vote(&response), response) {
            (Some(vote), _) => {
                submission.votes.push(vote);
                submission
                    .bank
                    .build_admission(&cluster.get_committee(header.round), submission.votes.clone())
            }
            (_, Response::Progress(Progress::Admitted(certificate))) => {
                Some(Admission { header: header.clone(), certificate })
            }
            (_, Response::Progress(Progress::Ack { ack, .. })) => {
                let committee = cluster.get_committee(header.round);
                let ack = committee.verify_signed(ack).expect("the signature is valid");
                if submission.acks.add_claim(&committee, ack).is_some() {
                    submission.receipt_time = Some(cluster.now);
                }
                None
            }
            (_, response) => {
                submission.failures.extend((response != Response::Superseded).then_some(response));
                None
            }
        };
        if let Some(admission) = admission.filter(|_| submission.admission.is_none()) {
            submission.admission = Some(admission.clone());
            self.send_to_all(cluster, number, |_, _| DirectRequest::Admission(admission.clone()));
        }
    }

    fn send_to_all(
        &mut self,
        cluster: &mut Cluster,
        number: usize,
        build_request: impl Fn(&Cluster, usize) -> DirectRequest,
    ) {
        for &index in &self.recipients {
            let request_id = cluster.stream_request(
                index,
                number as u64,
                build_request(cluster, index),
                self.delay,
            );
            self.requests.insert(request_id, number);
        }
    }
}
