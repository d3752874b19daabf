"""Relay plans and pieces."""

import os

from erasure import encode_recovery_pieces
from formats import (
    BATCH_REQUEST_DOMAIN,
    RELAY_PIECE_DOMAIN,
    RELAY_PLAN_DOMAIN,
    RELAY_REQUEST_DOMAIN,
    build_levels,
    compute_fault_limit,
    compute_hash,
    hash_value,
    list_siblings,
)


def build_relays(batch_id, proofs, validator_count, label):
    """Returns each validator's plan and piece, or None if all of `proofs`, by member index, are empty.

    The first k pieces are the payload. The others are random for the `label` `inconsistent_pieces`, and do not
    lead to the root for `invalid_pieces`.
    """
    if not (payload := bytes.fromhex("".join(proofs))):
        return None
    data_count = max(compute_fault_limit(validator_count) + 1, validator_count * 3 // 5)
    length = -(-len(payload) // (2 * data_count)) * 2
    pieces = [payload[index * length : (index + 1) * length].ljust(length, b"\0") for index in range(data_count)]
    if label == "inconsistent_pieces":
        pieces += [os.urandom(length) for _ in range(data_count, validator_count)]
    else:
        pieces += encode_recovery_pieces(pieces, validator_count - data_count)
    shards = [piece.hex() for piece in pieces]
    levels = build_levels([hash_value(RELAY_PIECE_DOMAIN, "bytes", shard) for shard in shards])
    if label == "invalid_pieces":
        shards[data_count:] = ["00" * length] * (validator_count - data_count)
    plan = {
        "batch_id": batch_id,
        "members": sum(1 << index for index, proof in enumerate(proofs) if proof),
        "proof_lengths": [len(proof) // 2 for proof in proofs if proof],
        "root": levels[-1][0],
    }
    return [{"plan": plan, "piece": shard, "path": list_siblings(levels, index)} for index, shard in enumerate(shards)]


def compute_request_digest(batch_id, validator_key, relay):
    if relay is None:
        return compute_hash(BATCH_REQUEST_DOMAIN, bytes.fromhex(batch_id + validator_key))
    relay_id = hash_value(RELAY_PLAN_DOMAIN, "RelayPlan", relay["plan"])
    return compute_hash(RELAY_REQUEST_DOMAIN, bytes.fromhex(batch_id + validator_key + relay_id))
