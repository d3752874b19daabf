//! A submission in the last round of a rotated key, which validators stop serving while it runs.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use zkpot_client::{
    ByteStream, ConnectionSet, Connector, LedgerReader, SubmitOptions, SubmitOutcome, Submitter,
    TcpConnector,
};
use zkpot_files::FileFormat;
use zkpot_ledger::{SecretKey, Transaction, Validator};

use crate::cluster::{Cluster, select_bank};
use crate::governance::approve_change;

/// More than a client writes in a TLS handshake, and less than a proof.
const HANDSHAKE_LENGTH: usize = 4_000;

/// Delivers a transaction to validator 0 but loses the answers, and reaches the other validators
/// only once `is_key_retired` holds.
#[derive(Debug)]
struct SlowNetwork {
    is_key_retired: watch::Receiver<bool>,
}

impl Connector for SlowNetwork {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            if validator.name != "validator-0" {
                self.is_key_retired.clone().wait_for(|value| *value).await.unwrap();
                return TcpConnector.connect(validator, address).await;
            }
            let (client_end, relay_end) = tokio::io::duplex(1 << 20);
            tokio::spawn(relay_until_request(relay_end, TcpStream::connect(address).await?));
            Ok(Box::new(client_end) as Box<dyn ByteStream>)
        })
    }
}

async fn relay_until_request(mut reader: impl ByteStream, mut server: TcpStream) -> io::Result<()> {
    let (mut request, mut response, mut sent_length) = (Vec::new(), Vec::new(), 0);
    loop {
        tokio::select! {
            Ok(length @ 1..) = reader.read_buf(&mut request) => {
                sent_length += length;
                server.write_all(&std::mem::take(&mut request)).await?;
            }
            Ok(1..) = server.read_buf(&mut response), if sent_length < HANDSHAKE_LENGTH => {
                reader.write_all(&std::mem::take(&mut response)).await?;
            }
            else => return Ok(()),
        }
    }
}

#[test]
fn the_loss_of_access_does_not_prove_a_submission_invalid() {
    let cluster = Cluster::start();
    let new_key = cluster.generate_key("new.key");
    let edits =
        format!("[[edits]]\nrotate_bank_key = {{ name = 'bank-0', public_key = '{new_key}' }}");
    approve_change(&cluster, "change", &edits, 3);
    // The change is recorded in one round, and the key's last round is the next.
    let last_round = cluster.get_open_round() + 3;
    let bank = select_bank(0);
    let command = format!("prove {bank} --model model-0 --round {last_round} --output submission");
    cluster.run_command(command).unwrap();
    cluster.wait_until_open(last_round - 1);
    let command = "change submit change --config operator-0/operator.toml --wait";
    assert_eq!(cluster.run_command(command).unwrap()["activation_round"], last_round + 1);

    let transaction = Transaction::read_file(&cluster.get_path("submission")).unwrap();
    let key = SecretKey::read_file(&cluster.get_path("bank-0/bank.key")).unwrap();
    let (retirement, is_key_retired) = watch::channel(false);
    let connections =
        ConnectionSet::with_connector(Some(&key), Arc::new(SlowNetwork { is_key_retired }));
    let submitter =
        Submitter::new(LedgerReader::new(Arc::clone(cluster.devnet.get_genesis()), connections));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let submission = runtime.spawn(async move {
        let options = SubmitOptions { timeout: Some(Duration::from_secs(9)), ..Default::default() };
        submitter.submit(&key, &transaction, &options).await.unwrap().outcome
    });
    let record = cluster.read_record(last_round);
    retirement.send_replace(true);
    match runtime.block_on(submission).unwrap() {
        SubmitOutcome::Refused(error) => {
            assert_eq!(record["entries"].as_array().unwrap().len(), 0, "refused with {error}");
        }
        outcome => assert!(matches!(outcome, SubmitOutcome::Unknown { .. }), "{outcome:?}"),
    }
}
