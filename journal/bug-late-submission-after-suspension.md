# A late submission was paid after a suspension

**Found by** an independent, model-run check of clients' requests against the promises.

**Symptom.** A quorum was suspended during a round, and resumed after its deadline. A proof made 30 s after the deadline, and sent within 5 s of the resumption, was saved and paid.
A quorum that resumed from snapshots of its memory could also ack and decide for those 5 s, before rule R9 noticed the gap.

**Cause.** The monotonic clock stands still during a suspension, so the correct wall clock looks like a jump. Rule W1 ignored it for `clock_jump_delay`, and dated arrivals by the monotonic clock.

**Fix.** Rule W3. A request that the jump could make late waits until the jump is adopted or undone, and its round waits for it as for a queued request.
During a jump that would start a recovery, no round advances, and requests for acks wait too.

Refusing such requests would let a brief wrong reading lose an on-time submission. `CLOCK_BOOTTIME` covers a system suspend, but not every paused virtual machine.

**Tests.** `a_suspension_across_the_deadline_admits_nothing_late` and `a_quorum_that_resumes_from_memory_snapshots_acks_and_decides_nothing`. Two checks assumed the old behaviour:

- `a_short_forward_jump_on_any_number_of_validators_closes_and_refuses_nothing` expected a receipt during the jump, which no validator can tell from a suspension. It now sends at the same time, and expects every vote after the jump.
- The simulator allowed `late` only as an immediate answer. It now also allows it later, if the host's clock has jumped, stamped the request after the deadline, and gave it no vote.

**Cost.** A forward jump past a deadline delays a validator's votes by up to 5 s, and one of over 10 minutes also its ballots. There is no new format or message.

## Regression: a short jump lost an on-time submission

**Found by** an independent, model-run test of this fix.

**Symptom.** In rounds of 6 s, two of four clocks were 30 s ahead for 4.6 s, from 1.3 s before the deadline. A submission at that time was refused.

**Cause.** T + S passed while its requests were deferred, so the round was sealed.

**Fix.** A validator that defers a request for a vote does not apply T + S until 7 s after that request's arrival: `clock_jump_delay`, and 2 s for the admission.
Over f such validators keep the others from sealing, and fewer leave a quorum that votes at once.

**Cost.** If S is under 9 s, a jump can delay the seal until T + 9 s.

**Test.** `a_round_waits_for_such_a_request_beyond_a_short_settlement_interval`.

## The next round seemed not to be open

**Found by** an independent, model-run test of the core. Release 0.3 has it too.

**Symptom.** A quorum was suspended across a deadline, and resumed 4 s before the next. It answered `round_not_open` for 5 s, and then `late`, so an on-time submission was lost.

**Cause.** Only a request that the jump could make late was deferred, not one that it could make on time.

**Fix.** Both wait. A request for a round beyond the two open ones cannot be checked, and gets `recovering` if that round is open by the jumped clock.

**Tests.** `a_suspension_across_a_deadline_refuses_nothing_of_the_next_round` and `a_round_that_opened_during_a_longer_suspension_is_refused_as_recovering`.

## A notice during a suspension

A notice does not lapse while its validator is suspended, which was examined and kept. The validator cannot receive the request meanwhile, so the delay is its own.
The notice was on time and fixes the proof's hash, so the bank gains nothing. Once the jump is adopted, the notice is dated after the suspension like any other stamp.
