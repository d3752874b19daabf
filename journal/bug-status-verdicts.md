# `zkpot status` gave three wrong verdicts

**Found by** independent, model-run tests of the operator's tools and of the explorer.

| Symptom | Cause | Fix |
| --- | --- | --- |
| It was healthy after the last curator's removal had ended every benchmark. | Only a ledger with curators was checked for a benchmark. | It fails if the open round has none, and the newest configuration has neither a curator nor a schedule. A gap before a scheduled benchmark is named, and passes. |
| After a failed read, the JSON and the explorer said that no holdout was in force. | A failed read was taken for a ledger without a record. | Both fields derive from the open round's terms, and are `null` while those are unknown. |
| It failed 3 s after a deadline, while validators waited for on-time submissions as the protocol allows. | The threshold ignored the settlement interval. | While a quorum is ready, the interval is added. Until then the round is shown as delayed, with the validators' reasons. |

**Tests.** `fails_without_a_curator_unless_a_benchmark_is_scheduled`, `test_silent_validators_are_named_and_leave_the_holdout_unknown` and
`a_round_is_stalled_only_after_the_settlement_interval_while_a_quorum_is_ready`.

**Cost.** A stall with a ready quorum fails the command up to one settlement interval later. Two JSON fields can be `null`.

**A regression.** An independent, model-run test of this fix saw an expired holdout on a healthy ledger. After a slow read, or with a slow clock, the latest record was later than the open round,
and stated nothing about it. The open round now follows the last final one. The test is `the_open_round_follows_the_last_final_one_whatever_the_clock_says`.
