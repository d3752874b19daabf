# Leads in the models and the bank's clients that were no bugs

Model-run tests left these untried. Each was run on the unchanged programs, or traced to an earlier fix.

| Lead | Result |
| --- | --- |
| Histogram boosting behind a scaler on float32 may export wrongly. | Four scalers, each on float32 and on two mixtures with integers: all 12 imports succeeded, and 0 of about 600 flagged rows differed. |
| A `binary:logitraw` booster may be cut at 0.5. | [Fixed earlier](bug-raw-booster-boundary.md): it needs a threshold. |
| A token that takes 200 ms may fail with 31 validators. | [Fixed earlier](bug-slow-token.md): 3 of 3 submissions were saved, in 23 to 26 s. |
| Each frame with an unknown configuration starts a task. | Only an answer to a request does, and a request has [at most two](bug-repeated-responses.md). This was read, not run. |
| A bank that crashes before its certificate loses the submission. | An agent was killed while two of four validators were paused. Restarted in that round, it was saved and included. Restarted after the deadline, it reported `late` and the result `refused`. |
| A backlog beyond the sealing time loses a submission silently. | With two of four validators paused until 11 s after the deadline, `submit` ended with `refused` and `no_quorum`. |

The last two ran once each. No fix is possible for a bank that is down at the deadline: only it holds the votes, and it has no receipt.
