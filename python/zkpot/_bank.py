"""A bank's submissions and verified reads."""

from __future__ import annotations

import io
import json
import resource
import time
from datetime import date, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from zkpot import _native
from zkpot._benchmark import Benchmark
from zkpot._model import Model
from zkpot._rows import FilePath, check_type
from zkpot.errors import BrokenPromiseError, InputError, OutcomeUnknownError, RefusedError

if TYPE_CHECKING:
    import pandas as pd

# The types are fixed, so that they are the same for a round without submissions.
LEADERBOARD_TYPES = {
    "rank": "Int64",
    "bank": "string",
    "ranking_score": "float64",
    "precision": "float64",
    "recall": "float64",
    "accuracy": "float64",
    "reward": "uint64",
    "true_positives": "int64",
    "false_positives": "int64",
    "true_negatives": "int64",
    "false_negatives": "int64",
    "bank_id": "int64",
    "submission_id": "string",
    "commitment": "string",
    "group": "string",
    "is_frozen": "bool",
}
STATEMENT_TYPES = {
    "round": "int64",
    "deadline": "string",
    "bank_id": "int64",
    "bank": "string",
    "submission_id": "string",
    "rank": "int64",
    "reward": "uint64",
}


class Receipt(NamedTuple):
    """A quorum's verified promise that a transaction is in its round's record."""

    round: int
    submission_id: str
    signature_count: int
    path: Path

    def __fspath__(self) -> str:
        return str(self.path)


def parse_outcome(text: str) -> Receipt:
    """Returns the receipt in the JSON of `zkpot submit`, or raises the outcome's exception."""
    report = json.loads(text)
    round = report["round"]
    if report["outcome"] == "refused":
        raise RefusedError(report["message"], round, report["error_code"])
    if report["outcome"] == "unknown":
        raise OutcomeUnknownError(report["message"], round, Path(report["submission_file"]))
    path = Path(report["receipt_file"])
    return Receipt(round, report["submission_id"], report["signature_count"], path)


def check_rounds(**rounds: int | None) -> None:
    """Raises `InputError` for a number that is not a round's."""
    for name, round in rounds.items():
        if round is not None and not 1 <= round < 2**63:
            raise InputError(f"{name} is {round}, but rounds start at 1")


def check_retry_seconds(retry_seconds: int) -> None:
    if not 0 <= retry_seconds < 2**32:
        raise InputError(f"retry_seconds is {retry_seconds}, expected 0 to {2**32 - 1}")


def disable_core_dumps() -> None:
    """A core dump would contain the secret key."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, resource.getrlimit(resource.RLIMIT_CORE)[1]))


class Bank:
    """One bank's key, state directory and connections. Threads may share it."""

    def __init__(
        self, config: FilePath, *, passphrase: str | None = None, retry_seconds: int = 10
    ) -> None:
        """Reads `config`, a bank.toml, without connecting, and disables core dumps.

        `passphrase` decrypts the key, and encrypts the copies of models in the state directory.
        `retry_seconds` is how long a transient refusal is retried.
        """
        check_retry_seconds(retry_seconds)
        disable_core_dumps()
        self._native = _native.Bank(config, passphrase, retry_seconds)

    def fetch_benchmark(self, round: int | None = None) -> Benchmark:
        """Returns the benchmark of `round`.

        The default is that of the open round or, if it has none, the public benchmark of its
        feature schema.
        """
        check_rounds(round=round)
        return Benchmark(self._native.fetch_benchmark(round, next_schema=False))

    def fetch_next_schema_benchmark(self) -> Benchmark:
        """Returns the public benchmark of the feature schema that a later round adopts."""
        return Benchmark(self._native.fetch_benchmark(None, next_schema=True))

    def fetch_metric(self) -> str:
        """Returns the metric that ranks the open round, for `Model.from_estimator`."""
        return self._native.fetch_metric()

    def submit(self, model: Model, *, timeout: float | None = None) -> Receipt:
        """Proves and submits `model` in the first round that admits it.

        If that takes a registration, this sends one, and waits for a holdout with a later cut-off.
        Repeated in one round with the same parameters, it returns the same receipt.
        """
        start_time = time.monotonic()
        selected = self._reuse_seed(model, timeout)
        return parse_outcome(self._native.submit(selected, timeout, time.monotonic() - start_time))

    def register(self, model: Model) -> Receipt:
        """Commits to the model that later holdouts will score, without waiting for one."""
        return parse_outcome(self._native.register(self._reuse_seed(model)))

    def _reuse_seed(self, model: Model, timeout: float | None = None) -> _native.Model:
        """Gives `model` the seed of an equal one that was sent, so that `save` writes that one."""
        check_type("model", model, Model)
        model._native = self._native.reuse_model(model._native, timeout)
        return model._native

    def resend(self, submission_file: FilePath, *, timeout: float | None = None) -> Receipt:
        """Sends the file of an `OutcomeUnknownError`, or one from `zkpot prove`.

        If `submit` raised the error while it registered, this also submits the model.
        """
        return parse_outcome(self._native.resend(submission_file, timeout))

    def verify_receipt(
        self, receipt: Receipt | FilePath, *, timeout: float | None = None
    ) -> dict[str, Any]:
        """Verifies the signatures of `receipt`, and returns the JSON of `zkpot receipt verify`.

        It needs no validator, unless the receipt names a configuration that this bank lacks.
        """
        report: dict[str, Any] = json.loads(self._native.verify_receipt(receipt, timeout))
        return report

    def explain_receipt(
        self, receipt: Receipt | FilePath, *, wait: bool = False, timeout: float | None = None
    ) -> dict[str, Any]:
        """Verifies `receipt`, and returns the JSON of `zkpot receipt explain`.

        Its `status` is `included`, with `rank` and `reward`, or without `wait` perhaps `pending`.
        """
        report: dict[str, Any] = json.loads(self._native.explain_receipt(receipt, wait, timeout))
        if report["status"] == "absent":
            raise BrokenPromiseError(f"{report['explanation']} {report['warning']}")
        return report

    def fetch_leaderboard(
        self, round: int | None = None, *, wait: bool = False, timeout: float | None = None
    ) -> pd.DataFrame:
        """Returns the submissions of a final round, best first; `attrs["round"]` is its number.

        The default is the latest final round, or with `wait` the open one.
        """
        import pandas as pd

        check_rounds(round=round)
        round, text = self._native.fetch_leaderboard(round, wait, timeout)
        frame = pd.DataFrame(json.loads(text), columns=list(LEADERBOARD_TYPES))
        frame = frame.astype(LEADERBOARD_TYPES)
        frame.attrs["round"] = round
        return frame

    def fetch_statement(
        self,
        first: int | date | None = None,
        last: int | date | None = None,
        *,
        bank: str | None = None,
        time_zone: str = "UTC",
    ) -> pd.DataFrame:
        """Returns one row per final round and ranked bank, or only those of the name `bank`.

        `first` and `last` are inclusive. Each is a round, or the date of deadlines in `time_zone`.
        """
        import pandas as pd

        first_round, first_date = split_bound("first", first)
        last_round, last_date = split_bound("last", last)
        rounds, dates = (first_round, last_round), (first_date, last_date)
        csv = io.BytesIO(self._native.fetch_statement(rounds, dates, time_zone, bank))
        frame = pd.read_csv(csv, dtype=STATEMENT_TYPES, keep_default_na=False)
        # The CSV has these prefixes for spreadsheets.
        return frame.assign(
            deadline=pd.to_datetime(frame["deadline"], utc=True, format="ISO8601").dt.as_unit("ms"),
            bank=frame["bank"].str.removeprefix("'"),
            submission_id=frame["submission_id"].str.removeprefix("0x"),
        )


def split_bound(name: str, bound: int | date | None) -> tuple[int | None, str | None]:
    """Returns `bound` as a round or as the text of a date."""
    if isinstance(bound, datetime | str):
        raise InputError(f"{name} is {bound!r}, expected a round number or a datetime.date")
    if isinstance(bound, date):
        return None, bound.isoformat()
    check_rounds(**{name: bound})
    return bound, None
