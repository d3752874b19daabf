//! Proves a change of the validator set to a peer that does not dial this validator (rule V5).
//!
//! That peer's ledger may lack this validator's key or address, and it can fetch records only from
//! validators that it dials. An introduction has its own connection, on which only the listener is
//! authenticated. The listener sends the activation round of the newest configuration that it knows.
//! The dialer sends a `u32` length and the [`CommitteeChange`] that follows that configuration, and
//! the listener confirms it with one byte.
//!
//! A retired validator learns in the same way to whom it must serve its shards (rule H9).

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio_rustls::TlsConnector;
use tokio_rustls::server::StartHandshake;
use zkpot_consensus::TrafficClass;
use zkpot_ledger::{CommitteeChange, Round};
use zkpot_tls::rustls::ServerConfig;
use zkpot_tls::{ClientPolicy, Identity};

use super::outbound::{connect_anonymously, create_anonymous_connector};
use super::wire::{ConnectionError, HANDSHAKE_TIMEOUT, read_value, run_with_timeout, write_value};
use super::{Context, Peer};
use crate::budget::{EvictingBudget, Holder};
use crate::handlers::CommitteeChanges;

pub(crate) const ALPN_PROTOCOL: &[u8] = b"zkpot-introduction/1";
/// It exceeds the longest delay between a peer's attempts to dial.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The limit on an encoded change, which includes a whole configuration.
const MAX_CHANGE_LENGTH: usize = 8 << 20;

impl super::Transport {
    /// Returns whether `key` is a validator of the newest configuration that is stored or proven.
    pub fn is_known_member(&self, key: &zkpot_ledger::PublicKey) -> bool {
        (self.context.committee_changes.iter())
            .any(|changes| changes.get_known_configuration().find_validator_index(key).is_some())
    }

    /// Like [`Self::is_known_member`], but it also accepts a validator that has yet to leave.
    pub fn is_current_validator(&self, key: &zkpot_ledger::PublicKey) -> bool {
        self.is_known_member(key)
            || self.context.committee_changes.iter().any(|changes| changes.is_ledger_validator(key))
    }
}

/// Accepts introductions, which anyone can send.
pub(crate) struct IntroductionAcceptor {
    tls_config: Arc<ServerConfig>,
    /// The bytes of the changes that are not verified yet.
    buffers: EvictingBudget,
    /// Limits the verifications to one thread.
    verifier: Arc<Semaphore>,
}

impl IntroductionAcceptor {
    pub fn new(identity: &Identity) -> Self {
        let mut tls_config = zkpot_tls::create_server_config(identity, ClientPolicy::Optional);
        tls_config.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        Self {
            tls_config: Arc::new(tls_config),
            buffers: EvictingBudget::new(4 * MAX_CHANGE_LENGTH),
            verifier: Arc::new(Semaphore::new(1)),
        }
    }

    pub async fn accept_introduction(
        &self,
        changes: Arc<dyn CommitteeChanges>,
        holder: &Holder,
        handshake: StartHandshake<TcpStream>,
    ) -> Result<(), ConnectionError> {
        let mut connection = handshake.into_stream(Arc::clone(&self.tls_config)).await?;
        let known_round = changes.get_known_configuration().activation_round;
        write_value(&mut connection, known_round).await?;
        // A dialer that knows no later change closes the connection.
        let Ok(length) = connection.read_u32_le().await.map(|length| length as usize) else {
            return Ok(());
        };
        if length > MAX_CHANGE_LENGTH {
            return Err(ConnectionError::FrameTooLarge { length, max_length: MAX_CHANGE_LENGTH });
        }
        let _reservation = self.buffers.acquire_reservation(holder, length);
        let mut frame = vec![0; length];
        connection.read_exact(&mut frame).await?;
        let permit = Arc::clone(&self.verifier).acquire_owned().await;
        let verification = spawn_blocking(move || {
            let _permit = permit;
            // Another dialer may have proven the same change meanwhile.
            if changes.get_known_configuration().activation_round != known_round {
                return Ok(());
            }
            let change: CommitteeChange = borsh::from_slice(&frame)?;
            changes.adopt_change(change).map_err(io::Error::other)
        });
        verification.await.map_err(io::Error::from)??;
        Ok(write_value(&mut connection, true).await?)
    }
}

/// Introduces this validator whenever `peer` has no connection to it, until the task is aborted.
pub(crate) async fn repeat_introductions(context: Arc<Context>, peer: Arc<Peer>) {
    let Some(changes) = &context.committee_changes else { return };
    let connector = create_anonymous_connector(peer.public_key, ALPN_PROTOCOL);
    let lane = &peer.inbound_lanes[TrafficClass::Control as usize];
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        while peer.get_roles().has_archive_access() && !lane.is_open() && changes.has_changes() {
            let introduction = send_introduction(&context, &peer, &connector, Arc::clone(changes));
            if let Err(error) =
                run_with_timeout("introduction", HANDSHAKE_TIMEOUT, introduction).await
            {
                tracing::debug!(peer = peer.get_name(), %error, "the peer adopted no change");
                break;
            }
            // A faulty peer can ask for the same change again.
            tokio::time::sleep(RETRY_INTERVAL / 20).await;
        }
    }
}

/// Succeeds if `peer` has adopted one more change.
async fn send_introduction(
    context: &Context,
    peer: &Peer,
    connector: &TlsConnector,
    changes: Arc<dyn CommitteeChanges>,
) -> Result<(), ConnectionError> {
    let mut connection = connect_anonymously(context, peer, connector).await?;
    let known_round: Round = read_value(&mut connection, size_of::<Round>()).await?;
    let encode = move || changes.read_change(known_round).map(|change| borsh::to_vec(&change));
    let frame = spawn_blocking(encode).await.map_err(io::Error::from)?;
    write_value(&mut connection, frame.ok_or(ConnectionError::NoLaterChange(known_round))??)
        .await?;
    connection.read_u8().await?;
    Ok(())
}
