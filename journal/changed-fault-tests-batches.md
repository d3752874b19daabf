# Fault tests that changed with batches

A fault test that fails must lead to a fix of the system, and a wrong test's replacement must be as strict. Several tests changed with batches, the submitter timeout and early votes.
A model that wrote none of them reviewed each change against that rule and the [protocol](../docs/protocol.md).

| Change | Verdict | Action |
| --- | --- | --- |
| Beside a backlog, the simulator excuses up to four waits below 1 s before T + U. | **It hid a lost round at the default U.** See below. | The system is fixed for the default. U = 5 s stays open. |
| A bank's own delay excuses a missing receipt from T + U on. | That is the guarantee that S7 withdraws on purpose. | None |
| A hosted member's latency bound has 20 ms more. | Rule B3 states that interval, and a member waits for it once. Lone banks keep their bound. | None |
| Spikes got no over-limit members. | It removed coverage, and hid no fault. See below. | They are back. |
| Renewals last until T + S only beside a stopped validator. | Required by S7. The case without one is now a passing test of U, and the simulator checks S under rules version 3. | None |
| The test of unread requests calls `set_host_behind`. | It does what the host does after 1 s. A test of the real node blocks its API beyond U. | None |
| `stalling-bank` has rounds of 60 s. | Stricter: with 20 s, S equalled U. | None |
| Recovery tests wait for `is_fetching_admissions` too. | Right where they wait: it is the old end of recovery. The manual names only `/ready` as the time to empty the next disk, and that still waits. **Weaker in four assertions** that a validator is still recovering, which a validator that signs too early would have passed. | Those check the first stage again, and pass. |
| The download tests allowed 10% more time, and counted received chunks instead of requested ones. | **Weaker.** A rounding error in the simulated link cost one step for each chunk. | The exact time and the count of requests are back, and pass. |
| `returning-quorum` fails fixed validators. | Not weaker: random choices could hit one validator twice, and the random form had passed. This form has not been run. | None |
| The recovery model restarts one validator beside a liar, not all. | In that model a restart keeps the admission and the manifest, on which alone both properties depend. The limit of two disks applies only to searches that must find a violation. | None |
| `--payments-only` skips proofs. | A skipped proof is below the paid positions and no delegate's best, or is not its bank's best. The weights depend on the members, not on the submissions. So it changes no reward, balance, paid rank or proposer order. It can shift the unpaid ranks, as the manual says. | None |

Only the rows with an action were checked by a run; the others by reading.

## Short waits add up

Rule S8 timed each wait by itself. A vote can wait for its verdict, for an earlier write and for its own, each for just under 1 s. With the handshake, witnesses and the certificate, that is ten waits, where the guarantee said four.
With waits of 990 ms and round trips of 250 ms, a healthy bank's certificate arrived after T + 10 s, no validator had been behind, and the bank lost a round that rules version 3 lets it keep.
The test `consecutive_short_waits_in_validators_cost_no_submission` got no ack before the fix.

| Option | Result |
| --- | --- |
| A lower threshold for writes and verdicts | Not built. One ordinary slow write at any of 100 validators would restart U. |
| A sum of all waits since T | Not built. The next round's traffic keeps a healthy disk busy, so a stalling bank would cost S again. |
| **Time each vote from its request to its release** | Only this round's requests count. Six waits remain, by calculation, which leaves a bank 4 s of the default U for its network. |

The least U of 5 s is below those 6 s. Closing that takes a higher minimum, or a cutoff that moves by the measured waits. [The second was built](submitter-timeout.md#short-waits).

## Over-limit members in a spike

Seeds 0 to 130,000 have 1,324 spikes with such members, and one failed: seed 62086 with six validators. Its over-limit members were refused in about 0.25 s, and others of that batch were saved within 0.4 s.
One validator's API took 1 s for each request, and had received 270, of which 181 were intents. The simulator fixes a request's cost on arrival, so that fault outlasted the end of the faults and the test's wait.
The wait for the last responses now starts when the API queues are empty. Every other limit is unchanged, and the seed is a test.

## A colluding bank's withdrawal

Seed 9080 failed later. A colluding bank withdrew its votes with its own key, the validators closed at T, and a second process that sent the same transaction 25 ms after T was refused as late.
That is what rules S2 and A1 specify. The simulator still held the votes to be open, because it counted only withdrawals on a bank's connection, and the adversary sends those of a colluding bank.
It now counts those too. A forged or replayed withdrawal still excuses nothing. Our first change accepted every withdrawal of a transaction that a colluding process had sent.
A second reader found that this included forged ones against a correct process with the same transaction.
