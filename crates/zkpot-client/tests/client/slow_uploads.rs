//! Uploads over a slow uplink, and to validators that read slowly.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use zkpot_client::{ByteStream, ConnectionSet, Connector, LedgerReader, upload_benchmark};
use zkpot_files::FileFormat;
use zkpot_ledger::Validator;
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema};

use crate::mock::{Behaviour, MockCluster};

const CHUNK_LENGTH: usize = 8 << 10;

/// The link that all connections of a client share.
#[derive(Debug, Default)]
struct Uplink {
    chunk_duration: Duration,
    /// Whether the first validator that gets an upload reads one chunk a second.
    has_slow_recipient: bool,
    slow_address: OnceLock<String>,
    lock: Mutex<()>,
    sent_length: AtomicUsize,
}

#[derive(Debug)]
struct UplinkConnector(Arc<Uplink>);

impl Connector for UplinkConnector {
    fn connect<'a>(
        &'a self,
        _: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            let (mut server_reader, mut server_writer) =
                TcpStream::connect(address).await?.into_split();
            let (client, link) = tokio::io::duplex(CHUNK_LENGTH);
            let (mut reader, mut writer) = tokio::io::split(link);
            tokio::spawn(async move { tokio::io::copy(&mut server_reader, &mut writer).await });
            let (uplink, address) = (Arc::clone(&self.0), address.to_owned());
            tokio::spawn(async move {
                let mut buffer = vec![0; CHUNK_LENGTH];
                while let length @ 1.. = reader.read(&mut buffer).await? {
                    if length == CHUNK_LENGTH {
                        uplink.transmit_chunk(&address).await;
                    }
                    server_writer.write_all(&buffer[..length]).await?;
                }
                io::Result::Ok(())
            });
            Ok(Box::new(client) as Box<dyn ByteStream>)
        })
    }
}

impl Uplink {
    async fn transmit_chunk(&self, address: &str) {
        if self.has_slow_recipient && self.slow_address.get_or_init(|| address.into()) == address {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let _guard = self.lock.lock().await;
        tokio::time::sleep(self.chunk_duration).await;
        self.sent_length.fetch_add(CHUNK_LENGTH, Ordering::Relaxed);
    }
}

/// Uploads 2 MB, and returns the bytes on `uplink` over the file's.
async fn measure_upload(uplink: Uplink) -> f64 {
    let (cluster, uplink) = (MockCluster::start(1).await, Arc::new(uplink));
    cluster.set_behaviours(&[Behaviour::Uncompressed; 7]);
    cluster.lock_ledger().has_peer_exchange = true;
    let columns = (0..16).map(|index| FeatureColumn::new_linear(index.to_string(), 0.0, 1.0));
    let schema = FeatureSchema::new(columns.collect(), "label".into()).unwrap();
    let benchmark = Benchmark::new(schema, [7; 32], vec![0; 960_000], vec![true; 60_000]).unwrap();
    let connections =
        ConnectionSet::with_connector(None, Arc::new(UplinkConnector(uplink.clone())));
    let reader = LedgerReader::new(Arc::clone(&cluster.genesis), connections);
    let key = zkpot_ledger::testing::derive_key(1, "curator", 0);
    upload_benchmark(&reader, &key, &benchmark, cluster.genesis.schedule[0]).await.unwrap();
    uplink.sent_length.load(Ordering::Relaxed) as f64 / benchmark.encode_file().len() as f64
}

#[tokio::test]
async fn an_upload_that_advances_on_a_slow_uplink_is_not_repeated() {
    let chunk_duration = Duration::from_millis(35);
    let ratio = measure_upload(Uplink { chunk_duration, ..Uplink::default() }).await;
    assert!(ratio < 2.5, "{ratio}");
}

#[tokio::test]
async fn a_validator_that_reads_slowly_is_replaced() {
    let upload = measure_upload(Uplink { has_slow_recipient: true, ..Uplink::default() });
    // That validator would take 240 s.
    tokio::time::timeout(Duration::from_secs(100), upload).await.unwrap();
}
