# A hot gateway: direct, relayed or shed

## Problem

A gateway sends each 12.5 KB proof and its certificate to 30 peers, which is 3.5 Mbit per submission. With skewed traffic one
gateway gets 28% of all submissions, so we expected its uplink to saturate first.

## Options

`experiments/hot-gateway` adds two policies for a gateway with 4 attempts in the vote phase:

- **Relay.** It sends the proof to 5 peers, which pass it on to 5 each. Votes still go straight to the gateway. After the retry
  interval it sends the proof directly to whoever has not voted, because a relay may have failed.
- **Shed.** It refuses with `overloaded`, and the client takes another gateway at once.

`workloads/hot-gateway.toml` offers 160 submissions a second, so that verification is not the limit, and pauses the 10 busiest
gateways for the last 10 s. It ran on the 31 machines of [scaling](performance-0.1.md#scaling), with one load generator. Each row is one
run, so differences under about 20% mean little. No run had a violation or a missing on-time submission.

| Link of each validator | Policy | Receipt p50, ms | p99, ms | Finality, ms | Busiest egress, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| unlimited | direct | 219 | 317 | 604 | 152 |
| unlimited | relay | 245 | 342 | 598 | 69 |
| unlimited | shed | 227 | 334 | 588 | 97 |
| 100 Mbit/s | direct | 305 | 589 | 921 | 61 |
| 100 Mbit/s | relay | 283 | 653 | 960 | 49 |
| 100 Mbit/s | shed | 291 | 513 | 975 | 61 |

With a limit, the egress is that of the most preferred gateway.

## Wrong guess

We expected direct sending to collapse at 100 Mbit/s, since the gateway is offered 152. Its egress fell to 61 instead. A client
sends to a gateway that has answered its probe, and we infer that the answer queues behind the proofs. So clients already shed
load from a gateway with a full uplink, without a threshold to tune.

## Choice

Direct. Relaying halves the busiest egress, but adds a hop of 40 ms and a timeout whenever a relay fails. It also weakens rule A6,
since any validator could then present an attempt. Shedding had the best p99 on the limited link, by 13% in one run, and was 5% worse
on the unlimited one. Its threshold depends on the round trip, and a fixed one would also refuse banks when all gateways are busy.
