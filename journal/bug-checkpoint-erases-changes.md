# A checkpoint erased the verified changes

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** After a member set `genesis` to a checkpoint and learned one more change, valid receipts were invalid under the genesis, and
audits found no validator. A new auditor could not audit at all once the validators of the genesis had gone.

**Cause.** `configurations.zkt` was replaced with the descendants of whichever configuration was trusted. A stale process or another chain's
genesis replaced it likewise, and the latter also `records.zkh`. No setting combined a genesis with a checkpoint.

**Fix.** A file that starts at another configuration is left alone, and the new one gets a hash in its name. A client loads every file that
continues its chain. Writes take a lock and never shorten a file. The new setting `checkpoint` finds the current validators, which supply
the approved changes from the genesis to the checkpoint's hash. That also repairs a directory that release 0.3 has truncated.

**Tests.** The first four tests of `zkpot-client/tests/client/state_directory.rs`.

**Cost.** One download of the earlier changes at the first synchronization with `checkpoint`. No file layout changes.

**Earlier rounds.** An independent, model-run test of this fix found that, with a new `checkpoint`, the agent dropped the results that it
owed, and `submit --submission` failed for an earlier round. Both decided before the first synchronization. They now learn the earlier
changes first. The test is `a_checkpoint_beside_the_genesis_hides_no_earlier_result`.
