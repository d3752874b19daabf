"""Proves a private model's score to a Zero-Knowledge Proof of Training ledger."""

from zkpot._bank import Bank, Receipt
from zkpot._benchmark import Benchmark
from zkpot._model import Model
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
    UnavailableError,
    VerificationError,
    WaitTimeoutError,
    ZkpotError,
)

__all__ = [
    "Bank",
    "Benchmark",
    "BrokenPromiseError",
    "FidelityError",
    "InputError",
    "Model",
    "NoBenchmarkError",
    "NotFinalError",
    "OutcomeUnknownError",
    "PassphraseError",
    "ProofError",
    "Receipt",
    "RefusedError",
    "UnavailableError",
    "VerificationError",
    "WaitTimeoutError",
    "ZkpotError",
    "__version__",
]
