# `genesis restore` accepted a rules version that no release has

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With `set_rules_version = 4` in `--change`, it wrote a genesis on which no validator starts.

**Cause.** The `change` commands ask the validators for their versions. A restore has none to ask, and had no other check.

**Fix.** It refuses a version that its own release lacks.

**Test.** `a_restore_from_an_export_refuses_a_rules_version_that_this_release_lacks` fails without the fix.
