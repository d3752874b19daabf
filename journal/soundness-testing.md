# How to test that the verifier rejects false statements

## Problem

The prototype's 15 tests all passed with `rho = xi = 1` and with the score, commitment and benchmark
left out of the transcript. They proved honest statements and changed bytes of honest proofs. A
changed byte changes every later challenge, so it is rejected whichever rules the verifier lacks.

## Options

| Option | What it can show | Result |
| --- | --- | --- |
| Change bytes of honest proofs | Every element is read and used | Kept, in `tests/rejection.rs`. It cannot detect a missing rule. |
| cargo-mutants | Every operator matters to some test | 841 mutants, 13 first survivors, none of which accepted a false proof |
| Test-only switches in the verifier that turn rules off | A forgery passes without its rule | Not built. It puts code that skips checks beside the real checks. |
| A cheating prover whose forgeries each break one rule | The rule is enforced | Chosen: 48 tests |
| Edit a temporary copy of the source, one rule at a time | Those tests can fail | Chosen: 30 edits, all detected |

A forgery is useful only if nothing else is wrong with it, and a rejection does not show that. Two
assertions do, without any hook in the verifier:

- A direct evaluation of the constraints, written from the specification, names the classes that a
  table breaks.
- The verifier combines its equations with the powers of `lambda`. The test knows the hidden
  messages, so it computes the opening's residual, and compares it with `lambda^k` times the error
  that it meant to leave in equation `k`.

For the hint, the control is stronger still: the test reads the process's secret `t`, picks two
changes that cancel under it, and the real verifier accepts a false score. The same proof, made by a
child process with its own secret, is rejected.

## Results

No forgery was accepted without the secret, and no secret was found outside the bank's files.

| First survivors | Cause | Now |
| --- | --- | --- |
| 3 in `beats_constant_classifier` | No test had a model one row better than "always positive", or rows of one class | killed |
| 2 in `apply_registrations` | No test checked when a cut-off's registrations leave the state | killed |
| 3 in `build_in_parallel`, 1 in `warm_up` | They change only when a table is built | 3 killed |
| 1 in `build_product_table` | Its only caller passes 1 as the low factor | killed |
| 3 in `split_limbs` | `\|` and `^` agree on disjoint bits | equivalent |

The killed ones were run again alone, after their tests were added; the full run was not repeated.

## What went wrong, and limits

- Mutation testing says little about soundness here. The prover calls the verifier's reduction and
  shares its constraints, and a stored proof pins both, so nearly any mutant fails for a reason that
  has nothing to do with a forgery. A rule that was never written has no mutant.
- The first encoder of false values put the excess in the top digit. For a logit that digit can be
  the prediction, so a weight of (p - 1) / 2 gave counts that are no integers. Values that are not
  small integers now go into digit 0.
- The privacy test failed on its first run, on the copy of the model that `model register` keeps in
  the bank's state directory. That copy is intended; the test now requires it to be owner-only.
- "A score solved against recorded challenges" has no direct test. The solution is a field element,
  and a count has 32 bits. The tests show instead that each field changes the first challenge.
- The hint design asks for `Key` to be used in constant time. It is computed in constant time, but
  then enters a variable-time sum with public scalars, whose time depends on the scalars alone. No
  test measures timing.
- The edits of `experiments/weakened-verifier/run.sh` match source text, so they go stale when that
  text changes. The script then stops and names the text. It rebuilds the crate 30 times, which is
  why it is not a CI check.
