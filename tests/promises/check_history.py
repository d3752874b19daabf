"""Checks a `zkpot-bench run --history` file against the promises, with none of zkpot's code.

Usage: python3 check_history.py HISTORY [--faults FILE] [--mutate]

It needs PyNaCl. `--mutate` also plants one violation per check, and fails if one goes undetected.
"""

import argparse
import json
import math
import struct
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import ledger_encoding as encoding
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

SECOND_US = 1_000_000
MAX_CLOCK_SKEW_US = 2 * SECOND_US
SLOW_CLOCK_GRACE_US = 4 * SECOND_US


def is_call_refused(call: Any, correct_validators: set[int]) -> bool:
    """A bank that crashes, as at a forged vote, has no outcome. Its answers until then count."""
    if not call["has_crashed"]:
        return call["outcome"] in ("refused", "absent")
    accepting = {item["validator"] for item in call["attempts"] if item["answer"] == "accepted"}
    return not accepting & correct_validators


class HistoryCheck:
    """Counts the cases that each check examined, and collects the violations."""

    def __init__(self, history: Any) -> None:
        self.history = history
        self.case_counts: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.headers: dict[int, Any] = {}
        self.entries: dict[int, Any] = {}
        self.fault_limit = (len(history["genesis"]["validators"]) - 1) // 3
        self.quorum_size = len(history["genesis"]["validators"]) - self.fault_limit
        self.changes: list[tuple[int, Any]] = []
        self.additions: list[tuple[int, tuple[str, str]]] = []
        self.frozen_ids: dict[int, set[int]] = defaultdict(set)
        self.approvers: dict[str, set[str]] = defaultdict(set)
        self.check_reads()
        self.check_records()
        self.check_benchmarks()
        self.check_transactions()

    def require_condition(self, check: str, is_met: object, case: object) -> None:
        self.case_counts[check] += 1
        if not is_met:
            self.violations[check].append(str(case))

    def get_deadline_us(self, number: int) -> int:
        timing = self.history["genesis"]["timing"]
        return int(timing["start_time_ms"] + number * timing["round_duration_ms"]) * 1000

    def get_member_keys(self, role: str, number: int) -> list[str]:
        keys = {member["name"]: member["public_key"] for member in self.history["genesis"][role]}
        for change_round, member in self.changes:
            if change_round + 2 <= number and member["name"] in keys:
                keys[member["name"]] = member["public_key"]
        if role == "banks":
            keys.update(bank for round_, bank in self.additions if round_ + 2 <= number)
        return list(keys.values())

    def find_faulty(self, start_us: int, end_us: int, *effects: str) -> set[int]:
        return {
            validator
            for fault in self.history["faults"]
            if fault["time"]["start_us"] <= end_us and start_us <= fault["time"]["end_us"]
            if fault["effect"] in effects
            for validator in fault["validators"]
        }

    def count_failed(self, start_us: int, end_us: int) -> int:
        """A clock whose error is within `max_clock_skew` has not failed."""
        failed = set()
        for fault in self.history["faults"]:
            offset_us = 1000 * abs(fault.get("clock_offset_ms") or math.inf)
            is_active = fault["time"]["start_us"] <= end_us and start_us <= fault["time"]["end_us"]
            if is_active and offset_us > MAX_CLOCK_SKEW_US:
                failed.update(fault["validators"])
        return len(failed)

    def verify_certificate(self, certificate: Any, number: int, domain: int, claim: bytes) -> bool:
        signed_claims = [(item, claim) for item in certificate["signatures"]]
        return self.verify_quorum(signed_claims, number, domain)

    def verify_batch_receipt(self, receipt: Any, header: Any) -> bool:
        batch_id = encoding.compute_batch_id(receipt)
        if batch_id is None or receipt["header"] != header:
            return False
        signed_claims = [
            (ack, bytes.fromhex(batch_id + ack["members"]))
            for ack in receipt["acks"]
            if int.from_bytes(bytes.fromhex(ack["members"]), "little") >> receipt["member_index"]
            & 1
        ]
        return self.verify_quorum(signed_claims, header["round"], encoding.MEMBER_ACKS)

    def verify_quorum(
        self, signed_claims: list[tuple[Any, bytes]], number: int, domain: int
    ) -> bool:
        context = encoding.encode_hex(self.headers[number], "configuration_hash")
        keys = self.get_member_keys("validators", number)
        try:
            for item, claim in signed_claims:
                digest = encoding.compute_hash(domain, context + struct.pack("<Q", number) + claim)
                key = VerifyKey(bytes.fromhex(keys[item["signer"]]))
                key.verify(bytes.fromhex(digest), bytes.fromhex(item["signature"]))
        except BadSignatureError:
            return False
        return len({item["signer"] for item, _ in signed_claims}) >= self.quorum_size

    def check_reads(self) -> None:
        first_shown_us: dict[int, dict[int, int]] = defaultdict(dict)
        for read in sorted(self.history["reads"], key=lambda read: read["time"]["end_us"]):
            shown = first_shown_us[read["validator"]]
            earlier = [number for number in shown if shown[number] < read["time"]["start_us"]]
            if read["answer"].get("error") == "not_final":
                self.require_condition("prefix", max([0, *earlier]) < (read["round"] or 1), read)
            if not (answer := read["answer"].get("final")):
                continue
            header = self.history["final_headers"][answer["header_index"]]["header"]
            number = header["round"]
            is_expected = number == (read["round"] or max([number, *earlier]))
            self.require_condition("prefix", is_expected, read)
            shown.setdefault(number, read["time"]["end_us"])
            is_identical = self.headers.setdefault(number, header) == header
            if answer["entries_index"] is not None:
                entries = self.history["entry_lists"][answer["entries_index"]]
                is_identical &= self.entries.setdefault(number, entries) == entries
            self.require_condition("identical", is_identical, read)
        last_round = self.history["last_round"]
        for key in self.get_member_keys("validators", last_round):
            shown = first_shown_us[self.history["validator_keys"].index(key)]
            self.require_condition("recovery", shown and not self.history["failures"], key)
        for number in range(1, last_round + 1):
            times = [shown[number] for shown in first_shown_us.values() if number in shown]
            timely_count = sum(time_us < self.get_deadline_us(number + 1) for time_us in times)
            self.require_condition(
                "recovery", len(times) >= self.quorum_size + self.fault_limit, number
            )
            self.require_condition("timely_finality", timely_count >= self.quorum_size, number)

    def check_records(self) -> None:
        balances = [0] * len(self.history["genesis"]["banks"])
        registrations: list[tuple[int, int, str]] = []
        for number in range(1, self.history["last_round"] + 1):
            header, entries = self.headers[number], self.entries[number]
            is_linked = encoding.compute_entries_root(entries) == header["entries_root"]
            if previous := self.headers.get(number - 1):
                is_linked &= encoding.compute_record_hash(previous) == header["previous_hash"]
            self.require_condition("hash_chain", is_linked, number)
            for entry in entries:
                body, outcome = entry["header"]["body"], entry["outcome"]
                if outcome.get("change") == "applied":
                    edits = body["change"]["change"]["edits"]
                    self.changes += [(number, value) for edit in edits for value in edit.values()]
                elif "registered" in outcome:
                    bank = outcome["registered"]["bank"]
                    registrations.append((number, bank, body["registration"]["commitment"]))
                elif "scored" in outcome and header["benchmark"]["evaluation"] != "public":
                    cutoff = header["benchmark"]["evaluation"]["holdout"]["cutoff_round"]
                    models = {item[1]: item[2] for item in registrations if item[0] <= cutoff}
                    expected = models.get(outcome["scored"]["bank"])
                    is_registered = body["submission"]["commitment"] == expected
                    self.require_condition("holdout", is_registered, entry)
            self.check_member_edits(number)
            self.check_proposals(number)
            self.check_rewards(number, balances)
        for final in self.history["final_headers"]:
            certificate, number = final["certificate"], final["header"]["round"]
            record_hash = bytes.fromhex(encoding.compute_record_hash(final["header"]))
            claim = struct.pack("<I", certificate["claim"]["view"]) + record_hash
            is_valid = self.verify_certificate(certificate, number, encoding.FINALIZE, claim)
            self.require_condition("finality_certificate", is_valid, number)

    def check_member_edits(self, number: int) -> None:
        """Supports a registrar that adds banks, freezes all its own, and rotates their keys."""
        genesis = self.history["genesis"]
        registrars = {item["public_key"]: item["name"] for item in genesis.get("registrars", [])}
        for entry in self.entries[number]:
            if not (edits := entry["header"]["body"].get("member_edits")):
                continue
            registrar = registrars.get(entry["header"]["sender"])
            own_ids = {
                bank["name"]: bank_id
                for bank_id, bank in enumerate(genesis["banks"])
                if registrar and bank.get("registrar") == registrar
            }
            is_allowed = registrar is not None
            for kind, value in (item for edit in edits for item in edit.items()):
                if kind == "add_bank":
                    self.additions.append((number, (value["name"], value["public_key"])))
                elif kind == "freeze_banks":
                    is_allowed &= value["registrar"] == registrar
                    self.frozen_ids[number].update(own_ids.values())
                else:
                    is_allowed &= value["name"] in own_ids
                    self.changes.append((number, value))
            expected = {"edited": {"applied_count": len(edits), "skipped_count": 0}}
            self.require_condition(
                "member_edits", is_allowed and entry["outcome"] == expected, number
            )
        if frozen_ids := self.frozen_ids[number - 1] | self.frozen_ids[number]:
            bank_ids = {
                key: index for index, key in enumerate(self.get_member_keys("banks", number))
            }
            for entry in self.entries[number]:
                bank_id = bank_ids.get(entry["header"]["sender"])
                expected_id = bank_id if bank_id in frozen_ids else None
                actual_id = entry["outcome"].get("frozen", {}).get("bank")
                self.require_condition("freezes", actual_id == expected_id, entry)
        elif any("frozen" in entry["outcome"] for entry in self.entries[number]):
            self.require_condition("freezes", False, number)

    def check_proposals(self, number: int) -> None:
        """A proposal is open exactly until a quorum of the genesis's operators has approved it."""
        operators = {item["operator_key"] for item in self.history["genesis"]["validators"]}
        results = []
        for entry in self.entries[number]:
            if result := entry["outcome"].get("proposal"):
                (body,) = entry["header"]["body"].values()
                proposal_hash = body.get("proposal_hash") or encoding.compute_hash(
                    encoding.PROPOSAL, encoding.encode_proposal(body["proposal"])
                )
                self.approvers[proposal_hash].update(
                    item["operator_key"] for item in body["approvals"]
                )
                results.append((proposal_hash, result))
        for proposal_hash, result in results:
            has_quorum = len(self.approvers[proposal_hash] & operators) >= self.quorum_size
            expected = ("applied", "waiting") if has_quorum else ("open",)
            self.require_condition("proposals", result in expected, (number, proposal_hash))

    def check_benchmarks(self) -> None:
        """Derives each round's rolling holdout from the curator's entries. None may expire."""
        cutoff_rounds: dict[str, int] = {}
        schedule: list[tuple[int, str, int]] = []
        withdrawn_digests: set[str] = set()
        for number in range(1, self.history["last_round"] + 1):
            benchmark = self.headers[number]["benchmark"]
            cutoff, cutoff_hash = None, None
            if benchmark["evaluation"] != "public":
                cutoff = benchmark["evaluation"]["holdout"]["cutoff_round"]
                cutoff_hash = encoding.compute_record_hash(self.headers[cutoff])
            if started := [holdout for holdout in schedule if holdout[0] <= number]:
                actual = (benchmark["first_round"], benchmark["digest"], cutoff)
                self.require_condition("rolling_holdout", actual == started[-1], number)
            elif cutoff_rounds:
                scheduled = self.history["genesis"]["schedule"]
                expected = [item for item in scheduled if item["first_round"] <= number][-1]
                self.require_condition("rolling_holdout", benchmark == expected, number)
            # A withdrawal precedes a release of the same round, and does not undo an earlier one.
            bodies = [entry["header"]["body"] for entry in self.entries[number]]
            withdrawn_digests.update(b["withdrawal"]["digest"] for b in bodies if "withdrawal" in b)
            for entry in self.entries[number]:
                ((kind, body),) = entry["header"]["body"].items()
                if kind == "submission":
                    signed = (body["benchmark_digest"], body.get("cutoff_record_hash"))
                    is_bound = signed == (benchmark["digest"], cutoff_hash)
                    self.require_condition("benchmark", is_bound, entry)
                elif kind == "announcement":
                    cutoff_rounds.setdefault(body["digest"], number)
                elif kind == "release" and body["digest"] not in withdrawn_digests:
                    announced = cutoff_rounds[body["digest"]]
                    self.require_condition("rolling_holdout", announced + 2 <= number, entry)
                    first_round = max([number + 2, *(holdout[0] + 1 for holdout in schedule)])
                    schedule.append((first_round, body["digest"], announced))
        for release in self.history["releases"]:
            if announced := cutoff_rounds.get(release["digest"], 0):
                is_secret = release["time"]["end_us"] > self.get_deadline_us(announced)
                self.require_condition("rolling_holdout", is_secret, release)

    def check_rewards(self, number: int, balances: list[int]) -> None:
        header, bank_keys = self.headers[number], self.get_member_keys("banks", number)
        candidates = []
        for entry in self.entries[number]:
            if outcome := entry["outcome"].get("scored"):
                sender = (entry["header"]["round"], entry["header"]["sender"])
                is_bound = sender == (number, bank_keys[outcome["bank"]])
                self.require_condition("key_and_round", is_bound, entry)
                score = entry["header"]["body"]["submission"]["score"]
                correct_count = score["true_positives"] + score["true_negatives"]
                positive_count = score["true_positives"] + score["false_negatives"]
                baseline = max(positive_count, sum(score.values()) - positive_count)
                transaction_id = encoding.compute_id(entry["header"])
                candidates.append((correct_count, transaction_id, baseline, outcome))
        best: dict[int, tuple[int, str]] = {}
        for candidate in sorted(candidates, key=lambda item: (-item[0], item[1])):
            best.setdefault(candidate[3]["bank"], candidate[:2])
        ranking = [correct_count for correct_count, _ in best.values()]
        weights = range(max(3, math.ceil(len(bank_keys) / 10)), 0, -1)
        unallocated = header["reward_pool"]
        balances += [0] * (len(bank_keys) - len(balances))
        for correct_count, transaction_id, baseline, outcome in candidates:
            rank, reward = None, 0
            if best[outcome["bank"]][1] == transaction_id:
                index, tie_count = ranking.index(correct_count), ranking.count(correct_count)
                share = sum(weights[index : index + tie_count]) * (correct_count > baseline)
                rank = index + 1
                reward = header["reward_pool"] * share // (sum(weights) * tie_count)
            is_expected = (outcome["rank"], outcome["reward"]) == (rank, reward)
            self.require_condition("rewards", is_expected, transaction_id)
            balances[outcome["bank"]] += reward
            unallocated -= reward
        encoded = encoding.encode_list([balance.to_bytes(16, "little") for balance in balances])
        expected = (encoding.compute_hash(encoding.BALANCES, encoded), unallocated)
        actual = (header["balances_hash"], header["unallocated"])
        self.require_condition("balances", actual == expected, number)
        for read in self.history["balance_reads"]:
            if read["round"] == number:
                self.require_condition("balances", read["balances"] == balances, number)

    def check_transactions(self) -> None:
        calls_by_id = defaultdict(list)
        for call in self.history["submissions"]:
            calls_by_id[encoding.compute_id(call["header"])].append(call)
        headers = [entry["header"] for entries in self.entries.values() for entry in entries]
        recorded_ids = Counter(map(encoding.compute_id, headers))
        for transaction_id, entry_count in recorded_ids.items():
            is_sent_once = entry_count == 1 and transaction_id in calls_by_id
            self.require_condition("recorded_was_sent", is_sent_once, transaction_id)
        for proof in self.history["stored_proofs"]:
            for call in calls_by_id.get(proof["transaction_id"], [])[:1]:
                submission = call["header"]["body"]["submission"]
                is_public = proof["proof_hash"] == submission["proof_hash"]
                self.require_condition("public", is_public and not proof["contains_secret"], proof)
        for transaction_id, calls in calls_by_id.items():
            is_recorded = transaction_id in recorded_ids
            for call in calls:
                self.check_outcome(transaction_id, call, is_recorded, len(calls))
            self.check_timing(calls, is_recorded)

    def check_outcome(
        self, transaction_id: str, call: Any, is_recorded: bool, call_count: int
    ) -> None:
        if not call["is_authentic"]:
            self.require_condition("forgery_is_absent", not is_recorded, transaction_id)
        if "saved" in call["outcome"]:
            self.require_condition("saved_is_recorded", is_recorded, transaction_id)
            if receipt := call["outcome"]["saved"].get("receipt"):
                number, claim = call["header"]["round"], bytes.fromhex(transaction_id)
                certificate = receipt["certificate"]
                is_valid = self.verify_certificate(certificate, number, encoding.ACK, claim)
                self.require_condition("receipt", is_valid, transaction_id)
            elif receipt := call["outcome"]["saved"].get("batch_receipt"):
                is_valid = self.verify_batch_receipt(receipt, call["header"])
                self.require_condition("batch_receipt", is_valid, transaction_id)
        elif call["outcome"] == "absent" or (call["outcome"] == "refused" and call_count == 1):
            self.require_condition("refused_is_absent", not is_recorded, self.describe_call(call))

    def describe_call(self, call: Any) -> str:
        number = call["header"]["round"]
        deadline_us = self.get_deadline_us(number)
        start_ms = call["start_us"] and (call["start_us"] - deadline_us) // 1000
        answers = Counter(str(attempt["answer"]) for attempt in call["attempts"])
        outcome = "saved" if "saved" in call["outcome"] else f"{call['outcome']} {call['refusal']}"
        prefix = encoding.compute_id(call["header"])[:8]
        return f"{prefix} round {number} at {start_ms} ms: {outcome}, {dict(answers)}"

    def compute_deadline_advance_us(self, deadline_us: int) -> int:
        """Without f + 1 healthy clocks that are not ahead, the others' error moves the deadline."""
        excluded, advance_us = set(), 0
        for fault in self.history["faults"]:
            time, offset_us = fault["time"], 1000 * (fault.get("clock_offset_ms") or 0)
            is_near = time["start_us"] <= deadline_us <= time["end_us"] + MAX_CLOCK_SKEW_US
            if is_near and offset_us >= 0:
                excluded.update(fault["validators"])
                if offset_us <= MAX_CLOCK_SKEW_US:
                    advance_us = max(advance_us, offset_us)
        return advance_us if len(excluded) >= self.quorum_size else 0

    def check_timing(self, calls: list[Any], is_recorded: bool) -> None:
        deadline_us = self.get_deadline_us(calls[0]["header"]["round"])
        margin_us = max(400_000, 4 * self.history["bank_round_trip_us"])
        margin_us += self.compute_deadline_advance_us(deadline_us)
        for call in calls:
            is_on_time = call["start_us"] and call["start_us"] + margin_us <= deadline_us
            is_inadmissible = call["refusal"] in ("unknown_bank", "unregistered_commitment")
            # Only a bank collects votes, so one that crashes is promised nothing.
            if not is_on_time or not call["is_authentic"] or is_inadmissible or call["has_crashed"]:
                continue
            case = self.describe_call(call)
            self.require_condition("on_time_is_not_late", call["refusal"] != "late", case)
            if self.count_failed(call["start_us"], deadline_us + SECOND_US) <= self.fault_limit:
                self.require_condition("on_time_is_recorded", is_recorded, case)
        attempts = [attempt for call in calls for attempt in call["attempts"]]
        if not attempts:
            return
        case = self.describe_call(calls[0])
        start_us = min(attempt["time"]["start_us"] for attempt in attempts)
        end_us = max(attempt["time"]["end_us"] for attempt in attempts)
        validators = {attempt["validator"] for attempt in attempts}
        cutoff_us = deadline_us + self.history["clock_tolerance_us"]
        if validators & self.find_faulty(start_us, end_us, "clock_skew"):
            cutoff_us += SLOW_CLOCK_GRACE_US
        correct = validators - self.find_faulty(start_us, end_us, "byzantine")
        responsive = correct - self.find_faulty(start_us, end_us, "stopped")
        is_refused = all(is_call_refused(call, correct) for call in calls)
        # A reason for a refusal needs the answers of f + 1 validators.
        is_explicit = not is_recorded and (is_refused or len(responsive) <= self.fault_limit)
        notice_us = min(call["notice_us"] or start_us for call in calls)
        if min(start_us, notice_us + self.history["bank_round_trip_us"] // 2) > cutoff_us:
            self.require_condition("late_is_refused", is_explicit, case)
        for fault in self.history["faults"]:
            targets, time = set(fault["validators"]), fault["time"]
            is_minority = validators <= targets and len(targets) < self.quorum_size
            is_during = time["start_us"] < start_us and end_us < time["end_us"]
            if fault["effect"] == "partitioned" and is_minority and is_during:
                is_answered = is_refused or not responsive
                self.require_condition("minority_is_refused", not is_recorded and is_answered, case)


def check_mutations(text: str) -> None:
    """Requires each planted violation to add a report of its check."""
    baseline = HistoryCheck(json.loads(text)["history"])
    for check in baseline.case_counts:
        history = json.loads(text)["history"]
        plant_violation(history, check, baseline)
        report_count = len(HistoryCheck(history).violations[check])
        if report_count <= len(baseline.violations[check]):
            sys.exit(f"the planted violation of {check} was not detected")
    print(f"{len(baseline.case_counts)} planted violations were detected")


def find_receipt(calls: list[Any], kind: str) -> Any:
    return next(filter(None, (call["outcome"]["saved"].get(kind) for call in calls)))


def plant_violation(history: Any, check: str, baseline: HistoryCheck) -> None:
    calls = [call for call in history["submissions"] if "saved" in call["outcome"]]
    call = next(call for call in calls if call["start_us"])
    entry = next(entry for entry in history["entry_lists"][-1] if "scored" in entry["outcome"])
    final = history["final_headers"][-1]
    match check:
        case "prefix":
            history["reads"][-1].update(round=1, answer={"error": "not_final"})
        case "identical" | "finality_certificate":
            history["final_headers"].append({**final, "header": {**final["header"], "round": 1}})
            answer = {"header_index": -1, "entries_index": None}
            history["reads"][-1].update(answer={"final": answer})
        case "recovery":
            history["failures"].append("validator 0 exited")
        case "timely_finality" | "late_is_refused":
            history["genesis"]["timing"]["start_time_ms"] -= 60_000
        case "hash_chain" | "rewards":
            entry["outcome"]["scored"]["reward"] += 1
        case "balances":
            history["balance_reads"][0]["round"] = history["last_round"]
            history["balance_reads"][0]["balances"][0] += 1
        case "key_and_round" | "recorded_was_sent":
            entry["header"]["round"] -= 1
        case "holdout":
            entry["header"]["body"]["submission"]["commitment"] = "00" * 32
        case "benchmark":
            entry["header"]["body"]["submission"]["benchmark_digest"] = "00" * 32
        case "rolling_holdout":
            for item in history["final_headers"]:
                item["header"]["benchmark"]["first_round"] += 1
        case "member_edits":
            history["genesis"]["registrars"].pop()
        case "freezes":
            history["genesis"]["banks"][0]["registrar"] = None
        case "proposals":
            history["genesis"]["validators"][0]["operator_key"] = "00" * 32
        case "public":
            history["stored_proofs"][0]["contains_secret"] = True
        case "forgery_is_absent":
            call["is_authentic"] = False
        case "receipt":
            signatures = find_receipt(calls, check)["certificate"]["signatures"]
            signatures[baseline.quorum_size - 1 :] = signatures[:1]
        case "batch_receipt":
            find_receipt(calls, check)["member_index"] ^= 1
        case "saved_is_recorded" | "on_time_is_recorded":
            call["header"]["chain_id"] = "00" * 32
        case "refused_is_absent" | "on_time_is_not_late":
            call.update(outcome="absent", refusal="late")
        case "minority_is_refused":
            for other in history["submissions"]:
                other["outcome"] = "unknown"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    parser.add_argument("--faults", type=Path, help="as for `zkpot-bench check`")
    parser.add_argument("--mutate", action="store_true")
    options = parser.parse_args()
    events = json.loads(options.history.read_text())["history"]
    if options.faults:
        events["faults"] += json.loads(options.faults.read_text())
    result = HistoryCheck(events)
    print(json.dumps({"case_counts": result.case_counts, "violations": result.violations}))
    if options.mutate:
        check_mutations(options.history.read_text())
    sys.exit(bool(result.violations))
