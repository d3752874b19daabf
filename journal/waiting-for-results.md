# Waiting for results beside paused validators

## The problem

With 33 of 100 validators paused, [a tenth of 12,000 banks](where-the-time-goes.md#what-stands-in-the-way) had their result over 4 s after the report, and the last after 20 s. The validators were idle, and the limit is half a round trip.

A wait polled one random validator at a time, and a paused one looks like one that holds the poll. To bound the handshakes, a poll lasted 0.25 ms for each bank, which is 3 s, and the first one started at a random time within as long.
So a bank lost 3 s with a probability of 1/3, 6 s with 1/9, and one in 2,200 lost 21 s. That matches the measured 90%, 99% and maximum. The 3 s came from [31 validators](downloads.md#changes), and ignored that 100 share the handshakes.

## Options

Only the last was built. The others are calculations.

| Option | Verdict |
| --- | --- |
| Poll k validators at once | The tail needs k = 8: 96,000 handshakes while the validators finalize, with or without a fault. |
| Ask another validator when a handshake is slow | An overloaded client sees every handshake as slow, and multiplies its connections. That ruined three of five full-size runs for submissions. |
| Prefer the signers of the bank's receipt | 60% of the receipts were older than the pause. |
| Validators announce the round on every stream | All banks would then ask the first one to report, and need three more round trips. |
| Subscribe to the entry on eight streams | It needs no handshake and also hides liars, so it is the best design on paper. It changes the frames, which a validator of release 0.4 answers by closing the stream. |
| Ping 12 open streams, and poll one that answers | Chosen. A ping is 59 bytes on an existing connection, and nothing changes on the wire. |

## The design

- **Selection.** The first validator in a random order that answers its ping is polled. One is skipped only if another has answered in two thirds of the time, so overload, which delays all pings, skips nobody.
  The fastest answer does not win, because faulty validators could always supply it. A skipped validator that answers later gets the next poll.
- **Overlap.** A poll lasts two intervals, so that one is held while the next does its handshake or meets a liar.
- **Spacing.** The interval follows the load on one validator: at most 125 polls a second there, and at least 1 s. That is 1 s at the target, and still 3 s with 31 validators. It grows with a tenth of the time since the deadline.
- **Failures.** A failed poll used to start the next at once, so validators that reset connections under overload got a quorum of handshakes from each bank every 200 ms, or as fast as they failed. The delay now doubles up to the interval.
- **Other reads** prefer the validators that have answered a probe in the last 10 s, and for 1 s the one that has ended a wait.
- **A processor** waits for one header, and reads the record once for all its banks.

A bank without streams gains only the interval and the overlap: each paused validator in a row costs it 1 s. So does a liar that answers pings.

## Measurements

| Run | Last report after T, s | Result after T: half; 90%; last, s |
| --- | --- | --- |
| `target-forests` on separate machines, before | 2.27 | 2.98; 6.71; 22.5 |
| `target-processors` on separate machines, after | 1.95 | 2.90; 2.92; 2.92 |
| `target-processors-spike`, after | 1.41 | 2.22; 2.30; 2.41 |
| [100 validators and 100 banks on three overloaded cores](../experiments/reads), before | 6.34 | 6.39; 7.73; 15.5 |
| The same, after | 8.85 | 9.08; 9.39; 9.66 |

Each is one run. In the last two the report waited for the shared cores. In virtual time, 299 of 300 connected banks must have their result half a round trip after the report, with at most three polls each.

**The tail is gone, but the full-size runs miss the limit: 0.96 s instead of 0.125.** 80% of their banks are hosted. By the code, a processor got the header after 0.125 s, opened a connection to *another* validator in 0.5 s,
and needed 0.25 s for the request and about 0.1 s for the 2.7 MB and their check. It now reuses the poll's connection, which should leave about 0.5 s. That has not been measured at full size.
Those links had no slow start. With real TCP the record takes about 2 s on one connection.

Preferring the validator that ended a wait first caused a livelock: if its header was signed by retired keys and did not link, it still answered every retry. A test of forged history hung in 2 of 8 runs.
A wait now clears that validator's rank before it retries.

Making the poll itself return the record would save another round trip. It was rejected, because a wait starts a poll each second until one is complete, so a slow link would download the record many times.

## The bytes of a bank's round

With release 0.4.2 a bank received up to 486 KB besides its rows, against a target of 256. That run kept no bytes by kind, so this table has the sizes of a traced run with one bank and 31 validators, and of the encodings.

| Answer | Bytes | With 100 validators |
| --- | --- | --- |
| A TLS handshake | 594 | 59 KB in a connected bank's first round, and again for each replaced connection |
| A ping | 59 | 6 KB for each probe of all validators |
| A vote or an ack | 172 to 234 | 40 to 60 KB |
| A result, with its certificate | about 6,000 | 6 KB for each poll that is held at the report |
| The latest header from every validator, with certificates | about 5,500 | 370 to 550 KB |

Two things can exceed the target. Retries repeated the first three rows: the sampled validator of that run made 2.3 handshakes for each bank. The submitter no longer repeats a request because of silence.
And a bank that had not reached a quorum in the round linked its result by reading the latest header from all validators. Now three of them send the certificate, and the others only the header, which is a sixth of the bytes.
If those three have another round or are silent, one more validator is asked for it, and twice as many in each further round trip. Equal headers are also verified once instead of 67 times.

In the two full-size runs above, a bank received at most **152 and 170 KB**, including its first handshakes. On the three overloaded cores, before the change to the retries, it was 310 and 324 KB.
