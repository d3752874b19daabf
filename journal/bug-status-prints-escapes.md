# One validator could write terminal escapes into `zkpot status`

**Found by** an independent, model-run test with faulty validators.

**Symptom.** A name in `history.needed_retired_validators` printed a line `Healthy`, and concealed the real verdict.

**Cause.** The client sanitizes each text of a status, and that field was added later.

**Fix.** It is sanitized too. Unicode's line separators and direction overrides are now replaced like control characters.
The API has no other unsanitized text, the ledger refuses control characters in members' names, column names are printed quoted, and the explorer inserts only text nodes.

**Test.** `a_validators_text_has_no_control_characters`.

**Cost.** None.
