"""`sudo zkpot curator check` with another benchmark leaves files that the service's user cannot read.

Usage: BASE_PORT=N python3 root_check_writes_unreadable_files.py ZKPOT_BINARY [--control] [--missing-lock | --first-start]

It needs root. The command gets a second `--schema-from`, whose rows the history lacks. With --control the service's user runs it.
With --missing-lock it gets no second one, but the backup lacks the empty `history.lock`. With --first-start no curator has run yet.
"""

import os
import shutil
import subprocess
import sys
import tempfile

from consortium import run_script, wait_until
from holdout_files import add_input_file, list_curator_events
from service_user import SERVICE_USER_ID, start_unprivileged_curator

CURATOR_ARGUMENTS = "--json curator --config curator.toml --directory incoming --schema-from public.zkb"


def run_scenario(consortium, is_control):
    directory, options = consortium.directory, ""
    consortium.create_genesis(validator_count=1, round_seconds=2, schedule="", has_curator=True)
    consortium.start_validator(0)
    for index in range(4):
        add_input_file(consortium, f"{index}.csv", seed=1 + index)
    consortium.write_rows("fresh.csv", 99)
    consortium.write_rows("recent.csv", 98)
    consortium.run_command("benchmark create recent.csv --schema-from public.zkb --output recent.zkb")
    if "--first-start" in sys.argv:
        (directory / "curator-state").mkdir(mode=0o700)
        subprocess.run(["chown", "-R", f"{SERVICE_USER_ID}:{SERVICE_USER_ID}", directory], check=True)
    else:
        start_unprivileged_curator(consortium)
        wait_until("four files are accepted", lambda: len(list_curator_events(consortium, "accepted")) == 4)
        consortium.stop_process("curator")
        if "--missing-lock" in sys.argv:
            (directory / "curator-state/history.lock").unlink()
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
        str(path.relative_to(directory)) for path in (directory / "curator-state").rglob("*") if path.stat().st_uid == 0
    ]
    print("command:", result.returncode, result.stderr.strip(), "owned by root:", root_paths)
    # `start_unprivileged_curator` would change the owner.
    with open(directory / "curator.out", "wb") as output_file:
        consortium.processes["curator"] = process = subprocess.Popen(
            [consortium.program, *CURATOR_ARGUMENTS.split()],
            cwd=directory,
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=subprocess.DEVNULL,
            user=SERVICE_USER_ID,
            group=SERVICE_USER_ID,
            extra_groups=[],
            umask=0o077,
        )
    consortium.start_agent(0)
    wait_until(
        "the curator releases or exits",
        lambda: process.poll() is not None or list_curator_events(consortium, "released"),
        25,
        False,
    )
    has_bug = not list_curator_events(consortium, "released")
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
        run_script(run_scenario, 28400)
