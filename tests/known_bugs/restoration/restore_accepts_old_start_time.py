"""`genesis restore` accepts a start time a year in the past, which `genesis create` refuses.

Usage: python3 restore_accepts_old_start_time.py ZKPOT_BINARY [--control]
Environment: BASE_PORT is the first of 8 ports. It needs `faketime`.

The command runs with a clock 365 days after the export, and a `--start-time` just after the export.
Expected (LG-8): a start time is at most a day in the past.

With --control `--start-time` is that clock's time, which must be accepted.
"""

import subprocess
import time

from consortium import HarnessError, format_time, run_script

OFFSET_SECONDS = 365 * 86_400


def run_scenario(consortium, is_control):
    consortium.create_genesis(bank_count=1, start_delay_seconds=4)
    consortium.launch_validators(range(4))
    consortium.wait_until_reported(2)
    consortium.run_command("ledger export --config auditor.toml --output export")
    start_time = format_time(time.time() + 1 + (OFFSET_SECONDS if is_control else 0))
    arguments = f"genesis restore --config auditor.toml --export export --start-time {start_time} --output new.zkc"
    result = subprocess.run(
        ["faketime", "-m", "--exclude-monotonic", "-f", f"+{OFFSET_SECONDS}", consortium.program, *arguments.split()],
        cwd=consortium.directory,
        capture_output=True,
        text=True,
        timeout=60,
    )
    if result.returncode != 0 and (is_control or "start" not in result.stderr):
        raise HarnessError(f"`genesis restore` failed: {result.stderr}")
    return result.returncode == 0 and not is_control, f"--start-time {start_time} gives exit status {result.returncode}"


if __name__ == "__main__":
    run_script(run_scenario, 28940)
