# `receipt verify` refused a receipt from before the checkpoint

**Found by** an independent, model-run test of the banks' clients.

**Symptom.** With both `genesis` and `checkpoint` set, it advised setting `genesis`.

**Cause.** It never learned the changes from the genesis to the checkpoint.

**Fix.** It does so for such a receipt, and so does Python.

**Test.** `a_checkpoint_beside_the_genesis_hides_no_earlier_result`.

**Cost.** That check needs a validator, once.
