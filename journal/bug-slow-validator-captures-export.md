# One slow validator supplied all benchmarks of an export

**Found by** an independent, model-run test with faulty validators.

**How it showed.** After a validator had taken 3 s for one holdout, the export asked only that validator for the later ones.

**Cause.** Other validators were probed meanwhile, and waited for the download's permit. Their cancelled reads counted as failures, so the slow one alone had answered its last read.

**Fix.** A validator that only waited keeps the response time of its probe. There is no cost.

**Test.** `a_slow_validator_does_not_supply_every_later_benchmark` fails without the fix.

**Not fixed.** Ten validators that stall their uploads still delay a release, because each timeout doubles the next. Doubling only after f + 1 timeouts was rejected on paper: on a slow uplink,
every step would then take four times as long, and a holdout could miss its round.
