# Strangers could have members' reads of pruned rounds refused

**Found by** an independent, model-run reading of the code.

**Cause.** Under `public` access each connection without a member's key has its own quota of two restorations, so 16 connections filled the limit of 32.

**Fix.** Members and other clients have 32 slots each. They still share the four threads, so a member can wait behind 32 restorations.

**Test.** `other_clients_cannot_take_the_pending_slots_of_members`, a unit test, fails if both kinds of client share one limit. The refusal was not reproduced on real processes.

**Not changed.** A round still waits for such a client's on-time request that is queued for its signature check, for at most the settlement interval. A bank may connect without its key, and until
that check its request cannot be told from a stranger's. Dropping the wait would cost that bank its receipt.

**Attempt.** The queued requests of connections past their quota no longer held the round. With the background verifiers blocked, the record then came at once. But a bank's on-time request on such a connection
was answered with `overloaded`, because its round was sealed, where it otherwise gets its vote. It was undone. `a_round_does_not_wait_for_the_queued_requests_of_strangers` is the expected failure.
