"""The Borsh layouts, hashes and signatures of docs/encoding.md, for rules versions 4 and 5.

Byte strings are decoded to hexadecimal, and an enum to the list [variant name, content].
`T@N` has no bytes if it is absent, and otherwise the byte N and a `T`.
"""

import hashlib
from functools import lru_cache
from pathlib import Path

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

STRUCTS = {
    "Transaction": "header:Header signature:b64 proof:bytes",
    "Header": "chain_id round:u64 sender body:Body",
    "Submission": "benchmark_digest shape:Shape commitment score:Score proof_hash proof_version:u8"
    " cutoff_record_hash:b32?",
    "Registration": "sequence_number:u64 commitment",
    "AdvanceRegistration": "schema_digest registration:Registration",
    "Announcement": "digest schema_digest sequence_number:u64",
    "Release": "digest",
    "Withdrawal": "digest source_id:b32?",
    "SignedChange": "change:Change approvals:[Approval]",
    "Approval": "operator_key signature:b64",
    "SignedProposal": "proposal:Proposal approvals:[Approval]",
    "Proposal": "chain_id committee_round:u64 expiry_round:u64 edits:[Edit]",
    "SignedRecovery": "request:RecoveryRequest recovery_key signature:b64",
    "RecoveryRequest": "chain_id bank_key recovery_count:u32 expiry_round:u64 edits:[Edit]",
    "NewRecoveryKey": "name:string recovery_key:b32?",
    "NewGroup": "name:string group:string?",
    "NewRegistrar": "name:string registrar:string?",
    "DiscardedBanks": "registrar:string first_id:u32",
    "Approvals": "proposal_hash approvals:[Approval]",
    "Architecture": "inputs_and_options:u16 hidden_widths:[u16]",
    "Forest": "features:u16 trees:u16 leaves:u16 slots:u16 depth:u16",
    "Score": "true_positives:u32 true_negatives:u32 false_positives:u32 false_negatives:u32",
    "Admission": "header:Header certificate:AdmissionCertificate",
    "VoteRequest": "validator nonce:b16 signature:b64 witnesses:[VoteSignature] transaction:Transaction",
    "SignedVote": "configuration_hash round:u64 claim:Vote signer:u16 signature:b64",
    "SignedAck": "configuration_hash round:u64 claim:Ack signer:u16 signature:b64",
    "Vote": "transaction_id attempt_id",
    "Ack": "transaction_id",
    "VoteSignature": "signer:u8 is_unverified:u8 signature:b64",
    "Signature": "signer:u16 signature:b64",
    "AdmissionCertificate": "round:u64 configuration_hash claim:Vote signatures:[VoteSignature]",
    "Acks": "header:Header round:u64 configuration_hash claim:Ack signatures:[Signature]",
    "Batch": "is_single:u8 attempt_id member_ids:[b32]",
    "BatchAttempt": "is_single:u8 submitter nonce:b16 member_ids:[b32]",
    "BatchMember": "index:u8 header:Header signature:b64 authorization:b64? proof:bytes?",
    "BatchVote": "signer:u8 stored:u64 verified:u64 signature:b64",
    "BatchAck": "signer:u8 members:u64 signature:b64",
    "MemberVotes": "batch_id stored:u64 verified:u64",
    "MemberAcks": "batch_id members:u64",
    "BatchCertificate": "round:u64 configuration_hash batch:Batch votes:[BatchVote]",
    "BatchAdmission": "certificate:BatchCertificate headers:[Header]",
    "BatchVoteRequest": "round:u64 attempt:BatchAttempt validator signature:b64 witnesses:[BatchVote]"
    " members:[BatchMember] relay:Relay?",
    "Relay": "plan:RelayPlan piece:bytes path:[b32]",
    "RelayPlan": "batch_id members:u64 proof_lengths:[u32] root",
    "BatchAdmissionRequest": "round:u64 batch:Batch admissions:[BatchAdmission]",
    "BatchResponse": "configuration_hash:b32? vote:BatchVote? ack:BatchAck? certificates:[BatchCertificate]"
    " inclusion:InclusionProof? refusals:[MemberRefusal] pending:u64",
    "MemberRefusal": "members:u64 error:Error",
    "BatchReceipt": "header:Header configuration_hash attempt_id member_count:u8 member_index:u8 path:[b32]"
    " acks:[BatchAck]",
    "Error": "code:u8 message:string",
    "Response": "number:u32 result:Result",
    "FinalRecord": "header:RecordHeader entries:[Entry] certificate:FinalityCertificate",
    "FinalHeader": "header:RecordHeader certificate:FinalityCertificate",
    "InclusionProof": "final_header:FinalHeader entry:Entry entry_index:u32 path:[b32]",
    "AdjacentEntries": "previous:InclusionProof? next:InclusionProof?",
    "Balances": "final_header:FinalHeader balances:[u128]",
    "BankResult": "header:RecordHeader evidence:BankEvidence",
    "Inclusion": "entry:Entry entry_index:u32 path:[b32]",
    "Transition": "final_header:FinalHeader configuration:Configuration",
    "FinalityCertificate": "round:u64 configuration_hash claim:Finalize signatures:[Signature]",
    "Finalize": "view:u32 record_hash",
    "Entry": "header:Header outcome:Outcome",
    "Scored": "bank:u32 rank:u32? reward:u64",
    "Registered": "bank:u32 is_current:u8",
    "RecordHeader": "chain_id round:u64 previous_hash configuration_hash membership:Membership@3"
    " version_2_marker:u8 scheduled_configuration_hash:b32? version_3_marker:u8 benchmark:Scheduled? metric:Metric"
    " entry_count:u32 entries_root reward_pool:u64 unallocated:u64 balances_hash"
    " proposer_order:[u16] withdrawals:[Withdrawal]! next_round:RoundBenchmark?"
    " round_after_next:RoundBenchmark? holdouts:[Holdout] state_hash ranked_banks_hash",
    "Membership": "current:MembersSummary scheduled:MembersSummary applied_proposal:SignedProposal?",
    "MembersSummary": "hash bank_count:u32 member_count:u32",
    "Edited": "applied_count:u32 skipped_count:u32",
    "Frozen": "bank:u32",
    "Scheduled": "first_round:u64 digest evaluation:Evaluation",
    "HoldoutEvaluation": "cutoff_round:u64 curator",
    "RoundBenchmark": "scheduled:Scheduled cutoff_record_hash:b32?",
    "Holdout": "digest curator cutoff_round:u64 first_round:u64?",
    "Cost": "false_alarm_price:u32 miss_price:u32",
    "RecallAtFpr": "max_false_positives_per_million:u32",
    "Configuration": "chain_id version_2_marker:u8 parent_hash:b32? activation_round:u64"
    " start_time_ms:u64 round_duration_ms:u64 validators:[Validator] banks:[Bank]"
    " auditors:[Participant] schema_digest schedule:[Scheduled] reward_rule:RewardRule"
    " rules_version:u32 model_limit:ModelLimit curators:[Participant] settlement_interval_seconds:u32@3"
    " period_round_count:u32@4 submitter_timeout_seconds:u32@5 registrars:[Registrar]@6 committee_round:u64@7"
    " max_benchmark_age_seconds:u32? schema_changes:[SchemaChange]",
    "Validator": "name:string public_key operator_key peer_address:string api_url:string",
    "PlainBank": "name:string public_key:b32? delegate:string?",
    "ExtendedBank": "name:string marker:u8 public_key:b32? delegate:string? recovery_key:b32? registrar:string?"
    " group:string? is_frozen:u8 departure:Departure? recovery_count:u32",
    "Departure": "last_round:u64 last_key:b32?",
    "Registrar": "name:string public_key max_bank_count:u32? group:string? is_frozen:u8",
    "Enrollment": "name:string public_key delegate:string? recovery_key:b32? group:string? registrar:string?",
    "NewBank": "name:string public_key delegate:string?",
    "Delegation": "name:string delegate:string?",
    "Participant": "name:string public_key",
    "RewardRule": "metric:Metric reward_pool:u64 max_group_positions:u32@2 rank_weights:[u32]?",
    "SchemaChange": "first_round:u64 schema_digest",
    "State": "round:u64 record_hash configuration:Configuration membership:MembershipState@3"
    " withdrawn_digests:[b32]! scheduled_configuration:ScheduledConfiguration? proposer_order:[u16] balances:[u128]"
    " registrations:[Row] cutoff_registrations:[RoundTable] cutoff_record_hashes:[RoundHash]"
    " holdouts:[Holdout] previous_holdouts:[Holdout] advance_registrations:[SchemaTable]",
    "MembershipState": "open:[OpenProposal] closed:[ClosedProposal] frozen_banks:[u32]",
    "OpenProposal": "key proposer signed:SignedProposal extension:ProposalExtension@3 is_waiting:u8",
    "ProposalExtension": "co_proposers:[b32] retractors:[b32] queue_index:u64",
    "ClosedProposal": "key round:u64 expiry_round:u64 is_applied:u8",
    "MembersDelta": "bank_count:u32 banks:[ChangedBank] registrars:[Registrar]?",
    "ChangedBank": "id:u32 bank:Bank",
    "Row": "bank:u32 transaction_id registration:Registration",
    "RoundTable": "key:u64 table:[Row]",
    "SchemaTable": "key table:[Row]",
    "RoundHash": "key:u64 hash",
}
ENUMS = {
    "Body": "- registration:Registration change:SignedChange submission:Submission"
    " advance_registration:AdvanceRegistration announcement:Announcement release:Release"
    " withdrawal:Withdrawal member_edits:[Edit] proposal:SignedProposal approvals:Approvals - recovery:SignedRecovery",
    "Shape": "network:Architecture forest:Forest",
    "DirectRequest": "- - admission:Admission vote:VoteRequest - batch:BatchRequest",
    "BatchRequest": "vote:BatchVoteRequest admission:BatchAdmissionRequest",
    "DirectResponse": "progress:Progress - included:InclusionProof batch:BatchResponse",
    "Progress": "vote:SignedVote pending admitted:AdmissionCertificate ack:SignedAck unverified_vote:SignedVote",
    "Receipt": "acks:Acks included:InclusionProof batch:BatchReceipt",
    "Result": "error:Error response:DirectResponse",
    "ServerFrame": "response:Response configuration:b32",
    "Outcome": "scored:Scored registered:Registered change:u8 curated:u8 edited:Edited proposal:ProposalResult"
    " frozen:Frozen",
    "ProposalResult": "open applied failed already_closed unknown over_limit waiting retracted",
    "BankEvidence": "ranked:Inclusion absent:bytes unproven",
    "Evaluation": "public holdout:HoldoutEvaluation",
    "Metric": "accuracy balanced_accuracy f1 mcc cost:Cost recall_at_fpr:RecallAtFpr",
    "ModelLimit": "max_hidden_units:u32 max_verification_cost:u32",
    "Edit": "add_bank:NewBank remove_bank:string rotate_bank_key:Participant"
    " set_delegate:Delegation add_validator:Validator replace_validator:Validator"
    " remove_validator:string add_auditor:Participant remove_auditor:string"
    " schedule_benchmark:Scheduled unschedule_benchmark:u64 set_reward_rule:RewardRule"
    " set_max_hidden_units:u32 set_rules_version:u32 set_max_verification_cost:u32"
    " add_curator:Participant remove_curator:string set_max_benchmark_age_seconds:u32"
    " schedule_schema:SchemaChange set_settlement_interval_seconds:u32"
    " set_submitter_timeout_seconds:u32 enroll_bank:Enrollment freeze_bank:string unfreeze_bank:string"
    " set_recovery_key:NewRecoveryKey set_group:NewGroup set_registrar:NewRegistrar add_registrar:Registrar"
    " replace_registrar:Registrar remove_registrar:string freeze_registrar:string freeze_banks:string"
    " discard_banks:DiscardedBanks require_validators:b32",
}
EMPTY_BANK = {
    "marker": 2,
    "recovery_key": None,
    "registrar": None,
    "group": None,
    "is_frozen": 0,
    "departure": None,
    "recovery_count": 0,
}
STRUCTS["Change"] = "parent_hash edits:[Edit]"
ERROR_CODES = [
    "late",
    "round_not_open",
    "no_quorum",
    "recovering",
    "wrong_gateway",
    "reserved",
    "invalid_proof",
    "invalid_signature",
    "unknown_bank",
    "unknown_operator",
    "submission_limit",
    "too_large",
    "overloaded",
    "wrong_chain",
    "wrong_benchmark",
    "benchmark_unavailable",
    "unregistered_commitment",
    "release_too_early",
    "insufficient_approvals",
    "stale_configuration",
    "invalid_change",
    "malformed_request",
    "unauthorized",
    "not_final",
    "not_found",
    "outcome_unknown",
    "internal",
    "unsatisfiable_range",
    "missing_proof",
]
CLAIM_DOMAINS = {"Vote": 32, "Ack": 33, "Finalize": 38, "MemberVotes": 49, "MemberAcks": 50}
UNVERIFIED_VOTE_DOMAIN = 48
BATCH_ATTEMPT_DOMAIN, BATCH_DOMAIN, BATCH_REQUEST_DOMAIN, BATCH_AUTHORIZATION_DOMAIN = 51, 52, 53, 56
RELAY_PLAN_DOMAIN, RELAY_PIECE_DOMAIN, RELAY_REQUEST_DOMAIN = 57, 58, 59


@lru_cache(None)
def list_members(layout):
    default = "b32" if layout in STRUCTS else None
    items = (item.partition(":") for item in (STRUCTS.get(layout) or ENUMS[layout]).split())
    return [(name, member or default) for name, _, member in items]


def read_bank(data, offset):
    _, name_end = read_value("string", data, offset)
    bank, offset = read_value("ExtendedBank" if data[name_end] == 2 else "PlainBank", data, offset)
    return {**EMPTY_BANK, **bank}, offset


def read_scheduled_configuration(data, offset):
    configuration, offset = read_value("Configuration", data, offset)
    delta, offset = read_value(configuration["committee_round"] and "MembersDelta", data, offset)
    return {"configuration": configuration, "members_delta": delta}, offset


def read_change_proof(data, offset):
    final_header, offset = read_value("FinalHeader", data, offset)
    change, offset = read_value("Inclusion?" if final_header["header"]["membership"] else "Inclusion", data, offset)
    return {"final_header": final_header, "change": change}, offset


READERS = {"Bank": read_bank, "ScheduledConfiguration": read_scheduled_configuration, "ChangeProof": read_change_proof}


def read_value(layout, data, offset):
    if layout is None:
        return None, offset
    if layout in READERS:
        return READERS[layout](data, offset)
    if "@" in layout:
        layout, marker = layout.split("@")
        return read_value(layout, data, offset + 1) if data[offset] == int(marker) else (None, offset)
    if layout.endswith("!"):
        return read_value(layout[:-1], data, offset + 1) if data[offset] == 2 else ([], offset)
    if layout.endswith("?"):
        return read_value(layout[:-1], data, offset + 1) if data[offset] else (None, offset + 1)
    if layout in STRUCTS:
        value = {}
        for name, member in list_members(layout):
            value[name], offset = read_value(member, data, offset)
        return value, offset
    if layout in ENUMS:
        name, member = list_members(layout)[data[offset]]
        content, offset = read_value(member, data, offset + 1)
        return [name, content], offset
    if layout[0] == "[":
        (count, offset), items = read_value("u32", data, offset), []
        for _ in range(min(count, len(data))):
            item, offset = read_value(layout[1:-1], data, offset)
            items.append(item)
        return items, offset
    if layout in ("string", "bytes"):
        length, offset = read_value("u32", data, offset)
    else:
        length = int(layout[1:]) // (8 if layout[0] == "u" else 1)
    content, offset = data[offset : offset + length], offset + length
    if layout[0] == "u":
        return int.from_bytes(content, "little"), offset
    return content.decode() if layout == "string" else content.hex(), offset


def decode_value(layout, data):
    value, length = read_value(layout, data, 0)
    if length != len(data):
        raise ValueError(f"{layout} has {length} bytes, but the input has {len(data)}")
    return value


def encode_value(layout, value):
    if layout is None:
        return b""
    if layout == "Bank":
        return encode_value("PlainBank" if EMPTY_BANK.items() <= value.items() else "ExtendedBank", value)
    if "@" in layout:
        layout, marker = layout.split("@")
        return b"" if value is None else bytes([int(marker)]) + encode_value(layout, value)
    if layout.endswith("!"):
        return b"\2" + encode_value(layout[:-1], value) if value else b""
    if layout.endswith("?"):
        return b"\0" if value is None else b"\1" + encode_value(layout[:-1], value)
    if layout in STRUCTS:
        return b"".join(encode_value(member, value[name]) for name, member in list_members(layout))
    if layout in ENUMS:
        index = [name for name, _ in list_members(layout)].index(value[0])
        return bytes([index]) + encode_value(list_members(layout)[index][1], value[1])
    if layout[0] == "[":
        items = b"".join(encode_value(layout[1:-1], item) for item in value)
        return encode_value("u32", len(value)) + items
    if layout[0] == "u":
        return value.to_bytes(int(layout[1:]) // 8, "little")
    content = value.encode() if layout == "string" else bytes.fromhex(value)
    return (encode_value("u32", len(content)) if layout in ("string", "bytes") else b"") + content


def compute_hash(domain, data):
    return hashlib.sha256(b"zkpot/1" + bytes([domain]) + data).hexdigest()


def hash_value(domain, layout, value):
    return compute_hash(domain, encode_value(layout, value))


def compute_id(header):
    return hash_value(2, "Header", header)


def read_file(layout, path):
    return decode_value(layout, Path(path).read_bytes()[12:-32])


@lru_cache(None)
def is_valid_signature(public_key, digest, signature):
    try:
        VerifyKey(bytes.fromhex(public_key)).verify(bytes.fromhex(digest), bytes.fromhex(signature))
    except BadSignatureError:
        return False
    return True


def build_merkle_levels(entries):
    return build_levels([hash_value(6, "Entry", entry) for entry in entries] or [compute_hash(7, b"")])


def build_levels(leaves):
    levels = [leaves]
    while len(level := levels[-1]) > 1:
        pairs = [level[index : index + 2] for index in range(0, len(level), 2)]
        levels.append([compute_hash(7, bytes.fromhex("".join(p))) if len(p) == 2 else p[0] for p in pairs])
    return levels


def list_siblings(levels, index):
    siblings = ((level, index >> depth ^ 1) for depth, level in enumerate(levels))
    return [level[sibling] for level, sibling in siblings if sibling < len(level)]


def compute_path_root(node, index, width, path):
    """Returns the root over `width` leaves with `node` at `index`, or `None` if `path` does not fit."""
    siblings = list(path)
    while width > 1 and index < width:
        if index ^ 1 < width:
            if not siblings:
                return None
            node = compute_hash(7, bytes.fromhex(siblings.pop(0) + node if index % 2 else node + siblings.pop(0)))
        index, width = index // 2, (width + 1) // 2
    return node if index < width and not siblings else None


def compute_batch_id(attempt_id, member_count, root):
    return compute_hash(BATCH_DOMAIN, bytes.fromhex(attempt_id) + bytes([member_count]) + bytes.fromhex(root))


def has_member(members, index):
    return bool(members >> index & 1)


def list_certified_ids(certificate, validator_count):
    """Returns the members for which a batch's `certificate` has enough votes. It checks no signature."""

    def count_signers(field, index):
        return len({vote["signer"] for vote in certificate["votes"] if has_member(vote[field], index)})

    return [
        transaction_id
        for index, transaction_id in enumerate(certificate["batch"]["member_ids"])
        if count_signers("stored", index) >= compute_quorum_size(validator_count)
        and count_signers("verified", index) > compute_fault_limit(validator_count)
    ]


def compute_fault_limit(validator_count):
    return (validator_count - 1) // 3


def compute_quorum_size(validator_count):
    return validator_count - compute_fault_limit(validator_count)
