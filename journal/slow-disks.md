# View timeouts with slow disks

## Problem

A write counts as healthy for 10 s, but in release 0.2 a view's timeout followed only the validator's own writes, and ignored those over 2 s. When the quorum needed a slow disk, the fast
validators nullified each view before its vote was durable. With 31 validators, writes of 1.9, 2.1 and 5 s delayed a report by 10, 108 and 476 s.

## Options

| Option | Result |
| --- | --- |
| Keep samples of over 2 s | It helps only the validator whose own disk is slow. Not built. |
| Double the timeout in every view, or raise its cap | Faulty proposers could then make it grow, and a slow disk would still cost several views. Not built. |
| Announce slow writes, including the current one (rule F4) | Chosen. |

A notarization follows two writes of each voter, and each may wait for one in progress, so a timeout includes four. It uses the fastest quorum's latency, so that f slow or lying validators cannot lengthen it.
After f + 1 failed views it uses the slowest validator's, because faulty ones may announce fast disks and never vote.

## Results

In the scenario tests, with writes of 0.3 to 9.9 s on 4, 7 and 31 validators, a report takes 3 to 7 times the write latency. With real processes, 5 of 7 validators and one `fdatasync` of 9 s, round 1
was reported after 53 s. Release 0.2 had not reported it after 180 s. Each figure is from one run.
