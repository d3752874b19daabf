"""Prints a workload with 30 short rounds and random, overlapping faults around each deadline.

Usage: python3 scripts/generate_random_faults.py MODE SEED > workload.toml

`crashes` and `byzantine` fail at most 10 validators at a time, and only the latter makes some of
them Byzantine. `outages` fails up to 21 at a time, so on-time submissions can be refused.
"""

import argparse
import random
from collections.abc import Iterator

ROUND_COUNT = 30
VALIDATOR_COUNT = 31
FAULT_LIMIT = 10
# One group of validators fails in four rounds, and recovers in the fifth.
GROUP_ROUND_COUNT = 5
LINK_KINDS = ["partition", "cut_inbound", "cut_outbound"]
KINDS = {
    "crashes": ["kill", "pause", "wipe", "rollback", *LINK_KINDS, "pause"],
    "byzantine": ["kill", "pause", "wipe", "rollback", *LINK_KINDS, "byzantine"],
    "outages": ["kill", "pause", *LINK_KINDS],
}
SETTINGS = f"""\
validators = {VALIDATOR_COUNT}
banks = 60
rounds = {ROUND_COUNT}
round_seconds = 4
benchmark_rows = 1024
feature_count = 30
gateway_zipf = 1.3
models = [{{ hidden = [16], share = 0.6 }}, {{ hidden = [], share = 0.4 }}]
arrivals = [{{ share = 0.95, from = -3.9, to = 0.0 }}, {{ share = 0.05, from = 0.0, to = 0.5 }}]
traffic = [
  {{ kind = "read", count = 60, from = -3.9, to = 0.5 }},
  {{ kind = "duplicate", count = 10, from = -2.0, to = 1.5 }},
  {{ kind = "single_validator", count = 10, from = -2.0, to = 0.3 }},
  {{ kind = "inflated_score", count = 2, from = -2.0, to = 0.0 }},
]"""


def draw_targets(mode: str, rng: random.Random) -> Iterator[tuple[int, list[int]]]:
    """Yields the round and the validators of each fault."""
    validators = range(VALIDATOR_COUNT)
    group: list[int] = []
    for round_number in range(1, ROUND_COUNT + 1):
        if mode == "outages":
            sizes = [3, 6, 10, 11, 16, 21]
            fault_count = rng.choice([1, 1, 2])
            targets = [rng.sample(validators, rng.choice(sizes)) for _ in range(fault_count)]
        elif round_number % GROUP_ROUND_COUNT == 0:
            targets = []
        else:
            if round_number % GROUP_ROUND_COUNT == 1:
                group = rng.sample(validators, FAULT_LIMIT)
            members = group.copy()
            rng.shuffle(members)
            targets = [members[:4], members[4:7], members[7:]]
        yield from ((round_number, sorted(indexes)) for indexes in targets)


def print_workload(mode: str, seed: int) -> None:
    """Prints the workload file for `mode` and `seed`."""
    rng = random.Random(seed)
    is_outage = mode == "outages"
    print(f'name = "random-{mode}"\nseed = {seed}\n{SETTINGS}')
    print("round_trip_ms = 30\nloss_percent = 2" if is_outage else "round_trip_ms = 20")
    print("faults = [")
    for round_number, targets in draw_targets(mode, rng):
        # Anywhere in the burst, about 1 s before the deadline, or during finalization.
        windows = [(-3.0, 0.0), (-1.2, -0.8), (0.0, 0.12), (0.0, 0.12)]
        start = rng.choice([rng.uniform(*window) for window in windows])
        duration = rng.choice([0.05, 0.4, 0.9, 2.5 if is_outage else 1.5])
        print(
            f'  {{ kind = "{rng.choice(KINDS[mode])}", round = {round_number}, '
            f"at = {start:.3f}, duration = {duration}, select = {targets} }},"
        )
    print("]")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=KINDS)
    parser.add_argument("seed", type=int)
    arguments = parser.parse_args()
    print_workload(arguments.mode, arguments.seed)
