# Round timelines

## Problem

Nothing explained a slow round. With three of seven validators answering 0.8 s late, a receipt took 3.2 s and `status` said `Healthy`. A bank that reached four of seven delayed a record by 15 s, and nothing named it.
A run with 100 validators waited 60 s on idle machines, and no log said for whom. Records have no time of finality, so no service level could be reported either.

The hard part is blame. Up to f validators lie, clocks differ by up to 2 s, and the protocol lets banks and faulty validators delay a correct one.

## Recording

| Option | Result |
| --- | --- |
| An effect for each change of phase | Rejected. The replica's time is that of its latest input's arrival, so it misses queues and pauses. Every rule would also get a line that no rule needs. |
| Put the times into the record | Rejected. They differ between validators, and agreement would depend on them. |
| The host polls the replica after each batch of effects, with its real time | Chosen. The recorder only reads. A poll that comes 200 ms after the requested wake-up is a stall, which detects a pause with no watchdog. |

Each interval is charged to the wait that held at its start, so the waits add up to the report delay. A wait counts as `disk` only while an own signature or the record is held back. "A write is in progress" would be
nearly always true in a burst.

The files are overwritten in place by their own thread. A `fsync`, a truncation and a rename each force a write on ext4, behind which the log's `fsync` could wait. The last 64 rounds are served from memory, because a hung
disk is what the timeline must show.

## Blame

A statement about another validator counts as far as f + 1 timelines make it, so one correct observer has measured it. That is not enough: liars must also be unable to make a correct validator late in fact.

| Measurement | Result |
| --- | --- |
| Times after the deadline | Rejected. One observer with an early clock and f liars would blame everybody. Each delay is measured from the later of the observer's own step and its (f + 1)th fastest peer. |
| Times after the quorum's arrival | Rejected. With f + 1 slow validators, the quorum includes one, and nobody is late. |
| The announcement that the record is stored | Rejected. Liars can withhold the content from a correct validator, which then needs a `request_timeout` for each of them. |
| The manifest and `Notarize` | Rejected. Both wait for ids that liars can withhold. |
| The forwarded finality certificate, and `Finalize` | Kept. The observer has itself forwarded the certificate that enables each, so no liar can delay them. `Finalize` shows a slow disk. |
| The round trip | Kept. With f + 1 slow links the quorum waits for one, and the forwarded certificates then arrive together. |
| A validator's own waits | Kept, against itself only. When five of seven are paused, fewer than f + 1 observers remain, and only this names them. |
| Latency of votes | Rejected for that of acks. A bank can lengthen its votes with a notice, and so could accuse a validator. |
| Which votes the admission certificates lack | Rejected. It accuses distant validators, and banks choose the votes. |
| Validators probe each other's API | Not built. Their firewalls need not allow it. The client and Prometheus measure it instead, so a slow proxy shows only while it lasts. |

The simulator runs its random scenarios without faults of correct machines, with all the adversary's behaviours and faulty banks, and replaces each Byzantine validator's timeline with one that accuses everybody else.

| Design | Seeds in which a correct validator was named |
| --- | --- |
| A late `Closed` is excused by a bank's signature on a transaction that the record lacks | 110 of 500 |
| A late `Closed` is excused by the validator's own claim, and listed as `held` | 2 of 500 |
| A wait for a missing benchmark is no longer charged to the verifiers | 0 of 500, and 10 of the next 9,500 |
| A proposal is due only once all manifests are equal, and its content's fetch is not measured | 0 of 5,000, which include 7 of those 10 |

The last 4,500 of those seeds have 19,218 rounds. In 4,323 the report names a liar as late, and in 8,489 it has a liar's conflicting signatures.

The first design was the wrong guess. It kept each open vote's signed header, so that a liar could not invent a bank. But a notice holds a validator for 2 s and has no signature, and a bank can hold one validator with a
transaction that is recorded later. A held validator and a liar that delays only its `Closed` send the same messages, so no rule separates them. The report therefore has a third list, and the signatures and their look-ups went.

Adding processors and the submitter timeout to the scenarios changed their draws, and 2 of the 4,500 seeds then named a correct validator. Both faults were in rules that those changes had not touched, and reading the code showed a third.

| Fault | Named as | Fix |
| --- | --- | --- |
| Liars announced the record in a heartbeat and retracted it. The timeline kept the first announcement and the reporter the last, so the timeline saw a quorum and inferred that the second verifier was the remaining wait. | `slow_verifier`, 1,153 ms | The timeline asks the reporter whether a verifier blocks the report. |
| A clock was 100 ms behind its peers', and banks kept that validator from closing for 137 ms: 87 ms of uploads, and 50 ms for verifying them. Only the uploads counted toward the 100 ms that excuse a missing `Closed`. | `late_messages` | Verdicts before the closing count too, if there was any wait for a bank. |
| A delayed fetch was charged to the verifiers while they worked on the next round's proofs. No seed had shown it. | `slow_verifier` | Only jobs up to the final round count. |

Each has a directed test, because a seed's scenario changes with the generator. Counting verdicts without any wait for a bank was rejected: it would list a validator with slow verifiers as held.

A paused liar at first escaped too. It became suspected 750 ms after the deadline, which ended the recording when its certificate was only 450 ms late. A recording now continues for 1 s after the report for such a peer.

## Conflicting signatures

A validator that equivocates sends each peer one claim, so claims in forwarded certificates and proposals are compared too. A signature covers the configuration's hash and the round, so two of them and the key are complete evidence,
with no chain of configurations. Messages that arrive after a round is final are not checked, so their conflicts are missed.

## Cost

The recording took 0.18% of the validators' CPU time in a burst: 42 of 23,074 samples of `perf record --call-graph dwarf` had one of its functions on the stack, including the writer thread's. That is 3% of the consensus thread.
The count omits one inlined map removal for each response. It was one run of `zkpot-bench run` with 7 validators and 2,000 banks that arrived within 9 s, all on three overloaded cores. The proofs were the cheapest possible,
linear models on 64 rows, so real ones lower the share. It has not been measured with 100 validators, where comparing the forwarded certificates adds about 20,000 map look-ups to a round.

A timeline of 7 validators has 0.8 KB. With 12,000 members and 7 validators, two of them of release 0.4.2, `ledger timeline` took 0.18 s, and 2.7 s while one validator was paused.

## With batches and relays

These runs had seven validator processes at a 100 ms round trip, and a processor that relayed about nine tenths of the proofs. All but the last two rows are `workloads/timeline-causes.toml`.

| Fault | The timeline's cause | Delay |
| --- | --- | --- |
| A proposer that equivocates | `invalid_proposal`, with its name | 1.9 s |
| One validator's links are 0.8 s slower | `slow_link`, with its name | 0.7 s |
| One validator gets 1% of a core | `paused`, with its name | 0.7 s |
| Five validators are paused until 4 s after the deadline | `paused`, with all five names | 4.0 s |
| The same workload with only a `stalling_bank` | `bank`, with one bank's name | 12.0 s |
| A hung `fsync`, in the test `names_a_slow_disk`, which has no relay | `slow_disk`, with its name | |

In an earlier order of these faults, the liar came in the round after its own quota. That round was reported in 0.35 s, and had no cause.

The recording again took 0.18% of the validators' CPU time: 16 of 8,785 samples, in a burst of 800 of the cheapest proofs within 7 s, of which 80% were in batches and 30% relayed.
