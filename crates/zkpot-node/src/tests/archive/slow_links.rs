//! Reads of pruned rounds over links on which a piece takes longer than the timeout of its request.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, copy, duplex, split};
use zkpot_ledger::PublicKey;

use super::ArchiveCluster;
use crate::{ByteStream, StreamDecorator};

/// Pauses the input of each connection once, within its first long frame, for longer than the two attempts
/// of a read would wait for a silent peer.
struct InputPause;

impl StreamDecorator for InputPause {
    fn decorate_stream(&self, _: PublicKey, stream: Box<dyn ByteStream>) -> Box<dyn ByteStream> {
        let (local, relay) = duplex(1 << 16);
        let ((mut remote_reader, mut remote_writer), (mut relay_reader, mut relay_writer)) =
            (split(stream), split(relay));
        tokio::spawn(async move {
            // The buffer keeps the sender's window open.
            let (mut buffer_reader, mut buffer_writer) = duplex(8 << 20);
            let relay_input = async {
                copy(&mut (&mut buffer_reader).take(64 << 10), &mut relay_writer).await?;
                tokio::time::sleep(Duration::from_secs(32)).await;
                copy(&mut buffer_reader, &mut relay_writer).await
            };
            tokio::select! {
                _ = copy(&mut remote_reader, &mut buffer_writer) => {}
                _ = relay_input => {}
                _ = copy(&mut relay_reader, &mut remote_writer) => {}
            }
        });
        Box::new(local)
    }
}

#[test]
fn waits_for_a_piece_that_is_still_arriving() {
    let mut fixture = ArchiveCluster::start_pruned(4);
    fixture.stop_node(0);
    fixture.stream_decorator = Some(Arc::new(InputPause));
    fixture.start_nodes([0]);
    fixture.wait_for_spare_count(0, 2);
    let target = format!("/v1/benchmarks/{}", fixture.get_holdout_digest());
    assert!(fixture.fetch_body(0, &target).is_some());
}
