"""An export lacks the public benchmark with which the chain that is restored from it begins.

Usage: python3 export_lacks_next_benchmark.py ZKPOT_BINARY [--control]
Environment: BASE_PORT is the first of 8 ports.

A released public benchmark begins in round 4, and the export ends with round 3, as a month's does.
Expected (OP-6, "Release the export's public benchmark"): the export has the benchmark of the new round 1, or
`genesis restore` warns that it does not.

With --control the export ends with round 5.
"""

import time

from consortium import PUBLIC_SCHEDULE, HarnessError, format_time, run_script


def run_scenario(consortium, is_control):
    consortium.write_rows("schema.csv", 0)
    consortium.write_rows("next.csv", 1)
    consortium.run_command("benchmark create schema.csv --label-column label --output schema.zkb")
    consortium.run_command("benchmark create next.csv --schema-from schema.zkb --output next.zkb")
    schedule = PUBLIC_SCHEDULE + '[[benchmarks]]\nfirst_round = 4\nevaluation = "public"\nfile = "next.zkb"\n'
    consortium.create_genesis(bank_count=1, schedule=schedule, start_delay_seconds=4)
    consortium.launch_validators(range(4))
    consortium.run_command("benchmark release next.zkb --config o0.toml")
    consortium.start_agent(0)
    consortium.wait_until_reported(6)
    consortium.run_command(f"ledger export --config auditor.toml --last-round {5 if is_control else 3} --output export")
    exit_status, _, error = consortium.run_text_command(
        f"genesis restore --config auditor.toml --export export --start-time {format_time(time.time())} --output new.zkc"
    )
    if exit_status != 0:
        raise HarnessError(f"`genesis restore` failed: {error}")
    digest = consortium.run_command("genesis show new.zkc")["schedule"][0]["digest"]
    is_exported = (consortium.directory / f"export/benchmark-{digest}.zkb").exists()
    return not is_exported and "benchmark" not in error, (
        f"the export has the benchmark of the new round 1: {is_exported}; standard error is {error!r}"
    )


if __name__ == "__main__":
    run_script(run_scenario, 29000)
