# Restarted validators reported a round 40 s late (no bug)

**Found by** a model-run fault test, `rejoin`, on an oversubscribed machine. The failed runs had no scheduler statistics.

**Reproduction.** The 31 validators had eight cores, and the load generators four others. From 40 s before the third deadline, 16 busy loops shared the validators' cores. We sampled each thread's `schedstat` every 2 s.
The times are the means of the ten restarted validators, from their start until their report, summed over their threads. Each column is one run.

| The busy loops run in | The validators' scheduling group | Another group |
| --- | --- | --- |
| The other 21 reported round 3 after | 4 to 14 s | not evaluated |
| The last restarted one reported it after | 40.1 s, with round 4 | 33.5 s |
| Their background verifiers ran, and waited for a core | 1.0 s, 132 s | 3.0 s, 88 s |
| The threads that build their tables ran, and waited | 1.1 s, 85 s | 4.5 s, 62 s |
| Violations | 10 of `timely_finality` | 0 |

**Cause.** A restarted validator must build the tables of [the second verification](second-verification.md), and verify the proofs that it missed, before it reports the open round. That is a few CPU-seconds at nice 15 to 19.
Beside two busy threads of normal priority on each core, it got 2 s in 54. The threads were runnable throughout, so no job was lost. The manual asks for four cores.

**It stayed correct, and recovered.** No on-time submission was missing, and the restarted validators had recovered 1.1 s after their start. When round 4 was final, they reported both rounds as rule P2 allows, and logged that round 3 lacked its second verification.

**Not changed.** At normal priority this work would delay receipts, which is why it has a pool of its own, and a thread cannot regain its priority without a privilege.
A nice value counts only within a scheduling group, so a validator that shares its machine should have a group of its own.

**Attempt.** A validator withheld every report from its oldest unconfirmed round on, instead of counting that round as missed. The consensus scenarios passed, but this only trades one half of the issue for the other:
the reports of a starved validator then lag without a bound. The workers also abandon a second verification after two more rounds, so it would report nothing until its restart. It was undone.
`does_not_report_unconfirmed_rewards_once_the_next_round_is_final` is the expected failure.
