# Three alerts stayed silent

**Found by** independent, model-run tests of the clients and of restoration. The third showed in a review of all rules for the second's mistake.

| Alert | Cause | Fix |
| --- | --- | --- |
| `ZkpotCuratorLate`, after a withdrawn or abandoned announcement | The ledger lists an announcement until it expires, and `zkpot_queued_holdouts` counted it. | It counts only until the first round that admits its release is final. |
| `ZkpotCuratorErrors`, with rounds of an hour | A lasting failure is counted once per round, and the rule needed three in 30 minutes. | The gauge `zkpot_curator_failing` shows a failure while it lasts. The rule also fires if that is set for most of 10 minutes. |
| `ZkpotRewardsUnconfirmed`, with rounds of 30 minutes or more | It needed three rounds in an hour. | Its range grows with the round's duration. |

Counting every failed step was rejected: steps repeat four times a second, so an outage of one second would fire the alert.

**Tests.** `an_announcement_counts_as_queued_only_until_its_release_is_overdue`, `the_curators_metrics_show_a_failure_for_as_long_as_it_lasts`, and two cases in `deploy/prometheus/alerts-test.yml`.

**Cost.** Operators must install the new rules.
