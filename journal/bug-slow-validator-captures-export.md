# One slow validator supplied all benchmarks of an export

**Found by** an independent, model-run test with faulty validators.

**How it showed.** After a validator had taken 3 s for one holdout, the export asked only that validator for the later ones.

**Cause.** Other validators were probed meanwhile, and waited for the download's permit. Their cancelled reads counted as failures, so the slow one alone had answered its last read.

**Fix.** A validator that only waited keeps the response time of its probe. There is no cost.

**Test.** `a_slow_validator_does_not_supply_every_later_benchmark` fails without the fix.

A slow validator still supplies its share of an export, a quarter on average among four, because the order of responsive validators is random.

**Stalled uploads.** Ten validators that answered a release's first question at once took all three upload slots, and stalled them at doubling timeouts. Doubling only after f + 1 timeouts was rejected on paper: on a slow uplink,
every step would then take four times as long, and a holdout could miss its round.

The client now waits up to 2 s for a quorum's answers, and those validators queue in random order. With 10 faulty ones among 21, the first three all stall with a probability of 9%, and the first six with 0.4%.
The script's release took 3.2 s. `a_stalling_validator_gets_no_slot_for_answering_first` fails without the fix. It costs the round trip of the slowest validator of a quorum, and up to 50 ms.
`stalling_validators_do_not_delay_a_release` is the expected failure for the remaining 9%. More slots would divide a slow uplink further, and were not tried.
