"""Checks a history against the promises, with none of zkpot's code.

Usage: python3 checker.py HISTORY_FILE [--no-mutations]
"""

import csv
import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

from batches import RELAY_LABELS
from formats import (
    compute_fault_limit,
    compute_id,
    compute_quorum_size,
    decode_value,
    hash_value,
    is_valid_signature,
    list_siblings,
)
from ledger import LedgerCheck
from membership import remove_members

STATUS_CODES = {
    403: "unauthorized unknown_bank unknown_operator",
    404: "not_found not_final",
    409: "late round_not_open benchmark_unavailable release_too_early stale_configuration wrong_gateway missing_proof",
    422: "invalid_proof invalid_signature wrong_chain unregistered_commitment wrong_benchmark invalid_change"
    " insufficient_approvals",
    429: "submission_limit",
    500: "internal",
    503: "recovering no_quorum overloaded",
    504: "outcome_unknown",
}
INVALIDITY_CODES = {*STATUS_CODES[422].split(), "too_large", "malformed_request", "internal"}
FORGERY_CODES = {
    "signature": "invalid_signature",
    "chain": "wrong_chain",
    "benchmark": "wrong_benchmark",
}
FORGED_EDIT_CODES = {"invalid_change", "insufficient_approvals", "invalid_signature", "unauthorized", "unknown_bank"}
DISK_LOSSES = ("wipe", "rollback", "damage")
LINK_FAULTS = ("partition", "cut_inbound", "cut_outbound", "isolate")
# How long a validator counts as faulty after its fault, for reconnection, recovery and rule W1.
RECOVERY_SECONDS = 6
# AD-2's 0.4 s, plus the start of a process on a shared machine.
LEAD_SECONDS = 0.8
MAX_RECEIPT_SECONDS = 4
CLOCK_TOLERANCE_SECONDS = 0.01


def read_history(path):
    events, blobs, values = [], {}, {}
    for event in map(json.loads, Path(path).read_text().splitlines()):
        if event["kind"] == "blob":
            blobs[event["name"]] = bytes.fromhex(event["data"])
            continue
        if name := event.get("blob"):
            if (key := (name, event["layout"])) not in values:
                values[key] = decode_value(event["layout"], blobs[name])
            event["value"] = values[key]
        events.append(event)
    return events


def compute_max_weight(header):
    """Return the weight of a transaction, or the greatest one for a model larger than the workload's."""
    kind, body = header["body"]
    if kind != "submission" or body["proof_version"] < 3:
        return 1
    family, shape = body["shape"]
    size = sum(shape["hidden_widths"]) if family == "network" else shape["trees"]
    return 1 if size <= 16 and sum(body["score"].values()) <= 50_000 else 4


class HistoryCheck(LedgerCheck):
    def __init__(self, events):
        self.events, records = defaultdict(list), {}
        for event in events:
            self.events[event["kind"]].append(event)
            if event.get("layout") == "FinalRecord" and "value" in event:
                records.setdefault(event["value"]["header"]["round"], event["value"])
        super().__init__(self.events["genesis"][0]["configuration"], records)
        self.end_round = min(self.last_round, self.events["end"][0]["last_round"])
        self.settlement_seconds = min(60, (self.get_deadline(1) - self.get_deadline(0)) / 2)
        self.transactions = {event["id"]: event for event in self.events["transaction"]}
        self.base_offsets = Counter({e["validator"]: e.get("offset", 0) for e in self.events["start"]})
        self.clock_error = max(map(abs, [0, *self.base_offsets.values()]))
        self.latency_seconds = sum(e["max_delay_ms"] for e in self.events["latency"]) / 1000
        self.faults, self.sent_ids = defaultdict(list), defaultdict(set)
        for fault in self.events["fault"]:
            for key in fault["validators"]:
                self.faults[key].append(fault)
        for transaction_id, event in self.transactions.items():
            self.sent_ids[self.get_quota_key(event["header"])].add(transaction_id)
        self.check_reads()
        self.check_direct_answers()
        self.check_members()
        self.check_reports()
        self.check_commands()
        self.check_agents()
        self.check_tables()
        self.check_scores()
        self.check_processes()

    @staticmethod
    def get_quota_key(header):
        return header["round"], header["sender"], header["body"][0]

    def sum_sender_weights(self, header):
        """Return an upper bound on the weight of all that shares a limit with `header` (rule A8)."""
        ids = self.sent_ids[self.get_quota_key(header)]
        return sum(compute_max_weight(self.transactions[each]["header"]) for each in ids)

    def list_faults(self, key, start, end):
        return [
            fault
            for fault in self.faults[key]
            if fault["start"] <= end
            and start <= fault["time"] + (2 if fault["fault"] in ("pause", "small_skew") else RECOVERY_SECONDS)
        ]

    def get_offset_range(self, key, start, end):
        offsets = [0, *(fault["offset"] for fault in self.list_faults(key, start, end))]
        offsets = [self.base_offsets[key] + offset for offset in offsets]
        return min(offsets) - CLOCK_TOLERANCE_SECONDS, max(offsets) + CLOCK_TOLERANCE_SECONDS

    def list_healthy_validators(self, number, start, end):
        """Returns the validators of a round without a fault in the interval, if they are a quorum."""
        keys = self.list_validator_keys(number)
        healthy = [key for key in keys if not self.list_faults(key, start, end)]
        return healthy if len(healthy) >= compute_quorum_size(len(keys)) else []

    def is_round_available(self, number, start):
        end = min(self.get_deadline(number) + self.settlement_seconds, start + MAX_RECEIPT_SECONDS)
        is_open = number <= 2 or self.report_times.get(number - 2, end) < start
        return is_open and self.list_healthy_validators(number, start, end)

    def list_errors(self, transaction_id):
        """Returns the permanent error codes that a transaction may get. A valid one has none."""
        event = self.transactions[transaction_id]
        if event["header"]["body"][0] not in ("submission", "registration"):
            return FORGED_EDIT_CODES if event["forgery"] else set()
        errors = self.list_header_errors(event["header"])
        return errors | ({FORGERY_CODES.get(event["forgery"], "invalid_proof")} if event["forgery"] else set())

    def is_key_retired(self, key, time):
        return self.find_bank_id(self.get_round_at(time), key) is None

    def check_header(self, final_header, case):
        header, certificate = final_header["header"], final_header.get("certificate")
        record_hash, number = hash_value(5, "RecordHeader", header), header["round"]
        if number <= self.last_round:
            self.require("BR-3,BR-5,AG-2 identical_records", record_hash == self.hashes[number], case)
        if certificate and number <= self.last_round:
            is_certified = (certificate["round"], certificate["claim"]["record_hash"]) == (
                number,
                record_hash,
            )
            self.require(
                "BR-7 certified_records",
                is_certified and self.is_certified("Finalize", certificate),
                case,
            )
        return number

    def is_entry_proven(self, number, proof, transaction_id):
        if transaction_id not in self.ids[number]:
            return False
        index = self.ids[number].index(transaction_id)
        path = list_siblings(self.trees[number], index)
        return (proof["entry"], proof["entry_index"], proof["path"]) == (
            self.entries[transaction_id],
            index,
            path,
        )

    def check_inclusion(self, proof, transaction_id, case):
        number = self.check_header(proof["final_header"], case)
        if number <= self.last_round:
            self.require(
                "RD-10,AD-13 inclusion_proofs",
                self.is_entry_proven(number, proof, transaction_id),
                case,
            )

    def check_reads(self):
        observations, checked, served, self.report_times = defaultdict(list), set(), {}, {}
        for event in self.events["read"]:
            route, key, value = event["route"], event["validator"], event.get("value")
            case = {name: item for name, item in event.items() if name != "value"}
            known = [number for time, number in observations[key][-3:] if time < event["start"]]
            known_round, shown_round = max(known, default=0), None
            number = int(match[1]) if (match := re.search(r"(?:records/|states/|rounds/|round=)(\d+)", route)) else 0
            if event["status"] and event["status"] != 200:
                self.check_read_error(event, number, known_round)
            elif event["layout"] == "FinalHeader" and value:
                shown_round = value["header"]["round"]
            elif route == "/v1/gateway" and event["json"].get("availability") == "ready":
                shown_round = event["json"]["reported_round"]
            if shown_round is not None:
                self.require("BR-5,RD-1 monotonic_reads", shown_round >= known_round, known_round, case)
            if event["layout"] == "FinalRecord" and value:
                shown_round = number
            if shown_round and shown_round > max((n for _, n in observations[key][-1:]), default=0):
                observations[key].append((event["time"], shown_round))
                for earlier in range(1, shown_round + 1):
                    self.report_times.setdefault(earlier, event["time"])
                self.require("AG-10 no_early_close", event["time"] > self.get_deadline(shown_round) - 2, case)
            if route == "/v1/gateway" and event["status"] == 200:
                self.check_gateway(event)
            self.check_availability(event, served)
            if "value" in event:
                self.check_access(event, number, case)
                if (route, id(value)) not in checked and number <= self.last_round:
                    checked.add((route, id(value)))
                    self.check_value(event["layout"], route, number, value, case)
                if event["layout"] in ("[Transition]", "[ChangeProof]"):
                    actual = [item["final_header"]["header"]["round"] + 2 for item in value]
                    expected = [
                        c["activation_round"] for c in self.configurations[1:] if c["activation_round"] > number
                    ]
                    min_count = max(len(actual), sum(first - 2 <= known_round for first in expected))
                    self.require("RD-1 listed_changes", actual == expected[:min_count], expected, case)

    def check_availability(self, event, served):
        """Requires that a validator which kept its disk serves again what it has served."""
        key, layout, value = event["validator"], event["layout"], event.get("value")
        if layout not in ("Balances", "[Transaction]", "State") or event["status"] in (0, 403):
            return
        earlier = served.get((key, event["key"], event["route"]))
        if value is not None:
            served[key, event["key"], event["route"]] = event
        if not earlier or earlier["time"] > event["start"]:
            return
        case = earlier["time"], {**event, "value": None}
        if layout == "Balances":
            rounds = [item["final_header"]["header"]["round"] for item in (earlier["value"], value) if item]
            self.require(
                "BR-5,RD-1 monotonic_reads",
                rounds == sorted(rounds) and event["status"] != 404,
                *case,
            )
        elif not any(f["fault"] in DISK_LOSSES for f in self.list_faults(key, earlier["time"], event["time"])):
            if key in self.list_healthy_validators(self.get_round_at(event["time"]), event["start"], event["time"]):
                is_served = value is not None and len(value) >= len(earlier["value"])
                self.require("RD-1,ST-7 served_again", is_served, *case)

    def check_gateway(self, event):
        key, gateway = event["validator"], event["json"]
        number = gateway["reported_round"] + 1
        deadline, keys = self.get_deadline(number), self.list_validator_keys(number)
        start = max(deadline + self.settlement_seconds, self.report_times.get(number - 1, 0))
        if event["start"] > deadline:
            is_overdue = event["start"] > start + 1.5 * (compute_fault_limit(len(keys)) + 1) + 2
            is_overdue = is_overdue and key in self.list_healthy_validators(number, deadline, event["start"])
            is_overdue = is_overdue and self.list_healthy_validators(number + 1, deadline, event["start"])
            self.require(
                "AG-3,AG-4,AG-6 timely_finality",
                not is_overdue,
                round(event["start"] - deadline, 1),
                event,
            )
        if self.is_in_minority(key, event["start"], event["time"]):
            self.require("AD-9,BR-6 minority_refuses", gateway["availability"] != "ready", event)

    def is_in_minority(self, key, start, end):
        quorum_size = compute_quorum_size(len(self.list_validator_keys(self.get_round_at(start))))
        return any(
            fault["fault"] in LINK_FAULTS and fault["start"] + 4 < start and end < fault["time"] - 0.2
            for fault in self.faults[key]
            if len(fault["validators"]) < quorum_size - 1
        )

    def check_read_error(self, event, number, known_round):
        code, layout = event["json"]["code"], event["layout"]
        self.require("RD-5 error_format", code in STATUS_CODES.get(event["status"], "").split(), event)
        if code == "not_final" and layout != "Balances":
            self.require("BR-5,RD-1 monotonic_reads", max(1, number) > known_round, known_round, event)
        elif code == "not_found" and layout not in ("[Transaction]", "State", "b32?"):
            is_absent = layout == "InclusionProof" and event["route"][-64:] not in self.ids.get(number, [])
            self.require("RD-10 true_absence", is_absent, event)
        elif code == "unauthorized":
            self.require(
                "RD-2,RD-3 access",
                event["key"] != self.configurations[0]["auditors"][0]["public_key"],
                event,
            )

    def check_access(self, event, number, case):
        if self.events["public_access"] or event["key"] == self.configurations[0]["auditors"][0]["public_key"]:
            return
        rounds = [n for n in range(1, self.last_round + 3) if self.find_bank_id(n, event["key"]) is not None]
        is_allowed = bool(rounds)
        if rounds and not self.list_faults(event["validator"], self.get_deadline(rounds[-1]), event["time"]):
            bank = self.get_configuration(self.last_round + 2)["banks"][self.find_bank_id(rounds[-1], event["key"])]
            is_limited = event["layout"] in ("[FinalHeader]", "[Transition]", "[ChangeProof]")
            is_limited |= event["layout"] in ("FinalRecord", "[BankResult]") and number <= rounds[-1]
            is_allowed = event["start"] < self.report_times.get(rounds[-1], event["start"]) + 3
            is_allowed |= is_limited and not bank["public_key"] or event["value"] == []
            is_allowed |= event["validator"] not in self.list_validator_keys(rounds[-1])
        self.require("RD-2,RD-3 access", is_allowed, case)

    def check_value(self, layout, route, number, value, case):
        if layout in ("FinalHeader", "FinalRecord"):
            self.check_header(value, case)
        if layout == "FinalRecord":
            is_identical = value["entries"] == self.records[number]["entries"]
            self.require("BR-3,BR-5,AG-2 identical_records", is_identical, case)
        elif layout in ("[FinalHeader]", "[BankResult]"):
            rounds = [self.check_header(item, case) for item in value]
            self.require("BR-3 no_gaps", rounds == list(range(number, number + len(value))), case)
            for item in value if layout == "[BankResult]" else []:
                self.check_bank_result(int(route.split("/")[3]), item, case)
        elif layout == "InclusionProof":
            self.check_inclusion(value, route[-64:], case)
        elif layout == "AdjacentEntries":
            ids, queried = self.ids[number], route.split("/")[-2]
            neighbors = [i for i in ids if i < queried][-1:], [i for i in ids if i > queried][:1]
            for proof, expected in zip(value.values(), neighbors, strict=False):
                if self.require("RD-10 true_absence", bool(proof) == bool(expected), case) and proof:
                    self.check_inclusion(proof, expected[0], case)
        elif layout == "Balances":
            expected = self.balances.get(self.check_header(value["final_header"], case), value["balances"])
            self.require("LG-3,LG-7 balances", value["balances"] == expected, case)
        elif layout == "[Transaction]":
            for transaction, expected_id in zip(value, [*self.ids[number], None], strict=False):
                header, proof = transaction["header"], transaction["proof"]
                is_authentic = compute_id(header) == expected_id
                is_authentic &= is_valid_signature(header["sender"], compute_id(header), transaction["signature"])
                kind, body = header["body"]
                proof_hash = body["proof_hash"] if kind == "submission" else None
                is_authentic &= proof_hash == (hash_value(3, "bytes", proof) if proof else None)
                self.require("BR-4,BR-8,ST-7 served_transactions", is_authentic, case)
        elif layout == "State":
            expected = {
                "round": number,
                "record_hash": self.hashes[number],
                "configuration": self.get_configuration(number + 1),
                "balances": self.balances[number],
                "registrations": [row for _, row in sorted(self.registrations[number].items())],
                "holdouts": self.records[number]["header"]["holdouts"],
            }
            self.require("LG-7,LG-11 states", expected.items() <= value.items(), case)
        elif layout == "b32?":
            expected = self.find_admitted_commitment(number, int(route.split("/")[-1]))
            self.require("LG-11 registrations", value == expected, value, expected, case)
        elif layout == "[Transition]":
            for item in value:
                is_known = item["configuration"] == remove_members(
                    self.get_configuration(self.check_header(item["final_header"], case) + 2)
                )
                self.require("RD-1 listed_changes", is_known, case)
        elif layout == "[ChangeProof]":
            for proof in value:
                if (number := self.check_header(proof["final_header"], case)) <= self.last_round:
                    ids = [i for i in self.ids[number] if self.entries[i]["outcome"] == ["change", 0]]
                    change = proof["change"]
                    is_proven = change and self.is_entry_proven(number, change, ids[0]) if ids else not change
                    self.require("RD-1,RD-10 change_proofs", is_proven, number, case)

    def list_ranked_entries(self, number):
        outcomes = ((i, self.entries[i]["outcome"]) for i in self.ids[number])
        return {o["bank"]: {**o, "id": i} for i, (kind, o) in outcomes if kind == "scored" and o["rank"]}

    def check_bank_result(self, bank_id, result, case):
        number, (kind, evidence) = result["header"]["round"], result["evidence"]
        if number > self.last_round:
            return
        if ranked := self.list_ranked_entries(number).get(bank_id):
            is_proven = kind == "ranked" and self.is_entry_proven(number, evidence, ranked["id"])
        else:
            is_proven = kind == "absent" and hash_value(22, "bytes", evidence) == result["header"]["ranked_banks_hash"]
        self.require("RD-10,AU-9 bank_results", is_proven, number, case)

    def is_answer_signed(self, event):
        """Returns whether the vote or ack in `event` is its validator's, on the requested claim."""
        answer, content = event["answer"], event["content"]
        if "batch_id" in event:
            is_signed = self.is_signed("MemberAcks" if answer == "ack" else "MemberVotes", content, content)
            claim = {**content["claim"], "batch_id": event["batch_id"]}
        else:
            signature = {**content, "is_unverified": answer == "unverified_vote"}
            is_signed = self.is_signed("Ack" if answer == "ack" else "Vote", content, signature)
            claim = {"transaction_id": event["id"]} | ({} if answer == "ack" else {"attempt_id": event["attempt_id"]})
        keys = self.list_validator_keys(event["round"])
        expected = claim, event["round"], event["validator"]
        return is_signed and (content["claim"], content["round"], keys[content["signer"]]) == expected

    def has_lasting_notices(self, number):
        return self.get_configuration(number)["rules_version"] >= 4

    def get_earliest_arrival(self, event):
        """Returns the start of a direct request, or the time of its body if its notice has lapsed."""
        has_lapsed = event["label"] == "slow_notice" and not self.has_lasting_notices(event["round"])
        return event.get("request_time", event["start"]) if has_lapsed else event["start"]

    def check_direct_answers(self):
        acks, voted_ids, first_times, ack_times = defaultdict(set), defaultdict(set), {}, {}
        events = [event for event in self.events["direct"] if event["round"] <= self.last_round]
        for event in events:
            pair = event["validator"], event["id"]
            time = self.get_earliest_arrival(event)
            first_times[pair] = min(time, first_times.get(pair, time))
        for event in events:
            pair = key, transaction_id = event["validator"], event["id"]
            number, answer, content = event["round"], event["answer"], event["content"]
            header, errors = (
                self.transactions[transaction_id]["header"],
                self.list_errors(transaction_id),
            )
            deadline, keys = self.get_deadline(number), self.list_validator_keys(number)
            case = {
                **event,
                "content": content if answer == "error" else None,
                "lead": deadline - event["start"],
            }
            if answer in ("vote", "unverified_vote", "ack"):
                self.require("AD-10 direct_signatures", self.is_answer_signed(event), case)
                blocking = errors - ({"invalid_proof"} if answer == "unverified_vote" else set())
                # Another submitter's certificate can admit a member that this one may not send.
                is_allowed = event["label"] not in ("misaddressed", "unauthorized")
                is_allowed |= (event["label"], event["request"], answer) == ("unauthorized", "admission", "ack")
                self.require("AD-12,BR-10 no_invalid_vote", not blocking and is_allowed, errors, case)
            if answer in ("vote", "unverified_vote"):
                voted_ids[key, self.get_quota_key(header)].add(transaction_id)
                arrival = first_times[pair] + self.get_offset_range(key, first_times[pair], event["time"])[0]
                has_witnesses = event["has_witnesses"] or event["label"] == "repeat"
                self.require("AD-6,AD-7,BR-6 late_is_refused", arrival < deadline + 2 * has_witnesses, case)
            if event["has_witnesses"] and event["time"] + self.clock_error < deadline + min(
                1.8, self.settlement_seconds
            ):
                if self.list_healthy_validators(number, deadline - 1, event["time"]) == keys:
                    is_accepted = content.get("code") in (None, "submission_limit")
                    self.require("AD-1 witnesses_count", is_accepted or errors, case)
            if event["label"] in ("notice", "slow_notice") and "request_time" in event:
                margin = 0.2 + self.clock_error + self.latency_seconds
                max_delay = 4.6 if self.has_lasting_notices(number) else 1.6
                if (
                    event["notice_time"] + margin < deadline
                    and event["request_time"] - event["notice_time"] < max_delay
                    and self.list_healthy_validators(number, event["start"], event["time"]) == keys
                ):
                    self.require("AD-7 notice_counts", content.get("code") != "late", case)
            if event["request"] == "vote" and self.is_in_minority(key, event["start"], event["time"]):
                self.require(
                    "AD-9,BR-6 minority_refuses",
                    "vote" not in answer and content.get("code", answer),
                    case,
                )
            if answer == "ack":
                acks[transaction_id].add(key)
                ack_times.setdefault(pair, event["time"])
                if len(acks[transaction_id]) == compute_quorum_size(len(keys)):
                    self.require("BR-2,AD-3,AG-1 saved_is_recorded", transaction_id in self.ids[number], case)
            elif answer == "admitted":
                if "batch" in content:
                    is_valid = self.is_member_certified(content, transaction_id)
                else:
                    is_valid = content["claim"]["transaction_id"] == transaction_id
                    is_valid = is_valid and self.is_certified("Vote", content)
                self.require("AD-10 direct_signatures", is_valid and not errors, case)
            elif answer == "included":
                self.check_inclusion(content, transaction_id, case)
            elif answer == "error":
                self.check_direct_error(event, header, errors, case)
            ack_time = ack_times.get(pair, event["time"])
            if event["label"] == "repeat" and event["request"] == "vote" and ack_time < event["start"]:
                is_excused = self.list_faults(key, ack_time, event["time"]) or transaction_id not in self.entries
                is_repeated = answer in ("admitted", "included") or content.get("code") == "outcome_unknown"
                self.require(
                    "AD-13 repeated_requests",
                    is_repeated or is_excused or not self.is_round_available(number, deadline),
                    case,
                )
        for (key, quota_key), ids in voted_ids.items():
            interval = self.get_deadline(quota_key[0] - 1), self.get_deadline(quota_key[0] + 1)
            if not any(fault["fault"] in DISK_LOSSES for fault in self.list_faults(key, *interval)):
                self.require("AD-11 sender_limit", len(ids) <= 8, key, quota_key, len(ids))
        arrivals = defaultdict(list)
        for (key, transaction_id), time in first_times.items():
            arrivals[transaction_id].append(time + max(-2, self.get_offset_range(key, time, time)[0]))
        for event in self.events["command"]:
            if "id" in event:
                arrivals[event["id"]].append(event["start"] - CLOCK_TOLERANCE_SECONDS - self.clock_error)
        for transaction_id, entry in self.entries.items():
            event = self.transactions.get(transaction_id)
            validators = self.get_configuration(entry["header"]["round"])["validators"]
            is_confirmation = entry["header"]["body"][0] == "approvals" and any(
                validator["public_key"] == entry["header"]["sender"] for validator in validators
            )
            is_honest = not event["forgery"] if event else is_confirmation
            is_honest |= entry["outcome"][0] == "curated"
            self.require("BR-4,BR-10,PF-2 no_forged_entry", is_honest, transaction_id, entry)
            if times := arrivals.get(transaction_id):
                is_on_time = min(times) < self.get_deadline(entry["header"]["round"])
                self.require("AD-6,AD-7,BR-6 late_is_refused", is_on_time, transaction_id)

    def check_direct_error(self, event, header, errors, case):
        key, code, number = event["validator"], event["content"]["code"], event["round"]
        faults = self.list_faults(key, event["start"], event["time"])
        if (
            not faults
            and self.is_round_available(number, event["start"])
            and key in self.list_validator_keys(number + 3)
        ):
            is_quorum_up = self.list_healthy_validators(number + 1, event["start"], event["time"])
            self.require("BR-6 explicit_errors", code or not is_quorum_up, case)
        if status := event["content"].get("status"):
            self.require("RD-5 error_format", code in STATUS_CODES.get(status, "").split(), case)
        # A batch's connection has one member's identity, and an authorization is no part of the transaction.
        is_client_retired = code == "unauthorized" and self.is_key_retired(event["client"], event["time"])
        if not is_client_retired and (event["label"], code) != ("unauthorized", "invalid_signature"):
            self.check_error_code(code, event["id"], event["time"], case)
        if code == "missing_proof":
            self.require("AD-7,AD-12 true_error_codes", not event.get("has_proofs", True), case)
        min_offset, max_offset = self.get_offset_range(key, event["start"], event["time"])
        if code == "late":
            # By rule S4, a quorum of faster clocks can finalize the round without this validator.
            keys = self.list_validator_keys(number)
            offsets = sorted(self.get_offset_range(k, event["start"], event["time"])[1] for k in keys)
            quorum_offset = offsets[compute_fault_limit(len(keys))]
            is_true = event["time"] + max(max_offset, quorum_offset) >= self.get_deadline(number)
            self.require("AD-7,AD-12 true_error_codes", is_true, case)
        elif code == "round_not_open":
            is_true = event["start"] + min_offset < self.get_deadline(number - 1)
            self.require("AD-7,AD-12 true_error_codes", is_true, case)
        elif code in ("no_quorum", "recovering"):
            self.require(
                "AD-7,AD-12 true_error_codes",
                faults or not self.is_round_available(number, event["start"] - 1),
                case,
            )

    def check_error_code(self, code, transaction_id, time, case):
        header = self.transactions[transaction_id]["header"]
        if code in INVALIDITY_CODES:
            is_true = code in self.list_errors(transaction_id)
        elif code in ("unknown_bank", "unauthorized"):
            is_true = code in self.list_errors(transaction_id) or self.is_key_retired(header["sender"], time)
        elif code == "submission_limit":
            is_true = self.sum_sender_weights(header) > 8
        else:
            return
        is_local = code == "invalid_signature" and "configured key" in str(case)
        self.require("AD-7,AD-12 true_error_codes", is_true or is_local, case)

    def check_members(self):
        """Requires a receipt for each valid, on-time member, whatever else its batch contains."""
        for event in self.events["member"]:
            header = self.transactions[event["id"]]["header"]
            number, start = header["round"], event["start"]
            if (
                number <= self.end_round
                and event["label"] in ("plain", "headers_first", *RELAY_LABELS)
                and self.get_deadline(number - 1) + self.clock_error + CLOCK_TOLERANCE_SECONDS < start
                and self.get_deadline(number) - start > LEAD_SECONDS + self.clock_error + 8 * self.latency_seconds
                and not self.is_key_retired(event["client"], event["time"])
                and not self.list_errors(event["id"])
                and self.sum_sender_weights(header) <= 8
                and self.is_round_available(number, start)
            ):
                if event["label"] != "unrepaired":
                    self.require("AD-1,AD-2 members_are_saved", event["is_saved"], event)
                else:
                    self.require("AD-1,A10 relays_are_decoded", event["is_saved"], event)

    def check_reports(self):
        receipt_ids, reports = set(), defaultdict(list)
        for event in self.events["receipt"]:
            (kind, receipt), transaction_id = event["receipt"], event["id"]
            receipt_ids.add(transaction_id)
            if kind == "included":
                self.check_inclusion(receipt, transaction_id, transaction_id)
            elif (number := receipt["header"]["round"]) <= self.last_round:
                is_valid = compute_id(receipt["header"]) == transaction_id
                if kind == "batch":
                    is_valid = is_valid and self.is_batch_receipt_valid(receipt)
                    self.require("BR-1,AD-3 valid_batch_receipts", is_valid, transaction_id)
                else:
                    is_valid = is_valid and (receipt["claim"]["transaction_id"], receipt["round"]) == (
                        transaction_id,
                        number,
                    )
                    self.require(
                        "BR-1,AD-3 valid_receipts", is_valid and self.is_certified("Ack", receipt), transaction_id
                    )
                self.require("BR-2,AD-3,AG-1 saved_is_recorded", transaction_id in self.ids[number], transaction_id)
        for event in self.events["command"] + self.events["line"]:
            report = event["report"]
            case = {**event, "report": {**report, "receipt": None}}
            number, transaction_id = report.get("round"), report.get("submission_id")
            if not transaction_id or number > self.end_round:
                continue
            if outcome := report.get("outcome"):
                reports[transaction_id].append(case)
                if event.get("status", -1) >= 0 and "--wait" not in event["arguments"]:
                    self.require("AD-3,BK-1 exit_status", event["status"] == (outcome != "saved"), case)
                if outcome == "saved":
                    self.require("BR-1,AD-3 valid_receipts", transaction_id in receipt_ids, case)
                    self.require("BR-2,AD-3,AG-1 saved_is_recorded", transaction_id in self.ids[number], case)
                elif transaction_id in self.transactions:
                    self.check_error_code(report["error_code"], transaction_id, event["time"], case)
            elif report.get("status") == "pending":
                is_true = event["start"] < self.report_times.get(number, event["start"]) + 3
                self.require(
                    "BK-6,BK-9 true_results",
                    is_true or not self.list_healthy_validators(number, self.get_deadline(number), event["time"]),
                    case,
                )
            elif "status" in report:
                expected = {"status": "refused", "record_hash": self.hashes[number]}
                if entry := self.entries.get(transaction_id):
                    outcome = entry["outcome"][1]
                    expected.update(status="included", rank=outcome.get("rank"), reward=outcome.get("reward", 0))
                self.require("BK-6,BK-9 true_results", expected.items() <= report.items(), expected, case)
        for transaction_id, cases in reports.items():
            saved = [case for case in cases if case["report"]["outcome"] == "saved"]
            for case in cases:
                outcome, start = case["report"]["outcome"], case.get("start", case["time"])
                if any(other["time"] < start for other in saved):
                    self.require("BK-2,LG-7 saved_stays_saved", outcome == "saved", case)
                if outcome == "refused":
                    is_absent = transaction_id not in self.entries or self.has_later_attempt(
                        transaction_id, case, cases
                    )
                    self.require("AD-4 refused_is_absent", is_absent, case)

    def has_later_attempt(self, transaction_id, refusal, cases):
        """Returns whether the sender may have sent a transaction again after its `refusal`."""
        number = refusal["report"]["round"]
        if refusal.get("start", refusal["time"]) > self.report_times.get(number, refusal["time"]):
            return False
        killed = [
            e for e in self.events["command"] if e["status"] < 0 and e.get("id", transaction_id) == transaction_id
        ]
        others = [case for case in cases if case["report"]["outcome"] != "refused"] + killed + self.events["bank_fault"]
        return any(e["member"] == refusal["member"] and e["time"] > refusal["time"] - 0.6 for e in others)

    def check_commands(self):
        for event in self.events["command"]:
            arguments, report = event["arguments"], event["report"]
            case = {**event, "report": {**report, "receipt": None}}
            if event["is_kill_planned"] and event["status"] == -9:
                continue
            is_clean = event["status"] in (0, 1) and report
            self.require("AD-3,BK-1 exit_status", is_clean, case)
            header = self.transactions.get(event.get("id") or report.get("submission_id"), {}).get("header")
            if event.get("is_resolution") and header and not self.is_key_retired(header["sender"], event["time"]):
                self.require("AD-5 unknown_resolves", report["outcome"] != "unknown", case)
            if "id" in event and (number := header["round"]) <= self.end_round:
                lead_seconds = self.get_deadline(number) - event["spawn"]
                if (
                    lead_seconds > LEAD_SECONDS + self.clock_error + 8 * self.latency_seconds
                    and event.get("key") == header["sender"]
                    and not self.list_errors(event["id"])
                    and self.sum_sender_weights(header) <= 8
                    and self.is_round_available(number, event["start"])
                ):
                    is_saved = report.get("outcome") == "saved"
                    self.require("AD-1,AD-2,AG-7,BR-11 on_time_is_saved", is_saved, lead_seconds, case)
                    duration = event["time"] - max(event["start"], self.get_deadline(number - 1) + 1)
                    self.require("AD-8 prompt_receipts", duration < MAX_RECEIPT_SECONDS, duration, case)
            if "new_key" in event and report.get("result") == "applied":
                banks = self.get_configuration(report["activation_round"])["banks"]
                keys = [bank["public_key"] for bank in banks if bank["name"] == event["bank"]]
                self.require("LG-5 replaced_keys", keys == [event["new_key"]], case)
            if arguments.startswith(("ledger ", "audit ")):
                self.check_read_command(event, case)

    def check_read_command(self, event, case):
        arguments, report = event["arguments"], event["report"]
        final_round = max((n for n, time in self.report_times.items() if time < event["start"] - 3), default=0)
        is_available = self.list_healthy_validators(
            self.get_round_at(event["start"]), event["start"] - 3, event["time"]
        )
        departures = {bank["name"]: bank["departure"] for bank in self.get_configuration(self.last_round)["banks"]}
        if (departure := departures.get(event["member"])) and not departure["last_key"]:
            # A key that was frozen at its bank's removal reads nothing.
            self.require("RD-2,RD-3 access", event["status"] == 1 and "unauthorized" in str(report), case)
        elif event.get("is_final") or is_available and final_round:
            self.require("AU-1,RD-7,ST-7 reads_succeed", event["status"] == 0, case)
        self.require(
            "AU-1,RD-7,ST-7 reads_succeed",
            report.get("result") != "failed" and "two histories" not in str(report),
            case,
        )
        if event["status"] or (number := report.get("last_round") or report.get("round", 0)) > self.last_round:
            return
        if arguments.startswith(("ledger show", "audit ")):
            self.require("RD-7 command_reads", report["record_hash"] == self.hashes[number], case)
        if arguments.startswith("ledger show"):
            actual = {
                row["submission_id"]: [row[n] for n in ("bank_id", "rank", "reward")] for row in report["entries"]
            }
            outcomes = {i: self.entries[i]["outcome"] for i in self.ids[number]}
            expected = {i: list(outcome.values()) for i, (kind, outcome) in outcomes.items() if kind == "scored"}
            for i, (kind, outcome) in outcomes.items():
                if kind == "frozen" and self.entries[i]["header"]["body"][0] == "submission":
                    expected[i] = [outcome["bank"], None, 0]
            self.require("RD-7 command_reads", actual == expected, case)
        elif arguments.startswith("ledger balances"):
            actual = {row["bank_id"]: row["balance"] for row in report["balances"] if row["balance"]}
            expected = {bank_id: amount for bank_id, amount in enumerate(self.balances[number]) if amount}
            self.require("RD-7 command_reads", actual == expected, case)
        if arguments.startswith(("ledger show --config", "ledger balances")) and is_available:
            self.require("RD-7 command_reads", number >= final_round, final_round, case)

    def is_frozen(self, number, bank_id):
        is_voided = bank_id in self.frozen_ids[number] | self.frozen_ids[number - 1]
        return is_voided or self.get_configuration(number)["banks"][bank_id]["is_frozen"]

    def check_agents(self):
        for bank_id, bank in enumerate(self.configurations[0]["banks"]):
            if not (name := bank["name"]).startswith(("agent", "hosted")):
                continue
            lines = [event for event in self.events["line"] if event["member"] == name]
            faults = [event for event in self.events["bank_fault"] if event["member"] == name]
            result_ids, saved_rounds, missed_rounds = set(), set(), set()
            for line in lines:
                report = line["report"]
                kind, number = report.get("event"), report.get("round", 0)
                if number > self.end_round:
                    continue
                if kind == "result":
                    result_ids.add(report["submission_id"])
                elif kind == "submission" and report["outcome"] == "saved":
                    saved_rounds.add(number)
                elif kind == "key_frozen":
                    self.require("BK-9 true_agent_events", self.is_frozen(number, bank_id), line)
                elif kind in ("missed_round", "awaiting_holdout", "broken_promise", None):
                    missed_rounds.add(number)
                    is_true = kind == "missed_round" and number not in saved_rounds
                    is_true |= kind == "awaiting_holdout" and not self.find_admitted_commitment(number, bank_id)
                    self.require("BK-9 true_agent_events", is_true, line)
            for number in range(1, self.end_round + 1):
                ids = [i for i in self.ids[number] if self.entries[i]["header"]["body"][0] == "submission"]
                ids = [i for i in ids if self.entries[i]["outcome"][1]["bank"] == bank_id]
                commitments = {self.entries[i]["header"]["body"][1]["commitment"] for i in ids}
                self.require("BK-8 results_are_reported", result_ids >= set(ids), name, number)
                self.require("BK-2 one_proof_per_model", len(commitments) == len(ids), name, number)
                start, end = self.get_deadline(number - 1), self.get_deadline(number)
                is_holdout = self.records[number]["header"]["benchmark"]["evaluation"][1]
                if is_holdout and not self.find_admitted_commitment(number, bank_id) or self.is_frozen(number, bank_id):
                    continue
                recent = [f for f in faults if start < f["time"] + RECOVERY_SECONDS * (f["fault"] == "cut")]
                if not any(f["start"] < end and (f["fault"] == "cut" or f["time"] > start + 2) for f in recent):
                    if self.is_round_available(number, start + 2):
                        self.require("BK-7 agent_takes_part", ids, name, number)
                if not ids and number < self.end_round - 1:
                    if not any(f["fault"] == "kill" and f["start"] < self.get_deadline(number + 2) for f in recent):
                        self.require("BK-9 true_agent_events", number in missed_rounds, name, number)

    def check_tables(self):
        last_round = self.events["end"][0]["last_round"]
        names = [bank["name"] for bank in self.get_configuration(last_round)["banks"]]
        for event in self.events["table"] if last_round <= self.last_round else []:
            rows, command = (
                list(csv.DictReader(event["text"].splitlines())),
                event["command"].split(),
            )
            if command == ["payouts"]:
                actual = sorted((int(row["bank_id"]), int(row["payout"])) for row in rows)
                expected = list(enumerate(self.balances[last_round]))
            else:
                columns = "round", "bank_id", "rank", "reward"
                actual = sorted((*(int(row[name]) for name in columns), row["submission_id"]) for row in rows)
                expected = [
                    (number, bank_id, entry["rank"], entry["reward"], "0x" + entry["id"])
                    for number in range(1, last_round + 1)
                    for bank_id, entry in sorted(self.list_ranked_entries(number).items())
                    if command[2:] in ([], names[bank_id : bank_id + 1])
                ]
            self.require("AU-8,AU-9 statements", actual == expected, command)

    def check_scores(self):
        reports = {event["report"].get("output"): event["report"] for event in self.events["command"]}
        for event in self.events["proof"]:
            if not event["body"]["cutoff_record_hash"]:
                is_equal = event["body"]["score"].items() <= reports[event["model"]].items()
                self.require("MD-8 proven_scores", is_equal, event)

    def check_processes(self):
        for event in self.events["stop"]:
            is_clean = not event["has_exited"] and event["status"] == (0 if event["signal"] == 15 else -9)
            is_clean |= event.get("has_failed_sync", False) and event["status"] == 1
            self.require("OP-10 no_unexpected_exit", is_clean, event)
        is_complete = self.events["end"][0]["last_round"] <= self.last_round
        self.require(
            "ST-5,ST-7,OP-3 complete_history",
            is_complete and not self.events["unreadable"],
            self.events["unreadable"],
        )

    def count_traffic(self):
        counts = Counter(rounds=self.last_round, entries=len(self.entries), changes=len(self.configurations) - 1)
        counts.update(clock_jumps=len(self.events["jump"]), harness_stalls=len(self.events["stall"]))
        counts.update(f"fault {event['fault']}" for event in self.events["fault"])
        counts.update(f"bank fault {event['fault']}" for event in self.events["bank_fault"])
        counts.update(f"metric {record['header']['metric'][0]}" for record in self.records.values())
        counts.update(f"{record['header']['benchmark']['evaluation'][0]} rounds" for record in self.records.values())
        counts.update(f"forgery {event['forgery']}" for event in self.transactions.values() if event["forgery"])
        counts.update(f"direct {event['content'].get('code', event['answer'])}" for event in self.events["direct"])
        counts.update(
            f"member {event['label']} {'saved' if event['is_saved'] else 'unsaved'}" for event in self.events["member"]
        )
        counts.update(f"entry {entry['header']['body'][0]} {entry['outcome'][0]}" for entry in self.entries.values())
        counts.update(
            f"{e['member'].split('-')[0]} receipt {e['receipt'][0]}" for e in self.events["receipt"] if "member" in e
        )
        for event in self.events["relay_counts"]:
            counts |= {f"relays {outcome} at one validator": count for outcome, count in event["counts"].items()}
        counts.update(f"read {event['status']}" for event in self.events["read"])
        for event in self.events["command"] + self.events["line"]:
            if "outcome" in (report := event["report"]):
                counts[f"{event['kind']} {report['outcome']} {report.get('error_code', '')}".strip()] += 1
        return dict(sorted(counts.items()))


def check_file(path, has_mutations=True):
    """Prints the results, and returns the exit status."""
    from mutations import list_undetected_mutations

    events = read_history(path)
    result = HistoryCheck(events)
    print("traffic:", json.dumps(result.count_traffic()))
    print("cases:", json.dumps(dict(sorted(result.case_counts.items()))))
    for check, cases in result.violations.items():
        print(f"VIOLATION of {check}, {len(cases)} cases:")
        for case in cases[:3]:
            print("   ", re.sub(r"([0-9a-f]{12})[0-9a-f]{52,}", r"\1", str(case))[:1000])
    undetected = list_undetected_mutations(events, result) if has_mutations else []
    print(f"{sum(map(len, result.violations.values()))} violations in {result.case_counts.total()} cases")
    return 1 if result.violations else 2 * bool(undetected)


if __name__ == "__main__":
    sys.exit(check_file(sys.argv[1], "--no-mutations" not in sys.argv))
