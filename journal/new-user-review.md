# New-user review

A model that had written none of the code followed the README and each role's page, with the card data, and ran the commands as a
script would. Times are from a shared 32-core host at a load average of 25 to 50, so they show large gaps only.

## What failed, and the fix

| Step | What happened | Fix |
| --- | --- | --- |
| `submit --model`, rounds of 1 s | 1 of 48 was `late`. A proof of 1.5 s failed too: the second proof was again for the round that was open when it began. | See below. Afterwards 48 of 48 and the slow proof were saved. |
| `explorer` | Every user of the machine could read the members-only ledger; the manual only said so. | A random token in the URL. |
| Ctrl-C while `devnet` wrote its files | Each later run failed with "validator.key already exists". | The signal handlers are installed first, so the creation completes. |
| `devnet --json` | No line started with `ready`. | Standard error has that line; standard output stays JSON. |
| Another bank's submission file | A bare `error`, without `outcome` or a code. | `refused` with `invalid_signature`, as the manual said. |
| `--output` in a missing directory | It failed after the training, naming a temporary file. | The directories are created first. |
| `verify`, `audit` of two proofs | 1.1 s and 1.2 s: one thread built the verifier's table. | A parallel warm-up: 0.2 s each, and 0.7 s on two threads (single runs). |
| `ledger export`, 5,000 empty rounds | 5.9 to 9.3 s, in two sequential `fsync` calls per round. | 16 concurrent writes: 4.0 to 4.2 s (three alternating runs). |
| The README's `ledger show --wait` | It shows the next round, which is empty, if the deadline passes between two commands. | The README names the round. |
| The operator's `status` | It needs a client configuration, and the page gave none; `validator.toml` is refused. | `deploy/status.toml`. |
| The first submission of a new consortium | `benchmark_unavailable`, while `status` said healthy. The upload was an aside on the page. | A numbered step, and the error names the remedy. |
| Upgrading | `cp` over the running binary fails with "Text file busy". | The page uses `install`. |
| `demo --holdout --rows 1` | It failed after 20 s. | It is refused at once. |
| A benchmark or ONNX file given as the model | "exceeds the limit of 1048576 bytes", or no remedy. | The error names the commands that write a model. |

## Choosing the round

A proof names its round, and the client does not know its proving time in advance.

| Option | Result |
| --- | --- |
| Prove for the open round, and once more if it closed (before) | Fails if the deadline passes during the send, or if a proof takes longer than a round. |
| Always skip a round that is nearly over | Not built: the bank would lose a reward that it could still have earned. |
| Try the open round; after a miss, aim 1.5 proving times ahead and wait for that round; prove again after `late` (chosen) | A refusal means that the submission is in no record, so nothing is duplicated. An `unknown` outcome is never retried in another round. |

`prove` cannot retry, because another command sends its file. It therefore leaves a margin of one second.

## What worked as written

- The release archive, and `cargo install --git` with and without the flag: the demo with 20 banks and 7 validators passed from each.
- The demo with 1, 2 and 4 validators, 1, 2 and 100 rows, two rounds, `--holdout` and `--json`. SIGINT and SIGTERM left no process or
  temporary directory.
- A configuration change, a holdout round, an export with its offline audit, statements and payouts.
- Four validators and a client on five machines: the key ceremony, the members-only API with the `curl` pin, health and metrics,
  `status` during a stall, an empty data directory, a deleted index, and restarts one at a time with no missed round. The machines
  ran no systemd. `systemd-analyze verify` accepted the unit, and its `ExecStart` ran as the `zkpot` account, so the unit's sandbox
  options and file descriptor limit are untested. The restarts reinstalled the same release.

| Command | Small input | Large input |
| --- | --- | --- |
| `benchmark create` | 0.3 s, 50,000 rows | 2.5 s, 1,000,000 rows |
| `model train --hidden 32,16` | 3.1 s, 120,000 rows | 4.4 s, 1,000,000 rows |
| `submit --model` | 0.2 s, 50,000 rows, 16 units | 3.0 s, 1,000,000 rows, 32,16 units, 8 threads |
| `ledger payouts` | 0.04 s, 43 rounds | 1.1 s, 10,864 empty rounds |
| `audit` | 0.2 s, 2 proofs | 2.0 s, 10,862 empty rounds |

## Left as it is

- SIGKILL leaves the demo's temporary directory, though no process.
- After SIGKILL during its creation, a devnet's directory must be deleted. It holds keys, so `devnet` does not overwrite it.
- `cargo install --git` needs the flag: curve25519-dalek takes its backend only from `--cfg`, which a manifest cannot set.
- A wrong column order in a single ONNX input tensor cannot be detected: the file has no names.

A missing benchmark in `status`, SIGHUP and a mismatched `api_url` were on this list too. The
[second safety review](safety-review.md#second-review-defaults-and-warnings) fixed them.
