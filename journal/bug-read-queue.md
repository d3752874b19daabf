# One member's reads starved all other reads

**Found by** an independent, model-run test of the validator's API.

**Symptom.** One bank repeated a read of 90 ms on many connections, within the documented rates. Other members' reads took over 9 s, and an agent missed most rounds.

**Cause.** The four foreground slots were one first-in, first-out queue with no limit per client. A read chose its queue before it waited, and its cost was capped at the
capacity of the token bucket, so the client was within its quota again 10 ms later.

**Fix.** A client has at most one read in the foreground queue and one in the background queue. Its quota is checked when its previous read has been charged, against a
separate bucket whose deficit can exceed the capacity. The bucket of requests keeps its cap, because a stalled disk would otherwise move an honest bank's stream to the background.

Two more places had the mistake. A manifest's cache entry was locked by a read that was still queued, so all clients would have waited in one client's queue; now only a running read
locks it. Each connection of a former member had a quota of its own; now they share one.

**Tests.** `serves_a_banks_reads_while_many_slow_reads_of_another_bank_are_pending`, and `a_long_read_keeps_later_reads_in_the_background_after_requests_are_allowed_again`.

**Cost.** One key's foreground reads at one validator no longer run in parallel.
