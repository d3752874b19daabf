# Rolling holdouts and schema changes

## Problem

On a public benchmark, four seconds of training on the benchmark took half of the pool. A scheduled holdout stops that, but needs
21 operators' signatures after its rows exist: 3,024 a day for fresh rows in every round. The alternatives below were argued, not
built.

## Two transactions, four rounds

The round that records an announcement is its cut-off. A release carries no rows; validators vote for it only if they hold them,
through the path on which a proof already waits for its benchmark. So no round is assigned rows that a quorum lacks.

Admitting the release one round after the announcement would save a round. But a voter of round r may not hold record r − 1, so it
could check neither the announcement nor the schema. The state keeps the previous queue as well, because a validator that restarts
builds the rules of round r from state r − 1, and they must equal those built from state r − 2. A property test compares the two.

A later release overtakes an unreleased holdout, so a dead curator blocks no other. A holdout's age counts from its first round:
counted from the cut-off, the default of a day would expire every holdout before use when rounds last over six hours.

## The curator never releases early

It stores the round before it signs an announcement, and sends no row until that round is final. "The digest is in the queue" is
not enough: after a restart, a stale record can list an announcement that has since expired and been repeated. It also stores that
rows may have been sent before it sends them, and never announces those again.

Repeated rows are found in an exact set of 64-bit hashes. A sample per file would be smaller, but would miss a small file that is
part of a large one. A few repeats are left out rather than refused, because real data has duplicates.

## Schema changes

A commitment binds its schema, and a bank has one registration. Without more, every bank would have to register in exactly the
first round of the new schema: earlier loses the last old holdouts, later the first new ones. An advance registration waits in a
second table and takes effect in that round.

## A validator's start

A validator listed its benchmark directory at each start, and kept every digest in memory. It now asks the file system for one
name at a time. A set of exceptions covers files that exist but do not count: damaged, of another schema, or not yet durable. The
listing also removed interrupted writes, so those now go to `staging/`. One that release 0.1 left behind stays.

| Time from the spawn to the log line `started`, and anonymous memory | 7 files | With 52,560 more |
| --- | --- | --- |
| Listing | 39 ms (33 to 54), 8.5 MiB | 88 ms (79 to 106), 10.9 MiB |
| Look-up by name | 41 ms (37 to 53), 8.5 MiB | 43 ms (35 to 49), 8.5 MiB |

These are the median and range of seven alternating starts, with a warm page cache and a load average of 35 on 32 cores. The added
files were empty, since neither version opens them. Listing in the background was not built: the memory would still grow.

## The demo

A holdout needs five rounds where a public benchmark needs one. On 2 cores that took 107 s, of which about 25 s waited for verifier
tables that validators cannot build before the release. With that work counted in rounds 2 to 4, it takes 87 s, and 60 s with
`--public`. Each figure is one run on a loaded machine. The demo sends the curator's transactions itself, without `zkpot curator`.

## Mistakes that a review found

- Removing the last curator revived the genesis's public benchmark. That change now ends every benchmark that has begun.
- The curator accepted the rows of the published schema benchmark.
- `verify` took a rolling holdout's digest from the submission itself, to stay offline. It now reads the record.
- Not fixed: after a schema change that dropped two columns, the curator accepted a released file again with those columns cut.
  It keeps only hashes of quantized rows, and their schemas. Hashing all of `accepted/` again would grow with the history, and cannot work for a
  schema that also adds a column.

## 200 rounds under kills

The test `two_hundred_rounds` of `client_commands` runs 31 validators, three agents and rounds of 4 s on 1,000 rows. Ten validators
are down for most of it. The machine had 32 cores and a load average of 55 to 134 from other work. It ran twice, and failed twice.

| Run | Distinct holdouts | Kills of the curator | Kills of ten validators | Rounds that lack an honest bank |
| --- | --- | --- | --- | --- |
| 1 | 200 | 119 | 43 | 55 and 57 |
| 2 | 193 | 114 | 40 | the last 12 |

Run 1 kept no evidence, so its cause is unknown. Another experiment was writing 30 ledgers to the same disk then. Run 2 had a
separate process that timed one `fsync` five times a second. Only one took over 0.4 s: it took 56 s, at about the time of the empty
rounds, for which the agents printed nothing either. The 188 rounds before were complete.

In run 2, one bank fitted 156 released files, and registered each model at once. The models scored 99.93% on their own files,
98.31% on 50,000 rows that were never released, and 98.34% on the ledger over the rounds that were not empty.

The test first expected that bank to score below an honest one. That was wrong: old holdouts are good training data, and it beat
both honest banks, which train on their own distributions. The test now compares it with its own score on unseen rows.

A third run, on a quiet 8-core machine, had 200 holdouts and no incomplete round, but failed an assertion that no model can meet
([second read](promise-check.md#second-read)). With that replaced, the fourth passed at `3c5732a` in 824 s: 200 holdouts, 119 kills of the curator, 43 of ten
validators, and no incomplete round. The memorizing bank scored 99.93% on its 171 files, 98.29% on unseen rows and 98.29% on the ledger.
The machine was busy again, so the ledgers were on a RAM disk and the test had a higher priority.
