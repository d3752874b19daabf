# A request to a recovering validator lost its arrival

**Found by** a model-run review of the code, and shown by a scenario.

**Symptom.** A validator refused an on-time request with `recovering`, and its repetition just after the deadline with `late`. Rule A1 lets a bank repeat any request that was on time.

**Cause.** The refusal came before the round recorded the arrival.

**Fix.** A recovering validator records the arrival of a checked request for an open round, unless a pending jump of its clock could make it late (rule W3). It has no cost.

**What remains.** A validator that has not opened the round cannot check the request, and records nothing. See [view timeouts](bug-view-timeouts-empty-a-round.md).

**Test.** `a_request_to_a_recovering_validator_keeps_its_arrival_unless_a_suspension_made_it_late`.
