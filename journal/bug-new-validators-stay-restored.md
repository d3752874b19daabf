# New validators that missed one round stayed restored

**Found by** an independent, model-run test of the core.

**Symptom.** Four validators grew to sixteen, and rounds r and r + 1 became final back to back. No later round became final, although every process ran.

**Cause.** A first start counts as restored, and rule R8 counted only answers of the first open round's validators. From record r + 1 on those were mostly the other new ones, which reply `Restored`.

**Fix.** A validator that is not a member of its last final round also accepts a quorum of that round's validators, provided that its directory was in use before the next deadline.
That must hold by its own clock and by the clock in each of those answers. The file `origin` keeps the time of the first start, so restarts do not lose the evidence.
A stored time before the ledger's start, or in the future, is replaced.

**Why it is safe.** R8 exists for records that a validator stored and then lost. No record of round s exists before its deadline, so a directory that is older has lost none from s on, and it holds all before s.
That test's simpler proposal, f + 1 answers of the previous validators, is not safe: they may have missed s, after which the new ones reported it and lost their disks.
`new_validators_that_lose_their_first_record_do_not_decide_it_again` covers that, also with early clocks.

To pass wrongly, f + 1 new validators must lose their disks, start with clocks between the ledger's start and that deadline, and restart after the correction, while a quorum of their predecessors runs and lacks record s. R9 then still applies.

**Cost.** `origin` has a new value, which release 0.3 reads as a copy. Validators that first start after the deadline of their first round still need `validator confirm`, like a late launch.

**Test.** `new_validators_that_miss_the_round_before_their_first_continue_the_ledger`.
