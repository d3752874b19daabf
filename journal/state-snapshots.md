# State snapshots

## Problem

An empty validator replayed every record before it voted: 57 s after one month of 600 banks at an 80 ms round trip, which extrapolates to an hour after five years. All
that time it was one of the 10 faults. A state has 0.28 MB at any age, but a header did not commit to its registrations, so nobody could check one.

The replay had a second weakness. It trusted certificates alone, so whoever held a quorum of retired keys and one peer connection could give an empty validator a false history.

## The commitment

A header of rules version 3 has the hash of the whole state. Configurations and registration tables cache their hashes, and the balances' hash was computed anyway, so a
round hashes one table only if a bank registered in it. The state contains its own record's hash, which the header cannot cover, so `check_header` compares that separately.
A test flips two bits of every byte of a state in which each field has a value.

On a busy machine, the fastest of 101 computations of a record of 600 submissions took 1.30 ms under rules version 2 and 1.35 ms under version 3. With one registration
it took 1.32 and 1.45 ms. With 12,000 banks the noise was larger than the difference: the medians were 75 and 76 ms.

Committing to the previous round's state would take even that off the path to finality. We did not build it: every reader would need two headers for one state.

## Whose word counts

| Option | Why not, or why |
| --- | --- |
| A height and a hash in the validator's configuration | The operator needs a trusted source and a step by hand, at the moment when a disk has failed. |
| Follow every configuration change, as clients do | The first design. Each change costs 42 signatures and a whole configuration, which we estimated at 3 ms with 600 banks. Five years of daily changes would take 5 s. Not built. |
| Follow only the changes of the validator set, from their edits alone | A peer could omit some, and compose a set that never existed. Not built. |
| **Follow only those changes, each with its parent configuration** | The operators' approvals cover the parent's hash, and the parent must have the validators that are already known. The server finds each one by binary search. |

That shows who was appointed, but not that they still are. The design therefore had f + 1 validators name the header in their recovery answers, which are bound to the boot id.
That does not stop retired keys: any one peer knows the boot id, and answers may be relayed. A link does not help either, because whoever holds a key can connect from anywhere.
What the thief of a key lacks is the validator's address, and a validator sends only on connections that it has dialled. So each peer gets its own unpredictable challenge.

The replies must name the record. We first considered replies that only confirm the validator set, but a correct validator that is itself empty would confirm the genesis.
They list eight records, so that f + 1 agree while rounds pass. A replayed snapshot is then at most eight rounds older than a correct validator's ledger. If that
validator lags, the adopted state is old but true, and recovery still needs a quorum's answers before the first vote or read.

A reply is also empty unless the peer holds the requester's own last record. Otherwise a validator with the original history would adopt the state of a restored quorum's
fork, and rule R10 would never show the conflict. Rules R4, R8 and R9 are unchanged, and see an adopted state as many applied records.

## The replay must wait, but not for ever

While a validator seeks a state, three other paths accept a certificate alone: fetched records, a decision in the first open round, and the answers that end recovery. The
directed attack in the simulator tries all three, and each has its own rule removal. A recovering validator judges by its clock that it is distant, because the attacker can be the
first peer to send a heartbeat.

The replay cannot be removed. A ledger of rules version 2 has no verifiable state, and after a quorum has lost its disks only f validators hold the history. So it follows
when a quorum offers no state, which takes one round trip, or after a timeout. In that case retired keys are as dangerous as in release 0.2.

A review of the first version found that liars could cause that timeout, with snapshots whose 65,536 keys take long to reject. An attempt now outlasts its pending checks. It also found
that requests for snapshots were limited only like small ones.

## The skipped rounds

| Option | Why not, or why |
| --- | --- |
| Replay from the genesis in the background | Nothing can be served or trusted until the replay meets the adopted state. |
| Fetch in the node's repairer, which already follows hashes | The simulator could not run it. |
| **Fetch newest first in the replica, and check on a reader thread** | Each page is authentic as it arrives, and recent rounds come first. |

A page carries its configurations, because a hash does not cover the certificate that clients get with a record.

The design answered `not_found` for a missing round. For an inclusion proof that code means "final without this transaction", and a list of configurations with a gap is wrong too.
Both are now `recovering`, and a resent submission gets `outcome_unknown`. The transactions of the validator's two formerly open rounds stay on its disk until their records
arrive, since they may be among the last copies of saved proofs.

Backfill is unchanged, and starts once the records are complete. So `backfilled_round` keeps its meaning, and retired validators stay peers until their history is copied.

## States for audits

Writing a state into the log at the end of each period would cover only rounds that a validator applied itself under this release. One background thread instead replays the
stored records and writes a file per period. That also covers the directories of 0.1 and 0.2, skipped rounds and damage, and it recomputes every record that was fetched by hash.
It costs a second computation of each record, at a low priority. For rounds of rules versions 1 and 2, a client takes the hash from f + 1 validators.

## Measurements

[The entry of release 0.3](performance-0.3.md#an-empty-validator) has the figures and the method. The comparison is the same program with `max_replay_round_count` at its
maximum, in alternating runs. Its 39 s are less than the 57 s of release 0.2, which were measured on fewer cores and with submissions, whose entries are longer.

The 0.56 s are seven round trips. We expect TCP's slow start, which the test lacks, to add about five with 600 banks and eight with 12,000. On loopback, the records of
263,000 empty rounds arrived within 36 s.

Two of the first 12 rule removals went undetected. The attacker's heartbeats announced distant rounds, so rule R9 already kept the recovery from ending; and no liar
was ever the only source of a page. Each now has a directed test. A test of slow checks first failed because the simulator's slow disks delayed only writes.

## Limits

- A snapshot has one whole configuration for each change of the validator set: 50 KB with 600 banks, and 1 MB with 12,000. Beyond a message's 256 MiB, the validator replays.
- An empty validator must reach one genesis validator, or have `bootstrap_peers`.
- A validator that is cut off without a restart still accepts a decision for its next round from the validators that it knows.
- The history arrives one page of about 1 MiB per round trip and write. We did not pipeline it, because no vote waits for it.
