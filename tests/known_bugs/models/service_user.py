"""Runs the curator as an unprivileged user, as deploy/zkpot-curator.service does. The script needs root."""

import subprocess

SERVICE_USER_ID = 65534


def start_unprivileged_curator(consortium):
    directory = consortium.directory
    (directory / "incoming").mkdir(exist_ok=True)
    subprocess.run(["chown", "-R", f"{SERVICE_USER_ID}:{SERVICE_USER_ID}", directory], check=True)
    with open(directory / "curator.out", "ab") as output_file, open(directory / "curator.log", "ab") as log_file:
        consortium.processes["curator"] = subprocess.Popen(
            [
                consortium.program,
                *[
                    "--json",
                    "curator",
                    "--config",
                    "curator.toml",
                    "--directory",
                    "incoming",
                    "--schema-from",
                    "public.zkb",
                ],
            ],
            cwd=directory,
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=log_file,
            user=SERVICE_USER_ID,
            group=SERVICE_USER_ID,
            extra_groups=[],
            umask=0o077,
        )
