# The manual contradicted itself

**Found by** an independent, model-run list of the promises of release 0.3, which named 14 places, and a later model-run review of the manual against the code.

**Cause.** A change rewrote one page and left another that described the same rule.

**Fix.** Each page now follows the code. Nothing but reading tests this, and it has no cost.

| Subject | Now |
| --- | --- |
| The scope of `refused` | The protocol speaks of one attempt. The commands and Python speak of all attempts from one state directory. |
| Whether `unknown` ends | It does once the round is final. After a key rotation, that needs the new key. |
| A bank that crashes before its certificate | It may not be recorded. |
| Who verifies a proof | Every validator, unless it missed the round. |
| Progress, and the longest delay | The assumptions name the wait after a long outage, and the README the view timeouts. |
| A restored validator's wait | It needs f + 1 answers. |
| Open and active rounds | *Open* is the round of the clock, and *active* are the two after the last final one. |
| Default rank weights | A tenth of the member banks. |
| The largest benchmark | The README names the limit of 2^28 cells. |
| A curator without active banks | It still replaces an expired holdout. |
| `fetch_benchmark` without a benchmark | It returns the schema's public one. |
| The order of an upgrade | Curators are upgraded with the other clients. |
| `version` in `validator.toml` | It is listed. |
| LightGBM's `pred_early_stop` | The file does not hold it, so an import cannot detect it. The manual says that all trees are summed. |
| `zkpot verify --help` | It no longer says "offline", because the command synchronizes first. |
| The guarantee of admission | It links to the known issue that violates it. |
| Going back to an older release | It needs an empty data directory. |
