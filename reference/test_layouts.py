"""Reads the files of format 3 with nothing but the layouts and hashes of docs/encoding.md."""

import hashlib
import io
import re
import tarfile
from collections import deque
from pathlib import Path
from typing import Any

import pytest

REPOSITORY = Path(__file__).parent.parent
SPECIFICATION = (REPOSITORY / "docs/encoding.md").read_text()
# A type's name, or a tuple of its kind and its parts.
Layout = Any


def parse_tokens(tokens: deque[str]) -> Layout:
    layout: Layout
    if tokens[0].isdigit():
        variants: dict[int, tuple[str, Layout]] = {}
        while tokens[0].isdigit():
            tag, name = int(tokens.popleft()), tokens.popleft()
            variants[tag] = name, ("struct", {}) if tokens[0] in "|;" else parse_tokens(tokens)
            if tokens[0] == "|":
                tokens.popleft()
        return "enum", variants
    layout = tokens.popleft()
    if layout == "[":
        layout = "list", parse_tokens(tokens)
        assert tokens.popleft() == "]"
    elif layout == "{":
        fields, separator = {}, ","
        while separator == ",":
            name, separator = tokens.popleft(), tokens.popleft()
            fields[name] = "bytes32"
            if separator == ":":
                fields[name], separator = parse_tokens(tokens), tokens.popleft()
        layout = "struct", fields
    if tokens[0] in "?!^":
        return {"?": "option", "!": "marked", "^": "extension"}[tokens.popleft()], layout
    return layout


def parse_layout(text: str) -> Layout:
    tokens = deque(re.findall(r"\w+|\S", f"{text};"))
    layout = parse_tokens(tokens)
    assert list(tokens) == [";"], text
    return layout


LAYOUTS = {
    name: parse_layout(text)
    for name, text in re.findall(r"^(\w+) = (.*(?:\n .*)*)", SPECIFICATION, re.MULTILINE)
}
FILE_LAYOUTS = {
    magic.encode() + int(version).to_bytes(4, "little"): parse_layout(text)
    for magic, version, text in re.findall(r"`(ZKPOT\w+)` \| (\d) \|.*`(.*)`", SPECIFICATION)
}


def decode_value(layout: Layout, stream: io.BytesIO) -> Any:
    match layout:
        case "struct", fields:
            return {name: decode_value(field, stream) for name, field in fields.items()}
        case "enum", variants:
            name, content = variants[decode_value("u8", stream)]
            return name, decode_value(content, stream)
        case "list", item:
            return [decode_value(item, stream) for _ in range(decode_value("u32", stream))]
        case "option", item:
            return decode_value(item, stream) if decode_value("bool", stream) else None
        case "marked", items:
            if stream.read(1) == b"\2":
                return decode_value(items, stream)
            stream.seek(-1, io.SEEK_CUR)
            return []
        case "extension", item:
            if stream.read(1) == b"\3":
                return decode_value(item, stream)
            stream.seek(-1, io.SEEK_CUR)
            return None
        case "bool":
            return [False, True][decode_value("u8", stream)]
        case "string":
            return bytes(decode_value(("list", "u8"), stream)).decode()
    if layout.startswith("bytes"):
        value = stream.read(int(layout[5:]))
        assert len(value) == int(layout[5:]), "the file ends too early"
        return value
    if layout.startswith("u"):
        return int.from_bytes(decode_value(f"bytes{int(layout[1:]) // 8}", stream), "little")
    return decode_value(LAYOUTS[layout], stream)


def encode_value(layout: Layout, value: Any) -> bytes:
    match layout:
        case "struct", fields:
            return b"".join(encode_value(field, value[name]) for name, field in fields.items())
        case "enum", variants:
            tag = next(tag for tag, (name, _) in variants.items() if name == value[0])
            return bytes([tag]) + encode_value(variants[tag][1], value[1])
        case "list", item:
            return encode_value("u32", len(value)) + b"".join(encode_value(item, v) for v in value)
        case "option", item:
            return b"\0" if value is None else b"\1" + encode_value(item, value)
        case "marked", items:
            return b"\2" + encode_value(items, value) if value else b""
        case "extension", item:
            return b"" if value is None else b"\3" + encode_value(item, value)
        case "bool":
            return bytes([value])
        case "string":
            return encode_value(("list", "u8"), value.encode())
    if layout.startswith("bytes"):
        return bytes(value)
    if layout.startswith("u"):
        return int(value).to_bytes(int(layout[1:]) // 8, "little")
    return encode_value(LAYOUTS[layout], value)


def compute_hash(domain: int, layout_text: str, value: Any) -> bytes:
    encoding = encode_value(parse_layout(layout_text), value)
    return hashlib.sha256(b"zkpot/1" + bytes([domain]) + encoding).digest()


def compute_merkle_root(entries: list[Any]) -> bytes:
    nodes = [compute_hash(6, "Entry", entry) for entry in entries]
    while len(nodes) > 1:
        pairs = [b"".join(nodes[index : index + 2]) for index in range(0, len(nodes), 2)]
        nodes = [compute_hash(7, "bytes64", pair) if len(pair) == 64 else pair for pair in pairs]
    return nodes[0]


@pytest.fixture(scope="module")
def files() -> dict[str, Any]:
    """Returns the value of each file whose layout is specified, by path."""
    values, prefixes = {}, set()
    with tarfile.open(REPOSITORY / "crates/zkpot/tests/fixtures/format-3.tar.gz") as archive:
        for member in archive:
            content = file.read() if (file := archive.extractfile(member)) else b""
            if layout := FILE_LAYOUTS.get(content[:12]):
                assert hashlib.sha256(content[:-32]).digest() == content[-32:], member.name
                values[member.name] = decode_value(layout, io.BytesIO(content[12:-32]))
                assert encode_value(layout, values[member.name]) == content[12:-32], member.name
                prefixes.add(content[:12])
    assert prefixes == FILE_LAYOUTS.keys()
    return values


def test_records_have_the_specified_hashes_and_proposer_order(files: dict[str, Any]) -> None:
    configurations = {
        compute_hash(0, "Configuration", files[name]): files[name]
        for name in ("genesis.zkc", "checkpoint.zkc")
    }
    previous_hash, balances = next(iter(configurations)), [0, 0, 0]
    for round_number in range(1, files["export/manifest.zkm"]["last_round"] + 1):
        record = files[f"export/round-{round_number}.zkr"]["record"]
        header, bitmap = record["header"], 0
        configuration = configurations[header["configuration_hash"]]
        best_scores = {validator["name"]: -1.0 for validator in configuration["validators"]}
        for entry in record["entries"]:
            kind, outcome = entry["outcome"]
            if kind == "scored":
                balances[outcome["bank"]] += outcome["reward"]
                bitmap |= 1 << outcome["bank"]
                true_positives, _, *error_counts = entry["header"]["body"][1]["score"].values()
                f1_score = 2 * true_positives / (2 * true_positives + sum(error_counts))
                delegate = configuration["banks"][outcome["bank"]]["delegate"]
                best_scores[delegate] = max(best_scores[delegate], f1_score)
        scores = list(best_scores.values())
        rotation = [(round_number + offset) % len(scores) for offset in range(len(scores))]
        assert header["proposer_order"] == sorted(rotation, key=lambda index: -scores[index])
        assert header["previous_hash"] == previous_hash
        assert header["entries_root"] == compute_merkle_root(record["entries"])
        assert header["balances_hash"] == compute_hash(8, "[u128]", balances)
        assert header["commitments"]["ranked_banks_hash"] == compute_hash(22, "[u8]", [bitmap])
        previous_hash = compute_hash(5, "RecordHeader", header)
        assert record["certificate"]["claim"]["record_hash"] == previous_hash
    assert sum(balances) > 0


def test_an_exported_state_has_the_hash_in_its_header(files: dict[str, Any]) -> None:
    exported = files["range-export/state.zks"]
    state = dict(exported["state"])
    state["configuration"] = compute_hash(0, "Configuration", state["configuration"])
    state["balances"] = compute_hash(8, "[u128]", state["balances"])
    state["registrations"] = compute_hash(21, "Table", state["registrations"])
    for name in ("cutoff_registrations", "advance_registrations"):
        state[name] = [
            {**item, "table": compute_hash(21, "Table", item["table"])} for item in state[name]
        ]
    state["cutoff_record_hashes"] = [
        item for item in state["cutoff_record_hashes"] if item["key"] != state["round"]
    ]
    expected = exported["final_header"]["header"]["commitments"]["state_hash"]
    assert compute_hash(20, "HashedState", state) == expected


def compute_membership_vectors() -> list[bytes]:
    banks = [{"name": str(index), "public_key": None, "delegate": None} for index in range(17)]
    absent_fields = dict.fromkeys(["recovery_key", "registrar", "group", "departure"])
    frozen_bank = {
        **banks[16],
        **absent_fields,
        "marker": 2,
        "recovery_count": 0,
        "is_frozen": True,
    }
    nodes = [
        compute_hash(13, "[Bank]", banks[:16]),
        compute_hash(13, "[ExtendedBank]", [frozen_bank]),
    ]
    for _ in range(3):
        nodes = [compute_hash(14, "[bytes32]", nodes)]
    members = {"count": 17, "root": nodes[0], "registrars": []}
    terms = {"chain_id": b"\2" * 32, "expiry_round": 9, "edits": [("freeze_bank", "16")]}
    return [
        compute_hash(16, "{ count: u32, root, registrars: [Registrar] }", members),
        compute_hash(11, "Proposal", {**terms, "committee_round": 1}),
        compute_hash(18, "RecoveryRequest", {**terms, "recovery_count": 0, "bank_key": b"\3" * 32}),
    ]


def test_the_membership_vectors_follow_from_the_layouts() -> None:
    for vector in compute_membership_vectors():
        assert f"`{vector.hex()}`" in SPECIFICATION
