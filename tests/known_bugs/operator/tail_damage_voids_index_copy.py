"""One flipped bit at the end of a log of release 0.3 voids packs/index-copy, so wide damage hides later records.

A lone validator is upgraded. It then loses its index, 4 KiB in the first third of the old log, and one of that
log's last 256 bytes. With --control that byte is 300 before the end.
"""

import time
from pathlib import Path

from consortium import run_script

OLD_PROGRAM = str(Path(__file__).resolve().parents[3] / "target/release-0.3/zkpot")


def run_scenario(consortium, is_control):
    program, consortium.program = consortium.program, OLD_PROGRAM
    consortium.validator_options = 'api_access = "public"'
    consortium.create_genesis(1, bank_count=1, round_seconds=1)
    consortium.launch_validators([0])
    consortium.wait_until_reported(20)
    consortium.stop_process("v0")
    path = consortium.directory / "v0/log/000000.log"
    old_length = len(path.read_bytes().rstrip(b"\0"))
    consortium.start_validator(0, program)
    consortium.wait_until_reported(24)
    consortium.stop_process("v0")
    log = bytearray(path.read_bytes())
    log[old_length // 4 : old_length // 4 + 4096] = bytes(4096)
    log[old_length - (300 if is_control else 20)] ^= 1
    path.write_bytes(log)
    (consortium.directory / "v0/index.redb").unlink()
    consortium.start_validator(0, program)
    time.sleep(6)
    missing = [number for number in range(1, 25) if consortium.fetch_text(0, f"/v1/records/{number}")[0] != 200]
    is_copy_used = "from its copy" in (consortium.directory / "v0.log").read_text()
    return not is_copy_used, f"the unreadable records are {missing}"


if __name__ == "__main__":
    run_script(run_scenario, 18400)
