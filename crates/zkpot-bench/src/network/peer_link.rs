//! Delay, loss and cuts on the connections between validators.
//!
//! All of it happens on the receiving side, inside `poll_read`. So the sender's writes meet a real
//! socket buffer, as they would on a bad network, and a healthy link costs no copy, task or timer.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::pin::Pin;
use std::sync::Mutex;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::time::{Instant, Sleep};
use zkpot_ledger::PublicKey;
use zkpot_node::{ByteStream, StreamDecorator};

/// The most bytes in flight on one connection, like Linux's largest default TCP window.
const WINDOW_LENGTH: usize = 6 << 20;
pub(super) const CHUNK_LENGTH: usize = 16 << 10;
pub(super) const SEGMENT_LENGTH: usize = 1448;
/// TCP notices a loss from the acknowledgements of this many later segments.
const FAST_RETRANSMIT_SEGMENT_COUNT: usize = 3;
/// Otherwise it waits for its retransmission timeout: one round trip plus this much.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Tokio rounds a timer up to a millisecond tick, and its wait up to a millisecond again. Bytes
/// that are due within the mean of that excess are delivered at once.
pub(super) const TIMER_EXCESS: Duration = Duration::from_millis(1);

/// The state of one direction of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkConditions {
    pub is_cut: bool,
    pub delay_us: u64,
    pub loss_probability: f64,
}

impl LinkConditions {
    /// Returns the time until `length` bytes have arrived, retransmissions included.
    fn draw_delay(&self, length: usize) -> Duration {
        let delay = Duration::from_micros(self.delay_us);
        let penalties = (0..length.div_ceil(SEGMENT_LENGTH)).map(|later_segment_count| {
            let (mut penalty, mut timeout) =
                (Duration::ZERO, 2 * delay + MIN_RETRANSMISSION_TIMEOUT);
            if later_segment_count >= FAST_RETRANSMIT_SEGMENT_COUNT {
                if !rand::random_bool(self.loss_probability) {
                    return penalty;
                }
                penalty = 2 * delay;
            }
            while penalty < Duration::from_secs(120) && rand::random_bool(self.loss_probability) {
                penalty += timeout;
                timeout *= 2;
            }
            penalty
        });
        delay + penalties.max().unwrap_or_default()
    }
}

/// The inbound links of one validator.
#[derive(Default)]
pub struct Network {
    links: Mutex<BTreeMap<PublicKey, watch::Sender<LinkConditions>>>,
}

impl Network {
    pub fn set_conditions(&self, inbound_links: BTreeMap<PublicKey, LinkConditions>) {
        for (peer, conditions) in inbound_links {
            self.get_link(peer).send_replace(conditions);
        }
    }

    fn get_link(&self, peer: PublicKey) -> watch::Sender<LinkConditions> {
        self.links.lock().expect("no holder panics").entry(peer).or_default().clone()
    }
}

impl StreamDecorator for Network {
    fn decorate_stream(&self, peer: PublicKey, stream: Box<dyn ByteStream>) -> Box<dyn ByteStream> {
        Box::new(FaultyStream::new(stream, self.get_link(peer).subscribe()))
    }
}

/// A stream whose reads are subject to [`LinkConditions`].
pub(super) struct FaultyStream {
    stream: Box<dyn ByteStream>,
    conditions: watch::Receiver<LinkConditions>,
    /// Completes when the current cut ends.
    heal: Option<BoxFuture<'static, ()>>,
    /// What was read from `stream`, with its due time. An empty chunk is the end of the stream.
    chunks: VecDeque<(Instant, io::Result<Bytes>)>,
    queued_length: usize,
    has_ended: bool,
    timer: Pin<Box<Sleep>>,
}

impl FaultyStream {
    pub fn new(stream: Box<dyn ByteStream>, conditions: watch::Receiver<LinkConditions>) -> Self {
        Self {
            stream,
            conditions,
            heal: None,
            chunks: VecDeque::new(),
            queued_length: 0,
            has_ended: false,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        }
    }

    /// Returns the conditions once the link is not cut.
    fn poll_conditions(&mut self, context: &mut Context<'_>) -> Poll<LinkConditions> {
        loop {
            if let Some(heal) = &mut self.heal {
                ready!(heal.poll_unpin(context));
                self.heal = None;
            }
            let conditions = *self.conditions.borrow();
            if !conditions.is_cut {
                return Poll::Ready(conditions);
            }
            let mut receiver = self.conditions.clone();
            self.heal = Some(Box::pin(async move {
                if receiver.wait_for(|conditions| !conditions.is_cut).await.is_err() {
                    std::future::pending().await
                }
            }));
        }
    }

    /// Moves all that has arrived into `chunks`.
    fn receive_chunks(&mut self, context: &mut Context<'_>, conditions: LinkConditions) {
        let mut storage = [std::mem::MaybeUninit::uninit(); CHUNK_LENGTH];
        while !self.has_ended && self.queued_length < WINDOW_LENGTH {
            let mut buffer = ReadBuf::uninit(&mut storage);
            let Poll::Ready(result) = Pin::new(&mut self.stream).poll_read(context, &mut buffer)
            else {
                return;
            };
            let length = buffer.filled().len();
            let due_time =
                Instant::now() + conditions.draw_delay(length).saturating_sub(TIMER_EXCESS);
            self.chunks
                .push_back((due_time, result.map(|()| Bytes::copy_from_slice(buffer.filled()))));
            self.queued_length += length;
            self.has_ended = length == 0;
        }
    }
}

impl AsyncRead for FaultyStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = &mut *self;
        let conditions = ready!(this.poll_conditions(context));
        if this.chunks.is_empty() && (this.has_ended || conditions == LinkConditions::default()) {
            return Pin::new(&mut this.stream).poll_read(context, buffer);
        }
        this.receive_chunks(context, conditions);
        let Some(&(due_time, _)) = this.chunks.front() else { return Poll::Pending };
        if due_time > Instant::now() {
            if this.timer.deadline() != due_time {
                this.timer.as_mut().reset(due_time);
            }
            ready!(this.timer.poll_unpin(context));
        }
        let mut bytes = this.chunks.pop_front().expect("the first chunk is due").1?;
        let delivered = bytes.split_to(bytes.len().min(buffer.remaining()));
        buffer.put_slice(&delivered);
        this.queued_length -= delivered.len();
        if !bytes.is_empty() {
            this.chunks.push_front((due_time, Ok(bytes)));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for FaultyStream {
    forward_writes!();
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
    use tokio::time::timeout;

    use super::*;

    const PEER: PublicKey = PublicKey([1; 32]);

    fn connect_streams(conditions: LinkConditions) -> (Network, DuplexStream, Box<dyn ByteStream>) {
        let network = Network::default();
        network.set_conditions([(PEER, conditions)].into());
        let (sender, receiver) = tokio::io::duplex(1 << 16);
        let receiver = network.decorate_stream(PEER, Box::new(receiver));
        (network, sender, receiver)
    }

    /// Returns the time that one megabyte takes to arrive intact.
    async fn measure_transfer(conditions: LinkConditions) -> Duration {
        let (_network, mut sender, mut receiver) = connect_streams(conditions);
        let expected: Vec<_> = (0..1 << 20).map(|index| (index % 251) as u8).collect();
        let (start_time, bytes, mut actual) = (Instant::now(), expected.clone(), Vec::new());
        tokio::spawn(async move { sender.write_all(&bytes).await });
        receiver.read_to_end(&mut actual).await.unwrap();
        assert!(actual == expected);
        start_time.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn delays_a_long_transfer_only_once() {
        let elapsed =
            measure_transfer(LinkConditions { delay_us: 40_000, ..Default::default() }).await;
        assert!((39..=41).contains(&elapsed.as_millis()), "{elapsed:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn turns_loss_into_delay() {
        let conditions = LinkConditions { is_cut: false, delay_us: 40_000, loss_probability: 0.1 };
        assert!(measure_transfer(conditions).await >= Duration::from_millis(119));
    }

    #[tokio::test(start_paused = true)]
    async fn holds_bytes_and_the_end_of_the_stream_until_a_cut_ends() {
        let (network, mut sender, mut receiver) =
            connect_streams(LinkConditions { is_cut: true, ..Default::default() });
        sender.write_all(b"vote").await.unwrap();
        drop(sender);
        let mut reader = tokio::spawn(async move { receiver.read_to_end(&mut Vec::new()).await });
        assert!(timeout(Duration::from_secs(600), &mut reader).await.is_err());
        network.set_conditions([(PEER, LinkConditions::default())].into());
        assert_eq!(reader.await.unwrap().unwrap(), 4);
    }
}
