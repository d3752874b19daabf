# A restarted processor tried every frozen key before a new one

**Found by** an independent, model-run test of hosted banks.

**Symptom.** After `member freeze --all` while the agent was stopped, 5 banks with new keys beside 20 frozen ones lost every round.

**Cause.** Keys were ranked by the stored members, which list the frozen keys and lack the new ones. Each try took a handshake, and the refusals were forgotten in each round.

**Fix.** After a refusal, the agent takes turns between the keys that the stored members list and the others, in random order, and the least recently refused first. That lasts until a synchronization succeeds.

**Test.** `after_a_refusal_it_takes_turns_between_listed_and_unlisted_keys`.

**Cost.** None. The search is still serial: if a few valid keys are among thousands of invalid ones of the same kind, as after a freeze of all and an unfreeze of some, it tries about the ratio of the two numbers first. A valid `key` in the configuration avoids it.
