"""Releases a scheduled holdout on a consortium of one validator."""

import time

import pandas as pd
from consortium import PUBLIC_SCHEDULE, HarnessError, format_time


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
    consortium.write_file(
        "genesis.toml",
        f"start_time = {format_time(int(time.time()) + 1)}\nround_seconds = 1\n"
        f"validators = [{consortium.create_validator(0)}]\n{PUBLIC_SCHEDULE}"
        f'[[benchmarks]]\nfirst_round = 1000\nevaluation = "holdout"\ncutoff_round = 2\n'
        f'curator = "{consortium.create_client("curator")}"\ndigest = "{digest}"\n'
        f'[[banks]]\nname = "bank"\npublic_key = "{consortium.create_client("bank")}"',
    )
    consortium.run_command("genesis create genesis.toml --output genesis.zkc")
    consortium.launch_validators([0])
    consortium.wait_until_reported(2)
    status, report = consortium.try_command("benchmark release holdout.zkb --config curator.toml --wait")
    if status != 0 and "banks know" not in str(report):
        raise HarnessError(f"the release exited with {status}: {report}")
    return report["error"] if status else None
