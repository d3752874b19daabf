# Journal

One file per design decision or check: the problem, the options with their numbers, and what failed. An entry describes the code at the time of
its writing, so [the manual](../README.md#manual) is the authority on today's behaviour. Every review here is a model's, and none is an outside audit.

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
- [What remains of a receipt's cost, and whether the throttle pays](receipt-misses.md)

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

## Storage and history

- [Storage](storage.md)
- [Old proofs as shards](shards.md)
- [Packs and pruning](packs.md)
- [Self-repair and restoration](self-repair.md)
- [Linking reads to the newest record](linked-reads.md)
- [A client's configuration history](configuration-history.md)
- [Audit speed](audit-speed.md)

## Ledger rules and holdouts

- [Holdout rounds and configuration changes](ledger-and-governance.md)
- [Versioned rules](versioning.md)
- [Rolling holdouts and schema changes](rolling-holdouts.md)
- [Refusing broken holdouts](holdout-checks.md)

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

## Test methods

- [Deterministic simulation](simulation.md)
- [Simulating direct admission, overload and clock jumps](simulating-direct-admission.md)
- [Checking admission by one route](simulating-one-route.md)
- [The simulator campaign of release 0.3](final-campaign.md)
- [How to test that the verifier rejects false statements](soundness-testing.md)
- [The workload runner and the devnet](workload-runner.md)
- [Fault campaign](fault-campaign.md)
- [Checking the rolling upgrade](upgrade-check.md)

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
