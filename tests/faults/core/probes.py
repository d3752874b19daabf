"""Scripted batch requests. Each answer is a `probe` event, with the name of its `step`."""

import asyncio
import os
import struct
import time
from contextlib import suppress

from batches import BatchAttempt
from cluster import sleep_until
from formats import compute_hash, compute_id
from relays import build_relays

BATCH_NOTICE_DOMAIN = 54
WRONG_RELAY_COUNT = 10


class ProbeRecorder:
    """A view of the cluster that records `direct` events as `probe` events."""

    def __init__(self, cluster, step):
        self.cluster, self.step = cluster, step

    def __getattr__(self, name):
        return getattr(self.cluster, name)

    def record_event(self, kind, **fields):
        if kind == "direct":
            self.cluster.record_event("probe", step=self.step, **fields)
        elif kind != "member":
            self.cluster.record_event(kind, **fields)


def create_batch(workload, bank, members, step):
    return BatchAttempt(ProbeRecorder(workload.cluster, step), bank.key, members, True, "probe")


async def request_votes(batch, validators=None, **options):
    indices = range(len(batch.ids))
    await asyncio.gather(*(batch.request_votes(v, indices, **options) for v in validators or batch.committee))


async def send_relay(batch, proof, validators=None):
    relays = build_relays(batch.batch_id, [proof], len(batch.committee), "relayed")
    pairs = [pair for pair in zip(batch.committee, relays, strict=True) if pair[0] in (validators or batch.committee)]
    await asyncio.gather(*(batch.request_votes(v, [0], has_proofs=False, relay=relay) for v, relay in pairs))


async def send_certificates(batch, validators=None):
    start_time = time.time()
    batch.has_certificate.set()
    await batch.send_certificate(validators or batch.committee, int)
    batch.record_receipts(start_time)


async def submit_members(workload, bank, members, step):
    batch = create_batch(workload, bank, members, step)
    await request_votes(batch)
    await send_certificates(batch)


def create_registration(workload, bank, transaction):
    body = {
        "sequence_number": workload.random.randrange(1 << 40),
        "commitment": transaction["header"]["body"][1]["commitment"],
    }
    header = {**transaction["header"], "sender": bank.key.public_key, "body": ["registration", body]}
    registration = {"header": header, "signature": bank.key.sign_digest(compute_id(header)), "proof": ""}
    workload.record_transaction(registration)
    return registration


async def probe_absent_proof(workload, bank, transaction, _):
    await request_votes(create_batch(workload, bank, [(bank.key, transaction)], "header_only"), has_proofs=False)
    wrong = {**transaction, "proof": os.urandom(len(transaction["proof"]) // 2).hex()}
    await request_votes(create_batch(workload, bank, [(bank.key, wrong)], "wrong_bytes"))
    await request_votes(create_batch(workload, bank, [(bank.key, transaction)], "after_wrong_bytes"))
    batch = create_batch(workload, bank, [(bank.key, transaction)], "header_after_proof")
    await request_votes(batch, has_proofs=False)
    await send_certificates(batch)


async def probe_unauthorized_members(workload, bank, transaction, deadline):
    members = [(workload.stranger_key, create_registration(workload, bank, transaction)) for _ in range(9)]
    await request_votes(create_batch(workload, bank, [*members, (workload.stranger_key, transaction)], "unauthorized"))
    await submit_members(
        workload, bank, [(bank.key, create_registration(workload, bank, transaction))], "after_unauthorized"
    )
    await sleep_until(deadline + 0.1)
    await request_votes(create_batch(workload, bank, [(bank.key, transaction)], "late_after_unauthorized"))


async def probe_header_arrival(workload, bank, transaction, deadline):
    await sleep_until(deadline - 1.2)
    await request_votes(create_batch(workload, bank, [(bank.key, transaction)], "header_only"), has_proofs=False)
    await sleep_until(deadline + 0.4)
    await submit_members(workload, bank, [(bank.key, transaction)], "proof_after_deadline")


async def probe_piece_arrival(workload, bank, transaction, deadline):
    batch = create_batch(workload, bank, [(bank.key, transaction)], "partial_relay")
    if len(batch.committee) < 2:
        return
    *recipients, omitted = workload.random.sample(batch.committee, len(batch.committee))
    await sleep_until(deadline - 1.5)
    await send_relay(batch, transaction["proof"], recipients)
    await sleep_until(deadline + 0.1)
    await request_votes(create_batch(workload, bank, [(bank.key, transaction)], "late_after_pieces"), [omitted])
    await send_certificates(batch)


async def probe_relay_quota(workload, bank, transaction, _):
    for _ in range(WRONG_RELAY_COUNT):
        proof = os.urandom(len(transaction["proof"]) // 2).hex()
        await send_relay(create_batch(workload, bank, [(bank.key, transaction)], "wrong_relay"), proof)
    await send_relay(
        create_batch(workload, bank, [(bank.key, transaction)], "relay_beyond_quota"), transaction["proof"]
    )
    await submit_members(workload, bank, [(bank.key, transaction)], "upload_beyond_quota")


async def probe_detached_notice(workload, bank, transaction, deadline):
    batch = create_batch(workload, bank, [(bank.key, transaction)], "after_detached_notice")

    async def send_notice_and_request(validator):
        with suppress(OSError, asyncio.IncompleteReadError):
            async with asyncio.timeout(10):
                _, writer = await workload.cluster.open_connection(validator, bank.key, "zkpot/3")
                notice = compute_hash(BATCH_NOTICE_DOMAIN, bytes.fromhex(batch.batch_id + validator.key.public_key))
                writer.write(struct.pack("<IB", 33, 0) + bytes.fromhex(notice) + struct.pack("<IB", 1, 2))
                workload.cluster.record_event("notice", id=batch.ids[0], validator=validator.key.public_key)
                await sleep_until(deadline + 0.2)
                await request_votes(batch, [validator])
                writer.transport.abort()

    await sleep_until(deadline - 0.7)
    await asyncio.gather(*map(send_notice_and_request, batch.committee))
    await send_certificates(batch)


async def probe_full_batch(workload, bank, transaction, _):
    members = [(b.key, create_registration(workload, b, transaction)) for b in workload.filler_banks for _ in range(8)]
    await submit_members(workload, bank, members, "full_batch")


async def probe_power_loss(workload, bank, transaction, _):
    """Cuts the power of all validators right after their votes, after one ack, or after a receipt."""
    batch, trigger = (
        create_batch(workload, bank, [(bank.key, transaction)], "before_power_loss"),
        workload.random.randrange(3),
    )
    recipients = workload.random.sample(batch.committee, 1) if trigger == 1 else None

    async def send_requests():
        await request_votes(batch)
        if trigger:
            await send_certificates(batch, recipients)

    if await workload.cut_all_power(send_requests):
        await asyncio.sleep(1.5)
        await request_votes(
            create_batch(workload, bank, [(bank.key, transaction)], "after_power_loss"), has_proofs=False
        )
        batch.cluster.step = "certificate_after_power_loss"
        await send_certificates(batch)


PROBES = [
    probe_absent_proof,
    probe_unauthorized_members,
    probe_header_arrival,
    probe_piece_arrival,
    probe_relay_quota,
    probe_detached_notice,
    probe_full_batch,
    probe_power_loss,
]
