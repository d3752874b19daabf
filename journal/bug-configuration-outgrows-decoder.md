# Valid additions of banks made every validator exit

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With 62,115 banks whose texts all had 255 bytes, a registrar added 40 more. At the next pruning all four validators exited with "the log is damaged", and so did each restart.

**Cause.** The decoder of a configuration stopped at 64 MiB, but the rules admit 65,536 banks of up to about 1.1 KB. A validator wrote a checkpoint that it could not read.

**Fix.** The limit is now 64 MiB beside the most and longest banks, so no edit of a registrar or a recovery key can reach it. Such a ledger's files open again, and no rule changes.
A quorum of operators could still exceed it, with 64 MiB of auditors or schedule entries.

**Test.** `the_settings_with_the_most_and_longest_banks_decode`.

**Cost.** A false configuration can make a decoder read 144 MiB instead of 64.
