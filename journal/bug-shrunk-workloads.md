# The workloads with 12,000 banks were shrunk after failing runs

**Found by** a model-run review of the journal and the git history.

**Symptom.** 372c4c3 and bb94d26 reduced `downloads-12000`, `bad-downloads-12000` and `bad-results-12000` to as few as 64 rows. [One earlier run](downloads.md#the-first-attempt) had violations that nobody traced, and its data is lost.

**Fix.** The three files have their sizes again. docs/performance.md says which sizes its figures used.

**Runs.** We had 12 cores, divided between the validators and the load generators. Only the number of banks was reduced, and for the downloads the links in proportion. Each row is one run.

| Workload | Banks | Cores of validators, generators | Missing | Failed reads | Final after, s | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `bad-downloads-12000` | 1,500 | 7, 5 | 0 of 3,000 | 0 | 7.7 in round 1, then at most 1.1 | 0 |
| `bad-results-12000` | 1,500 | 8, 4 | 0 of 1,500 | 0 | 0.8 | 0 |
| `bad-downloads-12000` | 4,000 | 7, 5 | 2,192 of 3,000 | 3,991 downloads | up to 176 | 2,107 |

The downloads of the first row took 1.03 times their payload, and ended 20 s before their round opened. `downloads-12000` is the same without faults, and was not run.

**The last run is invalid: its load generators were late.** Their cores were saturated from the agents' start to the end, with about 44 threads waiting. Requests started a median of 3 s and up to 50 s late, and all ten generators ran out of
their 20,000 file descriptors. Failed handshakes were repeated, which also kept the validators' API threads on four to six cores, and left their verifiers 0.3. A compiler that we ran on the generators' cores from 75 to 260 s made it worse, but
did not start it. The violations were 1,709 of `late_is_refused`, 324 of `delivered_is_recorded`, 73 of `timely_finality`, and a release that the generator started after its deadline. None concerned a receipt, a record or a proof that was served.

That does not establish the cause of the lost run. It had the same symptom of late reports, on machines whose load was not recorded.

**What the full size needs.** At their peaks, the valid runs kept about six cores of validators and three of generators busy, and needed 14 GB. Eight times that is about 48 and 24 cores, and 110 GB. It also takes 32 generators at a limit of
20,000 file descriptors, and a limit of 52,096 for each validator. **The restored workloads have no result at full size.**
