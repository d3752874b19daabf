# After a failback, a hosted bank submitted its previous model for good

**Found by** an independent, model-run test of hosted banks.

**Symptom.** A standby with an older copy registered the previous model and stopped. The primary submitted that model in all 18 later rounds, and reported that another agent did.

**Cause.** Any ranked submission with another commitment counted as a running agent's, also the agent's own submission of its archived copy.

**Fix.** Only submissions that this state directory has not sent count, whether they are ranked or not.

**Test.** `registers_its_model_again_after_a_standby_with_the_previous_one_has_stopped`.

**Cost.** None.
