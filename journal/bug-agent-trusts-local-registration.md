# The agent missed a benchmark although it had the model

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** It missed every round after a restore of its state directory, after a killed `model register` before its checkpoint, or during
a schema change that followed only holdout rounds.

**Cause.** A local registration was trusted even after validators refused it. A registration before the checkpoint could not be settled,
which failed every step. The last model of a schema was stored only in public rounds.

**Fix.** The validators are asked unless the local registration is the configured model and has not been refused. A registration that cannot
be settled counts as unknown. The schema's model is stored in any round, and a registered copy stands in for it.

**Tests.** `the_agent_submits_the_model_that_the_ledger_admits`,
`the_agent_registers_despite_an_unanswered_registration_before_its_checkpoint` and
`the_agent_submits_its_registered_model_until_the_schema_changes`.

**Cost.** f + 1 small requests in a round that admits an earlier model than the configured one.
