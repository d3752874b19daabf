"""AD-2, AG-10: a forward jump of under 5 s that spans the deadline must not cost an on-time submission.

Usage: python3 short_jump_loses_submission.py ZKPOT_BINARY [--control]
Environment: BASE_PORT (100 ports), FAKETIME_LIBRARY; optionally JUMP_COUNT, JUMP_SECONDS and ROUND_SECONDS.

The clocks of JUMP_COUNT validators are JUMP_SECONDS ahead for 4.6 s, from 1.3 s before the deadline, when
the bank submits. Expected: the submission is saved and recorded. --control omits the jump.
"""

import os
import threading

from clock_consortium import run_script, wait_until

JUMP_COUNT = int(os.environ.get("JUMP_COUNT", 2))
JUMP_SECONDS = int(os.environ.get("JUMP_SECONDS", 30))
ROUND_SECONDS = int(os.environ.get("ROUND_SECONDS", 6))


def run_scenario(consortium, is_control):
    def set_offsets(offset_seconds):
        for index in range(JUMP_COUNT):
            consortium.set_clock_offset(index, offset_seconds)

    consortium.create_genesis(validator_count=4, bank_count=1, round_seconds=ROUND_SECONDS)
    for index in range(4):
        consortium.start_validator(index)
    consortium.wait_until_ready(range(4))
    round_number = 24 // ROUND_SECONDS
    consortium.sleep_until_open(round_number, 0.2)
    consortium.run_command(f"prove --config bank-0.toml --model model.zkm --round {round_number} --output a.submission")
    consortium.sleep_until_open(round_number + 1, -1.3)
    set_offsets(0 if is_control else JUMP_SECONDS)
    timer = threading.Timer(4.6, set_offsets, [0])
    timer.start()
    _, report = consortium.try_command("submit --config bank-0.toml --submission a.submission")
    timer.join()
    record = wait_until("the round is reported", lambda: consortium.fetch_json(0, f"/v1/records/{round_number}"))
    entry_count = len(record.get("record", record)["entries"])
    has_bug = report["outcome"] != "saved" or entry_count != 1
    return int(has_bug), (
        f"{'BUG: ' * has_bug}the submission is {report['outcome']} (error code {report.get('error_code')}),"
        f" and the record has {entry_count} entries"
    )


run_script(run_scenario, default_port=30600, has_clock_offsets=True)
