"""The `zkpot` command."""

import os
import shutil
import signal
import sys
import sysconfig

from zkpot import _native


def main() -> int:
    """Runs the command line as the Rust executable does."""
    # Python's handler would only set a flag, which no command reads.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    script_path = sys.argv[0]
    if __name__ == "__main__":
        script_path = shutil.which("zkpot", path=sysconfig.get_path("scripts")) or "zkpot"
    else:
        script_path = os.path.abspath(script_path)
    return 0 if _native.run_command_line(["zkpot", *sys.argv[1:]], script_path) else 1


if __name__ == "__main__":
    sys.exit(main())
