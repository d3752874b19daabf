# An audit passed silently although it could not store its result

**Found by** an independent, model-run reading of the operator's tools.

**How it showed.** With an unwritable `audits.zka`, an audit printed nothing unusual. Later audits then lacked its record's hash as evidence against a second history.

**Cause.** The log ignored every failed write, as is right only for the progress of an unfinished audit.

**Fix.** The summary carries the error, and each command that audits prints a warning. The audit still passes, because its result is correct and a state directory may be read-only.

**Test.** `an_audit_passes_with_a_warning_if_its_log_cannot_be_written` fails without the warning.
