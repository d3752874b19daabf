"""Submits a transaction by `POST /v1/direct` of docs/api.md, and verifies its receipt.

    pip install cryptography py-ed25519-zebra-bindings
    zkpot genesis show genesis.zkc --json > configuration.json
    zkpot key export-pem bank.key --output bank.pem
    zkpot prove --config bank.toml --model model.zkm --output proof.submission
    python minimal_client.py configuration.json proof.submission receipt.json --submit bank.pem

Without --submit, it verifies an existing receipt offline. The configuration must be that of the
transaction's round: after a change, show a checkpoint instead of the genesis. Unlike `zkpot
submit`, it sends no notice, witnesses or renewal, and reads no inclusion proof. After an error, the
transaction may still be recorded; run it again in the same round.
"""

import argparse
import hashlib
import http.client
import json
import os
import ssl
import struct
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from ed25519_zebra import ed_verify

Json = dict[str, Any]
HEADER_DOMAIN, ATTEMPT_DOMAIN, VOTE_DOMAIN, ACK_DOMAIN, UNVERIFIED_VOTE_DOMAIN = 2, 4, 32, 33, 48
ADMISSION_TAG, VOTE_REQUEST_TAG = b"\x02", b"\x03"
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
        is_unverified = self.domain == VOTE_DOMAIN and item.get("is_unverified")
        return item["signer"] in range(len(validators)) and is_valid_signature(
            bytes.fromhex(validators[item["signer"]]["public_key"]),
            bytes.fromhex(item["signature"]),
            compute_hash(UNVERIFIED_VOTE_DOMAIN if is_unverified else self.domain, encoding),
        )

    def add_signature(self, signatures: dict[int, Json], answer: Json) -> list[Json]:
        """Adds a valid signature to `signatures`, and returns them once they are a quorum."""
        item = {"signer": int(answer["signer"]), "signature": answer["signature"]}
        if not self.is_signed_by(item):
            raise ValueError(f"signer {item['signer']} did not sign under this configuration")
        signatures[item["signer"]] = item
        is_complete = len(signatures) >= self.get_quorum()
        return [signatures[signer] for signer in sorted(signatures)] if is_complete else []

    def verify_certificate(self, signatures: list[Json]) -> None:
        signers = [item["signer"] for item in signatures]
        if signers != sorted(set(signers)):
            raise ValueError(f"the signers {signers} are not strictly ascending")
        if len(signers) < self.get_quorum():
            raise ValueError(f"{len(signers)} signatures are below the quorum {self.get_quorum()}")
        for item in signatures:
            if not self.is_signed_by(item):
                raise ValueError(f"the signature of signer {item['signer']} is invalid")

    def encode_votes(self, signatures: list[Json]) -> bytes:
        """Verifies and encodes an admission certificate."""
        self.verify_certificate(signatures)
        verified_count = sum(not item.get("is_unverified") for item in signatures)
        if verified_count <= len(self.configuration["validators"]) - self.get_quorum():
            raise ValueError(f"only {verified_count} votes cover the proof")
        configuration_hash = bytes.fromhex(self.configuration["configuration_hash"])
        encoding = struct.pack("<Q", self.round_number) + configuration_hash + self.claim
        encoding += struct.pack("<I", len(signatures))
        for item in signatures:
            encoding += struct.pack("<B?", int(item["signer"]), item.get("is_unverified"))
            encoding += bytes.fromhex(item["signature"])
        return encoding


@contextmanager
def report_errors(subject: str) -> Iterator[None]:
    """No answer of a faulty validator may end the submission."""
    try:
        yield
    except Exception as error:
        sys.stderr.write(f"{subject}: {error}\n")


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


def query_validators(
    configuration: Json, context: ssl.SSLContext, build_body: Callable[[Json], bytes]
) -> Iterator[Json]:
    """Yields each validator's unchecked progress as soon as it arrives."""

    def request_progress(validator: Json) -> Json:
        with report_errors(validator["name"]):
            return dict(post_direct(validator, context, build_body(validator))["progress"])
        return {}

    with ThreadPool(len(configuration["validators"])) as pool:
        yield from filter(None, pool.imap_unordered(request_progress, configuration["validators"]))


def collect_votes(vote: Statement, answers: Iterator[Json]) -> bytes:
    """Returns the encoding of an admission certificate, which may be of an earlier attempt."""
    signatures: dict[int, Json] = {}
    for answer in answers:
        with report_errors("invalid vote"):
            if certificate := answer.get("admitted"):
                claim = vote.claim[:32] + bytes.fromhex(certificate["claim"]["attempt_id"])
                return replace(vote, claim=claim).encode_votes(certificate["signatures"])
            if votes := vote.add_signature(signatures, answer["vote"]["vote"]):
                return vote.encode_votes(votes)
    raise ValueError(f"got {len(signatures)} votes, expected {vote.get_quorum()}")


def collect_acks(ack: Statement, answers: Iterator[Json]) -> list[Json]:
    signatures: dict[int, Json] = {}
    for answer in answers:
        with report_errors("invalid ack"):
            if receipt := ack.add_signature(signatures, answer["ack"]["ack"]):
                return receipt
    raise ValueError(f"got {len(signatures)} acks, expected {ack.get_quorum()}")


def submit_transaction(transaction: Transaction, ack: Statement, pem_path: Path) -> list[Json]:
    secret_key = load_pem_private_key(pem_path.read_bytes(), password=None)
    if not isinstance(secret_key, Ed25519PrivateKey):
        raise ValueError(f"{pem_path} has no Ed25519 key")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_alpn_protocols(["http/1.1"])
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE  # There is no issuer; post_direct checks the pinned key.
    context.load_cert_chain(pem_path)
    nonce = os.urandom(16)

    def compute_attempt_hash(public_key: bytes) -> bytes:
        return compute_hash(ATTEMPT_DOMAIN, transaction.id + public_key + bytes(16) + nonce)

    def build_vote_request(validator: Json) -> bytes:
        public_key, witnesses = bytes.fromhex(validator["public_key"]), struct.pack("<I", 0)
        signature: bytes = secret_key.sign(compute_attempt_hash(public_key))
        return VOTE_REQUEST_TAG + public_key + nonce + signature + witnesses + transaction.encoding

    claim = transaction.id + compute_attempt_hash(transaction.sender)
    vote = replace(ack, domain=VOTE_DOMAIN, claim=claim)
    answers = query_validators(ack.configuration, context, build_vote_request)
    admission = ADMISSION_TAG + transaction.header + collect_votes(vote, answers)
    return collect_acks(ack, query_validators(ack.configuration, context, lambda _: admission))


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
