# Notices did not cover a processor's on-time requests

**Found by** the known issues, and by independent, model-run tests of admission and of connections.

| Symptom | Cause |
| --- | --- |
| A starved processor lost 7,220 of 9,600 on-time proofs. | One timeout of 2 s both ended a notice's stamp and bounded the round's wait. The backlog of an uplink counted against it. |
| A processor that started while a needed validator was paused had 3 or 4 of 20 banks recorded. | A channel has three handshakes, each with one notice. All other notices waited for a stream. |
| A resumed validator answered `late` to a client that had sent 40% of its quota. | It charged all unread frames as one burst, and closed the stream with the remaining notices unread. |
| By reading: a retry kept the lapsed time of its first notice, a request that was refused for its rate lost its notice, and both ends dropped notices beyond 512. | The table had one entry for each notice, which its request erased. |

## Fix

- **The stamp and the wait are separate.** From rules version 4 on, a member's notice stamps its request until the seal, on any of its connections. That does not move the deadline: the notice binds the proof's hash, as a request without its proof already does.
- **The round waits while on-time requests arrive,** with pauses of up to 5 s, until the cutoff of rule S7. Earlier rules have no cutoff, and anyone can be a non-member, so both keep 2 s.
- **Further handshakes** carry up to 128 notices each, from 2 s before the deadline. Their requests wait for the validator's confirmation, because they could otherwise overtake the notices.
- **Quotas are charged at the start of the validator's backlog.** A client thus keeps the tokens that it earned meanwhile, and never exceeds its rate on average. A tick of the sampler detects a stopped process.
- **Notices have their own rate,** with a burst of 1,024, and a key keeps that many. With 256 unfinished batches a processor starts only two a second, apart from full ones.

| Rejected | Why |
| --- | --- |
| Wait while the client sends any byte | A processor never falls silent, so one dropped request would hold every round until the cutoff. |
| Use the notice's stamp for every request | An old stamp moves a proof ahead in the verifier's queue. Only a request that would be late gets it. |
| Charge frames at their stamps | A pause gives all unread bytes one stamp. |
| A second bucket that fills during a backlog | It would double a flooder's rate whenever the validator is behind. |

## Tests

Five tests in `saturation/lasting_notices.rs` failed before the change, and a sixth shows that a non-member's notice still lapses. The five earlier tests of lapsing notices now run under rules version 3.
`a_request_that_waits_for_the_uplink_keeps_its_notice` required a request within 2 s of its notice, which no client can do on that uplink. It now requires that the notices overtake the uploads, and that no validator waits 5 s for the next request.
The black-box checker took a request 2.8 s after its notice for late. From rules version 4 on it now requires that the answer is not `late`, and found no violation in 29,932 cases.
That run missed a planted violation, which selected only the shorter notices, none of which met a healthy round. It now selects both kinds, and the same history detects all 69.
An independent, model-run review found that the new limit also applied under rules version 3, where it gave four false violations, and that no lapse was checked any more. Both checks now depend on the round's rules version.
That review found two regressions too: [the notice of a retry](bug-retry-notice-is-not-awaited.md) and [an auditor's notice](bug-auditor-notice-holds-round.md).

## Cost

No message changes, and validators of release 0.5.0 only ignore the further notices of a ClientHello. A member that crashes between a notice and its request delays the record by 5 s instead of 2, as one with a vote does.
A flooding member can occupy about 90 KB of notices instead of 30. A processor without a stream opens up to 12 further connections to each validator, and more beyond 128 batches.
