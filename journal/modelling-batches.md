# Modelling batches and relays

## Problem

Batches, relayed proofs and the submitter timeout had been prototyped under other rules. Their combination with witnesses, unverified votes and sealing was argued only on paper.
A batch lets one member's votes leave the submitter for another member's sake, and `refused` rested on no vote ever leaving it. The exhaustive model had one transaction and no sender limit,
and the simulator had only lone banks.

## The exhaustive model

| Option | Result | Choice |
| --- | --- | --- |
| A second model for batches | Not built. It would restate sealing and witnesses, which is where the counterexamples were. | |
| One member, and an abstract companion that may cause any disclosure | Not built. It covers any batch size, but cannot show that a bad member costs the others nothing. | |
| The existing model with two members and two batches | A lone bank is its batch of one, as in the code. All 24 earlier rules are still needed. | Built |

It has four validators, one of them faulty. Votes, acks and manifests are sets of members. Each reduction below was measured by itself, on the scenario that it names.

| Reduction | Why it loses no violation | States before, after |
| --- | --- | --- |
| A faulty submitter's request is read at once | A request without proofs does all that an unread one could. | "bounded delay, faulty bank": over 849,000, 46,002 |
| With bounded delays, a clock leaves the skew once the first request has arrived | The earlier value only delays timeouts. | "on time": 107,238, 19,476 |

Scenarios also switch off what their property does not depend on: sealing, unverified votes or the deadline. So no single exploration has every feature.

| Size | Scenarios | States | The largest |
| --- | --- | --- | --- |
| Small, in every test run | 24 | 0.41 million | a relayed batch without direct uploads: 59,005 |
| Large, in CI | 15 | 10.6 million | two on-time members with verified votes: 2.4 million |
| Full | 7 | 22.2 million | the same with unverified votes: 6.6 million |

Three cores explore about 200,000 states a second.

Two explorations were stopped after 900 s without a violation, and are not in the tests. Both have the batches {A, B} and {A} of two correct submitters beside a liar:
111 million states around the deadline, and 47 million under the guarantee with sealing. The tests have three narrower forms of them.

### Counterexamples to the first rules

The first three were found on paper, and the model confirms each as the removal of a rule. It found the last by itself.

| First rule | Execution | Rule now |
| --- | --- | --- |
| A refusal is reported at once, and its batch then discloses nothing more. | B is unauthorized or over its limit, and is refused before A has its votes. A is on time, and never gets its certificate. | The refusal waits until every other member is certified or has failed too. f + 1 verdicts of an invalid proof stop no disclosure. |
| Any disclosed vote makes all its members `unknown`. | The liar's vote includes every member, and is in A's certificate. So no other member gets an explicit refusal. | A member is `unknown` once the votes of f + 1 signers for it are disclosed. |
| A member whose call times out is `refused`. | Its batch continues, A's certificate includes B, and the liar admits B. | It is `unknown`. |
| Relays: the submitter withdraws once a quorum has answered with at most f votes. | One validator has voted, one is late, and the liar says `late`. The third was on time but has not decoded, and has closed or answered `Missing`. The withdrawal ends the last open vote, and the round seals. | A validator that has answered `Missing` counts as a voter in that test, and one that is decoding gets no withdrawal. |

`rule.rs` has 61 rules, each with a scenario that fails without it. Ten are for relays, which [were built later](relays.md):

- A validator relays a request that is late within the skew, and one with an excluded member. A piece sets no arrival.
- It votes only after decoding, and says `Missing` without a certificate.
- An undecoded member keeps the round open, and so does one that was answered `Missing`. It also keeps an announcement from being exhaustive.
- A backlog of relays counts as being behind, and the submitter does not withdraw while the member may still be decoded.

A mismatch is no verdict, whether the bytes came directly or in pieces. Otherwise one authorized, faulty processor makes a valid proof invalid for all.

### What it does not show

- A restarted submitter is guaranteed a receipt only if its request does not overtake the unread, on-time request of its predecessor. Otherwise that validator answers `late`, as it does for a lone bank.
- Under the guarantee no correct validator is suspected. With k = q pieces, a paused one stops all decoding, so nobody has voted and a renewal names nobody. Only a direct upload within U then saves the member,
  unless renewals also name the validators that are decoding. That is an argument on paper.
- It has no lost disks, no ranks, no Merkle paths and no durations.

## The simulator

Half of the random scenarios group their requests into batches, so that batches meet every existing fault. Each member keeps the obligations of a lone bank.
The monitor counts the votes that correct validators gave for each pair of member and batch, so a wrong bitmap check in the ledger's code cannot hide itself.

| Seeds that failed | Cause | Change |
| --- | --- | --- |
| 7 of 5,000 | A recorded member was sent again after its round was final. Every validator answered `outcome_unknown`, the submitter retried for 10 s, and reported `refused`. The model has no final round. | With f + 1 such answers it reads the record. |
| 1 of 12,000 | A batch's last member was cancelled. The machine finished before it signed the withdrawal, and the round waited 5 s. | It withdraws first. |
| 6 of 35,000 | The monitor's bound on a receipt's latency lacked the 20 ms between partial certificates. | The bound of a hosted member includes them. |
| 1 of 25,000 | The scenario added over-limit members to a spike, whose backlog at one request a second then outlasted the test's wait. | The wait [starts when that backlog has ended](changed-fault-tests-batches.md). |
| 1 of 45,000 | With U = 5 s, a handshake and three requests each waited 533 ms in a validator, which is not yet behind. Two uploads took 1.2 s each, and the certificate missed the cutoff. | The guarantee now says that such waits count toward U, and the monitor allows for them beside a backlog. [A review](changed-fault-tests-batches.md) found the same loss at the default U, and that is fixed. |

The rows are successive campaigns with 4 to 7 validators, 122,000 seeds in all. The last 45,000 included the submitter timeout and the new catch-up. Committees of 31 ran only the tests' four seeds.

There are 18 new mutant patches. Two were not caught at first. The directed test of a withdrawal across batches sent no withdrawal. That was the second bug above, and was taken for harmless until a random seed failed on it.
A disclosure after a refusal needs votes that arrive after the settlement, which no seed of 2,000 produced. A test of the submission machine catches it, so `mutants/run.sh` now runs those tests too.
For one check, 100 of the 105 patches were compiled into one binary, as alternative function bodies that an environment variable selects. Each was caught. So was `a9-authorization` in an earlier build; the other four, which predate batches or concern S7, were not run.

False snapshots had been sent in none of 2,000 seeds, although the coverage test requires one. A first guess, that liars were rarely asked, raised the count to 2. The cause was that rounds do not pass
during a validator's absence unless the liars take part in them. With liars that misbehave only in catch-up, the count is 20.

## The history checkers

Both Python checkers rebuild a batch's id from a receipt's path. They were written from the Rust types, before [Encoding](../docs/encoding.md) described them, and were then compared with that page and its test vector.
The black-box check also acts as a processor itself. Two runs of it, with 4 and 7 validators, had 32 batch receipts and no violation.
`tests/promises/workloads/processors.toml`, in which three of ten validators lie, had 441 and none.
