//! Direct admission over HTTP: the test collects the votes and acks as a bank does.

use std::sync::Arc;

use futures::FutureExt;
use zkpot_api::{AdmissionProof, ApiError, BORSH_MEDIA_TYPE, CONFIGURATION_HEADER, ErrorCode};
use zkpot_client::verify_admission;
use zkpot_ledger::claims::{Ack, Vote};
use zkpot_ledger::{
    Admission, Attempt, Certificate, ConfigurationChain, DirectRequest, DirectResponse, Ed25519,
    Goal, Nonce, Progress, Receipt, Signed, Token, Transaction, ValidatorSignature,
};

use super::cluster::{TestCluster, assert_recorded};
use super::faults::start_on_disk;
use crate::storage::tests::simulated_disk::{EIO, SimulatedDisk};
use crate::{ApiAccess, Environment, Node, ResponseDecorator, ResponseFuture};

type DirectResult = Result<DirectResponse, ErrorCode>;

impl TestCluster {
    /// Signs bank 0's request for the vote of validator `index`.
    fn sign_vote_request(&self, index: usize, transaction: &Transaction) -> DirectRequest {
        let (id, token) = (transaction.get_header().compute_id(), Token(rand::random()));
        let attempt =
            Attempt::new_standby(id, self.validators[index].public_key, &token, Nonce([1; 16]));
        let (attempt, transaction) =
            (attempt.sign(&self.consortium.bank_keys[0]), transaction.clone());
        DirectRequest::Attempt { goal: Goal::Vote, token, attempt, transaction }
    }

    /// Sends `request` as bank 0.
    fn send_direct(&self, index: usize, request: &DirectRequest) -> DirectResult {
        self.send_direct_as(0, index, request)
    }

    fn send_direct_as(&self, bank: usize, index: usize, request: &DirectRequest) -> DirectResult {
        let mut stream = self.open_stream(index, Some(&self.consortium.bank_keys[bank]));
        let (body, mut response) = (borsh::to_vec(request).unwrap(), Vec::new());
        let fields = format!("accept: {BORSH_MEDIA_TYPE}\r\ncontent-length: {}", body.len());
        write!(stream, "POST /v1/direct HTTP/1.0\r\n{fields}\r\n\r\n").unwrap();
        stream.write_all(&body).unwrap();
        stream.read_to_end(&mut response).unwrap();
        let head_length = response.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap();
        let body = &response[head_length + 4..];
        if !response.starts_with(b"HTTP/1.0 200") {
            return Err(serde_json::from_slice::<ApiError>(body).unwrap().code);
        }
        Ok(borsh::from_slice(body).unwrap())
    }

    fn request_vote(&self, index: usize, transaction: &Transaction) -> Option<Signed<Vote>> {
        match self.send_direct(index, &self.sign_vote_request(index, transaction)) {
            Ok(DirectResponse::Progress(Progress::Vote { vote, .. })) => Some(vote),
            _ => None,
        }
    }

    /// Returns the ack as the certificate of a consortium of one validator.
    fn request_ack(&self, index: usize, admission: &Admission) -> Option<Certificate<Ack>> {
        match self.send_direct(index, &DirectRequest::Admission(admission.clone())).ok()? {
            DirectResponse::Progress(Progress::Ack { ack, .. }) => {
                Some(self.build_certificate(&[ack]))
            }
            // On a slow machine a standby may have obtained the receipt meanwhile.
            DirectResponse::Saved(certificate) => Some(certificate),
            _ => None,
        }
    }

    fn build_certificate<C: Clone>(&self, claims: &[Signed<C>]) -> Certificate<C> {
        let signatures = claims
            .iter()
            .map(|&Signed { signer, signature, .. }| ValidatorSignature { signer, signature });
        Certificate {
            round: claims[0].round,
            configuration_hash: self.consortium.build_genesis().get_hash(),
            claim: claims[0].claim.clone(),
            signatures: signatures.collect(),
        }
    }

    /// Returns the admission of `transaction` in a consortium of one validator.
    fn collect_admission(&self, transaction: &Transaction) -> Option<Admission> {
        let certificate = self.build_certificate(&[self.request_vote(0, transaction)?]);
        Some(Admission { header: transaction.get_header().clone(), certificate })
    }
}

fn start_on_simulated_disk() -> (TestCluster, SimulatedDisk) {
    let (mut cluster, disk) = (TestCluster::new(1, ApiAccess::Members), SimulatedDisk::default());
    start_on_disk(&mut cluster, 0, &disk);
    cluster.start_nodes([0]);
    (cluster, disk)
}

#[test]
fn records_an_acknowledged_transaction_after_a_power_loss() {
    let (mut cluster, disk) = start_on_simulated_disk();
    let transaction = cluster.prove_score(0, 1);
    let admission = cluster.collect_admission(&transaction).unwrap();
    // No peer can restore the proof or the admission.
    let cut_power = |cluster: &mut TestCluster, disk: SimulatedDisk| {
        let disk = disk.copy_after_power_loss();
        cluster.stop_node(0);
        start_on_disk(cluster, 0, &disk);
        cluster.start_nodes([0]);
        disk
    };
    let disk = cut_power(&mut cluster, disk);
    let certificate = cluster.request_ack(0, &admission).unwrap();
    cut_power(&mut cluster, disk);

    let chain = ConfigurationChain::new(cluster.consortium.build_genesis(), &Ed25519);
    let receipt =
        AdmissionProof::Receipt(Box::new(Receipt { header: admission.header, certificate }));
    assert_eq!(verify_admission(&chain, &receipt), Ok(transaction.get_header()));
    assert_recorded(&cluster.finalize_round(1), &[&transaction]);
    let (endpoint, id) = (cluster.connect_to(0), transaction.get_header().compute_id());
    assert_eq!(cluster.runtime.block_on(endpoint.fetch_transaction(1, id)), Ok(transaction));
}

/// The vote and the ack each have one commit, which is a write, a sync and a watermark.
#[test]
fn answers_with_no_signature_whose_write_or_sync_failed() {
    for (distance, expects_vote) in [(0, false), (1, false), (3, true), (4, true)] {
        let (cluster, disk) = start_on_simulated_disk();
        let transaction = cluster.prove_score(0, 1);
        disk.schedule_fault(distance, EIO);
        let admission = cluster.collect_admission(&transaction);
        assert_eq!(admission.is_some(), expects_vote, "operation {distance}");
        assert_eq!(admission.and_then(|admission| cluster.request_ack(0, &admission)), None);
        assert!(disk.has_reached_fault());
    }
}

#[test]
fn a_replayed_request_or_a_forwarded_attempt_gets_no_vote() {
    for access in [ApiAccess::Members, ApiAccess::Plaintext] {
        let mut cluster = TestCluster::new(4, access);
        cluster.start_nodes(0..4);
        let mut request = cluster.sign_vote_request(0, &cluster.prove_score(0, 1));
        let is_vote =
            |response| matches!(response, DirectResponse::Progress(Progress::Vote { .. }));
        assert_eq!(
            [(); 2].map(|()| is_vote(cluster.send_direct(0, &request).unwrap())),
            [true, false]
        );
        // A peer to which the attempt is forwarded knows everything but the token.
        if let DirectRequest::Attempt { token, .. } = &mut request {
            *token = Token([0; 32]);
        }
        assert_eq!(cluster.send_direct(0, &request), Err(ErrorCode::MalformedRequest));
    }
}

#[test]
fn admits_the_standby_of_a_bank_that_sends_nothing_more() {
    let cluster = TestCluster::start(4);
    let transaction = cluster.prove_score(0, 1);
    cluster.request_vote(0, &transaction).unwrap();
    assert_recorded(&cluster.finalize_round(1), &[&transaction]);
}

#[test]
fn an_invalid_certificate_demotes_its_client_and_no_other() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.start_nodes([0]);
    let admission = cluster.collect_admission(&cluster.prove_score(0, 1)).unwrap();
    let mut forgery =
        Admission { header: cluster.prove_score(1, 1).get_header().clone(), ..admission.clone() };
    forgery.certificate.claim.transaction_id = forgery.header.compute_id();
    let response = cluster.send_direct_as(1, 0, &DirectRequest::Admission(forgery));
    assert_eq!(response, Err(ErrorCode::InvalidSignature));
    let demoted_request_counts = [0, 1].map(|bank| {
        cluster.send_direct_as(bank, 0, &DirectRequest::Admission(admission.clone())).unwrap();
        cluster.get_metrics().requests_past_quota.get()
    });
    assert_eq!(demoted_request_counts, [0, 1]);
}

#[test]
fn does_not_close_a_round_while_an_earlier_request_is_queued() {
    // The deadline passes in real time, because a jump of the clock would also move the arrival.
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.consortium.settings.timing.round_duration_ms = 5_000;
    cluster.start_node(0);
    let node = cluster.nodes[0].as_ref().unwrap();
    let arrival = node.requests.insert_arrival(node.inbox.get_clock().get_timestamp());
    let expected = "round 1: waiting for on-time attempts to end";
    super::wait_until(|| cluster.fetch_json("/v1/status").1["stall_reason"] == expected);
    assert_eq!(cluster.fetch_json("/v1/records/1?wait_ms=600").1["code"], "not_final");
    drop(arrival);
    assert_eq!(cluster.fetch_json("/v1/records/1?wait_ms=60000").0, 200);
}

#[test]
fn every_response_names_the_newest_configuration() {
    let cluster = TestCluster::start(1);
    let expected =
        format!("{CONFIGURATION_HEADER}: {}\r\n", cluster.consortium.build_genesis().get_hash());
    for request in ["GET /health HTTP/1.0\r\n\r\n", "POST /v1/direct HTTP/1.0\r\n\r\n"] {
        let response = std::io::read_to_string(cluster.send_raw(request.as_bytes())).unwrap();
        assert!(response.contains(&expected), "{response}");
    }
}

struct RefusingDecorator;

impl ResponseDecorator for RefusingDecorator {
    fn decorate_response<'a>(
        &'a self,
        _: DirectRequest,
        response: ResponseFuture<'a>,
    ) -> ResponseFuture<'a> {
        response.map(|_| Err(ApiError::new(ErrorCode::Late, "a false refusal"))).boxed()
    }
}

#[test]
fn a_decorator_can_refuse_a_request_that_the_validator_admits() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    let response_decorator = Some(Arc::new(RefusingDecorator) as _);
    let environment = Environment { response_decorator, ..cluster.prepare_start() };
    cluster.nodes[0] = Some(Node::start(&cluster.configs[0], environment).unwrap());
    cluster.start_nodes([0]);
    let transaction = cluster.prove_score(0, 1);
    let error = cluster.send_direct(0, &cluster.sign_vote_request(0, &transaction)).unwrap_err();
    assert_eq!(error, ErrorCode::Late);
    assert_recorded(&cluster.finalize_round(1), &[&transaction]);
}
