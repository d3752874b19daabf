"""Passes labelled rows to the reader that the commands use."""

from __future__ import annotations

import os
from collections.abc import Sequence
from typing import TYPE_CHECKING, Literal, NamedTuple, Protocol, TypeAlias

from zkpot._native import MemoryFile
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

    source: FilePath | MemoryFile
    label_column: str | None
    positive_label: str | None
    ignore_columns: list[str]
    categorical_columns: list[str]
    fill_missing: bool
    decimal_mark: DecimalMark | None


def check_type(name: str, value: object, expected_type: type) -> None:
    """Raises `InputError` unless the argument `name` has the package's class `expected_type`."""
    if not isinstance(value, expected_type):
        found, expected = type(value).__name__, expected_type.__name__
        raise InputError(f"{name} has the type {found}, expected zkpot.{expected}")


def list_names(names: Sequence[str]) -> list[str]:
    """Returns `names` as a list. A single string is one name."""
    return [names] if isinstance(names, str) else [str(name) for name in names]


def format_label(label: Label | None) -> str | None:
    """Returns `label` as the text of a cell."""
    return None if label is None else str(label)


def list_category_columns(source: RowSource) -> list[str]:
    """Returns the names of the columns that have pandas' type `category`."""
    types = getattr(source, "dtypes", [])
    if not hasattr(types, "items"):
        return []
    return [str(name) for name, dtype in types.items() if dtype.name == "category"]


def to_file(source: RowSource, ignored_names: Sequence[str] = ()) -> FilePath | MemoryFile:
    """Returns a path as it is, and a DataFrame as Parquet, without a pandas index.

    The columns in `ignored_names` keep only their names, so they may have any type.
    """
    if isinstance(source, str | os.PathLike):
        return source

    import pandas as pd
    import pyarrow as pa
    import pyarrow.parquet as pq

    file = MemoryFile()
    try:
        if isinstance(source, pd.DataFrame):
            source = source.copy(deep=False)
            for name in source.columns:
                if str(name) in ignored_names:
                    source[name] = 0
            table = pa.Table.from_pandas(source, preserve_index=False)
        elif hasattr(source, "__arrow_c_stream__"):
            table = pa.table(source)
            for index, field in enumerate(table.schema):
                if field.name in ignored_names:
                    table = table.set_column(index, field.name, pa.repeat(0, len(table)))
                # PyArrow cannot write Polars' dictionaries of string views.
                elif pa.types.is_dictionary(field.type) and field.type.value_type == "string_view":
                    data_type = pa.dictionary(field.type.index_type, pa.large_string())
                    table = table.set_column(index, field.name, table[index].cast(data_type))
        else:
            raise TypeError(f"expected a path or a DataFrame, found {type(source).__name__}")
        with pa.OSFile(str(file.path), "w") as sink:
            pq.write_table(
                table, sink, compression="none", use_dictionary=False, write_statistics=False
            )
    except (pa.ArrowException, TypeError, ValueError) as error:
        raise InputError(f"the rows cannot be read: {error}") from error
    return file
