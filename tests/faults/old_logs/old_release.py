"""Lets release 0.3 write the data directories, because later releases refuse to store such long proofs."""

import signal
import subprocess
from pathlib import Path

from harness import PUBLIC_SCHEDULE

BUILD_SCRIPT = Path(__file__).resolve().parents[3] / "scripts/build-old-release.sh"
OLD_RELEASE_COMMIT = "642c637"
INDEXES = range(4)


class OldRelease:
    """Starts four validators of release 0.3, with one bank."""

    def __init__(self, consortium, round_seconds, period_round_count, start_delay_seconds=7, tables=PUBLIC_SCHEDULE):
        self.consortium, self.tested_program = consortium, consortium.program
        consortium.program = Path(subprocess.check_output([BUILD_SCRIPT, OLD_RELEASE_COMMIT], text=True).strip())
        consortium.validator_settings += 'api_access = "public"\napi_threads = 1\nverifier_threads = 1'
        self.benchmark_digest = consortium.create_public_benchmark(300, 8)["digest"]
        settings = f"period_round_count = {period_round_count}"
        consortium.create_genesis(len(INDEXES), 1, round_seconds, settings, tables, start_delay_seconds)
        consortium.start_validators(INDEXES)

    def switch_to_tested_program(self, signal_number):
        """Stops validator 0 with `signal_number`, and leaves its files as they are. Upgrades the others at once."""
        consortium = self.consortium
        consortium.stop_validator(0, signal_number)
        last_round = min(consortium.fetch_metric(index, "reported_round") for index in INDEXES[1:])
        for index in INDEXES[1:]:
            consortium.stop_validator(index, signal.SIGTERM)
        consortium.program = self.tested_program
        for index in INDEXES[1:]:
            consortium.run_command(f"validator confirm --config validator-{index}.toml --last-round {last_round}")
        consortium.start_validators(INDEXES[1:])
