# Ed25519 certificates or aggregated BLS

## Problem

Every validator checks one admission certificate per transaction, and the gateway checks 2 q single signatures. At 320
submissions a second the consensus thread used 0.23 to 0.34 of a core, most of it for certificates. An aggregated BLS
signature has a constant size and a constant cost to check.

## Options

`cargo run --release` in `experiments/bls-certificates` runs the signature work of one quorum phase with each scheme:
Ed25519 as the product uses it, and BLS12-381 from `blst` with signatures in G1. The BLS gateway is optimistic: it checks
only the aggregate, and the single votes only if that fails. The figures are medians of 200 phases on one thread of a
virtual Zen 5, as the range over three runs. BLS was not built into the protocol, so there is no end-to-end figure.

| Validators | Scheme | Sign, µs | Gateway, µs | Gateway with one invalid vote, µs | Check, µs | Bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 31 | Ed25519 | 22 to 24 | 654 to 699 | 556 to 725 | 390 to 410 | 1,386 |
| 31 | BLS | 179 to 189 | 1,308 to 1,411 | 27,634 to 28,283 | 1,274 to 1,371 | 52 |
| 100 | Ed25519 | 20 to 22 | 1,895 to 2,230 | 1,790 to 2,267 | 1,213 to 1,228 | 4,422 |
| 100 | BLS | 133 to 179 | 1,063 to 1,426 | 69,032 to 85,998 | 1,002 to 1,349 | 61 |

A validator signs twice and checks one certificate per transaction:

| Validators | Ed25519, ms | BLS, ms | Cores at 320 a second |
| --- | --- | --- | --- |
| 31 | 0.44 | 1.66 | 0.14 against 0.53 |
| 100 | 1.26 | 1.28 | equal |

## Choice

Ed25519. With 31 validators BLS costs 3.8 times the CPU, on validators that are already short of it
([scaling](scaling.md)). It only draws level at 100. It would save 1.3 KB of the 14 KB that a validator receives and
stores per transaction.

One invalid vote makes the optimistic gateway 20 to 80 times slower for that phase. Bisection and a list of offenders
would bound that, but Ed25519 needs neither. BLS would also need a second key per validator, proofs of possession, and a C library.
