# Stalled downloads hung for 300 s

**Found by** an independent, model-run test of clients against lying validators and dropped connections.

**Symptom.** With 10 of 31 validators stalling, agents missed the first round of a holdout. After one dropped connection to each validator, `benchmark fetch` hung and then failed.

**Cause.** Without a manifest, all requests for the whole file waited for one permit, and further permits came after 4, 8, 16 s and so on. A download had only a total timeout, of 300 s.

**Fix.** A download fails once nothing has arrived for 20 s. A validator that lacks the file says so before it takes a permit. A whole download keeps looking for a manifest, and continues in chunks
once f + 1 validators agree on one. An audit starts to look after 30 s, because a manifest makes f + 1 validators reconstruct a pruned holdout.

Releasing the permit of a silent source was rejected: a faulty source can trickle instead, and a minimum rate would start ever more downloads on a slow link.

**Tests.** `ten_trickling_validators_hide_neither_a_benchmark_nor_its_absence` and `a_download_that_stalls_before_or_within_its_body_fails_within_half_a_minute`.

**Cost.** An audit's download that takes over 30 s starts again in chunks.

**Regression.** A second model-run test found that an outage of 60 s then failed `audit`: the stall ended the download, and each validator was asked only once. A read that has stalled is now
repeated for 3 minutes while at most f validators answer, which also covers records and states. `a_whole_download_is_repeated_after_an_outage_of_up_to_three_minutes` shows it.
