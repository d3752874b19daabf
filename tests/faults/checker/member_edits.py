"""Freezes and replacements of keys, forged edits, and competing changes, as tasks of a `Workload`."""

import asyncio
import time

from cluster import sleep_until
from direct import Attempt
from formats import compute_id, compute_quorum_size, hash_value
from membership import hash_configuration

REPLACEMENT_KINDS = ["stolen", "stolen", "routine", "own_freeze", "offline", "registrar", "new_recovery_key"]
MAX_COMMAND_COUNT = 4


async def repeat_command(workload, member, arguments, **fields):
    """Repeats an interrupted replacement of a key, as docs/governance.md allows. Returns its report, or None."""
    cluster = workload.cluster
    for _ in range(MAX_COMMAND_COUNT):
        status, report = await cluster.run_command(member, f"member {arguments} {member.config} --wait", **fields)
        if status == 0:
            return report
        await sleep_until(cluster.get_deadline(cluster.get_open_round()) + 1)
        # A frozen key may have lost its access before it has read the result.
        _, report = await cluster.run_command(workload.auditor, f"member list {workload.auditor.config}")
        if fields["new_key"] in str(report):
            return {"outcome": "saved"}
    return None


async def replace_offline(workload, bank, options, fields):
    """Signs a request with the recovery key, which the auditor sends, and later sends again."""
    cluster, auditor = workload.cluster, workload.auditor
    request, signed = cluster.create_path("request"), cluster.create_path("request")
    arguments = f"member replace-key {auditor.config} --name {bank.name} {options} --output {request}"
    if (await cluster.run_command(auditor, arguments))[0]:
        return None
    await cluster.require_command(f"member sign {request} --key {bank.recovery_key.path} --output {signed}")
    report = await repeat_command(workload, auditor, f"submit {signed}", **fields)
    workload.start_task(cluster.run_command(auditor, f"member submit {signed} {auditor.config} --wait"))
    return report


async def replace_key(workload, bank):
    cluster, draw, start_time = workload.cluster, workload.key_random, time.time()
    kind, key, recovery_key = draw.choice(REPLACEMENT_KINDS), await cluster.create_key(), bank.recovery_key
    options, fields = f"--public-key {key.public_key}", {"bank": bank.name, "new_key": key.public_key}
    if kind == "own_freeze":
        await cluster.run_command(bank, f"member freeze {bank.config}")
    elif kind == "routine":
        options += " --routine"
    elif kind == "new_recovery_key":
        recovery_key = await cluster.create_key()
        options += f" --recovery-key {recovery_key.public_key}"
    if kind == "offline":
        report = await replace_offline(workload, bank, options, fields)
    elif kind == "registrar":
        report = await repeat_command(
            workload, workload.registrar, f"replace-key --name {bank.name} {options}", **fields
        )
    else:
        report = await repeat_command(workload, bank, f"replace-key --key {bank.recovery_key.path} {options}", **fields)
    if report:
        first_round = report.get("activation_round") or cluster.get_open_round() + 2
        if "activation_round" in report:
            start_time = cluster.get_deadline(first_round - 1)
        # A thief would go on using the old key.
        await sleep_until(cluster.get_deadline(first_round - 1 + draw.randrange(2)))
        workload.retired_keys.append(bank.key)
        cluster.install_key(bank, key)
        bank.recovery_key = recovery_key
    cluster.record_event(
        "bank_fault", member=bank.name, fault="rotation", start=start_time, **({} if report else {"time": 2e9})
    )
    return report


async def replace_keys(workload, bank):
    """Ends at a replacement whose result stays unknown."""
    cluster = workload.cluster
    while cluster.get_open_round() < workload.last_round - 3:
        await asyncio.sleep(workload.key_random.uniform(0, 2 * cluster.round_seconds))
        if not await replace_key(workload, bank):
            return


async def send_body(workload, key, number, body, forgery=None):
    cluster = workload.cluster
    header = {"chain_id": cluster.configurations[0]["chain_id"], "round": number, "sender": key.public_key}
    header["body"] = body
    transaction = {"header": header, "signature": key.sign_digest(compute_id(header)), "proof": ""}
    workload.record_transaction(transaction, forgery)
    await Attempt(cluster, key, transaction, workload.key_random.random() < 0.5, "plain").submit_transaction()


async def send_forged_edit(workload, number):
    """Sends an edit that the role of its sender does not allow."""
    cluster, draw, stranger = workload.cluster, workload.key_random, workload.stranger_key
    bank, other = draw.sample([bank for bank in workload.banks if bank.recovery_key], 2)
    await sleep_until(cluster.get_deadline(number) - draw.uniform(1, cluster.round_seconds - 1))
    rotation = ["rotate_bank_key", {"name": bank.name, "public_key": stranger.public_key}]
    request = {"chain_id": cluster.configurations[0]["chain_id"], "bank_key": bank.key.public_key}
    request |= {"recovery_count": 0, "expiry_round": number + 10, "edits": [rotation]}
    signature = other.recovery_key.sign_digest(hash_value(18, "RecoveryRequest", request))
    named_key = draw.choice([bank, other]).recovery_key.public_key
    key, body = draw.choice([
        (bank.key, ["member_edits", [rotation]]),
        (bank.key, ["member_edits", [["set_recovery_key", {"name": bank.name, "recovery_key": stranger.public_key}]]]),
        (other.key, ["member_edits", [["freeze_bank", bank.name]]]),
        (other.recovery_key, ["member_edits", [rotation]]),
        (bank.recovery_key, ["member_edits", [["remove_bank", bank.name]]]),
        (workload.registrar.key, ["member_edits", [["remove_validator", cluster.validators[0].name]]]),
        (other.key, ["recovery", {"request": request, "recovery_key": named_key, "signature": signature}]),
    ])  # fmt: skip
    await send_body(workload, key, number, body, "edit")


async def send_competing_changes(workload, number):
    """Sends two changes of one parent, and one that lacks an approval. No command does under rules version 4."""
    cluster, sends = workload.cluster, []
    await sleep_until(cluster.get_deadline(number) - cluster.round_seconds / 2)
    operator_keys = [validator.operator.key for validator in cluster.get_committee(number)]
    quorum_size = compute_quorum_size(len(operator_keys))
    for approval_count in quorum_size, quorum_size, quorum_size - 1:
        public_key = (await cluster.create_key()).public_key
        edit = ["add_auditor", {"name": public_key[:8], "public_key": public_key}]
        change = {"parent_hash": hash_configuration(cluster.get_configuration(number)), "edits": [edit]}
        keys = sorted(workload.key_random.sample(operator_keys, approval_count), key=lambda key: key.public_key)
        digest = hash_value(1, "Change", change)
        approvals = [{"operator_key": key.public_key, "signature": key.sign_digest(digest)} for key in keys]
        body = ["change", {"change": change, "approvals": approvals}]
        sends.append(send_body(workload, keys[0], number, body, "edit" if approval_count < quorum_size else None))
    await asyncio.gather(*sends)
