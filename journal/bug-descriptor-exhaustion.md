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
load or import of a benchmark and the second verification try again. A commit that cannot create the next segment of the log still stops the validator. `a_lack_of_file_descriptors_is_no_damage` shows it.

**The curator's upload could be evicted.** If over 556 banks each held one download, the budget evicted by the order of the keys. The first upload of the curator and of each operator is now outside it.
`downloads_evict_all_but_the_first_upload_of_a_reserved_budget` shows it.
