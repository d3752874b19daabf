# Versioned rules

## Problem

Two faults of 0.1 could be fixed only by changing the state transition: a registration with sequence number `u64::MAX` could
never be replaced (A4), and a quorum could insert a registration after a holdout's release (A5). A second proof version, more
metrics and rolling holdouts needed room too. Nothing was versioned, so any such change would have split 31 validators into two
groups without a quorum during a rolling upgrade. The alternatives below were argued, not built.

## The version is a field of the configuration

A configuration already activates at a round, needs the operators' approvals, and is named by every signature. A rules version in
it inherits all three, and each round replays under its own rules with no further mechanism.

| Alternative | Why not |
| --- | --- |
| Validators signal their release, and a threshold activates | Validator keys alone could then change the rules, which is fault A3. Nothing would know whether the banks have upgraded. |
| An activation round compiled into the release | Every consortium has its own calendar. |

What validators report about themselves is unsigned, so it is checked by the `change` commands and is no ledger rule. They also
refuse more exceptions than the ledger tolerates faults.

A release must be able to *record* a version that it lacks, or it could only fail to decode and never say why. So the change that
raises the version has no edit of that version, and the version number is a field apart from the marker of the encoding. 0.2 applies
`set_rules_version = 3`, computes the right configuration hash, and stops at its first round. A later release has to keep that
possible: its new fields must have no encoding until they differ from their defaults. 0.1 has no such message; it stops following.

## Extending the encodings in place

| Option | Cost |
| --- | --- |
| `enum { V1(..), V2(..) }` around each type, with new file and wire versions | Every container (receipt, export, log item, peer message) needs two forms, and every field access a match. |
| A byte that version 1 never writes | Four hand-written Borsh implementations. No container changes. |

The second won. Configurations and record headers both have an `Option` near their start, whose tag is 0 or 1; the byte 2 before
it announces the trailing fields. Bodies get new tags. Each value still has one encoding, because the decoder refuses the long
form of something that the short form can express. JSON omits fields at their version 1 values. The format 1 fixture passed
without a change to it.

## One proof version per rules version

Admitting both looked kinder to a bank that has not upgraded. But a 0.1 client cannot decode the new configuration, so it could not
verify its receipt, and would report `unknown` for a submission that is paid. A refusal reaches it with an error code that it knows
and a message that says to upgrade. Commitments do not depend on the proof version, so registered models stay valid.

## The cut-off record's hash

A holdout submission signs the hash of its cut-off record. A quorum that rewrites that history must drop every honest submission,
which the receipts expose. The cut-off is at most round r − 2, so admission still depends on no later record.

- The hash is signed, not proved. The signature covers it anyway, and proofs can be made before it is known.
- A state that 0.1 stored lacks the hashes of past cut-offs, while a replayed one would have them. Requiring the hash there would
  make validators disagree, so it is required only if the cut-off round itself had version 2.
- A bank that starts from a checkpoint cannot verify an older cut-off record. So each record states the benchmark and the hash
  for the next two rounds. Rolling holdouts needed that anyway.

## The size limit

Verification time is linear in the proof's length, but that depends on the row count, which is secret when a bank registers. The
limit is therefore on committed digits per row: 1 for a linear model, 15 for one layer of 16, 98 for `64,32`.

The first plan converted `max_hidden_units` into a cost on activation. No conversion is faithful: three layers of one unit cost
more than one layer of 16, so it would either lock out a registered model or admit what the operators had excluded. The old limit
stays in force until operators replace it. The default of 256 admits every network that the old default did.

## Mistakes that are not ledger rules

Wildcard addresses, look-alike names and an operator key held by a server are refused when a genesis or change is written, for new
members only. As rules of version 2, they would have kept a consortium that has such a member from activating it.
