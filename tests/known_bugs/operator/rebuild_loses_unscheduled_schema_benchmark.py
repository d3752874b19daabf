"""A rolling rebuild loses the benchmark that a curator has published for the next feature schema.

Usage: python3 rebuild_loses_unscheduled_schema_benchmark.py ZKPOT_BINARY [--control]
Environment: BASE_PORT is the first of 10 ports.

No schedule names that benchmark, and its curator has stopped. Each validator in turn starts on an empty directory.
Expected: `benchmark fetch --next-schema` still succeeds. With --control the validators keep their directories.
"""

import shutil

from consortium import run_script, wait_until


def run_scenario(consortium, is_control):
    def can_fetch():
        (consortium.directory / "fetched.zkb").unlink(missing_ok=True)
        return consortium.try_command("benchmark fetch --next-schema --config b0.toml --output fetched.zkb")[0] == 0

    consortium.create_genesis(bank_count=1, round_seconds=2, has_curator=True)
    consortium.launch_validators(range(4))
    consortium.write_rows("next.csv", 1, feature_count=7)
    digest = consortium.run_command("benchmark create next.csv --label-column label --output next.zkb")["schema_digest"]
    edit = f'schedule_schema = {{ first_round = 1000, schema_digest = "{digest}" }}'
    consortium.wait_until_reported(consortium.submit_change([edit], range(4)))
    consortium.start_curator(options="--schema-from next.zkb")
    wait_until("the curator has published the benchmark", can_fetch)
    consortium.stop_process("curator")
    for index in range(4):
        consortium.stop_process(f"v{index}")
        if not is_control:
            shutil.rmtree(consortium.directory / f"v{index}")
        last_round = consortium.get_open_round()
        consortium.start_validator(index)
        consortium.wait_until_ready([index])
        wait_until(
            f"validator {index} has backfilled round {last_round}",
            lambda index=index, expected=last_round: (
                consortium.fetch_metrics(index).get("backfilled_round", 0) >= expected
            ),
        )
    has_bug = not wait_until("the benchmark is available", can_fetch, 10, is_required=False)
    return has_bug, f"the benchmark is available: {not has_bug}"


if __name__ == "__main__":
    run_script(run_scenario, 18200)
