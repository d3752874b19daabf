# The warnings of the operator's manual and the security model

A warning that describes a wrong result, a loss or a leak under default settings is a fault, unless it needs more than the consortium's fault model allows: 10 faulty validators of 31, and any
number of faulty banks. We reread both pages of release 0.2 by that standard.

## Fixed

| Warning | Decision |
| --- | --- |
| Empty validators finalize old rounds again if the ledger is under a day old. | They [wait at any age](restored-quorums.md). |
| A validator with an old directory catches up before it signs. | That was false for a quorum, and is now true but for the listed cases. |
| A scrub finds damage that nobody reads. | A pass wrapped around at the current last round, so each new round displaced an old one. It now wraps at the last round of its start. A read of a recorded transaction that the index lacks also starts a repair. |
| A Byzantine gateway can record a refused or late submission, or delay a round by half its length. | Validators no longer relay submissions. |
| A rotated key gets `unknown_bank` for a recorded submission. | No error of the API now proves a transaction invalid. The old key still loses access, which is the purpose of rotating it. |

## Beyond the fault model

| Warning | What it needs |
| --- | --- |
| 11 Byzantine validators can fork the ledger; lost disks count as faults; rebuild few validators at once. | More than 10 faults. |
| Restoring from an export loses later rounds, registrations and holdouts, and payouts need the old chain. | The loss of every copy. |
| Some rollbacks are not detected. | A quorum that has forgotten a round. |
| Two processes with one key act as a faulty validator. | It is one of the 10 faults, and `status` fails. |
| Retired keys can show false records. | A quorum of stolen keys. |
| 21 operators can approve a harmful change; the genesis must come from a trusted source. | They define the consortium. |
| A round closes early if clocks are ahead. | Wrong clocks on 11 or more validators. Banks get an explicit refusal. |
| Disks must honour `fsync`; the cryptography is not post-quantum, and its argument is not machine-checked. | A broken assumption. |
| The prover is not constant-time; a model file has the weights; a reader of a verifier's memory can forge proofs for it. | Access to a bank's machine, or to more than 10 validators' machines. |
| A curator can leak, reuse or withhold rows. | A faulty curator, who is trusted with the rows by design. |

## Not under default settings

| Warning | Setting |
| --- | --- |
| An eavesdropper can get a refused submission recorded, and quotas hold per connection. | A plaintext API, which is the default only for an HTTP address on loopback. |
| Requests are stamped when they are read. | Another system than Linux, which validators require. |
| Empty validators continue without a check. | `allow_late_start`. The manual now names the one-time confirmation for real ledgers. |

## No wrong result, loss or leak

| Warning | Why |
| --- | --- |
| Without 21 validators nothing is saved; reads can be stale; deadlines are not extended. | The promises say so. |
| Byzantine validators, notices, floods, busy machines and slow clocks delay records or receipts. | They cost time. |
| A submission can miss its round because of a quota, a limit, a backlog or the bank's own network; an outcome can be `unknown`. | The bank gets no receipt, so nothing that was saved is lost. |
| A failed write, some damage to the index, or a disagreement of the verifiers stops a validator or its reports. | It stops instead of answering wrongly, and its peers hold the data. |
| An older release may refuse a newer data directory. | It refuses explicitly, and an empty directory catches up. |
| A status is unsigned, and `/metrics` needs no certificate. | No read relies on a status, and the metrics name no bank. |
| Votes are checked with our own vector arithmetic. | It names a trusted component, which is compared with curve25519-dalek in tests. No wrong verdict is known. |
| A proof does not show who trained a model; banks can share models; a public benchmark can be memorized. | The proven score is true. Holdout rounds exist for consortia that want more. |
| Members see architectures, scores and released rows; whoever chooses rows learns a few predictions. | Ranking needs the scores, and proving needs the rows. Weights and training data stay secret. |
| The `Containerfile` and the dashboard's layout are untested; `cargo install --git` is slower. | They affect no result. |
