# In each test the series are healthy up to minute 4, and show the fault from minute 5 on.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="zkpot-validator", instance="a"}', values: 1x4 0x9}
    alert_rule_test:
      - {alertname: ZkpotValidatorDown, eval_time: 5m}
      - alertname: ZkpotValidatorDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The validator is down or unreachable.

  - interval: 1m
    input_series:
      - {series: 'zkpot_reachable_peers{job="zkpot-validator", instance="a"}', values: 20x4 19x9}
      - {series: 'zkpot_quorum_size{job="zkpot-validator", instance="a"}', values: 21x14}
    alert_rule_test:
      - {alertname: ZkpotQuorumLost, eval_time: 5m}
      - alertname: ZkpotQuorumLost
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The validator reaches fewer than a quorum, so it gives no receipt. Run zkpot status.

  - interval: 1m
    input_series:
      - {series: 'zkpot_reachable_peers{job="zkpot-validator", instance="a"}', values: 21x4 20x9}
      - {series: 'zkpot_quorum_size{job="zkpot-validator", instance="a"}', values: 21x14}
    alert_rule_test:
      - {alertname: ZkpotQuorumAtRisk, eval_time: 9m}
      - alertname: ZkpotQuorumAtRisk
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: One more failure stops the consortium. Restart no validator.

  - interval: 1m
    input_series:
      - {series: 'zkpot_recovering{job="zkpot-validator", instance="a"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: ZkpotValidatorRecovering, eval_time: 9m}
      - alertname: ZkpotValidatorRecovering
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The validator has not recovered since its start. Its log names the peers that it cannot reach.

  - interval: 1m
    input_series:
      - {series: 'zkpot_report_delay_seconds{job="zkpot-validator", instance="a"}', values: 290x4 310+60x9}
      - {series: 'zkpot_round_duration_seconds{job="zkpot-validator", instance="a"}', values: 600x14}
    alert_rule_test:
      - {alertname: ZkpotRoundStalled, eval_time: 5m}
      - alertname: ZkpotRoundStalled
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: A round is unreported half a round after its deadline. Run zkpot status for the cause.

  - interval: 1m
    input_series:
      - {series: 'zkpot_conflicting_record{job="zkpot-validator", instance="a"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: ZkpotConflictingRecord, eval_time: 4m}
      - alertname: ZkpotConflictingRecord
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: A quorum has certified another record of a stored round. Stop all validators and all payouts.

  - interval: 1m
    input_series:
      - {series: 'zkpot_rollback_suspected{job="zkpot-validator", instance="a"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: ZkpotRollbackSuspected, eval_time: 9m}
      - alertname: ZkpotRollbackSuspected
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The validator may have forgotten rounds. Start the absent validators, or see Restoring from backups in the manual.

  - interval: 1m
    input_series:
      - {series: 'zkpot_reporting_stopped{job="zkpot-validator", instance="a"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: ZkpotReportingStopped, eval_time: 4m}
      - alertname: ZkpotReportingStopped
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: A quorum admitted an invalid proof, or the two verifiers disagree. Run zkpot audit elsewhere.

  - interval: 1m
    input_series:
      - {series: 'zkpot_unconfirmed_reports_total{job="zkpot-validator", instance="a"}', values: 0 9x3 10+1x9}
    alert_rule_test:
      - {alertname: ZkpotRewardsUnconfirmed, eval_time: 5m}
      - alertname: ZkpotRewardsUnconfirmed
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The validator repeatedly reports rewards before their second verification. Give it more cores.

  - interval: 1m
    input_series:
      - {series: 'zkpot_final_round{job="zkpot-validator", instance="a"}', values: 900x4 0+50x9}
    alert_rule_test:
      - {alertname: ZkpotLedgerShrank, eval_time: 4m}
      - alertname: ZkpotLedgerShrank
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The validator has lost records. If a quorum has, stop all validators and restore the ledger.

  - interval: 1m
    input_series:
      - {series: 'zkpot_duplicated_peers{job="zkpot-validator", instance="a"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: ZkpotDuplicateKey, eval_time: 4m}
      - alertname: ZkpotDuplicateKey
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: Two processes use one peer's key. Run zkpot status for its name.

  - interval: 1m
    input_series:
      - {series: 'zkpot_peer_conflicts_total{job="zkpot-validator", instance="a", peer="west"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: ZkpotConflictingSignatures, eval_time: 4m}
      - alertname: ZkpotConflictingSignatures
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a, peer: west}
            exp_annotations:
              summary: west has made conflicting signatures. Run zkpot ledger evidence export.

  - interval: 1m
    input_series:
      - {series: 'zkpot_peer_invalid_pieces_total{job="zkpot-validator", instance="a", peer="west"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: ZkpotInvalidPieces, eval_time: 4m}
      - alertname: ZkpotInvalidPieces
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a, peer: west}
            exp_annotations:
              summary: west has relayed invalid pieces of proofs, which no correct validator does. Run zkpot ledger timeline.

  - interval: 1m
    input_series:
      - {series: 'zkpot_peer_late{job="zkpot-validator", instance="a", peer="west"}', values: 0x4 1x39}
      - {series: 'zkpot_peer_late{job="zkpot-validator", instance="a", peer="east"}', values: 0x4 1x9 0x29}
    alert_rule_test:
      - {alertname: ZkpotPeerLate, eval_time: 34m}
      - alertname: ZkpotPeerLate
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a, peer: west}
            exp_annotations:
              summary: west is late or absent in every round, as this validator sees it. Run zkpot ledger timeline.

  - interval: 1m
    input_series:
      - {series: 'scrape_duration_seconds{job="zkpot-validator", instance="a"}', values: 0.4x4 0.8x19}
      - {series: 'up{job="zkpot-validator", instance="a"}', values: 1x24}
    alert_rule_test:
      - {alertname: ZkpotSlowApi, eval_time: 14m}
      - alertname: ZkpotSlowApi
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The validator's API answers after over 0.5 s. Check its load, its link and its load balancer.

  - interval: 1m
    input_series:
      - {series: 'zkpot_time_seconds{job="zkpot-validator", instance="a"}', values: 0.9+60x4 298.5+60x9}
    alert_rule_test:
      - {alertname: ZkpotClockSkew, eval_time: 9m}
      - alertname: ZkpotClockSkew
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The clocks of the validator and of Prometheus differ by over a second. Check NTP on both.

  - interval: 1m
    input_series:
      - {series: 'zkpot_vote_seconds_bucket{le="0.512", job="zkpot-validator", instance="a"}', values: 0+100x4 400x9}
      - {series: 'zkpot_vote_seconds_bucket{le="4.096", job="zkpot-validator", instance="a"}', values: 0+100x14}
      - {series: 'zkpot_vote_seconds_bucket{le="+Inf", job="zkpot-validator", instance="a"}', values: 0+100x14}
    alert_rule_test:
      - {alertname: ZkpotSlowVotes, eval_time: 9m}
      - alertname: ZkpotSlowVotes
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: Over 1% of the votes take more than a second. The dashboard shows the slow stage.

  - interval: 1m
    input_series:
      - {series: 'zkpot_has_benchmark{job="zkpot-validator", instance="a"}', values: 1x4 0x9}
      - {series: 'zkpot_recovering{job="zkpot-validator", instance="a"}', values: 0x14}
    alert_rule_test:
      - {alertname: ZkpotNoBenchmark, eval_time: 5m}
      - alertname: ZkpotNoBenchmark
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: No bank can submit, because the open round has no released benchmark. Check the curator.

  - interval: 1m
    input_series:
      - {series: 'zkpot_holdout_age_ratio{job="zkpot-validator", instance="a"}', values: 0.8x14}
      - {series: 'zkpot_queued_holdouts{job="zkpot-validator", instance="a"}', values: 1x4 0x9}
    alert_rule_test:
      - {alertname: ZkpotCuratorLate, eval_time: 9m}
      - alertname: ZkpotCuratorLate
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The rolling holdout expires soon, and no curator has announced the next one.

  - interval: 1m
    input_series:
      - {series: 'zkpot_storage_read_errors_total{job="zkpot-validator", instance="a"}', values: 0x14}
      - {series: 'zkpot_repairs_total{job="zkpot-validator", instance="a"}', values: 0x4 3x9}
    alert_rule_test:
      - {alertname: ZkpotDamageFound, eval_time: 4m}
      - alertname: ZkpotDamageFound
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The data directory was damaged. The validator repairs it; check the disk.

  # The start after an outage has repaired the damage before the first scrape.
  - interval: 1m
    input_series:
      - {series: 'zkpot_storage_read_errors_total{job="zkpot-validator", instance="a"}', values: 0 _x70 3x9}
      - {series: 'zkpot_repairs_total{job="zkpot-validator", instance="a"}', values: 0 _x70 2x9}
    alert_rule_test:
      - alertname: ZkpotDamageFound
        eval_time: 75m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The data directory was damaged. The validator repairs it; check the disk.

  - interval: 1m
    input_series:
      - {series: 'zkpot_damaged_rounds{job="zkpot-validator", instance="a"}', values: 0x4 2x40}
    alert_rule_test:
      - {alertname: ZkpotDamageUnrepaired, eval_time: 34m}
      - alertname: ZkpotDamageUnrepaired
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: No peer has supplied the damaged data.

  - interval: 1m
    input_series:
      - {series: 'zkpot_history_spare_shards{job="zkpot-validator", instance="a"}', values: 15x4 14x14}
      - {series: 'zkpot_history_required_spare_shards{job="zkpot-validator", instance="a"}', values: 15x19}
    alert_rule_test:
      - {alertname: ZkpotHistoryMarginLow, eval_time: 14m}
      - alertname: ZkpotHistoryMarginLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: Too few validators hold shards of the pruned proofs. Start those that are down, and delete no data directory.

  - interval: 1m
    input_series:
      - {series: 'zkpot_history_overdue_periods{job="zkpot-validator", instance="a"}', values: 0x4 1x400}
      - {series: 'zkpot_pruned_round{job="zkpot-validator", instance="a"}', values: 144x405}
    alert_rule_test:
      - {alertname: ZkpotPruningOverdue, eval_time: 364m}
      - alertname: ZkpotPruningOverdue
        eval_time: 365m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: Too few validators hold shards of an old period, so the log keeps growing.

  - interval: 1m
    input_series:
      - {series: 'zkpot_backfilled_round{job="zkpot-validator", instance="a"}', values: 7x45}
      - {series: 'zkpot_reported_round{job="zkpot-validator", instance="a"}', values: 8x4 9x40}
    alert_rule_test:
      - {alertname: ZkpotBackfillStalled, eval_time: 34m}
      - alertname: ZkpotBackfillStalled
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The validator cannot obtain old proofs or their benchmark.

  - interval: 1m
    input_series:
      - {series: 'zkpot_lost_holdouts{job="zkpot-validator", instance="a"}', values: 0x4 1x40}
    alert_rule_test:
      - {alertname: ZkpotHoldoutLost, eval_time: 34m}
      - alertname: ZkpotHoldoutLost
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: No connected validator has a released holdout. Restore its file from an export.

  - interval: 1m
    input_series:
      - {series: 'zkpot_disk_stalled{job="zkpot-validator", instance="a"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: ZkpotDiskStalled, eval_time: 4m}
      - alertname: ZkpotDiskStalled
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: A write has hung for over 10 s, so the validator signs nothing.

  - interval: 1m
    input_series:
      - {series: 'zkpot_resource_available{job="zkpot-validator", instance="a", resource="open_files"}', values: 8192x14}
      - {series: 'zkpot_resource_required{job="zkpot-validator", instance="a", resource="open_files"}', values: 8192x4 8195x9}
    alert_rule_test:
      - {alertname: ZkpotLimitTooLow, eval_time: 9m}
      - alertname: ZkpotLimitTooLow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a, resource: open_files}
            exp_annotations:
              summary: The limit on open_files is below what the consortium needs. zkpot status has both numbers.

  - interval: 1m
    input_series:
      - {series: 'zkpot_evictions_total{job="zkpot-validator", instance="a", budget="connections"}', values: 0x4 3x9}
    alert_rule_test:
      - {alertname: ZkpotConnectionsEvicted, eval_time: 4m}
      - alertname: ZkpotConnectionsEvicted
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a, budget: connections}
            exp_annotations:
              summary: The validator closes members' connections for lack of slots. Raise its limit on open files, or find the member that floods it.

  - interval: 1m
    input_series:
      - {series: 'zkpot_disk_available_bytes{job="zkpot-validator", instance="a"}', values: 11000000000x4 9000000000x9}
    alert_rule_test:
      - {alertname: ZkpotDiskLow, eval_time: 9m}
      - alertname: ZkpotDiskLow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: Under 10 GB are free, about a week of 600 banks. A validator stops when its disk is full.

  - interval: 1m
    input_series:
      - {series: 'up{job="zkpot-agent", instance="a"}', values: 1x4 0x9}
    alert_rule_test:
      - {alertname: ZkpotAgentDown, eval_time: 5m}
      - alertname: ZkpotAgentDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-agent, instance: a}
            exp_annotations:
              summary: The agent is down or unreachable, so the bank submits nothing.

  - interval: 1m
    input_series:
      - {series: 'zkpot_agent_last_missed_round{job="zkpot-agent", instance="a"}', values: 0x4 8x9}
      - {series: 'zkpot_agent_last_saved_round{job="zkpot-agent", instance="a"}', values: 7x4 9x9}
      - {series: 'zkpot_agent_missed_rounds_total{job="zkpot-agent", instance="a"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: ZkpotAgentMissedRound, eval_time: 4m}
      - alertname: ZkpotAgentMissedRound
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-agent, instance: a}
            exp_annotations:
              summary: A round closed without the bank's submission. The agent's error events give the cause.

  - interval: 1m
    input_series:
      - {series: 'zkpot_agent_errors_total{job="zkpot-agent", instance="a", step="register"}', values: _x5 1x44 2x9}
    alert_rule_test:
      - {alertname: ZkpotAgentErrors, eval_time: 4m}
      - alertname: ZkpotAgentErrors
        eval_time: 5m
        exp_alerts: &agent_errors
          - exp_labels: {severity: warning, job: zkpot-agent, instance: a, step: register}
            exp_annotations:
              summary: The agent's step register has failed. Its error events give the cause.
      - {alertname: ZkpotAgentErrors, eval_time: 45m}
      - {alertname: ZkpotAgentErrors, eval_time: 50m, exp_alerts: *agent_errors}

  - interval: 1m
    input_series:
      - {series: 'zkpot_agent_deadline_warnings_total{job="zkpot-agent", instance="a"}', values: 0x4 1x49}
    alert_rule_test:
      - {alertname: ZkpotAgentTooSlow, eval_time: 4m}
      - alertname: ZkpotAgentTooSlow
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-agent, instance: a}
            exp_annotations:
              summary: The agent's proofs will probably miss a deadline. Add cores, or move banks to another agent.
      - {alertname: ZkpotAgentTooSlow, eval_time: 45m}

  - interval: 1m
    input_series:
      - {series: 'zkpot_agent_broken_promises_total{job="zkpot-agent", instance="a"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: ZkpotBrokenPromise, eval_time: 4m}
      - alertname: ZkpotBrokenPromise
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, job: zkpot-agent, instance: a}
            exp_annotations:
              summary: A final record lacks a submission that has a receipt. Keep the receipt as evidence.

  - interval: 1m
    input_series:
      - {series: 'up{job="zkpot-curator", instance="a"}', values: 1x4 0x9}
    alert_rule_test:
      - {alertname: ZkpotCuratorDown, eval_time: 9m}
      - alertname: ZkpotCuratorDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-curator, instance: a}
            exp_annotations:
              summary: The curator is down or unreachable, so rounds get no new holdout.

  - interval: 1m
    input_series:
      - {series: 'zkpot_curator_refused_files{job="zkpot-curator", instance="a"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: ZkpotCuratorRefusedFile, eval_time: 4m}
      - alertname: ZkpotCuratorRefusedFile
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-curator, instance: a}
            exp_annotations:
              summary: The curator refused a file. Read its event, then remove the file from refused/ or move it to approved/.

  - interval: 1m
    input_series:
      - {series: 'zkpot_curator_errors_total{job="zkpot-curator", instance="a"}', values: 0x3 1 3x9}
    alert_rule_test:
      - {alertname: ZkpotCuratorErrors, eval_time: 4m}
      - alertname: ZkpotCuratorErrors
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-curator, instance: a}
            exp_annotations:
              summary: The curator's steps keep failing. Its error events give the cause.

  # With rounds of an hour, a lasting failure is one event per hour.
  - interval: 1m
    input_series:
      - {series: 'zkpot_curator_errors_total{job="zkpot-curator", instance="a"}', values: 0x19 1x39}
      - {series: 'zkpot_curator_failing{job="zkpot-curator", instance="a"}', values: 0x19 1x39}
      - {series: 'zkpot_curator_failing{job="zkpot-curator", instance="b"}', values: 1x1 0x27 1x1 0x27}
    alert_rule_test:
      - {alertname: ZkpotCuratorErrors, eval_time: 1m}
      - {alertname: ZkpotCuratorErrors, eval_time: 22m}
      - alertname: ZkpotCuratorErrors
        eval_time: 31m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-curator, instance: a}
            exp_annotations:
              summary: The curator's steps keep failing. Its error events give the cause.

  # Only validator a has an unconfirmed report in every round.
  - interval: 5m
    input_series:
      - {series: 'zkpot_round_duration_seconds{job="zkpot-validator", instance="a"}', values: 3600x47}
      - {series: 'zkpot_round_duration_seconds{job="zkpot-validator", instance="b"}', values: 600x47}
      - {series: 'zkpot_unconfirmed_reports_total{job="zkpot-validator", instance="a"}', values: 0x11 1x11 2x11 3x11}
      - {series: 'zkpot_unconfirmed_reports_total{job="zkpot-validator", instance="b"}', values: 0x11 1x11 2x11 3x11}
    alert_rule_test:
      - {alertname: ZkpotRewardsUnconfirmed, eval_time: 150m}
      - alertname: ZkpotRewardsUnconfirmed
        eval_time: 190m
        exp_alerts:
          - exp_labels: {severity: warning, job: zkpot-validator, instance: a}
            exp_annotations:
              summary: The validator repeatedly reports rewards before their second verification. Give it more cores.
