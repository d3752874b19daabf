//! One connection of a channel: a stream of frames if the validator selects that by ALPN, and
//! otherwise HTTP, with one request at a time.

use std::io::Write;

use bytes::Bytes;
use futures::StreamExt;
use hyper::{Method, Request};
use tokio::io::AsyncWriteExt;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};
use zkpot_api::{ApiError, ClientFrame, NOTICE_HEADER, ServerFrame, paths};
use zkpot_ledger::{
    ConfigurationHash, DirectRequest, DirectResponse, MAX_HEADER_LENGTH, Notice, Progress,
};
use zkpot_submission::{RequestKind, sanitize_text};

use super::pool::{Socket, TlsStream};
use super::{Connection, ConnectionPool, describe_interruption};
use crate::RequestError;

/// A response may hold a transaction's header and a certificate.
const MAX_RESPONSE_LENGTH: usize = 2 * MAX_HEADER_LENGTH;
/// Room for a vote or an ack.
const READ_BUFFER_LENGTH: usize = 512;

/// An unverified vote, and then an error after its `Configuration` frame.
const MAX_FRAMES_PER_REQUEST: u64 = 3;

/// Anything that the validator has sent.
pub(super) struct Response {
    /// `None` unless it answers a vote request or an admission of the current submission.
    pub answer: Option<(RequestKind, Result<DirectResponse, ApiError>)>,
    pub newest_hash: Option<ConfigurationHash>,
    /// Whether this very frame of a stream has announced `newest_hash`.
    pub is_announcement: bool,
}

pub(super) struct Transport<'a> {
    pool: &'a ConnectionPool,
    protocol: Protocol,
    /// The notice that the validator holds for the next vote request.
    notice: Option<Notice>,
}

enum Protocol {
    Http(Connection),
    Stream(Box<Stream>),
}

struct Stream {
    frames: FramedRead<TlsStream, LengthDelimitedCodec>,
    request_count: u32,
    /// The numbers of the current submission's last vote request and last admission, until their
    /// final responses.
    request_numbers: [Option<u32>; 2],
    /// Whether that vote request has had its one response that is not final.
    has_unverified_vote: bool,
    /// The most frames that a correct validator can still send in answer to those of the client.
    frame_credit: u64,
    newest_hash: Option<ConfigurationHash>,
}

impl<'a> Transport<'a> {
    /// Returns a connection on which the validator's process has answered. A TLS handshake is an answer.
    /// A TCP handshake is not, because the kernel completes it for a paused process.
    ///
    /// With a `notice` the wait makes nothing late, and has no timeout. The end of the TLS handshake then
    /// leaves with the first request.
    pub async fn connect(
        pool: &'a ConnectionPool,
        notice: Option<Notice>,
    ) -> Result<Self, RequestError> {
        let connect = async {
            let protocol = match pool.open_socket(true, notice).await? {
                Socket::Stream(mut socket) => {
                    if notice.is_none() {
                        socket.flush().await.map_err(describe_interruption)?;
                    }
                    let mut codec = LengthDelimitedCodec::builder();
                    let codec =
                        codec.little_endian().max_frame_length(MAX_RESPONSE_LENGTH).new_codec();
                    Protocol::Stream(Box::new(Stream {
                        frames: FramedRead::with_capacity(*socket, codec, READ_BUFFER_LENGTH),
                        request_count: 0,
                        has_unverified_vote: false,
                        frame_credit: 0,
                        request_numbers: [None; 2],
                        newest_hash: None,
                    }))
                }
                Socket::Http(socket) => {
                    let mut connection = Connection::new(socket).await?;
                    if !pool.is_encrypted() {
                        check_health(pool, &mut connection, notice).await?;
                    }
                    Protocol::Http(connection)
                }
            };
            Ok(Self { pool, protocol, notice })
        };
        if notice.is_some() { connect.await } else { pool.limit_connect_time(connect).await }
    }

    /// Ignores the responses to earlier requests from now on, and sends `notice` on a stream.
    pub async fn start_submission(&mut self, notice: Option<Notice>) -> Result<(), RequestError> {
        if let Protocol::Stream(stream) = &mut self.protocol {
            stream.request_numbers = [None; 2];
            if let Some(notice) = notice {
                self.notice = Some(notice);
                stream.send_frames(None, &ClientFrame::Notice(notice)).await?;
            }
        }
        Ok(())
    }

    /// Sends `request`. Over HTTP it also returns the response.
    pub async fn send_request(
        &mut self,
        request: DirectRequest,
    ) -> Result<Option<Response>, RequestError> {
        let (kind, sent_notice) = (RequestKind::from_request(&request), self.notice.take());
        match &mut self.protocol {
            Protocol::Http(connection) => {
                let result = match Box::pin(post_request(self.pool, connection, &request)).await {
                    Ok(response) => Ok(response),
                    Err(RequestError::Api(error)) => Err(error),
                    Err(error) => return Err(error),
                };
                let newest_hash = connection.get_configuration_hash();
                let answer = kind.map(|kind| (kind, result));
                Ok(Some(Response { answer, newest_hash, is_announcement: false }))
            }
            Protocol::Stream(stream) => {
                stream.request_count = stream.request_count.wrapping_add(1);
                if let Some(kind) = kind {
                    stream.request_numbers[kind as usize] = Some(stream.request_count);
                    stream.has_unverified_vote &= kind != RequestKind::Vote;
                }
                // A repeated notice would replace the earlier one's arrival time.
                let notice = compute_notice(&request).filter(|notice| Some(*notice) != sent_notice);
                stream
                    .send_frames(notice, &ClientFrame::Request(stream.request_count, request))
                    .await?;
                Ok(None)
            }
        }
    }

    pub fn is_stream(&self) -> bool {
        matches!(self.protocol, Protocol::Stream(_))
    }

    /// Asks for any response. Over HTTP it also returns that.
    pub async fn send_ping(&mut self) -> Result<Option<Response>, RequestError> {
        match &mut self.protocol {
            Protocol::Http(connection) => {
                Box::pin(check_health(self.pool, connection, None)).await?;
                Ok(Some(Response { answer: None, newest_hash: None, is_announcement: false }))
            }
            Protocol::Stream(stream) => {
                stream.send_frames(None, &ClientFrame::Ping).await.map(|()| None)
            }
        }
    }

    /// Waits for a stream's next frame, or for the end of the connection. It is safe to cancel.
    pub async fn receive_response(&mut self) -> Result<Response, RequestError> {
        match &mut self.protocol {
            // Polling the connection would write the end of the TLS handshake.
            Protocol::Http(_) if self.notice.is_some() => std::future::pending().await,
            Protocol::Http(connection) => connection.wait_until_closed().await,
            Protocol::Stream(stream) => {
                if let Some(bytes) = stream.frames.next().await {
                    return stream.decode_frame(&bytes.map_err(describe_interruption)?);
                }
            }
        }
        Err(RequestError::Unanswered("the validator closed the connection".to_owned()))
    }
}

impl Stream {
    /// Sends `frame`, after any `notice` in a TLS record of its own, with one write.
    async fn send_frames(
        &mut self,
        notice: Option<Notice>,
        frame: &ClientFrame,
    ) -> Result<(), RequestError> {
        self.frame_credit += MAX_FRAMES_PER_REQUEST;
        let socket = self.frames.get_mut();
        let send = async {
            if let Some(notice) = notice {
                socket
                    .get_mut()
                    .1
                    .writer()
                    .write_all(&encode_frame(&ClientFrame::Notice(notice)))?;
            }
            socket.write_all(&encode_frame(frame)).await?;
            socket.flush().await
        };
        send.await.map_err(describe_interruption)
    }

    fn decode_frame(&mut self, bytes: &[u8]) -> Result<Response, RequestError> {
        let describe_excess = || RequestError::from_invalid("more frames than were requested");
        self.frame_credit = self.frame_credit.checked_sub(1).ok_or_else(describe_excess)?;
        let frame = borsh::from_slice(bytes).map_err(RequestError::from_invalid)?;
        let is_announcement = matches!(frame, ServerFrame::Configuration(_));
        let answer = match frame {
            ServerFrame::Configuration(hash) => {
                self.newest_hash = Some(hash);
                None
            }
            ServerFrame::Response(number, result) => {
                let mut kinds = [RequestKind::Vote, RequestKind::Admission].into_iter();
                let kind = kinds.find(|kind| self.request_numbers[*kind as usize] == Some(number));
                let is_unverified =
                    matches!(result, Ok(DirectResponse::Progress(Progress::UnverifiedVote { .. })));
                match kind {
                    Some(RequestKind::Vote) if is_unverified && !self.has_unverified_vote => {
                        self.has_unverified_vote = true;
                    }
                    Some(kind) => self.request_numbers[kind as usize] = None,
                    None => {}
                }
                let result = result
                    .map_err(|error| ApiError { message: sanitize_text(&error.message), ..error });
                kind.map(|kind| (kind, result))
            }
        };
        Ok(Response { answer, newest_hash: self.newest_hash, is_announcement })
    }
}

fn encode_frame(frame: &ClientFrame) -> Vec<u8> {
    let length = borsh::object_length(frame).expect("a frame has a total Borsh encoding");
    let mut bytes = Vec::with_capacity(size_of::<u32>() + length);
    borsh::to_writer(&mut bytes, &(length as u32, frame)).expect("a vector accepts every write");
    bytes
}

fn compute_notice(request: &DirectRequest) -> Option<Notice> {
    let DirectRequest::Vote(request) = request else { return None };
    Some(request.compute_attempt().compute_notice(request.validator))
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
    borsh::from_slice(&body).map_err(RequestError::from_invalid)
}

async fn check_health(
    pool: &ConnectionPool,
    connection: &mut Connection,
    notice: Option<Notice>,
) -> Result<(), RequestError> {
    let request = add_notice(pool.build_request(Method::GET, paths::HEALTH, Bytes::new())?, notice);
    connection.send_request(request, MAX_RESPONSE_LENGTH, None).await.map(drop)
}

fn add_notice(mut request: Request<Bytes>, notice: Option<Notice>) -> Request<Bytes> {
    if let Some(notice) = notice {
        let value = notice.to_string().try_into().expect("hexadecimal digits are a valid value");
        request.headers_mut().insert(NOTICE_HEADER, value);
    }
    request
}
