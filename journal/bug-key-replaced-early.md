# The routine replacement of a key cost an agent a round

**Found by** an independent, model-run test of the manual's steps for members.

**Symptom.** `member replace-key --routine --wait` returns one round before the new key counts. After the rename, up to 6 of 6 agents lost that round.

**Cause.** The agent had one key, the last that it had read.

**Fix.** It keeps the previous key, and selects one for each round: the previous one while only that is a member's. The proof for the next round gets that round's key, and the connections choose likewise. From the third round on it reports that the file's key is no member's.

**Test.** `uses_the_previous_key_until_the_new_one_is_a_members`.

**Cost.** The previous key stays in memory until the new one counts. A restart in between has only the file.

**A regression.** An independent, model-run test renamed the key and the model of another, not yet active bank onto a hosted bank's files, and the previous key sent that model. A new model now ends the use of the previous key,
unless the new key is known to be the same bank's. The test is `the_previous_key_does_not_send_a_model_that_came_with_an_unknown_key`.

**Another.** A promise check once saw a lone agent send its new key's submission on the previous key's connections, which was refused and then repeated. It had learned the new members after it had selected the connections' key.
It now selects that key again whenever its own changes. That race was not reproduced, and has no test.
