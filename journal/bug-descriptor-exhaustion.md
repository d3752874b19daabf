# One member exhausted a validator's file descriptors

**Found by** an independent, model-run test of the validator's API.

**Symptom.** With the documented limit, 1,900 unread downloads and many idle connections made a validator exit with "Too many open files".

**Cause.** Each download and upload holds a file besides its connection, and no budget counted those files.

**Fix.** They have a budget within the reserved descriptors, which evicts its largest user.

**Tests.** `one_banks_unread_downloads_hold_a_bounded_number_of_files`.

**Cost.** With 600 banks a validator serves 556 transfers of benchmarks at once, instead of 2,048.
