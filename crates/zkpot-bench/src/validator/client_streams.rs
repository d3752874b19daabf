//! Makes a validator Byzantine towards banks, between TLS and its request handlers.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, SinkExt, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};
use tokio_util::codec::{Decoder, Encoder, Framed, LengthDelimitedCodec};
use zkpot_api::{ClientFrame, ServerFrame};
use zkpot_ledger::PublicKey;
use zkpot_node::{ByteStream, ClientProtocol, ClientStreamDecorator};

use super::false_responses::ResponseForger;
use crate::workload::ClientBehavior;

/// A trickling validator writes this many bytes in each [`WRITE_INTERVAL`].
const TRICKLE_LENGTH: usize = 250;
const WRITE_INTERVAL: Duration = Duration::from_millis(100);

pub struct ClientStreams(pub Arc<ResponseForger>);

impl ClientStreamDecorator for ClientStreams {
    fn decorate_client_stream(
        &self,
        client: PublicKey,
        protocol: ClientProtocol,
        stream: Box<dyn ByteStream>,
    ) -> Box<dyn ByteStream> {
        let forger = Arc::clone(&self.0);
        match protocol {
            ClientProtocol::Frames => {
                let frames = LengthDelimitedCodec::builder().little_endian().new_framed(stream);
                let (input, output) = (BytesMut::new(), BytesMut::new());
                Box::new(SubmissionStream { forger, client, frames, input, output })
            }
            ClientProtocol::Http => Box::new(HttpStream {
                forger,
                client,
                stream,
                timer: Box::pin(sleep(Duration::ZERO)),
            }),
        }
    }
}

/// Answers a bank's requests instead of the validator, while that is Byzantine.
struct SubmissionStream {
    forger: Arc<ResponseForger>,
    client: PublicKey,
    frames: Framed<Box<dyn ByteStream>, LengthDelimitedCodec>,
    /// The frames that the validator has yet to read.
    input: BytesMut,
    /// The incomplete frame that the validator has written.
    output: BytesMut,
}

impl SubmissionStream {
    fn handle_frame(&mut self, bytes: Bytes) -> io::Result<()> {
        use ClientBehavior::{Lie, Stall, VoteForAll, WithholdVerdicts};
        let behavior = self.forger.get_behavior(&self.client);
        let Some(behavior @ (Lie | Stall | VoteForAll | WithholdVerdicts)) = behavior else {
            return self.frames.codec_mut().encode(bytes, &mut self.input);
        };
        let (number, request) = match borsh::from_slice(&bytes)? {
            ClientFrame::Request(number, request) => (number, request),
            ClientFrame::Notice(_) | ClientFrame::Padding(_) => return Ok(()),
            ClientFrame::Ping => return self.frames.codec_mut().encode(bytes, &mut self.input),
        };
        let result = match behavior {
            Stall => None,
            Lie => Some(self.forger.draw_lie(&request)),
            _ => self.forger.sign_unchecked(&request, behavior == VoteForAll).map(Ok),
        };
        let Some(result) = result else { return Ok(()) };
        self.frames
            .start_send_unpin(Bytes::from(borsh::to_vec(&ServerFrame::Response(number, result))?))
    }
}

impl AsyncRead for SubmissionStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.input.is_empty() {
            // The validator does not know of forged responses, so it would never flush them.
            let _ = self.as_mut().poll_flush(context)?;
            let Some(frame) = ready!(self.frames.poll_next_unpin(context)) else { break };
            self.handle_frame(frame?.freeze())?;
        }
        let length = self.input.len().min(buffer.remaining());
        buffer.put_slice(&self.input.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SubmissionStream {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Self { frames, output, .. } = self.get_mut();
        output.extend_from_slice(bytes);
        while let Some(frame) = frames.codec_mut().decode(output)? {
            frames.start_send_unpin(frame.freeze())?;
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        SinkExt::<Bytes>::poll_flush_unpin(&mut self.frames, context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        SinkExt::<Bytes>::poll_close_unpin(&mut self.frames, context)
    }
}

/// Delays or changes the validator's HTTP responses.
struct HttpStream {
    forger: Arc<ResponseForger>,
    client: PublicKey,
    stream: Box<dyn ByteStream>,
    timer: Pin<Box<Sleep>>,
}

impl AsyncRead for HttpStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for HttpStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        use ClientBehavior::{CorruptReads, StallReads, TrickleReads};
        let Self { forger, client, stream, timer } = self.get_mut();
        let stream = Pin::new(stream);
        loop {
            match (forger.get_behavior(client), bytes) {
                (Some(behavior @ (StallReads | TrickleReads)), _) => {
                    ready!(timer.poll_unpin(context));
                    timer.as_mut().reset(Instant::now() + WRITE_INTERVAL);
                    if behavior == TrickleReads {
                        return stream
                            .poll_write(context, &bytes[..bytes.len().min(TRICKLE_LENGTH)]);
                    }
                }
                // Only a write that ends inside a body is changed, so the response stays valid HTTP.
                (Some(CorruptReads), [prefix @ .., last]) if !bytes.ends_with(b"\r\n") => {
                    return stream.poll_write(context, &[prefix, &[last ^ 1]].concat());
                }
                _ => return stream.poll_write(context, bytes),
            }
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
