"""The Fiat-Shamir transcript (section 6)."""

import hashlib

from .group import ELEMENT_LENGTH, ORDER, Point, decode_point, decode_scalar
from .inputs import Benchmark, Statement
from .reader import Reader


class Transcript:
    def __init__(self, benchmark: Benchmark, statement: Statement, proof: bytes) -> None:
        label = f"zkpot/proof/v{statement.proof_version}".encode()
        self.state = label + benchmark.digest + statement.encode()
        self.reader = Reader(proof)

    def read_element(self) -> bytes:
        element = self.reader.read_bytes(ELEMENT_LENGTH)
        self.state += element
        return element

    def read_point(self) -> Point:
        return decode_point(self.read_element())

    def read_scalar(self) -> int:
        return decode_scalar(self.read_element())

    def draw_point(self, coordinate_count: int) -> list[int]:
        return [self.draw_challenge() for _ in range(coordinate_count)]

    def draw_challenge(self) -> int:
        challenge = 0
        while challenge == 0:
            self.state = hashlib.sha512(self.state).digest()
            challenge = int.from_bytes(self.state, "little") % ORDER
        return challenge
