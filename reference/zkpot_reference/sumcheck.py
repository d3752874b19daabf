"""Hidden messages, sumcheck rounds and the recorded equations (section 8.2)."""

from collections.abc import Iterable
from dataclasses import dataclass

from .expression import Expression, evaluate_polynomial
from .group import Point
from .transcript import Transcript

RANGE_DEGREE = 4


def evaluate_range_polynomial(digit: int) -> int:
    """Returns `P(digit)`."""
    return digit * (digit - 1) * (digit - 2) * (digit - 3)


@dataclass(frozen=True)
class HiddenMessage:
    commitment: Point
    indexes: range


class Sumcheck:
    """The verifier's state. The opening proves that every recorded expression is zero."""

    def __init__(self, transcript: Transcript) -> None:
        self.transcript = transcript
        self.messages: list[HiddenMessage] = []
        self.recorded: list[Expression] = []
        self.claim = Expression()

    def read_hidden_message(self, value_count: int) -> list[Expression]:
        start = self.messages[-1].indexes.stop if self.messages else 0
        indexes = range(start, start + value_count)
        self.messages.append(HiddenMessage(self.transcript.read_point(), indexes))
        return [Expression(0, {index: 1}) for index in indexes]

    def run_rounds(self, round_count: int, degree: int) -> list[int]:
        """Returns the rounds' challenges."""
        point = []
        for _ in range(round_count):
            g = self.read_hidden_message(degree + 1)
            point.append(self.transcript.draw_challenge())
            self.recorded.append(evaluate_polynomial(g, 0) + evaluate_polynomial(g, 1) - self.claim)
            self.claim = evaluate_polynomial(g, point[-1])
        return point

    def read_masked_values(
        self, values: Iterable[Expression], masks: Iterable[Expression], theta: int
    ) -> list[int]:
        """Reads `value + theta mask` for each value, and records that it is right."""
        masked = []
        for value, mask in zip(values, masks, strict=True):
            masked.append(self.transcript.read_scalar())
            self.recorded.append(value + mask * theta - masked[-1])
        return masked
