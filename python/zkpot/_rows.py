"""Passes labelled rows to the reader that the commands use."""

from __future__ import annotations

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import TYPE_CHECKING, Literal, NamedTuple, Protocol, TypeAlias

from zkpot.errors import InputError

if TYPE_CHECKING:
    import pandas as pd


class ArrowTable(Protocol):
    """A Polars DataFrame, a PyArrow Table, or another source of Arrow data."""

    def __arrow_c_stream__(self) -> object: ...


FilePath: TypeAlias = str | os.PathLike[str]
RowSource: TypeAlias = "FilePath | pd.DataFrame | ArrowTable"
Label: TypeAlias = str | int | float | bool
DecimalMark: TypeAlias = Literal["point", "comma"]


class Rows(NamedTuple):
    """A CSV or Parquet file, and the options for reading it."""

    path: FilePath
    is_dataframe: bool
    label_column: str | None
    positive_label: str | None
    ignore_columns: list[str]
    fill_missing: bool
    decimal_mark: DecimalMark | None


def list_names(names: Sequence[str]) -> list[str]:
    """Returns `names` as a list. A single string is one name."""
    return [names] if isinstance(names, str) else [str(name) for name in names]


def format_label(label: Label | None) -> str | None:
    """Returns `label` as the text of a cell."""
    return None if label is None else str(label)


@contextmanager
def create_memory_file() -> Iterator[str]:
    """Yields the path of a new file that is never on a disk, and that no process leaves behind."""
    with open(os.memfd_create("zkpot"), "wb") as file:
        yield f"/proc/self/fd/{file.fileno()}"


@contextmanager
def open_rows(
    source: RowSource,
    label_column: str | None,
    positive_label: Label | None,
    ignore_columns: Sequence[str],
    fill_missing: bool,
    decimal_mark: DecimalMark | None,
) -> Iterator[Rows]:
    """Yields the file that `source` names, or else a Parquet copy of `source`."""
    ignored_names = list_names(ignore_columns)
    options = label_column, format_label(positive_label), ignored_names, fill_missing, decimal_mark
    if isinstance(source, str | os.PathLike):
        yield Rows(source, False, *options)
        return
    with create_memory_file() as path:
        write_parquet(source, path)
        yield Rows(path, True, *options)


def write_parquet(frame: pd.DataFrame | ArrowTable, path: str) -> None:
    """Writes the columns of `frame`, without a pandas index."""
    import pandas as pd
    import pyarrow as pa
    import pyarrow.parquet as pq

    try:
        if isinstance(frame, pd.DataFrame):
            table = pa.Table.from_pandas(frame, preserve_index=False)
        elif hasattr(frame, "__arrow_c_stream__"):
            table = pa.table(frame)
        else:
            raise TypeError(f"expected a path or a DataFrame, found {type(frame).__name__}")
        with open(path, "wb") as file:
            pq.write_table(
                table, file, compression="none", use_dictionary=False, write_statistics=False
            )
    except (pa.ArrowException, TypeError, ValueError) as error:
        raise InputError(f"the rows cannot be read: {error}") from error
