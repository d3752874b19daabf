# Promise check of release 0.5

The problem: after the [check of 0.3](promise-check-0.3.md), admission got batches, relays and a submitter timeout, and the ledger got registrars, freezes, recovery keys and proposals.
This check was made by an author of none of that code. It is the project's own, made by a model, and no outside audit.

**Result.** No run lost a saved submission, forked, recorded a forgery or a late submission, or paid a wrong reward. It found two faults of the product that cost a bank its round, both fixed, one slow receipt, which is a known issue, and ten faults of the checks.

## Method

```sh
ZKPOT_OLD_BINARY=OLD_ZKPOT tests/promises/check_all.sh SEED
```

It records what clients send and receive while real validator processes fail, and checks that with two programs that share no code with the product. Each then plants a violation of every check, and fails if it misses one.

| Part | Clients | Faults | Checker |
| --- | --- | --- | --- |
| `all-faults`, `lying-peers`, `partitions`, `relaying-processor`, `upgrade` | The shipped commands, six agents, a processor's agent for 12 or 24 banks, a registrar, recovery keys, and the checker's own senders of requests, batches, relays and forgeries | 19 kinds on 7 validators; peers that corrupt, drop and replay frames and pieces; restarts from 0.4.2 into this release | [`tests/faults/checker`](../tests/faults/checker/README.md) |
| `relays`, `processors`, `membership-small` | The client library, for up to 120 banks and three processors | Three of ten validators sign false votes, equivocate, corrupt or withhold pieces, or fail | `tests/promises/check_history.py`, and the built-in one |
| `malformed-batches`, `overlapping-processors` | Random batch requests; two agents for the same banks | Restarts and damaged indexes | their own |

All runs had six cores of a shared machine, at load averages of 140 to 650.

| Pass | Commit | Seed | Result |
| --- | --- | --- | --- |
| First | 0811f63e, and a build shortly before it | 35510; 70002 to 70006 | Findings 1 and 6 |
| After the uplink's pings and the new ranks | 8356671d | 71030, 71032: `relayed-pauses`, `hosted-stamps`, and a relaying processor under pauses | No violation |
| Second | 2bb7cfec | 35520 | No violation, in 11 minutes |
| Third, with the relay's fallback but before the fix of finding 7 | 1892b950 | 35530, and 55003 for `relay-fallback` | One false report, finding 10 |
| Fourth, after the last fix, with `changes` and `distant-banks` restored | 6b86ca86 | 35540 | Ten of twelve parts passed. Two missed deadlines while a build and provers took their cores, as described below. |

In the fourth pass, `membership-small` reported round 3 after 4.04 s, in rounds of 4 s, while other processes had 98% of its cores. That is the known issue of shared cores.
In `overlapping-processors`, 19 and 5 of 80 banks missed two undisturbed rounds, and the agents' errors say that proofs did not end before the deadline. Neither lost a receipt. Each passed once with the same seed on idle cores.

## Promises and evidence

The counts are the cases of the second pass, without `upgrade`: first those of the black-box checker, then those of `check_history.py`. None was violated.

| Promise | Source | Check | Cases |
| --- | --- | --- | --- |
| `saved` means a quorum's signatures, alone or in a batch | brief | `valid_receipts`, `valid_batch_receipts` | 3,249; 1,160 |
| A saved submission is in its round's record | brief | `saved_is_recorded` | 3,456; 1,173 |
| Rounds finalize in order, with no gap or fork, and identical records | brief | `hash_chain`, `no_gaps`, `identical_records`, `certified_records` | 6,133; 3,842 |
| No forged, copied or replayed proof gets a verified vote or an entry | brief | `no_invalid_vote`, `no_forged_entry` | 5,379; 114 |
| Ranks, rewards and balances follow from the scores, also with groups | brief, ledger | `rewards`, `balances`, `statements` | 1,523; 1,172 |
| Reads show a prefix that never changes | brief | `monotonic_reads` | 27,694; 5,011 |
| Late submissions are refused explicitly | brief | `late_is_refused`, `explicit_errors` | 4,366; 192 |
| So are those to a minority | brief | `minority_refuses` | 308 |
| The ledger serves the signed bytes, and no secret | brief | `served_transactions`; `public` | 1,694; 179 |
| With at most f faults, an on-time submission is saved, and the round ends in time | brief, A | `on_time_is_saved`, `timely_finality` | 2,614; 906 |
| `refused` is never recorded, and `unknown` resolves | B4 | `refused_is_absent`, `unknown_resolves` | 259; 324 |
| Every error code is true, and a sender's limit holds | A8, API | `true_error_codes`, `sender_limit` | 3,880 |
| A member of a batch is saved whatever the others are, and needs its sender's authorization | A9 | `members_are_saved`, `no_invalid_vote` | 59 |
| The correct validators' pieces suffice for a relay, with no upload | A10 | `relays_are_decoded` | 48 |
| A failed relay is repaired | B7 | `members_are_saved`; `on_time_is_recorded` in `relays` | included above |
| An agent, also a processor's, takes part in each round, with one proof | bank, processor | `agent_takes_part`, `one_proof_per_model` | 1,483 |
| It reports every result, and only true events, across kills | bank | `results_are_reported`, `true_results`, `true_agent_events` | 2,101 |
| A bank, a recovery key and a registrar make only the edits of their roles, and a signed request applies once | ledger, security | `authorized_edits`, `member_edits`, `no_forged_entry` | 112; 9 |
| A freeze voids two rounds, and the key is refused after them | keys | `frozen_entries`, `admissible_entries` | 1,677; 24 |
| A replaced key is in force in the reported round | keys | `replaced_keys` | 27 |
| A change or proposal needs a quorum, and a configuration has one successor | ledger | `approved_changes`, `competing_changes`, `scheduled_configuration` | 130; 8 |
| Proofs of entries, absence, results and changes lead to certified headers | API | `inclusion_proofs`, `true_absence`, `bank_results`, `change_proofs` | 2,513 |
| A holdout scores only the registered model, after its cut-off | curator | `holdout_sequence`, `registrations` | 752 |
| Only members read | API | `access` | 796 |
| Every validator recovers the whole history, and an audit passes | operator | `complete_history`, `no_unexpected_exit`, `reads_succeed` | 276; 42 |

The black-box runs had 1,722 entries in 46 rounds. 758 receipts were the processor's agent's, and 68 came from relays without any upload.

These promises have their evidence elsewhere:

| Promise | Evidence |
| --- | --- |
| A faulty submitter delays a record by at most U, or S beside a faulty validator (S7) | The simulator and the timeout model. On real processes, only the bound S is checked. |
| No bank makes a validator relay more than its quota (A11) | The simulator's monitor, and five rule removals |
| No correct validator is named in a timeline | The simulator, with forged timelines |
| The limits of each stolen key | `tests/faults/members/check_stolen_keys.py` |
| A proof is sound and hides its model | The [soundness tests](../docs/testing.md#soundness-and-privacy), and the removals below. Neither Python checker verifies a proof. |

## Rule removals, seeds and fuzzing

| Run | Commit | Result |
| --- | --- | --- |
| All 135 removals of protocol rules | 86e7e8a6 | All detected, in 88 CPU-minutes |
| All 136, with the new one of the relay's fallback | 90ca1747 | All detected, in 19 CPU-minutes |
| All 105 removals of the verifier's rules | 0811f63e, before a change to the vector kernels | Each lets its forgery pass, one after finding 11 |
| 60,000 new seeds, from 55,000,000 and 57,000,000 | 90ca1747 | Finding 7, twice |
| 200,000 new seeds, from 58,000,000 | 98fa12d3 with the fix of finding 7 | Five failures: findings 8 and 9 |
| 100 seeds with 31 validators, from 56,000,000, and 100 from 59,000,000 | 90ca1747; with the fixes of findings 7 and 9 | No failure |
| libFuzzer on `relay_messages`, `compressed_chunks` and `benchmark_tables`, for 600 s each on a fraction of a core | 0811f63e | No failure in 999,182, 702,954 and 21,185 inputs. The last target's inputs reached only 58 bytes. |

A build for each protocol removal did not fit. Now all but five patches share one, in which an environment variable selects a patched function body. Each mutant runs its tests from the cheapest on, and ends at the first failure.
So a removal counts as detected by any test of the simulator, the replica or the submission machine, and the run no longer says whether random seeds find it too.

## Findings

**1. `zkpot prove` wrote proofs that could never be valid. Fixed.** A bank was frozen in round 6 and unfrozen from round 9. While the validators lagged, it proved three times for round 10, with exit status 0.
Its key had no id in the newest known configuration, so the proofs were bound to a placeholder, and all got `invalid_proof`. The command now refuses such a key.

**2. The rule removals could not run.** Since 456200b6 their script passed three packages to one `-p`, so its first build failed. CI checks only that the patches apply.

**3. The black-box checker's lying peers spoke only wire version 5.** So none ever touched a piece or a difference. Three quarters of their links now have version 6.

**4. It would have passed if no relay ever succeeded,** because it had no encoder and always uploaded after 0.5 s. It now has its own Reed-Solomon encoder, by interpolation, and half of its relays are never repaired.

**5. Its partitions leaked, which made a minority `ready`.** A trial of 0.4.2 had once seen two validators say `ready` for about 1 s, in a split of six against four. That history is lost, so the split was repeated with ten idle validators, for 6 s each time.

| Firewall | Splits | With a second `ready` |
| --- | --- | --- |
| As it was, with 0.4.2 and with a build shortly before 0811f63e | 22 | 3, for one to three validators, ending 4.2 to 4.4 s after the cut |
| With closed sockets cut too | 64 | 0 |

The rules recognized a connection by its socket's group. A validator closes a silent link after 3 to 5 s, and a closed socket has no group, so the kernel's retransmission of its queued heartbeats got through: about 17 packets in a split.
A validator that hears a quorum is right to say `ready`, and it stops after the 0.75 s of rule F2. The first guess, an inflated round trip, added at most 0.6 s.
A stalled process also stays `ready` for the length of its stall, as F2 says. Neither case yields a receipt.

**6. The checker made its own requests late.** It started dozens of commands in one iteration of its event loop, which stalled it for seconds on the loaded machine. Two runs therefore reported 7 members without a receipt, whose handshakes had not ended by the deadline.
It now starts one at a time. No limit changed, and the second pass had 11 stalls in four runs, against 30 to 45 in each of those two.

**7. A relay's fallback could lose an on-time submission. Fixed.** The fallback leaves two requests outstanding at a validator. If it answered both with `late`, the second answer passed for a refusal of the witnesses that followed the first.
The bank then withdrew its votes. That needs a settlement interval of a few seconds. Seeds 55,041,985 and 57,008,005 are its regression test. The real processes of `relay-fallback` did not hit it.

**8. A final round can delay a batch's receipt. Open.** In seed 58,153,404 a round became final while the certificate waited in one validator's queue, which then answered `outcome_unknown`. The third ack needed a disk that took 6 s. The submission was saved.

**9. The simulator's monitor was wrong in three cases.** Each seed is now a test.

| Seeds | The monitor | Why that is wrong |
| --- | --- | --- |
| 58,088,817 and 58,091,701 | owed a vote to a cancelled member that waited for its pieces | Its submitter has withdrawn it, so the round need not wait (B5). |
| 58,139,947 | counted a request from before the round's opening as a witness | It is not on time (A1), which leaves two of the three witnesses. |
| 58,183,014 | timed out before the moment from which it counts the validators as healthy | One API had a queue of over 260 s. Every round meanwhile ended at T + S. |

**10. The black-box checker expected a statement for every former bank.** One had been frozen when it was removed, and such a key reads nothing. The checker now requires the denial. The same history then has no violation.

**11. One removal of the verifier's rules was stale.** The forests' prover no longer weights padding rows, so the forgery of `forest-padding-rows` failed even without the rule. The removal now changes the prover too.

## Fault tests that changed since 0.4.2

Each file's difference from a6ae45b was read. Files without a directory are in `tests/faults/checker/`. No file in `workloads/` or `tests/promises/workloads/` was changed or deleted.

| File | As strict? | Action |
| --- | --- | --- |
| `checker.py` | **Weaker in two checks.** It ignored the entry of a `ChangeProof`, and excused any ack to a misaddressed request. Its limit by weight equals the old count, because all its models have the weight 1. Its other exceptions concern only batches and frozen keys. | The entry must be present exactly if the record applied a change, and have its path. Only an admission of an unauthorized member may be acked. |
| `formats.py` | **Weaker:** it could not decode that entry. The rest adds layouts. | It decodes both forms. |
| `ledger.py` | **Weaker:** proposals replaced changes, so a change's quorum, parent and `superseded` were unchecked, although rules version 4 still admits changes. | The checks are back, and the workload sends competing changes and one without a quorum. |
| `mutations.py` | **Weaker** by the two planted errors of changes | They are back, beside those of proposals. |
| `check_promises.py`, `cluster.py`, `workload.py`, `README.md` | **Weaker:** `--old-binary` was deleted with the support for 0.3, so no upgrade ran under faults. The rest adds traffic. | It is back, for 0.4.2. |
| `faulty_peer.py` | As strict, since wire version 4 is gone, but it had not followed the product | Finding 3 |
| `direct.py` | As strict: it reads more frames, and a batch's certificate is checked like any other. | |
| `check_recovery.py`, `check_catch_up.py`, `check_disk_losses.py` | As strict: the same steps, settings and timeouts of progress, on the shared harness | |
| `consortium.py` | Moved to `tests/harness/`. A read may take 5 s instead of 3, and a command without a report is now an error. | |
| `check_membership.py` | **Less coverage:** `GENESIS_BINARY` ran it on a ledger of release 0.2, with rules version 2. | Not restored: 0.2 is no supported peer. The simulator and the stored formats cover those rules. |
| `tests/promises/check_history.py`, `ledger_encoding.py`, `test_ledger_encoding.py` | Stricter: they add batches, members and proposals. A withdrawn holdout's release has no effect, as the ledger specifies. | |
| The repair tests, ee290dcb | As strict: both the configuration's route and the members' must answer with the change. Neither form compares the whole configuration. | |
| The uplink's rate, c4a0921f | **Looser, and justified.** The lower bound fell from 0.6 to 0.55 because the estimator now adds 16 ms to each interval. By arithmetic that lowers this case from 0.65 to 0.60, so the margin is the same. The upper bound, which prevents losses, gained a test. | |

These changed during this check:

| Change | As strict? |
| --- | --- |
| Both checkers accept the validators' own `approvals` entries, which confirm a change of the validators. | Yes. Their approvals and senders are verified, and the number of confirmations is a new check. |
| The simulator allows a bank that has fallen back from its relay one more vote's time. | Yes. That bank may have uploaded twice. It is now owed its receipt where a repair would be too late, and `missing_proof` is excused only without the proof. |
| The timelines' excuse for a new validator | Stricter: only under rules version 1, beside a liar, for one attempt |
| The tests of the verification queue have batches of 16 instead of 8. | Yes. They follow the constant, with exact sizes. |
| The simulator sends f + 2 approvals instead of one for a proposal. | Yes. They are the confirmations that it now needs. |
| This check's own edits | They add checks and traffic. Finding 6 changes when commands start, and findings 9 and 10 narrow four expectations. They have had no second reader. |

## Not covered

- Real processes beyond 10 validators and 120 banks. [The target's runs](where-the-time-goes.md) have only the built-in checker.
- Validators that sign contradictions beside the shipped commands; they run only against the client library. Validators that collude or adapt run only in the simulator.
- Power loss, full disks, restored quorums, `undo-registrar` under faults, and withdrawals of holdouts.
