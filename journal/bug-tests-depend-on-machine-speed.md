# Tests of the validator depended on the machine's speed

**Found by** two CI runs on a loaded machine. The failures in the table were reproduced with a preloaded library that delays `listen` or `connect`.

| Test | Cause | Reproduced by | Change | It still fails if |
| --- | --- | --- | --- | --- |
| `does_not_close_a_round_while_an_earlier_request_is_queued` | The validator had to start within a round of 5 s, and the test had to see the stall within the settlement interval of 2.5 s. | A delay of 6 s in the start, or of 9 s before the first status request | The round lasts an hour. After the arrival, the clock jumps to 1 s before the deadline. The settlement interval of 600 s can no longer satisfy the last assertion. | The backlog is ignored. |
| `a_member_that_exceeds_the_connection_limit_causes_few_handshakes_and_evicts_no_other` | The other member's connection reached the idle timeout of 120 s. | 31 ms before each connection | That member sends a request every 40 s. A faster run is unchanged. | Members count by their address. |

`stalled_handshakes_from_a_members_address_do_not_evict_its_connections` had the second mistake too. It now opens its two connections after the 1,200 that earn the credits.

**A fourth test, on 2 cores.** `results_cost_an_agent_a_few_kilobytes_and_a_burst_of_readers_the_record_about_once` failed twice beside other work. Its round of 30 s ended before the 2,400 registrations,
so one record had 178 KB instead of the required 256 KB. With fewer than 8 cores the round now lasts 90 s, and the record had 286 KB. The workload and the bounds are the same.

**Not established.** `serves_a_bank_while_stalled_uploads_exceed_the_memory_budget` failed once, and its log has no counts. A pause of 32 s among the uploads makes it fail, because the first ones time out.
The log suggests that the client had sent all uploads promptly, so the delay would have been in the validator's threads. We found no cause for that in the code, and the test then passed 348 of 348 runs.
A version that repeated timed-out uploads was undone, because a second reader showed that it would tolerate such a stall of the validator.

**Not changed.** The tests in `saturation.rs` that use the real clock need their validator and their proofs within a few seconds.

**The black-box checker is not changed either.** Four of about 19 runs of `tests/faults/checker/check_promises.py` with new seeds failed. By the testers' reading, none shows a bug of the current programs, but none was proved harmless.

| Seed | Failure | Probable cause |
| --- | --- | --- |
| 94102 | A planted violation of `repeated_requests` was not detected. | Excused cases count as exercised. |
| 94104 | Two late votes and a wrong `round_not_open`, from a validator of release 0.3 | Its known bug after a suspension |
| 94106 | `served_again` | The check does not excuse the wait of rule R9. |
| 95109 | A validator was ready for 1.4 s while its outbound links were cut. | The firewall rule by group id leaks a few kilobytes. It was not reproduced. |
