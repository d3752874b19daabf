# Threads of low priority shared the checker's locks with the consensus thread

**Found by** a model-run review of the code. Release 0.3 listed it as a known issue.

**Symptom.** A background worker checks the requests of clients that are past their quota. If a busy core preempted it inside the signature cache, the consensus thread waited too, and sent no heartbeat.

**Cause.** All threads used one `Checker`, with three mutexes: the open rounds, the signature cache and the admitted ids.

**Fix.** The workers have a checker of their own, with its own cache. The replica publishes the open rounds to both through an `ArcSwap`, which never blocks it.

**Cost.** A second cache of up to 24,000 signatures. A background client's admission is verified even if the transaction is already admitted.

**The request backlog.** Background threads also took its mutex. Their arrivals now have a map of their own, which the consensus thread only tries to lock; otherwise it keeps its last bound. Ending an entry takes no lock.

**Tests.** `the_background_checker_takes_no_lock_of_the_replica` and `a_preempted_background_thread_blocks_neither_the_replica_nor_the_foreground`.
