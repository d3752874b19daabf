"""A pruned holdout stays unreadable once the temporary file of its last read is deleted.

A client reads a pruned holdout from validator 0, whose `benchmarks/` is then deleted. The control omits
the first read. The validator has its shard and all its peers in both cases.
"""

import shutil

from curated_ledger import add_input_file, create_curated_genesis, wait_for_event
from harness import HarnessError, run_scenario_script, wait_until


def run_scenario(consortium, is_control):
    create_curated_genesis(consortium, 1, "period_round_count = 2")
    for index in range(4):
        consortium.configure_validator(index, "log_retention_seconds = 0\nscrub_interval_seconds = 2")
    add_input_file(consortium, "monday.csv", 1)
    consortium.start_validators(range(4))
    consortium.start_agent(0)
    consortium.start_curator()
    digest = wait_for_event(consortium, "released", "monday.csv")["digest"]
    benchmark_directory = consortium.get_data_directory(0) / "benchmarks"
    wait_until("validator 0 stores the holdout", (benchmark_directory / digest).exists)
    expected = (benchmark_directory / digest).read_bytes()
    wait_until("the bank has a result", lambda: consortium.read_events("bank-0", "result"))
    add_input_file(consortium, "tuesday.csv", 2)
    wait_until("the first holdout is pruned", lambda: not (benchmark_directory / digest).exists())

    route = f"/v1/benchmarks/{digest}"
    if consortium.fetch_path(1 if is_control else 0, route) != (200, expected):
        raise HarnessError("the first read of the pruned holdout has failed")
    shutil.rmtree(benchmark_directory, ignore_errors=True)
    responses = []
    for _ in range(3):
        scrub_count = consortium.fetch_metric(0, "scrubs_total") + 2
        wait_until(
            "two scrubs are complete", lambda count=scrub_count: consortium.fetch_metric(0, "scrubs_total") >= count
        )
        responses.append(consortium.fetch_path(0, route))
    statuses = [status for status, _ in responses]
    return responses[-1] != (200, expected), f"the reads after 2, 4 and 6 scrubs have the statuses {statuses}"


run_scenario_script(run_scenario)
