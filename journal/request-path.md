# From a frame to a vote: where a spike's CPU time goes

## Problem

The first build with streams was no faster than 0.2 on 31 machines: `spike-12000` had a connected p99 of 2,558 ms, with 850 ms to the certificate and 2,134 ms for the
acks. Certificates took turns with batches of proofs on the verifiers. A validator therefore acked only as fast as it verified, and it is the certificate that
lets it defer a proof.

## Method

[The load generator](../experiments/validator-capacity/README.md) sends 4,800 real proofs in 2 s on open connections to one validator, whose 20 peers are idle. It adds 80 ms to each
round trip, and waits for the verdict only where this validator is among the 11 assigned ones. The floor is 160 ms. The validator had two cores of a host with AVX-512
and a load average of 30 to 90, on which a core had about 60% of its quiet speed. The builds ran alternately, three times each.

## Results

Times are µs of CPU per submission until the last receipt. "Requests" is the API, signature, consensus and storage threads. Each row adds one change.

| Build | p99, ms | Requests | Verifiers | Background | All |
| --- | --- | --- | --- | --- | --- |
| 0.2, whose verifiers also check certificates | 995, 757, 891 | 425, 378, 387 | 727, 693, 729 | | 1,168, 1,086, 1,130 |
| Streams and 11 verdicts, with certificates on threads of normal priority | 333, 1,061, 667 | 458, 609, 488 | 335, 414, 403 | 87, 114, 121 | 890, 1,156, 1,024 |
| All signatures in batches, at most one short batch in 4 ms | 637, 313, 628 | 431, 378, 475 | 415, 415, 375 | 95, 76, 137 | 954, 879, 1,002 |
| Background batches wait while all verifiers are busy | 315, 447, 328 | 374, 449, 426 | 435, 358, 393 | 65, 68, 70 | 885, 887, 902 |

- Batches save about a sixth of the requests' time, mostly through fewer wake-ups and commits. They can add 4 ms to each of a receipt's two steps. Their effect on the p99 is within the noise.
- A nice value of 19 still left the background a fifth of the verifiers' time, which is the share that decides the latency. Postponing it gave the lowest worst p99.

## The miss, against the roofline

The aim was half of 0.2's CPU time until the receipt. On two cores it is 76 to 82%, or 70 to 75% without the background.

- The verifiers' time has halved, as designed: 11 of 21 proofs are 52%.
- The requests' time has not. Their cryptography and packets need about 90 µs on a quiet core, or 150 here, against 420 measured. The profile is flat: signing the vote and the ack takes about 70 µs,
  SHA-256 20, the signature cache's hashing 16, and no other function of these threads over 2% of the process.
- Even at that roofline, 150 + 0.52 × 660 µs are 44% of 0.2's time, so the aim leaves 70 µs for four thread hand-offs in each of two steps, TLS framing, the core and the log.
- On four cores nothing is saturated, so the validator verifies nearly every proof before its certificate arrives: 1,528 µs against 1,540, with a p99 of 203 ms against 217 (one run each).

| Further option | Result |
| --- | --- |
| Never start an unassigned proof before its due time | Rejected by reasoning. It would lower this figure, but idle cores are free, and ten silent validators would then add up to 660 ms. |
| `SCHED_IDLE` for the background | Rejected by reasoning. Any other busy program would then hold up the report. |
| One signature on a Merkle root of votes | Not built. A prototype saved 45 µs, and added 2.8 KB to a certificate. |

## A flood of connections

`.ci/checks/connection-load.sh`: one validator on four cores, loopback without added delay, 20,000 connections a second from 256 addresses, and phases of 3 s that begin with the flood.

| Connected banks' p99, ms | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| No flood | 12 | 13 | 13 |
| Anonymous flood | 32 | 17 | 17 |
| A member's flood | 34 | 24 | 24 |

Nothing was lost. The first run, on a busier host, misses the aim of at most twice the p99. The flood adds at most 22 ms, which would be 14% of a receipt's two round trips of 80 ms. The likely cause is its start,
when it spends [its addresses' credits](connection-floods.md) at normal priority.

On separate machines the gains are smaller and the flood costs more. There the validators' CPU time fell by 15% before the last change above, and a flood raised the
connected p99 from 217 to 545 ms, which misses the aim. An earlier profile showed about 1.1 ms per submission in those machines' network tunnel and kernel, which loopback lacks.
