# Old releases and mistyped API ports passed the check of the running quorum

**Found by** an independent, model-run test of earlier testers' leads. The ports were a known issue.

**Symptom.** Three added validators of a release without the ledger's rules passed every check, and the ledger stopped. Over f mistyped API ports stopped all submissions.

**Cause.** Releases were checked only for `set_rules_version`. A validator counted as running if it answered on its old API port.

**Fix.** A new validator counts only if it implements the resulting rules, also for the validators' confirmations. The commands refuse even one that states an older version.
A new validator denies its status to keys that joined after the genesis, so the JSON form of `/v1/gateway` now has the version.
A new API port is unverified like a new host: a quorum must be left if all of them are mistyped. Letting clients dial former ports was rejected, because one with a checkpoint or an earlier release knows none.

**Cost.** At most f validators change their API port in one change, and none in a set of fewer than four. A new validator of release 0.5.0 does not count for an operator or validator that its genesis lacks.

**Tests.** `a_new_validator_must_implement_the_rules_of_the_ledger`, `a_change_with_a_mistyped_api_port_is_refused_or_submissions_continue`, and two new cases of `at_most_f_new_hosts_and_keys_may_be_unverified_even_while_a_validator_is_down`.
