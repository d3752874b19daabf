"""The entry point of a script that reproduces one bug."""

import os
import shutil
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable
from typing import NoReturn

from .consortium import Consortium

HARNESS_FAILURE_STATUS = 2


def run_scenario_script(run_scenario: Callable[[Consortium, bool], tuple[bool, str]]) -> NoReturn:
    """Runs `run_scenario(consortium, is_control)`, which returns `has_bug` and a summary.

    The command line is `ZKPOT_BINARY [--control]`. The exit status is 1 if the bug shows, 0 if not,
    and 2 after an exception. BASE_PORT is the first of 100 ports. KEEP_DIRECTORY keeps the files.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(HARNESS_FAILURE_STATUS))
    for name in ("ZKPOT_PASSPHRASE_FILE", "CREDENTIALS_DIRECTORY"):
        os.environ.pop(name, None)
    directory = tempfile.mkdtemp(prefix="zkpot-")
    try:
        base_port = int(os.environ.get("BASE_PORT", 16000))
        with Consortium(sys.argv[1], directory, base_port) as consortium:
            has_bug, summary = run_scenario(consortium, "--control" in sys.argv[2:])
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error!r}")
        sys.exit(HARNESS_FAILURE_STATUS)
    finally:
        if os.environ.get("KEEP_DIRECTORY"):
            print(f"the files are in {directory}")
        else:
            shutil.rmtree(directory, ignore_errors=True)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(int(has_bug))
