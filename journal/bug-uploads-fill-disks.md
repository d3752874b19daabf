# A curator's uploads filled the disks and stopped the ledger

**Found by** an independent, model-run test of holdouts.

**How it showed.** 2.4 MB of compressed uploads became 1,040 MB of unscheduled public benchmarks. Two of four validators exited with `No space left on device`.

**Cause.** Their number had no limit, no write of a benchmark looked at the free space, and a failed one was fatal.

**Fix.** A curator can store two unscheduled benchmarks of a schema. Holdouts cannot be limited by number, because a correct curator releases one in each round, and a withdrawn one must stay readable for the other curators.
So every upload, download from a peer and compression leaves a reserve: the 256 MiB that shards leave, plus 4.5 MiB for each bank up to 4 GiB, and at most half of the disk.
A release needs a quorum that has stored the rows, so a full disk stops new holdouts, and not rounds. A benchmark that the ledger has fixed for a round may use all but 64 MiB, because its validator could otherwise not report.
A full disk during a benchmark's write is no longer fatal.

One unscheduled benchmark for each schema was rejected: a faulty curator could give each validator another one, and no correct curator could then publish.

**Tests.** `a_curator_can_store_two_unscheduled_benchmarks_of_a_schema` fails without the fix. `only_a_benchmark_that_a_round_needs_may_use_the_reserve` simulates the disk, and uses code that the fix added.

**Cost.** One `statvfs` for each MiB of an upload. A third unscheduled benchmark is refused.

**What remains.** A faulty curator can still fill the disks up to the reserve with holdouts. No further holdout is then stored until the operators add space or delete the unreleased ones, and the log uses up the reserve in about a day.
