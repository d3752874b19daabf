# Direct admission on separate machines

## Problem

Release 0.1 lost on-time submissions under a spike. The design predicted a p99 of 394 ms for `spike` and 1,351 ms for `spike-12000`,
from 1.18 ms of CPU per submission on four free cores. [The next steps](burst-cpu-time.md) have the figures at `e24a6e9`, and [performance](../docs/performance.md) the machines.
Each figure below is one run, and each row used other machines, so differences under about 20% are noise.

## What each step gained

| Build | `spike` p99, worst round, ms | `last-moment` | `spike-12000` | Missing of 11,999 |
| --- | --- | --- | --- | --- |
| `3105892`: the design as written, with the vector verifier | 1,385 | | 9,637 and 9,087 | 3 and 0 |
| The same on the standby route | | | 8,413 | 0 |
| `4eb73cd`: standbys without proofs, fewer polls, leaders confirmed only when idle; plus votes on the kernels | 1,048 | 804 | 7,720 | 0 |
| `e24a6e9`: pinned threads, prefaulted buffers (three runs) | 840 to 1,004 | 656 to 661 | 5,514 to 5,731 | 0 |

The changes within a row were not timed separately, except [pinning](worker-pool.md). Sampling each thread and profiling the slowest
validator found these causes:

1. **Standbys fed the overload**, as 0.1's hedges had. While one validator was behind, the other twenty forwarded proofs that everybody
   held: half a core on the peer links.
2. **The second verification ran inside the spike.** Every early proof is a leader, and a batch on dalek cannot be interrupted.
3. **Staying connected was a load.** Two health checks a second from 4,800 banks saturated the API before the spike began.
4. **The kernel put all four API threads on one core.** They waited 3.0 s per second in its run queue and used 0.8 of a core, while the
   workers, at a lower priority, ran on the others.
5. **First-touch page faults** took a third of the API's time, because these machines return free pages to their host.

Wrong guesses: the network tunnel was not the queue (a kernel connect took 2 to 13 ms in 15 of 16 probes during a 3 s backlog), and the API
threads were not blocked on a lock. The standby route was no cure: its median was 70 ms worse and its tail about the same.

## Roofline

The floor is 320 ms. In a light burst the median is 356 to 399 ms: 12 ms more for the handshakes, then two commits, a verification, and
four trips through the tunnel and the delay timers. The p99 of `churn-wan` is the tail of the slowest of 21 shared machines.

In a spike the slowest validator spends 4.6 ms per submission, of which 1.5 are the tunnel and other guests. The product's 3.1 ms are 2.6
times the design's, on vCPUs that run at about half the speed of a free core. `spike` then needs 620 × 4.6 / 4 = 710 ms of every core, of which 250 overlap
the arrivals, which gives 320 + 460 = 780 ms. `spike-12000` needs 5.9 s, of which 2 overlap, which gives 4.2 s. Even the design's 1.18 ms
at half speed would give 670 ms and 3.3 s on these machines. The 600 ms and 2 s targets need free cores, or less work than the design has.

## Fault workloads

Every workload but `burst` ran at `fdbe50a` or later. We first gave each an 8-core machine for all 31 validators and the banks. That was too
small for ten of them: the load generator lagged, in most by seconds, on-time submissions were lost, and three runs left late attempts
unanswered for over 5 s. On separate machines, one 8-core generator still lost submissions in `flood`, `last-seconds`, `last-seconds-churn`
and `hot-gateway` (4, 86, 17 and 177, at a lag p99 of 220 to 466 ms). With enough generators all ten had no violation, and only `quorum-loss`,
by design, refused on-time submissions. Direct admission thus needs much more CPU at the banks' end than 0.1 did.

Against 0.1 on two-core machines, with the banks' delay in the network for both, one run each:

| Workload | 0.1: p99, worst final | Now |
| --- | --- | --- |
| `dead-proposers` | 136, 997 | 95, 978 |
| `lossy-wan` | 3,685, 3,209 | 1,112, 3,220 |
| `validators-100` | 1,242, 1,481 | 712, 1,190 |

## A queue of handshakes lost rounds

This was [fixed later](arrival-stamps.md).

A request is stamped once it has been read, so a bank that waits for its handshake is not yet on time. The two missing submissions began
1.1 and 1.2 s before the deadline, and their sixth connection was ready after 2.1 and 2.3 s. The generators were saturated in that run, but
[the promise check](promise-check.md) reproduced the loss with a generator that was not. No timer can fix it. The options, none built:

| Option | Cost |
| --- | --- |
| Subtract from the stamp the time that the validator made the connection wait, by the kernel's receive times | `Closed` must wait for the handshakes that began before the deadline, and a flood must not extend that wait |
| Name the transaction in the ClientHello, and stamp that | the claim is unauthenticated until the handshake ends, so it needs a bound per address |
| Keep the agent's connections open between rounds | memory for every bank, which is already reserved; no help for `submit` |
