"""Proves a private model's score to a Zero-Knowledge Proof of Training ledger."""

from zkpot._native import VERSION as __version__
from zkpot.errors import (
    BrokenPromiseError,
    FidelityError,
    InputError,
    NoBenchmarkError,
    NotFinalError,
    OutcomeUnknownError,
    PassphraseError,
    ProofError,
    RefusedError,
    SkippedEditError,
    UnavailableError,
    VerificationError,
    WaitTimeoutError,
    ZkpotError,
)

# The `zkpot` command imports this module, so `typing` and the classes load only on demand.
TYPE_CHECKING = False
if TYPE_CHECKING:
    from zkpot._agent import Agent
    from zkpot._bank import Bank, Receipt
    from zkpot._benchmark import Benchmark
    from zkpot._membership import Membership
    from zkpot._model import Model
else:

    def __getattr__(name: str) -> object:
        if name not in __all__:
            raise AttributeError(f"module 'zkpot' has no attribute {name!r}")
        from zkpot import _agent, _bank, _membership

        return getattr({"Agent": _agent, "Membership": _membership}.get(name, _bank), name)

    def __dir__() -> list[str]:
        return __all__


__all__ = [
    "Agent",
    "Bank",
    "Benchmark",
    "BrokenPromiseError",
    "FidelityError",
    "InputError",
    "Membership",
    "Model",
    "NoBenchmarkError",
    "NotFinalError",
    "OutcomeUnknownError",
    "PassphraseError",
    "ProofError",
    "Receipt",
    "RefusedError",
    "SkippedEditError",
    "UnavailableError",
    "VerificationError",
    "WaitTimeoutError",
    "ZkpotError",
    "__version__",
]
