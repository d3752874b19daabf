"""A round's timeline, and the page while some validators are slow."""

import time

from actions import patch_responses, select_round
from network import MARKUP_NAME
from playwright.sync_api import expect
from test_outages import pause_processes

LATE_ROUND_DELAY_MS = 4000


def fetch_open_round(page, url):
    """Returns the open round, and the milliseconds until its deadline."""
    consortium = page.request.get(f"{url}api/consortium").json()
    duration_ms = consortium["timing"]["round_duration_ms"]
    age_ms = consortium["time_ms"] - consortium["timing"]["start_time_ms"]
    return age_ms // duration_ms + 1, duration_ms - age_ms % duration_ms


def block_status(page):
    """The status waits for the slowest validator. From now on it never arrives."""
    page.route("**/api/status", lambda _: None)
    page.reload()


def test_a_paused_quorum_is_named_during_the_pause_and_as_the_cause(page, scenario, url):
    network = scenario.network
    block_status(page)
    with pause_processes(network.validators[1:]):
        number, remaining_ms = fetch_open_round(page, url)
        time.sleep((remaining_ms + LATE_ROUND_DELAY_MS) / 1000)
        expected = [f"validator-{index}: unreachable" for index in range(1, 4)]
        expect(page.locator("#validators li:not(.ready)")).to_contain_text(expected)
    network.wait_for_record(number, lambda _: True)
    report = network.run_command(f"ledger timeline --config=curator.toml --round={number}")
    assert report["report_delay_ms"] >= LATE_ROUND_DELAY_MS
    select_round(page, number)
    expect(page.locator("#timeline-warning")).to_contain_text(f"Round {number} was late. Main")
    expect(page.locator("#lateness")).to_contain_text("s late")
    cause = page.locator("#causes li", has_text="the process was paused")
    expect(cause).to_contain_text("validator-1, validator-2, validator-3")
    phases = [phase["phase"] for phase in report["phases"]]
    expect(page.locator("#phases .subject")).to_have_text(phases)


def test_a_new_round_does_not_wait_for_a_paused_validator(page, scenario, url):
    block_status(page)
    with pause_processes(scenario.network.validators[3:]):
        number, _ = fetch_open_round(page, url)
        scenario.network.wait_for_record(number, lambda _: True)
        page.wait_for_function(
            r"""number => Number(/^Round (\d+), closed/.exec(
              document.getElementById("round-summary").textContent)?.[1]) >= number""",
            arg=number,
        )


def test_only_a_late_round_is_marked_and_names_stay_text(page, scenario):
    number = scenario.record["round"]
    late_fields = {
        "report_delay_ms": 33_000,
        "is_late": True,
        "causes": [{"delay_ms": 32_000}],
        "cause_descriptions": [MARKUP_NAME],
        "late_validators": [MARKUP_NAME],
    }
    punctual_fields = {"report_delay_ms": 40, "is_late": False, "causes": []}
    patch_responses(page, f"rounds/{number}/timeline", lambda _: late_fields)
    patch_responses(page, f"rounds/{number - 1}/timeline", lambda _: punctual_fields)
    select_round(page, number)
    expect(page.locator("#lateness")).to_have_text("33.0 s late")
    expect(page.locator("#causes")).to_have_text(f"Up to 32.0 s: {MARKUP_NAME}")
    expect(page.locator("#timeline-details")).to_contain_text(f"Late validators: {MARKUP_NAME}.")
    expect(page.locator("img")).to_have_count(0)
    select_round(page, number - 1)
    expect(page.locator("#timeline-summary")).to_contain_text("reported 40 ms after its deadline")
    expect(page.locator("#lateness, #timeline-warning, #causes")).to_have_text([""] * 3)
    select_round(page, 999_999)
    expect(page.locator("#timeline-summary")).to_contain_text("no timeline before its deadline")
