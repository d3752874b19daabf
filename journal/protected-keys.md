# Passphrases, tokens and proxies

## Problem

Keys and models were plain files, and clients needed a direct route to 31 validators. A bank's security review accepts neither.
The fix must not cost a round: scrypt takes a second by design, and the agent reads its key and model every second.

## Encryption

age with a passphrase is a layer around the file's bytes, so it is independent of the formats inside, and the `age` command can
recover a file without zkpot. The cost is 82 more packages in the lock file, many for the crate's translated messages.

- The crate chooses the work factor by timing the machine, and accepts 16 times more. A file written on an idle machine could then be
  refused on a loaded one, and a fast machine would accept many GiB. We write 2^18 as the Go implementation does, and accept 2^20.
- `key show` on an encrypted key took 0.96 to 1.02 s and 263 MiB in five runs, on a loaded AMD EPYC machine.
- The crate's header parser starts again for every line, so we first parse at most 4 KiB.
- The file key is cached by passphrase and scrypt stanza. Failures are cached too: otherwise a file with the wrong passphrase
  would make the agent run scrypt continuously.
- The agent reads in a blocking task and waits 100 ms for it. Without the wait, a model that is replaced just before a round opens
  would be submitted after the old one, not in its place.

The state directory keeps a copy of each registered model, which a holdout round reads just before the proof.

| Option | Why not |
| --- | --- |
| Copy the ciphertext | After a restart, each copy needs its own derivation, in the round that needs it. A changed passphrase is noticed only then. |
| Encrypt to the bank's key | A rotated key keeps its registration, but would lose the copy. A plain key would expose an encrypted model. |
| One age identity under the passphrase (chosen) | |

The identity costs one derivation at the start, fails there if the passphrase is stale, and encrypts older plain copies cheaply.
It is an X25519 identity, because Debian's age 1.1 cannot read the post-quantum type. Its public key is never stored.

## Tokens

Validators know members by their TLS keys. Delegating to a short-lived software key would save one signature per connection, but
needs a new certificate type on every validator. The token signs the handshake instead, and validators are unchanged.

`Signer` cannot fail, and the consensus code and the simulator depend on that. A token that fails yields an invalid signature and
records the cause, which callers check before they store anything. Forgetting the check gives a refusal, never a wrong result.

A test that removed SoftHSM2's token directory and restored it never recovered: the module forgets the token until `C_Finalize`,
which is unsafe while any other code in the process uses it. We open a new session instead, and the test deletes and imports the key.

We parse the URI in 30 lines. `pkcs11-uri` brings a second PKCS #11 binding, and `pk11-uri-parser` does not decode values and
quotes the URI, which may hold the PIN, in its errors.

## Proxies

hyper-util's matcher supplies `NO_PROXY` and Basic authentication. Its tunnel reports every status but 407 as "unsuccessful", so we
send CONNECT with hyper and keep the status. The environment never applies to loopback, as in Go, so a devnet works anywhere.

Two leaks were closed before they shipped: a TOML error quotes its line, and a password with an unescaped `/` or `#` parses as the
host, which errors print. A first version did not name a proxy that accepts and stays silent, because `submit` gives up before the
tunnel's timeout. The client now adds the proxy to that outcome too.
