# The download of the next benchmark aborted an agent whose proof fitted

**Found by** an independent, model-run test of the banks' clients.

**Symptom.** Under a limit of 439 MiB, for a proof of 274 MiB with its benchmark of 95 MiB, an agent aborted on a failed allocation in each round that had a new benchmark.

**Cause.** The next round's benchmark was loaded beside the open round's and its proof, and no check counted it.

**Fix.** That load waits until three times the size of the benchmark in memory is available beside the last round's largest proof. If that never holds, the round loads its own benchmark, after it has dropped the previous one.

**Test.** `a_benchmark_is_loaded_ahead_only_beside_the_memory_of_a_proof` tests the condition. No test in the suites runs an agent under such a limit.

**Cost.** With so little memory, the download and the proof take their time within the round. A benchmark that is much larger than its predecessor is still not counted.
