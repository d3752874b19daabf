# Review of direct admission

This is our own review, by a model that wrote none of the code. It is not an outside audit. It covers commit 0a32aa1
and the fixes below: the core's admission, sealing, reporting and clock, the client's state machine, the node's
acceptor, workers and inbox, and the vector check of votes.

It found no way to lose a receipt, to send a vote or ack before its write, or to pass an unchecked signature to the
core. It found two ways to lose an on-time submission.

## Findings

| Finding | Evidence | Outcome |
| --- | --- | --- |
| Ten Byzantine `Closed` and one correct clock 1.5 s fast made all 21 validators refuse a submission at T − 1 s. | `faulty_validators_and_one_fast_clock_make_no_submission_late` failed. | Fixed in 489a863. |
| Without any fault, peers sealed while a standby's only holder needed 3 s for its verdict. | `the_only_holders_backlog_costs_no_submission` failed. | Fixed in 489a863. |
| With f Byzantine validators, two late transactions of one bank delayed a 60 s round by 30 s. | `one_bank_and_faulty_validators_do_not_extend_the_round_with_late_requests` failed. | Fixed in 489a863. |
| One Byzantine validator can delay a round to the drain timeout without a colluding bank. | Final at T + 10.2 s; that is 60 s in a 10-minute round. | Accepted. Since the second fix, a false `Pending` suffices. |
| A decoded request waited for its queue slot outside every budget: up to about 4 GiB for one member during a burst. | Reading. | Fixed in 072d0c4. |
| A panic of the kernels in a batch of votes is not caught. No such input is known. | Reading. | Fixed in 843abaa, without a test. |
| Nothing checks an admission certificate again on dalek. A kernel error that accepted a forgery would stop the report for one round only (P2), and leave the rest to an audit. | Reading. | Open. |
| The client counts a validator with a false signature as participating. With f of those, one reset connection is not retried, and the receipt waits for a standby or a gateway. | Reading. | Open; it costs only time. |
| A validator whose ledger lags answers `unknown_bank` to a new key. With f liars, the client reports a refusal that may be false. | Reading. | Open; it needs f + 1 faults. |

The simulator missed both losses because its obligations followed the implementation. They excused a receipt once one
healthy validator had closed, and a minority's standby after `seal_delay`. Both checks have been tightened.

## Votes on the vector kernels

- The decoder accepts exactly the encodings of ZIP 215. Every operand of a multiplication is a reduced coordinate or has
  masked 51-bit limbs, so the bounds of [the verifier's review](verifier-review.md) hold.
- The addition formulas are complete on the whole curve. Doubling and then testing for an order that divides 4 is the cofactored equation.
- `sum_products` adds the same halves to the same columns as the default method, in another order.
- The cache holds whole triples of digest, key and signature. The kernels insert only digests of votes, and dalek checks a failed batch.
- A throw-away test compared IFMA, AVX2 and the portable backend with dalek on 144 boundary encodings, and on 621 sums of up to
  70,000 terms with small-order, non-canonical and repeated points. All agreed.

## Changed checks since release 0.1

| Check | Verdict |
| --- | --- |
| `workloads/` | No existing file changed. The on-time margin fell from 1 s to 0.4 s or four round trips, which is stricter below 250 ms. |
| History: entries, rewards, refusals, planted violations | As strict or stricter. Most planted violations run under rules version 1 only. |
| History: `refused` after f + 1 invalid verdicts; a receipt across an undetected split | Weaker as the design prescribes. |
| History: `refused_is_absent`, and the 4 s allowance of `late_is_refused` | The same exemptions, but one Byzantine validator now receives, and so exempts, every submission. The design accepts that. |
| History: explicit refusal of late and minority attempts | Was weaker: it excused a vote that a refusal followed, ended the wait at the vote, and counted refusals toward a quorum. All three are fixed. |
| Monitor: a vote is late by its transaction, not its attempt | Weaker as rule A4 prescribes. It is also waived if slow and Byzantine validators are a quorum, as the record's check always was. |
| Monitor: refused transactions, signatures, records, progress | As strict or stricter. |
| Simulator: owed receipts | New excuses for a backlog, the sender's limit and clock jumps, with new faults that need them. |
| Simulator: seed 38,055,035 became a directed test | As strict: with its mutant, 332 views are nullified instead of 2. |
| Simulator: mutants; `recovering` instead of `round_not_open` | As strict. No mutant was deleted. |
| CI: simulation | **Weaker, and not prescribed:** 30,000 and 150 seeds instead of 50,000 and 200, to keep its run time. |
| CI: the rest | As strict or stricter. The card-data rounds moved to `card-data.sh`. |
| Consensus: verifier selection, overdue hint, `verify_before_forwarding`; node: thread pool | Their subjects are deleted. The other scenarios keep their assertions. |
| Client: `submit/simulation.rs`, preferred gateway, gateway without a benchmark | Hedging is deleted. Ten faults must now cost no time, which is stricter. Random mixtures of faults moved to the simulator. |
| Client: oversized answers, two faulty validators, audit, reads | As strict. |
| Node: `/ready` without a benchmark | Inverted, as fault A12 requires. |
| Commands: the memory message and the model limit | A range instead of one figure, as C8 requires. The test now sets the old limit. |
| Train | Predictions must now be exact. The count of changed rows is now the product's own. |
| TLS: three exchanges instead of two | Was weaker. `our_client_can_send_after_one_round_trip` restores the check. |

## Tests of the design and of the load faults

| Item | Test |
| --- | --- |
| 1 | `a_replayed_request_or_a_forwarded_attempt_gets_no_vote` |
| 2 | `records_an_acknowledged_transaction_after_a_power_loss`, `answers_with_no_signature_whose_write_or_sync_failed` |
| 3 | `a_certificate_whose_check_ends_after_sealing_is_acked_only_if_the_manifest_lists_it`, `a_request_that_is_still_being_checked_delays_closing` |
| 4 | `an_invalid_certificate_in_a_batch_fails_alone`, `an_invalid_certificate_demotes_its_client_and_no_other` |
| 5 | `a_forwarder_that_certifies_and_restarts_does_not_make_the_bank_report_refused`, `only_the_final_record_settles_an_attempt_of_an_earlier_process` |
| 6 | `one_fast_clock_among_21_does_not_refuse_an_on_time_bank` |
| 7 | `withheld_certificates_delay_the_record_by_round_trips_only` |
| 8 | `different_transactions_for_each_validator_end_in_declines`, with 7 validators and 11 admissions; the bound of 15 is not tested |
| 9 | `a_byzantine_forwarder_cannot_keep_the_only_on_time_standby_from_the_record` |
| 10 | `a_15_to_16_split_gives_a_receipt_before_it_is_detected_and_no_quorum_after` |
| 11 | `a_validator_that_no_bank_reaches_or_that_loses_its_disk_verifies_before_the_deadline` |
| 12 | `every_response_names_the_newest_configuration`, `a_stale_client_follows_the_configuration_of_a_vote_or_a_refusal` |
| 13 | `peers_of_the_oldest_wire_version_admit_standbys`, `skips_newer_messages_on_a_link_of_the_oldest_wire_version` |
| 14 | `a_large_proof_goes_to_one_more_validator_than_can_fail`, `at_most_16_standbys_collect_votes_and_the_longest_proof_counts_as_16` |
| 15 | `holds_12_000_connections_in_45_kib_each` |
| B1 | `a_backlog_of_under_half_a_round_loses_nothing_on_any_route`, `detects_an_on_time_submission_that_ends_as_late` |
| B2 | `selects_x25519_for_a_client_that_offers_every_group`, `saves_every_submission_during_a_flood_of_connections`; it bounds the p99 by 400 ms, not by twice the baseline |
| B3 | `a_member_that_exceeds_the_connection_limit_causes_few_handshakes_and_evicts_no_other`, `the_kernel_buffers_little_for_a_client_that_never_reads` |
| B4 | `finishes_the_warm_up_and_then_renews_the_secrets_repeatedly`; it checks the flag, but neither `/ready` nor a large model |
| B5 | `ten_faulty_validators_do_not_delay_the_receipt`, `submit_ends_a_second_after_its_retry_time`, `the_agent_submits_in_every_round_while_earlier_submissions_are_unanswered` |
| B6 | `keeps_the_link_to_a_peer_that_stops_reading_for_longer_than_the_keepalive_timeout` |

## Tuning values

The receipt path has 63 named values: 13 in the client, 24 in the API, 7 for the workers and 19 in the core. That leaves out peer
links, storage, reads and agreement. About 25 decide when or where work is done, and the rest are limits and timeouts.
The aim of 20 is missed by either count. The list behind release 0.1's 58 was not available, so the totals are not comparable.

| Could go | Instead |
| --- | --- |
| `MAX_OPENING_WAIT`, `MIN_RETRY_DELAY`, `MAX_ANSWER_AGE` | `POLL_INTERVAL` or `MAX_REQUEST_INTERVAL` |
| `CONNECT_TIMEOUT` | the client's `REQUEST_TIMEOUT` |
| `TLS_HANDSHAKE_TIMEOUT`, `LINGER_TIMEOUT`, `REPORT_TIMEOUT`, `MAX_LINGER_LENGTH` | `BODY_TIMEOUT` |
| `MAX_OVERDRAFT` | the shared balance of credits |
| `MIN_VECTOR_BATCH_SIZE` | always the kernels: one certificate of 31 validators exceeds it |
| `MAX_REQUEST_BATCH_SIZE` | `PREFERRED_BATCH_SIZE` |
| `MAX_ATTEMPTS_PER_GATEWAY`, `MAX_REFUSAL_COUNT` | `max_transactions_per_sender` and `MAX_HELD_COUNT` |

None of these replacements was measured.

## Not checked

- Agreement, recovery, catch-up and storage, and the changed tests of the ledger and proof crates.
- The node, the client and the fixes outside the core were read, not run.
- Of the tests above, only the core's scenarios and one mutant were run.
