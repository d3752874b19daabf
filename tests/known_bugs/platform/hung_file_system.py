"""If `stat` on the data directory hangs too, a validator logs no error, and /health does not answer.

Usage: python3 hung_file_system.py ZKPOT_BINARY [--control]
BASE_PORT is the first of 40 loopback ports. CC names a C compiler, by default `cc`.

The file system of validator 0 of 4 stops answering, as NFS or FUSE can: `fsync` and `statx` block.
With --control only `fsync` blocks.

Expected, 25 s later: an error is logged, /ready answers 503, and /metrics and /health answer 200.
"""

from consortium import run_script
from hung_disk import start_with_hung_disk

EXPECTED_STATUSES = {"/ready": 503, "/metrics": 200, "/health": 200}


def run_scenario(consortium, is_control):
    start_with_hung_disk(consortium, hangs_sync=True, hangs_stat=not is_control)
    statuses = {path: consortium.fetch_response(0, path, 10)[0] for path in EXPECTED_STATUSES}
    error_count = consortium.read_log(0).count('"ERROR"')
    return statuses != EXPECTED_STATUSES or error_count == 0, (
        f"the statuses were {statuses}, where None is no answer within 10 s; {error_count} errors were logged"
    )


run_script(run_scenario, default_base_port=24300)
