# The validator's crates and modules

## Problem

14 of the 31 modules of `zkpot-node` imported each other, and so did nine files of its storage and five of its HTTP server. The transport imported all five consumers of its messages,
so no test of a link could run without the inbox, both mailboxes and the metrics. Batched admission and relays will change the path of a request, which was spread over seven top-level modules.

## Decision

| Change | The imports that it removed |
| --- | --- |
| `zkpot-storage` has the files. Their threads stay in the node, in `storage_service`. | the inbox, the supervisor, the metrics and `NodeError` |
| `zkpot-transport` delivers to a `MessageHandler`, and reads the ledger through `CommitteeChanges` and `ForkDetector`. It defines the messages of the benchmark exchange and of the archive. | all five consumers |
| Quotas belong to `intake`, and the pause around a deadline to `maintenance`. | `requests` and `archive` → `api`; `archive` → `repair` |
| The types of the log's values, and a connection's `Client`, have their own files. | `frame_reader` → `replay`; every route → `server` |

The largest remaining cycle has three files. The two mailboxes of the background jobs became one, and the assembly of the validator has one function for each component.

## Rejected

| Option | Reason |
| --- | --- |
| A transport that is generic in its messages | A peer's role decides which variants its link may carry, so the transport must know them. |
| A fourth crate for the supervisor, the clock and the metrics | The transport needs only two closures and five counters of them. |
| `tracing-appender` instead of `process/logging.rs` | Its writer flushes only when its guard is dropped. The panic hook must flush and continue, and the commands must learn that standard error is blocked. |
| Renaming `gateway` | The route `/v1/gateway`, the code `wrong_gateway`, a field of the status and `gateway_zipf` are public. The Rust names mirror them, and two names for one thing would confuse more. |

## Old peers

Release 0.4.2 is the oldest peer, so a link has only wire version 5. The negotiation, and the check of each message's version, stay for the next one.
A replay no longer guesses the first untagged frame after a hole. That guess could take a proof for a frame, and its expected failure is now an ordinary test.
