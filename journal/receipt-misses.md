# What remains of a receipt's cost, and whether the throttle pays

## Problem

Every receipt target was missed. Nobody had profiled new connections, the flood or the client since connections began to last, and
[the throttle](verification-order.md#validators-verified-83-of-a-burst-not-52) had never been compared with a build without it.

## One validator

[The generator](../experiments/validator-capacity) sent 3,600 real proofs at 2,400 a second, with 80 ms round trips. The machine was an otherwise idle 32-core Zen 3, which has only AVX2.
The builds, `d226f38` and `6c324e0`, ran alternately. CPU times are the median µs per submission until the last receipt. "Requests" is the API, signature, consensus and storage threads;
the verifiers of 0.2 also check certificates.

| Cores, connections | Build | p99, ms | Requests | Verifiers | Background | All |
| --- | --- | --- | --- | --- | --- | --- |
| 2, connected | 0.2 | 2,153, 2,167, 2,132 | 386 | 1,571 | | 1,972 |
| | 0.3 | 853, 888, 882 | 420 | 753 | 98 | 1,289 |
| | without the two savings below | 872, 939, 938 | 438 | 752 | 95 | 1,309 |
| | without the throttle | 840, 998, 865 | 426 | 749 | 84 | 1,268 |
| 2, new | 0.2 | 2,821, 2,887, 2,919 | 670 | 1,592 | | 2,308 |
| | 0.3 | 1,452, 1,479, 1,506 | 694 | 737 | 96 | 1,550 |
| | without the throttle | 1,442, 1,556, 1,462 | 685 | 743 | 95 | 1,535 |
| 4, connected | 0.2 | 499, 465, 520 | 401 | 1,584 | | 1,995 |
| | 0.3 | 301, 300, 304 | 453 | 1,250 | 171 | 1,886 |

A saturated validator thus needs 65% of 0.2's CPU time until the receipt. One with spare cores needs 95%, because it uses them for proofs that it must verify before its report anyway.

## What the profile offered

These shares are from a busy Zen 5, on which requests took about 600 µs.

| Cost per submission | µs | Decision |
| --- | --- | --- |
| A certificate's digest was computed for each vote, twice | about 10 | **Removed.** In the runs above, the signature threads fell from 187–193 µs to 177–180. |
| Renewing a connection's reservation edited three trees for each frame | under 10 | **Removed.** The API threads fell from 121–127 µs to 119–122, which is within the noise. |
| Finding a bank's id in an ordered map | about 10 | A hash map made the debug output of equal configurations differ, which a test caught. Reverted. |
| Hashing votes into the signature cache | 20 | Left. The cache is what makes a signature that a batch omits fail safely. |
| The bank's two signatures on curve25519-dalek | 35 | Left, so that a defect in our own kernels cannot forge a bank's signature. |
| Signing two or three claims | 85 | Left. It needs a second C library, or our own constant-time arithmetic. |
| A handshake, of which X25519 is over a quarter | 400 | Left. Reusing the ephemeral key would save about 50, and weaken forward secrecy. |

The two savings are 1.5% of the process. The client's profile is as flat: no function of a run with both kinds of connections has 3% of the samples. It takes 4.1 to 4.3 ms
connected, and 12.4 to 12.8 ms on new connections, on that Zen 3. We changed nothing there.

## The throttle

On one machine it changes nothing. Besides the table above, we ran seven real validators, of which five were live on two cores each, and 2,400 connected banks in 0.6 s
([the variants](../experiments/verification-order)). That Zen 3 was noisy: the p99 followed the generator's own CPU time.

| Variant | p99, ms |
| --- | --- |
| Throttle | 1,444, 1,817, 1,773 |
| None | 2,122, 1,552, 1,520 |
| None, and slices of 100 ms for the verifiers, so that every waking thread preempts them | 1,877, 2,334, 1,479 |
| None, and `SCHED_IDLE` | 1,944, 1,756, 1,704 |
| None, and short batches up to 16 | 1,977, 1,434, 1,835 |
| None, and no background batch while any verifier is busy | 1,898, 1,482, 1,420 |

On 31 machines, `spike-12000` had a connected p99 of 1,440, 1,727 and 1,483 ms with the throttle, and 1,433 in one run without it. We had deleted it on that evidence, and restored it after reading
the p99 of each live validator's vote:

| Vote p99, ms | Median validator | Second slowest | Slowest | Validators over 400 |
| --- | --- | --- | --- | --- |
| Throttle | 155, 172, 189 | 381, 275, 330 | 461, 1,025, 673 | 1, 1, 1 |
| None | 322 | 734 | 812 | 10 |

**It stays.** It keeps the requests of 20 machines from queuing. A receipt needs all 21, so the gain reaches the bank only if the slowest keeps up too, or if fewer than ten have failed; we did not run that case.
The likely reason why one machine hides the effect is that loopback has no tunnel, and that AVX2 makes proofs the limit there.

One run each of `spike` on those machines had a p99 of 400 ms with the throttle, 483 without it, 359 with long slices instead, and 332 with `SCHED_IDLE` instead. Three runs of the shipped build
ranged from 388 to 615, so that decides nothing. Long slices are the variant to repeat: unlike `SCHED_IDLE`, they keep a receipt's proof ahead of demoted ones.

## The misses, against the roofline

One machine was the slowest in every one of those runs. During the burst, its four vCPUs were divided as follows, in percent. About a tenth went to the light load of an overlapping run.

| Connections | Requests in user space | Kernel and tunnel | Steal | Verifiers |
| --- | --- | --- | --- | --- |
| Connected | 28 to 31 | 33 to 35 | 11 to 13 | 20 to 21 |
| New | 34 to 35 | 38 to 40 | 14 to 15 | 10 to 11 |

| Target | Roofline | Why it is missed |
| --- | --- | --- |
| `spike-12000`, connected | The slowest machine needs three quarters of its time before any proof, and the others need nearly all of their rest for 11 verdicts per receipt. | It is just past saturation, and a receipt waits in its queue twice. |
| `spike-12000`, new | A handshake adds 280 µs to 420 on an idle core, and more packets. The slowest machine then needs about 4 s for requests that arrive in 2. | No scheduling can help: its verifiers already have only a tenth. It takes more cores, or lasting connections. |
| The spikes of 600 banks | [The same rate for 250 ms](verification-order.md#the-misses-against-the-roofline) | The same saturation, with half-full batches. |
| Light load | 160 or 320 ms of round trips. The median adds about 20: the tunnel, two commits, and one proof on cold caches. | The targets leave 10 or 20 ms for the tail of the slowest of 21 shared machines. |
| Half of 0.2's CPU time | 52% of the proofs are 753 µs, or 38%. The target leaves 233 µs. | Requests take 420, of which signatures are over half, and the background takes 98. |
| A flood at most doubles the p99 | Each connection costs about five packets in the kernel and the tunnel, even if the validator refuses it. | See below. |

On the idle Zen 3, `.ci/checks/connection-load.sh` sent 20,000 connections a second to a validator with four cores, on loopback and without added delay. Nothing was lost.

| Connected banks' p99, ms | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| No flood | 9.4 | 9.4 | 8.9 |
| Anonymous flood | 14.8 | 16.8 | 17.2 |
| A member's flood | 20.7 | 26.3 | 19.8 |

The validator and its kernel thus add at most 17 ms, a tenth of two round trips of 80 ms.
On 31 machines the p99 was 281 ms without a flood, 237 with one at validator 1, and 1,163 with one at validator 0, in one run each. Only the flooded validator's votes were late, and its machine was among
the slowest in `spike-12000`. We attribute that to its tunnel and kernel, but did not profile them.
Only a packet filter could drop a flood earlier. We did not build one into the validator, because it would shut out the banks that share a flood's address.
