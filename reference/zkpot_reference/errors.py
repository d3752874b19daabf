"""The verifier's only error type, and the checks that raise it."""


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


def parse_integer(name: str, value: object, minimum: int, maximum: int) -> int:
    """Returns the JSON value called `name` if it is an integer from `minimum` to `maximum`."""
    if type(value) is not int:
        raise VerificationError(f"{name} is {value!r}, expected an integer")
    check_range(name, value, minimum, maximum)
    return value
