"""Helpers for the scripts that test the curator."""

import os
import time


def add_input_file(consortium, name, seed, row_count=300):
    """Renames a complete CSV file into `incoming`, with a modification time older than 2 s."""
    directory = consortium.directory
    (directory / "incoming").mkdir(exist_ok=True)
    consortium.write_rows("staged.csv", seed, row_count)
    os.utime(directory / "staged.csv", (time.time() - 10,) * 2)
    (directory / "staged.csv").rename(directory / "incoming" / name)


def list_curator_events(consortium, event_name):
    return [event for event in consortium.read_events("curator") if event.get("event") == event_name]
