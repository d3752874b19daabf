# Warnings and limits in the manual

A warning does not fix a wrong result, a loss or a leak under default settings. This lists each one in release 0.2's README and its pages on governance,
curators, the ledger, auditing and keys, and what was decided.

| Page | Warning or limit | Decision |
| --- | --- | --- |
| README | Sizes of models and benchmarks | Kept: larger ones are refused. |
| | A dense burst queues, and a submission in the last 0.4 s can miss its round | Kept: it costs time, or gets no receipt. |
| | A bank can memorize a public benchmark | Kept: a genesis must ask for one with `evaluation = "public"`, and the demo uses holdouts. |
| | Not post-quantum, and no outside audit | Kept: beyond the fault model. |
| Governance | Each `genesis create` draws a new chain id | Kept: parties with different files cannot connect, and compare hashes first. |
| | A scheduled holdout without `schema_digest` is refused only at its release | Kept: the error is explicit, no row is sent, and nothing is paid. |
| | A receipt does not say whether a change was superseded | Kept: it promises inclusion only, and `--wait` reports the outcome. |
| | A quorum of retired keys can show another history | Kept: that is 21 faulty keys. Checkpoints cover it. |
| | A removed validator's banks have no delegate | Kept: it affects only the order of proposers. |
| Curator | Rows of an old schema are recognized only in files with the old columns | **Fixed** by [sampled rows](holdout-checks.md#near-copies). Known labels could decide rewards. |
| | Only repeated rows and small files are refused | **Fixed**: [files are compared with the benchmark](holdout-checks.md). |
| | Up to eight holdouts wait, and each gets a round | **Fixed**: they were used up even if no bank could be scored. |
| | Keep `curator.redb` | Narrowed: its loss no longer forgets released rows, and a lost `history/` is an error. Losing the whole state directory of a trusted party is beyond the fault model. |
| | Without a file the previous holdout stays, and then rounds pay nothing | Kept: its cut-off stays too, so no result is wrong, and two alerts fire. |
| | The curator is trusted to keep rows secret | Kept: beyond the fault model, since no ledger can see a leak. |
| Ledger | An overtaken or expired holdout leaves the queue | Kept: secret rows are announced again. Uploaded ones are public, and their file stays in `accepted/`. |
| | Version 1 lacks the cut-off hash and orders registrations otherwise | Kept: old rounds must replay, and a new genesis has the newest rules. |
| | Rewards are rounded down, and unfilled positions are not paid | Kept: the record shows the rest as `unallocated`. |
| | Numbers of members, sizes and names | Kept: larger ones are refused. |
| Auditor | A range export of 0.1 with an earlier registration is `incomplete` | **Fixed**: it opens, and lists the signatures that it lacks. |
| | A quorum of keys can sign a second history | Kept: beyond the fault model. |
| | An audit cannot show arrival times or secrecy | Kept: it claims neither. Late admission through a relay belongs to the admission protocol. |
| | Nothing signs an export's manifest | Kept: a changed one can only select other rounds, which are audited and named in the report. |
| | Payouts audit proofs only with `--export` or evidence | Kept: a certificate has at least 11 correct signers. |
| | Some reads only warn with under 11 answers | Kept: the record is certified, and stale reads are allowed. |
| | The explorer's validator health is unsigned | Kept: no amount depends on it. |
| Keys | Files are plain without a passphrase, and `key export-pem` writes a plain key | Kept: they have mode 0600, and a member's own disk is beyond the fault model. |
| | Encryption leaves old disk blocks, and a lost passphrase is final | Kept: both follow from an explicit choice, and no program can prevent them. |
| | A validator's key cannot be in a token, and only SoftHSM2 is tested | Kept: a failure to sign is an error. |

## The manual of release 0.3

The README and every page were read again at version 0.3.0. These are the warnings that are new, or whose decision changed. [Imports](import-refusals.md#the-manuals-warnings)
and [the operator's manual](manual-warnings.md) have the other earlier ones.

| Page | Warning or limit | Decision |
| --- | --- | --- |
| Models | A wrong order of unnamed columns cannot be detected | **Fixed** where [the labels or thresholds show it](import-refusals.md#columns-without-names). An order that predicts as well remains, and the report says that the order is assumed. |
| | An ONNX model's second class is positive | **Fixed**: an inverted one is refused until stated, like the other formats. |
| Tree models | A hash that matches no category is only listed | **Fixed**: it is [refused](import-refusals.md#one-unmatched-hash) if it may change over five predictions. |
| | Missing values, codes and classes are inferred from the rows | Kept: the file has no more, a doubtful case is refused, and Python reads the settings. |
| Curator | The comparison of predictions needs 20 positive rows | Narrowed: negated and swapped columns also show in the values and correlations. Labels of other rows in so small a file cannot be told from chance. |
| | A drifted, weak column can be negated or swapped; under a quarter of a file can be rounded known rows | Kept: tighter limits approach real drift, and the curator is trusted to supply right rows. |
| | An outage of all banks costs two holdouts | Kept: they were fixed before any record showed it, and no result is wrong. |
| Security | Only each curator's own history recognizes used rows, and `benchmark create --holdout` has none | Kept: it takes a trusted party that releases the same rows twice. Two curators must not share a source of files. |
| | Some restores are undetected, and receipts of open rounds can be lost in a disaster | Kept: more than 10 disks are rolled back. |
| | A Byzantine validator or bank can delay a record by the settlement interval, and empty a round under 15 s | Kept: it costs time, and no receipt is broken. |
| | A bank that crashes before its certificate, or whose submission outlasts the settlement interval, is not recorded | Kept: it has no receipt. |
| | A submission that is sent again under a retired key gets `unknown_bank`, even if it is recorded | Open: the bank's page says that `refused` means absent from the record. |
| Bank | A forest is held back, but never past the deadline | Kept: the [time of a late or very slow proof](submission-time.md) shows something of its size, but no weight or row. An agent proves a round ahead. |
| | Old submissions and models are pruned | Kept: receipts stay, and no round can admit those models. |
| API | Manifests, registrations and a schema's benchmark have no certificate | Kept: our clients need f + 1 equal answers. |
| | Evictions and quotas can close a connection; floods delay banks with the same address | Kept: it costs time or a receipt, and nothing saved. |
| Operator | A late launch or a long outage needs a confirmation; confirming an earlier round replaces records | Kept: the default waits, and only 11 operators can override it. |
| Python | Rows that the classifier refuses are not compared | Kept: it has no prediction for them, and one that refuses all is not imported. |
| Testing, performance, workloads | Gaps of the tests, and missed targets | Kept: they describe no result. |
