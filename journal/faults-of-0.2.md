# The tests of release 0.2's faults, run on release 0.2

A regression test shows nothing unless it fails on the faulty code. The authors of the fixes saw that for E3, E4, E6 to E8, E10, E11 and the agent's half of E13.
The others' tests were copied into a checkout of d226f38, and each was run once.

| Fault | Test | Change for 0.2 | Observed failure |
| --- | --- | --- | --- |
| E1: a restored quorum decides a round again | `a_restored_quorum_waits_for_the_validator_that_kept_its_data` | none | Three restored validators served a certified round 2 with no entries. The reported one had a submission. |
| | `one_old_directory_among_empty_ones_finalizes_nothing` | none | The validators left recovery on the one old copy, and answered `not_final` for the reported round 2. |
| E2: a refused submission is recorded | `the_loss_of_access_does_not_prove_a_submission_invalid` | none | The outcome was `refused` with `unknown_bank`, and the record had the entry. |
| E5: rechecks block receipts, and are skipped | `keeps_one_worker_free_of_confirmations` | none | The last free worker also got a batch of rechecks. |
| | `confirms_and_retries_rewards_after_later_rounds_are_final` | one method's old name | No recheck started once the next round was final. |
| | `starts_one_leader_of_a_bank_that_keeps_improving` | none | One bank caused 8 rechecks. |
| E9: broken holdouts | `refuses_a_broken_export_with_its_figures` | The fixture passes schemas instead of benchmarks. | The file with five empty columns was accepted. So were 10 of the other 13; three repeated the rows of an accepted broken file. |
| | `refuses_a_near_copy_of_a_released_holdout_in_any_order_and_under_a_narrower_schema` | The same, without the release and the narrower schema. | The copy with two decimals was accepted, with 0 repeated rows. |
| E12: verifiers disagree on a receipt | `test_accepts_a_receipt_whose_signer_adds_torsion_components` | none | All three cases with torsion raised `the signature of signer 0 is invalid`. The case without it passed. |
| E13: the curator spends its files on empty rounds | `a_late_bank_loses_no_holdout_and_an_outage_at_most_the_two_that_were_fixed` | none | All six files were announced in round 1 and got that cut-off. The bank was not ranked in round 5, the first of them. |

As a control, `accepts_ordinary_drift_and_the_sampling_error_of_small_files` passed with the same ported fixture. E5's tests cover the queue's decisions;
the delays themselves are [measurements](second-verification.md).
