# One agent for thousands of banks

**Problem.** Most banks are hosted by a few processors. 100 agents took 1,400 threads, 8.5 GB with 12,000 members, and 100 downloads of each holdout, so 3,000 would have needed about 250 GB.

All figures are from three cores of a busy Zen 5, which also ran four validators and the script that sampled the agent. Each is one run of `scripts/check_processor.py`, unless the text says otherwise.

## Structure

| Option | Verdict |
| --- | --- |
| A second agent that works on all banks at once, step by step | It needs the fewest tasks, but the rules for registrations, results and missed rounds would exist twice. |
| The existing agent once for each bank, on shared connections | Each bank would synchronize, wait for the record and download by itself, and an outage would give 3,000 equal errors. |
| **A supervisor for the ledger, and the existing decisions for each bank** | Chosen. A lone bank is the case of one, and its tests did not change. |

A bank's state is in its own subdirectory, not in the agent's `banks/ID`. A holdout admits only the registered copy of a model, so that copy has to move with the bank. It also lets two agents
with their own configuration files share a bank's locks.

## Hung files

The steps mix requests with `fsync` and `flock`. On four asynchronous workers, one hung file stops every connection.

| Option | Verdict |
| --- | --- |
| Move each call of the file system to `spawn_blocking` | There are dozens, in code that the commands share, and one that is missed brings the fault back. |
| A thread for each bank | It runs into limits on threads, and each thread gets an arena of the allocator. |
| Poll a bank's whole agent on a blocking thread | One step can hold a lock of the shared reader while another step of that bank hangs the thread. |
| **Poll each step on a blocking thread** | Chosen. A step never calls the file system while it holds such a lock. A poll that lasts a second leaves the limit of 32 threads. |

A shared read must then be a task of its own. As a plain shared future, each of its packets would have woken all 3,000 waiters.

## The queue of proofs

One thread for each proof is the most efficient, so a proof gets its share of the cores by its public bound, and more if few fit in the memory. A large proof must not delay small ones:

| Option | Verdict |
| --- | --- |
| No preemption | A forest that starts on idle cores holds them for minutes. |
| Cancel it, and start it again | A trickle of small proofs starves it. It is kept for the case in which a small one needs its memory. |
| Run both, the large one at a lower priority | A process cannot raise the priority again, and the bound that hides the forest would depend on other processes. |
| **Pause it where the prover already checks for cancellation** | Chosen. |

**The first order was wrong.** It took the earliest round first, and then the cheapest proof. A forest that needed three rounds then held the core until each deadline, so a small model was never proved ahead.
Its submissions were held back for 7.2 of 10 s in every round. Now classes of bounds within a factor of 16 come first. The price is that after a start, a smaller class proves two rounds before a larger one begins.

**The first warning was false.** One second after a start with 3,000 banks, it predicted 128 s for proofs that took 49 s, because the registrations competed for the cores. A forecast now has to hold for a sixth of a round.

## Hiding a forest's size

In a queue, each proof's end depends on the secret sizes of the forests before it. So hosted banks prove everything a round ahead, networks too, and are woken in the order of their names, not of their proofs' ends.
A proof that ends within its own round is released when it would have ended if all proofs before it had taken their public bounds. A network beside a forest needs a bound too: 0.2 s, 120 ns for each byte of the prover's
estimated memory, and 1 ns for each weight and row. It was chosen to be about twice these times with AVX2, from the resident memory:

| Rows and columns; hidden units | AVX-512, s | AVX2, s | Resident MiB |
| --- | --- | --- | --- |
| 200 × 8; none | 0.05 | 0.09 | 34 |
| 20,000 × 30; none | 0.16 | 0.31 | 45 |
| 20,000 × 30; 16 | 0.41 | 1.28 | 62 |
| 20,000 × 30; 64, 32 | 0.93 | 2.82 | 158 |
| 10,000 × 400; 16 | 0.31 | 0.78 | 92 |

The delay used to hold the lock that the next round's proof waited for. A long delay would so have made that proof late too, round after round.

## The wait for the disk

A transaction and its marker took five `fsync` calls in a row before the first request. A Python model of the options, with files of 12 KB on ext4 without a journal, in two runs:

| Option | Waits | One bank: median, and maximum, ms | 64 at once: median, ms |
| --- | --- | --- | --- |
| Before | 5 | 1.8 to 2.0; 3.7 | 35 to 43 |
| Write everything, then sync the file and two directories in turn | 3 | 1.1; 2.6 | 30 to 37 |
| **The same three calls at once** | 1 | 1.0; 2.1 | 51 to 52, bound by Python's threads |
| `syncfs`, which all banks could share | 1 | 0.8; **349** | |

`syncfs` also waits for every other process's data. On this disk the overlap gains nothing over three calls in turn; it is for disks whose flush takes milliseconds, which were not measured. Up to 32 banks are in these calls at
a time, so the file system can merge their flushes. One log for all banks would need a single call for all of them, but a bank's state could then no longer be moved or shared by itself.

## Overlapping agents

On one directory, a lock makes both agents send the same registration, as it already did for submissions, and neither registers a model whose file has changed since it read it.

With copies of different models, each agent used to answer a refusal by registering again, so the registration changed with every holdout. Nothing on the ledger tells which model is newer. A hosted bank now leaves
a registration alone while the last record has a submission of it, and registers again after the first round without one. A lone bank still registers at once, because there the other party is more likely a thief.

## The lock of the configurations

Agents that share a state directory decoded `configurations.zkt` under its lock. They now decide without the lock, and take it only to write. With 99 agents, 12,000 members, one validator and rounds of 15 s, in the round after a change:

| | Saved | Last receipt, s |
| --- | --- | --- |
| Release 0.4.2 | 89 of 99 | 14.9 |
| Now | 99 of 99 | 3.8, of which the random start is up to 3.75 |

[An earlier change](bank-directories.md) had already removed the decoding for a file with equal bytes, and the two were not measured apart.

## What 3,000 banks showed

| Gap | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Memory | Each proof had a new thread, and the blocking pool grew to 600. So 260 arenas of glibc each came to keep the 7 MB of one proof. | Pools of one thread are reused, and the polls have a queue of their own. The two were not measured apart. | 1,893 MiB after 2 rounds | 347 MiB after 2, and 628 after 7 with a restart |
| Connections | After a restart, each bank read the header of an earlier round. | A result takes the header from its own proof, and concurrent reads of a header are one. | 737 to one validator | 5 |
| Inodes | Each round left a directory and a receipt: 864,000 inodes a day, and three listings of all of them in each round. | Old receipts move to tar files. | unbounded | at most about 250 for a bank, and one archive in 48 rounds, by calculation |
| Encrypted files | Six banks with an encrypted key and model took 15 CPU-s in their first round alone, for three derivations each. At 3,000 banks, each start would miss rounds. | The keys of the files that have the agent's passphrase are stored in one file, under that passphrase. | 7.0 CPU-s until three banks with encrypted keys had submitted | 1.5 after a restart, with one derivation for all |

With the first three changes, 3,000 of 12,000 banks missed no round of 70 s across a change, a `kill -9` during the third round's sending, and a new holdout. [The manual](../docs/processor.md#resources) has the figures.
Of about 36 ms for a bank and round, 4 are not the proof's, so the prover is the limit. All receipts of a round had arrived 9 to 22 s after its opening, which includes a random start of up to 17.5 s.
`strace` counted 424 `fsync` calls for 30 banks in two rounds. Against validators of release 0.4.2, 200 banks registered and submitted in 16 s, at the pace of 25 a second.

Not measured: 5,000 banks, 100 validators or distant ones, production-size forests in a full queue, and the archives over thousands of rounds.

## With relays, on a saturated host

`scripts/check_processor.py` ran again at its full size, with rounds of 90 s. The agent and the validators had four cores of a Zen 4 at a load average of 100 to 200, beside compilers and a prover of low priority.

| Target | Result |
| --- | --- |
| 3,000 of 12,000 banks miss no round across a change, a `kill -9` and a new holdout | Met: all seven records have each bank once. |
| At most 1.5 GiB | Met: 438 MiB. |
| At most six connections to a validator | Met, with no margin: six in one round, and otherwise three or four. |

A bank and round took 56 to 77 ms of CPU time, twice as much as on the Zen 5. The last results of rounds 1 and 2 came 126 and 37 s after their deadlines, and later ones within 3 s.
That was not traced. The second verification has the lowest priority, and the cores were never idle.
