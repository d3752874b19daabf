# An auditor's notice delayed a record until the cutoff

**Found by** an independent, model-run review of [lasting notices](bug-notices-lapse.md), which had caused it. No release has the bug.

**Symptom.** An auditor repeated one notice each second, and sent no request. The record came 10.1 s after the deadline, against 0.3 s with release 0.5.0.

**Cause.** The round waited for every member's notice while its connection delivered bytes. That was meant to allow no more than renewals do, but an auditor has no votes to renew.

**Fix.** The round waits over 2 s only for a bank's key, and for a key that a bank sponsors. Every member's notice still stamps its request until the seal.
Counting only the bytes of requests would not have helped, because anyone can trickle a request.

The review also measured up to 184 KB for each anonymous stream that sent 1,100 notices, against 28 KB. A notice that is neither lasting nor detached is no longer stored.

**Tests.** `a_repeated_notice_delays_the_record_until_the_cutoff_only_if_it_is_a_banks` and `a_key_that_is_no_banks_keeps_a_round_waiting_only_with_a_sponsor`.

**Cost.** A processor that connects with another key than a bank's has no sponsor at a restarted validator. That validator waits only 2 s for its first request, as in release 0.5.0.
