# The commands of registrars and operators

## Problem

A file of 5,000 banks needs several transactions, and a record applies each edit by itself. A command can be interrupted between them, a deadline can pass, and another key can edit the same bank.
The user must never be left to work out which rows took effect.

## A request states a result

We considered a progress file beside the CSV file. It would be wrong after any edit by another key, and absent on the second machine. Instead each run compares the rows with the newest
configuration, and sends only the difference. The same loop continues in the next round after a missed deadline or at the sender's limit, and `--wait` compares once more to name the skipped rows.

One case is not idempotent by itself. Replacing a stolen key is a freeze and a rotation. If a rerun sends both again before the first run's round is final, the record applies the freeze to the
new key, and skips the rotation as a repetition. So every command but `member freeze` first waits until the previous round is final. For the same reason a transaction that misses its
deadline is planned again, instead of being signed for the next round as other transactions are.

`replace-key` freezes the old key by default. That costs an honest bank two rounds, which `--routine` avoids. The other default would let a thief earn for two rounds, and register a model.

## An offline recovery key

A transaction needs live signatures: the TLS handshakes, and a header that names its round. Signing headers ahead for a window of rounds would have needed no new rule, but takes two
signatures a round, a clock on the offline machine, and a stored submitter key. A detached request that any member sends is one signature, so the rules have that.

## Approvals

Whether a quorum of new validators runs cannot be a rule of the ledger, because a record must not depend on probes. Our first idea was to check only in the approval that completes the
quorum. With several approvals in one round none knows that it is the last, so every `change approve` checks.

The commands take only a proposal's whole hash. A proposer makes two proposals with the same 16 digits in about 2^32 hashes, and could show one and have the other approved.

`change sign` has no network, so it could not tell an operator's key from a bank's, and reported an approval for either. The change file now lists the operators' keys.

## Times

Four validators and the command share two cores of a host at a load of about 100. The ledger has 12,000 banks, and 17,000 after the first file. Each file has 5,000 rows. These are single runs without `--wait`, until the receipts.

| Command | CPU time, s | Wall time, s |
| --- | --- | --- |
| `member add`, one bank | 0.10 | 0.15 |
| `member add --file`, in 3 transactions | 0.35 | 0.7 |
| the same again, which sends nothing | 0.12 | 0.2 |
| `member list`, as JSON and as text | 0.14, 0.24 | 0.2, 0.3 |
| `member freeze --all` | 0.36 | 0.6 |
| `member replace-key --file`, in 3 transactions | 0.65 | 1.8 |
| `member freeze`, `unfreeze` or `remove` with `--file` | 0.5 | 0.8 |
| `member replace-key` with a recovery key | 0.35 | 0.5 |
| `member sign`, `member submit` | 0.01, 0.28 | 0.02, 0.4 |
| `change propose`, `list`, `inspect` or `approve` | 0.17 to 0.34 | 0.2 to 0.6 |
| `change undo-registrar`, after edits of all 17,000 | 1.05 | 1.3 |
| `member restore`, likewise | 1.23 | 2.0 |

A freeze of all banks and the replacement of 5,000 keys were recorded in one round.
