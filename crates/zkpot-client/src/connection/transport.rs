//! One connection of a channel: a stream of frames if the validator selects that by ALPN, and
//! otherwise HTTP, with one request at a time.

use std::io::{self, Write};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures::StreamExt;
use futures::future::BoxFuture;
use hyper::Method;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};
use zkpot_api::{ApiError, ClientFrame, NEWEST_STREAM_PROTOCOL, NOTICE_HEADER, ServerFrame, paths};
use zkpot_ledger::{
    BatchRequest, ConfigurationHash, DirectRequest, DirectResponse, Intent, MAX_HEADER_LENGTH,
    MAX_MEMBER_COUNT, Notice,
};
use zkpot_submission::{RequestKind, sanitize_text};

use super::pings::PingKind;
use super::pool::{Hello, Socket, TlsStream};
use super::{Connection, ConnectionPool, describe_interruption};
use crate::RequestError;

/// A response may hold a transaction's header and a certificate.
const MAX_RESPONSE_LENGTH: usize = 2 * MAX_HEADER_LENGTH;
/// Room for a vote or an ack.
const READ_BUFFER_LENGTH: usize = 512;
/// The most bytes of a request that are encoded at a time: three full TLS records.
const CHUNK_LENGTH: usize = 48 << 10;
/// An unverified vote, and then an error after its `Configuration` frame.
const MAX_FRAMES_PER_REQUEST: u64 = 3;
/// Each member of a batch can cause that many.
const MAX_FRAMES_PER_BATCH: u64 = MAX_FRAMES_PER_REQUEST * MAX_MEMBER_COUNT as u64;

/// A request with its number in the channel, of which its frame has the low 32 bits.
pub(super) struct Request {
    pub number: u64,
    /// `None` if its response is not reported.
    pub kind: Option<RequestKind>,
    /// The length of the frame's encoding.
    pub length: usize,
    frame: ClientFrame,
}

impl Request {
    pub fn new(number: u64, request: DirectRequest) -> Self {
        let kind = RequestKind::from_request(&request);
        let frame = ClientFrame::Request(number as u32, request);
        let length = borsh::object_length(&frame).expect("a frame has a total Borsh encoding");
        Self { number, kind, length, frame }
    }

    /// Returns whether the answer to this request ends the wait for `earlier`, of the same attempt.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        // A validator omits the vote once it has the admission.
        matches!(self.get_body(), DirectRequest::Admission(_)) && earlier.number < self.number
    }

    pub fn is_batch_vote(&self) -> bool {
        matches!(self.get_body(), DirectRequest::Batch(BatchRequest::Vote(_)))
    }

    fn is_final_withdrawal(&self) -> bool {
        match self.get_body() {
            DirectRequest::Intent(signed) => signed.intent == Intent::WithdrawFinally,
            DirectRequest::Batch(BatchRequest::Intent(signed)) => {
                signed.intent == Intent::WithdrawFinally
            }
            _ => false,
        }
    }

    fn get_body(&self) -> &DirectRequest {
        let ClientFrame::Request(_, request) = &self.frame else {
            unreachable!("`new` creates this variant")
        };
        request
    }

    /// Returns up to [`CHUNK_LENGTH`] bytes of the frame, with its length prefix, from `offset` on.
    fn encode_chunk(&self, offset: usize) -> Vec<u8> {
        let length = CHUNK_LENGTH.min(size_of::<u32>() + self.length - offset);
        let mut writer = ChunkWriter { offset, length, bytes: Vec::with_capacity(length) };
        // The writer ends the encoding with an error once it is full.
        let _ = borsh::to_writer(&mut writer, &(self.length as u32, &self.frame));
        writer.bytes
    }
}

/// Skips `offset` bytes, and keeps the next `length`.
struct ChunkWriter {
    offset: usize,
    length: usize,
    bytes: Vec<u8>,
}

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let start = self.offset.min(bytes.len());
        let end = bytes.len().min(start + self.length - self.bytes.len());
        self.offset -= start;
        self.bytes.extend_from_slice(&bytes[start..end]);
        Ok(end)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// What a transport can send. Over HTTP, a notice alone and padding are omitted.
pub(super) enum Frame {
    /// The notice of the next request.
    Notice(Notice),
    /// The notice of a request on another stream, which a ping follows.
    DetachedNotice(Notice),
    Ping(PingKind),
    /// This many bytes that the validator discards.
    Padding(usize),
    Request(Arc<Request>),
}

/// A response to a request.
pub(super) struct Answer {
    /// The number in the request's frame.
    pub number: u32,
    pub result: Result<DirectResponse, ApiError>,
}

impl Answer {
    /// Returns whether no further response to the request follows.
    pub fn is_final(&self) -> bool {
        self.result.as_ref().map_or(true, DirectResponse::is_final)
    }

    /// Returns the refusal of the request, or of a member if the answer has nothing but refusals.
    pub fn find_sole_refusal(&self) -> Option<&ApiError> {
        match &self.result {
            Err(error) => Some(error),
            Ok(DirectResponse::Batch(batch))
                if batch.is_final()
                    && batch.vote.is_none()
                    && batch.ack.is_none()
                    && batch.certificates.is_empty()
                    && batch.inclusion.is_none() =>
            {
                batch.refusals.first().map(|refusal| &refusal.error)
            }
            Ok(_) => None,
        }
    }

    /// Returns whether the validator has sent its newest configuration with it.
    fn has_refusal(&self) -> bool {
        self.result.as_ref().map_or(true, |response| {
            matches!(response, DirectResponse::Batch(batch) if !batch.refusals.is_empty())
        })
    }
}

/// Anything that the validator has sent.
pub(super) struct Response {
    /// `None` for the answer to a ping.
    pub answer: Option<Answer>,
    pub newest_hash: Option<ConfigurationHash>,
}

#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub(super) enum Progress {
    /// The last frame has been written.
    Written,
    /// The connection has accepted bytes that it had no room for.
    Unblocked,
    Received(Response),
}

pub(super) struct Transport {
    pool: Arc<ConnectionPool>,
    protocol: Protocol,
    /// The notice that the validator holds for the next request.
    notice: Option<Notice>,
}

type Exchange = BoxFuture<'static, Result<(Connection, Response), RequestError>>;

enum Protocol {
    /// `None` only within a method.
    IdleHttp(Option<Connection>),
    BusyHttp(Exchange),
    Frames(Box<FrameStream>),
}

struct FrameStream {
    frames: FramedRead<TlsStream, LengthDelimitedCodec>,
    /// `Some` until the last frame has been flushed.
    output: Option<Output>,
    /// The most frames that a correct validator can still send in answer to those of the client.
    frame_credit: u64,
    /// What has been read behind the answer to a ping.
    next_response: Option<Box<Result<Response, RequestError>>>,
    newest_hash: Option<ConfigurationHash>,
}

#[derive(Default)]
struct Output {
    /// A notice that precedes the chunk in a TLS record of its own.
    notice: Option<Notice>,
    chunk: Bytes,
    /// The request that has further chunks, and the offset of the next one.
    remainder: Option<(Arc<Request>, usize)>,
    is_blocked: bool,
}

impl Transport {
    /// Returns a connection on which the validator's process has answered, without a timeout. A TLS
    /// handshake is an answer. A TCP handshake is not, because the kernel completes it for a paused process.
    ///
    /// With `notices`, the end of the TLS handshake leaves with the first request, unless `is_spare`.
    pub async fn connect(
        pool: Arc<ConnectionPool>,
        notices: Vec<Notice>,
        is_spare: bool,
    ) -> Result<Self, RequestError> {
        let notice = notices.first().copied();
        let hello = Hello { offers_stream: true, notices, is_spare };
        let protocol = match pool.open_socket(hello).await? {
            Socket::Stream(mut socket) => {
                if notice.is_none() || is_spare {
                    socket.flush().await.map_err(describe_interruption)?;
                }
                let mut codec = LengthDelimitedCodec::builder();
                let codec = codec.little_endian().max_frame_length(MAX_RESPONSE_LENGTH).new_codec();
                Protocol::Frames(Box::new(FrameStream {
                    frames: FramedRead::with_capacity(*socket, codec, READ_BUFFER_LENGTH),
                    output: None,
                    frame_credit: 0,
                    next_response: None,
                    newest_hash: None,
                }))
            }
            Socket::Http(socket) => {
                let mut connection = Connection::new(socket).await?;
                if !pool.is_encrypted() {
                    check_health(&pool, &mut connection, notice).await?;
                }
                Protocol::IdleHttp(Some(connection))
            }
        };
        Ok(Self { pool, protocol, notice })
    }

    pub fn is_http(&self) -> bool {
        !matches!(self.protocol, Protocol::Frames(_))
    }

    pub fn get_notice(&self) -> Option<Notice> {
        self.notice
    }

    /// Returns whether [`Self::start_frame`] may be called.
    pub fn is_ready(&self) -> bool {
        match &self.protocol {
            Protocol::IdleHttp(_) => true,
            Protocol::BusyHttp(_) => false,
            Protocol::Frames(stream) => stream.output.is_none(),
        }
    }

    /// Begins to send `frame`. [`Self::poll_progress`] does the rest.
    pub fn start_frame(&mut self, frame: Frame) {
        match (&mut self.protocol, frame) {
            // An older validator would close the stream.
            (Protocol::Frames(stream), Frame::Request(request))
                if request.is_final_withdrawal()
                    && stream.frames.get_ref().get_ref().1.alpn_protocol()
                        != Some(NEWEST_STREAM_PROTOCOL) => {}
            (Protocol::Frames(stream), frame) => {
                let next_notice =
                    if let Frame::Notice(notice) = frame { Some(notice) } else { None };
                stream.start_frame(frame, std::mem::replace(&mut self.notice, next_notice));
            }
            (_, Frame::Notice(_) | Frame::DetachedNotice(_) | Frame::Padding(_)) => {}
            (Protocol::IdleHttp(connection), frame) => {
                let connection = connection.take().expect("an idle transport has a connection");
                let request =
                    if let Frame::Request(request) = frame { Some(request) } else { None };
                let exchange = exchange_http(Arc::clone(&self.pool), connection, request);
                (self.protocol, self.notice) = (Protocol::BusyHttp(Box::pin(exchange)), None);
            }
            (Protocol::BusyHttp(_), _) => unreachable!("the transport is ready"),
        }
    }

    /// Writes and reads. An error ends the connection.
    pub fn poll_progress(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Progress, RequestError>> {
        match &mut self.protocol {
            // Polling the connection would write the end of the TLS handshake.
            Protocol::IdleHttp(_) if self.notice.is_some() => Poll::Pending,
            Protocol::IdleHttp(connection) => {
                let connection = connection.as_mut().expect("an idle transport has a connection");
                ready!(pin!(connection.wait_until_closed()).poll(context));
                Poll::Ready(Err(describe_closure()))
            }
            Protocol::BusyHttp(exchange) => {
                let (connection, response) = ready!(exchange.as_mut().poll(context))?;
                self.protocol = Protocol::IdleHttp(Some(connection));
                Poll::Ready(Ok(Progress::Received(response)))
            }
            // A validator that closes the stream may first have said why.
            Protocol::Frames(stream) => match stream.poll_response(context) {
                Poll::Pending => stream.poll_output(context).map_err(describe_interruption),
                Poll::Ready(response) => Poll::Ready(response.map(Progress::Received)),
            },
        }
    }
}

fn describe_closure() -> RequestError {
    RequestError::Unanswered("the validator closed the connection".to_owned())
}

impl FrameStream {
    fn start_frame(&mut self, frame: Frame, sent_notice: Option<Notice>) {
        let is_batch =
            matches!(&frame, Frame::Request(r) if matches!(r.get_body(), DirectRequest::Batch(_)));
        self.frame_credit += if is_batch { MAX_FRAMES_PER_BATCH } else { MAX_FRAMES_PER_REQUEST };
        let create_output = |notice, frame| Output {
            notice,
            chunk: encode_frame(&frame).into(),
            ..Output::default()
        };
        self.output = Some(match frame {
            Frame::Notice(notice) => create_output(None, ClientFrame::Notice(notice)),
            Frame::DetachedNotice(notice) => create_output(Some(notice), ClientFrame::Ping),
            Frame::Ping(_) => create_output(None, ClientFrame::Ping),
            Frame::Padding(length) => create_output(None, ClientFrame::Padding(vec![0; length])),
            Frame::Request(request) => Output {
                // A repeated notice would replace the earlier one's arrival time.
                notice: compute_notice(request.get_body()).filter(|n| Some(*n) != sent_notice),
                remainder: Some((request, 0)),
                ..Output::default()
            },
        });
    }

    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Progress>> {
        let (Some(output), socket) = (&mut self.output, self.frames.get_mut()) else {
            return Poll::Pending;
        };
        if let Some(notice) = output.notice.take() {
            socket.get_mut().1.writer().write_all(&encode_frame(&ClientFrame::Notice(notice)))?;
        }
        loop {
            if let Some((request, offset)) = output.remainder.take_if(|_| output.chunk.is_empty()) {
                output.chunk = request.encode_chunk(offset).into();
                let end = offset + output.chunk.len();
                output.remainder =
                    (end < size_of::<u32>() + request.length).then_some((request, end));
            }
            let result = match output.chunk.is_empty() {
                true => Pin::new(&mut *socket).poll_flush(context).map_ok(|()| None),
                false => Pin::new(&mut *socket).poll_write(context, &output.chunk).map_ok(Some),
            };
            let was_blocked = std::mem::replace(&mut output.is_blocked, result.is_pending());
            match ready!(result)? {
                Some(0) => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                Some(length) => output.chunk.advance(length),
                None if was_blocked => {}
                None => {
                    self.output = None;
                    return Poll::Ready(Ok(Progress::Written));
                }
            }
            if was_blocked {
                return Poll::Ready(Ok(Progress::Unblocked));
            }
        }
    }

    /// The `Configuration` frame that precedes a refusal answers no ping. The two share a TLS record.
    fn poll_response(&mut self, context: &mut Context<'_>) -> Poll<Result<Response, RequestError>> {
        let response = ready!(self.poll_frame(context))?;
        if response.answer.is_none()
            && let Poll::Ready(next) = self.poll_frame(context)
        {
            if next.as_ref().is_ok_and(|next| next.answer.as_ref().is_some_and(Answer::has_refusal))
            {
                return Poll::Ready(next);
            }
            self.next_response = Some(Box::new(next));
        }
        Poll::Ready(Ok(response))
    }

    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Response, RequestError>> {
        if let Some(response) = self.next_response.take() {
            return Poll::Ready(*response);
        }
        let bytes = ready!(self.frames.poll_next_unpin(context)).ok_or_else(describe_closure)?;
        Poll::Ready(self.decode_frame(&bytes.map_err(describe_interruption)?))
    }

    fn decode_frame(&mut self, bytes: &[u8]) -> Result<Response, RequestError> {
        let describe_excess = || RequestError::from_invalid("more frames than were requested");
        self.frame_credit = self.frame_credit.checked_sub(1).ok_or_else(describe_excess)?;
        let answer = match borsh::from_slice(bytes).map_err(RequestError::from_invalid)? {
            ServerFrame::Configuration(hash) => {
                self.newest_hash = Some(hash);
                None
            }
            ServerFrame::Response(number, result) => {
                let result = (result.map(sanitize_refusals))
                    .map_err(|error| ApiError { message: sanitize_text(&error.message), ..error });
                Some(Answer { number, result })
            }
        };
        Ok(Response { answer, newest_hash: self.newest_hash })
    }
}

/// Sends `request`, or else a ping.
async fn exchange_http(
    pool: Arc<ConnectionPool>,
    mut connection: Connection,
    request: Option<Arc<Request>>,
) -> Result<(Connection, Response), RequestError> {
    let Some(request) = request else {
        check_health(&pool, &mut connection, None).await?;
        return Ok((connection, Response { answer: None, newest_hash: None }));
    };
    let result = match post_request(&pool, &mut connection, request.get_body()).await {
        Ok(response) => Ok(response),
        Err(RequestError::Api(error)) => Err(error),
        Err(error) => return Err(error),
    };
    let answer = Some(Answer { number: request.number as u32, result });
    let newest_hash = connection.get_configuration_hash();
    Ok((connection, Response { answer, newest_hash }))
}

fn encode_frame(frame: &ClientFrame) -> Vec<u8> {
    let length = borsh::object_length(frame).expect("a frame has a total Borsh encoding");
    let mut bytes = Vec::with_capacity(size_of::<u32>() + length);
    borsh::to_writer(&mut bytes, &(length as u32, frame)).expect("a vector accepts every write");
    bytes
}

fn compute_notice(request: &DirectRequest) -> Option<Notice> {
    match request {
        DirectRequest::Vote(vote) => Some(vote.compute_attempt().compute_notice(vote.validator)),
        DirectRequest::Batch(BatchRequest::Vote(vote)) => {
            Some(vote.attempt.compute_notice(vote.validator))
        }
        _ => None,
    }
}

/// Sends `request` by `POST /v1/direct`, and waits for its response without a timeout.
pub(crate) async fn post_request(
    pool: &ConnectionPool,
    connection: &mut Connection,
    request: &DirectRequest,
) -> Result<DirectResponse, RequestError> {
    let body = borsh::to_vec(request).expect("a request has a total Borsh encoding");
    // A long body arrives only as fast as the validator reads, so its header has the notice.
    let request = add_notice(
        pool.build_request(Method::POST, paths::DIRECT, body.into())?,
        compute_notice(request),
    );
    let body = connection.send_request(request, MAX_RESPONSE_LENGTH, None).await?;
    borsh::from_slice(&body).map(sanitize_refusals).map_err(RequestError::from_invalid)
}

fn sanitize_refusals(mut response: DirectResponse) -> DirectResponse {
    if let DirectResponse::Batch(batch) = &mut response {
        for refusal in &mut batch.refusals {
            refusal.error.message = sanitize_text(&refusal.error.message);
        }
    }
    response
}

async fn check_health(
    pool: &ConnectionPool,
    connection: &mut Connection,
    notice: Option<Notice>,
) -> Result<(), RequestError> {
    let request = add_notice(pool.build_request(Method::GET, paths::HEALTH, Bytes::new())?, notice);
    let start_time = tokio::time::Instant::now();
    connection.send_request(request, MAX_RESPONSE_LENGTH, None).await?;
    pool.path.record_answer(start_time, 0);
    Ok(())
}

fn add_notice(mut request: hyper::Request<Bytes>, notice: Option<Notice>) -> hyper::Request<Bytes> {
    if let Some(notice) = notice {
        let value = notice.to_string().try_into().expect("hexadecimal digits are a valid value");
        request.headers_mut().insert(NOTICE_HEADER, value);
    }
    request
}
