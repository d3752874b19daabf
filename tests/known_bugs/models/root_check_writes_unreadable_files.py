"""`sudo zkpot curator check` with another benchmark leaves files that the service's user cannot read.

Usage: BASE_PORT=N python3 root_check_writes_unreadable_files.py ZKPOT_BINARY [--control] [--missing-lock | --first-start]

It needs root. The command gets a second `--schema-from`, whose rows the history lacks. With --control the service's user runs it.
With --missing-lock it gets no second one, but the backup lacks the empty `history.lock`. With --first-start no curator has run yet.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile

from harness import poll_until, run_scenario_script, wait_until
from holdout_files import add_input_file, create_curated_genesis, write_rows
from service_user import SERVICE_USER_ID, change_owner, start_unprivileged_curator


def run_scenario(consortium, is_control):
    directory, options = consortium.directory, ""
    create_curated_genesis(consortium, validator_count=1, round_seconds=2)
    consortium.start_validator(0)
    for index in range(4):
        add_input_file(consortium, f"{index}.csv", seed=1 + index)
    write_rows(consortium, "fresh.csv", 99)
    write_rows(consortium, "recent.csv", 98)
    consortium.run_command("benchmark create recent.csv --schema-from public.zkb --output recent.zkb")
    if "--first-start" in sys.argv:
        (directory / "curator").mkdir(mode=0o700)
        change_owner(consortium)
    else:
        change_owner(consortium)
        start_unprivileged_curator(consortium)
        wait_until("four files are accepted", lambda: len(consortium.read_events("curator", "accepted")) == 4)
        consortium.stop_process("curator", signal.SIGTERM)
        if "--missing-lock" in sys.argv:
            (directory / "curator/history.lock").unlink()
        else:
            options = "--schema-from recent.zkb"
    result = subprocess.run(
        [
            consortium.program,
            *f"curator check fresh.csv --schema-from public.zkb {options} --config curator.toml".split(),
        ],
        cwd=directory,
        user=SERVICE_USER_ID if is_control else 0,
        capture_output=True,
        text=True,
    )
    root_paths = [
        str(path.relative_to(directory)) for path in (directory / "curator").rglob("*") if path.stat().st_uid == 0
    ]
    print("command:", result.returncode, result.stderr.strip(), "owned by root:", root_paths)
    (directory / "curator.out").write_text("")
    start_unprivileged_curator(consortium)
    process = consortium.processes["curator"]
    consortium.start_agent(0, "bank.zkm")
    poll_until(lambda: process.poll() is not None or consortium.read_events("curator", "released"), 25)
    has_bug = not consortium.read_events("curator", "released")
    return has_bug, f"curator's exit status: {process.poll()}; last event: {consortium.read_events('curator')[-1:]}"


if __name__ == "__main__":
    # The service's user may be unable to enter TMPDIR and the binary's directory.
    with tempfile.TemporaryDirectory(dir="/tmp") as parent_directory:
        os.chmod(parent_directory, 0o755)
        tempfile.tempdir, sys.argv[1] = parent_directory, shutil.copy(sys.argv[1], parent_directory)
        try:
            subprocess.run([sys.argv[1], "--version"], user=SERVICE_USER_ID, extra_groups=[], check=True)
        except OSError as error:
            print(f"cannot run as user {SERVICE_USER_ID}: {error}")
            sys.exit(77)
        run_scenario_script(run_scenario)
