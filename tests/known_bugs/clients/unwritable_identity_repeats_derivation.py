"""A hosted bank whose `identity.age` cannot be written costs its processor a key derivation in each attempt.

The bank has an encrypted key, and its `models/` is a read-only tmpfs in the agent's mount namespace. In the control
that tmpfs is writable. It needs root.
"""

import os
import time
from pathlib import Path

from harness import Consortium, run_scenario_script, wait_until
from hosted_banks import create_consortium, host_bank

ROUND_SECONDS = 10
MODEL_DIRECTORY = "banks/bank-0/state/banks/0/models"
SETTLING_SECONDS, MEASURED_SECONDS, MAX_CPU_SECONDS = 8, 20, 3


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def run_scenario(consortium: Consortium, is_control: bool) -> tuple[bool, str]:
    create_consortium(consortium, 2, ROUND_SECONDS)
    consortium.write_file("secret", "the passphrase of the processor")
    (consortium.directory / "secret").chmod(0o600)
    consortium.run_command("--passphrase-file secret encrypt bank-0.key")
    host_bank(consortium, "bank-0")
    host_bank(consortium, "bank-1")
    (consortium.directory / MODEL_DIRECTORY).mkdir(parents=True)
    mount_and_run = f'mount -t tmpfs -o {"rw" if is_control else "ro"} tmpfs {MODEL_DIRECTORY} && exec "$@"'
    arguments = "--json --passphrase-file secret agent --config processor.toml --bank-directory banks"
    command = ["unshare", "--mount", "sh", "-c", mount_and_run, "sh", consortium.program, *arguments.split()]
    consortium.start_program("agent", command)
    wait_until("a submission", lambda: consortium.read_events("agent", "submission"))
    time.sleep(SETTLING_SECONDS)

    process_id = consortium.processes["agent"].pid
    start_cpu_seconds, start_error_count = read_cpu_seconds(process_id), len(consortium.read_events("agent", "error"))
    time.sleep(MEASURED_SECONDS)
    cpu_seconds = read_cpu_seconds(process_id) - start_cpu_seconds
    error_count = len(consortium.read_events("agent", "error")) - start_error_count
    return cpu_seconds > MAX_CPU_SECONDS, (
        f"in {MEASURED_SECONDS} s the agent used {cpu_seconds:.1f} CPU-s, and reported {error_count} errors"
    )


if __name__ == "__main__":
    run_scenario_script(run_scenario)
