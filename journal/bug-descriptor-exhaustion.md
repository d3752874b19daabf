# One member exhausted a validator's file descriptors

**Found by** an independent, model-run test of the validator's API.

**Symptom.** With the documented limit, 1,900 unread downloads and many idle connections made a validator exit with "Too many open files".

**Cause.** Each download and upload holds a file besides its connection, and no budget counted those files.

**Fix.** They have a budget within the reserved descriptors, which evicts its largest user.

**Tests.** `one_banks_unread_downloads_hold_a_bounded_number_of_files`.

**Cost.** With 600 banks a validator serves 556 transfers of benchmarks at once, instead of 2,048.

**A lack of descriptors counted as damage.** With its limit lowered to 3, a validator exited within seconds. By reading, it also raised the damage alert, deleted intact states, withdrew shards
and benchmarks, and could delete a public benchmark as a holdout. Every failed read was taken for damage, and the check of `identity` then failed to rewrite that file.
`StorageError::is_transient` now names the errors that say nothing about a file: `EMFILE`, `ENFILE`, `ENOMEM`, `ENOBUFS`, `EAGAIN`, `EINTR` and `ETIMEDOUT`. They are logged as warnings, and the scrub, the archive job, the
load or import of a benchmark and the second verification try again. `a_lack_of_file_descriptors_is_no_damage` shows it.

**Three more places**, which were found by reading:

- A commit that could not create the next segment of the log stopped the validator. It now waits for a descriptor, and counts as a hung write after 10 s. A spare descriptor would not help, because another thread can take it
  between its closing and the next `open`. `a_write_waits_for_a_file_descriptor_for_the_next_segment` shows it. SIGTERM waits for that commit too.
- A listing of the shards that failed counted as empty, and the log told the operator to repair the disk. The archive job could then remove an abandoned pack but keep its shards. It now tries again, and an inventory
  has the shards of the last listing. `a_lack_of_file_descriptors_is_no_damage` checks the log.
- The scrub repeated a round for ever if its reads always failed with `ETIMEDOUT`, and the check of the open rounds ended at that file. Both now continue. The round counts in `zkpot_damaged_rounds` until a read succeeds,
  but nothing is deleted or replaced. `the_scrub_reports_and_passes_a_file_whose_reads_always_time_out` shows it.

**The curator's upload could be evicted.** If over 556 banks each held one download, the budget evicted by the order of the keys. The first upload of the curator and of each operator is now outside it.
`downloads_evict_all_but_the_first_upload_of_a_reserved_budget` shows it.
