# A bank beyond its quota cost another its round, or held the record

**Found by** an independent, model-run test of admission.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One bank sent 1 MB of empty padding frames on each of 200 streams. Another bank's on-time submission was lost in 3 of 4 runs. | A stream past its quota moves to the background when its task yields. Buffered frames never made it yield, and it was polled once more after that, so each took 110 ms of the foreground thread. | It yields after each frame once it is past its quota, and the move precedes the next poll. | `a_stream_leaves_the_foreground_at_the_frame_that_exceeds_its_quota` |
| A bank's renewals in the background held a record until the settlement interval ended. | A key's foreground and background requests shared four slots. A foreground request's wait counted as the validator's backlog. | Background requests have four slots of their own, and borrow none from sponsors. | `a_foreground_request_does_not_wait_for_the_background_requests_of_its_key` |

**Not tried.** The quota counts frames, so one frame in TLS records of one byte, or an HTTP body in chunks of one byte, stays in the foreground. That was found by reading, and has no reproduction.

**Cost.** A background stream handles one frame for each turn of its thread, and a processor in the background queues four requests however many sponsors it has.
