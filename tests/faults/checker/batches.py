"""A processor that collects votes and acks for a batch by itself, and records each member's answers."""

import asyncio
import os
import time

from cluster import sleep_until
from direct import Attempt
from formats import (
    BATCH_ATTEMPT_DOMAIN,
    BATCH_AUTHORIZATION_DOMAIN,
    ERROR_CODES,
    build_levels,
    compute_batch_id,
    compute_fault_limit,
    compute_hash,
    compute_id,
    compute_quorum_size,
    encode_value,
    has_member,
    list_certified_ids,
    list_siblings,
)
from nacl.signing import SigningKey
from relays import build_relays, compute_request_digest

# `unrepaired` uploads no proof, so only a successful relay gives it a receipt.
RELAY_LABELS = ("relayed", "unrepaired", "invalid_pieces", "inconsistent_pieces")
# How long a relayed request may take before the proofs without a vote are uploaded.
RELAY_WAIT_SECONDS = 0.5


class BatchAttempt(Attempt):
    """`members` are pairs of an authorizing key and a transaction. `key` is the TLS identity."""

    def __init__(self, cluster, key, members, is_stream, label):
        super().__init__(cluster, key, members[0][1], is_stream, label)
        self.members, self.submitter = members, SigningKey(os.urandom(32))
        self.public_key = self.submitter.verify_key.encode().hex()
        self.ids = [compute_id(transaction["header"]) for _, transaction in members]
        attempt_id = compute_hash(BATCH_ATTEMPT_DOMAIN, bytes.fromhex(self.public_key + self.nonce))
        self.batch = {"is_single": 0, "attempt_id": attempt_id, "member_ids": self.ids}
        self.batch_id = compute_batch_id(attempt_id, len(self.ids), build_levels(self.ids)[-1][0])
        self.all_votes, self.acks, self.late_indices = [], [], {}
        self.certificates, self.configuration_hash = {}, None
        proofs, self.relays = [transaction["proof"] for _, transaction in members], None
        if label in RELAY_LABELS:
            self.relays = build_relays(self.batch_id, proofs, len(self.committee), label)

    def encode_member(self, index, has_proof):
        key, transaction = self.members[index]
        digest = compute_hash(BATCH_AUTHORIZATION_DOMAIN, bytes.fromhex(self.ids[index] + self.public_key))
        proof = transaction["proof"] if has_proof else None
        return {**transaction, "index": index, "authorization": key.sign_digest(digest), "proof": proof}

    def is_authorized(self, index):
        key, transaction = self.members[index]
        return key.public_key == transaction["header"]["sender"]

    def split_response(self, response, indices):
        """Yields the index, the kind and the content of each member's answer."""
        context = {"configuration_hash": response["configuration_hash"], "round": self.round}
        for index, transaction_id in enumerate(self.ids):
            if (vote := response["vote"]) and has_member(vote["stored"], index):
                kind = "vote" if has_member(vote["verified"], index) else "unverified_vote"
                yield index, kind, {**context, **vote, "claim": {**vote, "batch_id": self.batch_id}}
            if (ack := response["ack"]) and has_member(ack["members"], index):
                yield index, "ack", {**context, **ack, "claim": {**ack, "batch_id": self.batch_id}}
            for certificate in response["certificates"]:
                if index in indices and transaction_id in list_certified_ids(certificate, len(self.committee)):
                    yield index, "admitted", certificate
            for refusal in response["refusals"]:
                if has_member(refusal["members"], index):
                    yield index, "error", {**refusal["error"], "code": ERROR_CODES[refusal["error"]["code"]]}

    async def send_batch_request(self, validator, request, indices):
        times, body = {"start": time.time()}, encode_value("DirectRequest", ["batch", request])
        has_proofs = all(member["proof"] is not None for member in request[1].get("members", ()))
        async for kind, content in self.iterate_answers(validator, body, times, False):
            answers = [(index, kind, content) for index in indices]
            for index, answer, value in self.split_response(content, indices) if kind == "batch" else answers:
                self.cluster.record_event(
                    "direct", validator=validator.key.public_key, id=self.ids[index], round=self.round,
                    request=request[0], has_witnesses=bool(request[1].get("witnesses")), batch_id=self.batch_id,
                    label=self.label if self.is_authorized(index) else "unauthorized", client=self.key.public_key,
                    is_stream=self.is_stream, has_proofs=has_proofs, answer=answer, content=value, **times,
                )  # fmt: skip
                self.handle_member_answer(validator, index, answer, value)

    def handle_member_answer(self, validator, index, kind, content):
        if kind == "admitted":
            self.certificates.setdefault(index, content)
        elif kind == "error" and content["code"] == "late":
            self.late_indices.setdefault(validator, set()).add(index)
        elif kind in ("vote", "unverified_vote", "ack"):
            self.configuration_hash = content["configuration_hash"]
            (self.acks if kind == "ack" else self.all_votes).append(content)
            certificate = {**content, "batch": self.batch, "votes": self.select_votes(index)}
            if self.ids[index] in list_certified_ids(certificate, len(self.committee)):
                self.certificates.setdefault(index, certificate)

    def select_votes(self, index):
        """Returns each signer's best vote that includes the member at `index`."""
        votes = sorted(self.all_votes, key=lambda vote: (vote["signer"], has_member(vote["verified"], index)))
        return list({vote["signer"]: vote for vote in votes if has_member(vote["stored"], index)}.values())

    async def request_votes(self, validator, indices, witnesses=(), has_proofs=True, relay=None):
        public_key = validator.key.public_key
        digest = compute_request_digest(self.batch_id, public_key, relay)
        request = {
            "round": self.round,
            "attempt": {**self.batch, "submitter": self.public_key, "nonce": self.nonce},
            "validator": public_key,
            "signature": self.submitter.sign(bytes.fromhex(digest)).signature.hex(),
            "witnesses": witnesses,
            "members": [self.encode_member(index, has_proofs) for index in indices],
            "relay": relay,
        }
        await self.send_batch_request(validator, ["vote", request], indices)

    async def request_relay(self, validator, indices):
        """Sends `validator` its piece, and then the proofs that it has not voted for."""
        signer = self.committee.index(validator)
        task = asyncio.create_task(self.request_votes(validator, indices, has_proofs=False, relay=self.relays[signer]))
        await asyncio.wait([task], timeout=RELAY_WAIT_SECONDS)
        missing = [i for i in indices if all(vote["signer"] != signer for vote in self.select_votes(i))]
        if missing and self.label != "unrepaired":
            await self.request_votes(validator, missing)
        await task

    async def collect_votes(self, get_send_time):
        indices, witness_count = range(len(self.ids)), compute_fault_limit(len(self.committee)) + 1

        async def obtain_votes(validator):
            await sleep_until(get_send_time())
            if self.label == "headers_first":
                await self.request_votes(validator, indices, has_proofs=False)
            await (self.request_relay if self.relays else self.request_votes)(validator, indices)
            for index in sorted(self.late_indices.get(validator, ())):
                for _ in range(20):
                    if len(witnesses := self.select_votes(index)) >= witness_count:
                        await self.request_votes(validator, [index], witnesses[:witness_count])
                        break
                    await asyncio.sleep(0.05)

        tasks = [asyncio.create_task(obtain_votes(validator)) for validator in self.committee]
        # A faulty validator may never answer, so only a quorum is awaited before the admissions.
        for _, task in zip(range(compute_quorum_size(len(tasks))), asyncio.as_completed(tasks), strict=False):
            await task
        await asyncio.wait(tasks, timeout=1)
        self.has_certificate.set()
        await asyncio.gather(*tasks)

    async def send_certificate(self, validators, get_send_time):
        async def send_admissions(validator, certificates):
            await sleep_until(get_send_time())
            admissions = [
                {"certificate": certificate, "headers": [self.members[index][1]["header"]]}
                for index, certificate in certificates.items()
            ]
            request = {"round": self.round, "batch": self.batch, "admissions": admissions}
            await self.send_batch_request(validator, ["admission", request], list(certificates))

        await self.has_certificate.wait()
        if self.certificates:
            await asyncio.gather(*(send_admissions(validator, dict(self.certificates)) for validator in validators))

    def record_receipts(self, start):
        """Records the receipt of each member that has one, and whether it has."""
        for index, (_, transaction) in enumerate(self.members):
            acks = {ack["signer"]: ack for ack in self.acks if has_member(ack["members"], index)}
            is_saved = len(acks) >= compute_quorum_size(len(self.committee))
            if is_saved:
                receipt = {
                    "header": transaction["header"],
                    "configuration_hash": self.configuration_hash,
                    "attempt_id": self.batch["attempt_id"],
                    "member_count": len(self.ids),
                    "member_index": index,
                    "path": list_siblings(build_levels(self.ids), index),
                    "acks": [acks[signer] for signer in sorted(acks)],
                }
                self.cluster.record_event("receipt", id=self.ids[index], receipt=["batch", receipt])
            if self.is_authorized(index):
                self.cluster.record_event(
                    "member", id=self.ids[index], label=self.label, client=self.key.public_key, start=start,
                    is_saved=is_saved,
                )  # fmt: skip
