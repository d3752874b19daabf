"""Releases a scheduled holdout on a consortium of one validator."""

import pandas as pd
from harness import PUBLIC_SCHEDULE, HarnessError


def compute_lookup_recall(known_rows, rows):
    """Returns the fraction of `rows` that equal one of `known_rows`."""
    known = set(map(tuple, known_rows.values))
    return sum(tuple(row) in known for row in rows.values) / len(rows)


def release_holdout(consortium, public_tables, holdout_tables):
    """Returns the refusal or `None`. Each pair of tables has the negative and the positive rows."""
    for name, tables in [("public", public_tables), ("holdout", holdout_tables)]:
        rows = pd.concat(table.assign(label=label) for label, table in enumerate(tables))
        rows.to_csv(consortium.directory / f"{name}.csv", index=False)
    consortium.run_command("benchmark create public.csv --label-column label --output public.zkb")
    digest = consortium.run_command(
        "benchmark create holdout.csv --schema-from public.zkb --holdout --approve --output holdout.zkb"
    )["digest"]
    holdout_entry = (
        f'[[benchmarks]]\nfirst_round = 1000\nevaluation = "holdout"\ncutoff_round = 2\n'
        f'curator = "{consortium.create_client("curator")}"\ndigest = "{digest}"'
    )
    consortium.validator_settings = "verifier_threads = 1"
    consortium.create_genesis(1, 1, round_seconds=1, tables=PUBLIC_SCHEDULE + holdout_entry, start_delay_seconds=1)
    consortium.start_validators([0])
    consortium.run_command("benchmark release public.zkb --config operator-0.toml")
    consortium.wait_until_reported(2)
    status, report = consortium.try_command("benchmark release holdout.zkb --config curator.toml --wait")
    if status != 0 and "banks know" not in str(report):
        raise HarnessError(f"the release exited with {status}: {report}")
    return report["error"] if status else None
