"""No figure appears current while the validators or the explorer process do not answer."""

import signal
from contextlib import contextmanager

from actions import patch_responses, select_bank, select_round, submit_lookup
from playwright.sync_api import expect


@contextmanager
def pause_processes(processes):
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)


def test_warns_of_an_unconfirmed_record_a_failed_read_and_an_expired_holdout(page):
    fields = {"is_provisional": True, "read_error": "two histories", "is_benchmark_expired": True}
    patch_responses(page, "status", lambda _: fields)
    page.reload()
    for text in ["confirm the latest record", "two histories", "No holdout is in force"]:
        expect(page.get_by_role("alert").filter(has_text=text)).to_be_visible()


def test_a_paused_explorer_shows_no_health_until_it_resumes(page, scenario):
    with scenario.network.start_explorer("bank-2") as (url, process):
        page.goto(url)
        expect(page.locator("#health")).to_contain_text("4 of 4 are ready")
        with pause_processes([process]):
            expect(page.locator("#connection-error")).to_contain_text("does not answer")
            expect(page.locator("#health")).not_to_contain_text("ready")
            expect(page.locator("#validators li")).to_have_count(0)
        expect(page.locator("#health")).to_contain_text("4 of 4 are ready")
        expect(page.locator("#connection-error")).to_be_empty()


def test_a_new_selection_clears_the_previous_figures(page, scenario):
    number, entries = scenario.record["round"], scenario.record["entries"]
    select_round(page, number)
    submit_lookup(page, number, entries[0]["submission_id"])
    messages = page.locator("#round-summary, #history-summary, #explanation")
    expect(messages).to_contain_text([f"Round {number}", "Ranked in", "It ranks 1"])
    with pause_processes(scenario.network.validators):
        select_round(page, number - 1)
        select_bank(page, "Idle Bank")
        submit_lookup(page, number, entries[1]["submission_id"])
        assert messages.all_inner_texts() == ["Loading…"] * 3
        assert page.locator("#entries tr, #charts svg, #standings tr").count() == 0
    expect(messages).to_contain_text([f"Round {number - 1}", "no ranked submission", "It ranks 2"])


def test_shows_killed_validators_and_recovers_after_their_restart(page, scenario):
    network = scenario.network
    expect(page.locator("#health")).to_contain_text("4 of 4 are ready")
    expect(page.locator("#history-summary")).to_contain_text("Ranked in")
    network.validators[3].kill()
    expect(page.locator("#validators")).to_contain_text("validator-3: unreachable")
    expect(page.locator("#health")).to_contain_text("3 of 4 are ready")
    for validator in network.validators:
        validator.kill()
        validator.wait()
    select_bank(page, "Occasional Bank")
    expect(page.locator("#history-summary.error")).to_have_text("The validators do not answer.")
    expect(page.locator("#charts svg, #standings tr")).to_have_count(0)
    network.start_validators()
    expect(page.locator("#history-summary")).to_contain_text("Ranked in 2 of")


def test_warns_of_a_lost_quorum_a_fork_and_a_duplicated_key(page):
    row = {"name": "first", "error": "timeout", "duplicated_peers": ["second"]}
    fields = {"conflicting_round": 7, "validators": [row]}
    patch_responses(page, "status", lambda _: fields)
    patch_responses(page, "validators", lambda _: {"validators": [row]})
    page.reload()
    for text in ["Fewer than a quorum", "Round 7 has two conflicting", "the key of second"]:
        expect(page.get_by_role("alert").filter(has_text=text)).to_be_visible()
    expect(page.locator("#validators")).to_have_text("first: unreachable (timeout)")
