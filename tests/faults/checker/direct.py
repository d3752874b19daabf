"""A sender that collects votes and acks by itself, over HTTP or streams, and records each answer."""

import asyncio
import json
import os
import struct
import time

from cluster import HttpClient, sleep_until
from formats import (
    ERROR_CODES,
    compute_fault_limit,
    compute_hash,
    compute_id,
    compute_quorum_size,
    decode_value,
    encode_value,
)

ANSWER_TIMEOUT_SECONDS = 12
MAX_FRAME_COUNT = 16


class Attempt:
    def __init__(self, cluster, key, transaction, is_stream, label):
        self.cluster, self.key, self.transaction = cluster, key, transaction
        self.is_stream, self.label, self.nonce = is_stream, label, os.urandom(16).hex()
        self.header = transaction["header"]
        self.id, self.round = compute_id(self.header), self.header["round"]
        self.committee = cluster.get_committee(self.round)
        self.votes, self.late_validators, self.certificate = {}, [], None
        self.has_certificate = asyncio.Event()
        # The seconds from the notice of each first request for a vote to that request, if not 0.
        self.notice_delay = 0

    def compute_attempt_hash(self, public_key):
        return compute_hash(4, bytes.fromhex(self.id + public_key + "00" * 16 + self.nonce))

    async def iterate_answers(self, validator, body, times, has_notice):
        if not self.is_stream:
            client = HttpClient(self.cluster, validator, self.key)
            status, content = await client.send_request("/v1/direct", body, ANSWER_TIMEOUT_SECONDS)
            client.close_connection()
            if status == 200:
                yield decode_value("DirectResponse", content)
            else:
                yield ["error", {**json.loads(content), "status": status}]
            return
        writer = None
        try:
            async with asyncio.timeout(ANSWER_TIMEOUT_SECONDS):
                reader, writer = await self.cluster.open_connection(validator, self.key, "zkpot/3")
                if has_notice:
                    content = bytes.fromhex(self.id + validator.key.public_key + self.nonce)
                    writer.write(struct.pack("<IB", 33, 0) + bytes.fromhex(compute_hash(30, content)))
                    times["notice_time"] = time.time()
                    await asyncio.sleep(self.notice_delay)
                    times["request_time"] = time.time()
                writer.write(struct.pack("<IBI", len(body) + 5, 1, 7) + body)
                for _ in range(MAX_FRAME_COUNT):
                    (length,) = struct.unpack("<I", await reader.readexactly(4))
                    kind, frame = decode_value("ServerFrame", await reader.readexactly(length))
                    if kind == "configuration":
                        continue
                    kind, result = frame["result"]
                    if kind == "error":
                        result = ["error", {**result, "code": ERROR_CODES[result["code"]]}]
                    yield result
                    is_unverified = result[0] == "progress" and result[1][0] == "unverified_vote"
                    if not (is_unverified or result[0] == "batch" and result[1]["pending"]):
                        return
        except (OSError, asyncio.IncompleteReadError) as error:
            yield ["error", {"code": None, "message": repr(error)}]
        finally:
            if writer:
                writer.transport.abort()

    async def send_request(self, validator, request):
        times, body = {"start": time.time()}, encode_value("DirectRequest", request)
        has_notice = self.notice_delay and request[0] == "vote" and not request[1]["witnesses"]
        async for answer in self.iterate_answers(validator, body, times, has_notice):
            kind, content = answer[1] if answer[0] == "progress" else answer
            if kind == "batch":
                kind, (content,) = "admitted", content["certificates"]
            self.cluster.record_event(
                "direct", validator=validator.key.public_key, id=self.id, round=self.round,
                request=request[0], has_witnesses=bool(request[1].get("witnesses")),
                attempt_id=self.compute_attempt_hash(self.key.public_key), label=self.label,
                client=self.key.public_key, is_stream=self.is_stream, answer=kind, content=content, **times,
            )  # fmt: skip
            self.handle_answer(validator, kind, content)

    def handle_answer(self, validator, kind, content):
        if kind == "admitted" and "batch" not in content:
            self.certificate = self.certificate or content
        elif kind == "error" and content["code"] == "late":
            self.late_validators.append(validator)
        elif kind in ("vote", "unverified_vote"):
            self.votes[content["signer"]] = {**content, "is_unverified": int(kind != "vote")}
            votes, count = [self.votes[i] for i in sorted(self.votes)], len(self.committee)
            verified_count = sum(not vote["is_unverified"] for vote in votes)
            if len(votes) >= compute_quorum_size(count) and verified_count > compute_fault_limit(count):
                self.certificate = self.certificate or {**content, "signatures": votes}
        if self.certificate:
            self.has_certificate.set()

    async def request_vote(self, validator, witnesses=(), send_time=0, named_validator=None):
        await sleep_until(send_time)
        public_key = (named_validator or validator).key.public_key
        signature = self.key.sign_digest(self.compute_attempt_hash(public_key))
        request = {"validator": public_key, "nonce": self.nonce, "signature": signature}
        request |= {"witnesses": witnesses, "transaction": self.transaction}
        await self.send_request(validator, ["vote", request])

    async def collect_votes(self, get_send_time):
        witness_count = compute_fault_limit(len(self.committee)) + 1

        async def obtain_vote(validator):
            await self.request_vote(validator, (), get_send_time())
            for _ in range(20 if validator in self.late_validators else 0):
                if not self.certificate and len(self.votes) >= witness_count:
                    witnesses = [self.votes[index] for index in sorted(self.votes)]
                    return await self.request_vote(validator, witnesses[:witness_count])
                await asyncio.sleep(0.05)

        await asyncio.gather(*map(obtain_vote, self.committee))
        self.has_certificate.set()

    async def send_certificate(self, validators, get_send_time):
        async def send_admission(validator):
            await sleep_until(get_send_time())
            admission = {"header": self.header, "certificate": self.certificate}
            await self.send_request(validator, ["admission", admission])

        await self.has_certificate.wait()
        if self.certificate:
            await asyncio.gather(*map(send_admission, validators))

    async def submit_transaction(self, recipients=None, get_vote_time=int, get_admission_time=int):
        """Sends the certificate to `recipients`, which are all validators by default."""
        recipients = self.committee if recipients is None else recipients
        await asyncio.gather(self.collect_votes(get_vote_time), self.send_certificate(recipients, get_admission_time))
