# Sealing

## Problem

A round must close soon after its deadline, but not before the attempts that arrived on time have their receipts. Closing is
also where the data is largest: at 12,000 banks a list of ids has 384 KB, and every validator has one.

Times marked *virtual* come from the cluster in `crates/zkpot-consensus/tests/scenarios` (constant link delay, 2 ms per
write, 5 ms per verification, no CPU time). Each alternative was a temporary patch of one rule.

## When to close

A fixed delay after the deadline is either too long for an idle round or too short for a backlog. So each validator sends
`Closed` when the attempts that it knows of have ended, and seals when its unsuspected peers have too.

**What "ended" means.** The first design waited for the gateway's receipts. But `Closed` follows the gateway's admissions
on the same connection, and peers wait for it before they seal, so they ack in any case. Waiting only for the certificate
saves a round trip.

| One attempt 1 ms before the deadline, 80 ms round trip | Deadline to report (virtual) |
| --- | --- |
| `Closed` after the receipt | 418 ms |
| `Closed` after the certificate | 338 ms |

**Attempts that were given up.** A validator cannot see that another gateway has refused an attempt. The first design sent an
"abandoned" message per attempt, and otherwise waited for that gateway's `Closed`. The message is lost in exactly the
situation that causes refusals, a partition. Two gateways that each saw the other's refused attempt then wait for each other until the drain timeout.

`Drained` replaces it: "my own attempts have ended". It depends on nobody else, so there is no cycle. It is one message per round,
is repeated like `Closed`, and is not sent at all when `Closed` can be.

| Two attempts refused on a minority side, healed before the deadline, 80 ms round trip | Deadline to report (virtual) |
| --- | --- |
| wait for `Closed` | 10,250 ms |
| wait for `Drained` | 290 ms |

**Rejected: a shorter wait for a silent gateway.** A Byzantine gateway that keeps sending heartbeats can hold an attempt
open until the drain timeout, a tenth of the round. Giving up once the own verification queue is empty would shorten that.
But f Byzantine and f + 1 fast validators are a quorum of `Closed`, and could then seal while an honest attempt still needs the
slower f. A late record costs less than a missing submission, so the long timeout stays.

## What a manifest carries

| Option | Bytes that a validator sends for manifests, 31 validators and 12,000 ids |
| --- | --- |
| the ids, to every peer | 30 × 384 KB = 11.5 MB (computed) |
| **the hash; the ids on request** | 30 × 116 B = 3.5 KB (computed) |

Because each validator waits for all unsuspected gateways, manifests differ only if a gateway failed in the middle of a
broadcast. The differing set then costs one round trip for its ids, and one for any missing admissions. The first design's
proposal, an id list with a bitmap per manifest, became unnecessary: a proposal is the signed hashes alone.

Measured bytes of all messages that one validator sends from the deadline to the report: 4.6 KB with 4 validators and 12,000
transactions, 152 KB with 31 and 600, and 1.4 MB with 100 and 40. Forwarded certificates are most of it.

The same store of id sets serves proposals, recovery answers and the inventory that a returning peer gets, so fetching
is written once. Its first version rotated over a set's sources with a doubling interval, and started again at the first source
after each reply. Faulty validators that claimed the same hash could make each chunk of 256 admissions wait for many
seconds. It now asks the proposer first, keeps a source that delivers, and doubles only after all sources have failed.
