"""One exception for each outcome other than success."""

from os import PathLike


class ZkpotError(Exception):
    """The base class of this package's exceptions."""


class InputError(ZkpotError, ValueError):
    """An argument, file, DataFrame or estimator is invalid or unsupported."""


class PassphraseError(InputError):
    """A file is encrypted, and the passphrase is missing or wrong."""


class FidelityError(ZkpotError):
    """The provable integer model differs too much from the estimator."""


class NoBenchmarkError(ZkpotError):
    """The round has no benchmark, or its rows have not been released."""


class ProofError(ZkpotError):
    """The proof needs more memory than is available, or more time than the rounds leave."""


class RefusedError(ZkpotError):
    """No attempt from this state directory has put the transaction in the ledger, or ever will.

    `code` is an `error_code` of `zkpot submit`.
    """

    def __init__(self, message: str, round: int, code: str) -> None:
        super().__init__(message, round, code)
        self.round = round
        self.code = code

    def __str__(self) -> str:
        return f"round {self.round}: {self.code}: {self.args[0]}"


class OutcomeUnknownError(ZkpotError):
    """The transaction may yet be saved. `Bank.resend(submission_file)` settles its outcome."""

    def __init__(self, message: str, round: int, submission_file: PathLike[str]) -> None:
        super().__init__(message, round, submission_file)
        self.round = round
        self.submission_file = submission_file

    def __str__(self) -> str:
        return f"round {self.round}: {self.args[0]}; the file is {self.submission_file}"


class SkippedEditError(ZkpotError):
    """Another edit took precedence for the banks in `names`. Any other bank's edits apply."""

    def __init__(self, names: list[str]) -> None:
        super().__init__(names)
        self.names = names

    def __str__(self) -> str:
        return (
            f"another edit took precedence for {len(self.names)} banks, from {self.names[0]!r} on"
        )


class NotFinalError(ZkpotError):
    """The requested round is not final yet."""


class UnavailableError(ZkpotError):
    """Too few validators answered a read."""


class WaitTimeoutError(ZkpotError, TimeoutError):
    """The call did not end within its `timeout`. It is safe to repeat."""


class VerificationError(ZkpotError):
    """A receipt is invalid, or the validators' signed answers contradict each other."""


class BrokenPromiseError(VerificationError):
    """The final record lacks a transaction that has a valid receipt. Keep the receipt file."""
