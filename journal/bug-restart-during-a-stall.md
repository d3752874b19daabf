# A short restart during a long stall counted as a long outage

**Found by** an independent, model-run test of the core.

**Symptom.** Two of four validators were down for 11 minutes. A third restarted for a second, and one of the two returned. The connected quorum stayed `recovering`.

**Cause.** The lag counted from the stalled round's deadline, also for a validator that had run throughout.

**Fix.** While a round is overdue, a member that suspects no rollback appends the time to that round's journal every 10 s, and the lag counts from the last such time.
A snapshot has the time at which it was taken, so its lag is still its age. A validator that waits under R8 or R9 stores nothing, so restarts do not shorten the wait. A stored time after the start is ignored.

**Cost.** One small write every 10 s during a stall. The journal has a new kind of entry, `ActiveTime`, which release 0.3 cannot decode.

**Tests.** `a_restart_during_a_long_stall_is_a_short_outage`, and `snapshots_from_a_stall_wait_after_a_long_outage` for the safety.
