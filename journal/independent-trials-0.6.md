# Independent trials for release 0.6

Each trial was model-run, by an author of none of the code, on real processes. Each bug has its own entry or a [known issue](../docs/known-issues.md).

## Trials of release 0.5.0

| Part | New bugs by tier 1, 2, 3 | What held |
| --- | --- | --- |
| Admission and agreement | 1, 2, 1 | Nine runs of [a new checker](../tests/faults/core/README.md): 88 promises, 170 rounds, 69 power losses and 17 full disks, without a lost receipt, fork or wrong record. A validator refused all 805 forgeries of the crate's cheating provers. No submission of about 780 was lost to pauses. |
| Clients | 2, 4, 3 | A real curator, agent and processor with holdouts of 500,000 rows; 1,677 entries of 43 banks under 37 random faults; CPU quotas of 5%. |
| The operator's tools | 2, 2, 3 | 194 random steps of changes, backups, rebuilds and deletions, each run with a passing audit; the pruning of 35,000 proofs, a twelfth of a real day's bytes. |

Failed and unfinished runs:

- Six of the checker's nine runs reported violations. One was the bug of SIGTERM; the others came from its harness, its limits or overloaded cores. One receipt of 4.4 s was not traced. It ran only on 0.5.0.
- `prlimit` on a validator was refused, so a lack of descriptors was not among its faults. No memory control group was tested.
- One random run of the operator's steps ended with an error of its harness, and was repeated with the same seed. Two scripts needed a second design.

Leads without a reproduction:

- TLS records or HTTP chunks of one byte stay in the foreground. A liar that answers padding early raises a bank's measured uplink for good.
- A failed piece restarts a period's encoding from its first round. A record of 256 registrars with 1 MB each reaches the limit of a catch-up message.
- `genesis restore` does not warn of a damaged scheduled benchmark. An export that was interrupted with `--allow-lost-holdouts` resumes without it.
- A token that returns after an absence is not found again. A curator takes a file whose modification time is in the future while it is written, and `curator withdraw` can take another file of the same name.
- Not tried: torn writes, validators that sign contradictions, a log beyond 1 GiB, and a period of full size.

## Trials of the fixes

| Fixes | Bugs | Of those, new with the fixes | Changed checks |
| --- | --- | --- | --- |
| Imports | 6 | 3 | none |
| The agent | 6 | 4 | four weaker |
| Storage and holdouts | 7 | not separated | one weaker |
| Members | 7 | 5 | two cases lost |
| Admission | 3, and a false alarm of the checker | 3 | four weaker |
| Connections | 4 | 2 | none weaker |

Every group's first fix had a bug of tier 1 left or added. The fixes that followed these trials have had no trial of their own.

Mixed ledgers of 0.5.0 and the new build held in five of the trials. Two had the black-box checker: 33,169 cases with mixed validators, and 27,691 with old clients.

**A fix that weakened a promise.** The trial of admission lost a submission that started 0.39 s before the deadline, and that 0.5.0 saved: one needed vote came 2.5 s late, after the final withdrawal. It also found that the simulator's
new exemption hid that case. The withdrawal was first kept, because the manual promises nothing for the last 0.4 s. But the protocol's guarantee has no such condition, so the margin and the exemption were removed.

Failed runs:

- Three trials got a wrong binary. Two were copied before their build had ended, and one was built with its fixes disabled for a test. Each trial noticed, discarded at least 18 runs in all, and used another build.
- A script of `undo-registrar`'s thief no longer set up its case, because one state directory now defers a second edit of a bank. Its copy in `tests/known_bugs` gives each edit a directory.
- The script of the export on a narrow link failed in its setup with 31 validators on two cores.

Leads: a damaged `identity.age` is accepted while an old copy exists; a connection that waits for a slot may hold a record; owners that reopen transfers can keep a budget closed; a silent notice handshake holds requests for up to 10 s.

**A second reading of the checks.** An independent, model-run reading of the checks that changed after the trials found the simulator's guarantee and obligations equal to those of 0.5.0 again. Two things are weaker than they could be.
The simulator owes nothing to a request that follows its lasting notice by over 5 s, which 0.5.0 refused as late; that is a known issue. The admission model does not cover liars that stay silent towards a bank.

## CI

The first full run on the merged fixes failed in three steps: a test of a survivor's backfill after a fork, a comparison with LightGBM that expected no question, and a type error in the Python package.

Of the 144 regression scripts for release 0.3, 139 passed on that commit, on one core each. The other five are those of 0.5.0: four cannot set up their case, and the restart during a long stall is a known issue.

The second full run passed. On its build, the 104 scripts of the bugs that are fixed passed, once each on two cores.
