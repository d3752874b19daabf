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

## Open: short rounds

A source has one request at a time, and a silent request ends after 20 s. Once every validator has a silent one, the download waits that long, and so do the agent's submissions. In virtual time, an outage of 5 s
that leaves its connections silent costs 21 s with one or four validators, and 6.3 s with 8 or 31. So it costs a round only if that is shorter than those times, or the download starts that late.

**Attempt.** Each request had a shorter timeout. With 10 s in all, the simulated burst of 94 s with ten stalling validators took 468 s instead of 157 s, and 3.4 times the traffic instead of 1.01. With 5 and 3 s it failed too.
A client cannot tell a dropped connection from a busy validator's queue. That attempt bounded the whole request, so it overstates what a shorter limit on silence alone would cost.
A second request to each source would give four validators the time of eight. It was not built, because it doubles the requests that a small consortium can get in a burst, and leaves rounds of under 6 s affected.

**Test.** `a_silent_outage_of_five_seconds_costs_a_download_less_than_a_round_of_fifteen` is expected to fail.
