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


def select_test_group(group: str, thread_percent: int = 100) -> dict[str, str]:
    """Returns a step that runs `thread_percent` tests at a time for each 100 cores of its lane."""
    thread_count = f"$((($(nproc) * {thread_percent} + 50) / 100))"
    return {f"tests-{group}": f"RUST_TEST_THREADS={thread_count} .ci/run-test-group {group}"}


BUILD_LANES = [
    Lane(ALL_CORES, {"fetch": "cargo fetch --locked"}),
    # Cargo locks each profile of a target directory, so these compile at the same time.
    Lane(
        ALL_CORES,
        {
            "build": "cargo test --release --locked --workspace --no-run",
            # Without the tests' features, half of the crates differ. `python-package` reuses these.
            "build-programs": "cargo build --release --locked --workspace"
            " --target-dir target/programs",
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

# On 32 cores, the first lane runs throughout. The others start in this order on the remaining 24,
# the long ones first, so that all end at about the same time.
TEST_LANES = [
    Lane(8, CPU_BOUND_CHECKS, uses_memory_directory=True),
    # These load many cores against deadlines of under a second.
    Lane(24, select_checks("workloads")),
    Lane(24, select_checks("connection-load")),
    # These tests mostly wait for rounds, so a lane runs three of them for two cores.
    Lane(16, select_test_group("commands", 75) | select_test_group("node", 75)),
    Lane(8, select_test_group("other") | select_test_group("tools", 50)),
    Lane(4, select_checks("python-package"), uses_memory_directory=True),
    Lane(4, select_checks("aged-ledger")),
    Lane(12, select_checks("client-commands")),
    Lane(4, select_checks("explorer", "minimal-client", "ci-guards")),
    Lane(8, select_checks("card-data")),
    Lane(8, select_checks("known-bugs")),
    Lane(12, select_test_group("compute")),
    Lane(4, select_checks("constant-time", "processor")),
    Lane(4, select_checks("upgrade")),
    Lane(4, select_checks("haproxy", "keys", "monitoring", "proxy")),
]

# A script that is in no lane above runs alone.
LISTED_NAMES = {name for lane in TEST_LANES for name in lane.commands}
TEST_LANES += [
    Lane(ALL_CORES, select_checks(path.stem))
    for path in sorted(CHECK_DIRECTORY.glob("*.sh"))
    if path.stem not in LISTED_NAMES
]
