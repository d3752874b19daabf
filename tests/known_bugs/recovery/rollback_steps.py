"""Steps that the rollback scripts share."""

import shutil
import signal

from consortium import poll_until, wait_until

UNSET_CLOCK_OFFSET_SECONDS = -365 * 86400


def launch_validators(consortium, validator_count=4, round_seconds=4):
    consortium.create_genesis(validator_count, bank_count=1, round_seconds=round_seconds)
    for index in range(validator_count):
        consortium.start_validator(index)
    wait_until_reported(consortium, range(validator_count), 1)


def wait_until_reported(consortium, indices, round_number):
    wait_until(
        f"round {round_number} is reported", lambda: min(map(consortium.get_reported_round, indices)) >= round_number
    )


def stop_validators(consortium, indices):
    for index in indices:
        consortium.stop_validator(index, signal.SIGTERM)


def set_clock_offsets(consortium, indices, offset_seconds):
    for index in indices:
        consortium.set_clock_offset(index, offset_seconds)


def create_snapshot(consortium, index):
    """docs/security.md counts a copy without `origin` and `watermark` as a snapshot of a whole disk."""
    consortium.signal_validator(index, signal.SIGSTOP)
    shutil.copytree(
        consortium.directory / f"validator-{index}",
        consortium.directory / f"snapshot-{index}",
        ignore=shutil.ignore_patterns("origin*", "watermark"),
    )
    consortium.signal_validator(index, signal.SIGCONT)


def restore_snapshot(consortium, index):
    consortium.delete_data(index)
    (consortium.directory / f"snapshot-{index}").rename(consortium.directory / f"validator-{index}")


def record_submission(consortium, indices):
    """Returns the round of a saved submission and its header, once `indices` report it."""
    round_number = consortium.run_command("submit --config bank-0.toml --model model.zkm")["round"]
    wait_until_reported(consortium, indices, round_number)
    return round_number, fetch_header(consortium, indices[0], round_number)


def fetch_header(consortium, index, round_number):
    response = consortium.fetch_json(index, f"/v1/records/{round_number}/header")
    return response and response["header"]


def check_record_is_kept(consortium, index, round_number, expected, timeout_seconds):
    """Returns exit status 1 if validator `index` serves another header of the round, and a summary."""
    actual = poll_until(lambda: fetch_header(consortium, index, round_number), timeout_seconds)
    if actual and actual != expected:
        record = consortium.run_command(f"ledger show --config auditor.toml --round {round_number}")
        return 1, (
            f"BUG: round {round_number} was reported with a saved submission, and validator {index} "
            f"now reports another record of it, with {len(record['entries'])} entries"
        )
    status, body = consortium.send_request(index, "/ready")
    if status is None:
        raise RuntimeError(f"validator {index} does not answer")
    return 0, f"round {round_number} was not decided again; /ready of validator {index}: {status} {body[:130]}"
