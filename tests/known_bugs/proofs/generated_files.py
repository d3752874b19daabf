"""Writes benchmark and model files from arrays, and scores models independently of zkpot."""

import hashlib
import os
import struct
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

MISSING_CODE, OTHER_CODE = 16383, 511


def encode_name(name):
    return struct.pack("<I", len(name.encode())) + name.encode()


def write_checked_file(path, magic, version, content):
    data = magic + struct.pack("<I", version) + content
    Path(path).write_bytes(data + hashlib.sha256(data).digest())
    os.chmod(path, 0o600)


@dataclass
class Column:
    kind: str
    centre: float = 0.0
    step: float = 1.0
    knots: list = field(default_factory=lambda: [(-8191.0, 0), (8191.0, 16382)])
    has_fractions: bool = False
    category_count: int = 0


class Benchmark:
    def __init__(self, columns, codes, labels, fractions=None, salt=bytes(32)):
        self.columns, self.codes, self.labels, self.salt = columns, codes, labels, salt
        self.fractions = np.zeros((len(labels), 0), np.int16) if fractions is None else fractions
        self.format = 1 if all(c.kind == "linear" for c in columns) and len(columns) <= 128 else 2
        schema = struct.pack("<I", 0) if self.format == 2 else b""
        schema += struct.pack("<I", len(columns))
        for index, column in enumerate(columns):
            schema += encode_name(f"f{index}") + struct.pack("<dd", column.centre, column.step)
            if self.format == 1:
                continue
            if column.kind == "linear":
                schema += b"\0"
            elif column.kind == "numeric":
                schema += b"\1" + struct.pack("<I", len(column.knots))
                schema += b"".join(struct.pack("<dH", *knot) for knot in column.knots)
                schema += bytes([column.has_fractions])
            else:
                schema += b"\2" + struct.pack("<I", column.category_count)
                schema += b"".join(encode_name(f"c{k}") for k in range(column.category_count))
        self.schema = schema + encode_name("label")
        self.schema_digest = hashlib.sha256(b"zkpot/schema/v1" + self.schema).digest()

    def write_file(self, path):
        parts = [self.schema, self.salt, struct.pack("<I", self.codes.size)]
        parts += [(self.codes.astype(np.int16) - np.int16(8191)).astype("<i2").tobytes()]
        parts += [struct.pack("<I", len(self.labels)), self.labels.astype(np.uint8).tobytes()]
        if self.format == 2:
            parts += [struct.pack("<I", self.fractions.size), self.fractions.astype("<i2").tobytes()]
        write_checked_file(path, b"ZKPOTBEN", self.format, b"".join(parts))

    def count_score(self, predictions):
        labels = self.labels.astype(bool)
        pairs = [(1, 1), (0, 0), (1, 0), (0, 1)]
        return [int(((predictions == bool(p)) & (labels == bool(y))).sum()) for p, y in pairs]

    def count_inputs(self, option_bits):
        numeric_count = sum(c.kind != "categorical" for c in self.columns)
        category_count = sum(c.category_count + 1 for c in self.columns if c.kind == "categorical")
        return category_count + numeric_count * (1 + (option_bits & 1) + (option_bits >> 1 & 1))

    def compute_inputs(self, option_bits):
        is_wide = bool(option_bits & 4)
        scale, groups, fraction_index = 1024 if is_wide else 1, [[], [], [], []], 0
        for index, column in enumerate(self.columns):
            codes = self.codes[:, index].astype(np.int64)
            is_missing = codes == MISSING_CODE
            if column.kind == "categorical":
                groups[1] += [256 * scale * (codes == k) for k in [*range(column.category_count), MISSING_CODE]]
                continue
            fractions = np.zeros(len(codes))
            if column.has_fractions:
                fractions = self.fractions[:, fraction_index] * float(is_wide)
                fraction_index += 1
            with np.errstate(all="ignore"):
                if column.kind == "linear":
                    values, raw_values = scale * (codes - 8191), column.centre + column.step * (codes - 8191)
                else:
                    raw_values = interpolate_values(column, codes, 0 * fractions)
                    values = np.zeros(len(codes), np.int64)
                    if column.step:
                        limit = 8191 * (8192 if is_wide else 1)
                        steps = (interpolate_values(column, codes, fractions) - column.centre) / column.step * scale
                        magnitude = np.minimum(np.abs(steps), limit)
                        whole = np.floor(magnitude)
                        values = (np.sign(steps) * (whole + (magnitude - whole >= 0.5))).astype(np.int64)
                logarithms = compute_logarithms(raw_values) - compute_logarithms(np.array([column.centre]))
            groups[0].append(values * ~is_missing)
            groups[2] += [256 * scale * is_missing] * (option_bits & 1)
            groups[3] += [scale * np.clip(logarithms, -8191, 8191) * ~is_missing] * (option_bits >> 1 & 1)
        return np.stack([series for group in groups for series in group], 1).astype(np.int64)


def interpolate_values(column, codes, fractions):
    values, knot_codes = (np.array(part) for part in zip(*column.knots, strict=False))
    lower = np.searchsorted(knot_codes, codes, "right") - 1
    upper = np.minimum(lower + 1, len(values) - 1)
    position = (codes - knot_codes[lower] + fractions / 32768) / np.maximum(knot_codes[upper] - knot_codes[lower], 1)
    return np.where(
        codes == knot_codes[lower], values[lower], values[lower] + (values[upper] - values[lower]) * position
    )


def compute_logarithms(values):
    mantissa, exponent = np.frexp(np.minimum(1 + np.abs(values), np.finfo(float).max))
    mantissa, exponent = 2 * mantissa, exponent.astype(np.int64) - 1
    for _ in range(8):
        mantissa = mantissa * mantissa
        exponent = 2 * exponent + (mantissa >= 2)
        mantissa = np.where(mantissa >= 2, mantissa / 2, mantissa)
    return np.where(values < 0, -exponent, exponent)


def encode_forest(benchmark, trees, bias):
    """A node is an integer leaf, or (feature, test kind, operands, is_missing_left, left, right)."""
    parts = [benchmark.schema_digest, b"\0\0", struct.pack("<HI", len(benchmark.columns), len(trees))]
    for nodes in trees:
        parts.append(struct.pack("<I", len(nodes)))
        for node in nodes:
            if not isinstance(node, tuple):
                parts.append(struct.pack("<Bi", 0, node))
                continue
            feature, kind, operands, is_missing_left, left, right = node
            test = (
                struct.pack("<H", operands[0])
                if kind == 0
                else struct.pack(f"<I{len(operands)}H", len(operands), *operands)
            )
            parts.append(
                struct.pack("<BHB", 1, feature, kind) + test + struct.pack("<BII", is_missing_left, left, right)
            )
    return b"".join([*parts, struct.pack("<i", bias), os.urandom(32), struct.pack("<IIId", 0, 0, 0, 0.0)])


def write_forest(path, benchmark, trees, bias):
    write_checked_file(path, b"ZKPOTMOD", 2, encode_forest(benchmark, trees, bias))


def score_forest(benchmark, trees, bias):
    margins = np.full(len(benchmark.labels), bias, np.int64)
    columns = np.ascontiguousarray(benchmark.codes.T)
    for nodes in trees:
        pending = [(0, np.arange(len(margins)))]
        while pending:
            index, rows = pending.pop()
            if not len(rows):
                continue
            if not isinstance(nodes[index], tuple):
                margins[rows] += nodes[index]
                continue
            feature, kind, operands, is_missing_left, left, right = nodes[index]
            codes = columns[feature][rows]
            is_left = (
                np.isin(codes, operands)
                if kind == 1
                else (len(operands) - np.searchsorted(operands, codes, "left")) % 2 == 1
            )
            is_left = np.where(codes == MISSING_CODE, bool(is_missing_left), is_left)
            pending += [(left, rows[is_left]), (right, rows[~is_left])]
    return benchmark.count_score(margins >= 0)


def list_layer_shapes(input_count, widths, option_bits):
    """Returns (inputs, outputs, weight bits, sum bits, shift) of each layer."""
    is_wide = bool(option_bits & 4)
    input_bits, weight_bits = (26, 16) if is_wide else (13, 8)

    def count_sum_bits(count, bits):
        return (bits + weight_bits - 1 + (count - 1).bit_length()) | 1

    cap = 38 if is_wide else [0, 18, 24, 32][len(widths)]
    if not is_wide and (option_bits or input_count > 128):
        cap += max(0, count_sum_bits(input_count, input_bits) - 25)
    shapes = []
    for index, output_count in enumerate([*widths, 1]):
        sum_bits = count_sum_bits(input_count, input_bits)
        shift = max(0, sum_bits + 1 - cap) if index < len(widths) else 0
        shapes.append((input_count, output_count, weight_bits, sum_bits, shift))
        input_count, input_bits = output_count, sum_bits + 1 - shift
    return shapes


def write_network(path, benchmark, widths, option_bits, layers):
    """`layers` has (weights[output, input], biases) pairs."""
    input_count = layers[0][0].shape[1]
    parts = [
        benchmark.schema_digest,
        struct.pack(f"<HI{len(widths)}HI", input_count | option_bits << 13, len(widths), *widths, len(layers)),
    ]
    for weights, biases in layers:
        parts += [struct.pack("<I", weights.size), weights.astype("<i2" if option_bits & 4 else "i1").tobytes()]
        parts += [struct.pack("<I", len(biases)), biases.astype("<i8").tobytes()]
    parts += [os.urandom(32), b"\0", bytes(8), bytes(8 * sum(w.size + len(b) for w, b in layers))]
    write_checked_file(path, b"ZKPOTMOD", 2, b"".join(parts))


def compute_logits(inputs, widths, option_bits, layers):
    values = inputs
    for index, ((weights, biases), shape) in enumerate(
        zip(layers, list_layer_shapes(inputs.shape[1], widths, option_bits), strict=False)
    ):
        values = values @ weights.T.astype(np.int64) + biases
        values = np.maximum(values, 0) >> shape[4] if index < len(widths) else values
    return values[:, 0]
