# A trial of stolen keys

The question was whether each kind of stolen key can do more than [the security model](../docs/security.md#stolen-keys) says, and whether its remedy works. The trial's author had not written the rules or the commands.
It is a review within the project, and no outside audit.

It used only `zkpot`'s commands, on two devnets of four validators and eight banks with rounds of 3 s. `zkpot audit` passed on both afterwards.

## Findings

| Finding | Steps |
| --- | --- |
| 1. A signed freeze can be replayed. | An offline recovery key signs a freeze, which applies. The bank unfreezes its key. The auditor submits the same file, and the bank is frozen again. The request stays valid because the bank's key is unchanged. |
| 2. Any recovery key or registrar can block a proposal that names a new bank key. | It reads the key in the open proposal, and rotates its own bank to it, which needs no proof of possession. `change approve` then refuses, because the key occurs twice. |
| 3. The same claim turns the repair of a bank into its removal. | A registrar's thief replaces a bank's key. Another member claims the old key. `change undo-registrar` applies, and leaves that bank a former member. |
| 4. A registrar without a `group` can take a key out of one. | It removes the bank, and adds the key under a new name, with a new id and no balance. |

Findings 1 to 3 are [fixed](membership.md#faults-found-afterwards).

## What held

| Key | Refused | Allowed, as documented |
| --- | --- | --- |
| A bank's | replacing itself, setting a recovery key, freezing another bank, adding one, proposing | submitting; freezing itself |
| A frozen bank's | unfreezing itself; submitting from two rounds after the freeze | Its submissions in the round of the freeze, sent before it, and in the next one had no rank or reward. |
| A replaced bank's | submitting | A replayed request for its replacement changed nothing. |
| A recovery key | freezing another bank, signing for one, removing, adding; anything after the operators' repair | replacing both keys, and submitting as the bank, which stayed in its group |
| A registrar's | freezing, replacing or readmitting another's bank; a taken name; another group than its own; a bank over its limit; proposing | taking over and removing its banks. A readmitted bank kept its group. |
| A frozen or replaced registrar's | unfreezing a bank, in the next round and later; freezing one | `undo-registrar` restored every field of its three banks, and discarded the two added ones. The thief's keys were then refused. |
| An operator's | a fifth open proposal; retracting another's; a second approval had no effect | four open proposals. Once it was replaced, its approval no longer counted. |
| A validator's | approving, signing, proposing, retracting another operator's proposal | |
| Applied approvals | being submitted again | |

## The second trial

A second author, who had not written the rules or the commands either, repeated the trial as `tests/faults/members/check_stolen_keys.py`. Its validators serve only members, and it reads the rewards from the records.

| Scenario | Result |
| --- | --- |
| Findings 1 to 3 | Fixed: the replay is refused, and both claimed keys return to their banks. |
| A bank's key, a recovery key, an operator's and a validator's | As documented. A frozen key earned 0 in both rounds, could not freeze its successor, and lost its reads. A registrar's remedy won against a rotation of the same round. |
| **5. A registrar's thief keeps a bank after the repair.** | It sets only a bank's recovery key. The owner freezes everything, and `undo-registrar` proposes to restore that one field. While the proposal is open, the thief's recovery key replaces the bank's key. The repair then left that key in place, with no warning. |

The repair was a difference from the members at the time of the proposal, on the wrong guess that freezing the registrar stops its thief. It now freezes every bank whose recovery key has changed, and sets both its keys.
Until the repair applies, such a bank still earns for the thief. Suspending the recovery keys of a frozen registrar's banks would stop that, but also every honest bank's own remedy during those days.

## Not covered

- Most refusals came from the commands' own checks, before anything was sent. A thief would use another client. Those checks call the ledger's rules, but only the ledger's own tests send such transactions.
- It had no holdout, no payout, and no faulty validator.
