# A rebuilding validator served holdouts to removed validators

**Found by** an independent, model-run reading of the code.

**Symptom.** While a validator on an empty disk fetched the history, every validator that had ever been removed was its peer again, and could download current holdouts from it.

**Cause.** Rule V3 keeps a retired validator until a quorum holds its rounds, but the code also waited for the own backfill. Any peer of the replica got benchmarks.

**Fix.** Only the validators of the open rounds and of the newest proven configuration get benchmarks, because V3 can last while validators are down.

**Test.** `a_retired_validator_that_is_still_a_peer_gets_no_benchmark`.

**Undone.** We also dropped those peers once a quorum announced their rounds. `an_empty_validator_follows_changes_until_one_genesis_validator_is_left` requires them until the validator holds those rounds itself, and failed.
So they could still read records and proofs from a rebuilding validator.

**Second fix.** They stay peers, because they may be the only holders of old rounds, but are served nothing after their last round and the two that let them learn of its finality. That covers records, transactions,
the admissions of active rounds, states and recovery answers. `a_rebuilding_validator_serves_a_retired_one_nothing_after_two_rounds_past_its_last` sends each request as a retired validator and as a member, and failed before.

**Cost.** A retired validator that lacks the benchmark of its last round can no longer fetch it from the members.
