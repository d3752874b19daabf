//! The routes. Each constant is a path template; `{name}` is a parameter.

/// `GET` returns [`GatewayStatus`](crate::GatewayStatus).
pub const GATEWAY: &str = "/v1/gateway";
/// `GET` returns [`Status`](crate::Status).
pub const STATUS: &str = "/v1/status";
/// `POST` takes a Borsh [`DirectRequest`](zkpot_ledger::DirectRequest), and returns
/// [`DirectResponse`](zkpot_ledger::DirectResponse).
pub const DIRECT: &str = "/v1/direct";
/// `GET` with [`PageQuery`](crate::PageQuery) and [`HeaderQuery`](crate::HeaderQuery) returns a list
/// of [`FinalHeader`](zkpot_ledger::FinalHeader).
pub const RECORDS: &str = "/v1/records";
/// `GET` with [`WaitQuery`](crate::WaitQuery) returns [`FinalRecord`](zkpot_ledger::FinalRecord).
/// The round is a number or `latest`.
pub const RECORD: &str = "/v1/records/{round}";
/// `GET` with [`WaitQuery`](crate::WaitQuery) returns [`FinalHeader`](zkpot_ledger::FinalHeader).
/// The round is a number or `latest`.
pub const RECORD_HEADER: &str = "/v1/records/{round}/header";
/// `GET` returns the [`Manifest`](crate::Manifest) of the Borsh [`Record`](zkpot_ledger::Record),
/// with which the response of [`RECORD`] begins.
pub const RECORD_MANIFEST: &str = "/v1/records/{round}/manifest";
/// `GET` with [`EntryQuery`](crate::EntryQuery) and [`WaitQuery`](crate::WaitQuery) returns
/// [`EntryPage`](zkpot_ledger::EntryPage).
pub const ENTRIES: &str = "/v1/records/{round}/entries";
/// `GET` returns [`AdjacentEntries`](crate::AdjacentEntries).
pub const ADJACENT_ENTRIES: &str = "/v1/records/{round}/entries/{id}/adjacent";
/// `GET` with [`WaitQuery`](crate::WaitQuery) returns [`InclusionProof`](zkpot_ledger::InclusionProof).
pub const INCLUSION_PROOF: &str = "/v1/records/{round}/entries/{id}";
/// `GET` returns the Borsh [`Transaction`](zkpot_ledger::Transaction), with its signature and proof.
pub const TRANSACTION: &str = "/v1/records/{round}/transactions/{id}";
/// `GET` with [`TransactionQuery`](crate::TransactionQuery) returns a Borsh list of
/// [`Transaction`](zkpot_ledger::Transaction).
pub const TRANSACTIONS: &str = "/v1/records/{round}/transactions";
/// `GET` returns the optional [`Commitment`](zkpot_ledger::Commitment) that the holdout of one of
/// the next two rounds admits for a bank.
pub const ADMITTED_COMMITMENT: &str = "/v1/rounds/{round}/registrations/{bank_id}";
/// `GET` the commitments of a bank that holdouts after a final round can admit.
pub const ADMISSIBLE_COMMITMENTS: &str = "/v1/records/{round}/commitments/{bank_id}";
/// `GET` the hashes of the proposals that are open after a final round or a later one.
pub const PROPOSALS: &str = "/v1/records/{round}/proposals";
/// `GET` the optional [`ProposalStatus`](crate::ProposalStatus) of one proposal, likewise.
pub const PROPOSAL: &str = "/v1/records/{round}/proposals/{hash}";
/// `GET` with [`PageQuery`](crate::PageQuery) returns a list of
/// [`BankResult`](zkpot_ledger::BankResult).
pub const BANK_RESULTS: &str = "/v1/banks/{bank_id}/results";
/// `GET` returns the Borsh [`LedgerState`](zkpot_ledger::LedgerState) after the last round of a period.
pub const STATE: &str = "/v1/states/{round}";
/// `GET` returns the hash of that state, as a [`Digest`](zkpot_ledger::Digest).
pub const STATE_HASH: &str = "/v1/states/{round}/hash";
/// `GET` with [`MembersQuery`](crate::MembersQuery) returns [`MembersUpdate`](crate::MembersUpdate) as
/// of the round or a later one.
pub const MEMBERS: &str = "/v1/records/{round}/members";
/// `GET` with [`MembersQuery`](crate::MembersQuery) returns the
/// [`MembersDelta`](zkpot_ledger::MembersDelta) that leads to the members of a round.
pub const ROUND_MEMBERS: &str = "/v1/rounds/{round}/members/{hash}";
/// `GET` returns [`BalancesResponse`](crate::BalancesResponse).
pub const BALANCES: &str = "/v1/balances";
/// `GET` with [`ConfigurationQuery`](crate::ConfigurationQuery) returns the next few
/// [`ConfigurationTransition`](zkpot_ledger::ConfigurationTransition)s, or an empty list.
pub const CONFIGURATIONS: &str = "/v1/configurations";
/// `GET` with [`ConfigurationQuery`](crate::ConfigurationQuery) returns the
/// [`ChangeProof`](zkpot_ledger::ChangeProof)s of the next few configurations.
pub const CHANGES: &str = "/v1/changes";
/// `GET` with [`DownloadQuery`](crate::DownloadQuery) returns the benchmark file. `PUT` with the query
/// [`BenchmarkRelease`](crate::BenchmarkRelease) takes it, and answers 204 once it is durable.
pub const BENCHMARK: &str = "/v1/benchmarks/{digest}";
/// `PUT` equals that of [`BENCHMARK`], which takes a compressed file too. Release 0.4 lacks both
/// this route and that ability.
pub const COMPRESSED_BENCHMARK: &str = "/v1/benchmarks/{digest}/compressed";
/// `GET` returns the [`DownloadSize`](crate::DownloadSize) of a stored benchmark.
pub const BENCHMARK_SIZE: &str = "/v1/benchmarks/{digest}/size";
/// `GET` returns the [`Manifest`](crate::Manifest) of the benchmark file.
pub const BENCHMARK_MANIFEST: &str = "/v1/benchmarks/{digest}/manifest";
/// `GET` returns the benchmark's table of `kind`, which the client must check against the rows.
pub const BENCHMARK_TABLE: &str = "/v1/benchmarks/{digest}/tables/{kind}";
/// `GET` returns the [`BenchmarkDigest`](zkpot_ledger::BenchmarkDigest) of a public benchmark that
/// has the feature schema `digest`.
pub const SCHEMA_BENCHMARK: &str = "/v1/schemas/{digest}/benchmark";
/// `GET` returns the digests of all stored public benchmarks.
pub const PUBLIC_BENCHMARKS: &str = "/v1/public-benchmarks";
/// `GET` with [`PageQuery`](crate::PageQuery) returns a JSON list of the stored
/// [`RoundTimeline`](crate::RoundTimeline)s of those rounds.
pub const TIMELINES: &str = "/v1/timelines";
/// `GET` answers 200 while the process runs.
pub const HEALTH: &str = "/health";
/// `GET` answers 200 while the validator can admit transactions, even if it lacks a benchmark, and
/// 503 otherwise.
pub const READINESS: &str = "/ready";
/// `GET` returns Prometheus metrics.
pub const METRICS: &str = "/metrics";
/// `GET` returns the OpenAPI document.
pub const OPENAPI: &str = "/openapi.json";
