# Registrars, recovery keys and approvals on the ledger

## Problem

A trial of release 0.4.2 with 12,000 members showed that adding one bank, or replacing one stolen key, took 21 people and 44 commands, and 67 people with 100 validators.
Two changes that were being signed at once cancelled each other, because each named the whole configuration. One change held about 2,600 rotations, and a processor hosts 5,000 keys.
Each change copied, validated, hashed, stored and sent all banks. And a rotated key could still register a model for two rounds, which cost its bank 13 rounds.

[Ledger](../docs/ledger.md#configurations) has the resulting rules. This entry has the choices behind them.

## Where the members live

| Option | Result |
| --- | --- |
| A new configuration in every round, hashed as a Merkle tree | Written first, and dropped before it ran. An edit was cheap in the ledger, but every vote and receipt names the configuration's hash. A submitter would have needed record r − 2 before it could check a vote, an old receipt its round's configuration, and the store, the archive and the peers one transition for each round. |
| A separate table in the state, and no banks in a configuration | The cleanest, but it changes every user of a bank's id, and versions 1 to 3 need the old path anyway. |
| **The same `Configuration` value, whose hash omits the members** | Chosen. Votes keep their hash, transitions stay as rare as changes of rules, and the header commits to the members. The price is that two values can have one hash and different banks, so a client must know which round's members it holds. |

The first guess was that only the cost of hashing mattered. The cost of a *changing* hash was the larger one, and only a review from the client's side found it.

A genesis must commit to its banks, and release 0.4.2 must compute the same hash for the configuration that activates version 4. So both are hashed whole. Carrying that hash along with edited members would let a
decoded configuration claim any hash. Instead the first edit schedules one successor without edits, which anyone can derive.

The banks are a persistent tree with 16 children per node, and the indexes by key and name are `rpds` maps. `cargo run --release -p zkpot-ledger --example edit_costs` prints the least of nine runs, here in ms with 100 validators, on a busy Zen 4:

| | 600 banks | 12,000 | 30,000 |
| --- | --- | --- | --- |
| A record without entries, which hashes the balances | 0.03 | 0.19 | 0.41 |
| What one added bank adds to that | 0.05 | 0.05 | 0.05 |
| The same change under version 3, with the new indexes | 0.19 | 1.1 | 2.8 |
| A record that freezes 5,000 keys | | 3.2 | 3.3 |
| A record that replaces 5,000 keys | | 116 | 129 |

A rotation takes about 20 µs, because each member's edit is validated alone, with a copy of its leaf. Validating a transaction at once would be faster, but then one conflict would void 2,000 rotations.

## Who wins

| Question | Options | Choice |
| --- | --- | --- |
| Who sets the first recovery key? | the bank's key; only those above it | Not the bank's key. Its thief, or the processor that holds it, would lock the owner out. |
| Can a registrar replace a recovery key? | no, so that a bank can resist it; yes | Yes. With "no", both sides overwrite each other in every round, a stolen recovery key needs the operators, and undoing a theft needs the round of each edit in the state. With a strict order, a new registrar key can undo all that the old one did. |
| How are a thief's banks undone? | reuse their ids; bound them | Ids carry balances and history, so they are never reused. A registrar without a limit stops at half of the ids, and one edit discards its banks from an id on. |
| From when does a freeze count? | r + 2, like any edit; r + 1; r | From r. A thief's registration of the same round may be later than the freeze. Admission cannot know yet, so the record keeps the entries and voids them. |
| Does a rotation void the old key? | yes; no | No, or each routine rotation would lose two rounds. For a theft, the commands send a freeze too. |

Within a record, ids give no order that a sender controls. So freezes come first and are judged by the previous members: nothing can prevent one, and none hits a key that the same record sets.

## What approvals bind to

| Option | Result |
| --- | --- |
| The configuration, as for a change | Any other change voids them. |
| A counter of the operators' changes | A registrar no longer voids them, but an unrelated proposal does. |
| Nothing | Two proposals that each remove 10 of 31 validators would both apply. The checks of the running quorum and of the history probe the network, so the ledger cannot repeat them. |
| **The validators, but only if the edits concern them** | Chosen, with an expiry and a list of closed hashes against replays. Each approver's command repeats the checks, and the validators [confirm](#checks-at-the-time-of-application) them. |

Approvals are signatures, not just transactions of operators. So keys can stay offline, and a client checks a change of validators against the operators' keys, as before. The applied proposal is in the record's header,
because no single entry has all its approvals.

## Checks at the time of application

At first only the approvers' commands checked the running quorum and the history. But one faulty operator can withhold the last approval, or keep the signatures of a retracted proposal, for 30 days. It then sends them when they halt the ledger:
with one of four validators down, the removal of another leaves two of a quorum of three.

| Option | Result |
| --- | --- |
| A shorter expiry, and the last approver's check | Rejected. The last approver may be the faulty one, and 67 people need longer than validators stay up for certain. |
| f + 1 approvals within the last hour | Sound, but 34 operators would have to meet again after the quorum. |
| A validator votes for the last approval only if its own checks pass | Not built. Admission does not know which approval is the last, and a validator's links do not show a new validator. |
| **f + 1 confirmations in the applying record, which validators send by themselves** | Chosen. A confirmation is an `approvals` transaction, which a validator's key could already send, so no encoding changed. |

The validator runs the commands' own checks, as a client. That costs a change of validators one more round, and needs a path from each validator to the others' APIs. Where there is none, f + 1 operators approve again within one round.
Confirmations of different records do not add up, because the state would have to store their rounds. So each record starts a new check, even if the last one is still waiting for a silent validator.

## Faults found afterwards

- Admission ran each freeze. A refused transaction uses none of its sender's limit, so a few bytes could cost 24 ms again and again. Admission now only authorizes freezes, in 0.015 ms, and a proposal has at most 16 edits that scan all banks.
- A header with a proposal of 128 KiB, and an entry of the same length, made an inclusion proof longer than a response may be. A proposal that reaches the header now has at most 48 KiB of edits.
- [A trial with stolen keys](independent-trial-membership.md) replayed a signed freeze after the bank had unfrozen its key. The request named only the bank's key, on the wrong guess that every request replaces it. It now names a counter in the bank's entry.
  A list of used hashes would have let one recovery key grow the state.
- In the same trial, a member blocked a proposal by giving its own bank a key that the proposal names. A proof of possession would need each bank's signature in a registrar's file. Reserving the keys of open proposals would let one faulty operator
  block a registrar's rotations. So a proposal evicts a later claimant when it applies, and the repair of a registrar evicts an earlier one explicitly.
- Backfill and the fork check hashed each stored configuration whole, so they refused every successor. Five existing tests caught it, after the change had been merged.

## On real processes

`workloads/membership.toml` has 12,000 banks and 200 rounds of 4 s. Seven validators and the load generator shared a few cores of a busy host, and two validators at a time were killed, paused or wiped, in 132 of the rounds.
Few banks submit, because proofs for all would be 2.4 million. The second run had a later build with relays, and `--set submitting_banks=200 --set benchmark_rows=128`, which saturated four cores at a load average of 140 to 370.

| | 100 submitting banks, three cores | 200, four cores |
| --- | --- | --- |
| Banks added | 5 in each round; a client found each in force two rounds later | the same workload, whose checks passed |
| Two proposals | open from round 1, with approvals spread up to round 198; applied in rounds 198 and 200 | not inspected beyond those checks |
| 5,000 keys | frozen and replaced in round 100, while two validators were down; the new keys submitted in round 102 | not inspected beyond those checks |
| Submissions | 20,000 of 20,000 saved and recorded; no violation | 40,000 of 40,000; no violation |
| Receipts | median 24 ms, p99 245 ms; 1.07 s at most, in round 102, in which the 50 submitting banks with new keys connected anew | median 23 ms, p99 671 ms, 1.98 s at most; 85% of the slowest 1% were in rounds 3 and 4 |
| A wiped validator caught up | in 0.8 s | in 0.8 s |

| Target | Result |
| --- | --- |
| 200 rounds of edits beside two open proposals, and no missed round | Met for the 200 banks that submitted. Not run with all 12,000 submitting. |
| 5,000 keys replaced within four rounds | Met: two rounds. |
| An edit costs in proportion to the edit | Met: [534 bytes with 12,000 banks, and 532 with 65,536](following-edits.md#measurements). |
| An empty validator starts as fast after 10,000 edits as after ten | Met: 0.62 against 0.87 s. |
| So does a new client | **Missed**: 0.21 against 0.08 s. It downloads and indexes each bank that differs from the genesis. After the second run's 6,000 changed banks, `ledger show` took 0.21 to 0.22 s, of which 0.13 to 0.15 were CPU time. |
| The checks protect the ledger when a proposal applies | Met by [confirmations](#checks-at-the-time-of-application). |
| Another author has tried each stolen key | Met. [The second trial](independent-trial-membership.md#the-second-trial) found one more fault, which is fixed. |
