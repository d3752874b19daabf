"""An idle curator's backup with a damaged database asks for no export, and reuses a holdout that the restored export has.

Usage: BASE_PORT=N python3 damaged_backup_reuses_exported_holdout.py ZKPOT_BINARY [--control] [--previous-export]

The curator has read record r, which lists a holdout that it has not uploaded. Both of its directories are backed up. It then
uploads the holdout, and the export of rounds 1 to r has its rows. After `genesis restore` the curator starts from the backup,
whose `curator.redb` is truncated, and gets the export only if it asks, or with --previous-export. With --control the file is intact.
"""

import os
import signal
import sys

from harness import HarnessError, run_scenario_script, wait_until
from holdout_files import add_input_file, create_curated_genesis
from restored_ledger import back_up_curator, list_exported_digests, restore_curator, restore_ledger


def run_scenario(consortium, is_control):
    create_curated_genesis(consortium, validator_count=4, round_seconds=2)
    for index in range(4):
        consortium.start_validator(index)
    for index in range(24):
        add_input_file(consortium, f"{index:02}.csv", seed=1 + index)
    consortium.start_curator()
    consortium.start_agent(0, "bank.zkm")
    wait_until("a holdout is released", lambda: consortium.read_events("curator", "released"))
    consortium.stop_process("bank-0", signal.SIGTERM)
    count = len(consortium.read_events("curator", "waiting"))
    event = wait_until("the curator waits for a bank", lambda: consortium.read_events("curator", "waiting")[count:])[0]
    consortium.stop_process("curator", signal.SIGTERM)
    back_up_curator(consortium)
    consortium.start_curator()
    consortium.start_agent(0, "bank.zkm")
    last_round = event["round"] - 1
    consortium.wait_until_reported(last_round + 3)
    export = consortium.run_command(f"ledger export --config bank-0.toml --last-round {last_round} --output export")
    known_digests = list_exported_digests(consortium, "export")

    # A file that is read again gets another salt, and therefore another digest.
    def read_file_names():
        return {event["digest"]: event["file_name"] for event in consortium.read_events("curator", "accepted")}

    file_names = read_file_names()
    known_names = {name for digest, name in file_names.items() if digest in known_digests}
    restore_ledger(consortium, export)
    restore_curator(consortium)
    if not is_control:
        os.truncate(consortium.directory / "curator/curator.redb", 8192)
    consortium.start_curator("--previous-export export" if "--previous-export" in sys.argv else "")
    consortium.start_agent(0, "bank.zkm")

    def is_missing():
        return any("--previous-export" in event["message"] for event in consortium.read_events("curator", "error"))

    wait_until("the curator announces or fails", lambda: is_missing() or consortium.read_events("curator", "announced"))
    if is_missing():
        print("the curator asked for the export")
        consortium.stop_process("curator", signal.SIGTERM)
        consortium.start_curator("--previous-export export")
    paid_count = 0
    for round_number in range(1, 11):
        record = consortium.run_command(f"ledger show --config auditor.toml --round {round_number} --wait")
        if sum(entry.get("reward") or 0 for entry in record["entries"]):
            paid_count, digest = paid_count + 1, record["benchmark"]["digest"]
            if (name := (file_names | read_file_names())[digest]) in known_names:
                return (
                    True,
                    f"round {round_number} paid on {name}, whose rows are in the export of rounds 1 to {last_round}",
                )
    if paid_count == 0:
        raise HarnessError("the new chain paid no reward")
    return False, f"none of {paid_count} paid rounds used an exported holdout"


if __name__ == "__main__":
    run_scenario_script(run_scenario)
