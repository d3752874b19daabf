# No test detected the removal of S4's wait for announced admissions

**Found by** `crates/zkpot-simulator/mutants/run.sh` at `464e259`, which detected the other 77 removals.

**Symptom.** It printed `s4-announced-admissions: NOT DETECTED`. The validator follows the rule; only its test was missing.

**Cause.** `f0d5d21` removed the standby route, and with it the [scripted attack](simulating-direct-admission.md) for this rule,
`a_byzantine_forwarder_cannot_keep_the_only_on_time_standby_from_the_record`. No directed test replaced it. At `64212c9`, the only test that failed with the patch was the
random campaign, at seed 703. That seed no longer detects it. Which later change altered its order of events was not examined.

Random seeds rarely need the rule, because a validator that has voted waits for the admission anyway (S2). It is needed once the bank has withdrawn votes (B5):

1. A quorum answers with too few votes and otherwise `late`. The bank withdraws the votes, and those validators send `Closed`.
2. The last witness votes. The bank shows the witnesses to the late validators, and obtains a certificate.
3. The last witness reads the admission first, and sends `Closed`. Without the rule the others seal at once, so a quorum of manifests lacks an on-time transaction.

**Fix and test.** `validators_that_have_closed_wait_for_the_admission_that_the_last_witness_announces` sets up that order with four correct validators. It fails with
`AcceptedMissing` under this patch and under `s2-announcement`, for which only seed 703 had shown a broken promise. With seeds 0 to 49 in place of its fixed one,
it passed 50 times without the patch, and failed 48 times with it.

**Cost.** Under 0.1 s of testing. No product code changed.
