//! A validator that answers small requests correctly, and changes the data in every large answer.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use zkpot_ledger::PublicKey;

use crate::{ArchiveDecorator, ArchiveRequest, ByteStream, ClientProtocol, ClientStreamDecorator};

/// A status or a header is shorter, and a proof is longer.
const MIN_CHANGED_LENGTH: usize = 3_000;

pub struct Liar;

impl ArchiveDecorator for Liar {
    fn decorate_reply(
        &self,
        request: ArchiveRequest,
        value: Option<Bytes>,
    ) -> Option<Option<Bytes>> {
        let is_truthful = matches!(request, ArchiveRequest::Inventory(_));
        Some(value.map(|bytes| if is_truthful { bytes } else { change_byte(&bytes).into() }))
    }
}

impl ClientStreamDecorator for Liar {
    fn decorate_client_stream(
        &self,
        _: PublicKey,
        _: ClientProtocol,
        stream: Box<dyn ByteStream>,
    ) -> Box<dyn ByteStream> {
        Box::new(LyingStream(stream))
    }
}

fn change_byte(bytes: &[u8]) -> Vec<u8> {
    let mut changed = bytes.to_vec();
    changed.get_mut(bytes.len() / 2).into_iter().for_each(|byte| *byte ^= 1);
    changed
}

struct LyingStream(Box<dyn ByteStream>);

impl AsyncRead for LyingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for LyingStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let changed = (bytes.len() >= MIN_CHANGED_LENGTH).then(|| change_byte(bytes));
        Pin::new(&mut self.0).poll_write(context, changed.as_deref().unwrap_or(bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
