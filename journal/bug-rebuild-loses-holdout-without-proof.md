# A rolling rebuild lost a holdout without a proof

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A bank downloaded a holdout that no proof was about. Each validator, or half of them, was then rebuilt on an empty directory. A curator with new directories accepted the same rows, and they paid a reward.

**Cause.** A backfill fetches only the benchmarks that proofs need. The curator takes an absence for a holdout that was never uploaded.

**Fix.** The repair thread reads each header behind the backfill, and all of them again with each scrub. It sends one query for each listed benchmark that is public or past its cut-off round, and that neither a file nor shards hold.
An offer starts a download. At most two run at once, and each ends after eight further queries. Readiness does not wait for them.
The messages are those of the exchange of scheduled benchmarks, and a peer offers only a file that it already serves to banks, so no rows are published earlier.

An independent, model-run test then showed that these downloads delayed that of the open round's benchmark, from 14 s to 24 and 38 s at 4 Mbit/s.
They now stop while any other download has a source, and start again afterwards (`an_optional_download_waits_while_another_download_has_a_source`).

The same test showed that a rebuilt validator downloaded 11 to 15 of 15 pruned holdouts whole, if one peer had a long retention time, because it had not written their packs yet.
The scan now omits the skipped rounds until the last of them has its pack, and then starts again (`skipped_rounds_are_scanned_only_once_they_have_packs`).

**Tests.** `a_rebuilt_validator_fetches_a_past_holdout_without_a_proof` and `limits_the_number_and_the_queries_of_optional_downloads_only`.

**Cost.** Each scrub reads every header once more, at most 1,000 a second, and asks each peer once for each holdout that was never uploaded, about 16 a second at most. This was not timed on a long ledger.

**A rebuild outran the download.** At 10 Mbit/s, an operator who followed the manual emptied all four validators before any had the holdout again, because no metric waited for it.

| Option | Result |
| --- | --- |
| A new metric | Rejected: every existing procedure, and the check before a removal, would still lose the rows. |
| Make the replica's backfill wait | Rejected: one lost holdout would stop pruning and the retirement of validators. |
| Wait only for holdouts with a recorded release | Not enough: a scheduled holdout has none. |
| A message that denies a benchmark | Rejected: peers of release 0.4.2 never send it, so silence must count anyway. |
| Limit the published `backfilled_round` and `missing_round_count` | Chosen. |

They stay below the first round that lists a missing benchmark until it is stored, or three queries in a row get no offer. That needs a quorum which is connected and sends no other history, behind which an offer would wait.
The first version required it always, and so never ended the backfill of a fork's survivor beside one peer. Thirty queries of fewer peers now count too.
A later offer lowers them again. A validator that follows the ledger waits only after an offer or a release, so an announcement does not move them. The round is stored, so a restart during a rebuild does not forget it.
A released holdout that nobody offers is counted in `lost_holdouts`, and asked for every minute. `a_rebuilt_validator_fetches_a_past_holdout_without_a_proof` now requires the file once the metric is complete.

**A faulty peer ended the wait.** It offered a file and stalled while the holder was busy. After the download's eighth query the holder's offer was ignored, and the failed download counted as an absence, whoever was connected.
Each peer's first offer now always counts, and a failed download counts only as the eight queries that it sent. Both were found by reading, and have unit tests:
`after_the_last_query_each_peer_has_had_one_turn` and `a_failed_download_ends_the_wait_only_once_the_holders_could_have_offered`. Each faulty peer can still delay such a download by 155 s.

**A benchmark that was replaced in the schedule before its first round** is in no header. We had listed that for holdouts, but no change can remove one after its cut-off round, so it affects only public ones.
The scan now also lists the schedule of each round's configuration, as the curator's does (`a_rebuilt_validator_fetches_a_benchmark_that_was_unscheduled_before_its_first_round`).

**What remains.** By reading, an interrupted download starts from its beginning, so a slow link may never finish one, and these downloads do not respect the disk reserve of the shards.
The curator is unchanged: it still needs f + 1 holders among the first quorum that answers. A curator that keeps its state directory has the rows, and so does an export from before the rebuild.
