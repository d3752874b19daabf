"""The Reed-Solomon code of docs/encoding.md, by Lagrange interpolation over GF(2^16) in its Cantor basis."""

from functools import lru_cache

POLYNOMIAL, GROUP_ORDER, BLOCK_LENGTH = 0x1002D, 65535, 64
CANTOR_BASIS = [
    0x0001, 0xACCA, 0x3C0E, 0x163E, 0xC582, 0xED2E, 0x914C, 0x4012,
    0x6C98, 0x10D8, 0x6A72, 0xB900, 0xFDB8, 0xFB34, 0xFF38, 0x991E,
]  # fmt: skip


@lru_cache(None)
def build_tables() -> tuple[list[int], list[int]]:
    """Returns the logarithm of each nonzero element, and the element of each logarithm."""
    exponents, power, polynomials = {0: 0}, 1, [0]
    for exponent in range(GROUP_ORDER):
        exponents[power] = exponent
        power = power << 1 ^ POLYNOMIAL * (power >> 15)
    for vector in CANTOR_BASIS:
        polynomials += [polynomial ^ vector for polynomial in polynomials]
    logarithms = [exponents[polynomial] for polynomial in polynomials]
    return logarithms, sorted(range(1, GROUP_ORDER + 1), key=logarithms.__getitem__)


def list_points(data_count: int, recovery_count: int) -> tuple[range, range]:
    """Returns the points of the data, which is padded with zeros, and those of the recovery pieces."""
    data_width, recovery_width = (1 << (count - 1).bit_length() for count in (data_count, recovery_count))
    if (data_width, recovery_count) >= (recovery_width, data_count):
        return range(recovery_width, 1 << (recovery_width + data_count - 1).bit_length()), range(recovery_count)
    return range(data_width), range(data_width, data_width + recovery_count)


def encode_recovery_pieces(pieces: list[bytes], recovery_count: int) -> list[bytes]:
    """Each block of a piece has the low bytes of its elements, and then their high bytes."""
    logarithms, elements = build_tables()
    length, (data_points, recovery_points) = len(pieces[0]), list_points(len(pieces), recovery_count)
    halves = {start: min(BLOCK_LENGTH, length - start) // 2 for start in range(0, length, BLOCK_LENGTH)}
    offsets = [(low, low + half) for start, half in halves.items() for low in range(start, start + half)]
    recovery_pieces = [bytearray(length) for _ in recovery_points]
    for target, output in zip(recovery_points, recovery_pieces, strict=True):
        for source, piece in zip(data_points, pieces, strict=False):
            weight = sum(logarithms[target ^ x] - logarithms[source ^ x] for x in data_points if x != source)
            for low, high in offsets:
                if element := piece[low] | piece[high] << 8:
                    product = elements[(logarithms[element] + weight) % GROUP_ORDER]
                    output[low] ^= product & 255
                    output[high] ^= product >> 8
    return list(map(bytes, recovery_pieces))
