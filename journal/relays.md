# The rules of relays

## Problem

A submitter uploaded each proof to every validator. Production forests have proofs of 20 to 120 KB, so with 100 validators a processor's 1 Gbit/s carried 46 to 12 submissions a second, and three processors host most banks.
This entry is about what a validator decides: rules A10 and A11 of the [protocol](../docs/protocol.md#a-admission).

## The prototype

It ran real TCP with packets of 1,500 bytes, round trips of 250 ms and no signatures, TLS, verification or disks. Its votes covered only headers. Its floor is 500 ms, and up to 30 more for a processor's batches.
The processor has 1 Gbit/s and sends 1,000 proofs of 25 KB in 2 s to 31 validators. Liars vote, withhold or corrupt their pieces, and never ack. Latencies are p50 / p99 in ms.

| Variant | No fault | f pause | f lie | Upload per proof, KB (worst fault) | Validator's KB in, and µs | Choice |
| --- | --- | --- | --- | --- | --- | --- |
| Whole proofs to all | 4,356 / 7,219 | 6,069 / 10,672 | 7,180 / 11,950 | 803 (840) | 26, 18 | For small proofs |
| Plain stripes, one relay each | 523 / 551 | 735 / 1,685 | 3,227 / 4,394 | 48 (522) | 35, 81 | Each fault needs a repair |
| Plain stripes, two relays each | 519 / 535 | 552 / 1,071 | 1,301 / 2,158 | 83 (243) | 69, 88 | The same |
| Reed-Solomon per proof, k = q | 516 / 532 | 518 / 534 | 516 / 532 | 61 (61) | 47, 327 | A decoding for each proof |
| The same, k = f + 1 | 517 / 532 | 520 / 553 | 518 / 534 | 97 (97) | 83, 544 | And nearly twice the bytes |
| **Reed-Solomon per batch, k = 0.6 n** | 521 / 542 | 520 / 541 | 520 / 535 | 60 (60) | 47, 94 | Built |

With 100 validators the processor's p99 fell from 20,141 to 554 ms, and its upload from 2,697 to 111 KB a proof. A lone bank on 20 Mbit/s with 100 KB fell from 4,389 to 647 ms.

| Question | Measurement | Choice |
| --- | --- | --- |
| k = q, which saves a tenth of the bytes | With f liars and 0.1% loss: 1,928 / 2,193, against 716 / 994 | The q − k spare pieces absorb loss. |
| k as a ledger setting | At 90% of each validator's link: 727 / 1,283, and 520 / 566 with k = q | One function of n; such a validator needs a faster link. |
| A repair after 250 ms instead of 1 s | With cold windows: 1,322 / 3,875 and 634 KB, against 914 / 1,247 and 65 KB | A short timeout turns congestion into uploads. |

## Votes after decoding

| Option | Result |
| --- | --- |
| Votes on headers, and verification before the ack | Not built here. It saves half a round trip, but every validator verifies before a receipt, and a certificate no longer implies a stored proof. |
| **A vote only for a decoded and stored proof** | A certificate means what it did, so sealing, recovery and both history checkers keep their rules. The floor is 625 ms instead of 500, which the simulator reaches exactly beside 10 liars of 31. |

The replica decides and the host moves the bytes. The replica sees one request and one result for each batch, instead of n pieces.

## When pieces do not come

The options were compared on paper.

| Option | Result |
| --- | --- |
| A final `missing_proof` after 1 s | In a spike the validators read one request seconds apart. The first would give up just before the k-th piece, and each would then need an upload. |
| A message "decoding" before each vote | It costs a packet for each validator and batch. The submitter does not need it to withdraw safely, because a validator that is decoding keeps the round open itself. |
| Waiting until the round is sealed | 2,000 faulty banks could hold 600 MB for a whole round. |
| **`missing_proof` after 2 s, with the request still open** | The submitter, which sees all answers, decides whether to upload. Late pieces still give a vote. A validator that is behind says nothing, since the pieces may be in its own backlog. |

An overdue relay ends after 10 s, or at once if memory is short. A relay outlives its round, because a validator with a backlog would otherwise fetch every proof that it is about to decode.

## The quota

Relays make it about 60 times cheaper to load the validators. The prototype proposed two proofs for each bank and round.

| Option | Result |
| --- | --- |
| Two proofs, and no relay if any member lacks them | One hosted bank with a third submission, or a faulty one, makes its whole batch of 64 upload to 100 validators. |
| Relay whenever any member has a quota | One small proof carries 1 MiB of unauthorized members. |
| Separate counts of bytes and decodings | Two limits, and a batch would use a decoding of each of its banks. |
| **One quota in bytes, pooled within a plan** | A decoding costs 32 KiB: in the prototype a lone proof of 25 KB brought a validator 95 KB and a batched one 48, and the difference is that of 28 KB of payload. Colluding banks get the sum of their quotas. |

A proof with the length that its header implies costs at most 128 KiB, so the longest forests, of 207 KB under the default limits, can be relayed twice too. A member with another length pays nothing and brings no quota.
It is still decoded, so that a wrong proof gets its verdict without an upload. A validator without the benchmark cannot check a length, and charges every byte instead of refusing, because its peers need its piece.

The charges are journaled when a relay ends. A write at its start would add an fsync to every lone bank's receipt; at its end it shares that of the proofs.

## The exhaustive model

[Its ten relay rules](modelling-batches.md) were written before the code. It now also has what the code added: a member stays decodable after `missing_proof` or a withdrawal, and a validator that does not relay a plan does not decode it either.
A submitter now counts only `missing_proof` against a withdrawal. The removal of each rule still breaks a promise. It has no quota in bytes; one validator simply relays nothing.

| Scenario | States |
| --- | --- |
| On time, with unverified votes | 1,155,014 |
| A power loss | 304,578 |
| One validator over its quota | 255,748 |
| A submitter that cannot upload, without and with a member over its limit | 77,438 and 249,720 |
| Around the deadline, beside a crashed validator | 10,575 |

## The simulator

Five of eleven seeds relay, with the production assembler and submission machine. Their random choices come last, so the other seeds run as before.

| Seeds that failed | Cause | Change |
| --- | --- | --- |
| 4 of 600 | A request that waited for two relays got `missing_proof` for each. | Once, and again at its end. |
| 2 of 12,000 | A lone bank's request without a proof waited for another batch's relay. Its encoding has only final refusals, so it was answered twice. | Such a request ends with its `missing_proof`. |
| 1 of 12,000 | A submitter learned of a new committee from the response that said `missing_proof`. It had just dropped its plan, took the answer for a lost disk, and forgot that it had been on time. It lost its round, and did not withdraw. | Every `missing_proof` is an arrival. |
| 12 of 12,000 | The monitor expected a vote although the submitter had crashed or reached fewer than k validators, or a backlog lasted until T + S. | After `missing_proof`, the vote is owed to the upload. |
| 1, with other random choices | A liar sent a vote with a false signature, and closed its connection. The repair still counted that vote, so the last correct validator got no upload, and an on-time submission was lost. | It counts only the votes that a certificate can use. |
| 5 of 50,000, and 1 of 200 with 31 validators | After a plan for an outdated committee, the upload counted as a retry. A submitter without retries lost its round. | It uploads at once. |
| 2 of 50,000 | The monitor's bound on the cutoff assumed that no wait exceeds one verdict and two writes, but overlapping verdicts are one wait. | It uses the announced waits. |
| 1 of 50,000 | A colluding process of the same bank displaced a request with 12 plans, and the bank did not retry. The check of outcomes already excused that. | The check of records does too. |

A wrong guess, found by reading: the kept proofs of late requests first shared the limit of all relays. They stay until their round ends, so 128 MB of them would have made a validator behind for the whole settlement interval.

There are 26 new mutants. For one check, they and the four rewritten ones of S8 were compiled into one binary, as alternative expressions that an environment variable selects. The directed tests caught all but `s8-slow-vote`, which got a test and then failed it.
That a piece sets no arrival has no mutant, because no piece reaches the replica.

## The history checkers

A client sees two differences: a lone bank's receipt can be a batch's, and a request without proofs can get `missing_proof`. All checkers already verified such receipts.
The black-box check now relays too. The code is systematic, so it needs no encoder: it cuts the payload, and makes the other pieces invalid or inconsistent. It requires that no valid member is called invalid, and that no request with proofs gets `missing_proof`.
