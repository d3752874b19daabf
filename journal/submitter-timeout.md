# The submitter timeout

## Problem

One starved machine of 480 honest banks held everybody's record for 60 s while the validators idled, and others did so in [later runs of the main job](where-the-time-goes.md). One faulty bank could [do the same](bug-faulty-bank-delays-record.md) in every round.
Validators waited the whole settlement interval S for any renewed vote, because the bank might be waiting for a slow validator.

The aim was a shorter timeout U that applies only when the submitter is the slow party. No bank may lose a round to a slow, paused or lying validator that it kept before.

## Options

Only the last was built. The others were compared on paper.

| Option | Result |
| --- | --- |
| Fixed timeouts of 5 s and 2 s | An honest bank loses its round after about 7 s when f validators are down and another has a backlog. |
| A timer for each member, from its first vote | A notice postpones the first vote, and a second attempt or batch starts another timer. Each needs a rule of its own. |
| No new message: a validator that is behind withholds `Closed` | It covers requests that were on time there. A request that needs witnesses is not awaited, so its bank loses the round. |
| A stopwatch that stops while a validator is behind | A renewal that waits for a suspected validator would have to stop it too. A correct bank beside crashed validators would then cost 17 s, where it cost 7. |
| **One cutoff for each round, U after T or after the last delay of a validator** | Nothing that a submitter sends starts a timer. The open votes, their renewals and the notices keep their rules, and `Closed` stops waiting for them. |

A validator reports a delay in its own message, `Behind`, instead of a heartbeat's bit. It is sent only between T and the seal of a round of rules version 4, so it costs an idle ledger nothing, and release 0.4.2 never receives it.

A paused validator cannot send it. A renewal therefore outlasts the cutoff if the suspected validators would complete its quorum. That rests on the submitter's word, so it bounds only correct submitters.
The list of validators that have answered is not signed, because a hardware token should sign each renewal once.

## What cannot be told apart

| Execution | Looks like | So |
| --- | --- | --- |
| A faulty bank beside a crashed validator | A correct bank beside f liars and a paused validator | It can still cost S. |
| A starved submitter with 66 votes beside 33 crashed validators | A correct one beside 32 crashed validators, a liar and a paused one | Only the submitter knows, so it lists no answers once it is starved and has had no new vote for 5 s. |
| A slow host or uplink | A stalling bank | It loses its round after U, where it had S. |
| A validator's congested link | Slow submitters | Only their progress keeps the round open. |

## A late record or a lost submission

Losing an on-time submission is worse than a late record. But any bank can pretend to be slow, in every round and at no cost, and each of 12,000 results then waits. So a slow submitter keeps its round wherever its progress can be told:

- **Beside suspected validators** its word counts anyway. It keeps the round open for as long as new votes arrive, and for about 10 s after the last.
- **Beside healthy validators** only certificates are evidence. Restarting U for each would let one bank's eight transactions reach S. So each bank's first admission near the cutoff adds 25 ms.
  A processor that is behind on its uplink keeps the round open at 40 banks a second. An uplink of 1 Gbit/s carries 46 proofs of 25 KB a second to 100 validators, by the prototype's measurement.
  A coalition needs about 170 banks with valid proofs to push the record past 15 s. That gives it no new power: rule A8 lets each bank cause 144 ms of verification, which is 36 ms on four cores.

A single bank that needs over U is lost. A consortium that prefers it to a prompt record raises U, up to S. U is at least 5 s, because a pause takes up to 2 s to be suspected, and the next renewal 2 s more.

By the same quota, about 28 banks can keep four cores busy for 1 s, which counts as being behind and restarts U. That is calculated, and was not run.

## The known issue that it closes

A bank stopped renewing when a validator had been silent for 10 s, so that a bank without a quorum would not cost S. If that validator was first reached after T and answered slowly, the guarantee of admission failed.
Under rules version 4 a bank always renews, because the cutoff bounds it, and the slow validator's `Behind` moves that. The price is that a correct bank that has long lacked a quorum costs 10 s instead of at most 7.

## Short waits

A wait below 1 s made no validator behind, and a certificate can have six of them in a row. With U = 5 s, slow validators alone could thus cost a bank its round. Relays add three more waits, and so reach the default U.

| Option | Result |
| --- | --- |
| A higher minimum of U | Not built. Ten waits of 1 s exceed even the default. |
| A fixed allowance of 10 s | Not built. A stalling bank beside healthy validators would cost 20 s, against a target of 15. |
| A threshold in proportion to U | Not built. Validators could still use up most of U, and one ordinary write would restart it. |
| The cutoff moves by ten times the longest wait | Not built by itself. A backlog that drains passes through waits of nearly 1 s, so each would add 10 s. |
| **A short wait restarts U, by at most ten times the longest** | Either bound covers the submitter, so the lower one does. A draining backlog adds 1 s, and a steady load of 200 ms adds 2 s. |

`Behind` now carries the wait's length. Short waits are announced only from T + 2 s on, so a round that no submitter delays has no new message. Waits below 100 ms are ignored, and can take 1 s of U together.
The first threshold was 50 ms. In the simulator one verdict of 50 ms then added 0.5 s to a stalling bank's delay.

A failed relay is a wait too, and liars can lengthen its repair by answering `missing_proof` and ignoring the upload. So the submitter stops rationing uploads at T + 4 s, and a round with relays adds those 4 s.
Adding them only at validators that have answered `missing_proof` loses a bank: the voters decode and close, while a late validator, which has closed already, still needs the upload. That was found on paper.

In the simulator, waits of 400 to 950 ms at every stage now cost no submission at U = 5 s, and do without the rule. Its random seeds used to excuse up to four waits of 1 s, and now excuse 1 s.
Timing each vote as a whole had no mutant, and the new rule hid its removal from the existing test. `s8-slow-vote` has a test of its own.

## Measurements

Each row is one run of real processes: `stalling-bank` with four validators, round trips of 250 ms and S = 60 s. Every honest submission was saved, and the history check found no violation.

| Load and faults | Report after T, s |
| --- | --- |
| One stalling bank, before | 60.8 |
| One stalling bank | 10.8 |
| Twelve stalling banks, four withheld certificates, and four submissions to one validator | 10.8 |
| One stalling bank, and a validator that is down until about T + 30 s | 41.8 |
| No stalling bank. One validator is down, and another is paused from T − 2.2 s until about T + 30 s. | 32.8 |
| The same, with a liar that closes early and answers no bank instead of the one that is down | 31.8 |

In `cpu-quota` with 3% of a core for one validator of an exact quorum, all 600 submissions were saved, the last after 34 s. A starved submitter was not run at full size for this entry.

## Checks

- A model with durations explores every pattern in which the last validator of a quorum is busy or paused. The removal of each of its 13 rules breaks the bound or loses the submission.
- The simulator runs the production code through 300 combinations of a delay's kind and length, a liar or a crash, witnesses and transports. It detects nine planted removals.

## Wrong guesses

- A validator's own delay seemed redundant in the first model, because its peers held the round open. It matters when they refused the bank for lack of a quorum, and so have no open vote.
- The simulator does not detect the removal of "lacking a quorum is being behind". Suspicion is mutual, so renewals cover it, except for a validator that the bank calls silent. Only the model has that case.
