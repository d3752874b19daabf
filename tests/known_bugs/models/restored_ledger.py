"""Helpers that back up a curator and restore a ledger, as docs/curator.md and docs/operator.md describe."""

import shutil
import signal
import time

from harness import format_time

CURATOR_DIRECTORIES = ["curator", "incoming"]


def back_up_curator(consortium):
    for name in CURATOR_DIRECTORIES:
        shutil.copytree(consortium.directory / name, consortium.directory / f"{name}-backup")


def restore_curator(consortium):
    for name in CURATOR_DIRECTORIES:
        shutil.rmtree(consortium.directory / name)
        (consortium.directory / f"{name}-backup").rename(consortium.directory / name)
    (consortium.directory / "curator.out").unlink()


def restore_ledger(consortium, export):
    """Stops all processes, and starts four empty validators on the genesis that continues `export`."""
    directory = consortium.directory
    for name in list(consortium.processes):
        consortium.stop_process(name, signal.SIGTERM)
    consortium.start_time = int(time.time()) + 2
    consortium.run_command(
        f"genesis restore --config auditor.toml --export export --output restored.zkc "
        f"--trusted-record {export['last_round']}:{export['record_hash']} --start-time {format_time(consortium.start_time)}"
    )
    (directory / "restored.zkc").rename(directory / "genesis.zkc")
    for index in range(4):
        consortium.delete_data(index)
        consortium.start_validator(index)
    consortium.wait_until_ready(range(4))


def list_exported_digests(consortium, name):
    return {path.stem.removeprefix("benchmark-") for path in (consortium.directory / name).glob("benchmark-*")}
