# A client written from the manual

A model's own check, and no outside audit. The checker read the README, `docs/`, `deploy/`, `--help` and `/openapi.json`, but no source
code. It ran the binaries of 60eebd9 on loopback with TLS: four validators, later five, with rounds of 6 s.

## Can a third party write a client?

Yes, after one guess. `examples/minimal_client.py` is the result, and `.ci/checks/minimal-client.sh` runs it.

**The gap.** A certificate has one claim, but each validator gets another attempt, with its own key and token. No page said which
attempt id the votes sign. Two validators returned the same id, which was neither attempt's. Hashing three candidate layouts under 64
domains found it: domain 4 of the transaction id, the sender's key, 16 zero bytes and the nonce. `docs/encoding.md` now says so. Without
it, a client could only copy the id from answers that may be lies.

| Tried with a separate script | Result |
| --- | --- |
| The five test vectors | All match. That the attempt's boot id is the token's hash was a guess; it is now stated. |
| A registration encoded from the layouts, through `/v1/attempts` | A receipt. The same transaction after its round: an inclusion proof. |
| Record hash, finality signatures and Merkle paths of a three-entry holdout round | All verify, for a submission and two registrations. |
| An inclusion proof encoded from its JSON | The same bytes as the validator's Borsh response. |
| Both kinds of `ZKPOTADM` file, written from the layouts | `zkpot receipt explain` accepts them. The format version, 1, was not stated; it is now. |
| The `curl` command of `docs/api.md` | Works as written. |

Not tried: notices, the benchmark upload, forests, rules version 1, and lying validators.

## Decisions in the example

- It finds the header's end by the proof's length prefix and the sender's signature. Parsing the body would need each model family's
  shape, and that of forests was not specified yet.
- The first version only collected votes, which validators no longer send once a transaction is admitted. It now falls back to the goal
  `Receipt`, so it can be run again.
- It uses `cryptography`, because the pin needs the certificate's parsed key. OpenSSL does not implement ZIP 215, so the example may reject a
  faulty validator's unusual signature that `zkpot` accepts.
- It has about 230 lines against an aim of 150. The pin, the check of every signature and the tolerance of failed validators stayed.
- `zkpot devnet` has no TLS, so the check writes its own genesis.

## Following the manual as a new user

These worked: a genesis from a description, a curator and an agent up to a reward on a rolling holdout, changes that add a bank and a
validator and rotate a key, passphrases and their change, a SoftHSM2 key for approvals and TLS, Squid with Basic authentication, a
checkpoint and an audit. Almost all deliberate mistakes got an error that names the cause. No proxy error printed a password.

Corrected in the manual: the curator's directory must exist; `curator.toml` was never introduced; `change merge` keeps a wrong key's
approval, and only `inspect` and `submit` drop it; `sign` cannot write over its input; the PIN attributes follow `module-path` with `&`,
not `?`, and a PIN file must not be world-readable.

Faults of the product at that commit, which this check did not fix:

1. `genesis create` accepts `api_url = "https://host:port/v1"`. Clients then request `/v1/v1/gateway` and get `not_found`. If every
   validator has that URL, no client can submit the change that corrects it.
2. It accepts one address as a validator's `peer_address` and its `api_url`.
3. It accepts a bank's key as the curator's, although a curator must keep the rows from every bank.
4. The curator accepts a file of three rows. That holdout then decides every round's rewards until the next one.
5. `zkpot status` prints `Healthy` while a consortium with a curator has no benchmark, and `submit` fails with `no benchmark is scheduled`.
6. Submitting an applied change again in the next round prints `superseded by another change; propose it again`. It was superseded by
   itself, and that advice is wrong.
7. The error for a world-readable PIN file prints its cause twice.
8. The error for an unknown key in a client configuration lists `gateway`, which the manual does not have.
