# A correct bank that reached no quorum delayed every record

**Found by** an independent, model-run test of faults of disks and links.

**Symptom.** An agent with silent connections to two of four validators delayed each record by the settlement interval.

**Cause.** An unanswered handshake or request counted as a possible vote until T + S, so the bank renewed its other votes until then.

**Fix.** From T + 2 s on, the bank stops renewing while a quorum needs a validator that has been silent for the request timeout, since at least 2.4 s before the deadline. It neither withdraws nor gives up.
A validator that is only slow has that request on time, so rule S2 keeps the round open without renewals. They resume with its answer.

**Tests.** `votes_are_not_renewed_for_validators_that_have_been_silent_since_before_the_deadline`.

**Cost.** Such a bank still delays the record until T + 7 s at most. A validator that first gets the request between T and T + 2 s, after 10 s of silence, may have only 3 s to answer.
A bank that starts within the last 2.4 s still renews until T + S, because a slow validator may then need witnesses.
`a_late_start_stops_renewing_its_votes_for_silent_validators_after_the_request_timeout` is its expected failure.

**Regression.** The first fix also stopped before the deadline. A second model-run test held a bank's links to two of four validators until T + 0.7 s, and its submission was lost, although rule A2
accepts it until T + 2 s. The test now requires renewals until then.

**Open: the 3 s.** The last renewal is sent at T or later, and a vote holds the round for 5 s. A validator that has been silent for 10 s, gets the request only after T, and answers after T + 5 s can therefore be too late.
The sender cannot fix that: until the answer it observes exactly what it does behind silent connections, so renewing for longer restores the delay of every record. That validator cannot hold the round either, because
it has closed at T, before the request arrived. A wait of 2 s in every round would let it. The guarantee of the protocol names this exception.
`votes_are_renewed_until_slow_validators_answer_a_first_contact_after_the_deadline` is the expected failure.
