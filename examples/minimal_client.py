"""Submits a transaction by the direct route of docs/api.md, and verifies its receipt.

    pip install cryptography py-ed25519-zebra-bindings
    zkpot genesis show genesis.zkc --json > configuration.json
    zkpot key export-pem bank.key --output bank.pem
    zkpot prove --config bank.toml --model model.zkm --output proof.submission
    python minimal_client.py configuration.json proof.submission receipt.json --submit bank.pem

Without --submit, it verifies an existing receipt offline. The configuration must be that of the
transaction's round: after a change, show a checkpoint instead of the genesis. Unlike `zkpot
submit`, it sends no notice and reads no inclusion proof. After an error, the transaction may still
be recorded; run it again in the same round.
"""

import argparse
import hashlib
import http.client
import json
import os
import ssl
import struct
import sys
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from ed25519_zebra import ed_verify

Json = dict[str, Any]
HEADER_DOMAIN, ATTEMPT_DOMAIN, TOKEN_DOMAIN, VOTE_DOMAIN, ACK_DOMAIN = 2, 4, 31, 32, 33
ATTEMPT, ADMISSION, GOAL_VOTE, GOAL_RECEIPT = b"\x00", b"\x02", b"\x00", b"\x01"
TIMEOUT_SECONDS = 10


def compute_hash(domain: int, encoding: bytes) -> bytes:
    return hashlib.sha256(b"zkpot/1" + bytes([domain]) + encoding).digest()


def is_valid_signature(public_key: bytes, signature: bytes, digest: bytes) -> bool:
    """Follows ZIP 215. OpenSSL and libsodium reject some signatures of valid receipts."""
    return bool(ed_verify(signature, digest, public_key))


@dataclass(frozen=True)
class Transaction:
    encoding: bytes
    header: bytes
    round_number: int
    sender: bytes
    id: bytes


def read_transaction(path: Path) -> Transaction:
    content = path.read_bytes()
    if content[:8] != b"ZKPOTTXN" or hashlib.sha256(content[:-32]).digest() != content[-32:]:
        raise ValueError(f"{path} is not an intact transaction file")
    encoding = content[12:-32]
    _chain_id, round_number, sender = struct.unpack_from("<32sQ32s", encoding)
    # The header's length depends on its body. Its signature and the proof's length follow it.
    for length in range(73, len(encoding) - 67):
        signature, proof_length = struct.unpack_from("<64sI", encoding, length)
        if length + 68 + proof_length == len(encoding):
            transaction_id = compute_hash(HEADER_DOMAIN, encoding[:length])
            if is_valid_signature(sender, signature, transaction_id):
                return Transaction(
                    encoding, encoding[:length], round_number, sender, transaction_id
                )
    raise ValueError(f"{path} has no valid signature of its sender")


@dataclass(frozen=True)
class Statement:
    """A `Vote` or an `Ack`, with the round and the configuration under which it is signed."""

    configuration: Json
    round_number: int
    domain: int
    claim: bytes

    def get_quorum(self) -> int:
        validator_count = len(self.configuration["validators"])
        return validator_count - (validator_count - 1) // 3

    def is_signed_by(self, item: Json) -> bool:
        validators = self.configuration["validators"]
        configuration_hash = bytes.fromhex(self.configuration["configuration_hash"])
        encoding = configuration_hash + struct.pack("<Q", self.round_number) + self.claim
        return item["signer"] in range(len(validators)) and is_valid_signature(
            bytes.fromhex(validators[item["signer"]]["public_key"]),
            bytes.fromhex(item["signature"]),
            compute_hash(self.domain, encoding),
        )

    def verify_certificate(self, signatures: list[Json]) -> None:
        signers = [item["signer"] for item in signatures]
        if signers != sorted(set(signers)):
            raise ValueError(f"the signers {signers} are not strictly ascending")
        if len(signers) < self.get_quorum():
            raise ValueError(f"{len(signers)} signatures are below the quorum {self.get_quorum()}")
        for item in signatures:
            if not self.is_signed_by(item):
                raise ValueError(f"the signature of signer {item['signer']} is invalid")

    def encode_certificate(self, signatures: list[Json]) -> bytes:
        configuration_hash = bytes.fromhex(self.configuration["configuration_hash"])
        encoding = struct.pack("<Q", self.round_number) + configuration_hash + self.claim
        encoding += struct.pack("<I", len(signatures))
        for item in signatures:
            encoding += struct.pack("<H", item["signer"]) + bytes.fromhex(item["signature"])
        return encoding


def post_direct(validator: Json, context: ssl.SSLContext, body: bytes) -> Json:
    address = urlsplit(validator["api_url"]).netloc
    connection = http.client.HTTPSConnection(address, timeout=TIMEOUT_SECONDS, context=context)
    try:
        connection.connect()
        assert isinstance(connection.sock, ssl.SSLSocket)
        certificate = x509.load_der_x509_certificate(connection.sock.getpeercert(True) or b"")
        pinned_key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(validator["public_key"]))
        if certificate.public_key() != pinned_key:
            raise ValueError(f"the TLS key of {address} is not the pinned key")
        connection.request("POST", "/v1/direct", body, {"Content-Type": "application/octet-stream"})
        response = connection.getresponse()
        answer: Json = json.loads(response.read(1 << 20))
    finally:
        connection.close()
    if response.status != 200:
        raise ValueError(f"{answer['code']}: {answer['message']}")
    return answer


def collect_signatures(
    statement: Statement, context: ssl.SSLContext, kind: str, build_body: Callable[[Json], bytes]
) -> list[Json]:
    """Returns the first quorum of valid signatures, without waiting for slower validators."""

    def request_signatures(validator: Json) -> list[Json]:
        try:
            answer = post_direct(validator, context, build_body(validator))
            if kind == "ack" and "saved" in answer:
                items = answer["saved"]["signatures"]
            elif kind in answer.get("progress", {}):
                items = [answer["progress"][kind][kind]]
            else:
                raise ValueError(f"expected the {kind}, got {json.dumps(answer):.60}")
            valid_items = [item for item in items if statement.is_signed_by(item)]
            if not valid_items:
                raise ValueError(f"the {kind} is invalid under this configuration")
            return valid_items
        except Exception as error:  # No answer of a faulty validator may end the collection.
            sys.stderr.write(f"{validator['name']}: {error}\n")
            return []

    validators = statement.configuration["validators"]
    signatures: dict[int, str] = {}
    with ThreadPool(len(validators)) as pool:
        for items in pool.imap_unordered(request_signatures, validators):
            signatures.update((int(item["signer"]), item["signature"]) for item in items)
            if len(signatures) >= statement.get_quorum():
                return [{"signer": i, "signature": signatures[i]} for i in sorted(signatures)]
    raise ValueError(f"got {len(signatures)} {kind}s, expected {statement.get_quorum()}")


def submit_transaction(transaction: Transaction, ack: Statement, pem_path: Path) -> list[Json]:
    secret_key = load_pem_private_key(pem_path.read_bytes(), password=None)
    if not isinstance(secret_key, Ed25519PrivateKey):
        raise ValueError(f"{pem_path} has no Ed25519 key")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE  # There is no issuer; post_direct checks the pinned key.
    context.load_cert_chain(pem_path)
    nonce = os.urandom(16)

    def build_attempt(goal: bytes, validator: Json) -> bytes:
        token = os.urandom(32)
        boot_id = compute_hash(TOKEN_DOMAIN, token)[:16]
        attempt = transaction.id + bytes.fromhex(validator["public_key"]) + boot_id + nonce
        signature: bytes = secret_key.sign(compute_hash(ATTEMPT_DOMAIN, attempt))
        return ATTEMPT + goal + token + attempt + signature + transaction.encoding

    direct_attempt = transaction.id + transaction.sender + bytes(16) + nonce
    claim = transaction.id + compute_hash(ATTEMPT_DOMAIN, direct_attempt)
    vote = Statement(ack.configuration, transaction.round_number, VOTE_DOMAIN, claim)
    try:
        votes = collect_signatures(vote, context, "vote", partial(build_attempt, GOAL_VOTE))
    except ValueError:  # Validators stop voting once the transaction is admitted.
        return collect_signatures(ack, context, "ack", partial(build_attempt, GOAL_RECEIPT))
    admission = ADMISSION + transaction.header + vote.encode_certificate(votes)
    return collect_signatures(ack, context, "ack", lambda _validator: admission)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    for name in ("configuration", "transaction", "receipt"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--submit", type=Path, metavar="PEM", help="the sender's key")
    arguments = parser.parse_args()
    configuration = json.loads(arguments.configuration.read_bytes())
    transaction = read_transaction(arguments.transaction)
    ack = Statement(configuration, transaction.round_number, ACK_DOMAIN, transaction.id)
    if arguments.submit:
        if arguments.receipt.exists():
            raise FileExistsError(f"{arguments.receipt} already exists")
        signatures = submit_transaction(transaction, ack, arguments.submit)
        arguments.receipt.write_text(json.dumps(signatures))
    ack.verify_certificate(json.loads(arguments.receipt.read_bytes()))
    print(f"{transaction.id.hex()} is saved in round {transaction.round_number}")


if __name__ == "__main__":
    try:
        main()
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")
