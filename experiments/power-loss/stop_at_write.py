#!/usr/bin/env python3
"""Runs a validator's host, and stops it at one write of the packing, where a power loss can hit it.

It prints JSON lines: the files that the last power loss has left, and the write that it stopped at.
"""

import argparse
import ctypes
import json
import os
import re
import signal
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

IN_MODIFY, IN_MOVED_TO, IN_DELETE = 0x2, 0x80, 0x200
EVENT_HEADER = struct.Struct("iIII")
# The file has one slot of 16 bytes, followed by the last pruned round.
PRUNED_ROUND = struct.Struct("<16xQ")
# The inotify event and the file name of each step.
STEPS = {
    "file-written": (IN_MODIFY, r"\.tmp-.*"),
    "pack-renamed": (IN_MOVED_TO, r"\d+\.pack"),
    "shard-renamed": (IN_MOVED_TO, r"\d+\.shard-.*"),
    "boundary-renamed": (IN_MOVED_TO, "pruning"),
    "holdout-deleted": (IN_DELETE, "[0-9a-f]{64}"),
}


def print_event(**fields: object) -> None:
    print(json.dumps({"time_us": time.time_ns() // 1000, **fields}), flush=True)


def print_stored_files(packs: Path) -> None:
    pruning = packs / "pruning"
    print_event(
        pruned_round=PRUNED_ROUND.unpack_from(pruning.read_bytes())[0] if pruning.exists() else 0,
        packs=sorted(int(path.stem) for path in packs.glob("[0-9]*.pack")),
        manifest_hashes={
            int(path.stem): path.read_bytes()[-32:].hex() for path in packs.glob("[0-9]*.shard-*")
        },
        temporary_file_count=len(list(packs.glob(".tmp-*"))),
    )


def iterate_file_events(directories: list[Path]) -> Iterator[tuple[int, str]]:
    """Yields the mask and the file name of each inotify event in `directories`."""
    libc = ctypes.CDLL(None, use_errno=True)
    descriptor = libc.inotify_init()
    for path in directories:
        if libc.inotify_add_watch(descriptor, bytes(path), IN_MODIFY | IN_MOVED_TO | IN_DELETE) < 0:
            raise OSError(ctypes.get_errno(), f"cannot watch {path}")
    while buffer := os.read(descriptor, 1 << 16):
        while buffer:
            _, mask, _, name_length = EVENT_HEADER.unpack_from(buffer)
            end = EVENT_HEADER.size + name_length
            yield mask, buffer[EVENT_HEADER.size : end].rstrip(b"\0").decode()
            buffer = buffer[end:]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--step", choices=STEPS, help="by default, the command is never stopped")
    parser.add_argument("--delay-seconds", type=float, default=4, help="ignores earlier writes")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()

    print_stored_files(arguments.data_directory / "packs")
    process = subprocess.Popen(arguments.command, stdout=sys.stderr)
    if arguments.step:
        time.sleep(arguments.delay_seconds)
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children")
        # The host starts a watchdog first.
        _, validator_id = map(int, children.read_text().split())
        expected_mask, pattern = STEPS[arguments.step]
        directories = [arguments.data_directory / name for name in ("packs", "benchmarks")]
        for mask, name in iterate_file_events(directories):
            if mask & expected_mask and re.fullmatch(pattern, name):
                os.kill(validator_id, signal.SIGSTOP)
                print_event(step=arguments.step, file=name)
                break
    process.wait()


if __name__ == "__main__":
    main()
