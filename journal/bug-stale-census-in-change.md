# The `change` commands decided on a stale census

**Found by** an intermittent failure of the history test, which then got a wait. An independent, model-run test of disk faults showed the unsafe direction on release 0.3.

**Symptom.** Ten seconds after one of five validators lost its disk, the commands removed a running one, which left three holders. After a restart, they refused a valid change.

**Cause.** They counted the holders in the validators' last censuses, which are up to a minute old.

**Fix.** A holder counts only if it is running now and [not partitioned](bug-partitioned-holder-in-change.md), and its own status overrules its peers' censuses in both directions. One that the client cannot reach counts as running if
more than f validators reach it. A validator also takes a census as soon as its connected peers or the number of its shard files change.

**Tests.** `a_holders_own_status_overrules_the_censuses_of_its_peers` fails without that rule. The unit tests passed if stopped validators counted, and the history test passed without the early census.
`a_removal_counts_only_running_validators_whose_metric_shows_a_complete_backfill` and `a_lost_peer_resets_the_query_interval` fail in those cases.
`a_deleted_shard_file_resets_the_query_interval` fails if the number of shard files is ignored. It deletes a file that is not written again, because a write resets the interval too.

**Cost.** The archive job lists `packs/` four times a second, and a peer that keeps reconnecting causes as many censuses.
