//! Detects a fork between validators that have no link (rule R10).
//!
//! If one history lacks a validator's key or address, its peers exchange no message with it. So the
//! dialer bisects its own headers on a separate connection, on which only the listener is
//! authenticated. It sends the genesis hash, and then each header with a `u32` length. The listener
//! replies to each with a `u32` length and a [`Verdict`], which reveals a header only in exchange for
//! a certified one that conflicts with it.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio_rustls::server::StartHandshake;
use zkpot_consensus::{HeaderComparison, TrafficClass};
use zkpot_ledger::{ConfigurationHash, FinalHeader, MAX_HEADER_LENGTH, PublicKey, Round};
use zkpot_tls::rustls::ServerConfig;
use zkpot_tls::{ClientPolicy, Identity};

use super::outbound::{connect_anonymously, connect_tls, create_anonymous_connector};
use super::wire::{ConnectionError, HANDSHAKE_TIMEOUT, read_value, run_with_timeout, write_value};
use super::{Context, Peer};
use crate::handlers::{ForkDetector, FormerAddress};

pub(crate) const ALPN_PROTOCOL: &[u8] = b"zkpot-comparison/1";
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A validator with a quorum dials the former addresses this seldom, because most stay unused.
const FORMER_ADDRESS_INTERVAL: Duration = Duration::from_secs(600);
/// The limit that clients apply to a header with its certificate.
const MAX_FRAME_LENGTH: usize = 2 * MAX_HEADER_LENGTH;
/// The latest round, and a bisection of the others.
const MAX_PROBE_COUNT: u32 = 1 + Round::BITS;
/// After a comparison, the next one waits for this multiple of its duration.
const IDLE_TIME_FACTOR: u32 = 3;

/// How the dialer's header relates to the listener's.
#[derive(BorshSerialize, BorshDeserialize)]
enum Verdict {
    /// It is equal, or the listener cannot read that round.
    Equal,
    /// It has another configuration, or its round is not final for the listener.
    Different,
    /// It proves a fork, as does the listener's header of that round.
    Conflicting(Box<FinalHeader>),
}

/// Accepts comparisons, which anyone can request.
pub(crate) struct ComparisonAcceptor {
    tls_config: Arc<ServerConfig>,
    /// Limits the comparisons to a quarter of one thread.
    verifier: Arc<Semaphore>,
}

impl ComparisonAcceptor {
    pub fn new(identity: &Identity) -> Self {
        let mut tls_config = zkpot_tls::create_server_config(identity, ClientPolicy::Optional);
        tls_config.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        Self { tls_config: Arc::new(tls_config), verifier: Arc::new(Semaphore::new(1)) }
    }

    pub async fn accept_comparison(
        &self,
        context: &Context,
        handshake: StartHandshake<TcpStream>,
    ) -> Result<(), ConnectionError> {
        let Some(detector) = &context.fork_detector else { return Ok(()) };
        let mut connection = handshake.into_stream(Arc::clone(&self.tls_config)).await?;
        let expected = context.genesis_hash;
        let actual = read_value(&mut connection, size_of::<ConfigurationHash>()).await?;
        if actual != expected {
            return Err(ConnectionError::WrongGenesis { expected, actual });
        }
        for _ in 0..MAX_PROBE_COUNT {
            // The dialer closes the connection when its search ends.
            let Ok(header) = read_frame(&mut connection).await else { break };
            let permit = Arc::clone(&self.verifier).acquire_owned().await;
            let (detector, runtime) = (Arc::clone(detector), tokio::runtime::Handle::current());
            let verdict = spawn_blocking(move || {
                let start_time = Instant::now();
                let verdict = compute_verdict(&*detector, header);
                let idle_time = start_time.elapsed() * IDLE_TIME_FACTOR;
                runtime.spawn(async move {
                    tokio::time::sleep(idle_time).await;
                    drop(permit);
                });
                verdict
            });
            write_frame(&mut connection, verdict.await.map_err(io::Error::from)?).await?;
        }
        Ok(())
    }
}

/// It blocks.
fn compute_verdict(detector: &dyn ForkDetector, other: FinalHeader) -> Verdict {
    let round = other.header.round;
    if round > detector.get_final_round() {
        return Verdict::Different;
    }
    match detector.check_header(other) {
        None | Some(HeaderComparison::Equal) => Verdict::Equal,
        Some(HeaderComparison::Unverified) => Verdict::Different,
        Some(HeaderComparison::Conflicting(_)) => {
            let own = detector.read_header(round).map(Box::new);
            own.map_or(Verdict::Different, Verdict::Conflicting)
        }
    }
}

/// Compares the ledgers whenever the link to `peer` may not show a fork, until the task is aborted.
pub(crate) async fn repeat_comparisons(context: Arc<Context>, peer: Arc<Peer>) {
    let Some(detector) = &context.fork_detector else { return };
    let connector = create_anonymous_connector(peer.public_key, ALPN_PROTOCOL);
    let lane = &peer.inbound_lanes[TrafficClass::Control as usize];
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        // A peer to which this validator is retired keeps a link that carries no record.
        let is_unlinked = !lane.is_open() || !detector.has_quorum();
        if peer.get_roles().is_active && is_unlinked && detector.get_final_round() > 0 {
            let search = async {
                let connection = connect_anonymously(&context, &peer, &connector).await?;
                search_for_fork(&context, connection, detector, Round::MAX).await
            };
            if let Err(error) = run_with_timeout("comparison", HANDSHAKE_TIMEOUT, search).await {
                tracing::debug!(peer = peer.get_name(), %error, "cannot compare the ledgers");
            }
        }
    }
}

/// Compares the ledgers with whatever runs at the former keys and addresses. Validators that have
/// forgotten the change of their own entries and of this validator's are no peers in either history.
pub(crate) async fn repeat_former_comparisons(context: Arc<Context>) {
    let Some(detector) = &context.fork_detector else { return };
    let mut last_start_time: Option<Instant> = None;
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        let is_recent =
            last_start_time.is_some_and(|time| time.elapsed() < FORMER_ADDRESS_INTERVAL);
        if is_recent && detector.has_quorum() {
            continue;
        }
        last_start_time = Some(Instant::now());
        let reader = Arc::clone(detector);
        let Ok(entries) = spawn_blocking(move || reader.list_former_addresses()).await else {
            continue;
        };
        for FormerAddress { key, address, last_round, current_key } in entries {
            // That member would count the former key's handshake as a refused connection.
            if current_key.is_some_and(|key| is_linked(&context, &key)) {
                continue;
            }
            let search = async {
                let connector = create_anonymous_connector(key, ALPN_PROTOCOL);
                let connection = connect_tls(&context, key, &address, &connector).await?;
                // A former member is shown no header of a later round.
                search_for_fork(&context, connection, detector, last_round).await
            };
            if let Err(error) = run_with_timeout("comparison", HANDSHAKE_TIMEOUT, search).await {
                tracing::debug!(address, %error, "cannot compare the ledgers");
            }
        }
    }
}

/// Returns whether `key` is this validator's, or that of an active peer that dials it.
fn is_linked(context: &Context, key: &PublicKey) -> bool {
    let is_open = |peer: Arc<Peer>| {
        peer.get_roles().is_active && peer.inbound_lanes[TrafficClass::Control as usize].is_open()
    };
    *key == context.public_key || context.find_peer(key).is_some_and(is_open)
}

/// The first round that differs has the same configuration in both histories, so the search reaches
/// a certificate that both validators can check.
async fn search_for_fork(
    context: &Context,
    mut connection: impl AsyncRead + AsyncWrite + Unpin,
    detector: &Arc<dyn ForkDetector>,
    last_round: Round,
) -> Result<(), ConnectionError> {
    write_value(&mut connection, context.genesis_hash).await?;
    let mut round = detector.get_final_round().min(last_round);
    let mut rounds = 1..round + 1;
    while !rounds.is_empty() {
        let reader = Arc::clone(detector);
        let header = spawn_blocking(move || reader.read_header(round));
        let mut verdict = Verdict::Equal;
        if let Some(header) = header.await.map_err(io::Error::from)? {
            write_frame(&mut connection, header).await?;
            verdict = read_frame(&mut connection).await?;
        }
        match verdict {
            Verdict::Equal => rounds.start = round + 1,
            Verdict::Different => rounds.end = round,
            Verdict::Conflicting(other) => {
                let detector = Arc::clone(detector);
                let check = spawn_blocking(move || detector.check_header(*other));
                check.await.map_err(io::Error::from)?;
                break;
            }
        }
        round = rounds.start.midpoint(rounds.end);
    }
    Ok(())
}

async fn write_frame(
    connection: &mut (impl AsyncWrite + Unpin),
    value: impl BorshSerialize,
) -> io::Result<()> {
    let frame = borsh::to_vec(&value)?;
    write_value(connection, frame).await
}

async fn read_frame<T: BorshDeserialize>(
    connection: &mut (impl AsyncRead + Unpin),
) -> Result<T, ConnectionError> {
    let length = connection.read_u32_le().await? as usize;
    if length > MAX_FRAME_LENGTH {
        return Err(ConnectionError::FrameTooLarge { length, max_length: MAX_FRAME_LENGTH });
    }
    Ok(read_value(connection, length).await?)
}
