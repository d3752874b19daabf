#!/usr/bin/env python3
"""Checks the output of stop_at_write.py, and prints the faults for `zkpot-bench check --faults`.

Peers could repair a lost file before the final audit, so each disk is checked before its restart.
"""

import argparse
import json
import sys
from collections import Counter
from itertools import pairwise
from pathlib import Path

# A validator that was not stopped at a write lost power at most this long before its restart.
MAX_OUTAGE_US = 4_000_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("event_paths", type=Path, nargs="+", help="one per validator, in order")
    counts: Counter[str] = Counter()
    manifest_hashes: dict[str, str] = {}
    faults = []
    for index, path in enumerate(parser.parse_args().event_paths):
        for previous, event in pairwise(map(json.loads, path.read_text().splitlines())):
            if "step" in event:
                continue
            counts[previous.get("step", "elsewhere")] += 1
            counts["temporary files"] += event["temporary_file_count"]
            for period in range(event["pruned_round"]):
                if period not in event["packs"] or str(period) not in event["manifest_hashes"]:
                    sys.exit(f"validator {index} has pruned period {period}, and lacks a file")
            for period, manifest_hash in event["manifest_hashes"].items():
                if manifest_hashes.setdefault(period, manifest_hash) != manifest_hash:
                    sys.exit(f"validator {index} has another manifest of period {period}")
            end_us = event["time_us"]
            start_us = min(
                end_us - MAX_OUTAGE_US, previous["time_us"] if "step" in previous else end_us
            )
            time_range = {"start_us": start_us, "end_us": end_us}
            faults.append({"effect": "stopped", "validators": [index], "time": time_range})
    print(f"{len(faults)} power losses: {dict(counts)}", file=sys.stderr)
    print(json.dumps(faults))


if __name__ == "__main__":
    main()
