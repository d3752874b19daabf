# The remedy for a fork left running clients failing

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A curator that had read the abandoned history announced nothing after the manual's last step.

**Cause.** The step moved the files of record hashes, but a running process also keeps those in memory, as it must to refuse a second history.

**Fix.** The step now stops the process first. The program is unchanged.

**Test.** The finder's script follows the manual's step, and passes with the new one. `the_manuals_remedy_for_a_fork_needs_a_restart_and_then_succeeds` checks the wording, that a running client still refuses
once the file is gone, and that a new one continues. The auditor's page had the same omission. `fails_and_the_survivor_alerts_after_a_fork_that_drops_a_new_bank` checks the remedy that `zkpot status` prints.
