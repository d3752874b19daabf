# The limit on a round's ids omitted registrars

**Found by** an independent, model-run test of recovery. 160 registrars sent 8 edits each in a ledger with one bank. After two restarts, no round became final.

**Cause.** A validator rejects a peer's id set above a limit, which counted two kinds for each bank and one for each validator. Rule A8 also admits transactions of registrars, operators, curators, auditors and recovery keys, and a third kind of each bank.

**Fix.** `Configuration::count_sender_limits` counts every key of the configuration, and each bank's two other kinds. The limits of id sets, of their differences and of recovery answers all derive from it.

The clients also estimate a record's length from the number of banks. Those estimates only select a hedge delay, a page size or a concurrency, and reject nothing, so they are unchanged.

**Test.** `zkpot-consensus/tests/scenarios/registrars.rs`.

**Cost.** No version. The bound on what a faulty peer can make a validator hold grows by half, or doubles if every bank has a recovery key, within the same message lengths. A validator of release 0.5.0 still rejects the larger sets.
A bulk message holds 2.09 million ids, which 65,536 banks reach only if every key, with the recovery keys, sends its full limit of every kind.
