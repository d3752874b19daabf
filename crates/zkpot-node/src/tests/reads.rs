//! What the API answers when nothing fails.

use zkpot_api::{AdmissionProof, ErrorCode, paths};
use zkpot_client::verify_admission;
use zkpot_ledger::{ConfigurationChain, Ed25519, Transaction};

use super::cluster::{TestCluster, assert_recorded, read_response};

#[test]
fn saves_a_submission_and_serves_its_record_proof_and_reward() {
    let cluster = TestCluster::start(4);
    let chain = ConfigurationChain::new(cluster.consortium.build_genesis(), &Ed25519);
    let transaction = cluster.prove_score(0, 1);
    let id = transaction.get_header().compute_id();
    let receipt = cluster.submit_to(0, &transaction).unwrap();
    assert_eq!(verify_admission(&chain, &receipt), Ok(transaction.get_header()));
    let endpoint = cluster.connect_to(3);
    assert_eq!(cluster.expect_code(endpoint.fetch_transaction(1, id)), ErrorCode::NotFinal);

    let record = cluster.finalize_round(1);
    assert_recorded(&chain.verify_record(record.clone()).unwrap(), &[&transaction]);
    assert_eq!(cluster.runtime.block_on(endpoint.fetch_transaction(1, id)).unwrap(), transaction);
    let inclusion = cluster.runtime.block_on(endpoint.fetch_inclusion_proof(1, id)).unwrap();
    assert_eq!(chain.verify_inclusion(inclusion).unwrap().entry, record.record.entries[0]);
    let balances = cluster.runtime.block_on(endpoint.fetch_balances()).unwrap().balances;
    assert_eq!(balances.compute_hash(), record.record.header.balances_hash);
}

#[test]
fn settles_a_resend_from_the_final_record() {
    let cluster = TestCluster::start(1);
    let (saved, unsent) = (cluster.prove_score(0, 1), cluster.prove_score(1, 1));
    cluster.submit_to(0, &saved).unwrap();
    cluster.finalize_round(1);
    assert!(matches!(cluster.submit_to(0, &saved), Ok(AdmissionProof::Inclusion(_))));
    assert_eq!(cluster.submit_to(0, &unsent).unwrap_err().get_code(), Some(ErrorCode::Late));
}

#[test]
fn refuses_a_copied_proof() {
    let cluster = TestCluster::start(4);
    let original = cluster.prove_score(0, 1);
    let (header, copier) = (original.get_header(), &cluster.consortium.bank_keys[1]);
    let copy =
        Transaction::sign(copier, header.chain_id, 1, header.body.clone(), original.proof.clone());
    assert_eq!(cluster.submit_to(0, &copy).unwrap_err().get_code(), Some(ErrorCode::InvalidProof));
    assert_recorded(&cluster.finalize_round(1), &[]);
}

#[test]
fn answers_a_long_poll_when_the_round_is_reported() {
    let cluster = TestCluster::start(1);
    assert_eq!(cluster.fetch_json("/v1/records/1?wait_ms=20").1["code"], "not_final");
    let poll = cluster.send_raw(b"GET /v1/records/1/header?wait_ms=60000 HTTP/1.0\r\n\r\n");
    cluster.pass_deadline(1);
    let (status, body) = read_response(poll);
    assert_eq!(status, 200, "{body}");
    assert_eq!(cluster.fetch_json("/v1/records/latest").1["record"]["header"]["round"], 1);
}

#[test]
fn pages_through_the_reported_rounds() {
    let cluster = TestCluster::start(1);
    cluster.finalize_round(5);
    let list_rounds = |query: &str| -> Vec<u64> {
        let (_, headers) = cluster.fetch_json(&format!("/v1/records{query}"));
        headers.as_array().unwrap().iter().map(|h| h["header"]["round"].as_u64().unwrap()).collect()
    };
    assert_eq!(list_rounds(""), [1, 2, 3, 4, 5]);
    assert_eq!(list_rounds("?first_round=2&limit=2"), [2, 3]);
    assert_eq!(list_rounds("?first_round=5&limit=9999"), [5]);
    assert!(list_rounds(&format!("?first_round={}", u64::MAX)).is_empty());
}

#[test]
fn answers_bad_requests_with_a_code() {
    let cluster = TestCluster::start(1);
    cluster.finalize_round(1);
    for (target, expected_status, expected_code) in [
        ("/v1/records/first", 400, "malformed_request"),
        ("/v1/records/1?wait_ms=soon", 400, "malformed_request"),
        ("/v1/records/1/entries/xyz", 400, "malformed_request"),
        (&format!("/v1/records/1/entries/{}", "0".repeat(64)), 404, "not_found"),
        ("/v1/records/0", 404, "not_found"),
        ("/v1/records/2", 404, "not_final"),
        ("/v1/attempts", 404, "not_found"),
        ("/v2/records", 404, "not_found"),
    ] {
        let (status, error) = cluster.fetch_json(target);
        assert_eq!(
            (status, error["code"].as_str()),
            (expected_status, Some(expected_code)),
            "{target}"
        );
    }
}

#[test]
fn documents_every_route_and_every_referenced_schema() {
    use paths::*;
    let (_, document) = TestCluster::start(1).fetch_json(OPENAPI);
    let ledger_routes = [RECORDS, RECORD, RECORD_HEADER, INCLUSION_PROOF, TRANSACTION, BALANCES];
    let other_routes = [GATEWAY, STATUS, DIRECT, CONFIGURATIONS, BENCHMARK];
    for route in ledger_routes.into_iter().chain(other_routes).chain([HEALTH, READINESS, METRICS]) {
        assert!(document["paths"][route].is_object(), "{route}");
        for operation in document["paths"][route].as_object().unwrap().values() {
            let mut responses = operation["responses"].as_object().unwrap().values();
            assert!(responses.all(|response| response["description"].is_string()), "{route}");
        }
    }
    for reference in document.to_string().split("\"#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "{name}");
    }
}

#[test]
fn counts_attempts_and_rounds_in_the_metrics() {
    let cluster = TestCluster::start(1);
    cluster.submit_to(0, &cluster.prove_score(0, 1)).unwrap();
    cluster.finalize_round(1);
    let expected_lines = [
        "zkpot_attempts_total{outcome=\"ack\"} 1",
        "zkpot_verification_seconds_count 1",
        "zkpot_reported_round 1",
    ];
    super::wait_until(|| {
        let (_, text) = cluster.fetch_text(paths::METRICS);
        expected_lines.iter().all(|expected| text.lines().any(|line| line == *expected))
    });
}

#[test]
fn verifies_a_leaders_proof_on_dalek_once_and_before_the_deadline() {
    let cluster = TestCluster::start(1);
    let leader = cluster.prove_rewarded_score();
    cluster.submit_to(0, &leader).unwrap();
    super::wait_until(|| cluster.get_metrics().confirmed_proofs.get() == 1);
    let header = cluster.finalize_round(1).record.header;
    assert!(header.unallocated < header.reward_pool);
    assert_eq!(cluster.get_metrics().confirmed_proofs.get(), 1);
}
