"""Runs a consortium of `zkpot` processes on loopback, only through the command line and the API.

Scripts import it as `harness`, with `tests` in PYTHONPATH.
"""

from .consortium import (
    AUDITOR,
    PUBLIC_BENCHMARK,
    PUBLIC_SCHEDULE,
    Consortium,
    create_tls_context,
    format_time,
)
from .scenario import run_scenario_script
from .waiting import HarnessError, poll_until, wait_until
from .workspace import Workspace

__all__ = [
    "AUDITOR",
    "PUBLIC_BENCHMARK",
    "PUBLIC_SCHEDULE",
    "Consortium",
    "HarnessError",
    "Workspace",
    "create_tls_context",
    "format_time",
    "poll_until",
    "run_scenario_script",
    "wait_until",
]
