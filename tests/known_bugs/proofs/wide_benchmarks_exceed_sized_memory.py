"""A validator that has used several small benchmarks of 1,024 columns exceeds the memory that the sizing
formula requires. The control has the same number of cells in 32 columns.
"""

import re
from pathlib import Path

import numpy as np
from generated_files import Benchmark, Column
from harness import Consortium, run_scenario_script, wait_until

CELL_COUNT, BENCHMARK_COUNT, ROUND_SECONDS = 1024 * 1000, 5, 8


def read_status_mib(process_id, field):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) // 1024


def run_scenario(consortium: Consortium, is_control: bool) -> tuple[bool, str]:
    feature_count = 32 if is_control else 1024
    row_count, schedule = CELL_COUNT // feature_count, ""
    generator = np.random.default_rng(1)
    names = [f"public-{index}.zkb" for index in range(BENCHMARK_COUNT)]
    for index, name in enumerate(names):
        codes = generator.integers(0, 16384, (row_count, feature_count), dtype=np.uint16)
        labels = (generator.random(row_count) < 0.3).astype(np.uint8)
        Benchmark([Column("numeric")] * feature_count, codes, labels).write_file(consortium.directory / name)
        schedule += f'[[benchmarks]]\nfirst_round = {1 + 2 * index}\nevaluation = "public"\nfile = "{name}"\n'
    consortium.validator_settings = f"benchmarks = {names}\n"
    consortium.thread_count = 2
    consortium.create_genesis(1, 1, ROUND_SECONDS, tables=schedule, start_delay_seconds=0)
    consortium.start_validator(0)
    consortium.wait_until_reported(2 * BENCHMARK_COUNT - 1, 0, 110)
    metrics = wait_until("the validator serves its metrics", lambda: consortium.fetch_metrics(0), 10)
    (required,) = (
        value for name, value in metrics.items() if name.startswith("resource_required") and "memory" in name
    )
    process_id = consortium.processes["validator-0"].pid
    resident_mib, peak_mib = (read_status_mib(process_id, field) for field in ("RssAnon", "VmHWM"))
    summary = (
        f"after {BENCHMARK_COUNT} benchmarks of {row_count} x {feature_count} and no submission, the validator holds "
        f"{resident_mib} MiB (peak {peak_mib} MiB), and its sizing requires {required:.0f} MiB"
    )
    return resident_mib > required, summary


run_scenario_script(run_scenario)
