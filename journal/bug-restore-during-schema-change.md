# After a restore, an agent with the next schema missed every holdout

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** A bank that had deployed its model for a pending schema entered no round of the restored chain.

**Cause.** A restore drops all registrations, and the agent registered only the configured model, in advance.

**Fix.** If no registration stands for the current schema, the agent first registers its last stored model for that schema.

**Tests.** `registers_a_stored_model_of_the_current_schema_beside_one_of_the_next`.

**Cost.** One more registration.
