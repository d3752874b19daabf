# A change of all peer addresses stranded validators

**Found by** two independent, model-run tests, of the core and of the operator's tools.

**Symptom.** After one change gave all validators new ports, some stayed at round r permanently. Two of four stopped the ledger.

**Cause.** A validator that applied record r + 1 closed the old links, with their queued ballots. One that was still at r dialed only the old addresses, and a validator sends only on connections that it dialed.

**Fix.** Rule V4: a peer has a set of addresses, those of both open rounds and the former one. The dialer races their TLS handshakes, and sends `Hello` only on the winner, because a second `Hello` would replace the first connection.
A validator that was down for the whole change knows no new address at all; an [introduction](bug-later-validator-is-refused.md) gives it those.

**Why it is safe.** An address decides only where a key is looked for, and TLS proves the key. The exception is R11, whose challenge must go only to the newest address of a state's signer. That address still replaces those of the ledger, and a link to any other is closed.
For the same reason a peer cannot simply announce its own address: a retired key could then answer the challenge from anywhere.

**Cost.** The former entry is stored among the retired validators, in the same format.

**Test.** `every_validator_follows_a_change_of_all_addresses_even_one_that_was_down`.
