"""Runs random sequences of operators' documented procedures, and checks that the ledger continues unchanged.

Usage: python3 check_recovery.py ZKPOT_BINARY [--seed N] [--steps N] [--validators N]

The exit status is 0 if every check holds, 1 after a violation, and 2 if the harness has failed.
"""

import argparse
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from pathlib import Path

from harness import PUBLIC_SCHEDULE, Consortium, HarnessError, poll_until

PROGRESS_TIMEOUT_SECONDS = 45
STEP_KINDS = [
    "replace",
    "replace",
    "add",
    "remove",
    "move",
    "move",
    "move",
    "swap",
    "readd",
    "stop",
    "stop",
    "backup",
    "wipe",
    "disaster",
    "disaster",
]


BULK_STEP_KINDS = ["bulk", "bulk", "bulk", "bulk", "stop", "wipe"]
CLOCK_STEP_KINDS = ["outage", "outage", "outage", "outage", "stop", "wipe", "move", "replace", "backup"]
OUTAGE_STATES = [
    "suspended",
    "suspended",
    "paused",
    "running",
    "restarted",
    "stale_clock",
    "unset_clock",
    "unset_clock",
]


class Violation(Exception):
    pass


class Scenario:
    def __init__(self, consortium, options):
        self.consortium, self.options, self.random = consortium, options, random.Random(options.seed)
        self.members = list(range(options.validators))
        self.port_indices = {index: index for index in self.members}
        self.names = {index: f"validator-{index}" for index in self.members}
        self.next_index, self.removed, self.settings, self.headers = options.validators, [], {}, {}
        # The seconds that outages have added to all clocks, and those for which each validator was suspended.
        self.skipped_seconds, self.suspended_seconds = 0, Counter()

    def set_clock(self, name, error_seconds=0):
        """Writes `faults` of clock_offset.c."""
        path = self.consortium.directory / f"clock-{name}"
        values = (self.skipped_seconds + error_seconds) * 1000, self.suspended_seconds[name] * 1000, 0, 0
        with path.open("r+b" if path.exists() else "wb") as file:
            file.write(struct.pack("<4q", *map(int, values)))
        return str(path)

    def log_step(self, *items):
        print(f"round {self.consortium.get_open_round()}:", *items, flush=True)

    def list_running(self):
        return [index for index in self.members if f"validator-{index}" in self.consortium.processes]

    def get_fault_limit(self):
        return (len(self.members) - 1) // 3

    def allocate_index(self):
        self.next_index += 1
        return self.next_index - 1

    def describe_validator(self, index):
        return self.consortium.describe_validator(index, self.names[index], self.port_indices[index])

    def write_config(self, index):
        """A validator keeps its `bootstrap_peers`, which become stale."""
        if index not in self.settings and self.random.random() < 0.2:
            peers = self.random.sample(
                [other for other in self.members if other != index], min(2, len(self.members) - 1)
            )
            self.settings[index] = (
                "bootstrap_peers = ["
                + ", ".join(
                    f'{{ public_key = "{self.consortium.public_keys[f"validator-{peer}"]}", '
                    f'peer_address = "{self.consortium.get_public_addresses(self.port_indices[peer])[0]}" }}'
                    for peer in peers
                )
                + "]"
            )
            self.log_step(index, "has the bootstrap peers", peers)
        self.consortium.configure_validator(index, self.settings.get(index, ""), self.port_indices[index])

    def start_validator(self, index, clock_error_seconds=0):
        self.write_config(index)
        self.consortium.start_validator(
            index, environment={"CLOCK_OFFSET_FILE": self.set_clock(index, clock_error_seconds)}
        )

    def read_header(self, index, selector="latest"):
        """Returns the round of a header that validator `index` reports, or 0."""
        reply = self.consortium.fetch_json(self.port_indices[index], f"/v1/records/{selector}/header")
        if not reply:
            return 0
        header = reply["header"]
        if self.headers.setdefault(header["round"], header) != header:
            raise Violation(f"validator {index} reports another record of round {header['round']}")
        return header["round"]

    def wait_for_progress(self, timeout_seconds=PROGRESS_TIMEOUT_SECONDS, is_required=True):
        expected = self.consortium.get_open_round()
        has_progress = poll_until(lambda: min(map(self.read_header, self.list_running())) >= expected, timeout_seconds)
        if not has_progress and is_required:
            states = {
                index: self.consortium.fetch_path(self.port_indices[index], "/ready")[1]
                for index in self.list_running()
            }
            raise Violation(f"round {expected} is not reported by all after {timeout_seconds} s: {states}")
        for number in self.random.sample(sorted(self.headers), min(3, len(self.headers))):
            self.read_header(self.random.choice(self.list_running()), number)
        return has_progress

    def wait_for_backfill(self):
        def is_complete(index):
            def read_metric(name):
                return self.consortium.fetch_metric(self.port_indices[index], name)

            return read_metric("first_stored_round") <= 1 and read_metric("backfilled_round") >= expected

        expected = max(self.headers)
        # With one holder, each round costs `retry_interval` for each other peer that is asked first.
        timeout_seconds = PROGRESS_TIMEOUT_SECONDS + 0.2 * len(self.members) * expected
        if not poll_until(lambda: all(map(is_complete, self.list_running())), timeout_seconds):
            raise Violation(f"no complete backfill at {[i for i in self.list_running() if not is_complete(i)]}")

    def update_checkpoint(self):
        consortium, name = self.consortium, f"checkpoint-{time.time_ns()}.zkc"
        consortium.run_command(f"ledger checkpoint --config auditor.toml --output {name}")
        for client in [name for name in consortium.public_keys if name.startswith("operator-")]:
            consortium.write_file(
                f"{client}.toml",
                f'genesis = "genesis.zkc"\ncheckpoint = "{name}"\nkey = "{client}.key"\nstate_directory = "{client}"',
            )

    def submit_change(self, edits):
        """Returns the first round of the change, or None if the commands refuse it."""
        try:
            self.update_checkpoint()
            first_round = self.consortium.submit_change(edits, self.members)
        except HarnessError as error:
            self.log_step("refused:", str(error)[-400:])
            return None
        self.consortium.try_command("status --config auditor.toml")
        return first_round

    def retire_validator(self, index, first_round):
        def may_stop():
            status, report = self.consortium.try_command("status --config auditor.toml")
            histories = [row["history"] for row in report.get("validators", []) if row.get("history")]
            return status == 0 and not any(each["needed_retired_validators"] for each in histories)

        self.consortium.sleep_until_open(first_round)
        self.wait_for_progress()
        if not poll_until(may_stop, PROGRESS_TIMEOUT_SECONDS):
            raise Violation(f"status stays unhealthy: {self.consortium.try_command('status --config auditor.toml')}")
        if f"validator-{index}" in self.consortium.processes:
            self.consortium.stop_validator(index, signal.SIGTERM)
        self.removed.append(index)

    def change_members(self, kind):
        consortium, draw = self.consortium, self.random
        stopped = [index for index in self.members if index not in self.list_running()]
        old = draw.choice(stopped or self.members) if kind in ("replace", "remove") else None
        new = None
        if kind == "remove" and len(self.members) <= 4 or kind == "readd" and not self.removed:
            return
        if kind == "readd":
            new = self.removed.pop(draw.randrange(len(self.removed)))
        elif kind != "remove":
            new = self.allocate_index()
            consortium.create_validator(new)
            self.port_indices[new] = new
        if new is not None:
            self.names[new] = self.names[old] if kind == "replace" else f"v{self.allocate_index()}"
            self.start_validator(new)
            poll_until(lambda: consortium.fetch_path(self.port_indices[new], "/health")[0], 10)
        self.log_step(kind, old, "->", new)
        if kind == "remove":
            edit = f'remove_validator = {{ name = "{self.names[old]}" }}'
        else:
            edit = f"{'replace' if kind == 'replace' else 'add'}_validator = {self.describe_validator(new)}"
        if not (first_round := self.submit_change([edit])):
            return new is not None and consortium.stop_validator(new)
        self.members = [index for index in [*self.members, new] if index not in (old, None)]
        consortium.sleep_until_open(first_round)
        if old is not None:
            self.retire_validator(old, first_round)

    def change_many_members(self):
        """Adds, removes and moves validators in one change, while any of them are down for a few rounds."""
        consortium, draw, previous = self.consortium, self.random, dict(self.port_indices)
        self.wait_for_backfill()
        running = self.list_running()
        kept = draw.sample(running, draw.randint(min(3, len(running)), min(4, len(running))))
        removed, moved = [i for i in self.members if i not in kept], draw.sample(kept[1:], draw.randrange(len(kept)))
        added = [self.allocate_index() for _ in range(draw.randint(max(0, 4 - len(kept)), 5))]
        for index in added:
            consortium.create_validator(index)
            self.port_indices[index], self.names[index] = index, f"validator-{index}"
            self.start_validator(index)
        poll_until(lambda: all(consortium.fetch_path(index, "/health")[0] for index in added), 10)
        self.port_indices |= {index: self.allocate_index() for index in moved}
        edits = [f"add_validator = {self.describe_validator(index)}" for index in added]
        edits += [f"replace_validator = {self.describe_validator(index)}" for index in moved]
        edits += [f'remove_validator = {{ name = "{self.names[index]}" }}' for index in removed]
        stopped = draw.choice([added, running, running + added, draw.sample(running + added, 3)])
        offset_seconds, duration = draw.uniform(-1.2, 1.2) * consortium.round_seconds, draw.uniform(0, 4)
        self.log_step(
            "add",
            added,
            "remove",
            removed,
            "move",
            moved,
            "and stop",
            stopped,
            f"at {offset_seconds:.1f} s for {duration:.1f} rounds",
        )
        if not edits or not (first_round := self.submit_change(edits)):
            self.port_indices = previous
            return [consortium.stop_validator(index) for index in added]
        consortium.sleep_until_open(first_round, offset_seconds)
        for index in {*stopped, *moved}:
            consortium.stop_validator(index)
        time.sleep(duration * consortium.round_seconds)
        for index in draw.sample(sorted({*stopped, *moved}), len({*stopped, *moved})):
            self.start_validator(index)
        self.members = kept + added
        for index in removed:
            self.retire_validator(index, first_round)

    def move_validators(self, kind):
        """At least one validator keeps its address, so that the clients find the ledger."""
        consortium, draw, previous = self.consortium, self.random, dict(self.port_indices)
        anchor = draw.choice(self.list_running())
        others = [index for index in self.members if index != anchor]
        targets = draw.sample(others, 2 if kind == "swap" else draw.randint(1, len(others)))
        for index, other in zip(targets, reversed(targets), strict=False):
            self.port_indices[index] = previous[other] if kind == "swap" else self.allocate_index()
        offset_seconds = draw.uniform(-2, 2) * consortium.round_seconds
        self.log_step(kind, targets, f"with restarts {offset_seconds:.1f} s after the activation")
        if not (
            first_round := self.submit_change(
                [f"replace_validator = {self.describe_validator(index)}" for index in targets]
            )
        ):
            self.port_indices = previous
            return
        consortium.sleep_until_open(first_round, offset_seconds)
        running = [index for index in targets if index in self.list_running()]
        for index in running:
            consortium.stop_validator(index, signal.SIGTERM)
        for index in running:
            self.start_validator(index)

    def replace_data(self, index, may_restore=True):
        data, backup = (self.consortium.directory / f"{name}-{index}" for name in ("validator", "backup"))
        self.consortium.delete_data(index)
        if may_restore and backup.exists() and self.random.random() < 0.6:
            subprocess.run(["cp", "-a", backup, data], check=True)
            return "backup"
        return "empty"

    def run_disaster(self):
        consortium, draw = self.consortium, self.random
        self.wait_for_backfill()
        running = self.list_running()
        for index in running:
            consortium.signal_validator(index, signal.SIGSTOP)
        survivors = draw.sample(running, draw.choice([1, 1, draw.randint(1, len(running) - 1)]))
        for index in running:
            consortium.stop_validator(index)
        last_round = max(self.headers)
        losses = {index: self.replace_data(index) for index in running if index not in survivors}
        self.log_step("disaster: the survivors are", survivors, "and the others start on", losses)
        for index in draw.sample(running, len(running)):
            self.start_validator(index)
        if not self.wait_for_progress(6, False):
            confirmed = draw.sample(running, self.get_fault_limit() + 1)
            self.log_step("confirm", last_round, "on", confirmed)
            for index in confirmed:
                consortium.stop_validator(index, signal.SIGTERM)
                consortium.run_command(f"validator confirm --config validator-{index}.toml --last-round {last_round}")
                self.start_validator(index)
        self.wait_for_progress()
        self.wait_for_backfill()

    def run_outage(self):
        """Advances all clocks at once, which to a validator that keeps running is a suspension."""
        consortium, draw = self.consortium, self.random
        states = {index: draw.choice(OUTAGE_STATES) for index in self.members}
        states |= {index: "restarted" for index in set(self.members) - set(self.list_running())}
        duration = draw.choice([4, 30, 590, 650])
        wiped = draw.sample([i for i in states if states[i] in OUTAGE_STATES[4:]] + [None], 1)[0]
        self.wait_for_backfill()
        self.log_step(f"outage of {duration} s:", states, "with the data of", wiped, "replaced")
        for index in self.list_running():
            if states[index] in ("suspended", "paused"):
                consortium.signal_validator(index, signal.SIGSTOP)
            elif states[index] != "running":
                consortium.stop_validator(index)
        if wiped is not None:
            self.replace_data(wiped)
        time.sleep(0.5)
        self.skipped_seconds += duration
        consortium.start_time -= duration
        self.set_clock("clients")
        actions = []
        for index, state in states.items():
            if state == "paused":
                self.suspended_seconds[index] -= duration
            if state in ("suspended", "paused", "running"):
                self.set_clock(index)
                actions.append(lambda i=index: consortium.signal_validator(i, signal.SIGCONT))
            else:
                error = {"stale_clock": -duration, "unset_clock": -1.7e9}.get(state, 0)
                actions.append(lambda i=index, error=error: self.start_validator(i, error))
        corrections = [lambda i=index: self.set_clock(i) for index in states]
        for action in draw.sample(actions, len(actions)) + draw.sample(corrections, len(corrections)):
            action()
            time.sleep(draw.choice([0, 0, 0.3, 2, 6]))
        self.wait_for_progress(4 * PROGRESS_TIMEOUT_SECONDS)

    def run_step(self, kind):
        consortium, running = self.consortium, self.list_running()
        index, stopped = self.random.choice(running), [i for i in self.members if i not in running]
        if kind in ("replace", "add", "remove", "readd"):
            self.change_members(kind)
        elif kind in ("move", "swap"):
            self.move_validators(kind)
        elif kind == "bulk":
            self.change_many_members()
        elif kind == "outage":
            self.run_outage()
        elif kind == "disaster":
            self.run_disaster()
        elif kind == "stop" and len(stopped) >= self.get_fault_limit():
            self.log_step("start", stopped[0])
            self.start_validator(stopped[0])
        elif len(stopped) < self.get_fault_limit():
            consortium.stop_validator(index)
            self.log_step(kind, index, self.replace_data(index) if kind == "wipe" else "")
            if kind == "backup":
                shutil.rmtree(consortium.directory / f"backup-{index}", ignore_errors=True)
                subprocess.run(["cp", "-a", f"validator-{index}", f"backup-{index}"], cwd=consortium.directory)
            if kind != "stop":
                self.start_validator(index)
        self.wait_for_progress()

    def create_genesis(self, settings, tables=PUBLIC_SCHEDULE, start_delay_seconds=3):
        validator_count, round_seconds = self.options.validators, self.options.round_seconds
        self.consortium.create_genesis(validator_count, 1, round_seconds, settings, tables, start_delay_seconds)

    def run_scenario(self):
        consortium, options = self.consortium, self.options
        library, source = consortium.directory / "clock.so", Path(__file__).with_name("clock_offset.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
        os.environ.update(LD_PRELOAD=str(library), CLOCK_OFFSET_FILE=self.set_clock("clients"))
        settings = ""
        consortium.validator_settings += 'api_access = "public"\napi_threads = 1\nverifier_threads = 1\n'
        if options.seed % 2:
            settings = "period_round_count = 4"
            consortium.validator_settings += "log_retention_seconds = 0"
        consortium.create_public_benchmark(128, 4, seed=1, threshold=1)
        self.create_genesis(settings)
        for index in self.members:
            self.start_validator(index)
        consortium.start_agent(0)
        consortium.sleep_until_open(1)
        self.wait_for_progress()
        for _ in range(options.steps):
            kind = self.random.choice(
                CLOCK_STEP_KINDS if options.outages else BULK_STEP_KINDS if options.bulk else STEP_KINDS
            )
            # Pruned proofs do not outlast the loss of most disks.
            self.run_step("wipe" if kind == "disaster" and options.seed % 2 else kind)
        for index in set(self.members) - set(self.list_running()):
            self.log_step("start", index)
            self.start_validator(index)
        self.wait_for_progress()
        self.wait_for_backfill()
        status, report = consortium.try_command("audit --config auditor.toml --from-genesis")
        if status:
            raise Violation(f"the audit failed: {report}")


def main(scenario_class=Scenario):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seed", type=int, default=2, help="an odd seed prunes, and has no disaster")
    parser.add_argument("--steps", type=int, default=12)
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--round-seconds", type=int, default=1)
    parser.add_argument("--outages", action="store_true", help="long outages and wrong clocks, and no disaster")
    parser.add_argument("--bulk", action="store_true", help="large changes with crashes around their activation")
    options = parser.parse_args()
    if "CHECK_RECOVERY_HAS_NAMESPACE" not in os.environ:
        os.environ["CHECK_RECOVERY_HAS_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = tempfile.mkdtemp(prefix=f"recovery-{options.seed}-")
    try:
        with Consortium(options.binary, directory, 16000) as consortium:
            scenario_class(consortium, options).run_scenario()
    except Violation as violation:
        print(f"VIOLATION: {violation}\nthe logs are in {directory}")
        return 1
    except Exception:
        traceback.print_exc()
        print(f"HARNESS FAILURE; the logs are in {directory}")
        return 2
    shutil.rmtree(directory)
    print("no violation")
    return 0


if __name__ == "__main__":
    sys.exit(main())
