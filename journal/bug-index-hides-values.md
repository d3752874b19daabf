# A damaged index hid records

**Found by** an independent, model-run test of the storage, in 1 of 211 trials with bit flips in `index.redb`.

**Symptom.** A lone validator failed every read of some records until its index was deleted, although its log was intact.

**Cause.** A checksum covers each entry, but a flipped key, entry count or page number makes a look-up miss the entry. The store took that for a value that the log had lost, and asked its peers.

**Fix.** Only a replay tells the two apart. So a missing record, header, configuration or backfilled transaction now marks the index as damaged, and it is rebuilt. After a rebuild, or a start that skips damage,
the store notes the rounds that still lack a value. Those cause no further rebuild, and are repaired from peers as before. The search for the last record at a start also verifies the entries that it passes.

| Option | Why not |
| --- | --- |
| redb's integrity check | A commit on a damaged page gives it a valid checksum. |
| Checksums of the pages in a second file | It is a new format, and does not cover an index that an earlier release wrote. |

**Tests.** `rebuilds_an_index_in_which_a_bit_flip_hides_a_value` and `rebuilds_the_index_at_most_once_for_values_that_the_log_lacks`.

**Cost.** A rebuild reads each record twice. A validator that restarts while its log still lacks values rebuilds its index once more, and its reads of history fail meanwhile.
