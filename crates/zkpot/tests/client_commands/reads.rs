//! What `status`, `audit` and the `ledger` commands report.

use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Configuration, Settings};

use crate::cluster::{Cluster, Workspace};
use crate::holdout::CURATOR;

const CONNECTION_DELAY: Duration = Duration::from_secs(1);

/// Forwards each connection to `address` after [`CONNECTION_DELAY`].
async fn run_slow_proxy(listener: TcpListener, address: String) {
    while let Ok((mut client, _)) = listener.accept().await {
        let address = address.clone();
        tokio::spawn(async move {
            tokio::time::sleep(CONNECTION_DELAY).await;
            tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(address).await?)
                .await
        });
    }
}

#[test]
fn status_does_not_count_connecting_as_clock_skew() {
    let cluster = Cluster::start();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let mut settings = Settings::from(Arc::unwrap_or_clone(cluster.devnet.get_genesis().clone()));
    let proxy_url = format!("https://{}", listener.local_addr().unwrap());
    let url = std::mem::replace(&mut settings.validators[0].api_url, proxy_url);
    runtime.spawn(run_slow_proxy(listener, url.replace("https://", "")));
    let configuration = Configuration::try_from(settings).unwrap();
    configuration.write_file(&cluster.get_path("proxy.zkc"), IfExists::Fail).unwrap();
    cluster.write_text("proxy.toml", "genesis = 'proxy.zkc'\nkey = 'bank-0/bank.key'");
    let (Ok(status) | Err(status)) = cluster.run_command("status --config proxy.toml");
    assert_eq!(status["validators"][0]["clock_offset_ms"], 0, "{status}");
}

/// The curator omits `--schema-from`, and the schedule has only the digest.
#[test]
fn refuses_to_release_a_holdout_with_another_schema() {
    let workspace = Workspace::with_generated_data();
    let label = workspace.read_benchmark("public").get_schema().get_label_name().to_owned();
    let command =
        format!("benchmark create holdout.csv --label-column {label} --holdout --output other");
    workspace.run_command(command).unwrap();
    let other = workspace.read_benchmark("other");
    let cluster =
        Cluster::start_with(workspace, 1, |consortium| consortium.schedule_holdout(&other, 3, 1));
    let failure = cluster.get_failure(format!("benchmark release other {CURATOR} --wait"));
    assert!(
        failure.contains("feature schema") && failure.contains("nothing was sent"),
        "{failure}"
    );
}
