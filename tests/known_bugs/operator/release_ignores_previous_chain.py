"""After `genesis restore`, `benchmark release` accepts rows of the previous chain's benchmarks.

Usage: BASE_PORT=N python3 release_ignores_previous_chain.py ZKPOT_BINARY [--control]

The previous chain has released a scheduled holdout. The restored one schedules the same rows under a new
salt, and the curator has lost its state directory. With --control it keeps that directory.
"""

import shutil
import time

from consortium import PUBLIC_SCHEDULE, HarnessError, format_time, run_script


def create_holdout(consortium, name, curator_key):
    """Returns the schedule entry of a holdout with the rows of `rows.csv`."""
    report = consortium.run_command(f"benchmark create rows.csv --schema-from public.zkb --holdout --output {name}")
    return (
        f'[[benchmarks]]\nfirst_round = 3\nevaluation = "holdout"\ncutoff_round = 1\n'
        f'curator = "{curator_key}"\ndigest = "{report["digest"]}"\n'
    )


def run_scenario(consortium, is_control):
    directory, curator_key = consortium.directory, consortium.create_client("curator")
    consortium.write_rows("public.csv", 0)
    consortium.write_rows("rows.csv", 1, 1000)
    consortium.run_command("benchmark create public.csv --label-column label --output public.zkb")
    first_entry, second_entry = (create_holdout(consortium, name, curator_key) for name in ("first", "second"))
    (directory / "public.zkb").unlink()
    consortium.create_genesis(validator_count=1, bank_count=1, schedule=PUBLIC_SCHEDULE + first_entry)
    consortium.launch_validators([0])
    consortium.run_command("benchmark release first --config curator.toml --wait")
    consortium.wait_until_reported(3)
    consortium.run_command("ledger export --config auditor.toml --output export")
    consortium.stop_process("v0")
    consortium.write_file("change.toml", second_entry)
    consortium.run_command(
        f"genesis restore --config auditor.toml --export export --change change.toml --output restored.zkc "
        f"--start-time {format_time(int(time.time()) + 3)}"
    )
    (directory / "restored.zkc").rename(directory / "genesis.zkc")
    shutil.rmtree(directory / "v0")
    if not is_control:
        shutil.rmtree(directory / "curator-state")
    consortium.start_validator(0)
    consortium.wait_until_ready([0])
    status, report = consortium.try_command("benchmark release second --config curator.toml --wait")
    if status != 0 and is_control and "banks know this holdout" not in str(report):
        raise HarnessError(report)
    return status == 0, f"the second release exited with {status}: {report}"


if __name__ == "__main__":
    run_script(run_scenario, 20400)
