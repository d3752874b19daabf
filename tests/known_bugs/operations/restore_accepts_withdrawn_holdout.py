"""`genesis restore --change` schedules a withdrawn holdout whose rows the banks have downloaded.

The curator uploads a holdout and withdraws it. The control lets it release the holdout instead. The
export has the holdout's file in both cases, and the change file schedules that file.
"""

import signal
import time

from curated_ledger import add_input_file, count_holders, create_curated_genesis, wait_for_event
from harness import AUDITOR, format_time, run_scenario_script, wait_until


def run_scenario(consortium, is_control):
    create_curated_genesis(consortium, 4)
    add_input_file(consortium, "monday.csv", 1)
    consortium.start_validators(range(4))
    consortium.start_agent(0)
    consortium.start_curator()
    digest = wait_for_event(consortium, "announced", "monday.csv")["digest"]
    wait_until("all validators serve the rows", lambda: count_holders(consortium, digest) == 4)
    if is_control:
        wait_for_event(consortium, "released", "monday.csv")
    else:
        consortium.stop_process("curator", signal.SIGKILL)
        consortium.run_command("curator withdraw monday.csv --config curator.toml")
    consortium.wait_until_reported(consortium.get_open_round())
    export = consortium.run_command(f"ledger export {AUDITOR} --output export")
    for name in list(consortium.processes):
        consortium.stop_process(name, signal.SIGKILL)

    consortium.write_file(
        "edits.toml",
        '[[benchmarks]]\nfirst_round = 3\nevaluation = "holdout"\ncutoff_round = 1\n'
        f'curator = "{consortium.public_keys["curator"]}"\nfile = "export/benchmark-{digest}.zkb"',
    )
    exit_status, report = consortium.try_command(
        f"genesis restore {AUDITOR} --export export --change edits.toml --output restored.zkc "
        f"--trusted-record {export['last_round']}:{export['record_hash']} "
        f"--start-time {format_time(int(time.time()) + 60)}"
    )
    if exit_status == 0:
        return True, f"the restored genesis schedules the published holdout: {report['schedule']}"
    return False, f"the holdout is refused: {report}"


run_scenario_script(run_scenario)
