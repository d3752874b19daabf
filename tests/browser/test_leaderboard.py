"""The countdown, the leaderboard and its controls."""

import re

from actions import format_figures, patch_responses, select_round
from network import MARKUP_NAME
from playwright.sync_api import expect


def test_counts_down_to_the_deadline(page):
    for expected in ["0:02", "0:01"]:
        page.wait_for_function("text => countdown.textContent === text", arg=expected)


def test_leaderboard_equals_the_verified_record_and_names_stay_text(page, scenario):
    record = scenario.record
    select_round(page, record["round"])
    expect(page.locator("#leaderboard")).to_contain_text(record["record_hash"][:16])
    expect(page.locator("#metric")).to_have_text("Balanced accuracy")
    expect(page.locator("#entries td")).to_have_text(
        [
            cell
            for entry in record["entries"]
            for cell in [str(entry["rank"]), entry["bank"], *format_figures(entry)]
        ]
    )
    expect(page.locator("#entries")).to_contain_text(MARKUP_NAME)
    page.fill("#bank", "<img")
    expect(page.locator("#bank-matches")).to_have_text(MARKUP_NAME)
    page.press("#bank", "Enter")
    expect(page.locator("#bank-name")).to_have_text(MARKUP_NAME)
    expect(page.locator("img")).to_have_count(0)


def test_a_reload_keeps_the_selection_and_the_round_has_a_date(page, scenario):
    select_round(page, scenario.record["round"])
    page.get_by_role("button", name=MARKUP_NAME).click()
    page.reload()
    expect(page.locator("#bank-name")).to_have_text(MARKUP_NAME)
    expect(page.locator("#round")).to_have_value(str(scenario.record["round"]))
    deadline = scenario.record["deadline"][:19].replace("T", " ")
    expect(page.locator("#round-summary")).to_contain_text(f"{deadline} UTC")


def test_a_wrong_round_gets_a_plain_message(page):
    syntax_error = re.compile("^A round is a whole number from 1")
    for text, expected in [
        ("-1", syntax_error),
        ("999", "Round 999 is not final yet."),
        ("9" * 30, syntax_error),
    ]:
        select_round(page, text)
        expect(page.locator("#round-summary.error")).to_have_text(expected)
        expect(page.locator("#entries tr")).to_have_count(0)


def test_a_new_round_keeps_the_keyboard_focus(page, scenario):
    patch_responses(page, "rounds/*", lambda _: {"entries": scenario.record["entries"]})
    page.reload()
    button, summary = page.get_by_role("button", name=MARKUP_NAME), page.locator("#round-summary")
    button.focus()
    expect(summary).not_to_have_text(summary.inner_text())
    expect(button).to_be_focused()


def test_the_table_is_one_tab_stop_with_arrow_keys(page, scenario):
    select_round(page, scenario.record["round"])
    expect(page.locator("#entries tr")).to_have_count(2)
    for key in ["Tab", "Tab"]:
        page.keyboard.press(key)
    expect(page.locator("#bank")).to_be_focused()
    page.keyboard.press("Shift+Tab")
    for key, index in [("ArrowDown", 0), ("End", 1), ("ArrowUp", 0)]:
        page.keyboard.press(key)
        expect(page.locator("#entries button").nth(index)).to_be_focused()


def test_names_the_public_benchmark_and_explains_an_unpaid_leader(page, scenario):
    patch_responses(page, "rounds/*", lambda _: {"first_ineligible_rank": 1})
    select_round(page, scenario.record["round"])
    digest = scenario.record["benchmark"]["digest"][:16]
    expected = f"public benchmark {digest}. No bank earns a reward, because a constant"
    expect(page.locator("#round-summary")).to_contain_text(expected)
