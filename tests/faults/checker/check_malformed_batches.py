"""Sends random, mostly well-signed batch requests to three validators, as a faulty member would.

The sender also has the key of the fourth validator, and signs any bitmap with it. Validators are
restarted meanwhile. Usage: PYTHONPATH=../.. python3 check_malformed_batches.py ZKPOT_BINARY
"""

import argparse
import asyncio
import contextlib
import random
import struct
import sys
import tempfile
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from formats import (
    BATCH_ATTEMPT_DOMAIN,
    BATCH_AUTHORIZATION_DOMAIN,
    CLAIM_DOMAINS,
    ERROR_CODES,
    build_levels,
    compute_batch_id,
    compute_hash,
    compute_id,
    decode_value,
    encode_value,
    has_member,
    read_file,
)
from harness import AUDITOR, Consortium
from harness.consortium import create_tls_context
from nacl.signing import SigningKey
from relays import build_relays, compute_request_digest

BANK_COUNT, PROVING_BANK_COUNT, RUNNING_COUNT, ROUND_SECONDS = 60, 6, 3, 12
BATCH_INTENT_DOMAIN = 55


def sign_digest(key, digest):
    return key.sign(bytes.fromhex(digest)).signature.hex()


def get_public_key(key):
    return key.verify_key.encode().hex()


@dataclass
class Batch:
    round: int
    submitter: SigningKey
    attempt: dict
    content: dict
    id: str
    relays: list | None = None
    votes: list = field(default_factory=list)
    configuration_hash: str = "00" * 32


class Trial:
    def __init__(self, consortium, seed):
        self.consortium, self.random = consortium, random.Random(seed)
        self.transactions, self.invalid_ids, self.first_send_times = {}, set(), {}
        self.ids, self.batches, self.certificates = defaultdict(list), [], []
        self.acked_ids, self.counts, self.failures, self.contexts = set(), Counter(), [], []
        self.bank_keys = [self.read_key(f"bank-{index}") for index in range(BANK_COUNT)]
        self.faulty_key = self.read_key(f"validator-{RUNNING_COUNT}")
        for index in range(BANK_COUNT):
            consortium.run_command(f"key export-pem bank-{index}.key --output bank-{index}.pem")
            self.contexts.append(create_tls_context("zkpot/3"))
            self.contexts[-1].load_cert_chain(consortium.directory / f"bank-{index}.pem")

    def read_key(self, name):
        return SigningKey((self.consortium.directory / f"{name}.key").read_bytes()[12:-32])

    def is_drawn(self, probability):
        return self.random.random() < probability

    def draw_hex(self, length):
        return self.random.randbytes(length).hex()

    def draw_bitmap(self, batch):
        mask = (1 << len(batch.content["member_ids"])) - 1
        choices = [mask] * 6 + [mask & self.random.getrandbits(64), self.random.getrandbits(64), 0]
        return self.random.choice(choices)

    def add_transaction(self, key, header, proof, is_valid):
        header = {**header, "sender": get_public_key(key)}
        transaction_id = compute_id(header)
        transaction = {"header": header, "signature": sign_digest(key, transaction_id), "proof": proof}
        self.transactions[transaction_id] = key, transaction
        self.ids[header["round"]].append(transaction_id)
        if not is_valid:
            self.invalid_ids.add(transaction_id)

    def prove_round(self, number):
        for index in range(PROVING_BANK_COUNT):
            options = f"--model model.zkm --round {number} --output {number}-{index}.zkt"
            self.consortium.run_command(f"prove --config bank-{index}.toml {options}")
            transaction = read_file("Transaction", self.consortium.directory / f"{number}-{index}.zkt")
            header, proof = transaction["header"], transaction["proof"]
            self.add_transaction(self.bank_keys[index], header, proof, True)
            self.add_transaction(self.random.choice(self.bank_keys[index + 1 :]), header, proof, False)
            self.add_transaction(self.bank_keys[index], {**header, "round": number + 1}, proof, False)

    def add_registration(self, number):
        header = next(iter(self.transactions.values()))[1]["header"]
        body = {"sequence_number": self.random.getrandbits(20), "commitment": header["body"][1]["commitment"]}
        is_member = self.is_drawn(0.97)
        key = self.random.choice(self.bank_keys) if is_member else SigningKey(self.random.randbytes(32))
        self.add_transaction(key, {**header, "round": number, "body": ["registration", body]}, "", is_member)

    def create_batch(self):
        number = max(1, self.consortium.get_open_round() + self.random.choice([0] * 6 + [-1, -1, -2, 1]))
        for _ in range(self.random.randint(1, 4)):
            self.add_registration(number)
        pool = self.ids[number][-40:] + self.ids[number][:18] + self.ids[number - 1][:2]
        pool = list(dict.fromkeys(pool + [self.draw_hex(32)]))
        ids = self.random.sample(pool, min(len(pool), self.random.choice([1, 2, 3, 8, 20, 63, 64])))
        submitter, nonce = SigningKey(self.random.randbytes(32)), self.draw_hex(16)
        attempt = {"is_single": 0, "submitter": get_public_key(submitter), "nonce": nonce, "member_ids": ids}
        attempt_id = compute_hash(BATCH_ATTEMPT_DOMAIN, bytes.fromhex(attempt["submitter"] + nonce))
        batch_id = compute_batch_id(attempt_id, len(ids), build_levels(ids)[-1][0])
        self.batches.append(Batch(number, submitter, attempt, {**attempt, "attempt_id": attempt_id}, batch_id))

    def select_votes(self, batch, count):
        stored = self.draw_bitmap(batch)
        claim = {"batch_id": batch.id, "stored": stored, "verified": self.draw_bitmap(batch) & stored}
        context = bytes.fromhex(batch.configuration_hash) + struct.pack("<Q", batch.round)
        digest = compute_hash(CLAIM_DOMAINS["MemberVotes"], context + encode_value("MemberVotes", claim))
        signer = RUNNING_COUNT if self.is_drawn(0.98) else 255
        votes = self.random.sample(batch.votes, len(batch.votes))
        votes.append({**claim, "signer": signer, "signature": sign_digest(self.faulty_key, digest)})
        if self.is_drawn(0.05):
            return self.random.choices(votes, k=count)
        votes = list({vote["signer"]: vote for vote in votes}.values())
        return sorted(self.random.sample(votes, min(count, len(votes))), key=lambda vote: vote["signer"])

    def build_member(self, batch, index, authorized_indices):
        transaction_id = batch.content["member_ids"][index]
        is_substituted = transaction_id not in self.transactions or self.is_drawn(0.01)
        other_id = self.random.choice(self.ids[batch.round]) if is_substituted else transaction_id
        key, transaction = self.transactions[other_id]
        digest = compute_hash(BATCH_AUTHORIZATION_DOMAIN, bytes.fromhex(other_id + batch.attempt["submitter"]))
        authorization = sign_digest(key, digest)
        if self.is_drawn(0.05):
            authorization = self.random.choice([None, sign_digest(self.faulty_key, digest)])
        elif other_id == transaction_id:
            authorized_indices.add(index)
            self.first_send_times.setdefault(transaction_id, time.time())
        proof = self.random.choice([transaction["proof"]] * 12 + [None, "", transaction["proof"] + "00"])
        return {**transaction, "index": index, "authorization": authorization, "proof": proof}

    def draw_relay(self, batch, validator):
        """Returns the piece of `validator`, under a plan that may be malformed."""
        ids = batch.content["member_ids"][:64]
        proofs = [self.transactions[i][1]["proof"] if i in self.transactions else "" for i in ids]
        label = "inconsistent_pieces" if self.is_drawn(0.5) else "invalid_pieces"
        batch.relays = batch.relays or build_relays(batch.id, proofs, RUNNING_COUNT + 1, label)
        if not batch.relays:
            return None
        keys = [self.consortium.public_keys[f"validator-{index}"] for index in range(RUNNING_COUNT)]
        relay = batch.relays[keys.index(validator) if validator in keys else 0]
        lengths = [self.random.choice([0, 1, length + 1, 2**32 - 1]) for length in relay["plan"]["proof_lengths"]]
        edits = [{"members": self.draw_bitmap(batch)}, {"proof_lengths": lengths}, {"root": self.draw_hex(32)}]
        return {**relay, "plan": {**relay["plan"], **self.random.choice(edits + [{}] * 12)}}

    def build_vote_request(self, batch, validator, authorized_indices):
        bitmap = self.draw_bitmap(batch)
        indices = [index for index in range(len(batch.content["member_ids"])) if has_member(bitmap, index)]
        members = [self.build_member(batch, index, authorized_indices) for index in indices]
        if members and self.is_drawn(0.04):
            members.append({**members[-1], "index": self.random.choice([members[-1]["index"], 0, 63, 64, 255])})
        if relay := self.is_drawn(0.3) and self.draw_relay(batch, validator) or None:
            members = [{**member, "proof": None} for member in members]
        request = {
            "round": batch.round if self.is_drawn(0.97) else self.random.choice([0, batch.round + 1, 2**64 - 1]),
            "attempt": batch.attempt,
            "validator": validator,
            "signature": sign_digest(batch.submitter, compute_request_digest(batch.id, validator, relay)),
            "witnesses": self.select_votes(batch, self.random.randint(1, 3)) if batch.votes and self.is_drawn(0.2) else [],
            "members": members,
            "relay": relay,
        }  # fmt: skip
        return encode_value("DirectRequest", ["batch", ["vote", request]])

    def build_admission_request(self, batch):
        admissions, remaining_ids = [], [i for i in batch.content["member_ids"] if i in self.transactions]
        for _ in range(self.random.choice([0, 1, 1, 1, 2, 5])):
            other = batch if self.is_drawn(0.8) else self.random.choice(self.batches[-10:])
            votes = self.select_votes(other, self.random.choice([2, 3, 3, 3, 4]))
            certificate = {**vars(other), "batch": other.content, "votes": votes}
            if self.certificates and self.is_drawn(0.1):
                certificate = self.random.choice(self.certificates[-20:])
            ids, bitmap = certificate["batch"]["member_ids"], 2**64 - 1
            for vote in certificate["votes"] if self.is_drawn(0.8) else ():
                bitmap &= vote["stored"]
            ids = [i for index, i in enumerate(ids) if has_member(bitmap, index) and i in remaining_ids]
            ids = self.random.sample(ids, self.random.randint(0, len(ids)))
            remaining_ids = [i for i in remaining_ids if i not in ids or self.is_drawn(0.02)]
            admissions.append({"certificate": certificate, "headers": [self.transactions[i][1]["header"] for i in ids]})
        request = {"round": batch.round, "batch": batch.content, "admissions": admissions}
        return encode_value("DirectRequest", ["batch", ["admission", request]])

    def build_intent(self, batch, validator):
        fields = struct.pack("<Q", self.draw_bitmap(batch)) + bytes.fromhex(validator) + bytes([self.is_drawn(0.5)])
        signature = sign_digest(batch.submitter, compute_hash(BATCH_INTENT_DOMAIN, bytes.fromhex(batch.id) + fields))
        answered = self.random.choice([b"\0", b"\1" + self.random.randbytes(32)])
        prefix = b"\5\2" + struct.pack("<Q", batch.round) + encode_value("BatchAttempt", batch.attempt)
        return prefix + fields + bytes.fromhex(signature) + answered

    def check_response(self, batch, response, authorized_indices):
        ids = batch.content["member_ids"]
        self.certificates += response["certificates"]
        self.counts.update(f"member {ERROR_CODES[refusal['error']['code']]}" for refusal in response["refusals"])
        self.counts.update(name for name in ("vote", "ack", "certificates", "pending") if response[name])
        if vote := response["vote"]:
            batch.votes.append(vote)
            batch.configuration_hash = response["configuration_hash"]
            if any(has_member(vote["stored"], index) and index not in authorized_indices for index in range(64)):
                self.failures.append(f"{vote} includes a member beyond {authorized_indices}")
            if any(has_member(vote["verified"], index) and i in self.invalid_ids for index, i in enumerate(ids)):
                self.failures.append(f"{vote} has an invalid member as verified")
        if ack := response["ack"]:
            self.acked_ids.update(i for index, i in enumerate(ids) if has_member(ack["members"], index))

    async def run_stream(self, validator_index):
        """Pipelines some requests on one stream, and reads responses until it is idle."""
        consortium, requests = self.consortium, {}
        validator = consortium.public_keys[f"validator-{validator_index}"]
        address = consortium.host, consortium.get_api_port(validator_index)
        reader, writer = await asyncio.open_connection(*address, ssl=self.random.choice(self.contexts))
        try:
            for number in range(1, self.random.randint(2, 9)):
                batch, indices, draw = self.random.choice(self.batches[-5:]), set(), self.random.random()
                if draw < 0.5 or not batch.votes:
                    body = self.build_vote_request(batch, validator, indices)
                else:
                    body = self.build_admission_request(batch) if draw < 0.85 else self.build_intent(batch, validator)
                requests[number] = batch, indices
                if self.is_drawn(0.02):
                    position, requests[number] = self.random.randrange(min(len(body), 80)), None
                    body = body[:position] + self.random.choice([b"\0", b"\1", b"\xff"]) + body[position + 1 :]
                writer.write(struct.pack("<IBI", len(body) + 5, 1, number) + body)
            while True:
                async with asyncio.timeout(self.random.choice([0.001] + [0.25] * 20)):
                    (length,) = struct.unpack("<I", await reader.readexactly(4))
                    kind, frame = decode_value("ServerFrame", await reader.readexactly(length))
                if kind == "response" and frame["result"][0] == "error":
                    self.counts[ERROR_CODES[frame["result"][1]["code"]]] += 1
                elif kind == "response" and frame["result"][1][0] == "batch" and requests[frame["number"]]:
                    batch, indices = requests[frame["number"]]
                    self.check_response(batch, frame["result"][1][1], indices)
        finally:
            writer.transport.abort()

    async def send_requests(self, validator_index, end_time):
        while time.time() < end_time:
            if self.is_drawn(0.15):
                self.create_batch()
            with contextlib.suppress(OSError, asyncio.IncompleteReadError):
                await self.run_stream(validator_index)
            await asyncio.sleep(0.02)

    async def restart_validators(self, end_time):
        while time.time() < end_time - 20:
            await asyncio.sleep(self.random.uniform(5, 15))
            index = self.random.randrange(RUNNING_COUNT)
            if (status := self.consortium.stop_validator(index)) != -9:
                self.failures.append(f"validator {index} has exited with status {status}")
            self.consortium.start_validator(index)

    async def run_load(self, end_time):
        self.create_batch()
        senders = [self.send_requests(index % RUNNING_COUNT, end_time) for index in range(2 * RUNNING_COUNT)]
        await asyncio.gather(self.restart_validators(end_time), *senders)

    def check_records(self, round_count):
        consortium, recorded_ids = self.consortium, set()
        consortium.wait_until_ready(range(RUNNING_COUNT))
        for number in range(1, round_count + 1):
            record = consortium.run_command(f"ledger show {AUDITOR} --round {number} --wait")
            ids = {entry["submission_id"] for entry in record["entries"] + record["registrations"]}
            deadline = consortium.start_time + number * ROUND_SECONDS
            self.failures += [f"{i} was late" for i in ids if self.first_send_times.get(i, deadline) >= deadline]
            print(f"round {number}: {len(record['entries'])} submissions, {len(record['registrations'])} registrations")
            recorded_ids |= ids
        self.failures += [f"{i} is invalid and recorded" for i in recorded_ids & self.invalid_ids]
        # A record needs the manifests of all running validators, so one ack binds it.
        self.failures += [f"{i} is acked and not recorded" for i in self.acked_ids - recorded_ids]
        self.failures += [] if self.acked_ids else ["no transaction was acked"]
        consortium.run_command(f"audit {AUDITOR}")
        for path in consortium.directory.glob("*.log"):
            self.failures += [f"{path.name}: {line}" for line in path.read_text().splitlines() if "panick" in line]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("--base-port", type=int, default=7000)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Consortium(arguments.program, directory, arguments.base_port) as consortium,
    ):
        consortium.create_public_benchmark(64, 4)
        consortium.create_genesis(RUNNING_COUNT + 1, BANK_COUNT, ROUND_SECONDS)
        consortium.start_validators(range(RUNNING_COUNT))
        trial, proved_round = Trial(consortium, arguments.seed), 0
        while proved_round < consortium.get_open_round() + arguments.rounds:
            trial.prove_round(proved_round := proved_round + 1)
        asyncio.run(trial.run_load(consortium.start_time + proved_round * ROUND_SECONDS - 1))
        trial.check_records(proved_round)
    print(dict(trial.counts.most_common()), *trial.failures[:20], f"{len(trial.failures)} failures", sep="\n")
    return int(bool(trial.failures))


if __name__ == "__main__":
    sys.exit(main())
