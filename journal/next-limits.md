# The next limits

Question, written before the runs on separate machines: what breaks first when one dimension of `target-hosted` grows far beyond the target? One machine can show the bounds, quotas, descriptors and
work that grows faster than its input. It cannot show 100 validators' processors, 1.3 million connections, or 256 validators at all.

**The first bound to break was the queue of proofs, which now grows with the banks. After that, the validators' cores and the senders' networks set the limits. A sender whose backlog at the deadline exceeds 2 s loses submissions,
and with 256 validators the largest processor did, until it spaced its batches.**

The workloads are `workloads/limit-*.toml`: a third of the validators are paused, processors host 80% of the banks, and a round trip takes 250 ms. Unless stated, their proofs have 3.8 KB and take 0.4 ms to verify, against 16 KB and 1.1 ms at the target.
*Local* runs had four validators and the load generator on four cores, with a load average of 120 to 640 from other work, so their times mean little. *Full* runs had a machine with 4 vCPUs for each validator, and commit `9fe5149a`. Each figure is one run. T is the deadline.

| Limit | What breaks | What stands in the way | The measurement that shows it |
| --- | --- | --- | --- |
| 65,536 banks, 1,750 submissions a second | The p99, and the load generators | The validators' cores, even with small proofs. Verifying those of the target would alone take two to six cores. | Full: the median host was 85% busy or stolen, and the receipt's median and p99 were 0.78 and 4.0 s. It used 1,453 MiB at most. From its `Closed` to its report took 3.1 s, against 1.1 at the target. **The run is no pass:** 16 of 122 generators were lost, on machines that dropped about a million packets. The others lost none of 61,524 on-time submissions, and the round stayed open until T + 30 s. Local: none of 64,856 was lost, with 639 MiB. |
| The same, if no processor hosts them | Connections were evicted beyond 53,760 banks. **Fixed.** | A validator used at most 65,536 descriptors. It now uses up to 200,704. | Found by reading. No machine here allows over 20,000, so neither case was run. |
| A spike of 24,000 in 2 s | Hosted receipts take 7 s, and lone ones up to 51 s. | For hosted banks, the validators' cores: the spike takes each 34 CPU-s, or 8.5 s of four cores. For lone banks, probably TCP's backoff: 4,800 of them send 480,000 requests at once. | Full: none was lost. The largest processor's p99 was 7.9 s, and that of lone banks 46 s, while the median host was 38% busy. Their generators' tunnels dropped 70,000 to 150,000 packets each. The report came at T + 35 s. Local: none was lost, although the backlog lasted 41 s. |
| Proofs of 105 KB, 320 a second | Nothing but the latency | Verification, by calculation: 6.8 ms a proof need 2.2 cores, or 4.1 with AVX2. Relays need up to 470 Mbit/s each way, and a week takes 1.3 TB. | Local, with [padded proofs](../experiments/limits): none of 11,699 was lost, with 786 MiB. Without its verification, such a proof costs a validator about 1.1 ms more than a small one. Full, at `6b86ca86`, with only AVX2: all 240 real proofs of `limit-long-proofs`, sent within 0.75 s, had a receipt. The median and p99 were 1.25 and 1.54 s, and the median host was 80% busy. That run was stopped before its audit and its checker. |
| The same in a spike, or on slow verifiers | Beyond 512 MiB, refused proofs were uploaded again every second. **Fixed** up to 128 KiB a bank. | [The queue](#the-queue-of-proofs) is in memory. | Local, with a queue of 32 MiB and 9,600 proofs of 20 KB: the links carried 5.1 GB instead of 0.6, and 90% of the relays needed a repair. |
| A sender's backlog at the deadline | **On-time submissions are lost.** | A notice covers 2 s of its sender's delay, and a longer one would move the deadline. 1 Gbit/s relays 700 proofs of 105 KB a second, by calculation. | Local: 9,600 such proofs from T − 5 s on took the starved generator 11 s to send, and 7,220 were refused as late or overloaded. |
| 256 validators | On-time submissions were lost, **now fixed,** and the largest processor's receipts take 4.2 s. | That processor's uplink. A batch sends 256 certificates of 11 KB, so 24 batches a second take 540 Mbit/s, and its notices lapse as in the row above. That queue was reproduced in virtual time, and the submitter now [spaces its batches](uplink-queue.md) by their fixed bytes. | Full, with the target's proofs: 181 of 11,699 were refused. The median was 0.65 s for small processors and 0.82 s for lone banks. The p99 of all was 6.5 s, while the median host was 61% busy. It used 921 MiB at most, and the report came at T + 5.5 s. |
| The same after that change | The p99 | The slowest of 171 hosts, while the median one is 80% busy | Full, at `6b86ca86`, with only AVX2: none of 11,699 was lost, and the checker found no violation. The largest processor's median was 1.02 s, and the p99 of all 3.7 s. One validator was last for all of the slowest 1%. Half reported by T + 2.5 s, and the last at 9.1 s. |

## The queue of proofs

A validator holds each proof in memory until its verdict. 512 MiB are 5,100 proofs of 105 KB, or 8 s of four verifiers, whereas a backlog may otherwise last for the settlement interval of 60 s.
Beyond that limit a validator answers `overloaded`, and a refused relay is repaired by uploads to a quorum. So the traffic rises just when the validators have no time for it.

| Option | Verdict |
| --- | --- |
| Queue only the ids of stored proofs, and read them back | It would remove the limit, because an unverified vote has stored its proof anyway. But every verdict could then fail on a read, and the replica's jobs would have two forms. Not built. |
| A larger constant | One faulty peer can fill a quarter of it with early pieces, also on the validator of 600 banks that has 809 MiB. |
| **128 KiB for each bank, only for first submissions** | Chosen. A bank has at most one such proof in the queue, so a round of proofs up to that length always fits. Demoted proofs, relays and early pieces keep their limits. The [memory formula](sizing.md) rises by 960 MiB at 12,000 banks. |

`experiments/limits/full-queue.toml` is such a spike at a scale of 1 to 27. These are three alternating local runs. The later build also has other changes to the submitter and to the order of verification.

| | Before | After |
| --- | --- | --- |
| Answers `overloaded` | 53,326; 102,275; 58,723 | 0; 0; 0 |
| A validator's CPU-ms for each receipt | 0.74; 0.92; 0.82 | 0.65; 0.57; 0.59 |
| The generator's | 0.89; 1.12; 1.01 | 0.67; 0.62; 0.67 |
| The receipt's p99, s | 8.2; 18.0; 8.7 | 5.2; 5.6; 12.2 |

None lost a submission. All three runs before the change, and the last one after it, reported the round over 60 s late, as did the local runs of 24,000 and 65,536 banks. Where we looked, the report waited for the second verification,
whose threads have the lowest priority: 12,731 rewarded proofs of 65,536 needed 19 CPU-s, and got them in 30 to 160 s.

## Wrong guesses

- We expected the quotas of a processor with 27,500 banks, or the 64 MiB of requests being received, to break first. The validators that we sampled evicted nothing, and no submission ended for a quota.
- The 7,220 lost submissions had the outcome `overloaded`, so we took them for the full queue. The trace showed the answer `late`, which the client reports as `overloaded` if its call began on time.
