"""Helpers for the scripts that test the curator."""

import os
import time

FEATURE_COUNT = 6


def write_rows(consortium, name, seed, row_count=300, feature_count=FEATURE_COUNT):
    consortium.write_rows(name, row_count, feature_count, seed, threshold=1)


def create_curated_genesis(
    consortium, validator_count, round_seconds, schedule="", start_delay_seconds=3, feature_count=FEATURE_COUNT
):
    """Creates a genesis with a curator and two banks, and `bank.zkm`. No validator has `public.zkb` at first."""
    consortium.validator_settings = "verifier_threads = 1"
    report = consortium.create_public_benchmark(300, feature_count, threshold=1)
    write_rows(consortium, "training.csv", 100, feature_count=feature_count)
    consortium.run_command("model train training.csv --benchmark public.zkb --output bank.zkm")
    settings = f'schema_digest = "{report["schema_digest"]}"'
    tables = schedule + consortium.create_member("curators", "curator")
    consortium.create_genesis(validator_count, 2, round_seconds, settings, tables, start_delay_seconds)


def add_input_file(consortium, name, seed, row_count=300, feature_count=FEATURE_COUNT):
    """Renames a complete CSV file into `incoming`, with a modification time older than 2 s."""
    directory = consortium.directory
    (directory / "incoming").mkdir(exist_ok=True)
    write_rows(consortium, "staged.csv", seed, row_count, feature_count)
    os.utime(directory / "staged.csv", (time.time() - 10,) * 2)
    (directory / "staged.csv").rename(directory / "incoming" / name)
