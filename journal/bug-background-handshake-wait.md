# One non-member blocked all handshakes without credit

**Found by** an independent, model-run review, as a regression of the [order of eviction](bug-eviction-order.md). One address kept 1,024 background connections active. `zkpot submit` from another address without credit ended `unreachable` after 22 s.

**Cause.** A background handshake waited for a free or idle slot, so that a backlog of banks would not evict itself. But an open connection need never release its slot, and the wait had no timeout.

**Fix.** It waits only while handshakes hold most slots, and only until 10 s after its connection was accepted. Otherwise the budget evicts in its usual order.

Evicting an address's excess before waiting was rejected: the backlog of many banks behind one address is such an excess.

**Test.** `a_background_handshake_waits_only_for_other_handshakes_and_only_until_the_timeout`.

**Cost.** No format or protocol changes. A backlog that lasts over 10 s can evict members' background handshakes, as every backlog could in 0.5.0.

**Unfinished runs.** Two runs of `connection_load` on five cores were cut off by their caller's timeouts of 100 and 110 s, before any failure. In the second, the flood test's setup alone took 77 s.
