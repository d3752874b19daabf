# A client with only the genesis accepts a receipt of retired keys (open)

**Found by** a model-run review of the clients. Release 0.3 listed it as a known issue.

**Symptom.** A quorum of keys that a change has retired signs a receipt for a later round. A client that has not learned of the change accepts it.

**Why no fix is possible.** The same genesis also starts a ledger without that change, in which the same keys sign the same bytes, and the receipt is genuine. A client that holds only the genesis and the receipt
must accept it there, and so accepts it here. A client that asks validators has the same problem if it reaches only the holders of the retired keys. Keys that evolve each round help only if their holders erase them,
which is the present advice to destroy retired keys. A checkpoint, or one correct validator's answer, makes the client reject the receipt.

**Test.** `a_chain_at_the_genesis_rejects_a_receipt_by_retired_keys` is expected to fail.
