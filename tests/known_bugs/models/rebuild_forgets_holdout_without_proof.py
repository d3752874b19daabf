"""A rebuild of every validator, one at a time, loses a released holdout that no proof is about.

A curator with a new state directory then accepts its rows again, although banks could download them.
Usage: SCRIPT ZKPOT [--control]. The control restarts the validators on their data. Environment: BASE_PORT.
"""

import shutil

from consortium import HarnessError, run_script, wait_until

# An empty validator replays a shorter ledger, and then fetches every benchmark.
MIN_REBUILD_ROUND = 17


def is_exported(consortium, digest, output_directory):
    consortium.run_command(f"ledger export --config b0.toml --output {output_directory}")
    return (consortium.directory / output_directory / f"benchmark-{digest}.zkb").exists()


def release_scheduled_holdout(consortium):
    """Returns the digest of a holdout that has one round, in which no bank submits."""
    consortium.write_rows("holdout.csv", 1)
    report = consortium.run_command(
        "benchmark create holdout.csv --schema-from public.zkb --holdout --output holdout.zkb"
    )
    consortium.wait_until_reported(1)
    cutoff_round = consortium.get_open_round() + 5
    consortium.submit_change(
        [],
        [0, 1, 2],
        tables=(
            f'[[benchmarks]]\nfirst_round = {cutoff_round + 3}\nevaluation = "holdout"\ncutoff_round = {cutoff_round}\n'
            f'curator = "{consortium.public_keys["curator"]}"\nfile = "holdout.zkb"\n'
            f'[[benchmarks]]\nfirst_round = {cutoff_round + 4}\nevaluation = "public"\nfile = "public.zkb"'
        ),
    )
    consortium.run_command("benchmark release holdout.zkb --config curator.toml --wait")
    consortium.wait_until_reported(max(MIN_REBUILD_ROUND, cutoff_round + 6))
    return report["digest"]


def wait_for_backfill(consortium, index):
    round_number = consortium.get_open_round()

    def has_backfilled():
        metrics = consortium.fetch_metrics(index)
        return metrics.get("first_stored_round") == 1 and metrics["backfilled_round"] >= round_number

    wait_until("the backfill is complete", has_backfilled)


def run_scenario(consortium, is_control):
    consortium.create_genesis(round_seconds=1, has_curator=True)
    consortium.launch_validators(range(4))
    digest = release_scheduled_holdout(consortium)
    if not is_exported(consortium, digest, "before"):
        raise HarnessError("a bank could not download the holdout")
    for index in range(4):
        consortium.stop_process(f"v{index}")
        if not is_control:
            shutil.rmtree(consortium.directory / f"v{index}")
        consortium.start_validator(index)
        consortium.wait_until_ready([index])
        wait_for_backfill(consortium, index)
    is_stored = is_exported(consortium, digest, "after")
    return not is_stored, f"the validators {'store' if is_stored else 'have lost'} holdout {digest}"


run_script(run_scenario, 22000)
