# A damaged index hid records

**Found by** an independent, model-run test of the storage, in 1 of 211 trials with bit flips in `index.redb`.

**Symptom.** A lone validator failed every read of some records until its index was deleted, although its log was intact.

**Cause.** A checksum covers each entry, but a flipped key, entry count or page number makes a look-up miss the entry. The store took that for a value that the log had lost, and asked its peers.

**Fix.** Only the log tells the two apart. After a missing record, header, configuration or backfilled transaction, the repairer notes all rounds that lack a value, and searches the log for those values while reads continue.
If it finds one, the index is rebuilt. Otherwise those rounds cause no further search, and are repaired from peers as before. The search for the last record at a start also verifies the entries that it passes.

**Regression.** The first version rebuilt the index without that search, once after each start. An independent, model-run test showed that this made an intact record in a damaged frame unreadable, which only the old index could locate.
A second test showed the same loss with one hidden value and one damaged frame. The index is now kept if the log has any damaged frame, and peers supply the hidden value. A lone validator with both faults may have to delete its index.
`reads_a_hidden_record_although_another_frame_is_damaged` is the expected failure.

| Option | Why not |
| --- | --- |
| redb's integrity check | A commit on a damaged page gives it a valid checksum. |
| Checksums of the pages in a second file | It is a new format, and does not cover an index that an earlier release wrote. |

**Tests.** `rebuilds_an_index_in_which_a_bit_flip_hides_a_value` and `keeps_the_index_if_the_log_lacks_the_missing_values_too`.

**Cost.** A rebuild reads each record twice. A validator that restarts while its log still lacks values reads its whole log once, before its repairs continue.
