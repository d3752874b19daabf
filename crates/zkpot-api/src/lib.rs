//! The types and paths of the validators' HTTP API, shared by the server and the client.
//!
//! A response is JSON, or Borsh if the request accepts [`BORSH_MEDIA_TYPE`]. A failure is always
//! an [`ApiError`] in JSON.

mod admission;
mod compression;
mod conflict;
mod former_members;
mod manifest;
mod members;
pub mod paths;
mod proposals;
mod reads;
mod status;
mod stream;
mod timeline;

pub use admission::{AdmissionProof, BenchmarkRelease};
pub use compression::{
    ChunkDecoder, CompressedIndex, compress_file, is_compressible, open_original,
};
pub use conflict::{ClaimSubject, Conflict, InvalidConflict, RoundClaim, SignedClaim};
pub use former_members::{FormerMember, FormerMembers};
pub use manifest::{ChunkLayout, DownloadQuery, DownloadSize, Manifest};
pub use members::{MembersQuery, MembersUpdate};
pub use proposals::ProposalStatus;
pub use reads::{
    AdjacentEntries, BalancesResponse, CONFIGURATION_PAGE_LENGTH, CommitmentQuery,
    ConfigurationQuery, EntryQuery, EntrySelection, HeaderQuery, MAX_INDEX_COUNT, MAX_PAGE_LENGTH,
    MAX_WAIT_MS, PageQuery, TRANSACTION_PAGE_LENGTH, TransactionQuery, WaitQuery,
};
pub use status::{
    Availability, GatewayDetails, GatewayStatus, HistoryMargin, HistoryStatus, LowLimit,
    PeerStatus, Status,
};
pub use stream::{
    ClientFrame, NEWEST_STREAM_PROTOCOL, SPARE_ALPN_ENTRY, STREAM_PROTOCOL, ServerFrame,
};
pub use timeline::{
    AckLatency, MAX_OPEN_VOTE_COUNT, MAX_TIMELINE_PAGE_LENGTH, MAX_VIEW_COUNT, OpenVote, PeerTimes,
    PhaseTimes, ProposalState, RelayActivity, RoundTimeline, STORED_TIMELINE_COUNT, ViewTimeline,
    Wait,
};
pub use zkpot_ledger::{ApiError, ErrorCode};

/// The media type of Borsh bodies.
pub const BORSH_MEDIA_TYPE: &str = "application/octet-stream";
/// The header of every response, failures included, that has the hexadecimal hash of the newest
/// configuration that the validator knows. Release 0.1 does not send it.
pub const CONFIGURATION_HEADER: &str = "zkpot-configuration";
/// The request header that has a hexadecimal [`Notice`](zkpot_ledger::Notice).
pub const NOTICE_HEADER: &str = "zkpot-notice";
/// Precedes the hexadecimal notice in an ALPN entry of a ClientHello. No validator selects it.
pub const NOTICE_ALPN_PREFIX: &str = "zkpot-notice/";
/// The media type of the validator's and the agent's metrics.
pub const OPENMETRICS_MEDIA_TYPE: &str =
    "application/openmetrics-text; version=1.0.0; charset=utf-8";
