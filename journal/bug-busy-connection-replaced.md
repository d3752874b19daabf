# An agent replaced working connections

**Found by** occasional failures of `keeps_one_connection_to_each_validator_for_all_rounds`, also with the binary of 642c637.

**How it showed.** With twelve copies on five loaded cores, 7 of 24 runs counted 5 to 9 streams instead of 4.

**Causes.**

1. The test was wrong. Its agent could submit within 2 s of a deadline while its first handshakes were in progress. The client replaces those on purpose, because they carry no notice.
2. A channel counted as busy during every command, also a write that did not block. A submission that saw that status replaced the connection, and so needed two more round trips.

**Fix.** The test starts its agent before round 1, and still requires exactly four streams. With only that, 6 of 24 runs failed. A channel is now busy only once its write has to wait, and 48 of 48 runs pass.

**Cost.** None.
