# The agent misjudged rounds outside its bank's membership

**Found by** an independent, model-run test of the bank's clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An agent that started before its bank joined reported `missed_round` instead of `awaiting_holdout`. | It assumed that it could have registered in any cut-off round since its start. | The bank must also have been a member in that round. |
| A paused agent reported missed rounds after its bank's removal. | It decided before its next synchronization. | A round whose configuration no quorum has confirmed is decided after a synchronization of at most 5 s. |
| An agent whose key was rotated did not exit at `--last-round`. | It repeated the check of the old key's last round, which validators refuse. | It exits if that check is still refused by more than f validators after one more round. A first version trusted one outdated validator's refusal. The round stays unchecked, for a start with the new key. |

**Tests.** `crates/zkpot/tests/client_commands/agent_membership.rs`, for the last two. The first was checked only with the finder's script.

**Cost.** In an outage, `missed_round` can come 5 s later.

## A bank that is added again

**Found by** an independent, model-run test of this fix.

**Symptom.** After its bank was removed and added again with the same key, a running agent reported no `missed_round`.

**Cause.** It kept the first bank id that it had learned, and the new membership has another one.

**Fix.** Each new configuration updates the id. A round also counts if its own configuration has the key.

**Test.** `reports_a_missed_round_after_its_bank_is_removed_and_added_again`.

**Open.** If the bank is added again with a new key, and that replaces the key of a running agent, the unchecked results of the earlier id are omitted: its transactions look like another bank's in a shared state directory.
No fix was built. The filter is in the send log, which pruning and resending share, so it would have to know the earlier ids of the process.
`reports_the_last_result_before_its_bank_gets_a_new_id_and_key` is the expected failure.
