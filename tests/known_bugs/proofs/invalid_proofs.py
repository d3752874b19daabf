"""Builds signed submissions whose proofs are well-formed for their shape, but invalid."""

import hashlib
import math
import random
import struct
from pathlib import Path

from formats import compute_id, encode_value, hash_value
from generated_files import list_layer_shapes, write_checked_file
from nacl.signing import SigningKey

PRIME = 2**255 - 19
EDWARDS_D = -121665 * pow(121666, -1, PRIME) % PRIME
SQRT_M1 = pow(2, (PRIME - 1) // 4, PRIME)


def is_valid_point(s):
    """RFC 9496, section 4.3.1."""
    u1, u2 = 1 - s * s, 1 + s * s
    v = (-EDWARDS_D * u1 * u1 - u2 * u2) % PRIME
    radicand = v * u2 * u2 % PRIME
    root = pow(radicand, 3, PRIME) * pow(radicand, 7 * (PRIME - 5) // 8, PRIME) % PRIME
    if radicand * root * root % PRIME == PRIME - 1:
        root = root * SQRT_M1 % PRIME
    if s % 2 or radicand * root * root % PRIME != 1:
        return False
    x = 2 * s * root * u2 % PRIME
    x, y = PRIME - x if x % 2 else x, u1 * v * root * root * u2 % PRIME
    return y != 0 and x * y % PRIME % 2 == 0


# Each element is both a canonical scalar and a valid point.
ELEMENTS = [s.to_bytes(32, "little") for s in (2 * random.getrandbits(250) for _ in range(1200)) if is_valid_point(s)]


def lg(value):
    return (value - 1).bit_length()


def divide_ceil(numerator, denominator):
    return -(-numerator // denominator)


def compute_table_bits(row_count, series_count, extra):
    bits = min(max(lg(row_count) // 2 + extra, 12), 16)
    return max(bits, divide_ceil(lg(row_count) + lg(series_count), 2), lg(series_count))


def describe_forest(row_count, features, trees, leaves, slots, depth):
    """Returns the dimensions of docs/tree-proof.md, sections 1, 2 and 5."""
    is_extended = features > 512 or trees > 8192 or depth > 64 or trees * max(leaves, slots) > 2**19
    size = trees * leaves * (slots + depth + 15) + trees * slots * (depth + 52)
    microseconds, root = 4500 + 100 * depth + row_count // 512, math.isqrt(row_count * features)
    microseconds += size // 32768 + root // 4 + min(math.isqrt(size), 3500) if is_extended else size // 8192 + root // 3
    phi, n = lg(features), max(lg(row_count), 9)
    digit_count = (divide_ceil((slots + depth + 15) * leaves, slots) + 43 + phi + depth) * trees * slots

    def get_width(count, limit):
        return min(max(lg(count) // 2 + 5, 12), limit)

    m = get_width(digit_count, 18 if is_extended else 16)
    c = max(m, get_width(16 * row_count, 16), lg(depth * (2 * slots + 64) + 1536), lg(288 * depth + 2048))
    c = max(c, compute_table_bits(row_count, 32 * features, 7))
    model_rows = divide_ceil(digit_count, 2**m)
    count = model_rows + divide_ceil(16 * row_count, 2**c) + 1 + max(c + lg(model_rows), n + 4) + 2 * c
    count += (
        (6 + divide_ceil(phi, 3)) * depth + 4 * phi + 2 * n + 2 * lg(trees) + lg(leaves) + lg(slots) + lg(depth) + 130
    )
    shape = {"features": features, "trees": trees, "leaves": leaves, "slots": slots, "depth": depth}
    return {
        "shape": ["forest", shape], "model_rows": model_rows, "element_count": count, "column_bits": c,
        "microseconds": microseconds, "cost": 16 + divide_ceil(size, 2**22 if is_extended else 2**20),
    }  # fmt: skip


def describe_network(row_count, input_count, widths, option_bits):
    """Returns the dimensions of docs/proof.md, sections 2.2, 4 and 8.1."""
    layers = list_layer_shapes(input_count, widths, option_bits)
    slot_count = sum(
        (bits // 2 * divide_ceil(i, 16) + divide_ceil((s + 1) // 2, 16)) * o for i, o, bits, s, _ in layers
    )
    planes = sum(divide_ceil(o, 16) * ((s + 1) // 2 + 1) for _, o, _, s, _ in layers[:-1])
    planes += divide_ceil((layers[-1][3] + 1) // 2 + 1, 16)
    model_rows, count_rows = divide_ceil(slot_count, 256), lambda bits: divide_ceil(16 * row_count, 2**bits)
    limits = {12: 16, 13: 32, 14: 64, 15: 128, 16: 1536, 17: 3072, 18: math.inf}
    c = next(bits for bits, limit in limits.items() if count_rows(bits) == 1 or planes * count_rows(bits) <= limit)
    c += (planes * count_rows(c) > 900) + (planes * count_rows(c) > 3200)
    c = max(c, compute_table_bits(row_count, 1 + input_count, 6))
    count = model_rows + planes * count_rows(c) + 4 + max(lg(row_count), c - 4) + lg(model_rows + planes)
    count += 3 * sum(divide_ceil(width, 16) for width in widths) + 2 * c + 80
    digits = [i * o * bits // 2 for i, o, bits, _, _ in layers]
    microseconds = 3000 + math.isqrt(16 * row_count * planes) + 8 * planes + sum(digits) // 512
    return {
        "shape": ["network", {"inputs_and_options": input_count | option_bits << 13, "hidden_widths": widths}],
        "model_rows": model_rows, "element_count": count, "column_bits": c,
        "microseconds": microseconds + math.isqrt(row_count * input_count) // 16,
        "cost": planes + (input_count // 16 + digits[0] // 2**14 if option_bits or input_count > 128 else 0),
    }  # fmt: skip


def read_signing_key(path):
    return SigningKey(
        bytes.fromhex(Path(path).read_text().split()[-1])
        if Path(path).read_bytes()[:5] != b"ZKPOT"
        else Path(path).read_bytes()[12:44]
    )


def write_submission(path, key, header, proof):
    header["body"][1]["proof_hash"] = hash_value(3, "bytes", proof.hex())
    signature = key.sign(bytes.fromhex(compute_id(header))).signature.hex()
    transaction = {"header": header, "signature": signature, "proof": proof.hex()}
    write_checked_file(path, b"ZKPOTTXN", 1, encode_value("Transaction", transaction))


def write_invalid_submission(
    path, key, bank_id, chain_id, round_number, benchmark, digest, description, elements=ELEMENTS
):
    proof = b"".join(random.choices(elements, k=description["element_count"]))
    family, shape = description["shape"]
    domain, layout = (
        (b"zkpot/forest-commitment/v1", "Forest") if family == "forest" else (b"zkpot/commitment/v1", "Architecture")
    )
    content = struct.pack("<I", bank_id) + encode_value(layout, shape) + benchmark.schema_digest
    commitment = hashlib.sha256(domain + content + proof[: 32 * description["model_rows"]]).hexdigest()
    positive_count = int(benchmark.labels.sum())
    score = {"true_positives": positive_count, "true_negatives": len(benchmark.labels) - positive_count}
    body = {
        "benchmark_digest": digest, "shape": description["shape"], "commitment": commitment,
        "score": {**score, "false_positives": 0, "false_negatives": 0}, "proof_version": 3, "cutoff_record_hash": None,
    }  # fmt: skip
    sender = bytes(key.verify_key).hex()
    write_submission(
        path, key, {"chain_id": chain_id, "round": round_number, "sender": sender, "body": ["submission", body]}, proof
    )
