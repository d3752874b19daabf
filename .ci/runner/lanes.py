"""The steps of CI, and the cores of each.

The checks use the binaries of `build`. They select test targets from the whole workspace, never
with `-p`, which resolves other features and so compiles the dependencies again.
"""

import sys
from pathlib import Path

from scheduler import Lane

CHECK_DIRECTORY = Path(__file__).resolve().parents[1] / "checks"
ALL_CORES = sys.maxsize


def select_checks(*names: str) -> dict[str, str]:
    return {name: f".ci/checks/{name}.sh" for name in names}


BUILD_LANES = [
    Lane(ALL_CORES, {"fetch": "cargo fetch --locked"}),
    # Cargo locks each profile of a target directory, so these compile at the same time.
    Lane(
        ALL_CORES,
        {
            "build": "cargo build --release --locked --workspace\n"
            "cargo test --release --locked --workspace --no-run",
            "build-debug-kernels": "nice cargo test --locked -p zkpot-simd --lib --tests --no-run",
            # Without the release in the history, `upgrade` reports that.
            "build-old-release": "nice scripts/build-old-release.sh || (($? == 77))",
            "clippy": "nice cargo clippy --release --locked --workspace --all-targets"
            " --target-dir target/clippy -- -D warnings",
            "rustfmt": "cargo fmt --all --check",
            "lint-python": ".ci/lint-python",
            "install-packages": ".ci/install-packages iproute2"
            " $(sed -n 's|^.ci/install-packages ||p' .ci/checks/*.sh)",
        },
    ),
]

# These have no deadline and load every core that they get.
CPU_BOUND_CHECKS = select_checks(
    "library-releases",
    "model-check",
    "onnx-differential",
    "portable-prover",
    "proof-full-size",
    "reference-verifier",
    "simulation",
    "tree-differential",
)

TEST_LANES = [
    # These load many cores against deadlines of under a second.
    Lane(ALL_CORES, select_checks("workloads")),
    Lane(ALL_CORES, select_checks("connection-load")),
    # On 32 cores, two lanes run throughout, and the others follow each other on the remaining 12.
    Lane(12, {"tests": "cargo test --release --workspace"}),
    Lane(8, CPU_BOUND_CHECKS, uses_memory_directory=True),
    Lane(12, select_checks("client-commands")),
    Lane(8, select_checks("card-data")),
    Lane(4, select_checks("python-package"), uses_memory_directory=True),
    Lane(4, select_checks("aged-ledger")),
    Lane(4, select_checks("known-bugs")),
    Lane(4, select_checks("upgrade")),
    Lane(4, select_checks("explorer", "minimal-client", "ci-guards")),
    Lane(4, select_checks("constant-time", "processor")),
    Lane(4, select_checks("haproxy", "keys", "monitoring", "proxy")),
]

# A script that is in no lane above runs alone.
LISTED_NAMES = {name for lane in TEST_LANES for name in lane.commands}
TEST_LANES += [
    Lane(ALL_CORES, select_checks(path.stem))
    for path in sorted(CHECK_DIRECTORY.glob("*.sh"))
    if path.stem not in LISTED_NAMES
]
