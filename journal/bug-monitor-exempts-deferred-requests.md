# The simulator's exemption for deferred requests is too wide (open)

**Found by** an independent, model-run review of the changed fault tests.

**How it shows.** Under rule W3 a validator can rightly answer `late` after it has waited for a jump of its clock. `may_be_deferred` exempts such answers from the check that no accepted request is refused as late.
It holds for the rest of a run once a host's clock has jumped, and does not bound the wait. The monitor also counts every request during a forward jump as punctual, so only the scenario tests would detect a late submission after a suspension.

**What was tried.** The exemption was limited to a jump that was pending when the request left the queue, and to a request that is late by the host's clock both then and at the answer. Ten of the first 10,354 seeds failed, among them 782, 1478 and 7921.
In nine, the request was on time by the clock at the answer. The replica may have adopted the wrong clock before it stepped back, but that was not traced, so a fault of W3 is not ruled out. The narrower exemption was not kept.

**What is left.** The monitor must know which reading the replica has adopted. The same review found the three exemptions of 8989d86 and 0afa993 justified, and each slightly wider than necessary.
