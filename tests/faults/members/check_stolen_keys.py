"""Uses each kind of key as its thief would, and compares the result with docs/security.md.

Usage: PYTHONPATH=tests python3 tests/faults/members/check_stolen_keys.py ZKPOT [SCENARIO...]

Each scenario uses only commands, and has its own four validators, which serve only members.
"""

import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

from harness import AUDITOR, PUBLIC_SCHEDULE, Consortium

ROUND_SECONDS = 3
# The first three have the registrar and recovery keys.
BANK_NAMES = ["a", "b", "c", "other"]


class Trial(Consortium):
    def start_ledger(self):
        self.create_public_benchmark(100, 4)
        tables = [PUBLIC_SCHEDULE, self.create_member("registrars", "registrar")]
        tables[-1] += "max_bank_count = 4\n"
        for name in BANK_NAMES:
            tables.append(self.create_member("banks", name))
            tables.append(f'recovery_key = "{self.create_client(f"{name}-recovery")}"')
            tables.append('registrar = "registrar"\n' if name != "other" else "")
        for index in range(3):
            self.create_client(f"thief-{index}")
        self.create_client("new")
        self.create_client("new-recovery")
        self.create_genesis(4, 0, ROUND_SECONDS, tables="\n".join(tables))
        self.start_validators(range(4))
        self.sleep_until_open(1, 0.1)

    def format_command(self, sender, command):
        """Replaces each {NAME} with that public key."""
        return f"{command.format_map(self.public_keys)} --config {sender}.toml"

    def run_as(self, sender, command):
        return self.run_command(self.format_command(sender, command))

    def apply_as(self, sender, command):
        """Returns once the edit is in effect."""
        report = self.run_as(sender, f"{command} --wait")
        self.sleep_until_open(report["activation_round"], 0.1)
        return report

    def assert_refused(self, sender, *commands):
        for command in commands:
            exit_status, report = self.try_command(self.format_command(sender, command))
            assert exit_status == 1, f"{sender} could run `{command}`: {report}"

    def read_bank(self, name):
        return self.run_as("auditor", f"member list --name {name}")["banks"][0]

    def assert_keys(self, name, key_name, recovery_key_name):
        bank, keys = self.read_bank(name), self.public_keys
        actual = bank["status"], bank["public_key"], bank["recovery_key"]
        assert actual == ("active", keys[key_name], keys[recovery_key_name]), bank

    def read_reward(self, submission):
        record = self.run_as("auditor", f"ledger show --round {submission['round']} --wait")
        (entry,) = [e for e in record["entries"] if e["submission_id"] == submission["submission_id"]]
        return entry["reward"]

    def submit_model(self, sender):
        return self.run_as(sender, "submit --model model.zkm")

    def wait_for_next_round(self):
        self.sleep_until_open(self.get_open_round() + 1, 0.05)

    def propose_edits(self, *edits):
        text = "".join(f"[[edits]]\n{edit}\n" for edit in edits)
        self.write_file("edits.toml", text)
        return self.run_as("operator-0", "change propose edits.toml --wait")["change_hash"]

    def approve_proposal(self, change_hash):
        self.run_as("operator-1", f"change approve {change_hash}")
        self.apply_as("operator-2", f"change approve {change_hash}")

    def propose_repair(self):
        options = "--registrar registrar --since-round 1 --public-key {new} --wait"
        return self.run_as("operator-0", f"change undo-registrar {options}")["change_hash"]


def check_bank_key(trial):
    trial.assert_refused(
        "a",
        "member replace-key --public-key {thief-0}",
        "member set-recovery-key --recovery-key {thief-0}",
        "member freeze --name b",
        "member add --name x --public-key {thief-0}",
    )
    assert trial.read_reward(trial.submit_model("a")) > 0
    trial.wait_for_next_round()
    before_freeze = trial.submit_model("a")
    report = trial.run_as("a-recovery", "member replace-key --public-key {new} --wait")
    assert report["round"] == before_freeze["round"]
    after_freeze = trial.submit_model("a")
    # The old key is still admitted in this round.
    trial.try_command(trial.format_command("a", "member freeze"))
    assert [trial.read_reward(before_freeze), trial.read_reward(after_freeze)] == [0, 0]
    trial.assert_refused("a", "submit --model model.zkm", "ledger show", "member unfreeze")
    trial.assert_keys("a", "new", "a-recovery")
    assert trial.read_reward(trial.submit_model("new")) > 0


def check_signed_request(trial):
    trial.run_as("a", "member freeze --output request")
    trial.run_command("member sign request --key a-recovery.key --output signed")
    trial.apply_as("other", "member submit signed")
    trial.apply_as("a-recovery", "member unfreeze")
    trial.assert_refused("other", "member submit signed --wait")
    trial.assert_keys("a", "a", "a-recovery")


def check_recovery_key(trial):
    trial.assert_refused(
        "a-recovery",
        "member freeze --name b",
        "member replace-key --name b --public-key {thief-0}",
        "member remove --name a",
        "member add --name x --public-key {thief-0}",
    )
    trial.apply_as("a-recovery", "member replace-key --public-key {thief-0} --recovery-key {thief-1}")
    assert trial.read_reward(trial.submit_model("thief-0")) > 0
    trial.wait_for_next_round()
    # The thief replaces the key again in the round of the registrar's remedy.
    trial.run_as("thief-1", "member replace-key --routine --public-key {thief-2}")
    remedy = "member replace-key --name a --public-key {new} --recovery-key {new-recovery}"
    trial.apply_as("registrar", remedy)
    trial.assert_keys("a", "new", "new-recovery")
    trial.assert_refused("thief-1", "member freeze --name a")
    trial.assert_refused("thief-2", "submit --model model.zkm")


def check_claimed_key(trial):
    key = trial.public_keys["new"]
    change_hash = trial.propose_edits(f'rotate_bank_key = {{ name = "a", public_key = "{key}" }}')
    trial.apply_as("other-recovery", "member replace-key --routine --public-key {new}")
    trial.approve_proposal(change_hash)
    trial.assert_keys("a", "new", "a-recovery")


def check_registrar_key(trial):
    trial.assert_refused(
        "registrar",
        "member freeze --name other",
        "member replace-key --name other --public-key {thief-0}",
    )
    trial.run_as("registrar", "member add --name x --public-key {thief-1}")
    trial.run_as("registrar", "member remove --name b")
    trial.apply_as("registrar", "member replace-key --name a --public-key {thief-0}")
    trial.assert_refused("registrar", "member add --name y --public-key {thief-2}")
    assert all(trial.read_reward(trial.submit_model(name)) > 0 for name in ["thief-0", "thief-1"])
    trial.apply_as("other-recovery", "member replace-key --routine --public-key {a}")
    trial.apply_as("registrar", "member freeze --all --and-registrar")
    trial.assert_refused("registrar", "member unfreeze --name a")
    trial.approve_proposal(trial.propose_repair())
    for name in BANK_NAMES[:3]:
        trial.assert_keys(name, name, f"{name}-recovery")
    for name in ["thief-0", "thief-1"]:
        trial.assert_refused(name, "submit --model model.zkm")


def check_planted_recovery_key(trial):
    """A registrar's thief sets a recovery key, and uses it while the repair is open."""
    trial.apply_as("registrar", "member set-recovery-key --name a --recovery-key {thief-0}")
    trial.apply_as("registrar", "member freeze --all --and-registrar")
    change_hash = trial.propose_repair()
    trial.apply_as("thief-0", "member replace-key --public-key {thief-1}")
    assert trial.read_reward(trial.submit_model("thief-1")) > 0
    trial.approve_proposal(change_hash)
    trial.assert_keys("a", "a", "a-recovery")
    trial.assert_refused("thief-1", "submit --model model.zkm")


def check_operator_key(trial):
    key = trial.public_keys["thief-0"]
    change_hash = trial.propose_edits(f'rotate_bank_key = {{ name = "a", public_key = "{key}" }}')
    assert trial.run_as("operator-0", f"change approve {change_hash} --wait")["approval_count"] == 1
    trial.assert_refused("operator-0", "member freeze --name a", "submit --model model.zkm")
    trial.assert_refused("operator-1", f"change retract {change_hash}")
    trial.create_client("as-validator", "validator-1")
    trial.assert_refused(
        "as-validator",
        f"change approve {change_hash}",
        f"change retract {change_hash}",
        "change propose edits.toml",
        "member freeze --name a",
    )
    entry = trial.describe_validator(0).replace(trial.public_keys["operator-0"], trial.public_keys["new"])
    trial.sleep_until_open(trial.submit_change([f"replace_validator = {entry}"], [1, 2, 3]), 0.1)
    for index in [1, 2]:
        report = trial.run_as(f"operator-{index}", f"change approve {change_hash} --wait")
        assert (report["result"], report["approval_count"]) == ("open", index), report
    trial.assert_keys("a", "a", "a-recovery")


def run_scenario(index, scenario):
    with (
        tempfile.TemporaryDirectory(prefix="zkpot-stolen-keys-") as directory,
        Trial(sys.argv[1], directory, 7100 + 10 * index) as trial,
    ):
        trial.start_ledger()
        scenario(trial)
        trial.run_command(f"audit {AUDITOR}")


def main():
    names = sys.argv[2:] or [name for name in globals() if name.startswith("check_")]
    with ThreadPoolExecutor(2) as pool:
        futures = [pool.submit(run_scenario, i, globals()[name]) for i, name in enumerate(names)]
        for name, future in zip(names, futures, strict=True):
            print(
                f"{name}: {future.exception()!r}" if future.exception() else f"{name}: passed",
                flush=True,
            )
    return int(any(future.exception() for future in futures))


if __name__ == "__main__":
    sys.exit(main())
