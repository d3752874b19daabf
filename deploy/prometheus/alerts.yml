# Alerts for validators and agents. Test them with `promtool test rules alerts-test.yml`.
groups:
  - name: zkpot-validator
    rules:
      - alert: ZkpotValidatorDown
        expr: up{job="zkpot-validator"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The validator is down or unreachable.

      - alert: ZkpotQuorumLost
        expr: zkpot_reachable_peers + 1 < zkpot_quorum_size
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The validator reaches fewer than a quorum, so it gives no receipt. Run zkpot status.

      - alert: ZkpotQuorumAtRisk
        expr: zkpot_reachable_peers + 1 == zkpot_quorum_size and zkpot_quorum_size > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One more failure stops the consortium. Restart no validator.

      - alert: ZkpotValidatorRecovering
        expr: zkpot_recovering == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The validator has not recovered since its start. Its log names the peers that it cannot reach.

      - alert: ZkpotRoundStalled
        expr: zkpot_report_delay_seconds > zkpot_round_duration_seconds / 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A round is unreported half a round after its deadline. Run zkpot status for the cause.

      - alert: ZkpotReportingStopped
        expr: zkpot_reporting_stopped == 1
        labels: {severity: critical}
        annotations:
          summary: A quorum admitted an invalid proof, or the two verifiers disagree. Run zkpot audit elsewhere.

      - alert: ZkpotRewardsUnconfirmed
        # The counter changes once per round, so each range has at least four rounds.
        expr: >-
          changes(zkpot_unconfirmed_reports_total[1h]) > 2
          or changes(zkpot_unconfirmed_reports_total[6h]) > 2 and zkpot_round_duration_seconds > 900
          or changes(zkpot_unconfirmed_reports_total[1d]) > 2 and zkpot_round_duration_seconds > 5400
          or changes(zkpot_unconfirmed_reports_total[4d]) > 2 and zkpot_round_duration_seconds > 21600
        labels: {severity: warning}
        annotations:
          summary: The validator repeatedly reports rewards before their second verification. Give it more cores.

      - alert: ZkpotLedgerShrank
        expr: zkpot_final_round < max_over_time(zkpot_final_round[1h])
        labels: {severity: critical}
        annotations:
          summary: The validator has lost records. If a quorum has, stop all validators and restore the ledger.

      - alert: ZkpotConflictingRecord
        expr: zkpot_conflicting_record == 1
        labels: {severity: critical}
        annotations:
          summary: A quorum has certified another record of a stored round. Stop all validators and all payouts.

      - alert: ZkpotRollbackSuspected
        expr: zkpot_rollback_suspected == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The validator may have forgotten rounds. Start the absent validators, or see Restoring from backups in the manual.

      - alert: ZkpotDuplicateKey
        expr: zkpot_duplicated_peers > 0
        labels: {severity: critical}
        annotations:
          summary: Two processes use one peer's key. Run zkpot status for its name.

      - alert: ZkpotConflictingSignatures
        expr: increase(zkpot_peer_conflicts_total[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.peer }} has made conflicting signatures. Run zkpot ledger evidence export."

      - alert: ZkpotInvalidPieces
        expr: increase(zkpot_peer_invalid_pieces_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} has relayed invalid pieces of proofs, which no correct validator does. Run zkpot ledger timeline."

      - alert: ZkpotPeerLate
        expr: zkpot_peer_late == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} is late or absent in every round, as this validator sees it. Run zkpot ledger timeline."

      - alert: ZkpotSlowApi
        # A scrape passes through the same listener, and any load balancer, as a bank's request.
        expr: scrape_duration_seconds{job="zkpot-validator"} > 0.5 and up == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The validator's API answers after over 0.5 s. Check its load, its link and its load balancer.

      - alert: ZkpotClockSkew
        expr: abs(zkpot_time_seconds - timestamp(zkpot_time_seconds)) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The clocks of the validator and of Prometheus differ by over a second. Check NTP on both.

      - alert: ZkpotSlowVotes
        expr: histogram_quantile(0.99, rate(zkpot_vote_seconds_bucket[30m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of the votes take more than a second. The dashboard shows the slow stage.

      - alert: ZkpotNoBenchmark
        # With curators, a stalled ledger has not yet determined the open round's benchmark.
        expr: >-
          zkpot_has_benchmark == 0 and zkpot_recovering == 0
          unless zkpot_open_round > zkpot_reported_round + 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No bank can submit, because the open round has no released benchmark. Check the curator.

      - alert: ZkpotCuratorLate
        expr: zkpot_holdout_age_ratio > 0.75 and zkpot_queued_holdouts == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The rolling holdout expires soon, and no curator has announced the next one.

      - alert: ZkpotDamageFound
        expr: >-
          increase(zkpot_storage_read_errors_total[1h]) > 0 or increase(zkpot_repairs_total[1h]) > 0
          or (zkpot_storage_read_errors_total + zkpot_repairs_total > 0 unless zkpot_repairs_total offset 1h)
        labels: {severity: warning}
        annotations:
          summary: The data directory was damaged. The validator repairs it; check the disk.

      - alert: ZkpotDamageUnrepaired
        expr: zkpot_damaged_rounds > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: No peer has supplied the damaged data.

      - alert: ZkpotHistoryMarginLow
        expr: zkpot_history_spare_shards < zkpot_history_required_spare_shards
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Too few validators hold shards of the pruned proofs. Start those that are down, and delete no data directory.

      - alert: ZkpotPruningOverdue
        expr: zkpot_history_overdue_periods > 0 and changes(zkpot_pruned_round[6h]) == 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: Too few validators hold shards of an old period, so the log keeps growing.

      - alert: ZkpotBackfillStalled
        expr: >-
          zkpot_backfilled_round < zkpot_reported_round - 1
          and changes(zkpot_backfilled_round[30m]) == 0
          unless changes(zkpot_first_stored_round[30m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The validator cannot obtain old proofs or their benchmark.

      - alert: ZkpotHoldoutLost
        expr: zkpot_lost_holdouts > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: No connected validator has a released holdout. Restore its file from an export.

      - alert: ZkpotDiskStalled
        expr: zkpot_disk_stalled == 1
        labels: {severity: critical}
        annotations:
          summary: A write has hung for over 10 s, so the validator signs nothing.

      - alert: ZkpotLimitTooLow
        expr: zkpot_resource_available < zkpot_resource_required
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The limit on {{ $labels.resource }} is below what the consortium needs. zkpot status has both numbers.

      - alert: ZkpotConnectionsEvicted
        expr: increase(zkpot_evictions_total{budget="connections"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The validator closes members' connections for lack of slots. Raise its limit on open files, or find the member that floods it.

      - alert: ZkpotDiskLow
        expr: zkpot_disk_available_bytes < 10e9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Under 10 GB are free, about a week of 600 banks. A validator stops when its disk is full.

  - name: zkpot-agent
    rules:
      - alert: ZkpotAgentDown
        expr: up{job="zkpot-agent"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The agent is down or unreachable, so the bank submits nothing.

      - alert: ZkpotAgentMissedRound
        expr: >-
          zkpot_agent_last_missed_round > zkpot_agent_last_saved_round
          or increase(zkpot_agent_missed_rounds_total[30m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A round closed without the bank's submission. The agent's error events give the cause.

      # `increase` does not count an error that precedes the first scrape.
      - alert: ZkpotAgentErrors
        expr: >-
          increase(zkpot_agent_errors_total[30m]) > 0
          or (zkpot_agent_errors_total > 0 unless zkpot_agent_errors_total offset 30m)
        labels: {severity: warning}
        annotations:
          summary: The agent's step {{ $labels.step }} has failed. Its error events give the cause.

      - alert: ZkpotAgentTooSlow
        expr: >-
          increase(zkpot_agent_deadline_warnings_total[30m]) > 0
          or (zkpot_agent_deadline_warnings_total > 0 unless zkpot_agent_deadline_warnings_total offset 30m)
        labels: {severity: warning}
        annotations:
          summary: The agent's proofs will probably miss a deadline. Add cores, or move banks to another agent.

      - alert: ZkpotBrokenPromise
        expr: zkpot_agent_broken_promises_total > 0
        labels: {severity: critical}
        annotations:
          summary: A final record lacks a submission that has a receipt. Keep the receipt as evidence.

  - name: zkpot-curator
    rules:
      - alert: ZkpotCuratorDown
        expr: up{job="zkpot-curator"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The curator is down or unreachable, so rounds get no new holdout.

      - alert: ZkpotCuratorRefusedFile
        expr: zkpot_curator_refused_files > 0
        labels: {severity: warning}
        annotations:
          summary: The curator refused a file. Read its event, then remove the file from refused/ or move it to approved/.

      - alert: ZkpotCuratorErrors
        # The counter has a lasting failure only once per round.
        expr: >-
          increase(zkpot_curator_errors_total[30m]) > 2
          or avg_over_time(zkpot_curator_failing[10m]) > 0.5 and zkpot_curator_failing offset 10m
        labels: {severity: warning}
        annotations:
          summary: The curator's steps keep failing. Its error events give the cause.
