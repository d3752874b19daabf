# Damage to the oldest record stopped the backfill for good

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A validator had adopted a state, and one sector of its oldest record was zeroed before it had fetched an earlier change of the configuration. It never repaired the record or fetched another one.

**Cause.** The backfill checks a page against that record's header. The repair verified the peer's copy with the last stored configuration, but the right one was in the rounds that the backfill had yet to fetch.

**Fix.** While any configuration is missing, the repair fetches the one that the record's header names. That header must have the hash that the later records link to.

**Test.** `repairs_its_oldest_record_before_it_has_the_configuration_of_that_round`.
