//! A validator that answers probes, but no attempt.

use std::future::pending;
use std::time::{Duration, Instant};

use axum::Router;
use axum::routing::{get, post};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use zkpot_api::{Availability, GatewayStatus, paths};
use zkpot_client::get_time_ms;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{BootId, Configuration, PublicKey, Timing};

use crate::cluster::{Workspace, wait_until};

const ROUND_DURATION_MS: u64 = 3_000;

/// Returns the status of the validator with `public_key` in round 1.
pub fn create_ready_status(public_key: PublicKey, genesis: &Configuration) -> GatewayStatus {
    GatewayStatus {
        public_key,
        boot_id: BootId([1; 16]),
        availability: Availability::Ready,
        is_quorum_overdue: false,
        has_backlog: false,
        open_round: 1,
        reported_round: 0,
        newest_configuration_hash: genesis.get_hash(),
        quorum_round_trip_us: 0,
        admission_time_us: 0,
    }
}

/// Writes `bank.toml` for a consortium of that one validator, which runs on the returned runtime.
fn start_validator(workspace: &Workspace) -> (Runtime, Timing) {
    let (runtime, benchmark) = (Runtime::new().unwrap(), workspace.read_benchmark("public"));
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let mut consortium = TestConsortium::new(1, 1, 1);
    let settings = &mut consortium.settings;
    settings.timing = Timing { start_time_ms: get_time_ms(), round_duration_ms: ROUND_DURATION_MS };
    settings.validators[0].api_url = format!("http://{}", listener.local_addr().unwrap());
    settings.schedule[0].digest = benchmark.get_digest().into();
    settings.schema_digest = benchmark.get_schema().get_digest().into();
    let genesis = consortium.build_genesis();
    genesis.write_file(&workspace.get_path("genesis"), IfExists::Fail).unwrap();
    consortium.bank_keys[0].write_file(&workspace.get_path("key"), IfExists::Fail).unwrap();
    workspace.write_text("bank.toml", "genesis = 'genesis'\nkey = 'key'\nbenchmarks = ['public']");

    let status = create_ready_status(genesis.validators[0].public_key, &genesis);
    let router = Router::new()
        .route(paths::HEALTH, get(()))
        .route(paths::GATEWAY, get(borsh::to_vec(&status).unwrap()))
        .fallback_service(post(pending::<()>));
    runtime.spawn(axum::serve(listener, router).into_future());
    (runtime, genesis.timing)
}

#[test]
fn submit_ends_a_second_after_its_retry_time() {
    let workspace = Workspace::with_generated_data();
    let _validator = start_validator(&workspace);
    let command = "prove --config bank.toml --model model-0 --round 1 --output submission";
    workspace.run_command(command).unwrap();
    let start_time = Instant::now();
    let command = "submit --config bank.toml --submission submission --retry-seconds 4";
    // Only the bank could make a certificate, so the outcome is known without any answer.
    assert_eq!(workspace.get_failure(command), "no_quorum");
    let duration = start_time.elapsed();
    assert!((Duration::from_secs(5)..Duration::from_secs(10)).contains(&duration), "{duration:?}");
}

#[test]
fn the_agent_submits_in_every_round_while_earlier_submissions_are_unanswered() {
    let workspace = Workspace::with_generated_data();
    let (_runtime, timing) = start_validator(&workspace);
    let _agent = workspace.spawn_command("agent --config bank.toml --model model-0");
    let first_round = timing.get_round_at(get_time_ms()) + 1;
    let is_submitted = |round| workspace.get_path(&format!("state/submissions/{round}")).exists();
    wait_until("three rounds have passed", || {
        is_submitted(first_round + 2) || timing.get_round_at(get_time_ms()) > first_round + 2
    });
    assert_eq!([0, 1, 2].map(|offset| is_submitted(first_round + offset)), [true; 3]);
}
