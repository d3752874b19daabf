# One submission without a quorum let faulty validators delay every record

**Found by** the run `target-liars`, and confirmed by an independent, model-run test with validators that withhold `Closed` throughout.

**Symptom.** Both records of that test came 20.7 s after their deadlines, with a settlement interval of 20 s. Concurrent submissions that crossed a bank's limit in different orders had the same effect.

**Cause.** A submission that is on time at a few validators and reaches no quorum kept their announcements from being [exhaustive](exhaustive-announcements.md). Rule S4 then waited for the liars.
Validators alone cannot end that wait: the same messages occur if the silent ones are correct and slow, and hold the submission on time.

## Fix

The submitter knows more, and now says so with a **final withdrawal**. It sends one once the member has ended. It also does so if a quorum has answered with at most f votes, and f + 1 votes would need a validator that has sent an invalid answer. Such a member is not on time at f + 1 correct validators, so the guarantee is unchanged.
A transaction whose attempts are all finally withdrawn no longer counts. A validator that becomes exhaustive after its `Closed` announces again. Exhaustiveness only times the seal, so receipts and agreement are as before.

| Attempt | Result |
| --- | --- |
| Withdraw finally as soon as a quorum has answered | The simulator lost a submission that started 50 ms before T and waited 0.8 s for one slow verifier, which an existing test requires to be saved. |
| Do so from T + 1 s on, after a start in the last 400 ms | That also covered liars that never answer the banks, whose records came after 1.4 to 3.6 s. But it [lost submissions](bug-final-withdrawal-loses-submission.md) that the guarantee covers. |
| Withdraw each later vote of such a member too | It ended a relay whose witnesses arrived after 2 s. Those votes now only go without renewals. |
| Announce again only after a final withdrawal | The exhaustive model found a stall: an ordinary withdrawal lets a validator close, and the member is then admitted after all. |

## Tests

- `submissions_that_cross_the_limit_in_different_orders_do_not_delay_the_record` was the expected failure. Its bank now withdraws as the client does, and its limit is 1 s instead of S − 1 s.
- Three tests beside it cover the orders of arrival, other attempts and a restart. Two of the submission machine cover when it withdraws, and two mutants remove the conditions.
- The model of admission has five new scenarios and four new rules. The checks of the simulator and of both history checkers are unchanged.
- `workloads/persistent-liars.toml` runs it on processes. Six records came 1.3 to 2.8 s after their deadlines, and those of the original test after 2.6 and 2.5 s. Release 0.5.0 took the whole settlement interval of 10 s in two of three rounds. Each is one run on four shared cores.

## Cost

A new intent, which a client sends on a stream only if the validator selects the ALPN protocol `zkpot/4`. It needs no rules or wire version, but helps only once the client and the validators are upgraded. A failed submission costs up to one more signature for each validator.

## Still open

In these cases the submitter cannot tell a liar from a slow correct validator, or is not there to say so. Beside a validator that withholds `Closed`, each still costs S:

- A bank crashes or is faulty, or cannot reach a quorum. `a_late_start_stops_renewing_its_votes_for_silent_validators_after_the_request_timeout` remains the expected failure.
- A submission is on time at no more than f validators, and the liars do not answer it, or only refuse it temporarily. `workloads/persistent-liars.toml` with the `client_behavior` `stall` has that fault.
- At most f validators refuse a submission for its limit, and the liars do not answer it.
- The liars let one validator seal before it has read an on-time request, and withhold `Closed` from the others.
