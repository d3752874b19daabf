# Byzantine view timeouts can leave a short round empty (open)

**Found by** a model-run review of the protocol. Release 0.3 listed it as a known issue.

**Symptom.** Each faulty proposer costs a view timeout of at least 1 s. If that delays a record by two rounds, a later round opens after its deadline and stays empty. With 31 validators it needs rounds under about 15 s.

No option removes the delay without another cost. That is a trade-off, not a proof that none exists.

| Option | Why it was not built |
| --- | --- |
| Decide in fewer views | Any deterministic agreement has a run with f + 1 rounds of messages. A shorter timeout also nullifies correct proposers. |
| Skip a proposer that timed out in the last round | The first such round still costs f timeouts. A correct proposer must get another turn, so the delay recurs. |
| Open more than two rounds | The validators of round s follow from record s − 2 (rules S5 and V1). If f timeouts exceed a round, the lag also outgrows any number. |
| Hold requests until their round opens | The same lag makes the held requests, and the banks' wait, unbounded. |
| Refuse such a genesis | The limit depends on each validator's `view_timeout` and on the network. Running ledgers and devnets with short rounds would stop working. |

The default round of 10 minutes is not affected.

**Test.** `f_silent_proposers_keep_no_short_round_from_opening` is expected to fail.
