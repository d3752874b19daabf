"""At the uplink that the operator's guide recommends, pruned rounds can be neither audited nor exported.

600 banks submit proofs of 21 KB, as in the guide's first example. Once their rounds are pruned, the
validators restart with that example's `uplink_mbit_s = 16`; until then the default speeds up the
pruning. `--control` keeps the default retention, so that the same rounds are not pruned.
"""

import os
import signal
import time

from harness import AUDITOR, HarnessError, run_scenario_script, wait_until
from processor_harness import (
    FEATURE_COUNT,
    ROW_COUNT,
    create_hosted_banks,
    fetch_bank_ids,
    start_processor,
)

VALIDATOR_COUNT = 7
BANK_COUNT = 600
ROUND_COUNT = 10
ROUND_SECONDS = max(10, 64 // len(os.sched_getaffinity(0)))
UPLINK_MBIT_S = 16
AUDIT_TIMEOUT_SECONDS = 200


def create_ledger(consortium, is_pruned):
    consortium.create_public_benchmark(ROW_COUNT, FEATURE_COUNT, threshold=0)
    (consortium.directory / "model.zkm").unlink()
    # With this threshold the models earn nothing, which spares the second verification of 600 ties.
    options = "--hidden 128,128 --weight-bits 16 --epochs 1 --threshold 0.9999999 --output model.zkm"
    consortium.run_command(f"model train public.csv --benchmark public.zkb {options}")
    create_hosted_banks(consortium, BANK_COUNT)
    if is_pruned:
        consortium.validator_settings += "log_retention_seconds = 0\n"
    settings = f"period_round_count = {ROUND_COUNT}\nmax_verification_cost = 1024"
    consortium.create_genesis(VALIDATOR_COUNT, BANK_COUNT, ROUND_SECONDS, settings, start_delay_seconds=12)
    consortium.start_validators(range(VALIDATOR_COUNT))
    start_processor(consortium, len(os.sched_getaffinity(0)), f"--last-round {ROUND_COUNT}")
    consortium.sleep_until_open(ROUND_COUNT + 1)
    counts = [len(fetch_bank_ids(consortium, number)) for number in range(1, ROUND_COUNT + 1)]
    print(f"submissions by round: {counts}")
    if sum(counts) < 0.8 * BANK_COUNT * ROUND_COUNT:
        raise HarnessError(f"the machine is too slow for the proofs: {counts}")
    consortium.stop_process("agent", signal.SIGKILL)
    for index in range(VALIDATOR_COUNT if is_pruned else 0):
        wait_until(
            f"validator {index} has pruned round {ROUND_COUNT}",
            lambda index=index: consortium.fetch_metric(index, "pruned_round") >= ROUND_COUNT,
            90,
        )


def run_scenario(consortium, is_control):
    create_ledger(consortium, is_pruned=not is_control)
    for index in range(VALIDATOR_COUNT):
        consortium.stop_validator(index, signal.SIGTERM)
        consortium.configure_validator(index, f"uplink_mbit_s = {UPLINK_MBIT_S}")
        consortium.start_validators([index])
    consortium.command_timeout_seconds, start_time = AUDIT_TIMEOUT_SECONDS, time.time()
    arguments = f"audit {AUDITOR} --first-round 1 --last-round {ROUND_COUNT}"
    exit_status, report = consortium.try_command(arguments)
    print(report)
    summary = (
        f"the audit of {ROUND_COUNT} rounds of {BANK_COUNT} proofs at {UPLINK_MBIT_S} Mbit/s ended "
        f"after {time.time() - start_time:.0f} s with the result {report.get('result')}"
    )
    return exit_status != 0, summary


if __name__ == "__main__":
    run_scenario_script(run_scenario)
