//! Who may use the API, and how a configuration change moves keys and peers.

use std::time::Duration;

use zkpot_api::{Availability, ErrorCode};
use zkpot_client::{Endpoint, RequestError, RoundSelector};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{Edit, NEWEST_RULES_VERSION, Signer, Validator};

use super::TIMEOUT;
use super::cluster::{TestCluster, assert_recorded};
use crate::{ApiAccess, PeerAddress};

fn start_with_access(access: ApiAccess) -> TestCluster {
    let mut cluster = TestCluster::new(1, access);
    cluster.start_nodes([0]);
    cluster
}

async fn read_latest(endpoint: &Endpoint) -> Result<u64, RequestError> {
    Ok(endpoint.fetch_header(RoundSelector::Latest, Duration::ZERO).await?.header.round)
}

#[test]
fn serves_the_ledger_only_to_members() {
    let cluster = start_with_access(ApiAccess::Members);
    let transaction = cluster.prove_score(0, 1);
    let (id, digest) = (transaction.get_header().compute_id(), cluster.benchmark.get_digest());
    cluster.submit_to(0, &transaction).unwrap();
    cluster.finalize_round(1);
    for key in [None, Some(&derive_key(0, "non-member", 0))] {
        let endpoint = cluster.connect_as(0, key);
        let codes = [
            cluster.expect_code(read_latest(&endpoint)),
            cluster.expect_code(endpoint.fetch_record(RoundSelector::Latest, Duration::ZERO)),
            cluster.expect_code(endpoint.fetch_inclusion_proof(1, id)),
            cluster.expect_code(endpoint.fetch_transaction(1, id)),
            cluster.expect_code(endpoint.fetch_balances()),
            cluster.expect_code(endpoint.fetch_benchmark(digest.into())),
            cluster.expect_code(endpoint.fetch_status()),
        ];
        assert_eq!(codes, [ErrorCode::Unauthorized; 7]);
        // A resend would reveal the entry's rank and reward.
        let resend = cluster.sign_vote_request(0, &transaction);
        let code = cluster.expect_code(endpoint.send_direct_request(&resend));
        assert_eq!(code, ErrorCode::Unauthorized);
        assert!(cluster.runtime.block_on(endpoint.fetch_gateway_status()).is_ok());
    }
}

#[test]
fn a_validator_that_lacks_the_open_rounds_configuration_calls_no_key_unknown() {
    let mut cluster = TestCluster::new(4, ApiAccess::Members);
    cluster.start_nodes(0..4);
    let request = cluster.sign_vote_request(0, &cluster.prove_score(0, 1));
    (1..4).for_each(|index| cluster.stop_node(index));
    let mut stream = cluster.open_frame_stream(Some(&derive_key(0, "new member", 0)));
    for (round, expected) in [(1, ErrorCode::Unauthorized), (2, ErrorCode::Recovering)] {
        cluster.pass_deadline(round);
        assert_eq!(stream.exchange_request(request.clone()), Err(expected));
    }
}

#[test]
fn serves_the_ledger_to_anyone_if_it_is_public() {
    let cluster = start_with_access(ApiAccess::Public);
    cluster.finalize_round(1);
    assert_eq!(cluster.runtime.block_on(read_latest(&cluster.connect_as(0, None))), Ok(1));
}

#[test]
fn refuses_a_rotated_key_on_its_open_connection() {
    let cluster = start_with_access(ApiAccess::Members);
    let new_key = derive_key(0, "rotated", 0);
    let edit = Edit::RotateBankKey { name: "bank-1".into(), public_key: new_key.get_public_key() };
    cluster.submit_to(0, &cluster.sign_change(1, vec![edit])).unwrap();
    let old_endpoint = cluster.connect_as(0, Some(&cluster.consortium.bank_keys[1]));
    cluster.finalize_round(1);
    assert_eq!(cluster.runtime.block_on(read_latest(&old_endpoint)), Ok(1));
    cluster.finalize_round(2);
    assert_eq!(cluster.expect_code(read_latest(&old_endpoint)), ErrorCode::Unauthorized);
    assert_eq!(
        cluster.runtime.block_on(read_latest(&cluster.connect_as(0, Some(&new_key)))),
        Ok(2)
    );
}

#[test]
fn admits_through_a_validator_that_replaced_another_without_a_restart() {
    let mut cluster = TestCluster::start(4);
    cluster.configs[4].benchmarks.clear();
    cluster.start_node(4);
    let replacement = Validator { name: "validator-3".into(), ..cluster.validators[4].clone() };
    let change = cluster.sign_change(1, vec![Edit::ReplaceValidator(replacement)]);
    cluster.submit_to(0, &change).unwrap();
    assert_recorded(&cluster.finalize_round(1), &[&change]);
    let (_, transitions) = cluster.fetch_json("/v1/configurations");
    assert_eq!(transitions[0]["configuration"]["activation_round"], 3);
    assert_eq!(cluster.fetch_json("/v1/configurations?after_round=3").1, serde_json::json!([]));
    cluster.finalize_round(2);

    // The quorum now needs the new validator, which also had to fetch the benchmark.
    cluster.stop_node(3);
    cluster.stop_node(2);
    cluster.wait_for_availability(4, Availability::Ready);
    let (endpoint, digest) = (cluster.connect_to(4), cluster.benchmark.get_digest().into());
    super::wait_until(|| cluster.runtime.block_on(endpoint.fetch_benchmark(digest)).is_ok());
    let transaction = cluster.prove_score(0, 3);
    cluster.submit_to(4, &transaction).unwrap();
    assert_recorded(&cluster.finalize_round(3), &[&transaction]);
}

#[test]
fn catches_up_from_a_bootstrap_peer_when_no_genesis_validator_runs() {
    let mut cluster = TestCluster::start(4);
    cluster.start_node(4);
    let change = cluster.sign_change(1, vec![Edit::AddValidator(cluster.validators[4].clone())]);
    cluster.submit_to(0, &change).unwrap();
    cluster.finalize_round(3);
    (0..4).for_each(|index| cluster.stop_node(index));

    std::fs::remove_dir_all(&cluster.configs[0].data_directory).unwrap();
    let Validator { public_key, peer_address, .. } = cluster.validators[4].clone();
    cluster.configs[0].bootstrap_peers = vec![PeerAddress { public_key, peer_address }];
    cluster.start_node(0);
    super::wait_until(|| cluster.fetch_text("/metrics").1.contains("zkpot_final_round 3\n"));
}

/// Such a validator may be behind a proxy that passes TCP through.
#[test]
fn serves_tls_to_members_on_loopback_while_its_api_url_is_unknown() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.configs[1].api_access = None;
    cluster.start_node(1);
    let anonymous = cluster.connect_as(1, None);
    assert_eq!(cluster.expect_code(anonymous.fetch_status()), ErrorCode::Unauthorized);
}

#[test]
fn refuses_to_serve_tls_by_default_behind_an_http_api_url() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.configs[0].api_access = None;
    cluster.configs[0].api_listen_address.set_ip([0; 4].into());
    let error = crate::Node::start(&cluster.configs[0], cluster.prepare_start()).err().unwrap();
    assert!(error.to_string().contains("set api_access"), "{error}");
}

#[test]
fn refuses_to_start_with_parameters_that_contradict_each_other() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.configs[0].parameters.retry_interval = Duration::from_secs(2);
    let error = crate::Node::start(&cluster.configs[0], cluster.prepare_start()).err().unwrap();
    assert!(error.to_string().contains("retry_interval < view_timeout"), "{error}");
}

#[test]
fn stops_at_the_activation_of_rules_that_it_lacks_and_at_every_later_start() {
    let mut cluster = TestCluster::start(1);
    assert_eq!(cluster.fetch_json("/v1/status").1["newest_rules_version"], NEWEST_RULES_VERSION);
    let change = cluster.sign_change(1, vec![Edit::SetRulesVersion(NEWEST_RULES_VERSION + 1)]);
    cluster.submit_to(0, &change).unwrap();
    cluster.finalize_round(1);
    cluster.submit_to(0, &cluster.prove_score(0, 2)).unwrap();
    cluster.pass_deadline(2);
    for _ in 0..2 {
        super::wait_until(|| cluster.nodes[0].as_ref().unwrap().has_failed());
        let message = cluster.nodes[0].take().unwrap().stop().unwrap_err().to_string();
        assert!(message.contains("round 3") && message.contains("newer release"), "{message}");
        cluster.start_node(0);
    }
}

#[test]
fn a_removed_banks_long_polls_return_no_record_after_its_last_round() {
    let cluster = start_with_access(ApiAccess::Members);
    let edit = Edit::RemoveBank { name: "bank-1".into() };
    cluster.submit_to(0, &cluster.sign_change(1, vec![edit])).unwrap();
    let endpoint = cluster.connect_as(0, Some(&cluster.consortium.bank_keys[1]));
    let poll_record = async |round| {
        let result = endpoint.fetch_record(RoundSelector::Number(round), TIMEOUT).await;
        result.map(drop).map_err(|error| error.get_code())
    };
    let close_rounds = async {
        // These round trips let the polls arrive first.
        for _ in 0..20 {
            endpoint.fetch_gateway_status().await.unwrap();
        }
        cluster.pass_deadline(3);
    };
    let poll_header = endpoint.fetch_header(RoundSelector::Number(3), TIMEOUT);
    let polls = async { tokio::join!(poll_record(2), poll_record(3), poll_header, close_rounds) };
    let (last_record, later_record, later_header, ()) = cluster.runtime.block_on(polls);
    assert_eq!((last_record, later_record), (Ok(()), Err(Some(ErrorCode::Unauthorized))));
    assert_eq!(later_header.unwrap().header.round, 3);
}

/// Proofs and tables disclose the rows, so whoever cannot read the rows cannot read them either.
#[test]
fn serves_rows_proofs_and_tables_to_no_former_member() {
    let cluster = start_with_access(ApiAccess::Members);
    let transaction = cluster.prove_score(0, 1);
    let (id, digest) = (transaction.get_header().compute_id(), cluster.benchmark.get_digest());
    cluster.submit_to(0, &transaction).unwrap();
    let edit = Edit::RemoveBank { name: "bank-1".into() };
    cluster.submit_to(0, &cluster.sign_change(1, vec![edit])).unwrap();
    cluster.pass_deadline(3);
    let member = cluster.connect_as(0, Some(&cluster.consortium.bank_keys[0]));
    cluster.runtime.block_on(member.fetch_header(RoundSelector::Number(3), TIMEOUT)).unwrap();
    let endpoint = cluster.connect_as(0, Some(&cluster.consortium.bank_keys[1]));
    cluster.runtime.block_on(endpoint.fetch_record(RoundSelector::Number(1), TIMEOUT)).unwrap();
    let codes = [
        cluster.expect_code(endpoint.fetch_benchmark(digest.into())),
        cluster.expect_code(endpoint.fetch_table(digest.into(), zkpot_proof::TableKind::Codes)),
        cluster.expect_code(endpoint.fetch_transaction(1, id)),
        cluster.expect_code(endpoint.fetch_transactions(1, Default::default())),
    ];
    assert_eq!(codes, [ErrorCode::Unauthorized; 4]);
}

#[test]
fn a_validator_that_joins_with_an_http_url_serves_plaintext_without_a_restart() {
    let mut cluster = TestCluster::start(4);
    cluster.configs[4].api_access = None;
    cluster.start_node(4);
    let change = cluster.sign_change(1, vec![Edit::AddValidator(cluster.validators[4].clone())]);
    cluster.submit_to(0, &change).unwrap();
    cluster.pass_deadline(1);
    super::wait_until(|| {
        cluster.runtime.block_on(cluster.connect_as(4, None).fetch_status()).is_ok()
    });
}
