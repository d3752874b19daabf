# The simulator's exemption for deferred requests was too wide

**Found by** an independent, model-run review of the changed fault tests.

**Symptom.** Under rule W3 a validator can rightly answer `late` after it has waited for a jump of its clock. `may_be_deferred` exempted such answers for the rest of a run once a host's clock had jumped.
The monitor also counted every request during a forward jump as punctual, so no random seed could show a late submission after a suspension.

**First attempt.** The exemption was limited to a request that is late by the host's clock at the answer. Ten of the first 10,354 seeds failed. With that condition alone, eight fail again, and their traces show no fault of W3:

| Seeds | Why `late` was right |
| --- | --- |
| 782, 1478 | The replica had adopted a clock that was 2.2 s or 5.2 s ahead. The correction had not lasted 5 s when the round ended. |
| 3521, 6194, 10353 | The request was late in true time. At the answer, the host's clock had just jumped backward. |
| 4388, 8478, 9198 | The stamp was late, and at most `max_clock_skew` ahead of the true time. Such an error is no jump, so it is not removed. |

**Cause.** The monitor knew the host's clock, but not which reading the replica had adopted.

**Fix.** `AdoptedClock` models rule W1 from the readings that the replica gets.

- A deferred `late` needs a jump that was pending without interruption from the request to the answer. That jump must put the request after the deadline or into its round, and the request must be late by the adopted clock or a quorum's `Closed`.
- A request is punctual only by the adopted clock, and during a jump also by its stamp. The slowest clock that the host ever had no longer counts.

All ten seeds pass. The two others of the first attempt, 3152 and 7921, were not traced.

**Test.** The mutant `w3-deferral`, which removes the wait, fails in random seeds.
