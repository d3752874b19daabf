# The listen queue dropped notices during a pause

**Found by** independent, model-run tests of connections and of the operator's tools. With the documented `net.core.somaxconn`, none of 30 banks that ran `zkpot submit --model` during a pause was recorded.
And raising the setting ended its alert, but had no effect until a restart.

**Cause.** The command leaves a read, its repetition and then the stream with its notice in the queue, and the formula allowed one connection per bank. Linux reads the setting only in `listen`.

**Fix.** The API listens on eight sockets with `SO_REUSEPORT`, each with a queue of that length. The first one listens exclusively, so a second validator on the port still fails. The accept loop repeats `listen` every second.

Opening the stream first would not have sufficed: an early bank's later connections still displace a late bank's first one. Tripling the formula would have needed a kernel setting from 1,365 banks on.

**Test.** `tests::evictions::the_listen_queues_hold_several_times_the_kernels_limit_and_no_other_process_shares_them`, and `listener::tests` for the renewal.

**A regression.** The first socket at first set `SO_REUSEPORT` between `bind` and `listen`. With `SO_REUSEADDR`, `bind` excludes nobody until a socket listens, so two simultaneous starts could both get the port.
An independent, model-run review showed that with a delayed `listen`. The option is now set after it; the test is `only_one_of_two_simultaneous_starts_obtains_the_port`.

**Cost.** Seven more descriptors. A backlog is accepted in the order of arrival only within each queue. Another process of the same user can join the port if it sets `SO_REUSEPORT` itself. Other systems than Linux keep one queue.
