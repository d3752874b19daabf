# Some damage to the index aborted the validator

**Found by** the project's own bit flips in `index.redb`; see [storage](storage.md).

**Symptom.** After one flipped bit near the start of a page, the next update of the index ended the process with SIGABRT. Only the next start rebuilt the index.

**Cause.** redb panics during the commit, and again in a destructor while it unwinds, which `catch_unwind` cannot stop.

**Fix.** Every call that may write to the index runs on a thread that belongs to that index. At its second panic, the hook tells the caller and never returns. The index counts as damaged, and is rebuilt while the validator votes.

**Regression.** The first version started a thread for each commit, so a validator exited if it could not create one for a few seconds. A model-run test of the fix found that. The thread now lasts as long as its index,
which `rebuilds_an_index_whose_commit_panicked` checks.

**Test.** `survives_a_bit_flip_at_the_start_of_any_page_of_the_index`.

**Cost.** Reads of indexed history wait for a commit of the index, about once a round, because the parked thread may keep any of redb's locks. Each double panic leaks one thread and a cache of 8 MiB.
The parked thread also keeps the hook from being replaced, which the test harness does at its end, so the test runs in a process of its own.
