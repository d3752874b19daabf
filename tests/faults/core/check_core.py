"""Runs check_promises.py with `CoreWorkload` and `CoreCheck`, in new network and mount namespaces.

It takes the options of check_promises.py and those of `parse_options`, and also needs loop devices and mkfs.ext4.
"""

import argparse
import os
import sys
from unittest.mock import patch

import check_promises
from core_checker import check_file
from core_workload import CoreWorkload

NAMESPACE_VARIABLE = "CHECK_CORE_HAS_MOUNT_NAMESPACE"
parse_base_options = check_promises.parse_options


def parse_options():
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    parser.add_argument("--power-rate", type=float, default=0.5, help="the share of faults that are power losses")
    parser.add_argument("--blackout-rate", type=float, default=0.15, help="power losses of all validators per round")
    parser.add_argument("--full-disk-rate", type=float, default=0, help="the share of faults that are full disks")
    parser.add_argument("--second-processor", action="store_true", help="two agents share the hosted banks")
    own_options, base_arguments = parser.parse_known_args()
    with patch.object(sys, "argv", [sys.argv[0], *base_arguments]):
        options = argparse.Namespace(**vars(parse_base_options()), **vars(own_options))
    if not options.directory:
        parser.error("--directory is required, because its mount points cannot be deleted during the run")
    return options


if __name__ == "__main__":
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, *sys.argv])
    check_promises.parse_options, check_promises.Workload = parse_options, CoreWorkload
    check_promises.check_file = check_file
    sys.exit(check_promises.main())
