# The explorer misreported silent validators and changed keys

**Found by** an independent, model-run test in Chromium, with validators that use TLS.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With most validators silent, it showed no banner, and blamed its own process. | The read of the latest header waited for them in each step, beyond the page's timeout. | The read ends with the status queries' 8 s, unless more than f validators have answered those. A timeout no longer blames the process, which has its own heartbeat. |
| After a rotation or removal, the history showed bank 0. | The own bank was looked up only in the newest configuration. | All configurations are searched. A former member's history ends with its last round. |
| A refused key was shown as a lost quorum. | `unauthorized` counted as unreachable. | Readiness then comes from the public gateway status, and the banner names the refusal. A new key in the key file is adopted once the old one is refused. |
| The header counted former members. | It used the length of the list of names. | It uses the member count. |
| An amount wrapped instead of a name. | Chromium breaks at `<wbr>` despite `nowrap`. | Only the narrow layout displays those elements. |

**Tests.** `tests/browser/test_membership.py`, and `test_a_name_wraps_instead_of_an_amount_on_a_desktop`.

**Cost.** If at most f validators answer and the others are silent, `zkpot status` shows the final round as unknown, where it showed an unconfirmed one after 20 s.
