"""Plants one violation for each check in a copy of a history, and requires its detection."""

import copy
import itertools
import multiprocessing
import os

from formats import compute_id

ZERO_HASH, ZERO_SIGNATURE = "00" * 32, "00" * 64
fork_state = []


def set_field(path, value):
    """Returns an edit that sets the dotted `path` to `value`, or applies it if it is a function."""

    def edit_event(event):
        *names, last = (int(name) if name.isdigit() else name for name in path.split("."))
        for name in names:
            event = event[name]
        event[last] = value(event[last]) if callable(value) else value

    return edit_event


def list_mutations(baseline):
    """Yields the check's name, the selector of events, and the edit. `None` removes the events."""

    def select_kind(kind, **fields):
        return lambda event: event["kind"] == kind and fields.items() <= event.items()

    def select_value(layout, is_selected=lambda value: True):
        return lambda e: e.get("layout") == layout and "value" in e and is_selected(e["value"])

    def select_record(number):
        return select_value("FinalRecord", lambda record: record["header"]["round"] == number)

    def select_report(**fields):
        return lambda event: fields.items() <= event.get("report", {}).items()

    def mutate_entry(check, kind, path, value):
        for entry in baseline.entries.values():
            if kind == ("frozen" if entry["outcome"][0] == "frozen" else entry["header"]["body"][0]):
                number = entry["header"]["round"]
                index = baseline.ids[number].index(compute_id(entry["header"]))
                return (
                    check,
                    select_record(number),
                    set_field(f"value.entries.{index}.{path}", value),
                )
        return check, lambda _: False, None

    def update_report(**fields):
        return lambda event: event["report"].update(fields)

    def set_error(code):
        return lambda event: event.update(answer="error", content={"code": code})

    def set_read_error(status, code):
        return lambda event: (event.pop("value"), event.update(status=status, json={"code": code}))

    middle_round = baseline.last_round // 2
    middle_time, first_key = baseline.get_deadline(middle_round), baseline.list_validator_keys(1)[0]
    saved, votes = select_report(outcome="saved"), select_kind("direct", answer="vote")
    saved_id = next(e["id"] for e in baseline.events["command"] if saved(e) and "id" in e)
    saved_round = baseline.entries[saved_id]["header"]["round"]
    refusal = update_report(outcome="refused", error_code="no_quorum")
    record, gateways = (
        select_record(middle_round),
        select_kind("read", route="/v1/gateway", status=200),
    )
    latest = select_value("FinalHeader")

    yield "no_gaps", record, None
    yield "hash_chain", record, set_field("value.header.previous_hash", ZERO_HASH)
    yield "balances", record, set_field("value.header.unallocated", lambda amount: amount + 1)
    yield (
        "proposer_order",
        record,
        set_field("value.header.proposer_order", lambda order: order[::-1]),
    )
    yield "announced_benchmark", record, set_field("value.header.next_round", None)
    yield (
        "scheduled_configuration",
        record,
        set_field("value.header.scheduled_configuration_hash", ZERO_HASH),
    )
    yield (
        "saved_is_recorded",
        select_record(saved_round),
        set_field(
            "value.entries",
            lambda entries: [e for e in entries if compute_id(e["header"]) != saved_id],
        ),
    )
    yield (
        "one_proof_per_model",
        select_value("FinalRecord"),
        set_field("value.entries", lambda entries: entries * 2),
    )
    yield mutate_entry("rewards", "submission", "outcome.1.reward", lambda amount: amount + 1)
    yield mutate_entry("admissible_entries", "submission", "header.body.1.benchmark_digest", ZERO_HASH)
    yield mutate_entry("registrations", "registration", "outcome.1.is_current", lambda flag: 1 - flag)
    yield mutate_entry("approved_changes", "proposal", "header.body.1.approvals.0.signature", "00" * 64)
    yield mutate_entry("competing_changes", "proposal", "outcome.1", ["retracted", None])
    yield mutate_entry("approved_changes", "change", "header.body.1.approvals", [])
    yield mutate_entry("competing_changes", "change", "outcome.1", lambda flag: 1 - flag)
    yield mutate_entry("authorized_edits", "member_edits", "header.sender", ZERO_HASH)
    yield mutate_entry("authorized_edits", "recovery", "header.body.1.request.recovery_count", lambda count: count + 1)
    yield "replaced_keys", lambda event: "new_key" in event, set_field("new_key", ZERO_HASH)

    def set_change_proofs(change):
        return lambda event: [proof.update(change=change(proof["change"])) for proof in event["value"]]

    change_proofs = select_value("[ChangeProof]", lambda proofs: any(proof["change"] for proof in proofs))
    yield "change_proofs", change_proofs, set_change_proofs(lambda _: None)
    yield "change_proofs", change_proofs, set_change_proofs(lambda change: change and {**change, "path": [ZERO_HASH]})
    yield mutate_entry("member_edits", "member_edits", "outcome.1.skipped_count", lambda count: count + 1)
    yield mutate_entry("frozen_entries", "frozen", "outcome.1.bank", lambda bank_id: bank_id + 1)
    yield (
        "scheduled_configuration",
        select_value("FinalRecord", lambda value: value["header"]["membership"]),
        set_field("value.header.membership.scheduled.hash", ZERO_HASH),
    )
    yield mutate_entry("holdout_sequence", "release", "header.body.1.digest", ZERO_HASH)
    yield (
        "identical_records",
        lambda e: latest(e) and e["validator"] == first_key,
        set_field("value.header.state_hash", ZERO_HASH),
    )
    yield (
        "certified_records",
        record,
        set_field("value.certificate.signatures", lambda items: items[:2]),
    )
    yield (
        "monotonic_reads",
        lambda e: latest(e) and e["time"] > middle_time,
        set_read_error(404, "not_final"),
    )
    yield "no_early_close", gateways, set_field("json.reported_round", lambda number: number + 1)
    yield (
        "timely_finality",
        lambda e: gateways(e) or e["kind"] == "fault",
        lambda e: e["json"].update(reported_round=0) if gateways(e) else e.update(validators=[]),
    )
    yield "minority_refuses", gateways, set_field("json.availability", "ready")
    yield "error_format", select_kind("read", status=404), set_field("status", 500)
    yield "true_absence", select_value("InclusionProof"), set_read_error(404, "not_found")
    yield (
        "served_again",
        lambda e: select_value("[Transaction]")(e) and e["time"] > middle_time,
        set_read_error(404, "not_found"),
    )
    yield "prompt_receipts", saved, set_field("time", lambda time: time + 10)
    yield "inclusion_proofs", select_value("InclusionProof"), set_field("value.path", [ZERO_HASH])
    yield "access", record, set_field("key", ZERO_HASH)
    yield "listed_changes", select_value("[Transition]", bool), set_field("value", [])
    yield (
        "served_transactions",
        select_value("[Transaction]", bool),
        set_field("value.0.proof", "00"),
    )
    yield "states", select_value("State"), set_field("value.balances.0", lambda amount: amount + 1)
    yield (
        "bank_results",
        select_value("[BankResult]", bool),
        set_field("value.0.evidence", ["absent", "00"]),
    )
    yield "direct_signatures", votes, set_field("content.signature", ZERO_SIGNATURE)
    yield "no_invalid_vote", select_kind("transaction"), set_field("forgery", "copied")
    yield (
        "no_forged_entry",
        select_kind("transaction", id=saved_id),
        set_field("forgery", "replayed"),
    )
    yield "late_is_refused", select_kind("direct"), set_field("start", lambda time: time + 30)
    yield "repeated_requests", select_kind("direct", label="repeat"), set_error("late")
    yield "witnesses_count", select_kind("direct", has_witnesses=True), set_error("late")
    yield "notice_counts", lambda event: "notice_time" in event, set_error("late")
    yield "explicit_errors", votes, set_error(None)
    yield "true_error_codes", votes, set_error("invalid_proof")
    other_ids = itertools.cycle(baseline.transactions)
    yield (
        "sender_limit",
        lambda e: votes(e) or e["kind"] == "transaction",
        lambda e: e.update(id=next(other_ids)) if votes(e) else e["header"].update(sender=ZERO_HASH, round=1),
    )
    yield (
        "valid_receipts",
        lambda e: e["kind"] == "receipt" and e["receipt"][0] == "acks",
        set_field("receipt.1.signatures", lambda items: items[1:]),
    )

    def is_batch_receipt(event):
        return event["kind"] == "receipt" and event["receipt"][0] == "batch"

    yield "valid_batch_receipts", is_batch_receipt, set_field("receipt.1.member_index", lambda index: index ^ 1)
    yield "valid_batch_receipts", is_batch_receipt, set_field("receipt.1.acks", lambda acks: acks[:1] * len(acks))
    yield "relays_are_decoded", select_kind("member"), set_field("is_saved", False)
    yield "members_are_saved", select_kind("member"), set_field("is_saved", False)
    yield "no_invalid_vote", lambda e: votes(e) and "batch_id" in e, set_field("label", "unauthorized")
    yield "direct_signatures", lambda e: votes(e) and "batch_id" in e, set_field("content.claim.stored", 2**64 - 1)
    yield "exit_status", select_kind("command", id=saved_id), set_field("status", 1)
    yield "refused_is_absent", saved, refusal
    yield "on_time_is_saved", saved, refusal
    yield (
        "saved_stays_saved",
        lambda e: saved(e) and ".transaction" in e.get("arguments", ""),
        refusal,
    )
    yield (
        "unknown_resolves",
        select_kind("command", id=saved_id),
        lambda e: (
            e.update(is_resolution=True),
            e["report"].update(outcome="unknown", error_code="outcome_unknown"),
        ),
    )
    yield (
        "true_results",
        select_report(status="included"),
        set_field("report.reward", lambda amount: amount + 1),
    )
    yield "results_are_reported", select_report(event="result"), None
    yield "true_agent_events", select_report(event="result"), update_report(event="missed_round")
    yield (
        "agent_takes_part",
        select_value("FinalRecord"),
        set_field("value.entries", lambda entries: [e for e in entries if e["outcome"][0] != "scored"]),
    )
    yield "reads_succeed", select_report(result="passed"), update_report(result="failed")
    yield "command_reads", select_report(result="passed"), update_report(record_hash=ZERO_HASH)
    yield (
        "proven_scores",
        select_kind("proof"),
        set_field("body.score.true_positives", lambda count: count + 1),
    )
    yield (
        "statements",
        select_kind("table"),
        set_field("text", lambda text: text[: text.rstrip().rfind("\n")]),
    )
    yield "no_unexpected_exit", select_kind("stop"), set_field("has_exited", True)
    yield "complete_history", select_kind("start"), set_field("kind", "unreadable")


def count_violations(result, name):
    return sum(len(cases) for check, cases in result.violations.items() if check.endswith(f" {name}"))


def is_mutation_detected(index):
    """Runs in a forked process, which inherits `fork_state`."""
    events, baseline, mutations = fork_state
    (name, is_selected, edit_event), mutated = mutations[index], []
    for event in events:
        if not is_selected(event):
            mutated.append(event)
        elif edit_event:
            mutated.append(copy.deepcopy(event))
            edit_event(mutated[-1])
    return count_violations(type(baseline)(mutated), name) > count_violations(baseline, name)


def list_undetected_mutations(events, baseline):
    """Skips the checks for which the history has no case."""
    exercised = {check.split()[1] for check in baseline.case_counts} | {"unknown_resolves"}
    mutations = [m for m in list_mutations(baseline) if m[0] in exercised and any(map(m[1], events))]
    fork_state[:] = events, baseline, mutations
    with multiprocessing.get_context("fork").Pool(min(4, len(os.sched_getaffinity(0)))) as pool:
        results = pool.map(is_mutation_detected, range(len(mutations)), 1)
    undetected = [name for (name, *_), is_detected in zip(mutations, results, strict=False) if not is_detected]
    print(f"planted violations: {sum(results)} of {len(results)} detected, undetected: {undetected}")
    return undetected
