# Voting before the admissions are fetched

## Problem

A validator that returned in mid-round signed nothing until it held every admission in a quorum's recovery answers. In release 0.4.2 that took 26 s for 24,000 admissions and 97 s for 96,000,
at a round trip of 250 ms. If another validator failed meanwhile, there was no quorum: 428 of 500 banks lost the round in the first case, and all in the second.

A [faster fetcher](fetcher.md) alone is not enough. With 100 validators a lone bank's certificate has 67 signatures, so 24,000 of them are 1.6 million verifications, whatever the link does.

## What each signature needs

| Signature | Depends on | Waits for the answers' admissions |
| --- | --- | --- |
| vote | the previous record, the benchmark, the own journal's limits | no |
| ack | the admission itself, which comes with the request; whether a manifest was signed, which the answers return | no |
| `Closed` | the own on-time requests and votes | no |
| ballot | the own earlier ballots and the certificates, which the answers return | no |
| new manifest | every ack that the validator has given | **yes** |

With its disk intact, a validator has all its acks in its journal. It needs the answers' admissions only if it has lost or rolled back its disk, which it cannot always tell. An ack is a promise about the manifest
and about nothing else, so only the manifest has to wait. It waits beyond T + S too, as the whole recovery did before.

A faulty peer gains nothing: an answer with false ids now counts for the first stage, but an empty answer always did. It does not count for the second, so the validator goes on asking until a quorum's answers are complete.

## Options

| Option | Result |
| --- | --- |
| Wait, but fetch faster | The admissions take 4.0 s for 96,000 with four validators, and grow with the round and the committee. |
| **Only a new manifest waits** | It votes after 1.1 s at both sizes: a handshake and two round trips. |
| Also hold back `Closed` | Peers wait for the `Closed` of every unsuspected validator, up to T + S. Sending it costs at most one view, if the validator is the proposer and has no manifest yet. |
| Let a restored validator vote early too | Once its guard is satisfied it answers others, and its host stops treating the directory as a copy. Its answers would then hide the admissions that it has yet to fetch. So it needs f + 1 complete answers, as before. |
| Do not wait for the candidate's content either | It exists only between the notarization and finality, and keeps a notarized record available. Not worth a special case. |

`/ready` still waits for the admissions and their proofs, because an operator replaces the next disk when it answers.

## Checks

`recovery_model.rs` explores every schedule of four validators and one transaction: with one disk loss at any time, with any number of losses in turn after the receipt, and with a liar beside one validator that restarts.
It finds a lost receipt if the manifest does not wait, or if `/ready` does not, and a contradicted manifest if anything is signed before the answers count. The simulator has four scenarios in `early_votes.rs`,
and the mutants `r4-early-manifest` and `r8-early-restored-votes`.

## Wrong guesses

- We expected the existing tests to pass unchanged. Four failed, because they took the end of `recovering` to mean that the admissions are held. One of them wipes each validator as soon as the previous one has recovered, and lost a receipt:
  during round 1 an empty directory counts as original. They now wait for `Status::is_fetching_admissions` as well, which is the moment that they meant.
- Recovery asked again for every incomplete answer, every few seconds. In a burst each new answer lists more ids, and replaced the one whose fetch was under way. It now asks again only while no admission arrives.

## Measurements

Four validator processes and the load share four cores, with a round trip of 250 ms between the validators. One is down while 12,000 banks register, and returns 12 s before the deadline. Another is killed 2 s later,
and then 500 more banks register. Times count from the start of the process.

| Admissions | Votes | Holds the admissions | Holds their transactions | Of the 500 banks, lost | Release 0.4.2: votes; lost |
| --- | --- | --- | --- | --- | --- |
| 24,000 | 1.05 s | not measured | not measured | 0 | 26 s; 428 |
| 96,000 | 1.06 s | 4.0 s | 11.0 s | 0 | 97 s; 500 |

Each row is one run, on a machine that was busy with other work. The figures of release 0.4.2 are from an earlier run of the same load on nine cores. Our own run of it shared its cores with tests,
reached only 14,900 admissions, voted after 16.6 s and lost 367 banks. The runs were not repeated alternately, and no run had 100 validators or batches.

In an earlier form of `workloads/returning-quorum.toml`, which selected the failing validators at random, no on-time submission was missing, and the receipt's p99 was 1.03 s against a limit of 1.00 s.
