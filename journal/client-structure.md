# Splitting the client

**Problem.** `Client` had 99 methods in 12 files, all on one state, and four of those files imported each other. It held the connections, the verified history and the submissions in progress,
so a process could not share one of them without the others. Batches and an agent for many banks need exactly that.

**Decision.** One type for each piece of state, each using only those before it:

| Type | State |
| --- | --- |
| `ValidatorGroup` | none: the queries of any one, f + 1 or a quorum of given endpoints |
| `ConnectionSet` | the endpoints, the TLS identity and the proxy |
| `ConfigurationTracker` (private) | the chain of configurations |
| `RecordLinker` (private) | the linked hashes |
| `LedgerReader` | those two; the verified reads |
| `Submitter` | the deliveries in progress. The key is an argument. |

The cycle came from three constants and two helper functions in the wrong files, and from the reads and the linking, which called each other. Reads of unlinked headers now belong to the linker.

**Rejected.** Exposing the tracker and the linker would remove 16 forwarding methods of `LedgerReader`, but every caller would then need three handles, and could read an unlinked header by mistake.

**Left for batches.** A stream still carries one submission at a time, and a second one opens another connection. A validator charges its quotas to the connection's key.
