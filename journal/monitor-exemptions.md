# A second reading of three exemptions in the simulator's monitor

Commits 0afa993 and 8989d86 relaxed three expectations after failing seeds. A model that wrote none of them compared today's code with `docs/protocol.md`. It ran no seed and no mutant for this.

| Exemption | Scope today | Verdict |
| --- | --- | --- |
| A receipt may take one more verification (`may_repeat_verification`) | Only in the holdout's round, for a transaction that two processes send. It adds `max_verification_delay_ms` to a bound on latency. The receipt is still owed. | Justified: the other process's verification can fail for lack of the rows, and is then repeated. The monitor does not check that one did fail. |
| A late process may end without a refusal (`is_record_delayed`) | Only if another process sends the same transaction, this one has sent witnesses, and a healthy validator has a backlog when it ends. | Justified: after a disclosed vote, rule B4 forbids `refused` without the record. The checks of the evidence and of a false refusal still apply. |
| A waiting request is dated by the slowest clock that its host ever had | Removed. `observe_punctuality` dates it by [the adopted clock](bug-monitor-exempts-deferred-requests.md), and during a jump also by its stamp. | The old form was too wide. The present one is what rules A1, W1 and W3 require. |

Nothing was restored. `AdoptedClock` implements rule W1 a second time, so it finds a replica that departs from the rule, but no error in the rule itself.
