# The workload runner and the devnet

The runner has to inject faults into real processes without changing what it measures. These choices were made from the
mechanisms' known properties; except where a number is given, the alternatives were not built or timed.

## Where link faults act

| Option | Cost |
| --- | --- |
| Kernel rules (netem, a firewall) | Needs root, and differs by system |
| A TCP proxy per link | 465 pairs with three connections each; every message gains a hop and two system calls, even with no fault |
| A queue and a task on the sending side | A task switch per message; a cut looks like a full send buffer at once, which a real one does not |
| **Inside `poll_read` on the receiving side** | Every process must know all faults |

With the last option a healthy link passes the read straight through, and a cut fills real socket buffers. A delayed link drains
the socket whenever the node polls it, stamps each chunk, and hands it over when it is due. A node that is too busy to poll gets a
late stamp, so the error is against the system under test. Tokio's timer has a resolution of 1 ms and always rounds up, so the
runner subtracts 1 ms from the delay.

## No child survives its parent

`Drop` and signal handlers miss SIGKILL. A child that watches its standard input cannot act while it is paused.
`PR_SET_PDEATHSIG` needs `unsafe`, exists only on Linux, and fires when the spawning *thread* ends. We put the validators in the
process group of a one-line shell watchdog, which kills the group when its pipe from the parent closes.

## Ports

Binding port 0 and closing it yields an ephemeral port, which any outgoing connection may take while a killed validator is down.
We draw ports below the ephemeral range. To keep two devnets apart, each holds a UDP socket with the same number: unlike a lock
file, it needs no shared directory and never goes stale.

## The proof cache

The first key included the proof's length as a stand-in for its format. That misses a change of the transcript alone, and a version
constant depends on someone raising it. Now every cached proof is verified on load, and one that fails is kept beside its
replacement, so two builds can be timed alternately. Making the 1,800 proofs of `churn.toml` took 53 s and 79 s in two runs on a
busy 32-core machine.

## Several hosts

The plan was to write all validators' directories in one location and copy them out, with the faults resolved in advance. But the
targets of `select = "proposers"` depend on the previous record, and the genesis contains the start time, so the copy would have to
finish before it. Since the seed determines all keys, each host now derives its own directory from the workload, and reads the
proposer order from the ledger.

## What the checker shares with the validators

It replays records with the ledger's own `apply_record` to follow configurations, so a bug there would agree with itself. Ranks,
the order of rewards, the pool total and holdout registrations are therefore checked by a second implementation.

`prefix_reads` is stricter than the promise to members, which allows stale reads: a validator may answer `recovering`, but may
never show fewer rounds than it has shown before, even after losing its disk.

## First runs

They shared 32 cores with builds and with each other, at a load average of 40 to 460, so their times mean little.

- `churn` passed at once, with no violation and none of 1,744 on-time submissions missing.
- In `wipe-all`, gateways that had just recovered answered late submissions with `outcome_unknown` instead of `late`.
- In `all-faults`, validators that were not in the genesis served plaintext on an `https` URL. The devnet now sets `api_access`.
- `all-faults` then had no violation but missed 80 of 646 on-time submissions. The median read went from 7 ms to over 500 ms as soon
  as the configuration change was final. Every request had a new client, which fetched the new configuration and validated all its
  keys, inside the one load generator. A real bank does that once, so new clients now start with the known configurations.
- `quorum-loss` and `byzantine` left late attempts unanswered for over 5 s, at a load average above 350.
