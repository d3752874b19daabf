# Faulty peers could evict a large message

**Found by** the project's own [safety review](safety-review.md), by reading.

**Symptom.** Nine peers that each withheld the end of two frames of 28 MiB kept a correct peer's frame of 30 MiB from arriving.

**Cause.** Frames above 4 MiB shared a budget of 512 MiB, which evicted the largest.

**Fix.** No frame is evicted. One that finds the budget of 256 MiB in use arrives in a temporary file, and is loaded once it is complete, within a second budget that no peer can hold.
Every order of eviction that we considered lets ten peers starve one, and a slot in memory for each connection would let them hold 3 GiB.

**Test.** `peers_that_withhold_smaller_frames_do_not_evict_a_large_one`.

**Cost.** Each faulty peer can occupy 320 MiB of the data directory's disk while it is connected.
