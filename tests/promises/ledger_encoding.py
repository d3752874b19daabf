"""The encodings and hashes of rules versions 2 to 5, for the JSON values of workloads."""

import hashlib
import struct
from typing import Any

HEADER, RECORD, LEAF, NODE, BALANCES, ACK, FINALIZE = 2, 5, 6, 7, 8, 33, 38
MEMBER_ACKS, BATCH = 50, 52
PROPOSAL = 11
PROPOSAL_RESULTS = (
    "open",
    "applied",
    "failed",
    "already_closed",
    "unknown",
    "over_limit",
    "waiting",
    "retracted",
)
SCORE_FIELDS = ("true_positives", "true_negatives", "false_positives", "false_negatives")
FOREST_FIELDS = ("feature_count", "tree_count", "leaf_count", "slot_count", "depth")
INPUT_OPTION_BITS = {"has_missing_flags": 1 << 13, "has_logarithms": 1 << 14, "is_wide": 1 << 15}


def compute_hash(domain: int, encoding: bytes) -> str:
    return hashlib.sha256(b"zkpot/1" + bytes([domain]) + encoding).hexdigest()


def encode_hex(value: Any, *names: str) -> bytes:
    return bytes.fromhex("".join(value[name] for name in names))


def encode_optional_hash(value: str | None) -> bytes:
    return b"\0" if value is None else b"\1" + bytes.fromhex(value)


def encode_list(items: list[bytes]) -> bytes:
    return struct.pack("<I", len(items)) + b"".join(items)


def encode_text(text: str) -> bytes:
    return struct.pack("<I", len(text.encode())) + text.encode()


def encode_edit(edit: Any) -> bytes:
    ((kind, value),) = edit.items()
    if kind == "set_max_benchmark_age_seconds":
        return struct.pack("<BI", 17, value)
    if kind == "require_validators":
        return bytes([33]) + bytes.fromhex(value)
    if kind == "freeze_banks":
        return bytes([31]) + encode_text(value["registrar"])
    member = encode_text(value["name"]) + encode_hex(value, "public_key")
    if kind == "add_bank":
        delegate = b"\0" if value["delegate"] is None else b"\1" + encode_text(value["delegate"])
        return b"\0" + member + delegate
    if kind == "add_auditor":
        return b"\7" + member
    if kind == "rotate_bank_key":
        return b"\2" + member
    addresses = encode_text(value["peer_address"]) + encode_text(value["api_url"])
    return b"\5" + member + encode_hex(value, "operator_key") + addresses


def encode_edits(edits: list[Any]) -> bytes:
    return encode_list([encode_edit(edit) for edit in edits])


def encode_approvals(approvals: list[Any]) -> bytes:
    return encode_list([encode_hex(item, "operator_key", "signature") for item in approvals])


def encode_proposal(proposal: Any) -> bytes:
    rounds = struct.pack("<QQ", proposal["committee_round"], proposal["expiry_round"])
    return encode_hex(proposal, "chain_id") + rounds + encode_edits(proposal["edits"])


def encode_signed_proposal(signed: Any) -> bytes:
    return encode_proposal(signed["proposal"]) + encode_approvals(signed["approvals"])


def encode_membership(membership: Any) -> bytes:
    if membership is None:
        return b""
    summaries = b"".join(
        encode_hex(summary, "hash")
        + struct.pack("<II", summary["bank_count"], summary["member_count"])
        for summary in (membership["current"], membership["scheduled"])
    )
    signed = membership["applied_proposal"]
    return b"\3" + summaries + (b"\1" + encode_signed_proposal(signed) if signed else b"\0")


def encode_shape(submission: Any) -> bytes:
    if forest := submission.get("forest"):
        return struct.pack("<B5H", 1, *(forest[name] for name in FOREST_FIELDS))
    shape = submission["architecture"]
    widths = encode_list([struct.pack("<H", width) for width in shape["hidden_widths"]])
    options = shape.get("input_options", {})
    option_bits = sum(bit for name, bit in INPUT_OPTION_BITS.items() if options.get(name))
    return struct.pack("<BH", 0, shape["feature_count"] | option_bits) + widths


def encode_withdrawal(withdrawal: Any) -> bytes:
    return encode_hex(withdrawal, "digest") + encode_optional_hash(withdrawal["source_id"])


def encode_body(body: Any) -> bytes:
    ((kind, value),) = body.items()
    if kind == "registration":
        return struct.pack("<BQ", 1, value["sequence_number"]) + encode_hex(value, "commitment")
    if kind == "change":
        change = encode_hex(value["change"], "parent_hash") + encode_edits(value["change"]["edits"])
        return b"\2" + change + encode_approvals(value["approvals"])
    if kind == "member_edits":
        return bytes([8]) + encode_edits(value)
    if kind == "proposal":
        return bytes([9]) + encode_signed_proposal(value)
    if kind == "approvals":
        return (
            bytes([10]) + encode_hex(value, "proposal_hash") + encode_approvals(value["approvals"])
        )
    if kind == "announcement":
        digests = encode_hex(value, "digest", "schema_digest")
        return b"\5" + digests + struct.pack("<Q", value["sequence_number"])
    if kind == "release":
        return b"\6" + encode_hex(value, "digest")
    if kind == "withdrawal":
        return b"\7" + encode_withdrawal(value)
    return (
        b"\3"
        + encode_hex(value, "benchmark_digest")
        + encode_shape(value)
        + encode_hex(value, "commitment")
        + struct.pack("<4I", *(value["score"][name] for name in SCORE_FIELDS))
        + encode_hex(value, "proof_hash")
        + bytes([value["proof_version"]])
        + encode_optional_hash(value.get("cutoff_record_hash"))
    )


def encode_header(header: Any) -> bytes:
    position = encode_hex(header, "chain_id") + struct.pack("<Q", header["round"])
    return position + encode_hex(header, "sender") + encode_body(header["body"])


def compute_id(header: Any) -> str:
    return compute_hash(HEADER, encode_header(header))


def encode_outcome(outcome: Any) -> bytes:
    ((kind, value),) = outcome.items()
    if kind == "change":
        return bytes([2, value == "superseded"])
    if kind == "registered":
        return struct.pack("<BI?", 1, value["bank"], value["is_current"])
    if kind == "edited":
        return struct.pack("<BII", 4, value["applied_count"], value["skipped_count"])
    if kind == "proposal":
        return bytes([5, PROPOSAL_RESULTS.index(value)])
    if kind == "frozen":
        return struct.pack("<BI", 6, value["bank"])
    if kind != "scored":
        return bytes([3, value["is_effective"]])
    rank = b"\0" if value["rank"] is None else struct.pack("<BI", 1, value["rank"])
    return struct.pack("<BI", 0, value["bank"]) + rank + struct.pack("<Q", value["reward"])


def compute_entries_root(entries: list[Any]) -> str:
    if not entries:
        return compute_hash(NODE, b"")
    if len(entries) == 1:
        (entry,) = entries
        return compute_hash(LEAF, encode_header(entry["header"]) + encode_outcome(entry["outcome"]))
    split = 1 << ((len(entries) - 1).bit_length() - 1)
    children = compute_entries_root(entries[:split]) + compute_entries_root(entries[split:])
    return compute_hash(NODE, bytes.fromhex(children))


def compute_batch_id(receipt: Any) -> str | None:
    """Returns the id of the batch that has the receipt's header at its index, if the path fits."""
    node, siblings = compute_id(receipt["header"]), list(receipt["path"])
    index, width = receipt["member_index"], receipt["member_count"]
    if index >= width:
        return None
    while width > 1:
        if index ^ 1 < width:
            if not siblings:
                return None
            pair = siblings.pop(0) + node if index % 2 else node + siblings.pop(0)
            node = compute_hash(NODE, bytes.fromhex(pair))
        index, width = index // 2, (width + 1) // 2
    content = encode_hex(receipt, "attempt_id") + bytes([receipt["member_count"]])
    return None if siblings else compute_hash(BATCH, content + bytes.fromhex(node))


def encode_benchmark(benchmark: Any) -> bytes:
    prefix = struct.pack("<BQ", 1, benchmark["first_round"]) + encode_hex(benchmark, "digest")
    if benchmark["evaluation"] == "public":
        return prefix + b"\0"
    holdout = benchmark["evaluation"]["holdout"]
    return prefix + struct.pack("<BQ", 1, holdout["cutoff_round"]) + encode_hex(holdout, "curator")


def encode_holdout(holdout: Any) -> bytes:
    first_round = holdout["first_round"]
    suffix = b"\0" if first_round is None else struct.pack("<BQ", 1, first_round)
    cutoff = struct.pack("<Q", holdout["cutoff_round"])
    return encode_hex(holdout, "digest", "curator") + cutoff + suffix


def compute_record_hash(header: Any) -> str:
    """Supports the metric `accuracy`."""
    commitments = header.get("commitments")
    parts = [
        encode_hex(header, "chain_id") + struct.pack("<Q", header["round"]),
        encode_hex(header, "previous_hash", "configuration_hash"),
        encode_membership(header.get("membership")),
        b"\2" + encode_optional_hash(header["scheduled_configuration_hash"]),
        (b"\2" if commitments else b"") + encode_benchmark(header["benchmark"]),
        struct.pack("<BI", 0, header["entry_count"]) + encode_hex(header, "entries_root"),
        struct.pack("<QQ", header["reward_pool"], header["unallocated"]),
        encode_hex(header, "balances_hash"),
        encode_list([struct.pack("<H", index) for index in header["proposer_order"]]),
    ]
    if withdrawals := header["upcoming"].get("withdrawals"):
        parts.append(b"\2" + encode_list([encode_withdrawal(item) for item in withdrawals]))
    for name in ("next_round", "round_after_next"):
        parts.append(encode_benchmark(header["upcoming"][name]["scheduled"]))
        parts.append(encode_optional_hash(header["upcoming"][name]["cutoff_record_hash"]))
    holdouts = encode_list([encode_holdout(item) for item in header["upcoming"]["holdouts"]])
    parts.append(holdouts)
    if commitments:
        parts.append(encode_hex(commitments, "state_hash", "ranked_banks_hash"))
    return compute_hash(RECORD, b"".join(parts))
