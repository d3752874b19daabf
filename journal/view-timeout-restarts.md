# The view timeout across restarts

The timeout once doubled by view number. Simulator seed 548099 (7 validators) showed that skipped views then lengthen it, so each validator now counts its own timeouts.
A review asked what a restart does to that count.

The scenario has 7 validators in simulated time. Two exchange no ballots, one has a slow disk, and a fourth restarts at a fixed interval. The quorum needs the last two.
It ran with nine intervals from 3 s to 20 s. The table gives the time from the deadline to the report.

| The timeout doubles by | 1.5 s writes | 2.5 s writes | 5 s writes |
| --- | --- | --- | --- |
| view number | 26 s | 18–23 s | 36–41 s |
| timeouts of this process | 5 of 9 over 600 s | 8 of 9 over 600 s | 9 of 9 over 600 s |
| those, and at least every n views | 5 of 9 over 600 s | 6 of 9 over 600 s | 5 of 9 over 600 s |
| those, and each `Nullify` in the journal (chosen) | 26 s | 18–23 s | 36–41 s |

The journal does not say why a view was nullified, so a restarted validator also counts the views that it skipped.

The first scenario showed no stall: its faulty validators still received ballots, so they could complete a finality certificate with their own.

One cost remains, by argument and not by measurement. While f validators withhold `Finalize`, one correct validator's timeout spoils a view. If they can make a different one
time out in each view, a doubling takes up to q (f + 1) views instead of f + 1. That needs a timeout that is already too short for the correct validators alone.
