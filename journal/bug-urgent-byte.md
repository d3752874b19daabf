# A TCP urgent byte delayed a record

**Found by** an independent, model-run test of faults of the platform.

**Symptom.** One stranger's connection to each validator delayed a record by 9.6 s.

**Cause.** A short read was taken to have emptied the socket, but Linux also ends a read at the urgent mark. The task never woke, and the round waited for its unread input.

**Fix.** A read clears the readiness only on `WouldBlock`.

**Tests.** `reads_the_input_after_an_urgent_byte`.

**Cost.** Up to one more system call for each request.
