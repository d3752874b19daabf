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
