# Checking the rolling upgrade

## Problem

Under 0.1, a new wire version stopped admission from the 11th upgraded validator to the 21st. Tests of the new code against its own
idea of the old protocol cannot show that this is fixed, so `scripts/check_upgrade.py` runs the real 0.1 binary, built from the git
history, and lets it write every key, model, benchmark and the genesis.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| Driver | The command line, from Python | The workload runner links the new client, and its banks are not 0.1's agent. |
| Oracle | Every bank is scored in every round, with the commitment that it registered in round 1 | "Every saved submission is recorded" also holds when nothing is saved. |
| Moment of each stop | Within 0.2 s of a deadline | Agents submit when a round opens. A stop in the middle of a round would hit nothing. |
| Benchmarks | One holdout from 0.1 that spans the activation, and one scheduled after it | They bind to their cut-off differently. |

## Results

| Run | Result |
| --- | --- |
| 31 validators, 5 others down in each step, 40 banks, 8 s rounds; twice, the first at a load average of about 100 | Passed. One audit verified 1,673 proofs in 42 rounds, which is all but the 7 of the remaining 0.1 bank after the activation. |
| 7 validators, 1 other down, 6 banks, 2 s rounds, as in CI; five complete runs | Three passed, in about 45 s. One ran before the `change` commands checked the validators' releases, and failed on exactly that. One failed because the whole machine stalled on memory for 98 s: no process logged anything, and an unrelated run of 0.1 stalled with it. |

The remaining 0.1 agent gets `invalid_proof`, with a message that names the proof versions. Its reads fail with a decoding error, and
already on the record that contains `set_rules_version`, two rounds before the activation. So banks should upgrade before that change
is submitted. No 0.1 command returned a result that silently ended at the activation.

## From release 0.2

Both runs had 31 validators, 5 others down in each step, 40 banks and 8 s rounds, on 32 shared cores.

| New build | Load average | Result |
| --- | --- | --- |
| `7818b07` | 150 to 340 | Failed on one submission, in round 1, before anything was upgraded. A 0.2 agent had registered 4 s before the deadline, and then took 4.5 s for its proof. Nothing was missing in rounds 2 to 42. |
| `6c324e0` | 110 to 220 | Passed, with the check unchanged. One audit verified 1,673 proofs in 42 rounds, which is all but the 7 of the remaining 0.2 bank after the activation. |
