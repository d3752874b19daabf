# Failed and unfinished runs of the membership fixes

| Run | Result | Follow-up |
| --- | --- | --- |
| `processor::follows_additions_replacements_and_removals`, with 12 test threads beside a second suite on 4 cores | Failed once: "the proof did not end before the deadline of round 1". | It passed in the next full CI. The cause was not investigated. |
| That second suite | Hit a timeout of 200 s before the simulator's tests. | Unfinished. |
| A build | rustc panicked, probably because its incremental cache had been deleted. Five scripts then ran on the previous binary, and showed their bugs. | They passed on the next build. |
| Two new tests | Had mistakes of their own. | Corrected. |
| An existing test | Caught a false eviction. | Fixed before the commit. |
| Twelve runs of the review's scripts | Used a binary in which the fixes were disabled for a test. | Discarded, and repeated on a clean build. |
