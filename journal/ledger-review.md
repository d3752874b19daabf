# Review of reads, versions and money rules

This is the project's own review, by a model that wrote none of the code. It is no outside audit. It covers commit 093493d and the
fixes below. The method was reading; a finding says "test" or "run" only if it was reproduced.

## What each command can be made to show

The adversaries:

- **One validator** lies, without other keys. It can delay any command, and call a round "not final" while no other validator
  answers. It cannot make any command below show a false record, receipt or configuration.
- **Retired keys:** a quorum of an earlier committee's keys, with at least one server. A client is *informed* if its checkpoint or
  state directory has the change that retired them. An uninformed client can be shown whatever current keys could show it.
- **Current keys:** a quorum of today's validator keys, without the operators' keys.

A record is *linked* if `previous_hash` leads to it from the latest one, and *confirmed* if more than f validators answered the query
for the latest one.

| Command | What is verified | Retired keys can still | Current keys can still | In the manual |
| --- | --- | --- | --- | --- |
| `ledger show`, explorer | Certificate, link, approvals of each configuration, ranks and rewards | Nothing against an informed client. One server suffices against an uninformed one, if the others are silent | Show scores without proofs; rewrite rounds that this state directory has not seen | Yes, except the warning (R4) |
| `ledger balances` | `balances_hash` of a linked header | The same, with a warning | Show any balances | Yes |
| `ledger statement`, `payouts` | As `show`, confirmed; each pool adds up | Mislead an uninformed client with f + 1 servers | Pay scores without proofs, within the pools | Yes, except R1 |
| The same with `--export`, `--trusted-record` or `--receipt` | An audit; the rows come from the audited bytes | As `audit` | As `audit` | Yes, except R7 |
| `ledger export` | Linked, confirmed records; senders' signatures; benchmark digests | As `payouts` | Supply an export that fails its audit | Yes |
| `ledger configuration`, `checkpoint` | Approvals; a checkpoint is confirmed | Hide or postpone an approved change from an uninformed client | Choose the round of an approved change; name any rolling holdout | Not the choice of round |
| `audit`, online | Replay from the genesis; approvals, registrations and curators' signatures in all rounds; proofs and schema in the range | Show an uninformed auditor another valid history, with f + 1 servers | Omit or add validly signed transactions, unless evidence contradicts it; leave false scores before the range | Yes |
| `audit --export` | The same. An informed auditor needs a trusted hash for rounds that retired keys can sign | Sign a whole export for an uninformed auditor without a trusted hash | The same, after the last trusted hash | Yes |
| `receipt explain` | The certificate, and the linked record | Forge an old receipt, which is reported as a broken promise | Break the promise, which is then reported | Not the forged receipt |
| `verify` | Sender, proof, and the round's benchmark (L4) | As `show`, with curators | Name another rolling holdout | Yes |
| `submit`, `model register`, `change submit` | The receipt; for an old round also the linked record | Give an uninformed client a false `saved`, by answering first (R1, R2) | Sign a receipt and omit the transaction | Except R1 |
| `agent` | As `submit`; the benchmark and cut-off hash from a linked record; inclusion afterwards | The same | Name another holdout, so that the bank proves a score on rows that no curator announced | Not the other holdout |
| `curator`, `benchmark release` | A linked, confirmed header at or after the cut-off, before any byte is sent | Obtain the rows early from an uninformed curator, with f + 1 servers | Obtain the rows, then rewrite the cut-off round; under rules 2 that invalidates every honest submission | Yes |
| `benchmark fetch` | The digest, from the configuration or a linked record | As `show` | Name another rolling holdout | As `show` |
| `change propose`, `inspect` | The approved parent; each approval | Show an uninformed operator a stale parent, which validators refuse | Claim a release that they lack | Yes: a status is unsigned |
| `status` | Only the final round | As `show` | Report anything | Yes |
| `records.zkh` | Only confirmed hashes are stored | With f + 1 servers, store a false history in an uninformed client | Cause a lasting `Fork` error | Yes |
| `configurations.zkt` | Approvals, also of what 0.1 stored | Store a postponed rotation in an uninformed client (R3) | Choose the round of an approved change | Not R3 |

In the library, `ConfigurationChain::verify_*`, `verify_admission` and `Endpoint` do not link. Every public read of `Client` does, and
only `fetch_latest_header` and `fetch_final_round` tell the caller whether the result is confirmed.

A1 to A5 share one residual cause: nothing but a checkpoint or a state directory tells a client which committee is current, and an
approval does not name its round.

## Tests of the faults of release 0.1

Most of these tests use new interfaces and do not compile on 0.1. "Fails on 0.1" was therefore judged by comparing each assertion with
the recorded behaviour, and holds for all of them. The rows for A9 and A10 were also run with both binaries.

| Fault | Tests | Gap |
| --- | --- | --- |
| A1 | `no_read_returns_a_record_that_retired_keys_signed_later`, `links_an_old_round_once_and_then_with_at_most_one_page`, `a_receipt_by_retired_keys_does_not_save_a_transaction`, `closes_a_month_online_offline_and_for_a_former_member` | R1 to R4 |
| A2 | `refuses_to_release_a_holdout_with_another_schema`, `refuses_a_benchmark_with_another_schema_at_release_and_admission`, `an_audit_refuses_a_proof_on_a_benchmark_with_another_schema` | R5 |
| A3 | `clients_and_range_audits_refuse_a_change_that_lacks_one_approval`, `a_range_audit_refuses_an_earlier_registration_that_the_bank_did_not_sign` | R6 |
| A4 | `a_registration_with_the_largest_sequence_number_is_replaced_from_version_2_on` | C1. The fault stays until rules 2 are active |
| A5 | `a_registration_inserted_before_the_cutoff_invalidates_every_honest_submission`, `trusted_hashes_and_receipts_expose_a_rebuilt_history` | R8. A quorum that also drops the honest submissions is found only with evidence |
| A6 | `a_restart_does_not_clear_the_stop`, `a_panic_is_no_verdict_and_leaves_those_of_the_other_proofs_unchanged`, `a_refused_attempt_stays_refused_after_any_number_of_other_refusals` | A refused *token* is still forgotten after 16,384 others. Rule A2 says so |
| A7 | `proves_again_after_the_benchmark_of_the_round_is_replaced`, `another_key_model_benchmark_cutoff_or_proof_version_makes_a_submission_stale` | |
| A8 | `a_short_forward_jump_on_any_number_of_validators_closes_and_refuses_nothing`, `a_lasting_jump_on_fewer_than_a_quorum_closes_nothing_early`, and the simulator's `clocks` | |
| A9 | `ties_integer_division_and_independent_sigmoids_follow_onnx`, `truncated_features_and_unspecified_scores_are_refused`, `onnx-differential.sh` | None. Of the five original graphs, two are refused. The others differ from onnxruntime on 2, 2 and 3 rows after quantization, against 509, 500 and 59 in 0.1 |
| A10 | `model_that_needs_finer_features_is_refused_with_its_columns`, `imputer_that_disagrees_with_the_benchmark_is_refused_with_its_column` | None. Both original `balances` models are refused |
| A11 | `an_approval_by_another_key_is_dropped`, `refuses_a_change_that_its_approvals_would_make_too_large`, `registrations_neither_use_up_nor_demote_a_banks_submissions` | |
| A12 | `is_ready_and_names_the_missing_benchmark_until_its_release`, `a_reserved_budget_accepts_an_upload_while_the_shared_one_is_exhausted`, `concurrent_uploads_of_the_largest_length_all_succeed_once_one_is_complete`, `answers_the_upload_of_a_stored_benchmark_without_its_body` | None of these completes an upload of the largest size |
| A13 | `connects_without_waiting_for_an_unresponsive_first_address`, `connects_after_a_lookup_that_exceeds_the_address_timeout`, `connects_after_a_name_lookup_that_takes_longer_than_a_response_may` | R9 |
| A14 | `a_refused_submission_is_not_reported_as_absent`, `status_does_not_count_connecting_as_clock_skew`, `a_rotated_key_is_named_as_the_cause_and_the_agent_reads_the_new_one`, `a_validator_whose_ledger_lags_refuses_a_later_round_by_its_clock`, `shows_the_score_that_ranked_the_round` | R5 |

## Versions and money rules

No fork, wrong amount or stalled round was found.

- The rules 1 paths equal the code of 0.1 that they replaced: registrations, cut-offs, both metrics and the size limit.
- Each value has one encoding. The decoders refuse the extended form of a submission or configuration that version 1 can express.
- The benchmark and the admissible releases of round r depend only on record r − 2, also across changes of curators and of the age.
- With 32-bit counts, the largest numerator (`mcc`) is below 2^128, and fractions are compared in 256 bits.
- The curator stores a round before it signs for it, and marks rows as exposed before it sends them, so a kill releases nothing early.
- No command or option of 0.1's `--help` is gone.

## Findings

| | Finding | Evidence | State |
| --- | --- | --- | --- |
| C1 | The agent trusted its own send log. After a registration from elsewhere, such as by a stolen key, it never registered again | Test: 14 of 14 holdout rounds refused | Fixed |
| C2 | The agent printed nothing once the holdout had expired | Reading | Fixed, without a test |
| L1 | The curator accepted the rows of the published `--schema-from` benchmark as a holdout | Run: 600 rows, 0 repeated, released | Fixed |
| L2 | Removing the last curator revived the genesis's public benchmark, with no age limit | An existing test expected it | Fixed in rules 2. It now also ends a scheduled benchmark that no holdout had replaced |
| L3 | Only `change propose` checked for a reused holdout and for mistakes in new members | Reading | Fixed |
| L4 | With curators, `verify` took the expected benchmark from the submission | Reading | Fixed; it now needs the network in that case |
| L5 | The security page described scheduled holdouts only | Reading | Fixed |
| N1 | The changelog lacked the validator's changes | Reading | Fixed |
| N2 | No alert covered a round without a benchmark | Reading | Fixed |
| R1 | The security page said that retired keys cannot mislead a client that reaches a correct validator | Test: `saved`, with six correct validators up | Open |
| R2 | An informed client reported `saved` for an old round if the only answering validator called it not final | Test | Open |
| R3 | A postponed rotation is stored. The client then fails after the faulty validator is gone, and an auditor cannot use the advised checkpoint | Test | Open |
| R4 | `ledger show --round` and `receipt explain` print an unconfirmed record without the documented warning | Reading | Open |
| R5 | `status` is healthy after the holdout has expired, and hides a `Fork` error | Test; reading | Open |
| R6 | The changelog lacked reads and audits. An export of 0.1 that starts after a registration passes on 0.1, and is now `incomplete` | Run with both binaries | Open |
| R7 | The documented `payouts --export` let the unsigned manifest choose the range | Reading | Open |
| R8 | No test audits a history with a registration inserted before the cut-off | Reading | Open |
| R9 | The timeouts of `status` (3 s) and of the check before `set_rules_version` (5 s) include the name look-up | Reading | Open |

## Wrong guesses

- The first test for R3 passed, because the faulty mock validator announced its new key and was ignored. With its old key it fails.
- The first test for L1 failed on a missing input file, not on the fault. It was repeated on a running consortium.
- A forged export with a postponed change seemed able to avoid the demand for a trusted hash, because that compares activation rounds.
  The auditor's stored configurations contradict such an export first.
