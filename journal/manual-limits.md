# Warnings and limits in the README and five pages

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
