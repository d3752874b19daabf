//! A stream: a lasting connection that carries frames in both directions at any time.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::StreamExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use zkpot_api::{ApiError, ClientFrame, ErrorCode, ServerFrame};
use zkpot_consensus::{Response, ResponseDraft, StreamId};
use zkpot_ledger::{DirectRequest, DirectResponse, Notice};
use zkpot_transport::budget::Reservation;

use super::Api;
use super::admission::{DirectResult, ReceivedRequest};
use super::client::Client;
use super::request::{decode_bytes, refuse_length};
use crate::ByteStream;
use crate::intake::quota::IDLE_TIMEOUT;
use crate::intake::requests::{RequestLabel, ResponseSender};

/// A request follows the frame's variant and its number.
const MAX_FRAME_LENGTH: usize = 1 + size_of::<u32>() + DirectRequest::MAX_ENCODED_LENGTH;
/// The most requests of one stream that await their last response. Each bank that sponsors its client
/// adds two: one for a vote, and one for an ack.
const MAX_OPEN_REQUEST_COUNT: usize = 64;
/// Further responses wait for a write once this many bytes are queued.
const MAX_OUTPUT_LENGTH: usize = 4 << 10;
/// The request number in the response to a frame that cannot be decoded.
const UNKNOWN_REQUEST_NUMBER: u32 = 0;

static NEXT_STREAM_ID: AtomicU64 = AtomicU64::new(0);

/// A frame, with the length of its encoding and the reservation of that many bytes.
type ReceivedFrame = (ClientFrame, usize, Reservation);

struct Session<'a> {
    api: &'a Arc<Api>,
    client: &'a Client,
    stream_id: StreamId,
    response_sender: ResponseSender,
    /// The responses that wait for a final round's report, each with its request's number.
    settlements: JoinSet<(u32, DirectResult)>,
    open_request_count: usize,
    /// The last frame, if it was a notice.
    last_notice: Option<Notice>,
    /// The encoded frames that have yet to be written.
    output: Vec<u8>,
}

/// Serves frames until the connection fails, or is to be closed.
pub(super) async fn serve_frames(
    stream: &mut dyn ByteStream,
    client: &Client,
    connection_reservation: &mut Reservation,
    api: &Arc<Api>,
) -> io::Result<()> {
    let ((reader, mut writer), (response_sender, mut responses)) =
        (tokio::io::split(stream), mpsc::unbounded_channel());
    // The stream keeps a partial frame while the other branches of the `select` run.
    let mut frames = pin!(futures::stream::unfold(reader, |mut reader| async move {
        Some((read_frame(&mut reader, client, api).await, reader))
    }));
    let mut session = Session {
        api,
        client,
        stream_id: NEXT_STREAM_ID.fetch_add(1, Ordering::Relaxed),
        response_sender,
        settlements: JoinSet::new(),
        open_request_count: 0,
        last_notice: None,
        output: Vec::new(),
    };
    let mut is_open = true;
    while is_open {
        tokio::select! {
            biased;
            Some(response) = responses.recv() => session.handle_response(response.0, response.1).await,
            Some(settlement) = session.settlements.join_next() => {
                let (number, result) = settlement?;
                session.end_request(number, result);
            }
            Some(frame) = frames.next() => match frame? {
                Ok(frame) => {
                    connection_reservation.renew();
                    // A request's state would otherwise enlarge the task of every idle stream.
                    is_open = Box::pin(session.handle_frame(frame)).await;
                }
                Err(error) => {
                    session.queue_response(UNKNOWN_REQUEST_NUMBER, Err(error));
                    is_open = false;
                }
            },
        }
        connection_reservation.set_pending(session.open_request_count > 0);
        // Responses come in groups, which then share a TLS record and a packet.
        if responses.is_empty() || !is_open || session.output.len() >= MAX_OUTPUT_LENGTH {
            session.write_output(&mut writer).await?;
        }
        // The task moves to the background when it yields, which buffered frames never make it do.
        // There, the other clients then get a turn.
        if client.socket.moved_to_background.is_cancelled() {
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}

/// The outer error is that of the connection, and the inner one that of the frame.
async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    client: &Client,
    api: &Api,
) -> io::Result<Result<Box<ReceivedFrame>, ApiError>> {
    let length = timeout(IDLE_TIMEOUT, reader.read_u32_le()).await?? as usize;
    if length > MAX_FRAME_LENGTH {
        return Ok(Err(refuse_length(MAX_FRAME_LENGTH)));
    }
    let (bytes, reservation) = api.receive_frame(reader, length, client).await?;
    Ok(decode_bytes(bytes).map(|frame| Box::new((frame, length, reservation))))
}

impl Session<'_> {
    /// Returns whether the stream stays open.
    async fn handle_frame(&mut self, received: Box<ReceivedFrame>) -> bool {
        let ((frame, length, reservation), api, client) = (*received, self.api, self.client);
        let previous_notice = self.last_notice.take();
        let is_paid = match frame {
            ClientFrame::Notice(_) => {
                client.quota.member_key.is_some() && client.quota.charge_notice()
            }
            ClientFrame::Ping => previous_notice.is_some(),
            _ => false,
        };
        if !is_paid {
            client.charge_request(api);
        }
        match frame {
            ClientFrame::Notice(notice) => {
                client.socket.record_notice(notice, client.get_notice_rules(api));
                self.last_notice = Some(notice);
            }
            // A connection never returns to the foreground, so its idle client had better reconnect.
            // Further notices may be unread behind a member's detached one.
            ClientFrame::Ping
                if client.socket.moved_to_background.is_cancelled()
                    && previous_notice.and(client.quota.member_key).is_none()
                    && self.open_request_count == 0 =>
            {
                return false;
            }
            ClientFrame::Ping => {
                if let Some(notice) = previous_notice {
                    client.socket.detach_notice(notice, client.get_notice_rules(api));
                }
                client.socket.set_notice(None);
                self.queue_configuration();
            }
            ClientFrame::Padding(_) => {}
            ClientFrame::Request(number, request) => {
                let origin = Some((self.stream_id, number));
                self.open_request_count += 1;
                if let Err(error) = self
                    .submit_request(ReceivedRequest { request, length, reservation, origin })
                    .await
                {
                    self.client.socket.set_notice(None);
                    self.end_request(number, Err(error));
                }
            }
        }
        true
    }

    async fn submit_request(&self, request: ReceivedRequest) -> Result<(), ApiError> {
        self.api.check_member(self.client, ErrorCode::Unauthorized)?;
        let max_count = MAX_OPEN_REQUEST_COUNT + 2 * self.client.quota.count_sponsors();
        if self.open_request_count > max_count {
            let message = format!("{max_count} requests of this stream await a response");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        self.api.submit_request(self.client, request, self.response_sender.clone()).await
    }

    async fn handle_response(&mut self, label: RequestLabel, draft: ResponseDraft) {
        match draft.sign(&*self.api.signer) {
            Response::Superseded => self.open_request_count -= 1,
            response @ Response::RoundFinal(_) => {
                let (api, client) = (Arc::clone(self.api), self.client.clone());
                self.settlements.spawn(async move {
                    (label.number, api.convert_response(&client, label, response).await)
                });
            }
            response => {
                self.open_request_count -= usize::from(response.is_final());
                let result = self.api.convert_response(self.client, label, response).await;
                self.queue_response(label.number, result);
            }
        }
    }

    fn end_request(&mut self, number: u32, result: DirectResult) {
        self.open_request_count -= 1;
        self.queue_response(number, result);
    }

    fn queue_response(&mut self, number: u32, result: DirectResult) {
        let has_refusal = |r: &_| matches!(r, DirectResponse::Batch(r) if !r.refusals.is_empty());
        if result.as_ref().ok().is_none_or(has_refusal) {
            self.queue_configuration();
        }
        self.queue_frame(&ServerFrame::Response(number, result));
    }

    fn queue_configuration(&mut self) {
        self.queue_frame(&ServerFrame::Configuration(
            self.api.view.get_newest_configuration_hash(),
        ));
    }

    fn queue_frame(&mut self, frame: &ServerFrame) {
        let length = borsh::object_length(frame).expect("a frame has a total Borsh encoding");
        self.output.reserve(size_of::<u32>() + length);
        borsh::to_writer(&mut self.output, &(length as u32, frame))
            .expect("a vector accepts every write");
    }

    async fn write_output(&mut self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        if self.output.is_empty() {
            return Ok(());
        }
        // The socket's user timeout ends a write that the client never reads.
        writer.write_all(&std::mem::take(&mut self.output)).await?;
        writer.flush().await
    }
}
