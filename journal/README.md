# Journal

One file per design decision or check: the problem, the options with their numbers, and what failed. An entry describes the code at the time of
its writing, so [the manual](../README.md#manual) is the authority on today's behaviour. Every review here is a model's, and none is an outside audit.

## The main job

- [Where the time goes at the target size](where-the-time-goes.md)
- [The next limits](next-limits.md)
- [Where the time goes with 31 validators and 600 banks](brief-size-table.md)
- [Round timelines](round-timelines.md)
- [From the deadline to the report](report-latency.md)

## Admission and receipts, as shipped

- [Two-phase admission](two-phase-admission.md)
- [Admission by one route, and sealing within a fixed interval](one-route.md)
- [The bank's side of admission, on lasting connections](lasting-connections.md)
- [Arrival stamps, and clocks at the deadline](arrival-stamps.md)
- [Arrival stamps and eviction on lasting connections](stream-stamps.md)
- [From a frame to a vote: where a spike's CPU time goes](request-path.md)
- [Fixed workers over one queue](worker-pool.md)
- [Floods of connections](connection-floods.md)
- [Floods and rejoining validators](flooding.md)
- [Ed25519 certificates or aggregated BLS](certificate-signatures.md)
- [Clock jumps](clock-jumps.md)
- [Admission by one route on separate machines](one-route-on-separate-machines.md)
- [Who verifies which proof, and when](verification-order.md)
- [Not waiting for a validator that can add nothing](exhaustive-announcements.md)
- [The latency table of release 0.3](latency-table.md)
- [Performance of release 0.3](performance-0.3.md)
- [What remains of a receipt's cost, and whether the throttle pays](receipt-misses.md)
- [Which proofs wait for a full batch](verification-batches.md)
- [A bank's total verification cost in a round](sender-weight.md)
- [Batches at the validator](batched-admission.md)
- [The submitter of a batch](batching-submitter.md)
- [The submitter's side of relays](relaying-submitter.md)
- [Measuring the uplink's queue](uplink-queue.md)
- [The validator's side of relays](relay-service.md)
- [What a spike's receipts wait for](burst-sharing.md)
- [Overload adds no work](overload.md)
- [The submitter timeout](submitter-timeout.md)
- [The rules of relays](relays.md)

## Admission in releases 0.1 and 0.2

- [Baseline](baseline.md)
- [Receipt latency](receipt-latency.md)
- [12,000 banks on 4-core machines](scaling.md)
- [Attempts on a saturated machine](saturation.md)
- [A hot gateway: direct, relayed or shed](hot-gateway.md)
- [Client failover](client-failover.md)
- [Sealing](sealing.md)
- [Performance of release 0.1](performance-0.1.md)
- [Direct admission with standby attempts](direct-admission.md)
- [The bank's side of direct admission](direct-client.md)
- [Direct admission on separate machines](burst-on-separate-machines.md)
- [Removing work from a burst](burst-cpu-time.md)

## Agreement and recovery

- [Agreement](agreement.md)
- [View timeouts with slow disks](slow-disks.md)
- [The view timeout across restarts](view-timeout-restarts.md)
- [Recovery and catch-up](recovery.md)
- [Restored quorums](restored-quorums.md)
- [State snapshots](state-snapshots.md)
- [Peer transport and client limits](transport.md)
- [Validators behind a load balancer](load-balancers.md)
- [The cost of an idle validator](idle-cost.md)
- [The validator's crates and modules](node-layout.md)
- [One pipelined fetcher](fetcher.md)
- [Distributing a holdout of 500,000 × 433](holdout-compression.md)
- [Catching up and reading, beside their targets](catch-up-targets.md)
- [A validator's size, and its check of its limits](sizing.md)
- [A trial of stolen keys](independent-trial-membership.md)
- [Voting before the admissions are fetched](early-votes.md)
- [Sending differences of id sets](id-differences.md)

## Storage and history

- [Storage](storage.md)
- [Old proofs as shards](shards.md)
- [Packs and pruning](packs.md)
- [Self-repair and restoration](self-repair.md)
- [Linking reads to the newest record](linked-reads.md)
- [A client's configuration history](configuration-history.md)
- [Following edits of the members](following-edits.md)
- [Audit speed](audit-speed.md)
- [Reads that do not grow with the record](record-indexes.md)
- [An audit of only the payments](payment-audits.md)

## Ledger rules and holdouts

- [Holdout rounds and configuration changes](ledger-and-governance.md)
- [Registrars, recovery keys and approvals on the ledger](membership.md)
- [Limiting the rewards of a group](group-rewards.md)
- [The commands of registrars and operators](member-commands.md)
- [Versioned rules](versioning.md)
- [Rolling holdouts and schema changes](rolling-holdouts.md)
- [Refusing broken holdouts](holdout-checks.md)
- [Withdrawals on the ledger](holdout-withdrawals.md)

## Proofs

- [Proof system](proof-system.md)
- [Making the prover fast](prover-performance.md)
- [Making the verifier fast](verifier-performance.md)
- [The generator hint, batches, or both](batch-verification.md)
- [Verifying on our own vector arithmetic](vector-verifier.md)
- [The second verification must not block receipts](second-verification.md)
- [A validator's memory on the largest benchmarks](verifier-cache.md)
- [Proving tree ensembles](tree-proof.md)
- [Hiding a forest's size in the time of its submission](submission-time.md)
- [Proof measurements for release 0.2](proof-measurements.md)
- [A verifier that reads no benchmark row](committed-benchmark.md)
- [Who computes a benchmark's tables, and when](table-distribution.md)
- [A faster forest prover for proof version 3](forest-prover.md)
- [Forests of the size that competitions' winners train](production-models.md)
- [The verifier's speed in proof version 3](verifier-speed-v3.md)
- [How far a valid proof is from the verifier's roofline](verifier-roofline.md)
- [Bounding a proof's verification time](verification-time.md)
- [Proof version 3 against release 0.4.2](proof-3-timing.md)

## Models and tables

- [Quantization, training and import](quantization.md)
- [Choosing the threshold](threshold-choice.md)
- [Encoding real tables: missing values, categories and heavy tails](table-encoding.md)
- [Parquet, and two CSV files that were refused](table-input.md)
- [Importing exactly the model that ONNX describes](onnx-semantics.md)
- [Importing tree ensembles](tree-import.md)
- [Comparing an import with its source model](import-fidelity.md)
- [Imports refuse what they do not understand](import-refusals.md)

## Clients

- [When a bank registers and submits, and what it keeps](agent-decisions.md)
- [Rows in and results out, for 12,000 banks](downloads.md)
- [The Python package](python-package.md)
- [Passphrases, tokens and proxies](protected-keys.md)
- [Ordinary files, tokens and proxies](ordinary-setups.md)
- [Keeping the explorer's figures current](explorer-freshness.md)
- [Splitting the client](client-structure.md)
- [One subdirectory for each bank](bank-directories.md)
- [One agent for thousands of banks](processor-agent.md)
- [Waiting for results beside paused validators](waiting-for-results.md)

## Test methods

- [Deterministic simulation](simulation.md)
- [Simulating direct admission, overload and clock jumps](simulating-direct-admission.md)
- [Checking admission by one route](simulating-one-route.md)
- [The simulator campaign of release 0.3](final-campaign.md)
- [How to test that the verifier rejects false statements](soundness-testing.md)
- [The workload runner and the devnet](workload-runner.md)
- [Fault campaign](fault-campaign.md)
- [Checking the rolling upgrade](upgrade-check.md)
- [A load generator that explains its runs and sends like real banks](load-generator.md)
- [Running CI in lanes](ci-lanes.md)
- [Modelling batches and relays](modelling-batches.md)

## Reviews and release checks

- [Safety review](safety-review.md)
- [Review of reads, versions and money rules](ledger-review.md)
- [Review of direct admission](admission-review.md)
- [Are the checks as strict after the new admission?](admission-check-review.md)
- [Review of arrival stamps, self-repair and restoration](intake-and-repair-review.md)
- [Trying to make old history lose a proof](history-review.md)
- [Review of the cryptography](proof-review.md)
- [Review of the vector verifier and of proof version 2](verifier-review.md)
- [Review of the forest proof and of the networks' new inputs](tree-proof-review.md)
- [New-user review](new-user-review.md)
- [A new user's review of release 0.2](new-user-review-0.2.md)
- [A client written from the manual](client-from-the-manual.md)
- [An independent trial of the fixes in 0.3](independent-trial-0.3.md)
- [Warnings and limits in the manual](manual-limits.md)
- [The tests of release 0.2's faults, run on release 0.2](faults-of-0.2.md)
- [The warnings of the operator's manual and the security model](manual-warnings.md)
- [Release check](release-check.md)
- [Promise checks of release 0.2](promise-check.md)
- [Release check of 0.3: formats, old commands and the manual](release-check-0.3.md)
- [Promise check of release 0.3](promise-check-0.3.md)
- [Promise check of release 0.5](promise-check-0.5.md)
- [A second reading of three exemptions in the simulator's monitor](monitor-exemptions.md)
- [Leads in the models and the bank's clients that were no bugs](leads-in-models-and-clients.md)
- [The review of proof version 3](proof-3-review.md)
- [A second verifier for proof version 3](reference-verifier-v3.md)
- [An independent trial of rules version 4](independent-trial-rules-4.md)
- [An independent trial of batches](independent-trial-batches.md)
- [An independent trial of relayed proofs](independent-trial-relays.md)
- [Fault tests that changed with batches](changed-fault-tests-batches.md)
- [Fault tests that changed with relays and edits of the members](changed-fault-tests-relays.md)
- [Independent trials for release 0.6](independent-trials-0.6.md)
- [Comparing imports with a bank's own preprocessing](random-pipelines.md)
- [Failed and unfinished runs of the membership fixes](membership-fixes-failed-runs.md)

## Bugs

- [Removed keys kept reading the ledger](bug-access-after-removal.md)
- [A passphrase file that was added to a running hosted bank was ignored](bug-added-passphrase-file.md)
- [A change of all peer addresses stranded validators](bug-address-change-strands-validators.md)
- [A record listed a proof that no validator held](bug-admission-without-proof.md)
- [The agent missed a change that became final late](bug-agent-misses-late-change.md)
- [The agent misjudged rounds outside its bank's membership](bug-agent-outside-membership.md)
- [The agent missed a benchmark although it had the model](bug-agent-trusts-local-registration.md)
- [A request to a recovering validator lost its arrival](bug-arrival-during-recovery.md)
- [Audits ignored and erased the hashes of earlier audits](bug-audit-log-evidence.md)
- [An auditor's notice delayed a record until the cutoff](bug-auditor-notice-holds-round.md)
- [A pruned validator that lost its log never finished its backfill](bug-backfill-after-lost-log.md)
- [A bank beyond its quota cost another its round, or held the record](bug-background-clients-delay-foreground.md)
- [One non-member blocked all handshakes without credit](bug-background-handshake-wait.md)
- [A bank could be the curator of a scheduled holdout](bug-bank-curates-scheduled-holdout.md)
- [Two banks in one state directory took each other's files](bug-banks-share-state-directory.md)
- [A refusal inside a batch response kept its control characters](bug-batch-refusal-prints-escapes.md)
- [A rolling rebuild lost released benchmarks, and their index by schema](bug-benchmarks-lost-in-rebuild.md)
- [A blocked standard error stopped a validator](bug-blocked-standard-error.md)
- [`bootstrap_peers` overrode later changes](bug-bootstrap-peers-override-changes.md)
- [An agent replaced working connections](bug-busy-connection-replaced.md)
- [A change to validators that do not run stopped the ledger](bug-change-without-running-quorum.md)
- [The independent checker computed wrong ids](bug-checker-omits-input-options.md)
- [Threads of low priority shared the checker's locks with the consensus thread](bug-checker-shares-locks.md)
- [A checkpoint erased the verified changes](bug-checkpoint-erases-changes.md)
- [CI passed checks that did not run](bug-ci-passes-without-tests.md)
- [An outage published a benchmark that was only for comparison](bug-comparison-benchmark-published.md)
- [Valid additions of banks made every validator exit](bug-configuration-outgrows-decoder.md)
- [A curator reported errors while validators of release 0.2 ran beside newer ones](bug-curator-errors-beside-release-0.2.md)
- [The curator ignored Parquet directories and symbolic links](bug-curator-ignores-inputs.md)
- [The curator left rounds without a new holdout](bug-curator-skips-rounds.md)
- [Damage to the oldest record stopped the backfill for good](bug-damage-during-record-backfill.md)
- [`ZkpotDamageFound` missed some damage](bug-damage-without-alert.md)
- [Damage to a curator's history weakened or stopped it](bug-damaged-curator-samples.md)
- [A validator with a damaged journal counted as one that had forgotten nothing](bug-damaged-journal.md)
- [One damaged file under `benchmarks` cost the rounds of all other benchmarks](bug-damaged-local-benchmark.md)
- [A client reused connections that a firewall had dropped](bug-dead-connections.md)
- [Decoders allocated before they checked a count](bug-decoding-memory.md)
- [Deleted states and subdirectories were not repaired while the validator ran](bug-deleted-files-not-repaired.md)
- [One member exhausted a validator's file descriptors](bug-descriptor-exhaustion.md)
- [A devnet did not resume after the removal of a validator](bug-devnet-after-removal.md)
- [`submit --model` skipped an open round after a long download](bug-download-counted-as-proving.md)
- [`submit --model` did not retry its download](bug-download-without-retries.md)
- [Rows that banks could download scored again](bug-downloadable-rows-score-again.md)
- [An early clock at a start disabled the rollback rules](bug-early-clock-at-start.md)
- [One early clock lowered the answer count of rule R8](bug-early-clock-lowers-answer-count.md)
- [A starting validator refused its peers](bug-early-peer-refusal.md)
- [One faulty validator failed a read of the balances](bug-early-reporter-fails-balances.md)
- [Python's comparison passed another model](bug-estimator-comparison.md)
- [Faulty peers could evict a large message](bug-evicted-large-frames.md)
- [A full budget evicted the newcomer](bug-eviction-order.md)
- [The explorer misreported silent validators and changed keys](bug-explorer-in-outages-and-changes.md)
- [A resumed export mixed two histories](bug-export-across-fork.md)
- [An export from a checkpoint was unusable](bug-export-from-checkpoint.md)
- [After a failback, a hosted bank submitted its previous model for good](bug-failback-kept-old-model.md)
- [A backlog cancelled the fallback of a failed relay](bug-fallback-skipped-behind-backlog.md)
- [Rule S6 omitted an acked transaction within the fault model](bug-false-denials-in-sealing.md)
- [More than f fast clocks refuse an on-time submission (open)](bug-fast-clocks.md)
- [A faulty bank can delay a record by the settlement interval](bug-faulty-bank-delays-record.md)
- [A faulty relay could stall a recovery](bug-faulty-relay-stalls-recovery.md)
- [Files of other rounds misled the bank's client](bug-files-of-other-rounds.md)
- [A batch waited 10 s for an ack that a final round ruled out](bug-final-round-delays-batch.md)
- [A final withdrawal lost a submission that was on time at f + 1 validators](bug-final-withdrawal-loses-submission.md)
- [A submission's time showed the size of its forest](bug-forest-size-in-submission-time.md)
- [Bytes of a proof were replayed as log frames](bug-forged-log-frames.md)
- [A fork that dropped a configuration change was not detected](bug-fork-across-a-change.md)
- [The remedy for a fork destroyed the pruned proofs](bug-fork-remedy-destroys-pruned-proofs.md)
- [The remedy for a fork stranded rounds that the survivor had not backfilled](bug-fork-remedy-during-backfill.md)
- [The remedy for a fork left running clients failing](bug-fork-remedy-omits-restart.md)
- [Under a memory limit, freed memory counted as used](bug-freed-memory-counted.md)
- [A failed write of the benchmark cache cost all banks every later round](bug-full-benchmark-cache.md)
- [An agent that once failed to start its threads never proved again](bug-global-pool-failed-once.md)
- [A model's columns were guessed or rebound](bug-guessed-column-order.md)
- [Health checks counted as a flood](bug-health-checks-as-flood.md)
- [A file error hid the warning about an outdated configuration](bug-hidden-outdated-warning.md)
- [Missed submissions in the round that releases a holdout](bug-holdout-release-load.md)
- [A hung file system hung the health checks](bug-hung-file-system.md)
- [The limit on a round's ids omitted registrars](bug-id-limit.md)
- [A new `identity.age` got a passphrase that had been replaced](bug-identity-with-former-passphrase.md)
- [An inconsistent history let released rows score again](bug-inconsistent-curator-history.md)
- [Some damage to the index aborted the validator](bug-index-damage-aborts.md)
- [A damaged index hid records](bug-index-hides-values.md)
- [`--positive-label 0` inverted the validation labels](bug-inverted-validation-labels.md)
- [A validator that joined with an HTTP `api_url` served TLS](bug-joined-validator-serves-tls.md)
- [New validators waited for proofs that had been pruned](bug-joiners-wait-for-pruned-proofs.md)
- [The cache of file keys lost keys](bug-key-cache-overwritten.md)
- [The routine replacement of a key cost an agent a round](bug-key-replaced-early.md)
- [On-time submissions went missing on loaded machines](bug-late-answers-under-load.md)
- [A validator answered `late` before its own deadline](bug-late-before-own-deadline.md)
- [Restarted validators reported a round 40 s late (no bug)](bug-late-report-after-restart.md)
- [A late submission was paid after a suspension](bug-late-submission-after-suspension.md)
- [Empty validators refused a survivor that had joined after the genesis](bug-later-validator-is-refused.md)
- [Length prefixes evicted a processor's batches](bug-length-prefixes.md)
- [A liar's slow pieces delayed a repair without bound](bug-liar-doubles-allowance.md)
- [A bank over its limit was told `no_quorum`](bug-limit-reported-as-no-quorum.md)
- [The listen queue dropped notices during a pause](bug-listen-queue.md)
- [A validator with its own `heartbeat_interval` kept losing its quorum](bug-local-heartbeat-interval.md)
- [Copies of models were encrypted to an identity that no file had](bug-lost-identity-file.md)
- [XGBoost's number for a missing value was lost](bug-lost-missing-value.md)
- [A lost period blocked the pruning of all later ones](bug-lost-period-blocks-pruning.md)
- [An agent trusted a registration that a restore had lost](bug-lost-registration.md)
- [The manual contradicted itself](bug-manual-contradictions.md)
- [Smaller wrong results of the members' commands and proposals](bug-member-commands-small.md)
- [Python took the members from one validator that was cut off](bug-members-of-lagging-validator.md)
- [A validator exceeded 4 GiB on the largest benchmarks](bug-memory-at-the-largest-benchmark.md)
- [Idle connections to the metrics address stopped the agent](bug-metrics-connections.md)
- [A threshold applied to twice an ONNX model's raw score](bug-mirrored-raw-score.md)
- [Four misreadings of a model's file gave another model](bug-misread-model-files.md)
- [Tables were silently misread](bug-misread-tables.md)
- [The agent reported the wrong missed rounds, and no last result](bug-missed-round-events.md)
- [Mistyped peer ports in a change stopped the ledger](bug-mistyped-peer-ports.md)
- [The simulator's exemption for deferred requests was too wide](bug-monitor-exempts-deferred-requests.md)
- [The simulator expected `refused` from a bank that could not know it](bug-monitor-expects-refusal-from-stale-bank.md)
- [The agent created a moved subdirectory again](bug-moved-bank-recreated.md)
- [A submission kept waiting at a validator's old address](bug-moved-validator.md)
- [A new bank's agent proved for, or missed, a holdout round that could not admit it](bug-new-bank-misses-holdout-round.md)
- [New validators that missed one round stayed restored](bug-new-validators-stay-restored.md)
- [A restarted processor proved the next round before a large model's open one](bug-next-round-proved-first.md)
- [An on-time request was not repeated after `no_quorum`](bug-no-repetition-after-deadline.md)
- [Damage started no scrub of the shards](bug-no-shard-scrub-after-damage.md)
- [Removed validators counted as peers](bug-non-members-count-as-peers.md)
- [A notice never expired](bug-notice-without-expiry.md)
- [Notices did not cover a processor's on-time requests](bug-notices-lapse.md)
- [Obsolete steps of the agent blocked the next ones](bug-obsolete-steps.md)
- [Release 0.3 counted provisional answers](bug-old-release-counts-early-answers.md)
- [Members and operators defeated a proposal while it was open](bug-open-proposal-races.md)
- [LightGBM's ordered categories were bound to another column](bug-ordered-categories.md)
- [An outage ended Python's wait for a holdout](bug-outage-ends-holdout-wait.md)
- [A bank over its limit let faulty validators delay the record](bug-over-limit-bank-holds-record.md)
- [A holdout of known frauds was released if its columns had few values](bug-oversampled-rows-score-again.md)
- [Commands panicked if standard error was on a full disk](bug-panic-on-standard-error.md)
- [The `change` commands counted a partitioned validator as a holder](bug-partitioned-holder-in-change.md)
- [A burst of plaintext connections evicted new ones instead of idle ones](bug-plaintext-burst-evicts-new-connections.md)
- [Models stayed in plaintext despite a passphrase](bug-plaintext-models.md)
- [The download of the next benchmark aborted an agent whose proof fitted](bug-prefetch-memory.md)
- [A processor sent only 256 submissions while validators were silent](bug-processor-sends-only-256.md)
- [A proof of any length was stored before it was checked](bug-proof-of-any-length-is-stored.md)
- [Proofs stayed queued after their round](bug-proofs-queued-after-their-round.md)
- [One operator vetoed every change of the validators](bug-proposal-veto.md)
- [A proposer waited for a view that could not become final](bug-proposer-waits-for-nullified-view.md)
- [Pruning deleted a model that a holdout admitted](bug-pruned-admitted-model.md)
- [Pruning deleted a holdout that other rounds used as a public benchmark](bug-pruned-public-benchmark.md)
- [Pruning deleted the last intact copies while shards were damaged](bug-pruning-trusts-unread-shards.md)
- [`zkpot.Agent` did nothing if its metrics port was in use](bug-python-agent-metrics-port.md)
- [The repair of lost packs was quadratic in the ledger's age](bug-quadratic-pack-repair.md)
- [A `binary:logitraw` booster was divided at a margin of 0.5](bug-raw-booster-boundary.md)
- [One member's reads starved all other reads](bug-read-queue.md)
- [Readbacks timed out in the queue of a slow uplink](bug-readback-timeout-on-slow-uplinks.md)
- [After new keys, a distant processor's banks lost holdout round after holdout round](bug-reads-after-new-keys.md)
- [A rebuilt validator was ready before it held the open round's proofs](bug-ready-before-open-proofs.md)
- [A balancer's `/ready` check made a restart permanent](bug-ready-health-check.md)
- [`/ready` blamed the quorum for other causes](bug-ready-names-wrong-cause.md)
- [A rolling rebuild lost the pruned proofs](bug-rebuild-ends-before-shards.md)
- [A rolling rebuild lost a holdout without a proof](bug-rebuild-loses-holdout-without-proof.md)
- [`receipt verify` refused a receipt from before the checkpoint](bug-receipt-before-checkpoint.md)
- [A client with only the genesis accepts a receipt of retired keys (open)](bug-receipt-by-retired-keys.md)
- [A processor that could not store a configuration change discarded all later receipts](bug-receipt-discarded-with-configuration.md)
- [A recorded submission was reported as refused](bug-refused-although-recorded.md)
- [Ordinary models and frames were refused](bug-refused-ordinary-imports.md)
- [Refusing a benchmark for one round hid it from all earlier rounds](bug-refused-stored-benchmark.md)
- [Models that the manual supports were refused](bug-refused-supported-models.md)
- [A registrar's thief kept powers that the manual denied it](bug-registrar-powers.md)
- [The repair of a registrar undid the wrong edits](bug-registrar-repair.md)
- [One registration kept the curator from releasing a holdout](bug-registration-holds-back-holdout.md)
- [A registration did not stand after the clock was set back](bug-registration-order.md)
- [A validator reported the reward of a proof that it had rejected](bug-rejected-proof-is-reported.md)
- [One plan for two rounds disabled all relay timeouts](bug-relay-plan-in-two-rounds.md)
- [A release was refused right after its upload](bug-release-overtakes-upload.md)
- [Released rows scored a later holdout](bug-released-rows-score-again.md)
- [A renamed hosted bank was a duplicate of its former name](bug-renamed-bank-duplicate.md)
- [A correct bank that reached no quorum delayed every record](bug-renewals-without-quorum.md)
- [The repair of a registrar trusted edits that its thief had caused](bug-repair-attribution.md)
- [One validator that repeated a false response cost a bank its round](bug-repeated-responses.md)
- [An agent noticed another registration only when a holdout refused its model](bug-replaced-registration.md)
- [A replayed proposal let retired keys give an empty validator a false state](bug-replayed-proposal.md)
- [Reports by name lost the rewards of a discarded bank](bug-reports-by-reused-name.md)
- [Python's recovery returned the receipt of a registration](bug-resend-of-a-registration.md)
- [A restart before a change took effect waited for the new validators](bug-restart-before-activation.md)
- [A short restart during a long stall counts as a long outage](bug-restart-during-a-stall.md)
- [A restart of a benchmark's only holder stalled its transfer](bug-restart-stalls-compressed-transfer.md)
- [A restored chain could begin in the past, or without its benchmark](bug-restore-checks.md)
- [`genesis restore` dropped the public benchmark in force](bug-restore-drops-benchmark.md)
- [After a restore, an agent with the next schema missed every holdout](bug-restore-during-schema-change.md)
- [`genesis restore` accepted a rules version that no release has](bug-restore-unknown-rules.md)
- [A restored chain used the holdouts of the previous one](bug-restored-chain-reuses-holdouts.md)
- [The hash of a genesis restored with edits covered no bank](bug-restored-genesis-hash.md)
- [After an outage, a processor's results fell further behind in every round](bug-results-after-outage.md)
- [A provisional validator skipped the gap check of rule R9](bug-resumed-provisional-validator.md)
- [A rebuilding validator served holdouts to removed validators](bug-retired-peers-of-a-rebuild.md)
- [Retired validators end the submission of a client that does not retry](bug-retired-validators-refuse-stale-client.md)
- [Retired validators did not serve the public benchmarks of old rounds](bug-retired-validators-withhold-benchmark.md)
- [A round did not wait for the detached notice of a retry](bug-retry-notice-is-not-awaited.md)
- [A rotated key did not work until the next round](bug-rotated-key-in-a-round.md)
- [Old releases and mistyped API ports passed the check of the running quorum](bug-running-quorum-gaps.md)
- [A correction in the round of its mistake was lost, and reported as applied](bug-same-round-corrections.md)
- [A schema change deleted waiting holdouts](bug-schema-change-deletes-holdouts.md)
- [No scrub read a holdout without a proof](bug-scrub-skips-benchmarks.md)
- [A scrub after a damaged file skipped the identity, and counted its finds late](bug-scrub-skips-identity.md)
- [With rounds of 1 s, the scrub stayed paused](bug-scrub-with-short-rounds.md)
- [A restarted processor tried every frozen key before a new one](bug-search-among-frozen-keys.md)
- [Repeated and concurrent Python calls diverged](bug-second-python-run.md)
- [A restart reset the limit of transactions per sender](bug-sender-limit-after-restart.md)
- [The workloads with 12,000 banks were shrunk after failing runs](bug-shrunk-workloads.md)
- [Three alerts stayed silent](bug-silent-alerts.md)
- [A silent outage of 5 s stalled a download for 20 s](bug-silent-download-sources.md)
- [Silent validators delayed a submission by 5 s each](bug-silent-validators-delay-submit.md)
- [A benchmark never arrived over a slow link](bug-slow-benchmark-exchange.md)
- [A slow export omitted a stored holdout](bug-slow-export-omits-holdout.md)
- [A slow token made submissions fail or hang](bug-slow-token.md)
- [Over a slow uplink, a holdout's upload never ended](bug-slow-uplink-never-uploads.md)
- [A bank with an unknown uplink uploaded directly where only a relay was in time](bug-slow-uplink-uploads-directly.md)
- [One slow validator supplied all benchmarks of an export](bug-slow-validator-captures-export.md)
- [Snapshots from a stall decided reported rounds again](bug-snapshots-from-a-stall.md)
- [A stale address that accepted TCP hid a peer](bug-stale-address-accepts-tcp.md)
- [The `change` commands decided on a stale census](bug-stale-census-in-change.md)
- [An isolated validator voted again when only its inbound links returned](bug-stale-heartbeat.md)
- [Stalled downloads hung for 300 s](bug-stalled-downloads.md)
- [An agent that started beside silent validators sent nothing for 30 s](bug-start-beside-silent-validators.md)
- [A new ledger stalled if round 1 opened during the import of its benchmark](bug-start-during-import.md)
- [The manual told a removed validator's operator to run `zkpot status`](bug-status-after-own-removal.md)
- [`status` gave no report on a full disk](bug-status-on-full-disk.md)
- [One validator could write terminal escapes into `zkpot status`](bug-status-prints-escapes.md)
- [`zkpot status` gave three wrong verdicts](bug-status-verdicts.md)
- [`Keep running` omitted a retired validator that was stopped](bug-stopped-retired-validator-not-named.md)
- [One submission without a quorum let faulty validators delay every record](bug-straddling-submission-holds-record.md)
- [Strangers could have members' reads of pruned rounds refused](bug-strangers-fill-restorations.md)
- [With a curator, a submission hung until the deadline](bug-submit-hangs-in-an-outage.md)
- [A test sent a request before its validator had opened the round](bug-test-sends-before-round-opens.md)
- [Tests of the validator depended on the machine's speed](bug-tests-depend-on-machine-speed.md)
- [Rows whose value is an XGBoost threshold changed sides](bug-threshold-value-changes-sides.md)
- [Token keys crashed at the exit, and services repeated a wrong PIN](bug-token-at-exit.md)
- [A token's brief failure became a final refusal](bug-token-failure-becomes-refusal.md)
- [A category that stood for a missing value raised no question](bug-unasked-missing-categories.md)
- [A peer sometimes fetched a holdout uncompressed](bug-uncompressed-manifest.md)
- [A restored quorum could replace reported rounds](bug-undetected-restores.md)
- [No test detected the removal of S4's wait for announced admissions](bug-undetected-rule-removal.md)
- [Three failures contradicted the page of the API](bug-undocumented-failures.md)
- [Replacing all validators lost the unpruned history](bug-unpruned-history-lost-in-change.md)
- [An unreadable sector or a missing segment made every start fail](bug-unreadable-log-blocks-start.md)
- [One gap made the rest of a log of release 0.3 unreadable](bug-untagged-log-skipped.md)
- [An audit passed silently although it could not store its result](bug-unwritten-audit-log.md)
- [One bank's invalid uploads blocked the curator's holdout](bug-upload-queue.md)
- [A curator's uploads filled the disks and stopped the ledger](bug-uploads-fill-disks.md)
- [A TCP urgent byte delayed a record](bug-urgent-byte.md)
- [An outage gave verdicts from an outdated configuration](bug-verdicts-in-an-outage.md)
- [`verify` used an outdated configuration](bug-verify-without-synchronization.md)
- [Byzantine view timeouts can leave a short round empty (open)](bug-view-timeouts-empty-a-round.md)
- [`member --wait` undid a later edit, and reported an applied freeze as skipped](bug-wait-undoes-later-edit.md)
- [Proofs that awaited a benchmark delayed the previous round's report](bug-waiting-proofs-block-report.md)
- [A waiting proposal overwrote its correction](bug-waiting-proposal-order.md)
- [A withdrawn holdout scored rounds](bug-withdrawal-lost.md)
- [More tests with their fixes disabled](tests-with-disabled-fixes.md)
