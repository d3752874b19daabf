# A recorded submission was reported as refused

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** `submit` said `refused` for a paid submission whose receipt was on disk, or that a rotated key had sent. The agent reported
`refused` instead of `broken_promise` if the receipt was damaged.

**Cause.** A receipt that did not verify counted as none, and its configuration was not stored while a later one was scheduled. A file of
another key, and the validators' `unknown_bank` to a retired key, became refusals without a look at the record.

**Fix.** The configurations up to a receipt's round are stored with it. A receipt file, valid or not, rules `refused` out: the record
settles the outcome, and it is `unknown` until then. The same holds for a closed round of a retired or previous key. The agent reports
`broken_promise` and the damage, or replaces the receipt with an inclusion proof.

**Tests.** The last three tests of `zkpot-client/tests/client/state_directory.rs`.

**Cost.** None. A rotated key cannot read the record, so with that key the outcome is `unknown`.
