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
- **A replay can still divert a recovery answer whose responder is unreachable.** That needs a broken link as well as a faulty peer.
- **Frames above about 24 MiB can be evicted** by ten faulty validators that each hold two slightly smaller ones. A record of
  12,000 banks at eight submissions each has about 21 MB.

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

## Second review: defaults and warnings

Another model reread the warnings, caveats and safety options of the manual and the code, and the libraries for what the first
reading had not covered. Each of these fixes has a test that failed before it. No stored format changed.

| Defect | Fix |
| --- | --- |
| A validator without the open round's benchmark was ready, `status` said healthy, and clients chose it. The manual covered for that with a numbered step. | The availability `no_benchmark`. The first review had rejected this because registrations and changes need no benchmark; the client now treats the state as ready for those. |
| A gateway that announced an unknown configuration could answer the request for it with 256 MiB. The test's client read all 64 MiB. | The limit follows from the page length and the known configuration: 768 KiB until a configuration exceeds 256 KiB. A probe's limit is the size of its type. A declared length is checked before the body is read. |
| A validator that listened on loopback and was not in the configuration yet served plain HTTP to anyone. Behind the TCP proxy that the manual allows, that published the ledger. | Plain HTTP is the default only behind a known HTTP `api_url`. |
| With an HTTP `api_url` and another listen address, it served TLS and logged a warning. `genesis create` already refused such a URL beyond loopback. | It does not start. An explicit `api_access` still only warns, because after a disk loss the known configuration may be an old one. |
| A proof that could not fit in memory ran until an allocation failed or the process was killed. | An estimate, checked first. See below. |
| Only the systemd unit prevented core dumps. A bank's process, which holds the weights, had no protection. | Every command sets its own limit to 0. A handler that the kernel pipes dumps to can ignore that, as it can the unit's. |
| SIGHUP left the demo's directory. A plain handler would have defeated `nohup`. | One signal function for all programs, which leaves an ignored SIGHUP ignored. |
| Usage errors printed no JSON. | They do. |

**The memory estimate** is 60 bytes per row and value plane plus 200 per row. It is meant to err low, because a false refusal costs
a bank its reward, so a proof that misses by a few percent can still be killed. The control group's limit is read but was not tested.

| `--hidden`, rows | Estimate, GiB | Peak RSS, GiB |
| --- | --- | --- |
| 128,128,128 on 50,000 | 1.38 | 1.46 |
| 16 on 1,000,000 | 1.02 | 1.09 |
| 64,32 on 1,000,000 | 5.66 | 5.92 |
| 128,128,128 on 1,000,000 | 27.57 | 27.60 |

The last shape had never been run, and we had guessed 40 GB. With 30 features it proved in 70 s on 8 threads and verified in 1.4 s.

**The main commands**, once each on a devnet of 4 validators with the card data, on 8 threads of a busy host:

| Command | 50,000 rows | 1,000,000 rows |
| --- | --- | --- |
| `prove`, 16 units | 0.18 s | 1.3 s |
| `verify` | 0.21 s | 0.97 s |
| `submit --model`, 16 units | 0.21 s | 1.4 s |
| `submit --model`, 64,32 units | 0.44 s | 6.4 s |
| `status`, `ledger show`, `ledger balances` | 0.01 s | 0.01 s |
| `audit`, 2 proofs | 0.25 s | 1.2 s |

The worst gap was a model over `max_hidden_units`: `submit` and `agent` proved it and only then were refused. That took 1.7 s and
1.5 GiB on 50,000 rows; on 1,000,000 rows the proof is the one above. The refusal now takes 0.01 s. `prove` still proves such a
model, because it may run ahead of a change that raises the limit.

**Left as it is:**

- **Damage to an old round is not refetched.** The backfill fetches only transactions, and lowering its round would interact with
  the rule that a round is reported only once verified. Records would need a second path. A new test flips a bit in an old
  proof: the validator reports it, keeps voting, and the manual's remedy restores the proof.
- **A record or benchmark response may have 257 MiB,** since a correct one may. We wrote a test for a tighter limit on records, and
  it passed without one: the client asks another validator after 50 ms and drops the download once that one answers.
- **A read with fewer than a quorum of answers** warns and continues. Its result is authentic and names its round.

| Library | Checked | Result |
| --- | --- | --- |
| rand 0.10.5 | what `make_rng` seeds from | **Mismatch.** It uses the thread generator, which is not reseeded when a process or virtual machine snapshot is restored. An agent restored twice could have used the same masks in two proofs. Each proof now seeds from the operating system. No test reproduces this. Keys and boot ids are drawn at the start of a process. |
| hyper 1.13.1 | header size, field count, trailers | `max_buf_size` is checked only while a header is incomplete. A header of 17,000 bytes was refused anyway; `max_header_size` now states the limit. The manual lacked the limit of 100 fields, and claimed a timeout for benchmark downloads, which only eviction bounds. |
| reqwest 0.13.6 | idle connections expire after 90 s, before the server's 120 s; keep-alive and `TCP_NODELAY` defaults | matches |
| curve25519-dalek 5.1.1 | the `avx512` flag also compiles the AVX2 and serial backends, and selects at run time | matches |
| ed25519-zebra 5.0.1 | `Debug` omits the secret; the ledger signs only 32-byte digests, so no TLS signature by the same key is valid in it | matches. `SigningKey` is `Copy` and is not erased on drop; a key lives as long as its process. |
| borsh 1.9.0 | the skipped fields of `Configuration`, which decoding recomputes; `EditList`, which decodes every edit | no second encoding found |

## The TLS provider

rustls has deprecated its ring provider for lacking post-quantum algorithms. The replacement, aws-lc-rs, needs no CMake, contrary to
our first assumption. We timed a mutual handshake in memory, both sides on one thread, with the configurations of `zkpot-tls`. Cold
is the first of a process, with the creation of both identities; warm is the median of the next 300. The figures are the median and
range of 7 alternating processes on a busy Zen 5 host. The builds are single clean ones of `zkpot-tls` with its dependencies and `-j2`.

| Provider | Cold, ms | Warm, ms | Build, wall s | Build, CPU s | Test binary, MB |
| --- | --- | --- | --- | --- | --- |
| ring (chosen) | 1.2 (1.1 to 1.3) | 0.44 (0.43 to 0.53) | 42 | 79 | 2.4 |
| aws-lc-rs | 45 (43 to 59) | 0.33 (0.32 to 0.39) | 74 | 139 | 4.7 |
| aws-lc-rs, built with `AWS_LC_SYS_NO_JITTER_ENTROPY=1` | 1.4 (1.2 to 1.5) | 0.35 (0.33 to 0.40) | | | |

aws-lc-rs saves 0.1 ms per handshake, but its CPU jitter entropy source adds 44 ms to every `zkpot submit`. The variable that removes
it must be set at build time, which `cargo install --git` would not do, and the build is 32 s longer either way. The links carry no
weights or training data, and the signatures and proofs are not post-quantum either, so ring stays.
