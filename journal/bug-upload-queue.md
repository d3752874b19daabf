# One bank's invalid uploads blocked the curator's holdout

**Found by** an independent, model-run test of the validator's API.

**Symptom.** While one bank kept 48 invalid uploads in progress, `benchmark release` did not finish, and all four rounds of the holdout were empty.

**Cause.** The curator had its own budget of disk space, but every import waited for one first-in, first-out lock: uploads, downloads from peers, and even the empty request
that asks whether a file is stored.

**Fix.** A file's digest is now computed from the disk in constant memory, and only a file with the expected digest takes that lock, evicts a verifier or is decoded.
Each key has one file checked at a time. Ordinary members then share one check in round-robin order, and the curator and the operators wait for nobody's.
One key can use a quarter of the shared disk budget. An empty body is answered at once.

**Test.** `refuses_a_wrong_file_without_the_lock_that_valid_imports_wait_for`.

**Cost.** A valid file is read and hashed once more.
