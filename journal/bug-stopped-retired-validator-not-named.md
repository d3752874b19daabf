# `Keep running` omitted a retired validator that was stopped

**Found by** an independent, model-run reading of the code.

**Symptom.** Once a needed validator was stopped or cut off, `zkpot status` no longer named it, which the manual takes as permission to remove it.

**Cause and fix.** The list had only the connected peers. It now has all that rules V3 and H9 keep.

**Test.** `the_status_names_a_needed_retired_validator_that_is_stopped`.
