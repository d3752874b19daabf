# An export from a checkpoint was unusable

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** With a checkpoint as `genesis`, `ledger export` succeeded, but the export passed no audit. Separately, an export that was
killed between its manifest and the removal of its marker did not resume.

**Cause.** The export took the checkpoint for the genesis, so `state.zks` lacked the earlier changes. The manifest did not count as a file
of an interrupted export.

**Fix.** The export is refused before it writes anything, and the message names the setting `checkpoint`, with which it works. A run that
continues the marker's plan removes the manifest and writes it again.

**Tests.** `refuses_an_export_from_a_checkpoint` and `an_export_that_is_killed_after_its_manifest_resumes` in `zkpot-audit`.

**Cost.** None.
