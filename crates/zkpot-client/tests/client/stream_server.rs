//! A validator's end of a stream, which signs every request at once.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsAcceptor;
use zkpot_api::{ApiError, ClientFrame, STREAM_PROTOCOL, ServerFrame};
use zkpot_client::ByteStream;
use zkpot_ledger::claims::{Ack, UnverifiedVote};
use zkpot_ledger::{
    BatchAck, BatchRequest, BatchResponse, BatchVote, Committee, DirectRequest, DirectResponse,
    MemberRefusal, Progress, SecretKey,
};
use zkpot_tls::{ClientPolicy, Identity, create_server_config};

#[derive(Clone, Debug)]
pub struct StreamServer {
    identity: Arc<(Committee, SecretKey, Arc<zkpot_tls::rustls::ServerConfig>)>,
    /// The answer to every request, instead of a signature.
    pub refusal: Option<ApiError>,
    /// Whether a vote request gets only an unverified vote.
    pub omits_verdict: Arc<AtomicBool>,
}

impl StreamServer {
    pub fn new(committee: &Committee, key: &SecretKey) -> Self {
        let identity = Identity::from_seed(key.expose_seed());
        let mut config = create_server_config(&identity, ClientPolicy::Optional);
        config.alpn_protocols = vec![STREAM_PROTOCOL.to_vec()];
        Self {
            identity: Arc::new((committee.clone(), key.clone(), Arc::new(config))),
            refusal: None,
            omits_verdict: Arc::default(),
        }
    }

    /// Answers each frame as many times as `count_answers` returns, until the connection ends.
    pub async fn serve_connection<C: Into<usize>>(
        self,
        socket: impl ByteStream + 'static,
        count_answers: impl FnMut(&ClientFrame) -> C,
    ) -> io::Result<()> {
        self.serve_with_delay(socket, count_answers, |_| Duration::ZERO).await
    }

    /// Like [`Self::serve_connection`], but each answer waits for the time that `get_delay` returns.
    pub async fn serve_with_delay<C: Into<usize>>(
        self,
        socket: impl ByteStream + 'static,
        mut count_answers: impl FnMut(&ClientFrame) -> C,
        get_delay: impl Fn(&ClientFrame) -> Duration,
    ) -> io::Result<()> {
        let (committee, key, config) = &*self.identity;
        let socket = TlsAcceptor::from(Arc::clone(config)).accept(socket).await?;
        let (mut socket, writer) = tokio::io::split(socket);
        let writer = Arc::new(tokio::sync::Mutex::new(writer));
        let configuration = ServerFrame::Configuration(committee.get_configuration_hash());
        loop {
            let mut bytes = vec![0; socket.read_u32_le().await? as usize];
            socket.read_exact(&mut bytes).await?;
            let frame = borsh::from_slice(&bytes)?;
            let (answer_count, delay): (usize, _) =
                (count_answers(&frame).into(), get_delay(&frame));
            let answer = match (answer_count > 0).then_some(frame) {
                Some(ClientFrame::Request(number, DirectRequest::Batch(request)))
                    if let Some(error) = self.refusal.clone() =>
                {
                    let refusals =
                        vec![MemberRefusal { members: request.get_batch().get_members(), error }];
                    let response = BatchResponse { refusals, ..BatchResponse::default() };
                    ServerFrame::Response(number, Ok(DirectResponse::Batch(response.into())))
                }
                Some(ClientFrame::Request(number, _)) if let Some(error) = &self.refusal => {
                    ServerFrame::Response(number, Err(error.clone()))
                }
                Some(ClientFrame::Request(number, DirectRequest::Vote(request)))
                    if self.omits_verdict.load(Relaxed) =>
                {
                    let claim = UnverifiedVote(request.compute_attempt().compute_claim());
                    let progress = Progress::UnverifiedVote {
                        configuration_hash: committee.get_configuration_hash(),
                        vote: committee.sign_claim(key, claim).unwrap().into_inner(),
                    };
                    ServerFrame::Response(number, Ok(DirectResponse::Progress(progress)))
                }
                Some(ClientFrame::Request(number, DirectRequest::Batch(request))) => {
                    let response = sign_batch_request(committee, key, &request);
                    ServerFrame::Response(number, Ok(DirectResponse::Batch(response.into())))
                }
                Some(ClientFrame::Request(number, request)) => {
                    let progress = sign_request(committee, key, &request);
                    ServerFrame::Response(number, Ok(DirectResponse::Progress(progress)))
                }
                Some(ClientFrame::Ping) => configuration.clone(),
                Some(ClientFrame::Notice(_) | ClientFrame::Padding(_)) | None => continue,
            };
            let (mut bytes, writer) = (Vec::new(), Arc::clone(&writer));
            if matches!(answer, ServerFrame::Response(_, Err(_))) {
                borsh::to_writer(&mut bytes, &borsh::to_vec(&configuration)?)?;
            }
            borsh::to_writer(&mut bytes, &borsh::to_vec(&answer)?)?;
            let write =
                async move { writer.lock().await.write_all(&bytes.repeat(answer_count)).await };
            if delay.is_zero() {
                write.await?;
            } else {
                tokio::spawn(tokio::time::sleep(delay).then(|()| write));
            }
        }
    }
}

fn sign_batch_request(
    committee: &Committee,
    key: &SecretKey,
    request: &BatchRequest,
) -> BatchResponse {
    let (batch, mut response) = (request.get_batch(), BatchResponse::default());
    response.configuration_hash = Some(committee.get_configuration_hash());
    match request {
        BatchRequest::Vote(request) => {
            let members = request.check_indices().unwrap();
            response.vote = BatchVote::sign(key, committee, batch, members, members);
        }
        BatchRequest::Admission(request) => {
            let ids = request.admissions.iter().flat_map(|admission| admission.compute_ids());
            let members = ids.map(|id| batch.find_member(&id).unwrap()).collect();
            response.ack = BatchAck::sign(key, committee, batch, members);
        }
        BatchRequest::Intent(_) => {}
    }
    response
}

fn sign_request(committee: &Committee, key: &SecretKey, request: &DirectRequest) -> Progress {
    let configuration_hash = committee.get_configuration_hash();
    match request {
        DirectRequest::Vote(request) => {
            let vote = committee.sign_claim(key, request.compute_attempt().compute_claim());
            Progress::Vote { configuration_hash, vote: vote.unwrap().into_inner() }
        }
        DirectRequest::Admission(_) => {
            let ack =
                committee.sign_claim(key, Ack { transaction_id: request.get_transaction_id() });
            Progress::Ack { configuration_hash, ack: ack.unwrap().into_inner() }
        }
        DirectRequest::Intent(_) | DirectRequest::Batch(_) => Progress::Pending,
    }
}
