# Admission by one route, and sealing within a fixed interval

## Problem

In release 0.2 a bank collected votes itself, but every validator also kept its request as a standby and could relay it. Relaying
needed tokens, boot ids, declines, polls, and a sealing rule that detected progress. It caused three faults. One Byzantine validator
could record a refused or late submission, delay a 600 s round by 60 s, and with 4 s rounds cost half of the on-time submissions.

## Decision

Only the bank collects signatures, and each request is signed for one validator. A validator closes a round once each of its votes
has an admission, was withdrawn, or is 5 s old. Nothing waits beyond T + S. The three faults then have no mechanism left to use.

The price is three guarantees, which the changelog lists. In particular, validators no longer finish the submission of a crashed bank.

## Where the first design was wrong

| The design said | What went wrong | Now |
| --- | --- | --- |
| A vote holds the round open until its bank gives it up, or for 5 s. | A correct bank that straddles the deadline can get at most f votes while f validators are silent. It cannot know that the silent ones will not vote, so it never gives up, and every such round waits. The exhaustive model found this. | The bank withdraws as soon as votes and `late` answers are a quorum with at most f votes. It may still succeed afterwards, but nobody waits for it. |
| One message gives an attempt up. | A faulty validator could pass that message on, and cancel votes that the bank had obtained later. | Renewals and withdrawals are signed for one validator. |
| A vote is 5 s old after 5 s. | With one slow disk or verifier in an exact quorum, the fast validators' votes expired before the last vote existed. | The timeout starts when the vote is sent, and a waiting bank renews its votes. |
| An admission ends the requests that wait for a verdict. | Faulty validators can complete a certificate from disclosed witnesses. The bank then had neither the vote nor the certificate. The model found this too. | Such a request is answered with the certificate, unless the admission came on the same stream. |
| `Closed` follows a list of announced ids. | That is 384 KB to each peer at 12,000 banks. | It follows the hash of the admitted ids, and the list is fetched only if the hashes differ. |

## Checks whose bound changed

Two scenario tests had bounds that came from progress detection. Both now use S, which is the new promise.

| Scenario | Before | Now |
| --- | --- | --- |
| The first proposers send only heartbeats | 2.1 s | S + 100 ms |
| Two validators never receive each other's `Closed`, although they do receive heartbeats | 3 s | S + 1 s |

Neither is a crash: a crashed or cut-off validator is suspected, and nobody waits for it. We believed that a shorter wait for a validator that sends heartbeats
would lose the submissions in the backlog of a correct but slow one. [It need not](exhaustive-announcements.md), and the first bound is now 300 ms.

## Timers

A condition used to request a wake-up as a side effect of being evaluated. Each timer now has a name in one enum, and is set by a statement
of its own. The sealer is one state enum with one `match`, in place of a phase derived from 13 fields.

## Tests of the three faults

| Fault | Tests |
| --- | --- |
| A refused or late submission is recorded | `ten_byzantine_validators_cannot_record_a_refused_submission`, `a_request_for_another_validator_gets_no_vote`, `f_faulty_validators_get_no_late_submission_a_vote` |
| One validator delays a round by 60 s | `a_faulty_validator_alone_delays_a_round_by_one_retry_interval`, `a_faulty_validator_and_bank_delay_a_round_by_the_settlement_interval_and_no_longer` |
| Short rounds lose submissions | `a_faulty_validator_costs_no_submission_in_short_rounds`, and `workloads/byzantine-short-rounds.toml` |

## Size

The aim was less code than in release 0.2. The protocol is 11% shorter, but **with its connections the total is 5% longer**. These are lines without tests.

| Part | Files | 0.2 | 0.3 |
| --- | --- | --- | --- |
| The validator's rules | the core's `round/admission`, `round/sealing.rs`, `requests.rs`, `refusal.rs` | 2,321 | 1,316 |
| Checks and routing | the core's `checker`, `round/mod.rs` | 990 | 962 |
| Messages | the ledger's `attempt.rs`, `direct.rs`, `admission.rs` | 242 | 499 |
| The bank's rules | `zkpot-submission`, formerly the client's `admission`, and its `submit` | 1,725 | 1,904 |
| **Protocol** | | **5,278** | **4,681** |
| The validator's connections | the node's `arrival`, `requests.rs`, `api/admission.rs`, `api/stream.rs`, `workers/signatures.rs` | 811 | 1,188 |
| The bank's connections | the client's `connection`, `endpoint/direct.rs` | 848 | 1,409 |
| **All** | | **6,937** | **7,278** |

Streams were added beside HTTP, which the upgrade from 0.2 still needs.

A last check of the core's imports found two cycles: admission with sealing, and nine files around `storage.rs`. The sealer now gets its two inputs as arguments, and reads have their own file.
