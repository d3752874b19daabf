# More tests with their fixes disabled

| Fix | Disabled part | Result |
| --- | --- | --- |
| [A blocked standard error](bug-blocked-standard-error.md) | The queue of log lines | `a_validator_with_a_blocked_standard_error_reports_rounds_and_stops` times out. |
| [A forest's size in the submission's time](bug-forest-size-in-submission-time.md) | The cache's lookup | `a_known_model_is_not_committed_again` fails. |
| The same | The use of the cache by `Bank`, or its early filling | That test passed. The new `a_submission_fills_the_cache_before_any_validator_answers` fails in both cases. |
| The same | The agent's use of the cache for a registered model | Both tests passed. The new `selects_a_known_registered_model_without_decoding_its_copy` fails. |
| [The lock of the request backlog](bug-checker-shares-locks.md) | The consensus thread's `try_lock` | `a_preempted_background_thread_blocks_neither_the_replica_nor_the_foreground` deadlocks. |
| The same | The separate map of background arrivals | That test fails, at an assertion that was added for this case. |

Not disabled were the agent's cache of the models of other schemas, its decoding of the model file only after a change, and the API's choice of the backlog's map.

## One build with a switch for each fix

A temporary patch disabled each part below by an environment variable of its own. Each test ran once with that variable, and once without any, when it passed.
Parts of a fix that are not listed were not disabled.

| Fix | Disabled part | Result |
| --- | --- | --- |
| [An early clock at a start disabled the rollback rules](bug-early-clock-at-start.md) | The node's mark of an empty directory before round 1 | `a_start_with_an_unset_clock_does_not_make_an_empty_directory_original` fails. |
| The same | The provisional state | That test, `empty_disks_that_start_with_unset_clocks_wait_once_those_are_corrected` and `a_quorum_that_starts_with_unset_clocks_waits_for_the_others` fail. |
| The same | The least time of an answer, or the recovery after a jump | `snapshots_that_start_with_unset_clocks_wait_once_those_are_corrected` fails in both cases. |
| [Retired validators did not serve the public benchmarks of old rounds](bug-retired-validators-withhold-benchmark.md) | Requests for benchmarks on a retired validator's link | `retired_validators_serve_the_public_benchmark_that_a_shard_waits_for` times out. |
| [New validators that missed one round stayed restored](bug-new-validators-stay-restored.md) | The quorum of the previous round's validators | `new_validators_that_miss_the_round_before_their_first_continue_the_ledger` fails. |
| [A change of all peer addresses stranded validators](bug-address-change-strands-validators.md) | A peer's several addresses, or introductions | `every_validator_follows_a_change_of_all_addresses_even_one_that_was_down` fails in both cases. |
| [`bootstrap_peers` overrode later changes](bug-bootstrap-peers-override-changes.md) | The ledger's address beside the listed one | `a_bootstrap_peer_is_reached_at_the_address_of_a_later_change` times out. |
| The same | The restricted link | `a_bootstrap_peer_that_is_no_member_obtains_no_record` fails. |
| [Empty validators refused a survivor that had joined after the genesis](bug-later-validator-is-refused.md) | Introductions | `confirmed_validators_obtain_the_ledger_from_one_that_joined_after_the_genesis` times out. |
| [Bytes of a proof were replayed as log frames](bug-forged-log-frames.md) | The search for only tagged frames: every offset was tried | Seven regression tests of `storage::tests::forgery` failed, but `replays_no_item_of_any_kind_from_a_damaged_proof` and `replays_no_frame_to_which_a_damaged_length_points` **passed**. A later check refused their forged values, which did not decode. They now forge one that does, and fail. |
| [Pruning deleted the last intact copies while shards were damaged](bug-pruning-trusts-unread-shards.md) | The whole read-back, or that of the peers' pieces | `the_last_whole_copy_is_deleted_only_after_damaged_shards_are_written_again` and `old_shards_are_deleted_only_after_damaged_new_ones_are_written_again` fail in both cases. |
| [Refusing a benchmark for one round hid it from all earlier rounds](bug-refused-stored-benchmark.md) | Serving a file whose schema one round refuses | `scheduling_an_old_benchmark_under_a_newer_schema_refuses_only_that_round` and `a_curator_cannot_release_or_hide_a_stored_benchmark_of_another_schema` fail. |
| The same | The check of a release's schema | The second of them fails. |
| [Pruning deleted a holdout that other rounds used as a public benchmark](bug-pruned-public-benchmark.md) | Keeping the scheduled public benchmarks | `a_holdout_that_a_later_round_uses_as_its_public_benchmark_is_kept` fails. |
| [Decoders allocated before they checked a count](bug-decoding-memory.md) | The check of the length prefix | `a_benchmark_with_a_count_past_its_limit_is_refused_before_the_elements` and `ledger_data_with_a_count_past_its_limit_is_refused_before_the_elements` fail. |
| [One member's reads starved all other reads](bug-read-queue.md) | The client's own slot | `serves_a_banks_reads_while_many_slow_reads_of_another_bank_are_pending` fails. |
| The same | The deficit beyond the capacity | `a_long_read_keeps_later_reads_in_the_background_after_requests_are_allowed_again` fails. |
| [One bank's invalid uploads blocked the curator's holdout](bug-upload-queue.md) | The digest's check without the lock | `refuses_a_wrong_file_without_the_lock_that_valid_imports_wait_for` times out. |
| [A notice never expired](bug-notice-without-expiry.md) | The charge for a client's delay | `a_notice_lapses_if_its_client_pauses_or_trickles_the_request` fails. |
| The same | Timeouts that count only that delay | `a_handshake_does_not_time_out_while_the_api_threads_are_blocked` fails. |
| The same | The charge for stalls | `a_notice_lapses_during_a_long_poll` and `a_notice_lapses_behind_short_polls_and_unread_responses` fail. |
| [Removed keys kept reading the ledger](bug-access-after-removal.md) | The end of a scheduled curator's access | `the_curator_of_a_scheduled_holdout_loses_its_access_once_that_is_replaced` fails. |
| The same | The check after a wait | `a_removed_banks_long_polls_return_no_record_after_its_last_round` fails. |
| [A recorded submission was reported as refused](bug-refused-although-recorded.md) | Storing a receipt's configuration | `stores_the_configuration_of_a_receipt_while_a_later_one_is_scheduled` fails. |
| The same | A receipt file as evidence | `a_transaction_with_a_damaged_receipt_is_never_refused` fails. |
| The same | The look at the record for a retired key, or for a previous one | `the_record_settles_a_transaction_of_a_retired_key` fails in both cases. |
| [A checkpoint erased the verified changes](bug-checkpoint-erases-changes.md) | A separate file for another root | `a_checkpoint_erases_no_change_and_shares_the_later_ones` and `another_genesis_erases_no_change_and_no_record_hash` fail. |
| The same | Never shortening a file | `a_process_with_fewer_changes_erases_none` fails. |
| The same | The setting `checkpoint` | `a_checkpoint_beside_the_genesis_finds_validators_that_have_all_moved` fails. |
| The same | Learning the changes before an earlier round | `a_checkpoint_beside_the_genesis_hides_no_earlier_result` times out. |
| [Python's recovery returned the receipt of a registration](bug-resend-of-a-registration.md) | The continuation after the marker | `a_resend_continues_a_submission_that_ended_at_its_registration` fails. |
| [Pruning deleted a model that a holdout admitted](bug-pruned-admitted-model.md) | The question to the validators | `pruning_keeps_a_model_that_another_state_directory_has_registered` fails. |
| The same | Keeping a copy that was written since its selection | That test **passed**. The new `keeps_a_copy_that_is_stored_again_between_its_listing_and_its_removal` fails. |
| The same | The archived copy | `the_agent_submits_a_pruned_model_whose_registration_stands_again` fails. |
| The same | The agent's copy of its previous model | `keeps_a_copy_of_the_model_that_a_new_one_replaces` **passed**, because it used only the file name of earlier releases, which the agent no longer overwrites. It now uses both names, and fails. |
| [Silent validators delayed a submission by 5 s each](bug-silent-validators-delay-submit.md) | The hedged first pass | `ten_silent_validators_delay_the_read_of_an_old_round_by_under_a_second` fails. |
| The same | The shorter delay of an agreement | `ten_silent_validators_delay_an_agreement_by_a_few_round_trips` fails. |
| [One validator that repeated a false response cost a bank its round](bug-repeated-responses.md) | The limit on a stream's frames | `a_stream_that_repeats_its_responses_is_closed` fails. |
| [Models stayed in plaintext despite a passphrase](bug-plaintext-models.md) | The passphrase file in `save` | `test_a_passphrase_file_encrypts_a_new_model` fails. |
| The same | The encryption of plain copies | `a_passphrase_encrypts_an_earlier_copy_and_opens_it` and `model_evaluate_encrypts_the_stored_copies_once_it_has_needed_the_passphrase` fail. |
| The same | The preference for the bank's passphrase | `test_the_copies_get_the_passphrase_of_the_bank` fails. |
| [An outage gave verdicts from an outdated configuration](bug-verdicts-in-an-outage.md) | The confirmation by a quorum | `an_outage_gives_no_verdict_from_an_outdated_configuration` fails. |
| The same | The f + 1 answers for `pending` | `one_of_four_validators_cannot_show_that_a_round_is_pending` fails. |
| [Stalled downloads hung for 300 s](bug-stalled-downloads.md) | The continued search for a manifest | `ten_trickling_validators_hide_neither_a_benchmark_nor_its_absence` fails. |
| The same | The timeout within a body | `a_download_that_stalls_before_or_within_its_body_fails_within_half_a_minute` fails. |
| The same | The repetition after a stall | `a_whole_download_is_repeated_after_an_outage_of_up_to_three_minutes` fails. |
| [An export from a checkpoint was unusable](bug-export-from-checkpoint.md) | The refusal | `refuses_an_export_from_a_checkpoint` fails. |
| [Audits ignored and erased the hashes of earlier audits](bug-audit-log-evidence.md) | The comparison of every round and the nearest hashes | `a_passed_audit_exposes_a_rewritten_history_in_any_range` fails. |
| The same | A separate file for another genesis | `a_checkpoint_or_another_genesis_erases_no_passed_audit` fails. |
| The same | `incomplete` for a hash that an export lacks | `a_trusted_hash_before_the_state_of_an_export_is_incomplete` fails. |
| [Rows whose value is an XGBoost threshold changed sides](bug-threshold-value-changes-sides.md) | Thresholds as known values | `value_of_a_threshold_stays_on_its_side_in_the_model_and_in_the_estimate` and `test_thresholds_at_repeated_values_hold_on_a_fetched_benchmark` fail. |
| [A model's columns were guessed or rebound](bug-guessed-column-order.md) | The refusal of an unstated order | `unnamed_columns_require_a_stated_order` fails. |
| The same | `check_input_columns` | `input_columns_rename_features_but_do_not_rebind_the_benchmarks_names` and `test_columns_are_neither_guessed_nor_rebound` fail. |
| [XGBoost's number for a missing value was lost](bug-lost-missing-value.md) | The replaced number as a known value | `stated_missing_value_applies_although_the_schema_has_no_exact_code_for_it` fails. |
| The same | The check for an omitted number | `one_usual_sentinel_in_the_rows_requires_the_missing_value` and `missing_values_in_training_but_not_in_the_rows_require_the_missing_value` fail. |
| [`--positive-label 0` inverted the validation labels](bug-inverted-validation-labels.md) | The choice of the label by the scores | `positive_label_0_selects_the_models_class_for_any_labels_of_the_validation_rows` fails. |
| [Python's comparison passed another model](bug-estimator-comparison.md) | The inference from the splits | `test_float32_is_inferred_through_wrappers` and `test_columns_of_both_float_types_behind_a_scaler_are_refused` fail. |
| The same | Raw scores as log-odds | `test_raw_scores_are_log_odds_and_a_lost_offset_is_refused` fails. |
| The same | The least share of accepted rows | `test_comparison_on_a_minority_of_the_rows_needs_validation_rows` fails. |
| [Tables were silently misread](bug-misread-tables.md) | The number format of categories | `numeric_categories_follow_the_number_format_with_and_without_a_schema` fails. |
| The same | The preference for an earlier header | `data_row_whose_label_is_the_column_name_is_not_the_header` fails. |
| The same | The refusal of ambiguous numbers | `column_that_may_have_the_other_decimal_mark_is_ambiguous` fails. |
| The same | Keeping a category's quotes | `text_categories_keep_their_quotes_and_separators` fails. |
| The same | The index in the metadata of pandas | `unnamed_index_of_fastparquet_or_dask_is_not_a_feature` fails. |
| [A pruned validator that lost its log never finished its backfill](bug-backfill-after-lost-log.md) | The comparison with the replica's round | `a_pruned_validator_finishes_its_backfill_after_losing_its_log_and_index` times out. |
| [An unreadable sector or a missing segment made every start fail](bug-unreadable-log-blocks-start.md) | An unreadable watermark as a lost one | `starts_with_an_unreadable_sector_in_the_watermark_or_after_the_last_frame` fails. |
| The same | The frames after damage above the watermark | `keeps_the_commits_after_damage_without_the_watermark` fails. |
| [The repair of lost packs was quadratic in the ledger's age](bug-quadratic-pack-repair.md) | The kept hashes | `the_repair_of_all_packs_fetches_each_round_a_constant_number_of_times` fails. |
| [Damage started no scrub of the shards](bug-no-shard-scrub-after-damage.md) | The scrub of shards after damage | `damage_starts_a_scrub_of_all_shards` **passed** after 61 s, because the first periodic scrub ran within its timeout. It now requires the repair before that scrub, and fails. |
| [Deleted states and subdirectories were not repaired while the validator ran](bug-deleted-files-not-repaired.md) | A missing state as damage | `deleted_states_and_directories_are_restored_while_the_validator_runs` times out. |
| The same | Creating the staging directory | `a_deleted_benchmark_directory_is_restored_with_its_index_of_schemas` times out. |
| [A benchmark never arrived over a slow link](bug-slow-benchmark-exchange.md) | Trials beside a source | Four of the eight tests in `benchmarks/exchange/download.rs` fail. |
| The same | Accepting a late chunk | `fetches_a_file_whose_chunks_take_longer_than_their_first_timeout` **passed**, since trials lengthen the timeout too. It times out without both. |
| [One member exhausted a validator's file descriptors](bug-descriptor-exhaustion.md) | The budget of downloads' files | `one_banks_unread_downloads_hold_a_bounded_number_of_files` times out. |
| [Proofs that awaited a benchmark delayed the previous round's report](bug-waiting-proofs-block-report.md) | The share for fetched transactions | `proofs_that_await_a_benchmark_do_not_delay_the_fetch_of_an_admitted_transaction` fails. |
| [A proof of any length was stored before it was checked](bug-proof-of-any-length-is-stored.md) | The check of the length | `a_proof_of_the_wrong_length_is_not_stored` and `a_proof_whose_score_counts_other_rows_than_the_benchmark_is_not_stored` fail. |
| [A validator reported the reward of a proof that it had rejected](bug-rejected-proof-is-reported.md) | The check at the admission | `a_validator_stops_reporting_and_keeps_a_proof_that_it_rejected_before_its_admission` fails. |
| [A restart reset the limit of transactions per sender](bug-sender-limit-after-restart.md) | Restoring the senders | `a_restart_keeps_the_limit_of_a_bank` fails. |
| [A hung file system hung the health checks](bug-hung-file-system.md) | The summary in memory | `a_validator_reports_a_hung_file_system_and_resumes_after_it` times out. |
| The same | The timeout for the free space | That test **passed**, and no test covers this part: its preloaded library does not block `statvfs`. |
| [A TCP urgent byte delayed a record](bug-urgent-byte.md) | Reading until `WouldBlock` | `reads_the_input_after_an_urgent_byte` times out. |
| [Removed validators counted as peers](bug-non-members-count-as-peers.md) | The gauge's filter | `a_removed_validator_does_not_count_as_a_reachable_peer` times out. |
| [`zkpot status` gave three wrong verdicts](bug-status-verdicts.md) | The failure without a source of benchmarks | `fails_without_a_curator_unless_a_benchmark_is_scheduled` times out. |
| The same | Unknown terms as `null` | `test_silent_validators_are_named_and_leave_the_holdout_unknown` fails. |
| [One validator could write terminal escapes into `zkpot status`](bug-status-prints-escapes.md) | Sanitizing the retired validators' names | `a_validators_text_has_no_control_characters` fails. |
| [Three alerts stayed silent](bug-silent-alerts.md) | The end of an overdue announcement | `an_announcement_counts_as_queued_only_until_its_release_is_overdue` fails. |
| [The explorer misreported silent validators and changed keys](bug-explorer-in-outages-and-changes.md) | The timeout of the header's read | `test_silent_validators_are_named_and_leave_the_holdout_unknown` fails. |
| The same | The search of earlier configurations | `test_a_removed_bank_sees_its_own_history_and_the_refusal_of_its_key` fails. |
| [Token keys crashed at the exit, and services repeated a wrong PIN](bug-token-at-exit.md) | The wait for token calls | `a_command_exits_normally_while_the_token_still_signs_handshakes` fails. |
| The same | Relative paths in the URI | `the_units_do_not_restart_a_service_whose_pin_file_is_wrong` fails. |
| [With a curator, a submission hung until the deadline](bug-submit-hangs-in-an-outage.md) | The timeout of the read | `a_submission_that_needs_a_record_is_refused_in_an_outage` times out. |
| [The agent missed a benchmark although it had the model](bug-agent-trusts-local-registration.md) | The question to the validators | `the_agent_submits_the_model_that_the_ledger_admits` fails. |
| The same | Skipping a registration before the checkpoint | `the_agent_registers_despite_an_unanswered_registration_before_its_checkpoint` fails. |
| [A rotated key did not work until the next round](bug-rotated-key-in-a-round.md) | The synchronization before a step with an unknown key | `the_agent_uses_a_rotated_key_that_it_gets_in_the_middle_of_a_round` fails. |
| The same | The repeated synchronization for a new key, a denied read as no answer, or both | That test **passed**, because the first part suffices for it. |
| [A submission kept waiting at a validator's old address](bug-moved-validator.md) | The new connection | `a_validator_whose_old_address_is_silent_is_contacted_at_its_new_one` fails. |
| [A registration did not stand after the clock was set back](bug-registration-order.md) | The stored sequence numbers | `a_registration_follows_a_stored_one_from_a_clock_that_was_ahead` fails. |
| [Repeated and concurrent Python calls diverged](bug-second-python-run.md) | Giving the `Model` the reused seed | `test_second_run_saves_the_registered_model` fails. |
| The same | The search after a proof | `test_threads_send_one_transaction_for_one_model` fails. |
| [The agent reported the wrong missed rounds, and no last result](bug-missed-round-events.md) | Following the clock back | `reports_the_rounds_after_a_clock_that_was_ahead_is_corrected` fails. |
| The same | A former member's read of the record | `the_agents_of_a_new_and_a_removed_bank_miss_no_round_outside_the_membership` fails. |
| [Commands panicked if standard error was on a full disk](bug-panic-on-standard-error.md) | Ignoring a failed write | `a_full_disk_under_standard_error_fails_no_command` fails. |
| [Models that the manual supports were refused](bug-refused-supported-models.md) | Separate trees for deep leaves | `path_with_too_many_slots_is_merged_by_feature` fails. |

`a_rebuilt_validator_fetches_a_past_holdout_without_a_proof` fails without the scan, `each_round_after_the_covered_one_requires_an_export` with the former two rounds, and `a_transient_failure_denies_no_transaction` with an empty reply.
