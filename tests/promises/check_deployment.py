"""Checks the events of run_deployment.py against the promises, with none of zkpot's code.

Usage: python3 check_deployment.py DIRECTORY

DIRECTORY has the output directories of all hosts. It needs PyNaCl. It also plants one violation for
each check that it adds to check_history.py, and fails if one goes undetected.
"""

import argparse
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import ledger_encoding as encoding
from check_history import SECOND_US, HistoryCheck


def read_history(directory: Path) -> Any:
    """Returns the reads as a workload's history has them, and all other events by source."""
    events = defaultdict(list)
    for path in directory.rglob("*.jsonl"):
        for event in map(json.loads, path.read_text().splitlines()):
            events[event["source"]].append(event)
    answers = {path.name: json.loads(path.read_text()) for path in directory.rglob("answers/*")}
    header_names = [name for name, answer in answers.items() if "header" in answer]
    reads = []
    for event in events.pop("read"):
        name = event["report"]
        answer = {"error": answers[name].get("code")}
        if "header" in answers[name]:
            index, entries_name = header_names.index(name), answers[name].get("entries")
            answer = {"final": {"header_index": index, "entries_index": entries_name}}
        time = {"start_us": event["start_time"] * SECOND_US, "end_us": event["time"] * SECOND_US}
        reads.append({**event, "time": time, "answer": answer})
    genesis, balances = events["genesis"][-1], events["balances"][0]["report"]
    amounts = [row["balance"] for row in sorted(balances["balances"], key=lambda r: r["bank_id"])]
    return {
        "events": events,
        "genesis": genesis["report"],
        "last_round": genesis["last_round"],
        "validator_keys": [member["public_key"] for member in genesis["report"]["validators"]],
        "reads": reads,
        "final_headers": [answers[name] for name in header_names],
        "entry_lists": answers,
        "balance_reads": [{"round": balances["round"], "balances": amounts}],
        "failures": [],
        "releases": [],
    }


class DeploymentCheck(HistoryCheck):
    """Compares the output of the commands, instead of a workload's calls, with the records."""

    def check_transactions(self) -> None:
        events = self.history["events"]
        entries = [entry for entries in self.entries.values() for entry in entries]
        self.recorded = {encoding.compute_id(entry["header"]): entry for entry in entries}
        self.receipt_ids = {name for event in events["receipt_files"] for name in event["report"]}
        for transaction_id in self.receipt_ids:
            is_recorded = transaction_id in self.recorded
            self.require_condition("receipt_file_is_recorded", is_recorded, transaction_id)
        for bank in self.history["genesis"]["banks"]:
            self.check_agent(bank, [event["report"] for event in events[bank["name"]]])
            for event in events[f"late-{bank['name']}"]:
                if "start_time" in event:
                    report = event["report"]
                    is_refused = report.get("outcome") == "refused"
                    is_refused &= report.get("submission_id") not in self.recorded
                    self.require_condition("late_is_refused", is_refused, event)
        for source in ("audit", "release", "curator", "status"):
            reports = [event["report"] for event in events[source]]
            statuses = {report["status"] for report in reports if report.get("event") == "exit"}
            self.require_condition("command_succeeds", statuses == {0}, source)

    def check_agent(self, bank: Any, reports: list[Any]) -> None:
        result_ids = set()
        for report in reports:
            case = (bank["name"], {**report, "receipt": None})
            kind, transaction_id = report.get("event"), report.get("submission_id")
            entry = self.recorded.get(transaction_id)
            is_failure = kind in (None, "broken_promise", "missed_round", "awaiting_holdout")
            is_failure |= kind == "exit" and report["status"] != 0
            self.require_condition("agent_reports_no_failure", not is_failure, case)
            if report.get("outcome") == "saved":
                self.require_condition("saved_is_recorded", entry, case)
                self.require_condition(
                    "receipt_is_stored", transaction_id in self.receipt_ids, case
                )
                # An inclusion proof has no certificate of its own.
                if certificate := report["receipt"].get("certificate"):
                    number, claim = report["round"], bytes.fromhex(transaction_id)
                    is_valid = self.verify_certificate(certificate, number, encoding.ACK, claim)
                    self.require_condition("receipt", is_valid, case)
            elif kind == "result":
                result_ids.add(transaction_id)
                expected = {"status": "refused"}
                if entry:
                    record_hash = encoding.compute_record_hash(self.headers[report["round"]])
                    expected = {
                        name: entry["outcome"]["scored"][name] for name in ("rank", "reward")
                    }
                    expected.update(status="included", record_hash=record_hash)
                self.require_condition("agent_result", expected.items() <= report.items(), case)
        scored_rounds = set()
        for transaction_id, entry in self.recorded.items():
            if entry["header"]["sender"] == bank["public_key"] and "scored" in entry["outcome"]:
                scored_rounds.add(entry["header"]["round"])
                self.require_condition("result_is_reported", transaction_id in result_ids, entry)
        for number in range(1, self.history["last_round"] + 1):
            self.require_condition("bank_is_scored", number in scored_rounds, (bank, number))


def check_mutations(baseline: DeploymentCheck) -> None:
    """Requires each edit of one report to add a violation of its check."""
    events = baseline.history["events"]
    reports = [event["report"] for event in events["bank-0"]]
    saved = next(report for report in reports if report.get("signature_count"))
    result = next(report for report in reversed(reports) if report["event"] == "result")
    unknown_id = {"submission_id": "00" * 32}
    for check, report, edit in [
        ("receipt_file_is_recorded", events["receipt_files"][0], {"report": ["00" * 32]}),
        ("late_is_refused", events["late-bank-0"][0]["report"], {"outcome": "saved"}),
        ("command_succeeds", events["audit"][-1]["report"], {"status": 1}),
        ("agent_reports_no_failure", result, {"event": "broken_promise"}),
        ("saved_is_recorded", saved, unknown_id),
        ("receipt_is_stored", saved, unknown_id),
        ("receipt", saved, unknown_id),
        ("agent_result", result, {"reward": result["reward"] + 1}),
        ("result_is_reported", result, unknown_id),
        ("bank_is_scored", baseline.history["genesis"]["banks"][0], {"public_key": "00" * 32}),
    ]:
        original = dict(report)
        report.update(edit)
        violations = DeploymentCheck(baseline.history).violations[check]
        report.update(original)
        if violations == baseline.violations[check]:
            sys.exit(f"the planted violation of {check} was not detected")


def count_events(history: Any) -> dict[str, int]:
    counts: Counter[str] = Counter()
    for source, events in history["events"].items():
        for report in (event["report"] for event in events if "round" in event["report"]):
            names = ("round", "event", "outcome", "error_code", "status", "step")
            values = [str(report[name]) for name in names if name in report]
            counts[" ".join([source.rstrip("-0123456789"), *values])] += 1
    return dict(sorted(counts.items()))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    result = DeploymentCheck(read_history(parser.parse_args().directory))
    summary = {"event_counts": count_events(result.history), "case_counts": result.case_counts}
    print(json.dumps({**summary, "violations": result.violations}, indent=1))
    has_violations = bool(result.violations)
    check_mutations(result)
    sys.exit(has_violations)
