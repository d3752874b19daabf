"""A cursor over a byte string."""

import struct

from .errors import VerificationError, check_range


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        check_range("field length", length, 0, len(self.data) - self.offset)
        self.offset += length
        return self.data[self.offset - length : self.offset]

    def read_integer(self, length: int) -> int:
        return int.from_bytes(self.read_bytes(length), "little")

    def read_u32(self) -> int:
        return self.read_integer(4)

    def read_f64(self) -> float:
        return float(struct.unpack("<d", self.read_bytes(8))[0])

    def read_name(self) -> str:
        length = self.read_u32()
        check_range("name length", length, 1, 256)
        try:
            return self.read_bytes(length).decode()
        except UnicodeDecodeError as error:
            raise VerificationError(f"a name is not UTF-8: {error}") from error
