"""The `zkpot` command."""

import os
import signal
import sys

from zkpot import _native


def main(script_path: str | None = None) -> int:
    """Runs the command line as the Rust executable does."""
    # Python's handler would only set a flag, which no command reads.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    script_path = script_path or os.path.abspath(sys.argv[0])
    return _native.run_command_line(["zkpot", *sys.argv[1:]], script_path)


if __name__ == "__main__":
    import shutil
    import sysconfig

    sys.exit(main(shutil.which("zkpot", path=sysconfig.get_path("scripts")) or "zkpot"))
