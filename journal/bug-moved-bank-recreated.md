# The agent created a moved subdirectory again

**Found by** an independent, model-run test of hosted banks.

**Symptom.** 6 of 8 subdirectories that were moved during their submission existed again, with only the receipt.

**Cause.** The send log created all missing parent directories.

**Fix.** It fails if the directory with both the key and the state is gone. The attempt stays unanswered in the moved directory, so the next agent obtains the receipt.

**Test.** `a_directory_that_was_moved_with_its_key_is_not_created_again`.

**Cost.** A `stat` for each access. A move between that check and the write can still create the directory.
