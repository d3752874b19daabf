"""Verifies one proof. Exits with 0 if it is valid, 1 if it is invalid and 2 on a usage error."""

import argparse
import sys
from pathlib import Path

from .errors import VerificationError
from .verifier import read_vector, verify_proof


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m zkpot_reference", description=__doc__)
    parser.add_argument(
        "directory", type=Path, help="contains benchmark.bin, statement.json and proof.bin"
    )
    try:
        verify_proof(*read_vector(parser.parse_args().directory))
    except OSError as error:
        parser.error(str(error))
    except VerificationError as error:
        print(f"invalid: {error}")
        return 1
    print("valid")
    return 0


if __name__ == "__main__":
    sys.exit(main())
