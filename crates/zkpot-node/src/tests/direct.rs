//! Direct admission over HTTP: the test collects the votes and acks as a bank does.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use zkpot_api::{AdmissionProof, CONFIGURATION_HEADER, ErrorCode};
use zkpot_client::{RequestError, verify_admission};
use zkpot_ledger::claims::Ack;
use zkpot_ledger::{
    Admission, AdmissionCertificate, Certificate, ConfigurationChain, DirectRequest,
    DirectResponse, Ed25519, Nonce, Progress, Receipt, Signer, Transaction, ValidatorSignature,
    VoteRequest, VoteSignature, get_quorum_size,
};
use zkpot_storage::testing::{EIO, ENOSPC, SimulatedDisk};

use super::TIMEOUT;
use super::cluster::{TestCluster, assert_recorded};
use super::faults::start_on_disk;
use crate::{ApiAccess, Environment, Node, NodeError, StorageError, WallClock};

impl TestCluster {
    /// Signs a request for the vote of validator `index`, with the key of the transaction's sender.
    pub fn sign_vote_request(&self, index: usize, transaction: &Transaction) -> DirectRequest {
        let mut keys = self.consortium.bank_keys.iter().chain(&self.consortium.validator_keys);
        let key = keys.find(|key| key.get_public_key() == transaction.get_header().sender).unwrap();
        let validator = self.validators[index].public_key;
        DirectRequest::Vote(VoteRequest::sign(key, transaction.clone(), Nonce([1; 16]), validator))
    }

    /// Sends `request` as bank 0.
    pub fn send_direct(
        &self,
        index: usize,
        request: &DirectRequest,
    ) -> Result<DirectResponse, RequestError> {
        self.send_direct_as(0, index, request)
    }

    pub fn send_direct_as(
        &self,
        bank: usize,
        index: usize,
        request: &DirectRequest,
    ) -> Result<DirectResponse, RequestError> {
        let endpoint = self.connect_as(index, Some(&self.consortium.bank_keys[bank]));
        let response =
            async { tokio::time::timeout(TIMEOUT, endpoint.send_direct_request(request)).await };
        self.runtime.block_on(response).unwrap()
    }

    /// Obtains a receipt from the running validators. The answer of validator `index` decides on an error.
    pub fn submit_to(
        &self,
        index: usize,
        transaction: &Transaction,
    ) -> Result<AdmissionProof, RequestError> {
        let votes = self.query_quorum(index, |other| self.sign_vote_request(other, transaction))?;
        if let [DirectResponse::Included(proof)] = &votes[..] {
            return Ok(AdmissionProof::Inclusion(proof.clone()));
        }
        let admission = build_admission(transaction, &votes);
        let acks = self.query_quorum(index, |_| DirectRequest::Admission(admission.clone()))?;
        let certificate = build_receipt_certificate(&acks);
        Ok(AdmissionProof::Receipt(Box::new(Receipt { header: admission.header, certificate })))
    }

    /// Returns the responses of a quorum that includes validator `index`, or only its inclusion proof.
    fn query_quorum(
        &self,
        index: usize,
        build_request: impl Fn(usize) -> DirectRequest,
    ) -> Result<Vec<DirectResponse>, RequestError> {
        let mut result = None;
        super::wait_until(|| {
            let request = build_request(index);
            let code = result
                .insert(self.send_direct(index, &request))
                .as_ref()
                .err()
                .and_then(RequestError::get_code);
            // A validator can report a round before it has adopted the test clock's jump (rule W1).
            code != Some(ErrorCode::RoundNotOpen) || request.get_round() != self.get_open_round()
        });
        let mut responses = vec![result.expect("the request was sent")?];
        let is_included = matches!(responses[0], DirectResponse::Included(_));
        let count =
            if is_included { 1 } else { get_quorum_size(self.consortium.validator_keys.len()) };
        let others =
            (0..self.nodes.len()).filter(|&other| other != index && self.nodes[other].is_some());
        super::wait_until(|| {
            responses.truncate(1);
            responses.extend(
                others.clone().flat_map(|other| self.send_direct(other, &build_request(other))),
            );
            responses.len() >= count
        });
        responses.truncate(count);
        Ok(responses)
    }

    /// Returns the ack as the certificate of a consortium of one validator.
    fn request_ack(&self, index: usize, admission: &Admission) -> Option<Certificate<Ack>> {
        let ack = self.send_direct(index, &DirectRequest::Admission(admission.clone())).ok()?;
        Some(build_receipt_certificate(&[ack]))
    }

    /// Returns the admission of `transaction` in a consortium of one validator.
    fn collect_admission(&self, transaction: &Transaction) -> Option<Admission> {
        let vote = self.send_direct(0, &self.sign_vote_request(0, transaction)).ok()?;
        Some(build_admission(transaction, &[vote]))
    }
}

/// Each of `responses` is a verified vote or has a certificate.
pub fn build_admission(transaction: &Transaction, responses: &[DirectResponse]) -> Admission {
    let (header, mut certificate) = (transaction.get_header().clone(), None);
    for response in responses.iter().cloned() {
        match response {
            DirectResponse::Progress(Progress::Admitted(certificate)) => {
                return Admission { header, certificate };
            }
            DirectResponse::Progress(Progress::Vote { configuration_hash, vote }) => {
                let (round, claim, signatures) = (vote.round, vote.claim, Vec::new());
                let certificate = certificate.get_or_insert(AdmissionCertificate {
                    round,
                    configuration_hash,
                    claim,
                    signatures,
                });
                certificate.signatures.push(VoteSignature::new(vote.signer, false, vote.signature));
                certificate.signatures.sort_by_key(|signature| signature.signer);
            }
            _ => panic!("expected a vote, got {response:?}"),
        }
    }
    Admission { header, certificate: certificate.unwrap() }
}

fn build_receipt_certificate(responses: &[DirectResponse]) -> Certificate<Ack> {
    let mut certificate = None;
    for response in responses.iter().cloned() {
        let DirectResponse::Progress(Progress::Ack { configuration_hash, ack }) = response else {
            panic!("expected an ack, got {response:?}")
        };
        let (round, claim, signatures) = (ack.round, ack.claim, Vec::new());
        let certificate =
            certificate.get_or_insert(Certificate { round, configuration_hash, claim, signatures });
        certificate
            .signatures
            .push(ValidatorSignature { signer: ack.signer, signature: ack.signature });
        certificate.signatures.sort_by_key(|signature| signature.signer);
    }
    certificate.unwrap()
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
fn stops_without_releasing_a_signature_when_a_write_or_sync_fails() {
    for (distance, error_number, expects_vote) in
        [(0, ENOSPC, false), (1, EIO, false), (3, EIO, true), (4, ENOSPC, true)]
    {
        let (mut cluster, disk) = start_on_simulated_disk();
        let transaction = cluster.prove_score(0, 1);
        disk.schedule_fault(distance, error_number);
        let admission = cluster.collect_admission(&transaction);
        assert_eq!(admission.is_some(), expects_vote, "operation {distance}");
        assert_eq!(admission.and_then(|admission| cluster.request_ack(0, &admission)), None);
        assert!(disk.has_reached_fault());
        let error = cluster.nodes[0].take().unwrap().stop().unwrap_err();
        let NodeError::Storage(StorageError::Io(cause)) = error else { panic!("{error}") };
        assert_eq!(cause.raw_os_error(), Some(error_number));
    }
}

#[test]
fn a_forwarded_request_gets_no_vote() {
    let cluster = TestCluster::start(4);
    let request = cluster.sign_vote_request(0, &cluster.prove_score(0, 1));
    assert_eq!(
        cluster.send_direct(1, &request).unwrap_err().get_code(),
        Some(ErrorCode::WrongGateway)
    );
}

#[test]
fn an_invalid_certificate_moves_only_its_client_to_the_background() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.start_nodes([0]);
    let admission = cluster.collect_admission(&cluster.prove_score(0, 1)).unwrap();
    let mut forgery =
        Admission { header: cluster.prove_score(1, 1).get_header().clone(), ..admission.clone() };
    forgery.certificate.claim.transaction_id = forgery.header.compute_id();
    let response = cluster.send_direct_as(1, 0, &DirectRequest::Admission(forgery));
    assert_eq!(response.unwrap_err().get_code(), Some(ErrorCode::InvalidSignature));
    let background_request_counts = [0, 1].map(|bank| {
        cluster.send_direct_as(bank, 0, &DirectRequest::Admission(admission.clone())).unwrap();
        cluster.get_metrics().requests_past_quota.get()
    });
    assert_eq!(background_request_counts, [0, 1]);
}

/// A clock that is `offset_ms` ahead of `base`.
struct OffsetClock {
    base: Arc<dyn WallClock>,
    offset_ms: AtomicU64,
}

impl WallClock for OffsetClock {
    fn get_time(&self) -> SystemTime {
        self.base.get_time() + Duration::from_millis(self.offset_ms.load(Ordering::SeqCst))
    }
}

#[test]
fn does_not_close_a_round_while_an_earlier_request_is_queued() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    // This exceeds every wait below, so only the end of the arrival can close the round.
    cluster.consortium.settings.settlement_interval_seconds = Some(600);
    let clock = Arc::new(OffsetClock { base: cluster.prepare_start().clock, offset_ms: 0.into() });
    let environment = Environment { clock: clock.clone(), ..Environment::default() };
    cluster.nodes[0] = Some(Node::start(&cluster.configs[0], environment).unwrap());
    cluster.start_nodes([0]);
    let node = cluster.nodes[0].as_ref().unwrap();
    let arrival = node.requests.insert_arrival(node.inbox.get_clock().get_timestamp());
    // The jump also moves the arrival, to 1 s before the deadline, which then passes in real time.
    let deadline_ms = cluster.consortium.settings.timing.get_deadline_ms(1);
    clock.offset_ms.store(deadline_ms - 1_000 - arrival.time.wall_ms, Ordering::SeqCst);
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
