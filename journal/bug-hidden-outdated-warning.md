# A file error hid the warning about an outdated configuration

**Found by** an independent, model-run reading of the commands.

**Symptom.** If no quorum answered and the learned changes could not be stored, a command warned only about the file.

**Cause.** `Session::synchronize` returns the file's error ahead of the read's.

**Fix.** After a file error, the command also warns unless a quorum has answered.

**Test.** None: the fix was checked by reading.
