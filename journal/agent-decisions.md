# When a bank registers and submits, and what it keeps

## The problem

At a launch on 31 machines, all 600 agents started before round 1, and lost all four scored rounds. Three causes met:

- The agent took any refusal as the end of a step, also `round_not_open` and `unreachable`. The manual said that it retries until the deadline.
- It sent before round 1 had opened, although the genesis names that time.
- The curator spent its four files on one cut-off round that had no registration.

The agent and Python's `submit` also decided separately when to register, and differed. Only the agent recovered from a registration that another
state directory had replaced. Only Python avoided a proof that the round must refuse.

## The decision

`Situation::choose_next_step` is the one function that decides. It has no I/O, and asks for a missing fact as a step. That keeps a registration
independent of the record that names the round's benchmark, which may be late. A function that took all facts up front would have coupled them.

A step ends only with a receipt, or with a refusal that a repetition cannot change: an invalid transaction, `late` or `submission_limit`. The list is of
the final codes, so that a new code is repeated by default. A repeated registration sends the stored bytes, because a new one counts against the round's limit.

A state directory without a registration cannot tell a new bank from one that has lost its directory. The options were:

| Option | Why not |
| --- | --- |
| Prove and see | It is what 0.2 did: four wasted proofs, four refusals and a critical alert for every new bank. |
| Assume a new bank | A bank that restores only its key and model loses four rounds that would have admitted it. |
| Remember one refusal | Each rolling holdout has another cut-off, so one refusal says nothing about the next round. |
| Search the records | Megabytes per round, without a bound on the rounds. |

So validators tell which commitment a round admits, and the bank takes the answer of f + 1. If it gets none, as from release 0.2, it proves and sees.

## The manual's warnings and limits

| Statement in `docs/bank.md` | Decision |
| --- | --- |
| Only the cache of benchmarks is pruned | A leak: every replaced model stayed on disk with its blinding. Fixed, see below. |
| The agent retries until the deadline | False for a refusal. Fixed. |
| A bank that crashes after sending is still recorded | Validators no longer do that. The restarted agent sends its pending submissions again, also after the deadline and after its model was replaced. |
| `round_not_open` is retried only within 10 s | Kept for `submit`, where it is an immediate and true error. The agent and Python's `submit` wait for round 1. |
| `unknown` | Kept. It is the true answer, and the record settles it. |
| Eight submissions per round | Kept. A second run sends the same bytes. |
| A model's blinding cannot be reproduced | Kept. The command stores a copy before it registers. |
| The metrics have no authentication | Kept. They are off by default, and show no score, rank or reward. |
| The proxy's credentials use Basic authentication | Kept. It is what the proxy asks for, and nothing is sent without a configured proxy. |
| Without `configurations.zkt` a client may need a checkpoint | Kept. It is a clear error, and nothing is lost. |
| Not stated: the time of a submission reveals a forest's size | A leak. Fixed; see [submission-time.md](submission-time.md). |

## Pruning

A copy of a registered model cannot be replaced, so it is removed only if all of this holds:

- It does not stand at the cut-off of any holdout that the final record or the configuration names, nor at that record's round, nor for a coming schema.
  A holdout that is named later has a later cut-off.
- No later round's transaction names it, and it was written before that round opened. Another process stores the copy before the transaction.
- A transaction of this chain names it. Two ledgers can share the default state directory.

Keeping the copies of the last k rounds would be simpler and wrong: a scheduled holdout stays in force, with its cut-off, without a limit.

Receipts are never removed. They are the bank's only evidence against a quorum that rewrites the ledger.
