"""The agent, for one bank or for all that a processor hosts."""

from __future__ import annotations

import json
from collections.abc import Iterator
from typing import Any

from zkpot import _native
from zkpot._bank import check_rounds, disable_core_dumps
from zkpot._rows import FilePath
from zkpot.errors import InputError


class Agent:
    """Takes part in every round on other threads, as `zkpot agent` does, until it is stopped.

    Iterating yields its events as dicts, and ends once `last_round` is final and checked. An event
    counts as reported when the next one is requested, so a restart repeats an unhandled result.
    """

    def __init__(
        self,
        config: FilePath,
        *,
        bank_directory: FilePath | None = None,
        model: FilePath | None = None,
        passphrase: str | None = None,
        last_round: int | None = None,
        metrics_address: str | None = None,
    ) -> None:
        """Starts the agent, and disables core dumps.

        With `bank_directory`, it takes part for every subdirectory that has a bank.key and a
        model.zkm, and `config` may be any member's. With `model`, the path of a model file, it
        takes part for the bank of `config`.
        """
        path = model if bank_directory is None else bank_directory
        if path is None or (model is not None and bank_directory is not None):
            raise InputError("expected exactly one of bank_directory and model")
        check_rounds(last_round=last_round)
        disable_core_dumps()
        self._is_stopped = False
        self._native = _native.Agent(
            config, path, model is None, passphrase, last_round, metrics_address
        )

    def __iter__(self) -> Iterator[dict[str, Any]]:
        while not self._is_stopped and (text := self._native.receive_event()) is not None:
            yield json.loads(text)

    def stop(self) -> None:
        """Ends the agent and the iteration. Any thread may call it."""
        self._is_stopped = True
        self._native.stop()

    def __enter__(self) -> Agent:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()
