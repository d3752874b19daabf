# Safety review

This is the project's own review, not an outside audit. It is one reading, by a model that wrote none of the code, of
`zkpot-consensus`, `zkpot-node`, `zkpot-ledger`, `zkpot-tls`, the client's submission and reads, and the `unsafe` code of
`zkpot-simd`. The simulator draws random schedules, so the review looked for what it does not model: message sizes, the host's
side of the contract, and faulty validators with a strategy.

It found no execution that forks, loses a saved submission, records a late or invalid one, or makes a read go back. It found
ways for one faulty validator to exhaust memory or to stall others.

## Fixed

Each has a test that failed before the fix. No stored or wire format changed.

| Defect | Evidence | Fix |
| --- | --- | --- |
| A configuration edit takes 136 bytes in memory and as few as 5 encoded. Peers and clients decode records before they verify them. | 10 MB decoded to 287 MB, so a frame at the limit of 256 MiB would take over 7 GB. | `EditList` keeps edits encoded. A limit per change fails, because a frame holds many changes. Boxing the large variants leaves a factor of 6. |
| All peers shared one slot for frames above 4 MiB. One peer could hold it for 256 s at a time, longer than a correct sender waits. A record of 12,000 banks exceeds 4 MiB at two submissions each. | A correct peer's 5 MiB frame did not arrive in 60 s. | A budget of 512 MiB that evicts the largest frame of the address that holds the most. A slot per peer would let 10 peers hold 3 GiB. |
| Any peer can obtain a validator's recovery answer. A replayed copy made the replaying peer the only source of the listed admissions. | A wiped validator never recovered while the replay lasted. | A reachable responder is always the source. |
| Recovery answers were hashed, kept and relayed at up to 256 MiB, and relayed unsolicited. | An unsigned answer of 32 MB was relayed. | A limit from the configuration: about 21 MB at 600 banks. |
| A gateway passed on the reason of an arbitrary decline. With one other validator down, f false declines gave `late` before the deadline, and clients do not retry that. | `late` 2 s into a round of 60 s. | A permanent reason needs f + 1 declines or the own clock. Otherwise the refusal is `no_quorum`. |
| A proof that waited for its benchmark at receipt priority did not keep the download alive after the benchmark left the schedule. The backfill skips pending proofs, so it would stop at that round until a restart. | The benchmark was not required after 60 s. The stall itself follows from reading. | Every waiting proof requires its benchmark. |
| A full outbox dropped the validator's messages to itself, which nothing resends. With exactly a quorum up, a certificate could then never form. | The own message was missing. The stall follows from reading. | Only messages to peers are dropped. |
| A validator with a hung write stayed ready and unsuspected. | As stated. | After `write_timeout` it is neither, until the write completes. Exiting would not help: a process cannot end while a thread hangs in the kernel. |
| A fetched record with a genuine header and any number of forged entries was recomputed in full on the consensus thread. | The forged entry was examined. | The certified entry count is compared first. |

## Not fixed

None of these changes a result. All are from reading, and none was measured.

- **Consensus CPU is not shared fairly.** A peer may have 32 messages queued per connection, and an invalid certificate costs a
  batch verification, so f flooding validators add to every hop. Banks share 64 slots in the same way. A rate limit low enough to
  contain ten peers would throttle one busy correct gateway. Ignoring a peer after a bad signature leaves valid replays. Fair
  queueing is the root fix, but the replica takes the order of arrival for its clock.
- **A slow source delays a benchmark download.** Sources are tried in order of their offers, and each may take 5 s per MiB up to
  the largest benchmark. This affects only a validator that missed the upload, and an upload to it ends the wait.
- **A validator is ready before it holds the benchmark.** It refuses with `benchmark_unavailable`, which clients retry elsewhere.
  Registrations and changes need no benchmark, and before a release no validator holds it, so readiness does not depend on it.
- **A replay can still divert a recovery answer whose responder is unreachable.** That needs a broken link as well as a faulty peer.
- **Frames above about 24 MiB can be evicted** by ten faulty validators that each hold two slightly smaller ones. A record of
  12,000 banks at eight submissions each has about 21 MB.
- **A faulty gateway can make a client download a large body** by announcing an unknown configuration in a probe. The limit is that
  of a benchmark file, and failover does not wait for it.

## Libraries

| Library | Checked | Result |
| --- | --- | --- |
| files | order of data, directory and segment syncs; rollover; truncation; the watermark; races between the index and readers | no defect found |
| redb 5.0.1 | the `StorageBackend` contract; that quick repair implies a two-phase commit | matches |
| borsh 1.9.0 | a declared length preallocates at most 4 KiB of elements or 1 MiB of bytes; `de_strict_order` is on | It does not bound the ratio of decoded to encoded size: the first defect above. |
| ed25519-zebra 5.0.1 | single and batch verification are both cofactored (ZIP 215); configurations refuse small-order keys | matches |
| rustls 0.23.49 | both verifiers check the handshake signature against the pinned certificate; TLS 1.3 only; no resumption | no defect found |
| hyper 1.13.1 | the header timeout has its timer; the buffer is above the minimum; bodies have our own limit | matches |
| reqwest 0.13.6 | redirects and proxies are off; its default retry applies to HTTP/2 and HTTP/3 only | matches |
| `zkpot-simd` | detected features equal enabled features and cover every intrinsic; transmutes are between plain 64-byte types; the only pointer is a prefetch; only `dispatch!` names a vector type | no defect found; the arithmetic was not reviewed |

**The TLS provider.** We had assumed that aws-lc-rs, the replacement of the deprecated ring provider, needs CMake. It does not:
with `CMAKE=/bin/false`, `zkpot-tls` built on it and passed its 9 tests, in 135 CPU-seconds with all dependencies. ring stays for
now. It is deprecated only for lacking post-quantum algorithms, the links carry no weights or training data, and a cold handshake
is on the path of a receipt, where the replacement has not been timed. The switch is the `ring` feature in three lines of
`Cargo.toml` and `create_provider`.
