"""Polls conditions with a timeout."""

import time
from collections.abc import Callable
from typing import TypeVar

POLL_INTERVAL_SECONDS = 0.05

Value = TypeVar("Value")


class HarnessError(RuntimeError):
    """A command has failed, or a precondition of the scenario does not hold."""


def poll_until(get_value: Callable[[], Value | None], timeout_seconds: float) -> Value | None:
    """Returns the first true result of `get_value`, or `None` after `timeout_seconds`."""
    end_time = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > end_time:
            return None
        time.sleep(POLL_INTERVAL_SECONDS)
    return value


def wait_until(
    description: str, get_value: Callable[[], Value | None], timeout_seconds: float = 60
) -> Value:
    """Like `poll_until`, but raises `TimeoutError` with `description` after `timeout_seconds`."""
    value = poll_until(get_value, timeout_seconds)
    if value is None:
        raise TimeoutError(f"waited {timeout_seconds} s until {description}")
    return value
