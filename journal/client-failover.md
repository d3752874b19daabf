# Client failover

Release 0.2 replaced this design; see [direct-client.md](direct-client.md). Its code and the commands below are at `9688a88`.

## Problem

The headline figure is the p99 wait for a receipt while 10 of 31 validators fail. The workloads fail the 10 most popular gateways,
which under Zipf 1.1 are the first choice of 77% of the banks. So the failure path is the common path, and any timeout on it is the
p99. The three faults look different to a client:

| Fault | What the client sees |
| --- | --- |
| killed | a refused connection, at once |
| paused | an accepted connection, then nothing |
| partitioned | normal answers, but no receipt; `no_quorum` only once the gateway's failure detector has fired |

The original design cached each gateway's boot id, sent the attempt, and tried another gateway "after a short silence". That has two
flaws. A paused gateway costs the whole silence, and the second try hits another dead one 30% of the time. And an attempt that was
written to a paused gateway is unanswered, so even a submission that 11 others refuse ends as `unknown`.

## Options

The failover logic has no I/O, so the options ran against modelled gateways in virtual time, 10,000 submissions per cell:

```sh
cargo test --release -p zkpot-client --lib compare_policies -- --ignored --nocapture
```

The model has a 1 ms round trip and a fixed admission time of 10 ms. It has no queueing, so it shows what a policy waits for and
how many attempts it makes, not what those attempts cost a loaded cluster. "Partitioned" is the window before detection. "All
slow" has no fault and an admission time of 1 s. Cells are p50 ms / p99 ms / mean probes / mean attempts.

| Policy | Killed | Paused | Partitioned | All slow |
| --- | --- | --- | --- | --- |
| **1, 4, then 11 probes; 1 attempt; adaptive hedge** | 13 / 16 / 2.1 / 1.0 | 17 / 22 / 3.4 / 1.0 | 94 / 258 / 8.7 / 2.8 | 1002 / 1002 / 11.0 / 1.0 |
| eleven probes at once | 12 / 12 / 11.0 / 1.0 | 12 / 12 / 11.0 / 1.0 | 94 / 258 / 11.0 / 2.8 | 1002 / 1002 / 11.0 / 1.0 |
| waves of one probe | 13 / 16 / 2.1 / 1.0 | 72 / 912 / 2.1 / 1.0 | 95 / 261 / 2.8 / 2.8 | 1002 / 1002 / 1.0 / 1.0 |
| waves of three probes | 13 / 15 / 2.2 / 1.0 | 17 / 72 / 2.7 / 1.0 | 94 / 259 / 2.9 / 2.8 | 1002 / 1002 / 3.0 / 1.0 |
| three attempts at once | 13 / 16 / 11.0 / 3.0 | 17 / 22 / 9.3 / 3.0 | 13 / 94 / 11.0 / 3.3 | 1002 / 1002 / 11.0 / 3.0 |
| eleven attempts at once | 13 / 16 / 22.0 / 11.0 | 17 / 22 / 11.0 / 7.2 | 13 / 13 / 11.0 / 11.0 | 1002 / 1002 / 11.0 / 11.0 |
| a fixed hedge of 60 ms | 13 / 16 / 2.1 / 1.0 | 17 / 22 / 3.4 / 1.0 | 72 / 132 / 8.7 / 2.8 | 1002 / 1002 / 11.0 / 11.0 |

Every row is a setting of `FailoverPolicy`, so no loser needs its own code.

## Choice

- **Probe before sending.** A probe involves one gateway. An attempt is a proof to 30 peers, 62 signatures and 62 durable writes.
  Racing probes removes the paused gateways' cost (912 to 22 ms) for one extra round trip, and it returns a fresh boot id, so the
  cache of the original design is gone. Waves of three leave a 72 ms tail, because all three are dead too often.
- **Stagger the probes.** The model favours eleven at once, and that was the first implementation, but the model treats a probe as
  free. A bank has no open connection, so each probe is a TLS handshake. In the churn workload (31 processes, 5,000 rows, a shared
  32-core machine at a load average of about 35), the median first attempt of round 1 left after 18 ms with no fault, and after 12 ms
  with 10 gateways killed: *faster* with fewer handshakes, and as long as admission itself (16 ms). Staggered, a submission to a
  nearby live gateway makes one handshake. The end-to-end gain of this change has not been measured: the one run after it met a load
  average of 360. That run had no violation and no on-time submission missing.
- **One attempt at first.** Three at once cut the partitioned tail to 94 ms, but triple the cluster's work at all times to help
  only until the failure detector fires. From then on a partitioned gateway's probe says `no_quorum`, and it costs as little as a
  killed one. If a measured p99 turns out to lie in that window, `initial_attempt_count` and `min_hedge_delay` are the settings to try.
- **Hedge after the reported admission time.** A fixed 60 ms is twice as good inside the window, but when the cluster is merely
  overloaded every bank sends 11 attempts, which feeds the overload. A bank submits once per round and has no history of its own, so
  gateways report their recent admission time and the client takes the median over its probes. Ten liars can still inflate that
  median, so the delay is capped at 2 s and at a third of the time left: with one second to go, the eleventh attempt leaves after 0.7 s.
  The price is that a cluster that is overloaded in the last second does get hedged.
- **Favour the first choice.** It has the 5 ms head start, and may lag the fastest answer by half a round trip. Otherwise the fastest
  probe wins, and a partitioned or Byzantine gateway, being idle, is often the fastest.

In the first of those two churn runs, 6 of the 243 submissions after the partition began needed a hedge, and 1 of the other 1,556.

## Wrong guesses and departures

- The first hedge delay used only the gateways' round trip to a quorum. That ignores verification and disk queues, so it would
  have behaved like the fixed hedge under overload. `admission_time_us` was added to the probe for this.
- Sharing liveness between the banks of one process would have made the benchmark look better than 600 separate banks. A client
  shares connections, but each submission probes for itself.
- Retrying transient refusals until the deadline would block a person's `submit` for up to 10 minutes. The command stops after 10 s
  with the refusal's code; the library and the agent continue until the deadline. Gateways that say they are not ready get one attempt,
  so that the error comes from admission itself, and after that only probes.
- "Refused only if every attempt was refused" has to hold across restarts. Each call writes a marker before its first attempt. While
  another call's marker remains, a refusal is reported as `unknown`, until the final record settles it.
- The first version decoded a newly announced configuration in the task that fails over. Validating 65,536 keys there would have let
  one gateway stall every submission that probed it. The certificate is now checked first, on another thread.

[Receipt latency](receipt-latency.md) has the later measurements on real processes, and the two rules that they added: avoiding
gateways with overdue heartbeats, and hedging sparingly during a backlog.
