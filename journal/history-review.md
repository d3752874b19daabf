# Trying to make old history lose a proof

[Shards](shards.md) delete copies of confirmed data. Two models that wrote none of that code read it in turn, and wrote a test for most sequences that they suspected.
This is our own review, not an outside audit. The tests are in `crates/zkpot-node/src/tests/archive/` and `crates/zkpot-archive/tests/`.

## Findings

The deletion rule itself held. The one loss came from its input: a file with the right name counted as written.

| Finding | Fix |
| --- | --- |
| **A confirmed proof was lost, with no liar.** All validators had a backup copied over their directories, and the operators confirmed its round. The packs and shards of the abandoned rounds stayed, and all validators agreed on them. Pruning checked only their checksums, and deleted the new rounds' proofs. | Each pass removes a pack whose headers differ from the log's, and its shards. Pruned rounds count as reported. |
| One liar's claim of pruning made empty validators skip their backfill for good, which could leave one whole copy. | A skipped period shows in the inventory. A validator that has it whole writes the data shards until it can be decoded. |
| One liar's invented encoding with slow pieces occupied the job or a reader for minutes. | An encoding of at most f members is tried only when needed, with a minimum rate. |
| That minimum was relative to the reader's link. A validator with `retention = "full"` and a slower or shared link could never supply a blob that took over 5 s. | The allowance doubles after each timeout. |
| One liar's 16 encodings hid the validator with `retention = "full"`, because readers tried eight. | Each validator adds at most two. |
| A liar that claimed another's index displaced it from the margin's holders; ten displaced five. The `change` commands then counted removing those as free. | A member has precedence for its own index. |
| After 31 validators became 22, seven liars and nine retired keys confirmed an invented encoding. The margin showed 10 instead of 1. | Only members confirm an encoding. |
| A full disk during packing stopped the validator. | The job logs it, retries, and leaves 256 MiB to the log. |
| Inventories waited behind paced pieces, so a repair could make a census miss holders. No test shows this. | They have their own thread. |
| An empty validator reported every file written before it had the public benchmarks of pruned rounds. | A shard waits for them. |

## What held

- The minimum of 26 holders of 31, of which 10 then lie in three ways and 5 are wiped. Reads stayed equal, ten empty validators wrote their shards, and ten more were wiped.
- Every correct validator wiped in turn, next to a liar.
- Backups from before the history or before a change of validators, in place of a pruned directory or copied over it; a lost index and `packs/pruning`.
- A change that moves every index, a change back to the first size, and a switch from full retention below the margin.
- A holdout with proofs in two periods, and a deleted public benchmark.

The validator's 23 tests of old history passed three times on 2 cores of a machine with a load average of 130 to 470, in about 320 s each.

## Wrong guesses

These were settled by reading the code.

- Two files with one holdout's digest would split the manifests and stop pruning. The decoder accepts only one encoding.
- A day's manifest at 12,000 banks, about 7 MB, might fit no message. The limit is 256 MiB.
- States of abandoned rounds might be served like their packs. Each is compared with its record's hash.

## Left open

- Pruning does not read the own shard first. Silent damage counts as a lost disk until the daily scrub finds it.
- While no confirmed encoding of a period can be decoded, a liar's slow pieces also get the doubled allowance. That delays the repair.
- A holdout that is later scheduled as a public benchmark would be deleted with its first period, and remain only in that period's shards. The commands refuse that schedule, and it was not run.
