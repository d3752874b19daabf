"""The verifier's only error type."""


class VerificationError(Exception):
    """An input is malformed, or the proof fails a check."""


def check_equal(name: str, actual: object, expected: object) -> None:
    """Raises `VerificationError` unless the value called `name` is `expected`."""
    if actual != expected:
        raise VerificationError(f"{name} is {actual!r}, expected {expected!r}")


def check_range(name: str, actual: int, minimum: int, maximum: int) -> None:
    """Raises `VerificationError` unless `minimum <= actual <= maximum`."""
    if not minimum <= actual <= maximum:
        raise VerificationError(f"{name} is {actual}, expected {minimum} to {maximum}")
