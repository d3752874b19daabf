"""Validators that are rebuilt beside release 0.3 do not fetch a public benchmark that no schedule names.

Usage: BASE_PORT=N python3 rebuild_beside_old_release_loses_benchmark.py ZKPOT_BINARY [--control]

Four validators of release 0.3 hold the benchmark of the next feature schema. Each in turn starts ZKPOT_BINARY
on an empty directory. With --control they run ZKPOT_BINARY from the start.
"""

from pathlib import Path

from consortium import poll_until, run_script, wait_until, write_rows

INDEXES = range(4)
OLD_BINARY = str(Path(__file__).resolve().parents[3] / "target/release-0.3/zkpot")


def run_scenario(consortium, is_control):
    def can_fetch():
        (consortium.directory / "fetched.zkb").unlink(missing_ok=True)
        command = "benchmark fetch --next-schema --config bank-0.toml --output fetched.zkb"
        return consortium.try_command(command)[0] == 0

    new_binary = consortium.binary
    consortium.create_genesis(len(INDEXES), 1, 1)
    write_rows(consortium.directory / "next.csv", 128, 2, feature_count=5)
    report = consortium.run_command("benchmark create next.csv --label-column label --output next.zkb")
    consortium.binary = new_binary if is_control else OLD_BINARY
    for index in INDEXES:
        path = consortium.directory / f"validator-{index}.toml"
        path.write_text(path.read_text().replace('["public.zkb"]', '["public.zkb", "next.zkb"]'))
        consortium.start_validator(index)
    consortium.binary = new_binary
    consortium.wait_until_ready(INDEXES)
    edit = f'schedule_schema = {{ first_round = 1000, schema_digest = "{report["schema_digest"]}" }}'
    consortium.submit_change([edit], INDEXES)
    wait_until("the benchmark is available", can_fetch)
    for index in INDEXES:
        consortium.stop_validator(index)
        consortium.delete_data(index)
        consortium.write_validator_config(index, index)
        last_round = consortium.get_open_round()
        consortium.start_validator(index)
        consortium.wait_until_ready(INDEXES)
        wait_until(
            f"validator {index} has backfilled round {last_round}",
            lambda index=index, expected=last_round: consortium.fetch_metric(index, "backfilled_round") >= expected,
        )
    is_available = bool(poll_until(can_fetch, 3))
    return int(not is_available), f"the benchmark is available: {is_available}"


run_script(run_scenario)
