# An outage gave verdicts from an outdated configuration

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** With no validator reachable, a valid receipt was invalid, a member was `unknown_bank`, and the metric was the old one. One
validator's `not_final` made a receipt `pending`.

**Cause.** A failed synchronization was ignored on the assumption that the next request would report it, but these verdicts need no request.

**Fix.** A verdict that depends on the newest configuration needs a synchronization that a quorum answered, and is otherwise replaced with
the outage. Other commands warn. `pending` needs the latest round from f + 1 validators.
`change propose` and `inspect` still work offline, but say that the change is not checked instead of "Ready to submit".

**Tests.** `an_outage_gives_no_verdict_from_an_outdated_configuration` and `one_of_four_validators_cannot_show_that_a_round_is_pending`.

**Cost.** `pending` takes one more read. Without a quorum, the model commands need `--metric` instead of `--config`.
