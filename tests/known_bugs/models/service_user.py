"""Runs the curator as an unprivileged user, as deploy/zkpot-curator.service does. The script needs root."""

import subprocess

SERVICE_USER_ID = 65534


def change_owner(consortium):
    subprocess.run(["chown", "-R", f"{SERVICE_USER_ID}:{SERVICE_USER_ID}", consortium.directory], check=True)


def start_unprivileged_curator(consortium):
    consortium.start_curator(user=SERVICE_USER_ID, group=SERVICE_USER_ID, extra_groups=[], umask=0o077)
