# One subdirectory for each bank

**Problem.** All banks of a state directory had their transactions and models in the same three directories, and each read guessed the owner of a file. That gave three faults:

- After a bank was removed and added with a new key, its earlier submissions looked like another bank's, and the agent omitted their results.
- One bank's passphrase encrypted every bank's copies, so the others could no longer start.
- All banks waited for the same locks, and each listing read every bank's proofs.

An agent for thousands of banks needs each bank's state apart in any case.

## Options

| Name of the subdirectory | Why not |
| --- | --- |
| The key | A path is then a pure function of the header, but after a rotation the models are in several directories with several passphrases. |
| The path of the key file | Containers mount different keys at one path, and a rotation can change the path. |
| None for the first bank, the id for the others | It moves nothing in the usual case, but keeps two layouts for good. |
| **The bank's id** | Chosen. A commitment depends on it, and a rotation keeps it. |

The id has two gaps.

- **It is unknown** while the key is newer than the stored configurations. Such a key uses the state directory itself, and the migration moves its files once the id is known, so that needs no second mechanism.
  It stores no model, because it cannot compute a commitment. Calls that look for a stored model learn the id first.
- **It changes** when a bank is removed and added again, and nothing on the ledger links the two. `owner.zko` has the last key and the path of its file. A removed bank with the same key or path counts as an
  earlier id, whose transactions are listed too. That also works if the agent was stopped during the change, which remembering the old id in memory would not.
  Banks in containers that share a state directory and a key path can so inherit a removed bank's last results.

## Migration

A bank moves only its own files. Moving everybody's would be one pass instead of one for each bank, but would take the markers of unanswered submissions from banks that still run 0.4.2, and they would report `refused` wrongly.
Hard links were rejected, because the old link of a secret copy would be neither pruned nor encrypted.

- A transaction's owner is its sender. Files without a readable header are copied to every bank, because a marker beside a damaged file still makes an outcome unknown.
- A model's owner is the id under which its commitment equals its name. That is exact, and needs no transaction, which a restored chain lacks.
- A lone bank renames three directories, and leaves links. Paths that programs have stored, such as a `submission_file` with an unknown outcome, stay valid.

The tests merge the three banks' directories of releases 0.2, 0.3 and 0.4, one of them encrypted, and compare each migrated subdirectory with its original. Others start from each combination of moved and unmoved files.

## The lock of the configurations

With 12,000 members, agents that shared a directory missed the round after a change. Subdirectories do not help, because all banks share `configurations.zkt`. Each process decoded that file under its lock,
to see whether another had stored the change. It now compares the bytes first.

| 60 agents and 4 validators on 3 cores, 12,000 members, rounds of 8 s; the round after a change; one run each | Saved | Last receipt after the opening |
| --- | --- | --- |
| Before | 51 of 60 | 7.9 s |
| With subdirectories and the comparison | 60 of 60 | 2.8 s |

With 20 agents and rounds of 20 s, the random start delay hid the queue, and both versions saved every submission.
