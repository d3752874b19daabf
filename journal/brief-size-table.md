# Where the time goes with 31 validators and 600 banks

Proof version 3, batches and relays were built for 100 validators and 12,000 banks. Did they slow the smaller consortium, whose receipt p99 in `churn-wan` was 194 ms against a limit of 160?

**Receipts and reports take as long as in release 0.4.2. A validator uses two thirds more CPU time in a run of two rounds, and a quarter more memory.**

## Method

Release 0.4.2 (a6ae45b7) and fd6d8f25 ran alternately, three times each, without a warm-up. Each commit used its own `zkpot-bench` and its own proofs, which were made beforehand.
All 31 validators and the load generator shared one otherwise idle virtual machine: 32 vCPUs of an AMD EPYC (Zen 3, only AVX2), 128 GiB, ext4, Linux 6.18 and a limit of 20,000 file descriptors.

To save time, both commits ran **two of the file's three rounds**. The 10 busiest validators are killed in round 1 and paused in round 2; round 3, with the partition, did not run.
The links are simulated, with a round trip of 80 ms and no slow start. No bank reads its result.

```sh
cargo build --release -p zkpot-bench
options=(workloads/churn-wan.toml --set 'connections="connected"' --set read_results=false --set rounds=2 --cache-directory "$PWD/cache"
  --set 'faults=[{kind="kill",round=1,at=-15.0,duration=25.0,select="busiest",count=10},{kind="pause",round=2,at=-15.0,duration=25.0,select="busiest",count=10}]')
target/release/zkpot-bench prepare "${options[@]}"
target/release/zkpot-bench --json run "${options[@]}" --observations run.json   # 0.4.2 has neither --observations nor explain
target/release/zkpot-bench explain run.json
```

An earlier comparison was invalid, because the newer generator [exhausted its file descriptors](relaying-submitter.md#the-load-generators-descriptors). That did not recur.

## Every run

Each cell lists runs 1, 2 and 3. In all six, the 1,186 on-time submissions and the 12 of the last second had a receipt, and there was no violation and no generator error.

| | 0.4.2 | fd6d8f25 |
| --- | --- | --- |
| Receipt p50, ms | 179.2, 181.0, 179.8 | 179.6, 179.7, 178.9 |
| **Receipt p99, ms** | **193.5, 198.0, 194.5** | **193.0, 195.9, 195.0** |
| Slowest receipt, ms | 219, 216, 219 | 214, 216, 223 |
| Deadline to the last report, slower round, ms | 363, 368, 371 | 358, 357, 353 |
| Catch-up after the kill, ms | 650, 645, 640 | 641, 657, 634 |
| Catch-up after the pause, ms | 966, 941, 1,008 | 450, 475, 411 |
| A validator's CPU ms per receipt in a round, median | 11.3, 12.0, 11.8 | 11.6, 11.4, 11.1 |
| The same, maximum | 11.7, 13.2, 12.1 | **28.9, 32.2, 28.7** |
| The busiest validator's CPU s, with its start | 32.8, 34.2, 32.6 | **54.5, 55.5, 54.5** |
| A validator's highest peak RSS, MiB | 209, 212, 212 | **265, 260, 262** |
| The generator's CPU ms per receipt, cheaper round | 25.1, 27.5, 26.1 | 26.8, 26.6, 25.3 |
| The same, costlier round | 31.4, 36.9, 32.5 | 33.1, 31.4, 31.2 |
| The whole machine's CPU s | 948, 1,008, 965 | 1,433, 1,484, 1,418 |
| Its vCPUs' wait for the host, s | 0.9, 13.3, 1.3 | 2.5, 10.5, 3.8 |

The median p99 is 195.0 ms against 194.5, which is within the release's own range, and 1.22 times the limit. Each commit's worst p99 came in the run whose vCPUs waited longest for the host.

## The breakdown of fd6d8f25

This is the [breakdown](../docs/breakdown.md) of run 1, which had the best p99. In runs 2 and 3, no phase differs from it by more than 0.017 s, and no share of the cores by more than 2 percentage points.
It pools 1,200 receipts. At least 21 validators were live, and T is the deadline.

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| The generator starts the request | 0.000 | 0.000 | 0.000 | 0.003 | 0.006 |
| A quorum of votes | 0.080 | 0.094 | 0.097 | 0.103 | 0.110 |
| Then 11 verdicts | 0.000 | 0.000 | 0.000 | 0.001 | 0.006 |
| Then a quorum of acks | 0.080 | 0.085 | 0.089 | 0.096 | 0.112 |
| **Receipt** | 0.160 | 0.180 | 0.186 | 0.193 | 0.214 |
| A live validator has answered every request, after T | 0.000 | 0.006 | 0.015 | 0.020 | 0.020 |
| It closes | 0.016 | 0.035 | 0.087 | 0.088 | 0.088 |
| It seals | 0.056 | 0.080 | 0.130 | 0.131 | 0.131 |
| It has the notarization | 0.176 | 0.217 | 0.262 | 0.262 | 0.262 |
| It decides | 0.216 | 0.268 | 0.306 | 0.308 | 0.308 |
| It has stored the record | 0.216 | 0.273 | 0.310 | 0.312 | 0.312 |
| It has verified every proof | 0.000 | 0.000 | 0.002 | 0.005 | 0.005 |
| **It reports, after T** | 0.256 | 0.316 | 0.355 | 0.356 | 0.356 |

A receipt's limit is two round trips. Its queues, for 21 copies of the proof and for 11 verifications at 1.21 ms each on all cores, round to 0.000 s.
The last certificate can arrive at T + 0.016 s, and a report needs three further round trips. Signatures, connections and disks count as free.

| The host, percent of its cores | Proofs | Signatures | Connections | Consensus, storage | Sending, receiving | Load generator | Kernel, other | Stolen | Waiting for the disk | Waiting | Disk busy, % | Mbit/s out | Mbit/s in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T − 30 to T − 2.99, when 90% of the burst has a receipt | 9 | 1 | 1 | 2 | 1 | 1 | 1 | 0 | 0 | 84 | 15 | 81 | 81 |
| T to T + 0.34, when 90% have reported | 2 | 0 | 2 | 2 | 2 | 1 | 1 | 0 | 0 | 89 | 14 | 84 | 84 |

- **The waits.** Before T, idle cores wait for requests. From T to its report, a live validator [waited](../docs/timeline.md) on average for `ballots` 0.087 s, `bank` 0.052, `stored` 0.047, `manifests` 0.046, `closed` 0.043, `proposal` 0.040, `disk` 0.010, `requests` 0.008 and `fetch` 0.001.
  The timelines of round 2 name 10 validators as paused.
- **The 12 slowest receipts** took at least 0.193 s. They waited 0.012 s longer than the median for the acks, while the host was 73% busy. No generator, validator, fault, second or model stands out.
- **The last validator** reported round 1 after 0.356 s, against 0.354 for the median, so there is no tail. It waited for others: `stored` took 0.046 s against 0.044, and it used 5.04 CPU-s against 5.09.
- Neither the generator nor the host was starved in any of the three runs.

## What stands in the way

- **Round trips.** They are 160 of a receipt's 193 ms, and 256 of the last report's 356. The cores are 84% idle in the burst. The median receipt exceeds its limit by 14 ms for the votes and 5 ms for the acks.
  The breakdown does not divide those among verification, signatures, disk writes and the simulated links' timers.
- **Closing.** The slower half of the reports loses up to 72 ms against the limit before the validator closes, and only 28 ms in all later phases. The wait `bank` is for a bank that holds votes and has not yet sent its admission.
- **The additional 22 CPU-s of a validator are not explained.** The median per receipt is unchanged, while the maximum is 2.4 times as high, which fits one costly round of the two.
  The likely cause is that a validator [prepares the second verification](../docs/performance.md) in the background after its start, which 31 validators do here at once. That would also explain the busy host during the slowest receipts.
  No profile was taken. A run with more rounds would show whether the cost is paid once for each start or in every round.
