# The cost of an idle validator

## Problem

An idle validator must use under 2% of a core, and one sample had shown 2.5%. `scripts/measure_idle.py` now sums each thread's scheduler time over
20 s, for 31 validators that the workload runner polls twice a second.

The polls cost 0.06%. The rest is 120 heartbeats a second in each direction, and the profile is flat: about 100 wake-ups a second of the network threads, each
of 140 µs with cold caches on a virtual machine, and another of the consensus thread for each. So only the number of wake-ups matters.

## Options

Single runs on Zen 5 at a load average of 20 to 40, in percent of a core. The first three rows are cumulative, and each later one adds to them.

| Change | Network threads | Consensus thread | Total | Choice |
| --- | --- | --- | --- | --- |
| none | 1.27 | 0.52 | 1.85 | |
| a heartbeat without news does not wake the consensus thread | 1.28 | 0.19 | 1.55 | kept |
| a link polls only the connection that was woken | 1.42 | 0.24 | 1.74 | dropped: no gain |
| heartbeats in 250 slots of the wall clock, as the control of the next two rows | 1.44 | 0.22 | 1.72 | |
| in 4 slots | 0.84 | 0.19 | 1.10 | kept |
| in 1 slot | 0.57 | 0.15 | 0.78 | dropped |

The first two rows are 3% too low, because the script then counted one idle watchdog process as a validator. The last total leaves out a proof that was verified during the sample.

**Deferring.** Every event carries its time of arrival, so the replica computes the same timeouts and round trips whenever it handles a heartbeat. The thread
wakes for its own timers, and shortly before its status would show the quorum as overdue. A heartbeat with news, or after a long silence, wakes it at once.

**Slots.** By calculation, with one slot the time until a cut-off gateway reports an overdue quorum (rule F4) would be uniform from 31 to 281 ms. With independent phases it is near
160 ms, and four slots keep it near that. The gain needs clocks and delays that agree to about a millisecond, so it is smaller between distant machines.

Fewer heartbeats were not tried: the detector's 750 ms is most of the finality time with dead proposers.

## Result

Alternating runs on an idle Zen 3, in percent of a core:

| Commit | Mean of 31 validators | Busiest |
| --- | --- | --- |
| `9f39601`, before | 1.98, 1.82, 1.70 | 2.19, 1.91, 1.82 |
| `7709794`, after | 1.20, 1.27, 1.23 | 1.27, 1.38, 1.32 |

## A test that depended on its seed

The slots changed the simulator's random draws, and the test of ten crashes in a broadcast saw only nine. A validator that receives the finality certificate
before it votes never sends the ballot that triggers its crash. That happened in 4 of 40 seeds before the change and in 3 after it. The test now runs three seeds, each
under the same time limit, and still requires ten crashes in one.
