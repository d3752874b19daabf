"""The public dimensions of a network (section 2.2) and of a forest (docs/tree-proof.md)."""

import struct
from dataclasses import astuple, dataclass
from typing import Any, ClassVar

from .errors import check_equal, check_range, parse_integer


@dataclass(frozen=True)
class InputOptions:
    has_missing_flags: bool = False
    has_logarithms: bool = False
    is_wide: bool = False

    def get_bits(self) -> int:
        return self.has_missing_flags + 2 * self.has_logarithms + 4 * self.is_wide


@dataclass(frozen=True)
class Architecture:
    FAMILY: ClassVar[int] = 0
    COMMITMENT_LABEL: ClassVar[bytes] = b"zkpot/commitment/v1"

    feature_count: int
    hidden_widths: tuple[int, ...]
    input_options: InputOptions

    def is_format_1(self) -> bool:
        return self.feature_count <= 128 and self.input_options == InputOptions()

    def count_feature_sums(self, proof_version: int) -> int:
        """Returns `F'` (section 2.3)."""
        if proof_version == 3:
            return 0
        is_sent = not self.is_format_1() or (proof_version == 2 and self.feature_count <= 64)
        return self.feature_count if is_sent else 0

    def encode(self) -> bytes:
        widths = self.hidden_widths
        inputs = self.feature_count + 8192 * self.input_options.get_bits()
        return struct.pack(f"<HI{len(widths)}H", inputs, len(widths), *widths)


@dataclass(frozen=True)
class ForestShape:
    FAMILY: ClassVar[int] = 1
    COMMITMENT_LABEL: ClassVar[bytes] = b"zkpot/forest-commitment/v1"

    feature_count: int  # F
    tree_count: int  # T
    leaf_count: int  # L
    slot_count: int  # S
    depth: int  # D

    def get_array_length(self) -> int:
        return self.tree_count * max(self.leaf_count, self.slot_count)

    def is_extended(self) -> bool:
        return (
            self.feature_count > 512
            or self.tree_count > 8192
            or self.depth > 64
            or self.get_array_length() > 2**19
        )

    def encode(self) -> bytes:
        return struct.pack("<5H", *astuple(self))


def parse_architecture(document: Any) -> Architecture:
    widths = document["hidden_widths"]
    check_range("hidden layer count", len(widths), 0, 3)
    return Architecture(
        feature_count=parse_integer("feature_count", document["feature_count"], 1, 4096),
        hidden_widths=tuple(parse_integer("hidden width", width, 1, 128) for width in widths),
        input_options=InputOptions(**document.get("input_options", {})),
    )


def parse_forest_shape(document: Any) -> ForestShape:
    def parse_power_of_two(name: str, minimum: int, maximum: int) -> int:
        value = parse_integer(name, document[name], minimum, maximum)
        check_equal(f"number of set bits in {name}", value.bit_count(), 1)
        return value

    shape = ForestShape(
        feature_count=parse_integer("feature_count", document["feature_count"], 1, 1024),
        tree_count=parse_power_of_two("tree_count", 16, 16384),
        leaf_count=parse_power_of_two("leaf_count", 16, 256),
        slot_count=parse_power_of_two("slot_count", 8, 256),
        depth=parse_power_of_two("depth", 8, 256),
    )
    check_range("array length", shape.get_array_length(), 1, 2**21)
    return shape
