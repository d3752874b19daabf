//! Reads a peer's pieces, and passes those of each read to the handler together.

use std::convert::Infallible;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncReadExt, BufReader};
use tokio_rustls::server::TlsStream;

use super::{MAX_MESSAGE_LENGTH, RelayMessage};
use crate::wire::{ConnectionError, check_frame_length, write_value};
use crate::{ByteStream, Context, Peer};

/// The most bytes of one read from the socket. TLS by itself makes a system call for each 4 KiB.
const READ_LENGTH: usize = 32 << 10;

/// The handler bounds the memory of the pieces, so the connection needs no receive window.
pub(crate) async fn receive_pieces(
    context: &Context,
    peer: &Peer,
    mut connection: TlsStream<Box<dyn ByteStream>>,
) -> Result<Infallible, ConnectionError> {
    let stream = connection.get_mut().0;
    let unbuffered = std::mem::replace(stream, Box::new(tokio::io::empty()));
    *stream = Box::new(BufReader::with_capacity(READ_LENGTH, unbuffered));
    let mut buffer = BytesMut::new();
    loop {
        buffer.reserve(READ_LENGTH);
        match connection.read_buf(&mut buffer).await? {
            0 => return Err(ConnectionError::Closed),
            length => context.metrics.relay_received_bytes.inc_by(length as u64),
        };
        let (mut pieces, mut has_ping) = (Vec::new(), false);
        while let Some(message) = take_message(&mut buffer)? {
            match message {
                RelayMessage::Piece(relay_id, piece) => pieces.push((relay_id, piece)),
                RelayMessage::Padding(_) => {}
                RelayMessage::Ping => has_ping = true,
            }
        }
        if !pieces.is_empty() && peer.get_roles().is_active {
            context.handler.handle_pieces(peer.public_key, pieces);
        }
        // A correct sender has one ping in flight.
        if has_ping {
            write_value(&mut connection, 0_u8).await?;
        }
    }
}

/// Removes the first frame from `buffer`, if it is complete.
fn take_message(buffer: &mut BytesMut) -> Result<Option<RelayMessage>, ConnectionError> {
    let Some((header, remainder)) = buffer.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*header) as usize;
    check_frame_length(length, MAX_MESSAGE_LENGTH)?;
    let Some(frame) = remainder.get(..length) else { return Ok(None) };
    let message = borsh::from_slice(frame)?;
    buffer.advance(size_of::<u32>() + length);
    Ok(Some(message))
}
