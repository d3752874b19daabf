# A client's configuration history

## Problem

Each configuration repeated all past benchmarks, and a client stored, decoded and re-validated every configuration at each start.
After 241 daily changes of 144 holdouts that was 348 MB, and `ledger show` took 3 s and 728 MiB (fault C3).

## Options

| Option | After 365 changes of 600 banks | |
| --- | --- | --- |
| Drop past benchmarks from the schedule | about 20 MB, and over 1 s to check the keys (estimated) | Needed, but not enough. |
| Also store each change's edits, and only three whole configurations | measured below | Chosen. |
| Store only the newest configuration, and download older ones | constant | Every look-up of a round's configuration would need the network, including the offline check of a receipt. Not built. |

An old configuration is rebuilt from the trusted one, and compared with its stored hash. A stored change also shows that its
approvals were checked, which replaced a separate counter. The two changes were measured only together.

The ledger no longer sees that a past digest is scheduled again as a holdout, so `change propose` checks the history for that.

## Measurements

52,560 rounds, 365 changes, 600 banks and 30 running validators of 31 in one process, over plain HTTP. The records have no
submissions. The machine's load average was about 70 on 32 cores. `.ci/checks/aged-ledger.sh` runs this with four validators.

| | A rolling holdout per round | 144 scheduled holdouts per change |
| --- | --- | --- |
| `ledger show` by a new client | 1.05 s, 39 MiB | 1.56 s, 69 MiB |
| The next five runs | 0.034 to 0.047 s, 13 MiB | 0.054 to 0.15 s, 20 MiB |
| The first read of round 1 | 0.25 s | 0.51 s |
| State directory | 196 KB | 4.5 MB |

The state still grows by the length of each change's edits, and a validator's start lists one file per benchmark.
