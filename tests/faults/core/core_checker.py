"""Further checks of a history, and one planted violation for each.

Usage: python3 core_checker.py HISTORY_FILE
"""

import sys
from collections import defaultdict
from unittest.mock import patch

import mutations
from formats import compute_quorum_size
from mutations import list_mutations as list_base_mutations
from mutations import set_field
from probes import WRONG_RELAY_COUNT

import checker
from checker import DISK_LOSSES, HistoryCheck

VOTES = ("vote", "unverified_vote")
# The steps that must never get a vote.
FORBIDDEN_STEPS = {
    "header_only": "BA-7 header_gets_no_vote",
    "wrong_bytes": "BA-7 wrong_bytes_get_no_vote",
    "wrong_relay": "RL-2 wrong_relay_gets_no_vote",
    "unauthorized": "BA-3,PC-19 unauthorized_gets_no_vote",
    "late_after_unauthorized": "BA-3 unauthorized_has_no_arrival",
    "late_after_pieces": "RL-3 piece_sets_no_arrival",
}
# The steps that must get a vote from a healthy validator.
REQUIRED_STEPS = {
    "after_wrong_bytes": "BA-7 wrong_bytes_are_no_verdict",
    "header_after_proof": "BA-6,BA-7 proof_is_shared_by_batches",
    "after_unauthorized": "BA-3,BA-9 unauthorized_has_no_charge",
    "full_batch": "BA-1 full_batch_gets_votes",
    "partial_relay": "RL-1 k_pieces_suffice",
    "upload_beyond_quota": "RL-4 upload_follows_quota",
    "proof_after_deadline": "AD-16 arrival_is_remembered",
    "after_detached_notice": "AD-17 detached_notice_counts",
}
QUOTA_CHECK = "RL-4,RL-6 relay_quota"
MAX_OPENING_SECONDS, MAX_RESTART_SECONDS = 4, 10


class CoreCheck(HistoryCheck):
    def __init__(self, events):
        super().__init__(events)
        self.probes = [event for event in self.events["probe"] if event["round"] <= self.end_round]
        self.check_probes()
        self.check_durability()
        self.check_keys()
        self.check_processor()
        self.check_restarts()

    def check_probes(self):
        by_pair, ackers = defaultdict(list), defaultdict(set)
        for event in self.probes:
            by_pair[event["validator"], event["id"]].append(event)
        notice_times = {(e["validator"], e["id"]): e["time"] for e in self.events["notice"]}
        for event in self.probes:
            pair, step, answer, number = (
                (event["validator"], event["id"]),
                event["step"],
                event["answer"],
                event["round"],
            )
            deadline, keys, earlier = self.get_deadline(number), self.list_validator_keys(number), by_pair[pair]
            case = {
                **event,
                "content": event["content"] if answer == "error" else None,
                "lead": deadline - event["start"],
            }
            if answer in (*VOTES, "ack"):
                self.require("BA-4,AD-10 batch_signatures", self.is_answer_signed(event), case)
            if answer == "ack":
                ackers[event["id"]].add(event["validator"])
                if len(ackers[event["id"]]) == compute_quorum_size(len(keys)):
                    self.require("BA-4,ST-1 batch_receipt_is_recorded", event["id"] in self.ids[number], case)
            if event["request"] != "vote":
                continue
            is_slow_clock = self.get_offset_range(pair[0], event["start"], event["time"])[0] < -0.05
            if step in FORBIDDEN_STEPS and not (step.startswith("late") and is_slow_clock):
                self.require(FORBIDDEN_STEPS[step], answer not in VOTES, case)
            start = min(notice_times.get(pair, event["start"]), earlier[0]["start"])
            healthy = self.list_healthy_validators(number, start, event["time"])
            if step == "relay_beyond_quota" and pair[0] in healthy and event["time"] < deadline:
                charged = [
                    e for e in earlier if e["step"] == "wrong_relay" and e["content"].get("code") == "missing_proof"
                ]
                if len({e["batch_id"] for e in charged}) == WRONG_RELAY_COUNT:
                    self.require(QUOTA_CHECK, answer not in VOTES, case)
            if step not in REQUIRED_STEPS or pair[0] not in healthy or self.list_errors(event["id"]):
                continue
            if step in ("proof_after_deadline", "after_detached_notice"):
                is_on_time = start < deadline - 0.4 and event["start"] < deadline + 0.9
                is_on_time &= event["time"] < start + 1.9 or step == "proof_after_deadline"
                is_on_time &= step != "proof_after_deadline" or earlier[0]["time"] < deadline
            else:
                is_on_time = event["start"] < deadline - 0.6 and (step != "partial_relay" or healthy == keys)
            if is_on_time and self.is_round_available(number, start):
                self.require(REQUIRED_STEPS[step], answer != "error", case)

    def check_durability(self):
        ack_times = {
            (e["validator"], e["id"]): e["time"]
            for e in self.probes
            if e["step"] == "before_power_loss" and e["answer"] == "ack"
        }
        for event in self.probes:
            ack_time = ack_times.get((event["validator"], event["id"]))
            if event["step"] == "after_power_loss" and ack_time:
                faults = self.list_faults(event["validator"], ack_time, event["time"])
                if not any(fault["fault"] in DISK_LOSSES for fault in faults):
                    is_forgotten = event["answer"] in VOTES or event["content"].get("code") == "missing_proof"
                    self.require("ST-1 ack_survives_power_loss", not is_forgotten, event)
        for event in self.events["stored_receipts"]:
            for line in self.events["line"]:
                report = line["report"]
                if (
                    line["member"] == event["member"]
                    and line["time"] < event["start"]
                    and (
                        report.get("event") == "submission"
                        and report["outcome"] == "saved"
                        and report["round"] > self.get_round_at(event["start"]) - 16
                    )
                ):
                    self.require(
                        "BK-11,BK-8 receipt_survives_power_loss",
                        report["submission_id"] in event["ids"],
                        event["member"],
                        report["round"],
                    )

    def check_keys(self):
        for transaction_id, entry in self.entries.items():
            number, (kind, outcome) = entry["header"]["round"], entry["outcome"]
            if entry["header"]["body"][0] in ("submission", "registration"):
                bank = self.get_configuration(number)["banks"][outcome["bank"]]
                is_current = bank["public_key"] == entry["header"]["sender"] and not bank["is_frozen"]
                self.require("KY-2,KY-4 only_current_keys", is_current, transaction_id)
                if self.is_frozen(number, outcome["bank"]) or kind == "frozen":
                    self.require(
                        "KY-4,LR-4 freeze_voids",
                        kind == "frozen" and self.is_frozen(number, outcome["bank"]),
                        transaction_id,
                    )
        reads = {
            e["value"]["final_header"]["header"]["round"]: e["value"]["balances"]
            for e in self.events["read"]
            if e["layout"] == "Balances" and "value" in e
        }
        rounds = sorted(reads)
        for first, second in zip(rounds, rounds[1:], strict=False):
            is_kept = all(before <= after for before, after in zip(reads[first], reads[second], strict=False))
            self.require("KY-5 balances_never_fall", is_kept, first, second)

    def check_processor(self):
        saved_times = {}
        for line in self.events["line"]:
            report = line["report"]
            if line["member"] == "processor":
                self.require(
                    "PC-5 events_name_their_bank",
                    report.get("event") not in ("submission", "result", "registration"),
                    line,
                )
            elif (
                line["member"].startswith("hosted")
                and report.get("event") == "submission"
                and report["outcome"] == "saved"
            ):
                saved_times.setdefault((line["member"], report["round"]), line["time"])
        for (name, number), saved_time in saved_times.items():
            start = self.get_deadline(number - 1)
            changes = [e for e in self.events["bank_fault"] + self.events["deployment"] if e["member"] == name]
            is_changed = any(
                e.get("start", e["time"]) < saved_time and e["time"] > self.get_deadline(number - 2) - 6
                for e in changes
            )
            is_holdout = number > self.end_round or self.records[number]["header"]["benchmark"]["evaluation"][1]
            bank = next(bank for bank in self.configurations[0]["banks"] if bank["name"] == name)
            if not (is_changed or is_holdout or bank["recovery_key"]) and self.is_round_available(number, start):
                self.require(
                    "PC-1,PC-7 batches_leave_at_opening",
                    saved_time < start + MAX_OPENING_SECONDS,
                    name,
                    number,
                    saved_time - start,
                )

    def check_restarts(self):
        """Requires that a validator with its data serves soon after a restart, if a quorum of others runs."""
        for event in self.events["read"]:
            if event["route"] != "/v1/gateway" or event["status"] != 200:
                continue
            key, start = event["validator"], event["start"]
            faults = [f for f in self.faults[key] if f["start"] < event["time"]]
            last = max(faults, key=lambda fault: fault["time"], default=None)
            if (
                last
                and last["fault"] in ("kill", "terminate", "power_loss")
                and 0 < start - last["time"] - MAX_RESTART_SECONDS < 4
            ):
                number = self.get_round_at(start)
                if all(key in self.list_healthy_validators(n, start, event["time"]) for n in (number, number + 1)):
                    self.require(
                        "RC-1,RC-2,OP-2 restart_is_prompt", event["json"]["availability"] != "recovering", event, last
                    )


def list_mutations(baseline):
    yield from list_base_mutations(baseline)

    def select_probe(**fields):
        return lambda event: event["kind"] == "probe" and fields.items() <= event.items()

    def set_vote(event):
        vote = next(e for e in baseline.probes if e["answer"] == "vote")
        event.update(answer="vote", content=vote["content"])

    def set_error(event):
        event.update(answer="error", content={"code": "missing_proof"})

    for step, check in [*FORBIDDEN_STEPS.items(), ("relay_beyond_quota", QUOTA_CHECK)]:
        yield check.split()[1], select_probe(step=step, request="vote"), set_vote
    for step, check in REQUIRED_STEPS.items():
        yield check.split()[1], select_probe(step=step, request="vote"), set_error
    yield "batch_signatures", select_probe(answer="ack"), set_field("content.signature", "00" * 64)
    yield "batch_receipt_is_recorded", select_probe(answer="ack"), set_field("id", lambda text: text[::-1])
    yield "ack_survives_power_loss", select_probe(step="after_power_loss"), set_error
    yield "receipt_survives_power_loss", lambda event: event["kind"] == "stored_receipts", set_field("ids", [])

    def select_layout(layout):
        return lambda event: event.get("layout") == layout and "value" in event

    def swap_bank_ids(event):
        for entry in event["value"]["entries"]:
            if entry["outcome"][0] == "scored":
                entry["outcome"][1]["bank"] ^= 1

    def reward_frozen_entries(event):
        for entry in event["value"]["entries"]:
            if entry["outcome"][0] == "frozen" and entry["header"]["body"][0] == "submission":
                entry["outcome"] = ["scored", {**entry["outcome"][1], "rank": 1, "reward": 1}]

    def lower_balances(event):
        event["value"]["balances"][0] = 1000 - event["value"]["final_header"]["header"]["round"]

    def select_hosted_line(event):
        return event["kind"] == "line" and event["member"].startswith("hosted")

    yield "only_current_keys", select_layout("FinalRecord"), swap_bank_ids
    yield "freeze_voids", select_layout("FinalRecord"), reward_frozen_entries
    yield "balances_never_fall", select_layout("Balances"), lower_balances
    yield "events_name_their_bank", select_hosted_line, set_field("member", "processor")
    yield "batches_leave_at_opening", select_hosted_line, set_field("time", lambda time: time + MAX_OPENING_SECONDS)
    yield (
        "restart_is_prompt",
        lambda e: e.get("route") == "/v1/gateway" and e["status"] == 200,
        set_field("json.availability", "recovering"),
    )


def check_file(path, has_mutations=True):
    with patch.object(checker, "HistoryCheck", CoreCheck), patch.object(mutations, "list_mutations", list_mutations):
        return checker.check_file(path, has_mutations)


if __name__ == "__main__":
    sys.exit(check_file(sys.argv[1], "--no-mutations" not in sys.argv))
