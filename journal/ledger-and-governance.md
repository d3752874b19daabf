# Holdout rounds and configuration changes

## Problem

A model fitted to a public benchmark scores 100% with a valid proof, so commitments must be final before the rows exist
publicly. The membership must also change while the ledger runs. Both features add things that a round admits, and both make
admission depend on earlier records. They were designed into the ledger before any consensus code existed. None of the choices
below was made for speed, and the alternatives were argued, not built.

## One admission path

Submissions, registrations and changes are three bodies of one `Transaction`. Consensus knows only "a header, and possibly a proof",
so receipts, sealing, recovery and the simulator serve all three. A separate path for each would have repeated the two-phase
argument three times.

All that decides admission to round r is a function of the records up to r − 2, which every signer of round r holds. So changes
and cut-offs take effect two rounds later.

## Holdout rows are not a transaction

The first plan admitted the release like a submission, with the rows as its payload. That fails for a release in the round of first
use, which is not in record r − 2, and it puts up to 268 MB through a path that is sized for 13 KB.

Instead the salt is part of the benchmark file, so the scheduled digest is the salted one, and the curator uploads the file. A
validator votes on a proof only once it holds the rows durably. An admission certificate therefore implies that a quorum holds
them, with no further message. The cost is that the ledger does not record when the rows were released.

## A change takes effect exactly two rounds later

The first design allowed "r + 2 or later". A far activation round would either block other changes or need a queue of pending
configurations, each approved by operators who are not yet in office. With a fixed delay there is at most one pending
configuration. A change is a list of edits and not a whole configuration, because 12,000 banks take about 1 MB.

Operators have their own keys, apart from the validators' signing keys, so that a compromised server cannot approve a change.

## Mistakes

- A holdout benchmark could at first be unscheduled after its release and scheduled again with a later cut-off. An entry can now be
  removed only before its cut-off round. Operators can still schedule the same rows under a new salt; no ledger rule can see that.
- Every key was at first checked for prime order, which costs a scalar multiplication per key on every load of a configuration.
  Only small-order keys let a stranger sign, so only those are refused.
- Validators at first dropped the sender's signature after admission. Anyone can make a proof that is bound to another bank's
  public key, so an auditor then had only the quorum's word for who sent an entry. The signature is now stored with the proof.
- A client did not compare a record's configuration hash with the committee that signed it, which let retired keys schedule a
  successor. [The proof review](proof-review.md) found that.
- Edits decoded to 28 times their encoded size. [The safety review](safety-review.md) found that.
