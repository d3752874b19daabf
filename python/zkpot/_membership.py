"""What registrars and banks change without the operators."""

from __future__ import annotations

import json
import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

from zkpot import _native
from zkpot._bank import check_retry_seconds, disable_core_dumps
from zkpot._rows import FilePath
from zkpot.errors import InputError, OutcomeUnknownError, RefusedError, SkippedEditError

if TYPE_CHECKING:
    import pandas as pd

BankRows: TypeAlias = "FilePath | pd.DataFrame | Iterable[Mapping[str, str | None]]"
BankNames: TypeAlias = "str | os.PathLike[str] | Iterable[str] | None"

ROW_COLUMNS = ("name", "public_key", "recovery_key", "delegate", "group")
BANK_TYPES = {
    "bank_id": "int64",
    "name": "string",
    "status": "string",
    "is_pending": "bool",
    "public_key": "string",
    "recovery_key": "string",
    "registrar": "string",
    "group": "string",
    "delegate": "string",
}


def list_cells(index: int, row: object) -> list[str]:
    """Returns the texts of `ROW_COLUMNS`, with an empty one for each missing value."""
    if not isinstance(row, Mapping):
        raise InputError(f"row {index} has the type {type(row).__name__}, expected a dict")
    for column, value in row.items():
        if column not in ROW_COLUMNS:
            raise InputError(f"row {index} has the column {column!r}, expected {ROW_COLUMNS}")
        if not isinstance(value, str | None):
            raise InputError(f"row {index}: {column} is {value!r}, expected a string")
    return [(row.get(column) or "").strip() for column in ROW_COLUMNS]


def convert_rows(rows: BankRows) -> Path | list[list[str]]:
    if isinstance(rows, str | os.PathLike):
        return Path(rows)
    records: Any = rows
    if hasattr(records, "notna"):
        records = records.astype(object).where(records.notna(), None).to_dict("records")
    elif hasattr(records, "to_dicts"):
        records = records.to_dicts()
    return [list_cells(index, row) for index, row in enumerate(records)]


def convert_names(names: BankNames) -> BankRows:
    if isinstance(names, os.PathLike):
        return names
    if names is None or isinstance(names, str):
        return [{"name": names}]
    if hasattr(names, "columns"):
        raise InputError("names is a DataFrame; pass its column `name`")
    return [{"name": name} for name in names]


def parse_report(text: str) -> dict[str, Any]:
    """Returns the JSON of a `member` command, or raises the exception of its failure."""
    report: dict[str, Any] = json.loads(text)
    if report["outcome"] == "refused":
        raise RefusedError(report["message"], report["round"], report["error_code"])
    if report["outcome"] == "unknown":
        unknown = next(sent for sent in report["transactions"] if sent["outcome"] == "unknown")
        message = "the edits may be saved; repeat the call, which sends only what is missing"
        raise OutcomeUnknownError(message, report["round"], Path(unknown["submission_file"]))
    if report.get("result") == "skipped":
        raise SkippedEditError([bank["name"] for bank in report["skipped_banks"]])
    return report


class Membership:
    """The `zkpot member` commands, for a registrar's key, a recovery key or a bank's key.

    `rows` are a DataFrame, dicts or the path of a CSV file. Their columns are `name`, `public_key`,
    `recovery_key`, `delegate` and `group`. `names` are one name, several, or the `pathlib.Path` of
    such a file. A bank's own keys may omit the name.

    Each edit returns the command's JSON. It sends nothing if a row is invalid, and can be repeated.
    With `wait`, it returns once the round is final.
    """

    def __init__(
        self,
        config: FilePath,
        *,
        key: FilePath | None = None,
        passphrase: str | None = None,
        retry_seconds: int = 10,
    ) -> None:
        """Reads `config` without connecting. `key`, such as a recovery key, replaces its key."""
        check_retry_seconds(retry_seconds)
        disable_core_dumps()
        self._native = _native.Membership(config, key, passphrase, retry_seconds)

    def fetch_banks(self) -> pd.DataFrame:
        """Returns all present and former banks; `attrs["round"]` is the open round."""
        import pandas as pd

        listing = json.loads(self._native.fetch_banks())
        frame = pd.DataFrame(listing["banks"], columns=list(BANK_TYPES)).astype(BANK_TYPES)
        frame.attrs["round"] = listing["round"]
        return frame

    def add_banks(
        self, rows: BankRows, *, wait: bool = False, timeout: float | None = None
    ) -> dict[str, Any]:
        """Adds banks, or readmits former ones."""
        return self._edit_banks("add", rows, wait, timeout)

    def replace_keys(
        self,
        rows: BankRows,
        *,
        routine: bool = False,
        wait: bool = False,
        timeout: float | None = None,
    ) -> dict[str, Any]:
        """Replaces banks' keys. The old ones are frozen, unless the replacement is `routine`."""
        return self._edit_banks("rotate_key" if routine else "replace_key", rows, wait, timeout)

    def set_recovery_keys(
        self, rows: BankRows, *, wait: bool = False, timeout: float | None = None
    ) -> dict[str, Any]:
        """Sets the keys with which banks can freeze and replace their own."""
        return self._edit_banks("set_recovery_key", rows, wait, timeout)

    def freeze_banks(
        self, names: BankNames = None, *, wait: bool = False, timeout: float | None = None
    ) -> dict[str, Any]:
        """Stops banks' keys from earning, sending and reading."""
        return self._edit_banks("freeze", convert_names(names), wait, timeout)

    def freeze_all_banks(
        self, *, and_registrar: bool = False, wait: bool = False, timeout: float | None = None
    ) -> dict[str, Any]:
        """Freezes the registrar's banks. Only operators can undo `and_registrar`."""
        return parse_report(self._native.freeze_all_banks(and_registrar, wait, timeout))

    def unfreeze_banks(
        self, names: BankNames = None, *, wait: bool = False, timeout: float | None = None
    ) -> dict[str, Any]:
        """Lets banks use their frozen keys again."""
        return self._edit_banks("unfreeze", convert_names(names), wait, timeout)

    def remove_banks(
        self, names: BankNames, *, wait: bool = False, timeout: float | None = None
    ) -> dict[str, Any]:
        """Ends banks' membership. Their balances remain."""
        return self._edit_banks("remove", convert_names(names), wait, timeout)

    def _edit_banks(
        self, operation: str, rows: BankRows, wait: bool, timeout: float | None
    ) -> dict[str, Any]:
        return parse_report(self._native.edit_banks(operation, convert_rows(rows), wait, timeout))
