# Fault tests that changed with relays and edits of the members

A fault test that fails must lead to a fix of the system, and a wrong test's replacement must be as strict. A model that wrote none of these changes compared each with that rule and the [protocol](../docs/protocol.md).
It only read them, and ran nothing. It did not review new tests, the encoders of the Python checkers, or the simulator's rewritten mutants.

No change relaxes a check for forks, for receipts without an entry, or for invalid proofs. **One excuse covers a bank that a direct upload would have saved**, and [some checks are weaker](#open-work) than they need to be.

## The simulator

| Change | Finding |
| --- | --- |
| A relayed bank is owed nothing if a repair would reach T + S. | **It covers a real loss, and is wider than that loss.** See [below](#repairs-that-reach-the-settlement-time). |
| The seal bound adds ten times the longest announced wait. | Specified by S7 and S8. It trusts the announcement, so a validator that overstates its wait passes the random seeds. That hides only a delay, and a directed test requires 2 s for waits of 200 ms. |
| The seal bound adds 4 s in a round with a relay plan, and counts `missing_proof` like a vote. | Specified by S2 and S7. T + S still caps the bound. |
| Beside a backlog, a bank is excused 1 s before the cutoff instead of 3 or 4 s. | Stricter. |
| The record check excuses a displaced bank with a `retry_timeout`. | Weaker, and justified by the limit of four waiting requests. It needs `overloaded` after over four requests for that transaction, which only the bank or its submitter can sign. The check of outcomes already had it. It also covers direct uploads. |
| `missing_proof` is allowed where a relay may fail. | Specified by A10, but **wider**: it is also allowed for the repair, which has the proof. Only a lost receipt would reveal that, and the first row can excuse the loss. The black-box checker does forbid it. |
| After `missing_proof`, a further refusal of that request is not checked. | Justified: the vote is owed to the upload. `late` is still a violation. |
| A member may get three responses instead of two. | Specified by A10. The limit applies to every request once any relay has started, but a response after the final one still fails. |
| A relayed bank that may need a repair has no latency bound. | No direct bank lost its bound. A repair's latency is unchecked in the random seeds. |
| Random link faults, crash triggers and behaviours omit the new kinds. | As strict: the earlier draws are unchanged, and relays add their own. In five of eleven seeds, relays replace some or all direct uploads. |
| `timelines` accepts a new validator that is absent while it recovers. | The report is true, so the old assertion was wrong. The excuse is **wider** than its cause: it has no limit of rounds, and no condition on the rules version or a liar. The check of progress still catches a recovery that never ends. The delay is now a known issue. |

### Repairs that reach the settlement time

Pieces can be lost between correct validators, and `missing_proof` then takes 2 s. The repair can take 2 s more. The cutoff of S7 moves by those 4 s, but T + S does not.
The guarantee of admission states that condition. But the client chooses the relay, without regard to S or the remaining time, and the bank has no setting.
With S of about 5 s or less, or after a backlog that ends just before T + S, a bank can thus lose a round that a direct upload would have kept. The default S of 60 s has that risk only after such a backlog.

The monitor applies the excuse whenever a relay *may* fail, not only if it did. That includes every bank that starts too late to be on time everywhere, misses a healthy validator or meets a backlog.
With up to nine validators, about four of five random scenarios have an S of at most 4 s. In those, **a relayed bank that needs witnesses is owed neither a receipt nor an entry**, even if every piece arrives.
The remaining scenarios, the directed tests with S = 60 s and the exhaustive model still cover that case.

## The exhaustive models

| Change | Finding |
| --- | --- |
| `NoWithdrawalWhileUndecoded`: a decoding validator no longer counts as a voter, and gets no withdrawal. | Specified by B5, and it matches `send_withdrawals`. No promise changed, and the model now withdraws from voters in more states. One rule removes both halves, so the model does not show that each is needed. A mutant covers one, and a test of the submission machine the other. |
| Two tests of the submission machine now expect withdrawals beside decoding or silent validators. | The same change of B5. Both keep their expected outcomes, and the count or time of the withdrawals is exact. |
| A member stays decodable after `missing_proof` or a withdrawal, and such a backlog counts as behind. | Specified by A10 and S8. |
| A validator over its quota does not decode. A submitter that cannot upload gets `missing_proof` too. | Stricter. |
| The timeout model has short waits and lost pieces. | Stricter: three more scenarios and rules, with the same bound on the seal. |

## The history checkers

| Change | Finding |
| --- | --- |
| The black-box checker allows `missing_proof` for any request without proofs. | Specified by A9 and A10, and stricter for the second request of `headers_first`, which has them. Relayed members are owed their entries. It uploads after 0.5 s, so it would pass if no relay ever succeeded. |
| It checks only the header of a `ChangeProof`. | **Weaker** if the proof has an entry, whose path is no longer checked. Its workload sends only proposals, which have none. |
| Its planted error for approvals is a false signature instead of an empty list. | The quorum is still checked through each proposal's outcome, which has its own planted error. |
| It compares a transition without the members, and finds a frozen key no member. | Follows rules version 4. The members are checked through each header's summary. |
| `zkpot-history` has groups, a new metric, extended forests and members by round. | As strict without those, and still computed apart from the validators' code. |

## Other tests

| Change | Finding |
| --- | --- |
| `a_processors_banks_are_frozen_at_once…` accepts an `error` that contains "frozen". | **Weaker, in response to a failure.** The error for any unknown key contains that word, so nothing requires `key_frozen` from a processor. A later commit made the agent read the members after an unranked result, and after this review the test requires `key_frozen` again, and passed eight times. The remaining race is a known issue. That the banks resume is still checked. |
| `an_unknown_key_continues…` uses rules version 3. | Justified: only releases without rules version 4 wrote that file. Under version 4 it reported seven results instead of three, so it repeated some and lost none. |
| `registers_again…` expects another message. | As strict. |
| `refuses_a_change_that_its_approvals_would_make_too_large` | Stricter: the old boundary under rules version 3, and the exact one under version 4. |
| `bounds_the_queue_of_a_stalled_peer…` waits for its bound. | As strict. A stalled peer's queue shrinks only if its link fails, and the test still requires no disconnect. |
| The repair tests read the added bank from the route of the members. | As strict: a transition has no members under rules version 4, and both routes must answer. |
| `check_prover_bounds` allows 1.25 times the memory estimate. | Looser, because the bound became an estimate. The queue reserves that much and 64 MiB, so the check still protects the reservation. But a forest at the limit leaves only those 64 MiB for the allocator's overhead, which had the whole quarter. |
| `a_validator_needs_a_listen_queue_for_all_banks` is deleted. | It left no test of a low kernel setting. `lists_a_kernel_setting_only_below_its_requirement` and `compares_the_settings_of_the_running_kernel` now replace it. |
| `the_unused_part_of_the_tightest_limit_is_available` is deleted. | Replaced by tests of control groups, `ulimit -v` and `ulimit -d`. |
| Two rule removals of the verifier name another expression. | As strict: both still make every row's weight zero. |
| `check_change_results` uses rules version 3. | Justified: version 4 has proposals, with their own tests of competing changes. |
| A stored history's iteration is compared by hash. | Under rules version 4 that omits the members. The lines before it still compare each whole configuration. |
| Limits of 1,024 features, 256 MiB and a benchmark age of 36 hours; a Python report without its measured time | They follow changes of the product. The age under rules version 3 has a new test. |

## Open work

The client now [falls back to uploads](uplink-queue.md#a-relay-near-the-end-of-the-settlement-interval), and the simulator keeps the wide excuse only for the half of its submitters that have no room for that.
It allows `missing_proof` only for a member without its proof. The excuse in `timelines` needs rules version 1 and a liar, and lasts for one attempt.

What remains: check the entry of a `ChangeProof` that has one.
