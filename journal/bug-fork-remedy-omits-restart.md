# The remedy for a fork left running clients failing

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A curator that had read the abandoned history announced nothing after the manual's last step.

**Cause.** The step moved the files of record hashes, but a running process also keeps those in memory, as it must to refuse a second history.

**Fix.** The step now stops the process first. The program is unchanged.

**Test.** The finder's script follows the manual's step, and passes with the new one. No test in the project covers this wording.
