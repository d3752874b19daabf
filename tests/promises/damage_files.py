"""Damages the data directories of running validators, to check that they repair them.

Usage: python3 damage_files.py SEED DATA_DIRECTORY...

Once the logs have data, it damages each directory every 10 s, eight times, and prints each step.
"""

import random
import sys
import time
from pathlib import Path

STEPS = ("flip", "zero", "benchmarks", "flip", "truncate", "watermark", "zero", "flip")
INTERVAL_SECONDS = 10
START_TIMEOUT_SECONDS = 120


def wait_for_log(directory: Path) -> None:
    end_time = time.monotonic() + START_TIMEOUT_SECONDS
    while not any(len(path.read_bytes().rstrip(b"\0")) > 1000 for path in directory.glob("log/*")):
        if time.monotonic() > end_time:
            sys.exit(f"{directory}/log has no data after {START_TIMEOUT_SECONDS} s")
        time.sleep(1)


def damage_directory(directory: Path, step: str, generator: random.Random) -> None:
    segment = max((directory / "log").iterdir())
    content = segment.read_bytes().rstrip(b"\0")
    with segment.open("r+b") as file:
        match step:
            case "flip":
                for offset in generator.sample(range(len(content)), 20):
                    file.seek(offset)
                    file.write(bytes([content[offset] ^ 1]))
            case "zero":
                file.seek(generator.randrange(len(content) // 2))
                file.write(bytes(len(content) // 4))
            case "truncate":
                file.truncate(len(content) // 2)
            case "watermark":
                (directory / "watermark").unlink()
            case "benchmarks":
                for path in filter(Path.is_file, (directory / "benchmarks").iterdir()):
                    path.unlink()
    print(f"{time.time():.1f} {directory}: {step}, log length {len(content)}", flush=True)


if __name__ == "__main__":
    seeded_generator = random.Random(int(sys.argv[1]))
    for argument in sys.argv[2:]:
        wait_for_log(Path(argument))
    for step_name in STEPS:
        time.sleep(INTERVAL_SECONDS)
        for argument in sys.argv[2:]:
            damage_directory(Path(argument), step_name, seeded_generator)
