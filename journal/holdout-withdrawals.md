# Withdrawals on the ledger

**Problem.** A withdrawal existed only in the curator's two directories. If both were restored from a backup, the curator announced and released the holdout. Three earlier fixes had each added a
local marker ([their entry](bug-withdrawal-lost.md)), and no marker can survive the restore of the directory that holds it. A model's review of release 0.4.2 proposed a transaction.

The command also decoded every file of `history/pending/` before it stored anything. One damaged file failed it, and the next start repaired that file and released the rows.

## What the ledger keeps

A holdout can be withdrawn before its announcement, and a backup can be restored years later. So removing it from the queue is not enough, but the state must not grow with the rounds.

| Option | Result |
| --- | --- |
| Only remove the holdout from the queue | Rejected: a backup announces it again. |
| Keep every withdrawn digest in the state | Rejected: a curator could grow each snapshot by 256 bytes a round, for ever. |
| Let curators read the records' entries | Rejected: a restored curator would download every record since its backup, instead of every header. |
| The last 256 digests in the state, and each round's withdrawals in its header | Chosen. The state grows by at most 8 KB, and a header by 65 bytes for each withdrawal. Curators already follow all headers. |

Both lists follow a marker and have no bytes while they are empty. A layout that depends on the rules version was rejected: the state after the last round of version 3 already has the
configuration of version 4, and release 0.4.2 both hashes and stores that state.

## What identifies a holdout

The digest has a random salt. A curator draws a new one whenever it reads the file again: from a backup that precedes the intake, after damage to its database, or for a new schema. So the withdrawal also names the file.

| Source id | Result |
| --- | --- |
| The name, or the name and the length | Rejected: a file with corrected labels often has both. |
| The rows' hash | Rejected: the manual allows a corrected file with the same rows. |
| The hash of the name and the content | Rejected: it confirms a guess of the labels, which the salt exists to prevent, and a corrected file can have the same rows. |
| That hash, keyed by a signature of the curator that is never sent | Chosen. It needs no new secret, which a backup could lack, and works with a token. It does not survive a change of the curator's key; the digest does. |

The curator stores the digests and source ids that it has read among its row hashes. Their checksum, and the new scan after damage, then cover them with no new file format.
`--compare-from-round` no longer ends that scan, and exports of a previous chain supply their withdrawals.

## Races

- **A release in the same round.** The withdrawal is applied first. The command can therefore succeed with a receipt and the previous round's record. The other order would make it wait for its own round's record, up to ten minutes.
- **A release in an earlier round.** The withdrawal has no effect, because banks may already prove for that holdout. Once the holdout has left the queue, the ledger cannot tell that it has scored, so the command
  finds the last header that lists it.
- **Several curators.** If any curator could withdraw any holdout, one could keep all others from scoring. A queued holdout is therefore protected while its announcer is appointed. An unannounced digest is secret,
  so whoever withdraws it has the state directory, and it is barred for every key.
- **No quorum, or rules version 3.** The command stores the withdrawal locally first. The curator queues each completed withdrawal, and sends it until a header lists it.

## Damaged files

Every file that a withdrawal reads or writes is now empty, and states its fact by its path. `history/names/DIGEST/FILE_NAME` maps names to digests. Reading the database instead was rejected, because a running curator locks it.
If a state directory of release 0.4 lacks that entry and the fingerprint is damaged, the command writes a marker by file name, and reports that the withdrawal is unconfirmed.

## Tests

`curator::withdrawals` has nine tests of the commands. Eight were run against the earlier curator and failed: three because it announced or released the holdout, one with the checksum error, and four because no record had a withdrawal.
The ledger's `withdrawal` tests cover each rule, and a simulation checks that a validator which adopts a state decides the same record. The random campaigns have no curator.
The tests of the waiting command and of the full queue now run under rules version 3, where that behaviour remains.

**What remains.** A withdrawal after the last export is lost with its chain, and one under rules version 3 with both directories.
