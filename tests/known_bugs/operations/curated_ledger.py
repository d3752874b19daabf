"""Creates a ledger with rolling holdouts, supplies its input files, and rebuilds its validators."""

import os
import signal
import time

from harness import wait_until

FEATURE_COUNT = 6


def create_curated_genesis(consortium, round_seconds, settings="", curator_names=("curator",)):
    """Creates public.zkb, model.zkm and a genesis with four validators and one bank."""
    consortium.validator_settings = 'api_access = "public"\nverifier_threads = 1\n'
    report = consortium.create_public_benchmark(1000, FEATURE_COUNT, threshold=1)
    settings = f'schema_digest = "{report["schema_digest"]}"\n{settings}'
    tables = "".join(consortium.create_member("curators", name) for name in curator_names)
    consortium.create_genesis(4, 1, round_seconds, settings, tables, start_delay_seconds=3)
    return report


def move_input_file(consortium, source_name, name, input_directory="incoming"):
    """Renames a complete file into `input_directory`, with a modification time older than 2 s."""
    directory = consortium.directory
    (directory / input_directory).mkdir(exist_ok=True)
    os.utime(directory / source_name, (time.time() - 10,) * 2)
    (directory / source_name).rename(directory / input_directory / name)


def add_input_file(consortium, name, seed):
    consortium.write_rows("staged.csv", 300, FEATURE_COUNT, seed, threshold=1)
    move_input_file(consortium, "staged.csv", name)


def find_event(consortium, kind, file_name, process_name="curator"):
    """Returns the first event of `kind` for the input file `file_name`, or `None`."""
    events = consortium.read_events(process_name, kind)
    return next((event for event in events if event["file_name"].endswith(file_name)), None)


def wait_for_event(consortium, kind, file_name):
    description = f"the curator reports {kind} for {file_name}"
    return wait_until(description, lambda: find_event(consortium, kind, file_name))


def count_holders(consortium, digest, indexes=range(4)):
    return sum(consortium.fetch_path(i, f"/v1/benchmarks/{digest}")[0] == 200 for i in indexes)


def rebuild_validator(consortium, index):
    """Starts validator `index` on an empty directory, and waits until its history is complete."""
    round_number = consortium.get_open_round() + 1
    consortium.stop_validator(index, signal.SIGTERM)
    consortium.delete_data(index)
    consortium.start_validators([index])

    def is_rebuilt():
        metrics = consortium.fetch_metrics(index)
        return (
            metrics.get("first_stored_round") == 1
            and metrics["backfilled_round"] >= metrics["reported_round"] >= round_number
            and metrics["history_incomplete_periods"] == 0
        )

    wait_until(f"validator {index} is rebuilt", is_rebuilt)
